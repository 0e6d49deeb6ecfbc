"""Array types and the grid of settings that tuning works on."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from cotune.core.configuration import Setting

Reals = NDArray[np.float64]
Indices = NDArray[np.intp]
Mask = NDArray[np.bool_]


def knobs(settings: Iterable[Setting]) -> Reals:
    """A row for each setting: the logarithm of each knob, signed so that more sends less."""
    rows = [(1 / each.bits, each.accumulation, each.local_steps) for each in settings]
    return np.log(np.array(rows, dtype=np.float64).reshape(-1, 3), dtype=np.float64)


BITS, ACCUMULATION, LOCAL_STEPS = range(3)


class Grid:
    """Some settings in a fixed order, as arrays. They need not fill a rectangle."""

    def __init__(self, settings: Iterable[Setting]) -> None:
        self.settings = tuple(sorted(set(settings)))
        self.index = {setting: index for index, setting in enumerate(self.settings)}
        self.knobs = knobs(self.settings)
        rows = [(each.bits, each.accumulation, each.local_steps) for each in self.settings]
        self.bits, self.accumulation, self.local_steps = np.array(rows, dtype=float).T
        # A worker's micro-batches in one round.
        self.batches: Reals = self.accumulation * self.local_steps
        self.rungs, self.rung_of = np.unique(self.bits, return_inverse=True)

    def __len__(self) -> int:
        return len(self.settings)
