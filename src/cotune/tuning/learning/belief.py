"""What the tuner believes about one job, and the outlook that it hands to the planner."""

import math

import numpy as np

from cotune.core.configuration import Configuration, Setting
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement, Signals
from cotune.tuning.arrays import Mask, Reals, code, shared_grid
from cotune.tuning.learning.failures import Failure
from cotune.tuning.learning.family import Family
from cotune.tuning.learning.fit import estimate
from cotune.tuning.learning.hazards import Hazards
from cotune.tuning.learning.memory import FEWEST_ROUNDS, JobMemory, Observer
from cotune.tuning.learning.observations import RIPPLE_PHASE
from cotune.tuning.learning.slowdown import Points
from cotune.tuning.learning.stalls import LONGEST_REST
from cotune.tuning.learning.timing import Timing
from cotune.tuning.learning.trace import BLOCK_PHASE, PROGRESS_OFFSET, phase_of
from cotune.tuning.learning.trials import Trials
from cotune.tuning.outlook import Outlook

# A move must save this share of the job's time.
LEAST_GAIN = 0.015
# The harm still possible is this many deviations above the harm expected.
_DEVIATIONS = 1.5
# Bars a setting more firmly than any failure.
_UNAFFORDABLE = 100
# Going back to one model must save this much, beyond sending a state of so many gradients' size,
# which counts so many times over, as it holds up the other jobs too.
_REUNION_GAIN, _STATE_SIZE, _HELD_UP = 0.25, 3, 4
# A mirroring job's time is known and holds under any load, so a return to sums must save this.
_RETURN_GAIN = 0.1
# And this to set pods aside or bring them back. So mirroring, which outlives a pod, wins ties.
_REGROUP_GAIN = 0.1
# The gain that a move must show while the job waits for its loss to fall, and just after a move.
_INERTIA, _HASTE = 0.5, 0.2
# Workers that send what fits ride out a spike by themselves, and the rest of their bits use what is
# free. So only this share of their first so many is planned for. More would only crowd the link.
_FITTING_SHARE, _FITTING_BITS = 1 / 16, 0.25
# What a script gains by judging averaged weights, which the training loss does not show. The
# average has removed the noise that a larger batch would, so that costs this much more an e-fold.
_AVERAGING_GAIN, _AVERAGING_LOST = 0.25, 0.35
# Such a job seldom gains by more streamed bits than these, on two pods and on more. But a spike in
# the load waits for all that was posted, so an e-fold more must be seen to save this much.
_ENOUGH_BITS, _AMPLE_GAIN = (0.125, 0.25), 0.1
# Until its curve says otherwise, a run is expected to make this much progress.
_USUAL_PROGRESS = 500.0


class Belief:
    def __init__(self, spec: JobSpec, family: Family, memory: JobMemory) -> None:
        self.spec, self.family, self.memory = spec, family, memory
        self.grid = grid = shared_grid(spec.offered)
        self.default = grid.index.get(spec.default, len(grid) - 1)
        self._observer = Observer(memory)
        self._other_batch = grid.accumulation != spec.default.accumulation
        self._is_exact = ~(self._other_batch | [each.can_harm for each in grid.settings])
        # All but the owner's own step, and its mirrored twin.
        self.rounds_gradient: Mask = self._other_batch | ~grid.keeps_off
        self.rounds_gradient[self.default] = False
        self._least_fitting_bits = spec.least_fitting_bits
        # Its setting, if it last restarted at rest: going to rest is itself a restart.
        self._rested: Setting | None = None
        # Of the newest step that had a learning rate.
        self._signals = Signals(None)
        self._codes = np.array([code(each) for each in grid.settings], dtype=float)
        # Of each setting: its slowdown over the owner's, and the most that this may be.
        self.slowdown = self.worst_slowdown = np.zeros(len(grid))
        self._progress_made: list[float] = grid.accumulation.tolist()
        # What the last outlook took in: the family's failures and fits, and the job's own rounds.
        self._alarms, self._fits, self._unseen = -1, -1, 0.0
        memory.trace.pods, memory.trace.is_finite = max(len(spec.pod_sizes), 1), spec.finite
        family.join(spec.name, spec.recipe, memory.trace)
        family.heritage.timings.setdefault(spec.recipe, memory.timing)
        self.hazards = Hazards(spec, grid, family, memory)
        self.trials = Trials(spec, grid, family, memory)

    @property
    def staleness(self) -> float:
        """At 1 or more, the outlook is due to be renewed; if infinite, it must not be used."""
        if self._alarms != self.family.alarms:
            return math.inf
        return self._unseen + (self._fits != self.family.fits)

    @property
    def timing(self) -> Timing:
        """Its own; until it has one, a relative's."""
        own = self.memory.timing
        return own if own.is_measured else self.family.heritage.timings.get(self.spec.recipe, own)

    @property
    def has_free_exchange(self) -> bool:
        """It runs as written, or could restart so, and its exchange has lately cost no time."""
        own = self.spec.default
        failures = *self.hazards.failures, *self.family.heritage.failures
        is_sound = all(each.setting != own for each in failures)
        return self.timing.patience.value > 0 and self.memory.setting in (None, own) and is_sound

    @property
    def least_fitting_bits(self) -> float:
        """At a streamed setting of more, its workers send what fits."""
        return math.inf if self._signals.rate_has_fallen else self._least_fitting_bits

    @property
    def enough_bits(self) -> float:
        return _ENOUGH_BITS[len(self.spec.pod_sizes) > 2]

    @property
    def planned_share(self) -> Reals:
        """Of each setting's bytes, those that must have room."""
        bits, least = self.grid.bits, self.least_fitting_bits
        planned = np.maximum(bits - (1 - _FITTING_SHARE) * np.minimum(bits, _FITTING_BITS), least)
        return np.where(self.grid.sends_weights, np.minimum(planned / bits, 1.0), 1.0)

    def observe(self, step: Measurement) -> None:
        memory, index = self.memory, self.grid.index.get(step.setting)
        if (pods := step.signals.cleared_pods) is not None:
            pods = pods and max(pods, memory.cleared_pods)  # A pod may be absent.
            self._unseen += pods != memory.cleared_pods
            memory.cleared_at = memory.cleared_at if memory.cleared_pods else step.step
            memory.cleared_pods, memory.cleared_allowance = pods, self.spec.terms.allowance
        self._unseen += abs(step.signals.needed_bits - memory.needed_bits) / step.setting.bits
        memory.needed_bits = step.signals.needed_bits
        if index is None:
            # An operator's pin. It is not ours to choose or to time, but it may be to blame.
            self.family.news += self._observer.observe(step, step.setting.accumulation)
            return
        memory.timing.observe(step, self.spec)
        self.family.heritage.timings[self.spec.recipe] = memory.timing
        self._unseen += (step.setting != memory.setting) + 4 / (step.step + 2)
        if step.signals.learning_rate is not None:
            was, self._signals = self._signals, step.signals
            self._unseen += step.signals.rate_has_fallen != was.rate_has_fallen
            self._unseen += step.signals.counts_steps != was.counts_steps
        cooling = (step.signals.learning_rate or 0.0) / (memory.trace.highest_rate or math.inf)
        made = self._progress_made[index] * (cooling if 0 < cooling < 1 else 1.0)
        was_held = self.trials.must_rest, self.hazards.doubts_recipe
        self.family.news += self._observer.observe(step, made)
        self.trials.observe(step)
        self._unseen += (self.trials.must_rest, self.hazards.doubts_recipe) != was_held
        if (check := memory.check) and check.setting == step.setting:
            check.rounds_left -= 1
            if check.rounds_left <= 0:
                memory.check, self.family.news = None, math.inf

    def check_losses(self) -> None:
        self.hazards.check(self.has_free_exchange, self._observer.least_recent_loss)

    def restart(self, cause: StartCause, step: int, given: Configuration | None) -> Failure | None:
        """The job goes back to `step`. Returns what that counts against, if anything."""
        failure = self.hazards.restarted(cause, given)
        if (
            self.spec.terms.allowance < self.memory.cleared_allowance
            or step < self.memory.cleared_at
        ):
            self.memory.cleared_pods = 0
        self._observer.rewind(step)
        self._rested = given.setting if given and given.setting.kind.rests else None
        self._alarms = -1
        return failure

    def outlook(self) -> Outlook:
        grid, family = self.grid, self.family
        present = grid.index.get(
            self.memory.setting or self._rested or self.spec.default, self.default
        )
        slowdown, doubt = estimate(self._points_ahead(), self.default, family.fit)
        self.slowdown = slowdown - slowdown[self.default]
        # A setting that has not been through a trial may also stall.
        unproven = self.trials.unproven()
        self.worst_slowdown = self.slowdown + _DEVIATIONS * doubt + LONGEST_REST * unproven
        self._progress_made = (grid.accumulation * np.exp(-slowdown)).tolist()
        self._alarms, self._fits, self._unseen = family.alarms, family.fits, 0.0

        progress_left = self._progress_left()
        own_s, hidden_s, sent_bytes = self.timing.predict(grid, self.spec)
        # What a job buys against its drift crosses on time, at any streamed setting.
        bought = grid.sends_weights * self.memory.needed_bits / grid.bits
        bars = np.maximum(self.hazards.ruled_out(), self.trials.barred())
        streams = bool(grid.pods_differ[present])
        steps_left = progress_left / self._progress_made[present]
        reunion = np.where(grid.pods_differ, 0.0, self._reunion(steps_left) if streams else 0.0)
        if streams:  # One model would make the same trip, and wait for the same slow pod.
            own_s = np.where(grid.pods_differ, own_s, own_s + own_s[present])
        returns = grid.keeps_off[present] & ~(grid.keeps_off | grid.pods_differ)
        # Pods that rest must fetch the state once, which is spread over the steps that are left.
        regroups = grid.rests != grid.rests[present]
        state_bytes = _STATE_SIZE * self.spec.gradient_bytes * (len(self.spec.pod_sizes) - 1)
        sent_bytes = (
            sent_bytes * (self.planned_share + bought) + regroups * state_bytes / steps_left
        )
        larger = np.log(grid.accumulation / self.spec.default.accumulation).clip(0)
        averages = self.spec.averages * grid.pods_differ
        averaging = (_AVERAGING_GAIN - _AVERAGING_LOST * larger) * averages
        ample = np.log(grid.bits / self.enough_bits).clip(0) * averages
        return Outlook(
            log_rounds=slowdown - np.log(grid.accumulation) - averaging,
            reluctance=self.hazards.charges() + _AMPLE_GAIN * ample,
            switching=reunion + _RETURN_GAIN * returns + _REGROUP_GAIN * regroups,
            own_s=own_s,
            hidden_s=hidden_s,
            sent_bytes=sent_bytes,
            exposed=(grid.on_time + bought) / (1 + bought),
            recipe=self.default,
            recipe_work_s=0.0 if streams else self.timing.work_s(grid.accumulation)[self.default],
            ruled_out=bars + _UNAFFORDABLE * self._unaffordable(),
            unproven=unproven,
            progress_left=progress_left,
        )

    def inertia(self) -> Reals:
        """The further gain that each move must show, while the last has yet to show its effect."""
        trace = self.memory.trace
        rounds = sum(block.rounds for block in trace.stay)
        is_opening = len(trace.stay) == len(trace.blocks)
        settling = FEWEST_ROUNDS / 2 + self.memory.step / 30
        haste = 0.0 if is_opening else _HASTE * math.exp(-rounds / settling)
        waiting = _INERTIA * min(self.hazards.losses.awaited_steps() / 10, 1.0)
        # Between exact steps of the owner's batch, the loss has nothing to show.
        is_exact = self._is_exact[self.grid.index.get(self.memory.setting or self.spec.default, 0)]
        return np.asarray(np.maximum(haste, waiting * ~(is_exact & self._is_exact)))

    def _reunion(self, steps_left: float) -> float:
        """What going back to one model adds to the logarithm of the time that is left."""
        step_s, *_ = self.timing.latest
        state_s = _HELD_UP * _STATE_SIZE * self.spec.gradient_bytes * self.timing.pace
        return _REUNION_GAIN + math.log1p(state_s / (steps_left * step_s.value + 1e-9))

    def _points_ahead(self) -> Points:
        """A choice lasts a while, so it is made for a phase a little ahead."""
        grid, trace, each = self.grid, self.memory.trace, np.ones(len(self.grid))
        phase, noise_scale = phase_of(trace.progress) + RIPPLE_PHASE, self.memory.noise_scale.value
        columns = (each * value for value in (phase, noise_scale, trace.pods, trace.is_finite))
        return Points(grid.knobs, self._codes, *columns)

    def _unaffordable(self) -> Mask:
        """A finite schedule cannot make up lost progress, and no measurement that we have is sharp
        enough to show that its final loss would be within the promise."""
        barred = self._other_batch & (self.spec.fixed_batch or self._signals.counts_steps)
        has_fallen = self.memory.trace.is_cooling or self._signals.rate_has_fallen
        if self.spec.minds_drift and self.spec.may_stream:
            # The bold form would take streaming's place, and nothing measures its harm.
            barred = barred | np.array([each.form == "bold" for each in self.grid.settings])
            if self.memory.cleared_pods < len(self.spec.pod_sizes):
                barred = barred | self.grid.pods_differ
        if not self.spec.iid_data:
            barred = barred | self.grid.pods_differ & self.trials.can_hurt
        return np.asarray(barred | self.trials.can_hurt & (self.spec.finite or has_fallen))

    @property
    def knows_end(self) -> bool:
        has_curve = self.family.fit and math.isfinite(self.memory.trace.loss)
        return bool(self.spec.length or (has_curve and self.memory.target(self.spec) is not None))

    def _progress_left(self) -> float:
        """By the schedule, or the curve; failing those, as much again, or a few hundred steps."""
        spec, memory, fit = self.spec, self.memory, self.family.fit
        made = memory.trace.progress + PROGRESS_OFFSET
        left = math.nan
        target = memory.target(spec)
        if fit and target is not None and math.isfinite(memory.trace.loss):
            final = fit.curves.phase_reaching(spec.recipe, memory.trace, target)
            left = min(math.exp(min(final, 30.0)) - made, max(5 * made, _USUAL_PROGRESS * 4))
            left = max(left, BLOCK_PHASE * made)  # It has not got there, whatever the curve says.
        if spec.length:
            left = np.fmin(left, spec.length * spec.default.accumulation - memory.trace.batches)
        if math.isnan(left):
            left = max(made, _USUAL_PROGRESS)
        return max(left, LEAST_GAIN * made)
