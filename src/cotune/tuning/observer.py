"""Turns one job's steps into the bounded state that is saved in the ledger."""

import math
from collections import deque

from msgspec import Struct, field

from cotune.core.configuration import Setting
from cotune.core.measurements import Measurement, Signals
from cotune.tuning import priors
from cotune.tuning.arrays import steps_lost
from cotune.tuning.failures import Failure
from cotune.tuning.timing import Mean, Timing
from cotune.tuning.trace import Block, Trace

# A block ends after this share of the steps so far, or this long, but not before a few steps.
_BLOCK_SHARE, _BLOCK_S, _MIN_BLOCK_STEPS = 0.12, 15.0, 3
# Signals are averaged over this share of the steps so far, within these bounds.
_SIGNAL_SHARE, _SIGNAL_STEPS = 0.08, (3, 200)
_LOSS_NOISE_STEPS = 100
# A loss or signal past this has blown up, and its square soon would overflow.
_LARGEST = 1e30
# Errors drift slowly, so after the first few probes only some are read.
_PROBES_IN_FULL, _PROBE_STRIDE = 30, 3


class Trial(Struct, array_like=True):
    setting: Setting
    # For how much longer it may do harm unnoticed, so that no checkpoint must be published.
    risky_s: float
    # How much progress the trial is still to make.
    progress: float
    # How long the job has gone on under another setting, waiting for it.
    waited_s: float = 0.0
    begun: bool = False

    @property
    def is_risky(self) -> bool:
        return self.risky_s > 0

    def observe(self, step: Measurement, rate: float) -> None:
        if step.setting == self.setting:
            self.begun = True
            self.progress -= rate
            self.risky_s -= step.step_s
        else:
            self.waited_s += step.step_s


class JobMemory(Struct, array_like=True):
    timing: Timing = field(default_factory=Timing.unmeasured)
    trace: Trace = field(default_factory=Trace)
    open_block: Block | None = None
    noise_scale: Mean = field(default_factory=Mean)
    codec_errors: dict[float, Mean] = {}
    loss_variance: Mean = field(default_factory=Mean)
    failures: list[Failure] = []
    # The cost of going back to each setting that the job left while its loss was flat.
    wariness: dict[Setting, float] = {}
    trial: Trial | None = None
    setting: Setting | None = None
    # The setting under which the present run of skipped steps began.
    first_skipped: Setting | None = None
    # Finite steps under the present setting, and the setting of the finite step before those.
    healthy_steps: int = 0
    healthy_before: Setting | None = None
    step: int = 0
    trained_s: float = 0.0

    @property
    def progress(self) -> float:
        return self.trace.progress + (self.open_block.progress if self.open_block else 0.0)


class Observer:
    def __init__(self, memory: JobMemory) -> None:
        self.memory = memory
        self._recent_losses: deque[float] = deque(maxlen=3)
        self._block_s = 0.0
        self._steps_to_skip = self._probes = 0

    def observe(self, step: Measurement, rate: float) -> float:
        """Take in a step that made about `rate` of progress. Returns that of any block it ended."""
        memory, closed = self.memory, 0.0
        if step.setting != memory.setting:
            closed = self.close_block()
            if memory.setting:
                lost = steps_lost(memory.setting.accumulation, step.setting.accumulation)
                self._steps_to_skip += int(lost)
            if not memory.first_skipped:
                memory.healthy_before, memory.healthy_steps = memory.setting, 0
            memory.setting = step.setting
            self._recent_losses.clear()
        memory.step = step.step
        memory.trained_s += step.step_s
        if step.skipped or not abs(step.signals.loss or 0.0) < _LARGEST:
            memory.first_skipped = memory.first_skipped or step.setting
            return closed
        memory.first_skipped = None
        memory.healthy_steps += 1
        self._average_signals(step.signals, step.step)
        if self._steps_to_skip:
            self._steps_to_skip -= 1
            return closed
        block = self._extend_block(step, rate)
        self._block_s += step.step_s
        is_long = block.steps >= _BLOCK_SHARE * step.step or self._block_s >= _BLOCK_S
        if is_long and block.steps >= _MIN_BLOCK_STEPS:
            closed += self.close_block()
        return closed

    def close_block(self) -> float:
        memory, block = self.memory, self.memory.open_block
        if block is None:
            return 0.0
        block.noise_scale = self.log_noise_scale
        block.codec_error = self.log_errors().get(block.setting.bits, math.nan)
        memory.trace.loss_variance = memory.loss_variance.value if memory.loss_variance.count else 1
        memory.trace.append(block)
        memory.open_block, self._block_s = None, 0.0
        return block.progress

    def rewind(self, step: int) -> None:
        self.close_block()
        memory = self.memory
        memory.trace.rewind(step)
        memory.step, memory.healthy_steps = step, 0
        memory.setting = memory.first_skipped = memory.healthy_before = None
        self._recent_losses.clear()

    @property
    def log_noise_scale(self) -> float:
        return math.log(self.memory.noise_scale.value)

    def log_errors(self) -> dict[float, float]:
        """The calibrated error of each rung that has been reported."""
        errors = {bits: math.log(mean.value) for bits, mean in self.memory.codec_errors.items()}
        bias = priors.error_bias(errors)
        return {bits: error - bias for bits, error in errors.items()}

    def _average_signals(self, signals: Signals, step: int) -> None:
        fewest, most = _SIGNAL_STEPS
        steps = min(max(_SIGNAL_SHARE * step, fewest), most)
        if signals.noise_scale is not None and 0 < signals.noise_scale < _LARGEST:
            self.memory.noise_scale.add(signals.noise_scale, steps)
        if not signals.codec_errors:
            return
        self._probes += 1
        if self._probes > _PROBES_IN_FULL and self._probes % _PROBE_STRIDE:
            return
        errors = self.memory.codec_errors
        for bits, error in signals.codec_errors:
            if 0 < error < _LARGEST and bits > 0:
                mean = errors.get(bits) or errors.setdefault(bits, Mean())
                mean.add(error, fewest + _SIGNAL_SHARE * mean.count)

    def _extend_block(self, step: Measurement, rate: float) -> Block:
        block = self.memory.open_block
        if block is None:
            block = self.memory.open_block = Block(step.setting, 0, 0, 0, 0, math.nan, math.nan, 0)
        block.last_step = step.step
        block.steps += 1
        block.progress += rate
        loss = step.signals.loss
        if loss is not None:
            block.losses += 1
            block.loss += (loss - block.loss) / block.losses
            self._recent_losses.append(loss)
            if len(self._recent_losses) == 3:
                # A second difference has six times the noise's variance, and none of the trend.
                first, second, third = self._recent_losses
                variance = (first - 2 * second + third) ** 2 / 6 * step.setting.accumulation
                self.memory.loss_variance.add(variance, _LOSS_NOISE_STEPS)
        return block
