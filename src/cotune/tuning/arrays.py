"""Array types and the grid of settings that tuning works on."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from cotune.core.configuration import Setting

Reals = NDArray[np.float64]
Indices = NDArray[np.intp]
Mask = NDArray[np.bool_]


class Grid:
    """Some settings in a fixed order, as arrays. They need not fill a rectangle."""

    def __init__(self, settings: Iterable[Setting]) -> None:
        self.settings = tuple(sorted(set(settings)))
        self.index = {setting: index for index, setting in enumerate(self.settings)}
        self.bits: Reals = np.array([setting.bits for setting in self.settings], dtype=float)
        self.accumulation: Reals = np.array(
            [setting.accumulation for setting in self.settings], dtype=float
        )
        self.rungs, self.rung_of = np.unique(self.bits, return_inverse=True)

    def __len__(self) -> int:
        return len(self.settings)

    def indices(self, settings: Iterable[Setting]) -> Indices:
        return np.array([self.index[setting] for setting in settings], dtype=np.intp)


# A switch that more than doubles or halves accumulation loses this many steps a further doubling.
STEPS_LOST_PER_DOUBLING = 5


def steps_lost(old: float, new: Reals | float) -> Reals:
    """Steps without progress after a switch between two accumulations."""
    further = np.ceil(np.abs(np.log2(np.asarray(new) / old)) - 1e-9) - 1
    return np.asarray(STEPS_LOST_PER_DOUBLING * np.maximum(further, 0.0))
