"""What a search may use. Rivals and ablations are the same search with some levers taken away."""

import math

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Warrant
from cotune.core.jobs import JobSpec
from cotune.tuning.arrays import Grid, Mask


class Levers(Struct, frozen=True):
    # Holds a knob at the offered value nearest to this.
    bits: float | None = None
    accumulation: int | None = None
    prices: bool = True
    priority: bool = True
    learning: bool = True
    families: bool = True
    trials: bool = True
    # Frees the search from the owner's recipe. It gathers no evidence of harm by itself.
    warrant: Warrant | None = None

    def off_limits(self, grid: Grid, spec: JobSpec) -> Mask:
        held = np.array([not self.warrant and spec.needs_evidence(each) for each in grid.settings])
        for values, wanted in ((grid.bits, self.bits), (grid.accumulation, self.accumulation)):
            if wanted is not None:
                held |= values != _nearest(set(values.tolist()), wanted)
        return held


def _nearest(values: set[float], wanted: float) -> float:
    return min(values, key=lambda value: (round(abs(math.log(value / wanted)), 9), -value))
