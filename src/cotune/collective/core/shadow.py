"""How far a codec bends a job's path, from a few coordinates that also travel with no codec.

Two small optimizers follow those coordinates: one is given the exact sum, and one the decoded sum.
Each divides a gradient by its own usual size, as Adam does. So noise on faint values, bursts that
swell the divisor, and delay all show, while an error that feedback soon repays does not.
journal/measuring-harm.md compares this with other measurements, and fits the constants.
"""

import numpy as np
from numpy.typing import NDArray

from cotune.core.configuration import FULL_BITS
from cotune.core.gradients import Floats

COORDINATES = 1024
# A path is the sum of about this many recent updates.
PATH_STEPS = 16
SIZE_DECAY = 0.99
# An error that feedback will repay counts in full until a path has had time to show that.
SETTLING_STEPS = 8
# Paths of equal length with nothing in common have this deviation.
LARGEST_DEVIATION = 2.0
# What `causes` are multiplied by. `benchmarks/harm.py` fits them.
COSTS = (0.5, 1.3, -0.15, 0.45)


def sample_length(bits: float) -> int:
    return COORDINATES if bits < FULL_BITS else 0


class Shadow:
    """Make one for each stay at a setting."""

    def __init__(self) -> None:
        # The exact optimizer's, and then the other's.
        self._squares, self._paths = np.zeros((2, 2, COORDINATES))
        self._weight, self._steps = 0.0, 0

    def deviation(self, exact: Floats, decoded: Floats, scale: float) -> float | None:
        """Takes a step. Gives the squared gap between the paths, over the exact one squared."""
        gradients = np.stack([exact, decoded]).astype(np.float64) * scale
        if not np.isfinite(gradients).all():
            return None
        self._steps += 1
        self._weight = SIZE_DECAY * self._weight + 1
        self._squares = SIZE_DECAY * self._squares + gradients**2
        sizes = np.sqrt(self._squares / self._weight)
        self._paths = (1 - 1 / PATH_STEPS) * self._paths + gradients / np.where(sizes, sizes, 1)
        wanted, taken = self._paths
        if self._steps < SETTLING_STEPS or not wanted.any():
            return None
        return min(LARGEST_DEVIATION, float(np.sum((taken - wanted) ** 2) / np.sum(wanted**2)))


def causes(deviation: float, signal: float, lookahead: float) -> NDArray[np.float64]:
    """`signal` is the share of a step's squared gradient that is not noise.

    A bent path costs more the less of it was noise anyway. The lookahead gains where noise
    prevails, and overshoots where it does not.
    """
    return np.outer([deviation, lookahead], [1, signal]).ravel()
