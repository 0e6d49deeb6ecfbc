"""What a codec costs a job, from a few coordinates that also travel with no codec.

Two small optimizers follow those coordinates: one is given the exact sum, and one the decoded sum.
Each divides a gradient by its own usual size, as Adam does. So noise on faint values, bursts that
swell the divisor, and delay all part their paths, while an error that feedback soon repays does
not. A bent path costs little if it was mostly noise anyway, so the share of signal is measured too.
journal/measuring-harm.md compares this with other measurements.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.collective.core.statistics import noise_of
from cotune.core.configuration import FULL_BITS
from cotune.core.gradients import Floats

COORDINATES = 1024
# The noise is measured on every so many of them.
NOISE_STRIDE = 4
# A path is the sum of about this many recent updates. Nothing is said of a shorter one.
PATH_STEPS = 16
SIZE_DECAY = 0.99
# Paths of equal length with nothing in common have this deviation.
LARGEST_DEVIATION = 2.0
# What each of `Reading.causes` adds to the slowdown, as fitted to whole runs of the open corpus.
COSTS = (0.16, 2.4, -0.11)


class Reading(NamedTuple):
    # The squared gap between the two paths, over the exact one squared.
    deviation: float
    # The share of the exact updates' squares that is not noise.
    signal: float

    def causes(self, lookahead: float) -> NDArray[np.float64]:
        return np.array([self.deviation, self.deviation * self.signal, lookahead])


def sample_length(bits: float) -> int:
    return COORDINATES + COORDINATES // NOISE_STRIDE + 1 if bits < FULL_BITS else 0


@np.errstate(over="ignore")
def sample(values: Floats, count: float) -> Floats:
    """One worker's part, from its sum over `count` samples at the coordinates."""
    squares = values[::NOISE_STRIDE] ** 2 / (count or 1)
    return np.concatenate([values, squares, [count > 0]], dtype=np.float32)


class Shadow:
    """Make one for each stay at a setting."""

    def __init__(self) -> None:
        # The exact optimizer's, and then the other's.
        self._squares, self._paths = np.zeros((2, 2, COORDINATES))
        self._spreads = np.zeros(COORDINATES // NOISE_STRIDE)
        # Of recent updates: their noise, and their whole squares.
        self._energies = np.zeros(2)
        self._steps = 0

    def step(self, summed: Floats, decoded: Floats, count: float, clip: float) -> Reading | None:
        """From the sum of the workers' samples. `clip` is the factor that clipping applied."""
        exact, apart, [workers] = np.split(summed.astype(np.float64), [COORDINATES, -1])
        if workers < 2 or not (np.isfinite(summed).all() and np.isfinite(decoded).all()):
            return None
        self._steps += 1
        weight = (1 - SIZE_DECAY**self._steps) / (1 - SIZE_DECAY)

        gradients = np.stack([exact, decoded]) * (clip / count)
        self._squares = SIZE_DECAY * self._squares + gradients**2
        self._paths *= 1 - 1 / PATH_STEPS
        self._paths += _over(gradients, np.sqrt(self._squares / weight))

        together = exact[::NOISE_STRIDE] ** 2 / count
        energies = np.stack([noise_of(apart, together, workers), together]) * (clip**2 / count)
        self._spreads = SIZE_DECAY * self._spreads + energies.sum(axis=0)
        self._energies *= 1 - 1 / PATH_STEPS
        self._energies += _over(energies, self._spreads / weight).sum(axis=1)
        return self._reading() if self._steps >= PATH_STEPS else None

    def _reading(self) -> Reading | None:
        (wanted, taken), (noise, whole) = self._paths, self._energies.tolist()
        if not (whole and (length := float(np.sum(wanted**2)))):
            return None
        gap = float(np.sum((taken - wanted) ** 2))
        return Reading(min(LARGEST_DEVIATION, gap / length), max(0.0, 1 - noise / whole))


def _over(values: NDArray[np.float64], sizes: NDArray[np.float64]) -> NDArray[np.float64]:
    return values / np.where(sizes, sizes, 1)
