"""What the tuner believes about one job, and the outlook that it hands to the planner."""

import math
from collections.abc import Iterator

import numpy as np

from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.tuning.arrays import Grid, Indices, Reals
from cotune.tuning.efficiency import Points
from cotune.tuning.failures import Failure, FailureKind
from cotune.tuning.family import Family
from cotune.tuning.observer import JobMemory, Observer
from cotune.tuning.outlook import Outlook
from cotune.tuning.stalls import blame, find_flat, wariness
from cotune.tuning.timing import nominal_bytes
from cotune.tuning.trace import PROGRESS_OFFSET, phase_of

# A setting this likely to fail is ruled out.
_RULED_OUT = 0.7
# One this likely to fail is taken to have stalled on slight evidence.
_SUSPECT = 0.5
# The slope at a failure is read this much phase before it, where the failure has not bent it.
_SLOPE_LAG = 0.2
# What a failure costs: the time to notice it, and a share of the run for the work that is undone.
_FAILURE_S, _FAILURE_SHARE = 70.0, 0.1
# A choice lasts a while, so it is made for a phase this far ahead.
_LOOK_AHEAD = 0.1
# Without a curve or a target, a job is expected to run for this much, or as long again.
_USUAL_PROGRESS = 500.0
_LEAST_SHARE_LEFT = 0.03
_MAX_FAILURES = 32
_AT_ONCE_STEPS = 1
# An outlook is renewed after one in this many of the steps so far, or this long; sooner on a fit.
_OUTLOOK_STEPS, _OUTLOOK_S, _NEW_FIT_URGENCY = 5.0, 40.0, 2.5
# The odds that a trial which a restart cut short had nothing to do with it.
_INTERRUPTED_DOUBT = 1.5
# A trial is considered once in this much phase, and dropped if it has not begun within this long.
_TRIAL_SPACING, _TRIAL_WAIT_S = 0.2, 30.0


class Belief:
    def __init__(self, spec: JobSpec, family: Family, memory: JobMemory) -> None:
        self.spec = spec
        self.family = family
        self.memory = memory
        self.grid = Grid(spec.offered)
        self._observer = Observer(memory)
        self._bytes = np.array([nominal_bytes(spec, bits) for bits in self.grid.bits.tolist()])
        self._rates: list[float] = []
        self._indices: tuple[Grid, Indices] | None = None
        # What the last outlook took in: the family's failures and fits, and the job's own steps.
        self._alarms, self._fits, self._unseen = -1, -1, 0.0
        self._next_trial_phase = 0.0
        family.join(spec, memory.trace)
        for failure in memory.failures:
            family.blame(failure)

    @property
    def staleness(self) -> float:
        """At 1 or more, the outlook is due to be renewed; if infinite, it must not be used."""
        if self._alarms != self.family.alarms:
            return math.inf
        return self._unseen * (1 if self._fits == self.family.fits else _NEW_FIT_URGENCY)

    @property
    def is_informed(self) -> bool:
        """Whether the last outlook took in all that must not be missed."""
        return not self.family.is_unfitted and self.staleness < math.inf

    @property
    def progress(self) -> float:
        block = self.memory.open_block
        return self.memory.trace.progress + (block.progress if block else 0.0)

    def observe(self, step: Measurement) -> bool:
        """Returns whether the step ended a block."""
        memory, index = self.memory, self.grid.index.get(step.setting)
        if index is None:
            return False
        memory.timing.observe(step, self._bytes[index])
        if not self._rates:
            self._predict()
        rate = self._rates[index]
        closed = self._observer.observe(step, rate)
        if closed:
            self.family.news += closed / (memory.trace.progress + PROGRESS_OFFSET)
        self._unseen += max(_OUTLOOK_STEPS / (step.step + 2), step.step_s / _OUTLOOK_S)
        if memory.wariness and memory.wariness.pop(step.setting, 0.0):
            self._unseen = math.inf
        if trial := memory.trial:
            trial.observe(step, rate)
            if trial.progress <= 0 or trial.waited_s > _TRIAL_WAIT_S + 3 * step.step_s:
                self.end_trial()
        return closed > 0

    def check_for_stall(self) -> None:
        memory, phase, curve = self.memory, phase_of(self.progress), self.family.learner.curve
        earlier = sum(each.kind == "stalled" and each.phase > phase - 1 for each in memory.failures)
        step_s = memory.timing.step_s.value
        flat = find_flat(memory.trace, curve, self.spec.target_loss, step_s, earlier)
        if flat is None:
            return
        blocks = memory.trace.blocks[flat.onset :]
        for setting in {block.setting for block in blocks} - {memory.setting}:
            if wariness(flat) > memory.wariness.get(setting, 0.0):
                memory.wariness[setting], self._unseen = wariness(flat), math.inf
        suspects = self._failure_chance()[[self.grid.index.get(b.setting, -1) for b in blocks]]
        if flat.is_suggestive and suspects.min() > _SUSPECT:
            flat = flat._replace(is_stall=True)
        verdicts = list(blame(flat, blocks, memory.setting, earlier))
        if flat.is_stall:
            # Those steps made no progress, so the fit must not see them.
            del memory.trace.blocks[flat.onset :]
            memory.open_block = None
        level = np.average([b.loss for b in blocks], weights=[b.losses + 1e-9 for b in blocks])
        for setting, kind, doubt in verdicts:
            self._fail(setting, kind, doubt, float(level))

    def restart(self, cause: StartCause, step: int, given: Setting | None) -> Failure | None:
        """The job goes back to `step`. Returns what that counts against, if anything."""
        memory, failure = self.memory, None
        culprit = memory.first_skipped or memory.setting or given
        if cause == "diverged" and culprit:
            failure = self._fail(culprit, "diverged")
        elif memory.trial and (memory.trial.begun or memory.trial.setting == given):
            failure = self._fail(memory.trial.setting, "interrupted", _INTERRUPTED_DOUBT)
        self._observer.rewind(step)
        memory.trial = memory.setting = memory.first_skipped = memory.healthy_before = None
        memory.healthy_steps = 0
        self._alarms = -1
        return failure

    def may_try(self) -> bool:
        """Whether a trial is worth considering: once for each stretch of progress."""
        phase = phase_of(self.progress)
        if phase < self._next_trial_phase:
            return False
        self._next_trial_phase = phase + _TRIAL_SPACING
        return True

    def end_trial(self) -> None:
        self._next_trial_phase = phase_of(self.progress) + _TRIAL_SPACING
        self.memory.trial = None
        self._observer.close_block()
        self.family.news = self._unseen = math.inf

    def outlook(self, micro_batch_s: float) -> Outlook:
        timing = self.memory.timing
        own_s, hidden_s = timing.own_and_hidden(self.grid, self.spec, micro_batch_s)
        log_rates = self._predict()
        progress = self.progress
        progress_left = max(self._final_progress() - progress, _LEAST_SHARE_LEFT * (progress + 10))
        seconds_left = progress_left * float(((own_s + hidden_s) / np.exp(log_rates)).min())
        chance = self._failure_chance()
        hazard = np.log1p(chance * (_FAILURE_SHARE + _FAILURE_S / (seconds_left + _FAILURE_S)))
        if wary := self.memory.wariness:
            hazard += [wary.get(setting, 0.0) for setting in self.grid.settings]
        self._alarms, self._fits, self._unseen = self.family.alarms, self.family.fits, 0.0
        return Outlook(
            log_steps=hazard - log_rates,
            own_s=own_s,
            hidden_s=hidden_s,
            sent_bytes=self._bytes * (timing.overhead.value if timing.overhead.count else 1.0),
            ruled_out=self._bars(chance),
            progress=progress,
            progress_left=progress_left,
        )

    def doubt(self, base: int) -> Reals:
        """How uncertain each setting's log rate is, next to that of setting `base`."""
        return self.family.learner.doubt(self._points(), base)

    def objections(self) -> Iterator[tuple[Setting, Reason]]:
        """Why each setting that is ruled out is so."""
        failures = [*self.family.failures, *self.memory.failures]
        direct = {each.setting: each.reason for each in failures if each.is_verdict}
        for index in np.flatnonzero(self._bars(self._failure_chance())):
            setting = self.grid.settings[index]
            related = Reason("suspect", f"it is too like {' and '.join(map(str, direct))}")
            yield setting, direct.get(setting, related)

    def _fail(
        self, setting: Setting, kind: FailureKind, doubt: float = 0.0, loss: float | None = None
    ) -> Failure:
        memory, curve, phase = self.memory, self.family.learner.curve, phase_of(self.progress)
        slope = float(curve.slope(phase - _SLOPE_LAG)) if curve else math.inf
        if loss is None:
            # The last block's mean lies above where the job had got to.
            losses = [block.loss for block in memory.trace.blocks if block.losses]
            loss = losses[-1] - _SLOPE_LAG * slope if losses and curve else math.inf
        at_once = kind == "diverged" and memory.healthy_steps <= _AT_ONCE_STEPS
        after = memory.healthy_before if at_once else None
        failure = Failure(
            self.spec.name, setting, kind, memory.step, phase, loss, slope, doubt, after
        )
        others = [each for each in memory.failures if (each.setting, each.kind) != (setting, kind)]
        memory.failures = [*others, failure][-_MAX_FAILURES:]
        if memory.trial and memory.trial.setting == setting:
            memory.trial = None
        self.family.blame(failure)
        return failure

    def _failure_chance(self) -> Reals:
        indices = self._family_indices()
        return self.family.suspicion[indices]

    def _bars(self, chance: Reals) -> Reals:
        """Should all be ruled out, suspects come before failures, and old ones before new."""
        bars = np.where(chance > _RULED_OUT, chance, 0.0)
        for age, failure in enumerate(self.memory.failures):
            if failure.is_verdict and failure.setting in self.grid.index:
                bars[self.grid.index[failure.setting]] = 2 + age
        return bars

    def _points(self) -> Points:
        errors, rungs = self._observer.log_errors(), self.grid.rungs.tolist()
        return Points(
            self._family_indices(),
            np.array([phase_of(self.progress) + _LOOK_AHEAD]),
            np.array([self._observer.log_noise_scale]),
            np.array([errors.get(bits, math.nan) for bits in rungs])[self.grid.rung_of],
        )

    def _family_indices(self) -> Indices:
        """Where the job's settings are in its family's grid, which may hold more."""
        grid = self.family.learner.grid
        if self._indices is None or self._indices[0] is not grid:
            self._indices = grid, grid.indices(self.grid.settings)
        return self._indices[1]

    def _predict(self) -> Reals:
        log_rates = self.family.learner.log_rates(self._points())
        self._rates = np.exp(log_rates).tolist()
        return log_rates

    def _final_progress(self) -> float:
        learner, target = self.family.learner, self.spec.target_loss
        if learner.curve is None or target is None:
            return max(_USUAL_PROGRESS, 2 * self.progress)
        return math.exp(learner.curve.final_phase(target, learner.seen)) - PROGRESS_OFFSET
