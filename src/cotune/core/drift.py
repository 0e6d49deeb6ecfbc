"""How far a streaming job's pods stray from the weights that they agree on, and what it then sends.

A pod's gradient times its distance is what its loss would rise by along that distance. Curvature
makes that positive, and progress that has yet to land makes it negative. Its size over the loss is
the job's *drift*, which needs no further pass. A loss that hardly varies between items may be
mostly a constant, so only its recent fall then counts. journal/drift.md and steep-losses.md have
the runs behind each number.
"""

import math
from typing import NamedTuple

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
# A loss with no constant is within so many deviations of one item's loss.
_DEVIATIONS = 3.0
# A loss's *fall* is from a slow mean, which has this gain over the step. Lost pace costs a steep
# loss more, so the budget shrinks once its fall is over the second share of itself.
_PAST_GAIN, _STEEP = 3.0, 1 / 3
# While it is over that share of the loss without its constant, both budgets are so much smaller.
_STEEP_BUDGET = 1 / 4


class Reading(NamedTuple):
    """Of one step. The first two are means over all pods' items."""

    rise: float
    loss: float
    # Of one item's loss, as the pods' means show it.
    deviation: float
    spread: float


class Drift(Struct):
    """Equal to the bit on all workers that observe the same."""

    rise: float = 0.0
    loss: float = 0.0
    bits: float = _FIRST_BITS
    strained_steps: int = 0
    # The share of its budget that the higher reading took last.
    load: float = 0.0
    deviation: float = 0.0
    past_loss: float = 0.0
    fall: float = 0.0

    @property
    def level(self) -> float:
        """The loss without its constant. An entropy widens the deviation as noise does, so that
        counts for little unless it explains most of the loss."""
        explained = min(_DEVIATIONS * self.deviation / (self.loss or math.inf), 1.0)
        return min(self.loss * explained**3 + max(self.fall, 0.0), self.loss)

    @property
    def scale(self) -> float:
        """What the rise is a share of."""
        level = self.level
        return level * min(_STEEP * self.loss / self.fall, 1.0) if self.fall > 0 else level

    @property
    def reading(self) -> float:
        return abs(self.rise) / (self.scale or math.ulp(0))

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

    def observe(self, seen: Reading, step: int, allowance: float) -> None:
        """Of a streamed step that `is_due`."""
        rise, loss, deviation, spread = seen
        if not math.isfinite(sum(seen)):
            return
        gain, steps = (_GAIN, 1) if self.bought_bits else (2 * _GAIN, _CALM_EVERY)
        past_gain = min(_PAST_GAIN * steps / step, 1.0) if self.loss else 1.0
        self.past_loss += past_gain * (loss - self.past_loss)
        self.rise += gain * (rise - self.rise)
        self.loss += gain * (abs(loss) - self.loss)
        self.fall += gain * (self.past_loss - loss - self.fall)
        self.deviation += gain * (deviation - self.deviation)
        allowance *= _STEEP_BUDGET if self.fall > _STEEP * self.level else 1
        self.load = min(max(self.reading / _BUDGET, spread / _SPREAD) / allowance, 2.0)
        self.bits = min(max(self.bits * (1 + _PACE * (self.load - 1)), _LEAST_BITS), _MOST_BITS)
        self.strained_steps = max(self.strained_steps + (1 if self.bits == _MOST_BITS else -1), 0)

    def rest(self, step: int) -> None:
        """An exact step reads no drift. That mostly falls as a run ages, so the bits do too."""
        if self.loss:  # Or else it has never streamed.
            self.bits = max(self.bits * (1 - 1 / step), _LEAST_BITS)
