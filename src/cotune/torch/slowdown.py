"""Measures what the present rung costs a job, against exact steps of the same batch."""

import math
from math import prod

import numpy as np
from numpy.typing import NDArray

from cotune.collective.core.shadow import COORDINATES, COSTS, Shadow, causes, sample_length
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.gradients import Floats, Shapes
from cotune.torch.updates import StepResult, Updater


class SlowdownMeter:
    """In each step call `sample`, `compare` before the update, and `read` if it was applied."""

    def __init__(self, updater: Updater) -> None:
        self._updater, self._gradients = updater, updater.gradients
        self._coordinates = _draw(self._gradients.shapes)
        self._shadow = Shadow()
        self._setting: Setting | None = None
        # Of the last reading.
        self.causes: NDArray[np.float64] | None = None

    def sample(self, bits: float) -> Floats:
        """This worker's part, for the tally."""
        return self._gradients.local[self._coordinates[: sample_length(bits)]]

    def compare(self, summed: Floats, count: float) -> Floats:
        """Takes the sum of the samples. Gives the exact sum there, whether or not any were sent."""
        self._decoded, self._count = self._gradients.total[self._coordinates], count
        self._exact = summed if len(summed) else self._decoded
        return self._exact

    def read(self, result: StepResult, noise_scale: float | None) -> float | None:
        """As `Signals.slowdown`."""
        setting, self.causes = result.setting, None
        if setting != self._setting:
            self._setting, self._shadow = setting, Shadow()
        if setting.local_steps > 1:
            return None
        if setting.bits >= FULL_BITS:
            return 0.0
        excess = result.grad_norm / (self._updater.max_grad_norm or math.inf)
        scale = 1 / (self._count * max(1.0, excess))
        deviation = self._shadow.deviation(self._exact, self._decoded, scale)
        if deviation is None or noise_scale is None:
            return None
        signal = setting.accumulation / (setting.accumulation + noise_scale)
        self.causes = causes(deviation, signal, self._updater.lookahead.reach)
        return float(self.causes @ COSTS)


def _draw(shapes: Shapes) -> NDArray[np.int64]:
    """Tensors are drawn by the root of their size, or a large table would hide all the others."""
    random, sizes = np.random.default_rng(0), np.array([prod(shape) for shape in shapes])
    ends = np.cumsum(np.sqrt(sizes))
    tensors = np.searchsorted(ends, (np.arange(COORDINATES) + 0.5) / COORDINATES * ends[-1])
    return np.sort((np.cumsum(sizes) - sizes)[tensors] + random.integers(sizes[tensors]))
