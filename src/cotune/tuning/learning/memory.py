"""What is saved in the ledger of one job, and how its rounds add to that."""

import math
from collections import deque

from msgspec import Struct, field
from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement
from cotune.tuning.learning.failures import Failure
from cotune.tuning.learning.timing import Timing
from cotune.tuning.learning.trace import LARGEST, Mean, Trace

# A change takes two rounds to land, and shows nothing in fewer than this.
FEWEST_ROUNDS = 6
# Times the usual square: four deviations.
_OUTLIER = 16


class Check(Struct, array_like=True):
    """A stay in a setting that is expected to lose, made in case that is wrong."""

    setting: Setting
    rounds_left: int


class JobMemory(Struct, array_like=True):
    timing: Timing = field(default_factory=Timing)
    trace: Trace = field(default_factory=Trace)
    noise_scale: Mean = field(default_factory=Mean)
    loss_variance: Mean = field(default_factory=Mean)
    failures: list[Failure] = []
    check: Check | None = None
    setting: Setting | None = None
    # The setting under which the present run of skipped steps began.
    first_skipped: Setting | None = None
    step: int = 0
    trained_s: float = 0.0
    # Its time on trial, less its time since then.
    on_trial_s: float = 0.0
    # The other settings that may have had a part in those skipped steps.
    accomplices: list[Setting] = []
    # How far the held-out loss that the script reports lies above the training loss.
    held_out_gap: Mean = field(default_factory=Mean)
    # Under which all but the failures were measured. Empty in the memory of 0.5.0.
    recipe: str = ""
    # The most that `Signals` has named since it last named none.
    cleared_pods: int = 0
    # The harm that the job was allowed then. 0.5.1 did not note it.
    cleared_allowance: float = math.inf
    # As its last step said.
    needed_bits: float = 0.0
    # The step at which it was cleared to stream. If it goes back further, it must be cleared anew.
    cleared_at: int = 0

    def under(self, recipe: str) -> "JobMemory":
        """Another recipe or stage has another loss curve, and its steps take another time."""
        kept = self if self.recipe in ("", recipe) else JobMemory(failures=self.failures)
        return replace(kept, recipe=recipe)

    def target(self, spec: JobSpec) -> float | None:
        """The training loss at which the job should reach its target."""
        if spec.target_loss is None or not self.held_out_gap.count:
            return spec.target_loss
        return spec.target_loss - self.held_out_gap.value


class Observer:
    def __init__(self, memory: JobMemory) -> None:
        self._memory = memory
        self._recent_losses: deque[float] = deque(maxlen=3)

    @property
    def least_recent_loss(self) -> float:
        """Of the last two at the present setting; infinite before any."""
        return min(list(self._recent_losses)[-2:], default=math.inf)

    def observe(self, step: Measurement, progress: float) -> bool:
        """Take in a round that made about this much progress. Returns whether it began a block."""
        memory, setting, signals = self._memory, step.setting, step.signals
        before = memory.setting or setting
        if setting != before:
            self._recent_losses.clear()
        memory.setting, memory.step = setting, step.step
        memory.trained_s += step.step_s
        if step.skipped or not abs(signals.loss or 0.0) < LARGEST:
            memory.first_skipped = memory.first_skipped or setting
            # A loss is that of the weights which the round before it left.
            others = {*memory.accomplices, before, setting} - {memory.first_skipped}
            memory.accomplices = sorted(others)
            return False
        memory.first_skipped, memory.accomplices = None, []
        # The noise drifts as the run goes on, so its means forget.
        span = 3 + step.step / 10
        if signals.noise_scale is not None and 0 < signals.noise_scale < LARGEST:
            memory.noise_scale.add(signals.noise_scale, span)
        if signals.loss is not None:
            self._recent_losses.append(signals.loss)
        if len(self._recent_losses) == 3:
            # A second difference has six times the noise's variance, and none of the trend.
            first, second, third = self._recent_losses
            square, usual = (first - 2 * second + third) ** 2 / 6, memory.loss_variance
            # A loss that blows up must not pass for noise, and so hide itself.
            most = max(_OUTLIER * usual.value, (first / 100) ** 2) if usual.count else math.inf
            usual.add(min(square * setting.batches, most), 5 * span)
            memory.trace.loss_variance = memory.loss_variance.value
        held_out = signals.held_out_loss
        if held_out is not None and abs(gap := held_out - memory.trace.loss) < LARGEST:
            memory.held_out_gap.add(gap, 2)
        return memory.trace.add(step, progress)

    def rewind(self, step: int) -> None:
        memory = self._memory
        memory.trace.rewind(step)
        memory.step, memory.on_trial_s, memory.accomplices = step, 0.0, []
        memory.setting = memory.first_skipped = memory.check = None
