"""How far a streaming job's pods stray from the weights that they agree on, and what it then sends.

A pod's gradient times its distance is what its loss would rise by along that distance. Curvature
makes that positive, and progress that has yet to land makes it negative. Its size over the loss is
the job's *drift*, which needs no further pass. journal/drift.md has the runs behind each number.
"""

import math

from msgspec import Struct

# The drift that a job may have, over the harm that its owner allows.
_BUDGET, _SPREAD = 1.5, 0.5
# The gain of the reading's running means.
_GAIN = 1 / 16
# A reading is a pass over three arrays. A job that buys no bits takes it only in one step of so
# many, which is odd, as a stiff model swings from step to step. Each then has twice the gain.
_CALM_EVERY = 5
# At a drift of twice the budget or more, or of none, the bits' logarithm moves by this in a step.
_PACE = 1 / 12
# Bits are bought over the least. Beyond the most, a sum is hardly dearer.
_LEAST_BITS, _FIRST_BITS, _MOST_BITS = 0.05, 2.0, 8.0
# So many steps at the most bits, less those with fewer, show that no bits will do.
_PATIENCE = 16


class Drift(Struct):
    """Equal to the bit on all workers that observe the same."""

    rise: float = 0.0
    loss: float = 0.0
    bits: float = _FIRST_BITS
    strained_steps: int = 0
    # The share of its budget that the higher reading took last.
    load: float = 0.0

    @property
    def reading(self) -> float:
        return abs(self.rise) / (self.loss or math.ulp(0))

    @property
    def bought_bits(self) -> float:
        """For each value, beyond the setting's. They cross on time, as late ones feed a swing."""
        return self.bits - _LEAST_BITS

    @property
    def needed_bits(self) -> float:
        """Those that it should go on buying. It soon gives up its first, unless they are needed."""
        return self.bought_bits * min(self.load, 1.0)

    @property
    def has_run_out(self) -> bool:
        return self.strained_steps >= _PATIENCE

    def is_due(self, step: int) -> bool:
        return bool(self.bought_bits) or step % _CALM_EVERY == 0

    def observe(self, rise: float, loss: float, spread: float, allowance: float) -> None:
        """Of a streamed step that `is_due`. The first two are means over all pods' samples."""
        if not math.isfinite(rise + loss + spread):
            return
        gain = _GAIN if self.bought_bits else 2 * _GAIN
        self.rise += gain * (rise - self.rise)
        self.loss += gain * (abs(loss) - self.loss)
        self.load = min(max(self.reading / _BUDGET, spread / _SPREAD) / allowance, 2.0)
        self.bits = min(max(self.bits * (1 + _PACE * (self.load - 1)), _LEAST_BITS), _MOST_BITS)
        self.strained_steps = max(self.strained_steps + (1 if self.bits == _MOST_BITS else -1), 0)

    def rest(self, step: int) -> None:
        """An exact step reads no drift. That mostly falls as a run ages, so the bits do too."""
        if self.loss:  # Or else it has never streamed.
            self.bits = max(self.bits * (1 - 1 / step), _LEAST_BITS)
