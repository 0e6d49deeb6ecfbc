"""The model-based search: `joint`, and with levers taken away, its rivals."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from cotune.core.configuration import Reason, Setting, Warrant
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement
from cotune.tuning.arrays import Mask, Reals
from cotune.tuning.belief import Belief
from cotune.tuning.board import RULED_OUT, Board, Seat
from cotune.tuning.damping import is_dwelling
from cotune.tuning.granting import Granter
from cotune.tuning.grants import spine_pods
from cotune.tuning.knowledge import Knowledge, SharedMemory, decode, encode
from cotune.tuning.levers import Levers
from cotune.tuning.network import Network, Traffic
from cotune.tuning.outlook import Outlook
from cotune.tuning.planner import Move, Planner
from cotune.tuning.policy import Assessment, Decision, JobView
from cotune.tuning.trials import begin_trials, continue_trials

# Bounds the time of a pass; the other jobs' outlooks wait for the next.
_MOST_OUTLOOKS = 18


class SearchPolicy:
    def __init__(self, fleet: FleetSpec, levers: Levers) -> None:
        self._fleet = fleet
        self._levers = levers
        self._knowledge = Knowledge(levers)
        self._beliefs = self._knowledge.beliefs
        self._network = Network(fleet)
        self._board = Board(self._network.pods)
        # Jobs that have restarted since the last pass.
        self._restarted: set[str] = set()
        # Both hold only until a job arrives or leaves.
        self._granter: Granter | None = None
        self._planner: Planner | None = None

    def admit(self, now: float, spec: JobSpec, memory: bytes | None) -> None:
        self.retire(now, spec.name)
        grid = self._knowledge.admit(spec, memory).grid
        self._board.add(
            Seat(spec.name, grid, self._levers.off_limits(grid, spec)), spine_pods(spec)
        )
        self._board.recipe[-1] = grid.index.get(spec.default, 0)
        self._granter = self._planner = None

    def retire(self, now: float, job: str) -> None:
        if job in self._beliefs:
            self._knowledge.retire(job)
            self._board.remove(job)
            self._granter = self._planner = None

    def observe_step(self, now: float, measurement: Measurement) -> None:
        self._knowledge.observe(measurement)

    def observe_link(self, now: float, sample: LinkSample) -> None:
        self._network.observe_sample(now, sample)

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        belief, view = self._beliefs[job], jobs.get(job)
        failure = self._knowledge.restart(job, cause, step, view.current.setting if view else None)
        self._follow(jobs)
        if view:
            self._restarted.add(job)
        setting = _forced(belief.spec, view) or self._opening(now, belief)
        reason = Reason("opening", f"{setting} is the best guess for the first steps")
        if setting == belief.spec.default:
            reason = Reason("opening", f"{setting} is the owner's own setting")
        if failure:
            reason = Reason(failure.kind, f"{failure.reason.text}; it starts again at {setting}")
        grant, warrant = self._grants().opening(belief.spec), self._warrant(belief)
        return Decision(job, setting, grant, reason, warrant=warrant)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> Sequence[Decision]:
        if not self._beliefs:
            return []
        self._knowledge.learn()
        renewed = self._renew_outlooks()
        self._follow(jobs)
        planner = self._planner = self._survey(now)
        planner.budget.reserve(self._restarting())
        self._restarted.clear()
        board, beliefs = self._board, self._beliefs
        tunable = {
            name: beliefs[name]
            for name, view in jobs.items()
            if name in beliefs and view.changeable and not _forced(view.spec, view)
            if beliefs[name].is_ready
        }
        moves = dict(continue_trials(planner, tunable.values()))
        free = [
            seat.name in tunable and not beliefs[seat.name].memory.trial for seat in board.seats
        ]
        news_at = self._network.news_at(board.uses)
        for move in planner.improve(now, np.array(free), news_at):
            moves[board.seats[move.row].name] = self._explain(move)
        if self._levers.trials:
            calm = ~is_dwelling(now, news_at)
            idle = [n for n in renewed if n in tunable and n not in moves and calm[board.row[n]]]
            moves.update(begin_trials(planner, self._knowledge, idle))
        decisions = self._grants().decisions(planner, jobs, moves)
        return [replace(each, warrant=self._levers.warrant) for each in decisions]

    def job_memory(self, job: str) -> bytes:
        return encode(self._beliefs[job].memory)

    def shared_memory(self) -> bytes:
        return encode(SharedMemory(self._knowledge.heritage(), self._network.memory()))

    def restore_shared(self, now: float, memory: bytes) -> None:
        if shared := decode(memory, SharedMemory):
            self._knowledge.inherit(shared.families)
            self._network.restore(shared.links)

    def assess(self, job: str) -> Sequence[Assessment]:
        if job not in self._beliefs or self._planner is None:
            return []
        belief, costs = self._beliefs[job], self._planner.costs(self._board.row[job])
        objections, extra = dict(belief.hazards.objections()), (costs - costs.min()).tolist()
        return [
            Assessment(each, math.exp(cost) if cost < RULED_OUT / 2 else None, objections.get(each))
            for cost, each in sorted(zip(extra, belief.grid.settings, strict=True))
        ]

    def _capacity(self, now: float) -> Reals:
        return self._network.capacity(now)

    def _outlook(self, belief: Belief) -> Outlook:
        return belief.outlook(self._knowledge.micro_batch_s(belief))

    def _opening(self, now: float, belief: Belief) -> Setting:
        board, row = self._board, self._board.row[belief.spec.name]
        board.update(row, self._outlook(belief))
        costs = Planner(board, self._capacity(now), self._levers.prices).costs(row)
        is_new = not (belief.memory.timing.step_s.count or self._levers.warrant)
        recipe = board.recipe[row]
        board.choice[row] = recipe if is_new and costs[recipe] < RULED_OUT / 4 else costs.argmin()
        return board.setting(row)

    def _warrant(self, belief: Belief) -> Warrant | None:
        """For opening at another setting than the owner's, though only at a harmless one."""
        board, row = self._board, self._board.row[belief.spec.name]
        if board.seats[row].off_limits[board.recipe[row]]:
            return "rival"
        failed = belief.hazards.ruled_out()[board.recipe[row]]
        return "evidence" if failed else self._levers.warrant

    def _restarting(self) -> Mask:
        """For each job, whether it has just restarted, or is diverging and soon will."""
        diverging = {name for name, each in self._beliefs.items() if each.memory.first_skipped}
        names = self._restarted | diverging
        return np.array([seat.name in names for seat in self._board.seats])

    def _renew_outlooks(self) -> list[str]:
        """Of the jobs with most news. Returns their names."""
        news = [(belief.staleness, name) for name, belief in self._beliefs.items()]
        stale = sorted((each for each in news if each[0] >= 1), reverse=True)
        renewed = [name for _, name in stale[:_MOST_OUTLOOKS]]
        # Prices would be too low without every job's demand.
        renewed += [s.name for s in self._board.seats if not s.outlook and s.name not in renewed]
        for name in renewed:
            self._board.update(self._board.row[name], self._outlook(self._beliefs[name]))
        return renewed

    def _follow(self, jobs: Mapping[str, JobView]) -> None:
        """Put on the board what each job has really been given."""
        board, honoured = self._board, self._network.floors_honoured
        for row, seat in enumerate(board.seats):
            if view := jobs.get(seat.name):
                given = view.pending or view.current
                board.choice[row] = seat.grid.index.get(given.setting, 0)
                board.largest_batch[row] = view.largest_accumulation
                board.ceiling[row] = given.grant.ceiling
                board.floor[row] = given.grant.floor * honoured

    def _survey(self, now: float) -> Planner:
        """Begin a pass: find the equilibrium, hold it against the measurements, value each job."""
        board = self._board
        planner = Planner(board, self._capacity(now), self._levers.prices)
        rows = [
            (belief.spec.weight, belief.memory.trained_s, *belief.memory.timing.traffic)
            for belief in (self._beliefs[seat.name] for seat in board.seats)
        ]
        weights, trained_s, share, rate = np.array(rows).T
        traffic = Traffic(board.uses, planner.congestion.blame, share, rate, board.floor)
        self._network.observe_transfers(now, traffic)
        planner.revalue(weights, trained_s)
        return planner

    def _explain(self, move: Move) -> Reason:
        belief, new = self._beliefs[self._board.seats[move.row].name], self._board.setting(move.row)
        if objection := dict(belief.hazards.objections()).get(move.old):
            return Reason(objection.code, f"{objection.text}; {new} is next best")
        if new == belief.spec.default and move.gain > 0.999:
            return Reason("as-written", f"the exchange costs no time at {new}, the owner's setting")
        return Reason("faster", f"{new} should save {move.gain:.0%} over {move.old}")

    def _grants(self) -> Granter:
        if self._granter is None:
            self._granter = Granter(self._fleet, self._beliefs, self._levers.priority)
        return self._granter


def _forced(spec: JobSpec, view: JobView | None) -> Setting | None:
    if view and view.pinned:
        return view.pinned
    return None if spec.mode == "full" else spec.default
