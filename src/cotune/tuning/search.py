"""The model-based search: `joint`, and with levers taken away, its rivals."""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement
from cotune.tuning import priorities
from cotune.tuning.arrays import Mask, Reals
from cotune.tuning.belief import Belief
from cotune.tuning.board import RULED_OUT, Board
from cotune.tuning.damping import Momentum, is_dwelling
from cotune.tuning.grants import EqualGrants, is_stale, spine_pods
from cotune.tuning.knowledge import Knowledge, SharedMemory, decode, encode
from cotune.tuning.network import Network
from cotune.tuning.outlook import Outlook
from cotune.tuning.planner import Move, Planner
from cotune.tuning.policy import Assessment, Decision, JobView
from cotune.tuning.trials import best_trial

# A job's first step is planned as if a micro-batch took this long, and its links were this crowded:
# a few frugal steps cost little, and a few lavish ones can cost minutes.
_USUAL_MICRO_BATCH_S = 0.3
_OPENING_CROWD = 6.0
_TRYING_SHARE = 0.15
# A trial is dropped if congestion makes it this much worse than the best setting.
_HOPELESS_TRIAL = 0.7
# These bound the time of a pass; the rest wait for the next.
_MOST_OUTLOOKS, _MOST_REGRANTS = 32, 32


class Levers(Struct, frozen=True):
    """What the search may use."""

    # Holds a knob at the offered value nearest to this.
    bits: float | None = None
    accumulation: int | None = None
    prices: bool = True
    priority: bool = True
    learning: bool = True
    families: bool = True
    trials: bool = True


class SearchPolicy:
    def __init__(self, fleet: FleetSpec, levers: Levers) -> None:
        self._fleet = fleet
        self._levers = levers
        self._knowledge = Knowledge()
        self._network = Network(fleet)
        self._board = Board(self._network.pods)
        self._momenta: dict[str, Momentum] = {}
        self._outlooks: dict[str, Outlook] = {}
        self._held: dict[str, Mask] = {}
        self._grants: EqualGrants | None = None
        self._planner: Planner | None = None

    def admit(self, now: float, spec: JobSpec, memory: bytes | None) -> None:
        self.retire(now, spec.name)
        belief = self._knowledge.admit(spec, memory, spec.family if self._levers.families else None)
        self._board.add(spec.name, belief.grid, spine_pods(spec))
        self._momenta[spec.name] = Momentum()
        self._held[spec.name] = _off_limits(belief, self._levers)
        self._grants = self._planner = None

    def retire(self, now: float, job: str) -> None:
        if job in self._board.row:
            self._knowledge.retire(job)
            self._board.remove(job)
            del self._momenta[job], self._held[job]
            self._outlooks.pop(job, None)
            self._grants = self._planner = None

    def observe_step(self, now: float, measurement: Measurement) -> None:
        if belief := self._knowledge.beliefs.get(measurement.job):
            belief.observe(measurement)

    def observe_link(self, now: float, sample: LinkSample) -> None:
        self._network.observe_sample(now, sample)

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        belief, board, view = self._knowledge.beliefs[job], self._board, jobs.get(job)
        last = belief.memory.setting or (view.current.setting if view else None)
        belief.restart(cause, step, last)
        if belief.family.is_unfitted and self._levers.learning:
            belief.family.refit()
        self._refresh(jobs)
        self._renew(job)
        row, capacity = board.row[job], self._capacity(now)
        planner = Planner(board, capacity, self._levers.prices)
        if belief.memory.timing.step_s.count:
            costs = planner.costs(slice(row, row + 1))[0]
        else:
            crowded = _OPENING_CROWD * (board.uses / capacity).max(axis=1, initial=0.0)
            pace = np.maximum(planner.congestion.pace, crowded)
            costs = board.costs(pace, np.zeros_like(pace), slice(row, row + 1))[0]
        board.choice[row] = costs.argmin()
        setting = _forced(belief.spec, view) or belief.grid.settings[board.choice[row]]
        reason = Reason("opening", f"{setting} is the best guess for the first steps")
        if cause == "diverged" and last:
            reason = Reason("diverged", f"{last} diverged and is ruled out; {setting} is next best")
        return Decision(job, setting, self._equal_grants().of(belief.spec), reason)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> Sequence[Decision]:
        board, beliefs = self._board, self._knowledge.beliefs
        if not board.names:
            return []
        self._learn(jobs)
        renewed = self._refresh(jobs)
        planner = self._planner = Planner(board, self._capacity(now), self._levers.prices)
        self._measure_links(now, planner)
        weights = np.array([beliefs[name].spec.weight for name in board.names])
        planner.revalue(weights, np.array([beliefs[name].memory.trained_s for name in board.names]))

        tunable = {
            name: view
            for name, view in jobs.items()
            if name in board.row and view.changeable and not _forced(view.spec, view)
            if beliefs[name].is_informed or not self._levers.learning
        }
        changes = dict(self._continue_trials(planner, tunable))
        free = np.array(
            [name in tunable and not beliefs[name].memory.trial for name in board.names]
        )
        news_at = np.where(board.uses, self._network.changed_at(), -math.inf)
        news_at = news_at.max(axis=1, initial=-math.inf)
        for move in planner.improve(now, free, self._momenta, news_at):
            changes[board.names[move.row]] = self._explain(now, move)
        if self._levers.trials:
            idle = [name for name in renewed if name in tunable and name not in changes]
            idle = [name for name in idle if not is_dwelling(now, news_at[board.row[name]])]
            changes.update(self._begin_trials(planner, idle))
        return list(self._decisions(jobs, changes))

    def job_memory(self, job: str) -> bytes:
        return encode(self._knowledge.beliefs[job].memory)

    def shared_memory(self) -> bytes:
        return encode(SharedMemory(self._knowledge.heritage(), self._network.memory()))

    def restore_shared(self, now: float, memory: bytes) -> None:
        if shared := decode(memory, SharedMemory):
            self._knowledge.inherit(shared.families)
            self._network.restore(shared.links)

    def assess(self, job: str) -> Sequence[Assessment]:
        belief = self._knowledge.beliefs.get(job)
        if belief is None or self._planner is None:
            return []
        row, objections = self._board.row[job], dict(belief.objections())
        costs = self._planner.costs(slice(row, row + 1))[0, : len(belief.grid)]
        extra = (costs - costs.min()).tolist()
        return [
            Assessment(
                setting, math.exp(cost) if cost < RULED_OUT / 2 else None, objections.get(setting)
            )
            for cost, setting in sorted(zip(extra, belief.grid.settings, strict=True))
        ]

    def _capacity(self, now: float) -> Reals:
        return self._network.capacity(now)

    def _outlook(self, belief: Belief) -> Outlook:
        measured = (each.memory.timing.micro_batch_s for each in self._knowledge.relatives(belief))
        return belief.outlook(next((s.value for s in measured if s.count), _USUAL_MICRO_BATCH_S))

    def _learn(self, jobs: Mapping[str, JobView]) -> None:
        for belief in self._knowledge.beliefs.values():
            trial = belief.memory.trial
            if trial and trial.progress <= 0:
                belief.end_trial()
            if self._levers.learning:
                belief.check_for_stall()
        if self._levers.learning:
            self._knowledge.refit()

    def _refresh(self, jobs: Mapping[str, JobView]) -> list[str]:
        """Bring the board up to date. Returns the jobs whose outlooks have changed."""
        board, beliefs = self._board, self._knowledge.beliefs
        stale = [(due, name) for name in board.names if (due := beliefs[name].staleness) >= 1]
        stale.sort(reverse=True)
        renewed = [name for _, name in stale[:_MOST_OUTLOOKS]]
        renewed += [name for _, name in stale[_MOST_OUTLOOKS:] if name not in self._outlooks]
        for name in renewed:
            self._renew(name)
        for row, name in enumerate(board.names):
            belief = beliefs[name]
            if view := jobs.get(name):
                given = view.pending or view.current
                board.choice[row] = belief.grid.index.get(given.setting, board.choice[row])
                board.ceiling[row] = given.grant.ceiling
        return renewed

    def _renew(self, job: str) -> None:
        self._outlooks[job] = self._outlook(self._knowledge.beliefs[job])
        self._board.update(job, self._outlooks[job], self._held[job])

    def _measure_links(self, now: float, planner: Planner) -> None:
        timings = (self._knowledge.beliefs[name].memory.timing for name in self._board.names)
        rows = [(t.busy_s.value, t.sent_bytes.value, t.step_s.value) for t in timings]
        busy_s, sent_bytes, step_s = np.array(rows).T
        measured = step_s > 0
        share = np.where(measured, np.minimum(busy_s / np.maximum(step_s, 1e-9), 1.0), 0.0)
        rate = np.where(measured, sent_bytes / np.maximum(step_s, 1e-9), 0.0)
        self._network.observe_transfers(
            now, self._board.uses, share, rate, planner.congestion.blame
        )

    def _continue_trials(
        self, planner: Planner, tunable: Mapping[str, JobView]
    ) -> Iterator[tuple[str, Reason]]:
        """A trial is proposed again until it begins, as it may have to wait for a checkpoint."""
        for name in tunable:
            belief, row = self._knowledge.beliefs[name], self._board.row[name]
            if trial := belief.memory.trial:
                index = belief.grid.index.get(trial.setting)
                costs = planner.costs(slice(row, row + 1))[0]
                if index is None or costs[index] - costs.min() > _HOPELESS_TRIAL:
                    belief.end_trial()
                elif index != self._board.choice[row] and planner.move(row, index):
                    yield name, _trial_reason(trial.setting)

    def _begin_trials(self, planner: Planner, idle: list[str]) -> Iterator[tuple[str, Reason]]:
        beliefs, board = self._knowledge.beliefs, self._board
        trying = [belief for belief in beliefs.values() if belief.memory.trial]
        for name in idle:
            belief, row = beliefs[name], board.row[name]
            if len(trying) >= max(2.0, _TRYING_SHARE * len(beliefs)):
                return
            if belief.memory.trial or not belief.may_try():
                continue
            extra = planner.extra_costs(row)
            for other in trying:
                if other.family is belief.family and other.memory.trial:
                    extra[belief.grid.bits == other.memory.trial.setting.bits] = math.inf
            relatives = self._knowledge.relatives(belief)
            left = sum(self._outlooks[each.spec.name].progress_left for each in relatives)
            trial = best_trial(belief, self._outlooks[name], board.choice[row], extra, left)
            if trial and planner.move(row, belief.grid.index[trial.setting]):
                belief.memory.trial = trial
                trying.append(belief)
                yield name, _trial_reason(trial.setting)

    def _explain(self, now: float, move: Move) -> Reason:
        name, settings = self._board.names[move.row], self._board.grids[move.row].settings
        old, new = settings[move.old], settings[move.new]
        self._momenta[name].moved(now, old, new)
        if self._board.barred[move.row, move.old]:
            objection = dict(self._knowledge.beliefs[name].objections()).get(old)
            if objection:
                return Reason(objection.code, f"{objection.text}; {new} is next best")
        return Reason("faster", f"{new} should save {move.gain:.0%} over {old}, at today's prices")

    def _decisions(
        self, jobs: Mapping[str, JobView], changes: Mapping[str, Reason]
    ) -> Iterator[Decision]:
        board, grants, regrants = self._board, self._equal_grants(), 0
        ranks = np.ones(len(board.names))
        if self._levers.priority:
            ranks = priorities.priorities(board.value, board.chosen(board.sent_bytes))
        for row, (name, priority) in enumerate(zip(board.names, ranks.tolist(), strict=True)):
            view = jobs.get(name)
            if view is None or not view.changeable:
                continue
            held, due = view.current, grants.of(view.spec)
            setting = view.pinned or board.grids[row].settings[board.choice[row]]
            trial = self._knowledge.beliefs[name].memory.trial
            risky = bool(trial and trial.risky and trial.setting == setting)
            reason = changes.get(name)
            if reason is None and held.risky and not risky:
                reason = Reason("kept", f"the trial of {held.setting} is over, and it stays")
            if reason is None and regrants < _MOST_REGRANTS:
                if is_stale(held.grant, due):
                    reason = Reason("share", "the number of jobs on its links changed")
                elif priorities.is_outdated(held.grant.priority, priority):
                    reason = Reason("priority", f"its turn on the link is now worth {priority:.2g}")
                regrants += reason is not None
            if reason:
                yield Decision(name, setting, replace(due, priority=priority), reason, risky)
            elif self._checkpoint_pays(view):
                yield Decision(name, held.setting, held.grant, held.reason, held.risky, True)

    def _checkpoint_pays(self, view: JobView) -> bool:
        """One that must cross the spine costs a hundred steps' bytes, so it is left to its time."""
        store = self._fleet.store_pod
        if _forced(view.spec, view) or not (store is None or view.spec.pod_sizes.keys() == {store}):
            return False
        belief = self._knowledge.beliefs[view.spec.name]
        return belief.wants_checkpoint(view.step - view.checkpoint_step)

    def _equal_grants(self) -> EqualGrants:
        if self._grants is None:
            specs = (belief.spec for belief in self._knowledge.beliefs.values())
            self._grants = EqualGrants(self._fleet, specs)
        return self._grants


def _trial_reason(setting: Setting) -> Reason:
    return Reason("trial", f"{setting} may be better than it looks, and finding out should pay")


def _forced(spec: JobSpec, view: JobView | None) -> Setting | None:
    if view and view.pinned:
        return view.pinned
    return None if spec.mode == "full" else spec.default


def _off_limits(belief: Belief, levers: Levers) -> Mask:
    """The settings that a policy with a knob held may not use."""
    grid, held = belief.grid, np.zeros(len(belief.grid), dtype=bool)
    for values, wanted in ((grid.bits, levers.bits), (grid.accumulation, levers.accumulation)):
        if wanted is not None:
            nearest = min(
                set(values.tolist()), key=lambda v: (round(abs(math.log(v / wanted)), 9), -v)
            )
            held |= values != nearest
    return held
