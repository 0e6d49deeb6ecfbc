"""What the tuner believes about one job, and the outlook that it hands to the planner."""

import math

import numpy as np

from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.tuning.arrays import Grid, Reals
from cotune.tuning.efficiency import Points
from cotune.tuning.failures import Failure
from cotune.tuning.family import Family
from cotune.tuning.hazards import Hazards
from cotune.tuning.observer import JobMemory, Observer
from cotune.tuning.outlook import Outlook
from cotune.tuning.timing import nominal_bytes
from cotune.tuning.trace import PROGRESS_OFFSET, phase_of

# A choice lasts a while, so it is made for a phase this far ahead.
_LOOK_AHEAD = 0.1
# Without a curve or a target, a job is expected to make this much progress, or as much again.
_USUAL_PROGRESS = 500.0
_LEAST_SHARE_LEFT = 0.03
# The mean of a log-normal exceeds its median by half its variance. So doubt is settled by trials,
# in a few jobs, and not by a whole family moving on a guess.
_CAUTION = 0.5
# A change of rung may drop the error-feedback residual, under low rank this many steps' worth.
_RESIDUAL_STEPS = 5.0
# A real job's first steps are far slower than the rest.
_WARM_UP_STEPS = 5
# An outlook is renewed after one in this many of the steps so far, or this long; sooner on a fit.
_OUTLOOK_STEPS, _OUTLOOK_S, _NEW_FIT_URGENCY = 5.0, 40.0, 2.5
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
        # What the last outlook took in: the family's failures and fits, and the job's own steps.
        self._alarms, self._fits, self._unseen = -1, -1, 0.0
        self._next_trial_phase = 0.0
        family.join(spec, memory.trace)
        self.hazards = Hazards(spec, self.grid, family, memory)

    @property
    def staleness(self) -> float:
        """At 1 or more, the outlook is due to be renewed; if infinite, it must not be used."""
        if self._alarms != self.family.alarms:
            return math.inf
        return self._unseen * (1 if self._fits == self.family.fits else _NEW_FIT_URGENCY)

    @property
    def is_ready(self) -> bool:
        """Whether the job may be moved: its outlook misses nothing vital, and its loss is calm."""
        is_informed = not self.family.is_unfitted and self.staleness < math.inf
        is_timed = self.memory.timing.step_s.count >= _WARM_UP_STEPS * self.spec.own_codecs
        return (
            is_informed and is_timed and not (self.memory.first_skipped or self.hazards.is_on_hump)
        )

    def observe(self, step: Measurement) -> bool:
        """Returns whether the step ended a block."""
        memory, index = self.memory, self.grid.index.get(step.setting)
        if index is None:
            return False
        memory.timing.observe(step, self._bytes[index])
        if not self._rates:
            self._predict(self._points())
        rate = self._rates[index]
        self._unseen += step.setting != memory.setting
        closed = self._observer.observe(step, rate)
        if closed:
            self.family.news += closed / (memory.trace.progress + PROGRESS_OFFSET)
        self._unseen += max(_OUTLOOK_STEPS / (step.step + 2), step.step_s / _OUTLOOK_S)
        memory.wariness.pop(step.setting, 0.0)
        if trial := memory.trial:
            trial.observe(step, rate)
            if trial.progress <= 0 or trial.waited_s > _TRIAL_WAIT_S + 3 * step.step_s:
                self.end_trial()
        return closed > 0

    def check_for_stall(self) -> None:
        if self.hazards.check_for_stall():
            self._unseen += 1

    def restart(self, cause: StartCause, step: int, given: Setting | None) -> Failure | None:
        """The job goes back to `step`. Returns what that counts against, if anything."""
        failure = self.hazards.restarted(cause, given)
        self._observer.rewind(step)
        self.memory.trial, self._alarms = None, -1
        return failure

    def may_try(self) -> bool:
        """Whether a trial is worth considering: once for each stretch of progress."""
        phase = phase_of(self.memory.progress)
        if phase < self._next_trial_phase:
            return False
        self._next_trial_phase = phase + _TRIAL_SPACING
        return True

    def end_trial(self) -> None:
        self._next_trial_phase = phase_of(self.memory.progress) + _TRIAL_SPACING
        self.memory.trial = None
        self._observer.close_block()
        self.family.news, self._unseen = math.inf, self._unseen + 1

    def outlook(self, micro_batch_s: float) -> Outlook:
        memory, timing, points = self.memory, self.memory.timing, self._points()
        own_s, hidden_s = timing.own_and_hidden(self.grid, self.spec, micro_batch_s)
        compute_s = timing.compute_s(self.grid, self.spec, micro_batch_s, hidden_s)
        log_rates, progress = self._predict(points), memory.progress
        progress_left = max(self._final_progress() - progress, _LEAST_SHARE_LEFT * (progress + 10))
        seconds_left = progress_left * float(((own_s + hidden_s) / np.exp(log_rates)).min())
        doubt = np.zeros(len(self.grid))
        if memory.setting and memory.setting in self.grid.index:
            doubt = self.family.learner.doubt(points, self.grid.index[memory.setting])
        holds_residual = (
            self.spec.own_codecs and memory.setting is not None and memory.setting.bits < 1
        )
        self._alarms, self._fits, self._unseen = self.family.alarms, self.family.fits, 0.0
        return Outlook(
            log_steps=self.hazards.allowance(seconds_left) + _CAUTION * doubt**2 - log_rates,
            doubt=doubt,
            own_s=own_s,
            hidden_s=hidden_s,
            sent_bytes=self._bytes * (timing.overhead.value if timing.overhead.count else 1.0),
            ruled_out=self.hazards.ruled_out(),
            leaving_steps=_RESIDUAL_STEPS * holds_residual,
            progress=progress,
            progress_left=progress_left,
            recipe_compute_s=compute_s[self.grid.index.get(self.spec.default, 0)],
        )

    def _points(self) -> Points:
        errors, rungs = self._observer.log_errors(), self.grid.rungs.tolist()
        return Points(
            self.family.learner.grid.indices(self.grid.settings),
            np.array([phase_of(self.memory.progress) + _LOOK_AHEAD]),
            np.array([self._observer.log_noise_scale]),
            np.array([errors.get(bits, math.nan) for bits in rungs])[self.grid.rung_of],
        )

    def _predict(self, points: Points) -> Reals:
        log_rates = self.family.learner.log_rates(points)
        self._rates = np.exp(log_rates).tolist()
        return log_rates

    def _final_progress(self) -> float:
        learner, target = self.family.learner, self.spec.target_loss
        if learner.curve is None or target is None:
            return max(_USUAL_PROGRESS, 2 * self.memory.progress)
        return math.exp(learner.curve.final_phase(target, learner.seen)) - PROGRESS_OFFSET
