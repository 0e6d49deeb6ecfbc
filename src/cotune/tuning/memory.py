"""What is saved in the ledger of one job, and how its rounds add to that."""

import math
from collections import deque

from msgspec import Struct, field

from cotune.core.configuration import Setting
from cotune.core.jobs import HARMLESS_BITS
from cotune.core.measurements import Measurement
from cotune.tuning.failures import Failure
from cotune.tuning.timing import Timing
from cotune.tuning.trace import LARGEST, Mean, Trace

# A change takes two rounds to land, and shows nothing in fewer than this.
FEWEST_ROUNDS = 6


class Trial(Struct, array_like=True):
    setting: Setting
    rounds_left: int
    # It is expected to lose, and is made in case that is wrong.
    is_check: bool = False
    begun: bool = False


class JobMemory(Struct, array_like=True):
    timing: Timing = field(default_factory=Timing)
    trace: Trace = field(default_factory=Trace)
    noise_scale: Mean = field(default_factory=Mean)
    loss_variance: Mean = field(default_factory=Mean)
    failures: list[Failure] = []
    trial: Trial | None = None
    setting: Setting | None = None
    # The setting under which the present run of skipped steps began.
    first_skipped: Setting | None = None
    step: int = 0
    trained_s: float = 0.0
    # For how much longer its steps can be undone.
    risky_s: float = -math.inf


class Observer:
    def __init__(self, memory: JobMemory) -> None:
        self._memory = memory
        self._recent_losses: deque[float] = deque(maxlen=3)

    def observe(self, step: Measurement, progress: float) -> bool:
        """Take in a round that made about this much progress. Returns whether it began a block."""
        memory, setting, signals = self._memory, step.setting, step.signals
        if setting != memory.setting:
            self._recent_losses.clear()
        memory.setting, memory.step = setting, step.step
        memory.trained_s += step.step_s
        memory.risky_s -= step.step_s
        if step.skipped or not abs(signals.loss or 0.0) < LARGEST:
            memory.first_skipped = memory.first_skipped or setting
            return False
        memory.first_skipped = None
        # Both drift as the run goes on, so they forget at the same pace.
        span = 3 + step.step / 10
        if signals.noise_scale is not None and 0 < signals.noise_scale < LARGEST:
            memory.noise_scale.add(signals.noise_scale, span)
        errors = memory.trace.codec_errors
        for bits, error in signals.codec_errors if step.step % 4 == 1 else ():
            if 0 < error < LARGEST and 0 < bits < HARMLESS_BITS * 2:
                (errors.get(bits) or errors.setdefault(bits, Mean())).add(error, span)
        if signals.loss is not None:
            self._recent_losses.append(signals.loss)
        if len(self._recent_losses) == 3:
            # A second difference has six times the noise's variance, and none of the trend.
            first, second, third = self._recent_losses
            memory.loss_variance.add(
                (first - 2 * second + third) ** 2 / 6 * setting.batches, 5 * span
            )
            memory.trace.loss_variance = memory.loss_variance.value
        return memory.trace.add(step, progress)

    def rewind(self, step: int) -> None:
        memory = self._memory
        memory.trace.rewind(step)
        memory.step, memory.risky_s = step, -math.inf
        memory.setting = memory.first_skipped = memory.trial = None
