"""The model-based search: `joint`, and with levers taken away, its rivals."""

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement
from cotune.tuning.arrays import Reals
from cotune.tuning.fixed import nearest
from cotune.tuning.grants import is_stale, spine_pods
from cotune.tuning.learning.belief import LEAST_GAIN, Belief
from cotune.tuning.learning.family import Heritage
from cotune.tuning.learning.knowledge import Knowledge, decode, encode
from cotune.tuning.learning.timing import is_free, repeats
from cotune.tuning.levers import Levers
from cotune.tuning.outlook import Outlook
from cotune.tuning.planning.assessing import assess
from cotune.tuning.planning.board import AS_WRITTEN, RULED_OUT, Board, JobEntry, costs, round_times
from cotune.tuning.planning.checks import due_check
from cotune.tuning.planning.forecast import LinkMemory
from cotune.tuning.planning.granting import Granter
from cotune.tuning.planning.loans import Loans
from cotune.tuning.planning.network import LONG_CROSSING_S, Network, Traffic
from cotune.tuning.planning.planner import Move, Planner
from cotune.tuning.policy import Assessment, Decision, JobView

# Bounds the time of a pass; the other jobs' outlooks wait for the next.
_MOST_OUTLOOKS = 12
# A job that averages opens at its `enough_bits`, or at what crosses in so many intervals. From
# the least, its workers come down to the ladder's end by themselves.
_LEAST_OPENING_BITS, _OPENING_INTERVALS = 1 / 16, 1.5


class SharedMemory(Struct, array_like=True):
    families: dict[str, Heritage]
    links: dict[int, LinkMemory]


class SearchPolicy:
    def __init__(self, fleet: FleetSpec, levers: Levers) -> None:
        self._fleet, self._levers = fleet, levers
        self._knowledge = Knowledge(levers)
        self._beliefs = self._knowledge.beliefs
        self._network = Network(fleet)
        self._granter = Granter(fleet, levers.priority)
        self._seats: dict[str, JobEntry] = {}
        self._planner: Planner | None = None
        self._is_reseated = False
        # The links of the jobs that have begun to sum since the last pass.
        self._newcomers: dict[str, Reals] = {}

    def admit(self, now: float, spec: JobSpec, memory: bytes | None) -> None:
        self.retire(now, spec.name)
        belief = self._knowledge.admit(spec, memory)
        uses = np.isin(self._network.pods, spine_pods(spec)).astype(float)
        off_limits = self._levers.off_limits(belief.grid)
        outlook = partial(self._outlook, belief)
        seat = JobEntry(spec.name, belief.grid, uses, off_limits, outlook, belief.inertia)
        self._seats[spec.name], self._is_reseated = seat, True
        self._granter.shares.add(spec)

    def retire(self, now: float, job: str) -> None:
        if job in self._beliefs:
            self._granter.remove(self._beliefs[job].spec)
            self._knowledge.retire(job)
            del self._seats[job]
            self._newcomers.pop(job, None)
            self._is_reseated = True

    def observe_step(self, now: float, measurement: Measurement) -> None:
        if belief := self._beliefs.get(measurement.job):
            _ = self._seats[measurement.job].outlook  # It says what progress a step makes.
            belief.observe(measurement)

    def observe_link(self, now: float, sample: LinkSample) -> None:
        self._network.observe_sample(now, sample)

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        belief, seat, view = self._beliefs[job], self._seats[job], jobs.get(job)
        failure = belief.restart(cause, step, view.current if view else None)
        seat.outlook, self._is_reseated = self._outlook(belief), True
        setting = _forced(belief.spec, view)
        if view and cause in ("lost-worker", "rejoined", "pre-empted") and not view.current.risky:
            # It goes on from where it was, unless that has failed, or this launch forbids it.
            index = belief.grid.index.get(view.current.setting)
            outlook = seat.outlook
            if index is not None and not (outlook.ruled_out[index] or outlook.unproven[index]):
                setting = setting or view.current.setting
        risky = False
        if setting is None:
            # Only a new job opens on trial: to undo that is to start again.
            bars = seat.barred() + RULED_OUT / 2 * seat.outlook.unproven * (cause != "first")
            bars += 0.75 * RULED_OUT * belief.hazards.diverged_in_family()
            if belief.spec.opens_as_written and not view:
                bars += RULED_OUT / 4 * belief.rounds_gradient
            charges = self._opening(now, belief) + seat.outlook.reluctance + bars
            setting = seat.grid.settings[int(charges.argmin())]
            risky = seat.is_trial(setting)
        kind = setting.kind
        self._newcomers[job] = seat.uses * (not (kind.sums_in_pod or kind.rests))
        why = "its owner's recipe" if setting == belief.spec.default else "best by what is known"
        reason = Reason("opening", f"{setting} is {why}")
        if failure:
            reason = Reason(failure.kind, f"{failure.reason.text}; it starts again at {setting}")
        grant = self._granter.shares.of(belief.spec)
        if kind.keeps_off_spine:
            grant = replace(grant, priority=self._granter.of_votes)
        if view:  # Or jobs that restart together would all change their grants together.
            held = (view.pending or view.current).grant
            grant = replace(grant, priority=held.priority) if is_stale(held, grant) else held
        failed = belief.hazards.failed
        diverged = tuple(filter(belief.hazards.has_diverged, failed))
        decision = Decision(job, setting, grant, reason, risky, "evidence")
        return replace(decision, failed=failed, diverged=diverged)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> Sequence[Decision]:
        if not self._beliefs:
            return []
        self._knowledge.learn()
        self._newcomers.clear()
        board = self._board()
        renewed = self._renew_outlooks(board)
        self._follow(board, jobs)
        planner = self._planner = self._survey(now, board)
        tunable = {name for name, view in jobs.items() if self._is_tunable(now, name, view)}
        moves = dict(self._improve(now, planner, tunable))
        self._plan_checks(planner, [name for name in renewed if name in tunable - moves.keys()])
        moves.update(self._make_checks(planner, tunable))
        return list(self._granter.decisions(planner, jobs, moves, self._beliefs))

    def job_memory(self, job: str) -> bytes:
        return encode(self._beliefs[job].memory)

    def shared_memory(self) -> bytes:
        return encode(SharedMemory(self._knowledge.heritage(), self._network.memory()))

    def restore_shared(self, now: float, memory: bytes) -> None:
        if shared := decode(memory, SharedMemory):
            self._knowledge.inherit(shared.families)
            self._network.restore(shared.links)

    def assess(self, job: str, only: Sequence[Setting] = ()) -> Sequence[Assessment]:
        if job not in self._beliefs or self._planner is None or job not in self._planner.board.row:
            return []
        if (board := self._planner.board).seats[board.row[job]] is not self._seats[job]:
            return []  # It has come back with other options since the last pass.
        return assess(self._beliefs[job], self._planner, only, self._network)

    def _capacity(self, now: float) -> Reals:
        return self._network.capacity(now)

    def _outlook(self, belief: Belief) -> Outlook:
        return belief.outlook()

    def _board(self) -> Board:
        before = self._planner.board if self._planner else None
        if before is None or self._is_reseated:
            self._is_reseated = False
            return Board(list(self._seats.values()), before)
        return before

    def _pace_alone(self, now: float, seat: JobEntry) -> float:
        return float((seat.uses / self._capacity(now)).max(initial=0.0))

    def _terms(self, now: float, seat: JobEntry) -> tuple[float, float]:
        """What a byte takes to cross for a job, and the price of a byte a second."""
        alone = self._pace_alone(now, seat)
        if self._planner:
            board, congestion = self._planner.board, self._planner.congestion
            if (alike := (board.uses == seat.uses).all(axis=1)).any():
                price = (congestion.price / board.value)[alike].mean() * self._levers.prices
                return max(alone, float(congestion.pace[alike].mean())), float(price)
        return alone, 0.0

    def _opening(self, now: float, belief: Belief) -> Reals:
        """Each setting's cost: least for the owner's, unless the job or a relative has been run.

        A control interval and two steps pass before a change can land. So where the link is known
        to be too slow for them, the job opens with the mildest exchange that is quick.
        """
        seat = self._seats[belief.spec.name]
        is_monitored = self._network.is_monitored(now, seat.uses)
        if belief.timing.is_measured and (is_monitored or not belief.has_free_exchange):
            return self._timed_opening(now, belief)
        spec, grid, outlook = belief.spec, seat.grid, seat.outlook
        crowd, interval_s = self._granter.shares.most_jobs(spec), self._fleet.control_interval
        pace = crowd * self._pace_alone(now, seat)
        if crowd == 1 and not is_monitored:
            pace = self._network.least_pace(seat.uses)
        long_s = LONG_CROSSING_S if self._network.is_crowded(now, seat.uses) else interval_s
        # No shorter wait than an interval is worth a trial.
        quick_s = np.where(outlook.unproven, interval_s, long_s)
        crossing_s = pace * outlook.sent_bytes
        if crossing_s[belief.default] > long_s:
            # A safe bound costs so little that any wait which it spares is worth it.
            is_safe = np.array([each.is_cautious_within(spec.safe_bound) for each in grid.settings])
            quick_s[is_safe & ~outlook.unproven] = min(LONG_CROSSING_S, long_s)
        delay = np.log(np.maximum(crossing_s, quick_s) / long_s)
        distance = np.abs(grid.thrift - grid.thrift[belief.default]) * (0.1, 10, 0)
        # A mirrored step's delay is its compute, which has yet to be timed.
        for index in np.flatnonzero(grid.keeps_off).tolist():
            distance[index, 0] = math.log(repeats(spec, grid.settings[index].kind))
        distance = distance.sum(axis=1) + outlook.switching * grid.rests
        can_stream = grid.pods_differ & (grid.accumulation == spec.default.accumulation)
        if delay[belief.default] and spec.averages and (can_stream & ~seat.off_limits).any():
            # No sum would make up for the average, and its workers send only what fits.
            first_s = crossing_s / belief.planned_share * (_LEAST_OPENING_BITS / grid.bits).clip(1)
            excess = np.log((first_s / (_OPENING_INTERVALS * interval_s)).clip(1))
            apart = np.abs(np.log(grid.bits / belief.enough_bits)) + 2 * excess
            return np.asarray(apart + RULED_OUT / 10 * ~can_stream)
        if delay[belief.default] and (streamed := _first_streamed(spec)):
            # Streaming has its own costs, and is not left lightly, so it must beat every rung.
            time = np.log(round_times(outlook, pace)) + outlook.ruled_out
            rivals = time[~grid.pods_differ & (grid.accumulation == streamed.accumulation)]
            index = grid.index[streamed]
            distance[index] -= AS_WRITTEN * (time[index] < rivals.min(initial=math.inf))
        return np.asarray(delay + distance + AS_WRITTEN / 2 * grid.pods_differ)

    def _timed_opening(self, now: float, belief: Belief) -> Reals:
        seat = self._seats[belief.spec.name]
        outlook, (pace, price) = seat.outlook, self._terms(now, seat)
        if seat.may_leave:  # Or a burst would all find the link free.
            crowd = sum(self._newcomers.values(), 0 * seat.uses)
            pace += float((crowd * seat.uses / self._capacity(now)).max(initial=0.0))
        round_s = round_times(outlook, pace)
        if is_free(round_s[outlook.recipe], outlook.recipe_work_s, is_at_recipe=True):
            round_s[outlook.recipe] *= math.exp(-AS_WRITTEN)
        return costs(outlook.log_rounds, round_s, outlook.sent_bytes, price)

    def _is_tunable(self, now: float, name: str, view: JobView) -> bool:
        belief = self._beliefs.get(name)
        if not belief or not view.changeable or _forced(view.spec, view):
            return False
        is_as_written = belief.has_free_exchange and view.current.setting == belief.spec.default
        if is_as_written and not self._network.is_crowded(now, self._seats[name].uses):
            return False  # The planner goes by means, and a busy machine would move it.
        is_informed = belief.staleness < math.inf and belief.timing.is_measured
        return is_informed and not belief.memory.first_skipped

    def _renew_outlooks(self, board: Board) -> list[str]:
        """Of the jobs with most news. Returns their names."""
        news = [(belief.staleness, name) for name, belief in self._beliefs.items()]
        stale = sorted((each for each in news if each[0] >= 1), reverse=True)
        renewed = [name for _, name in stale[:_MOST_OUTLOOKS]]
        for name in renewed:
            self._seats[name].outlook = self._outlook(self._beliefs[name])
            board.update(board.row[name])
        return renewed

    def _follow(self, board: Board, jobs: Mapping[str, JobView]) -> None:
        """Put on the board what each job has really been given."""
        board.loans = Loans.of(self._fleet, board.uses, [jobs.get(it.name) for it in board.seats])
        for row, seat in enumerate(board.seats):
            board.choice[row] = self._beliefs[seat.name].default
            if view := jobs.get(seat.name):
                given = view.pending or view.current
                grid, setting = seat.grid, self._granter.planned(view)
                board.is_sending[row] = not given.setting.kind.keeps_off_spine
                alike = setting if setting in grid.index else nearest(grid.settings, setting)
                board.choice[row] = grid.index[alike]
                board.ceiling[row] = given.grant.ceiling
                board.floor[row] = given.grant.floor * self._network.floors_honoured
                if view.largest_accumulation < math.inf:
                    too_large = np.flatnonzero(seat.grid.accumulation > view.largest_accumulation)
                    board.charges[row, too_large] = RULED_OUT**2

    def _survey(self, now: float, board: Board) -> Planner:
        """Begin a pass: find the equilibrium, hold it against the measurements, value each job."""
        beliefs = [self._beliefs[seat.name] for seat in board.seats]
        planner = Planner(board, self._capacity(now), self._levers.prices)
        rows = [(b.spec.weight, b.memory.trained_s, *b.memory.timing.traffic) for b in beliefs]
        weights, trained_s, share, rate = np.array(rows).T
        # A job that its ceiling holds back shows nothing of how full the link is.
        share *= rate / board.ceiling < 0.8 * share
        busy_s, sent_bytes = np.array([b.memory.timing.crossing for b in beliefs]).T
        share *= self._network.tells(now, board.uses, busy_s, sent_bytes)
        leaving = board.keeping_off, np.array([seat.may_leave for seat in board.seats])
        traffic = Traffic(board.uses, planner.congestion.blame, share, rate, board.floor, *leaving)
        self._network.observe_transfers(now, traffic)
        planner.revalue(weights, trained_s)
        return planner

    def _improve(
        self, now: float, planner: Planner, jobs: set[str]
    ) -> Iterator[tuple[str, Reason]]:
        board = planner.board
        free = [s.name in jobs and not self._beliefs[s.name].memory.check for s in board.seats]
        for move in planner.improve(now, np.array(free)):
            yield board.seats[move.row].name, self._explain(board, move)

    def _plan_checks(self, planner: Planner, jobs: list[str]) -> None:
        for name in jobs if self._levers.checks else ():
            belief, row = self._beliefs[name], planner.board.row[name]
            is_checking = any(self._beliefs[each].memory.check for each in belief.family.histories)
            if not is_checking and belief.inertia().max() <= 3 * LEAST_GAIN:
                outlook = self._seats[name].outlook
                belief.memory.check = due_check(belief, outlook, planner.costs(row))

    def _make_checks(self, planner: Planner, jobs: set[str]) -> Iterator[tuple[str, Reason]]:
        """A check is proposed until it begins, and dropped if its setting is ruled out."""
        for name, belief in self._beliefs.items():
            if name in jobs and (check := belief.memory.check):
                row, index = planner.board.row[name], belief.grid.index[check.setting]
                if planner.costs(row)[index] > RULED_OUT / 2:
                    belief.memory.check = None
                elif index != planner.board.choice[row] and planner.move(row, index):
                    why = f"a while at {check.setting} will show what bolder settings cost"
                    yield name, Reason("check", why)

    def _explain(self, board: Board, move: Move) -> Reason:
        belief, new = self._beliefs[board.seats[move.row].name], board.setting(move.row)
        if objection := dict(belief.hazards.objections()).get(move.old):
            return Reason(objection.code, f"{objection.text}; {new} is next best")
        if new == belief.spec.default and move.gain > 0.999:
            return Reason("as-written", f"the exchange costs no time at {new}, the owner's setting")
        if board.seats[move.row].outlook.ruled_out[belief.grid.index[move.old]]:
            return Reason("harm", f"more of {move.old} could raise the final loss")
        if new.kind.keeps_off_spine and not move.old.kind.keeps_off_spine:
            who = "one pod" if new.kind.rests else "each pod"
            why = f"{who} computes the whole step, as the link is too slow for {move.old}"
            return Reason("off-spine", why)
        unites = move.old.kind.pods_differ and not new.kind.pods_differ
        # The gain also counts risk and other jobs' time, which have no bound.
        gain = f"{move.gain:.0%}" if move.gain < 0.95 else "much"
        words = f"should save {gain} over {move.old}, counting other jobs' time"
        return Reason("faster", f"{'one model' if unites else new} {words}")


def _first_streamed(spec: JobSpec) -> Setting | None:
    """Harm comes early in a run, so a wider allowance waits until the job has been timed."""
    alike = (each for each in spec.harmless if each.accumulation == spec.default.accumulation)
    allowed = [each for each in alike if spec.terms.allow(each)]
    usual = [each for each in allowed if spec.terms.usual.allow(each)]
    return min(usual) if usual else max(allowed, default=None)


def _forced(spec: JobSpec, view: JobView | None) -> Setting | None:
    if view and view.pinned:
        return view.pinned
    return None if spec.mode == "full" else spec.default
