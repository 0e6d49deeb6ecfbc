"""What a search may use. Rivals and ablations are the same search with some levers taken away."""

import numpy as np
from msgspec import Struct

from cotune.tuning.arrays import Grid, Mask


class Levers(Struct, frozen=True):
    # Holds a knob at the offered value nearest to this.
    bits: float | None = None
    accumulation: int | None = None
    mirrors: bool = True
    prices: bool = True
    priority: bool = True
    learning: bool = True
    families: bool = True
    checks: bool = True

    def off_limits(self, grid: Grid) -> Mask:
        held = grid.keeps_off & (not self.mirrors)
        for values, wanted in (grid.bits, self.bits), (grid.accumulation, self.accumulation):
            if wanted is not None:
                # Of two that are equally near, the larger.
                held |= values != values[(np.abs(np.log(values / wanted)) - 1e-9 * values).argmin()]
        return held
