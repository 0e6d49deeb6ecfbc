"""Measures what the present rung costs a job, against exact steps of the same batch."""

import math

import numpy as np
from numpy.typing import NDArray

from cotune.collective.core.shadow import COORDINATES, COSTS, Shadow, sample, sample_length
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.gradients import Floats, Shapes
from cotune.torch.update.updater import StepResult, Updater


class SlowdownMeter:
    """In each step call `sample`, `compare` before the update, and `read` if it was applied."""

    def __init__(self, updater: Updater) -> None:
        self._updater, self._gradients = updater, updater.gradients
        self._coordinates = _draw(self._gradients.shapes)
        self._shadow = Shadow()
        self._setting: Setting | None = None
        # Of the last reading.
        self.causes: NDArray[np.float64] | None = None

    def sample(self, bits: float, count: float) -> Floats:
        """This worker's part, for the tally."""
        if not sample_length(bits):
            return np.empty(0, np.float32)
        return sample(self._gradients.local[self._coordinates], count)

    def compare(self, summed: Floats, count: float) -> Floats:
        """Takes the sum of the samples. Gives the exact sum there, whether or not any were sent."""
        self._summed, self._count = summed, count
        self._decoded = self._gradients.total[self._coordinates]
        return summed[:COORDINATES] if len(summed) else self._decoded

    def read(self, result: StepResult) -> float | None:
        """As `Signals.slowdown`. What streaming costs does not show in any one gradient."""
        setting, self.causes = result.setting, None
        if setting != self._setting:
            self._setting, self._shadow = setting, Shadow()
        if setting.streams:
            return None
        if setting.bits >= FULL_BITS:
            return 0.0
        clip = 1 / max(1.0, result.grad_norm / (self._updater.max_grad_norm or math.inf))
        reading = self._shadow.step(self._summed, self._decoded, self._count, clip)
        if reading is None:
            return None
        self.causes = reading.causes(self._updater.lookahead.reach)
        return float(self.causes @ COSTS)


def _draw(shapes: Shapes) -> NDArray[np.int64]:
    """Tensors are drawn by the root of their size, or a large table would hide all the others."""
    random, sizes = np.random.default_rng(0), np.array([math.prod(shape) for shape in shapes])
    ends = np.cumsum(np.sqrt(sizes))
    tensors = np.searchsorted(ends, (np.arange(COORDINATES) + 0.5) / COORDINATES * ends[-1])
    return np.sort((np.cumsum(sizes) - sizes)[tensors] + random.integers(sizes[tensors]))
