"""Loss against phase: a falling curve whose slope is free, but smooth in its logarithm.

loss(u) = first loss - drop * (offset + integral of the slope up to u), where the slope is linear
between knots. The parameters are the offset and the slope's logarithm at each knot.
"""

import math
from functools import cache

import numpy as np

from cotune.tuning.arrays import Reals
from cotune.tuning.trace import phase_of

_SPACING = 0.5
KNOTS = phase_of(0.0) + _SPACING * np.arange(26)
SIZE = 1 + len(KNOTS)
# A typical slope, as a share of the drop, and how fast its logarithm falls in later phases.
_TYPICAL_SLOPE, _SLOPE_DECAY = 0.22, 0.25
_LATENESS = np.maximum(KNOTS - 3.5, 0.0)
_OFFSET_SPREAD = 0.3
_SLOPE_SPREAD = 1.6
_BEND_LENGTH = 3.5

# Where a run about which nothing is known reaches its target.
_TYPICAL_FINAL_PHASE = 6.3
_FINAL_PHASE_SPREAD = 1.2
# Curves flatten, so a straight line reaches the target too soon.
_FLATTENING = 0.25


@cache
def prior_covariance() -> Reals:
    # Curves bend most during warm-up, so early phases count as further apart.
    warped = 5 * np.log(KNOTS + 1)
    distance = math.sqrt(3) * np.abs(warped[:, None] - warped) / _BEND_LENGTH
    covariance = np.zeros((SIZE, SIZE))
    covariance[0, 0] = _OFFSET_SPREAD**2
    covariance[1:, 1:] = _SLOPE_SPREAD**2 * (1 + distance) * np.exp(-distance)
    return covariance


class Curve:
    def __init__(self, first_loss: float, drop: float, parameters: Reals) -> None:
        """`drop` is roughly how far the loss will fall; it sets the scale of the parameters."""
        self._start = first_loss - drop * parameters[0]
        self._drop = drop
        self._slopes = drop * _TYPICAL_SLOPE * np.exp(parameters[1:] - _SLOPE_DECAY * _LATENESS)

    def slope(self, phase: Reals | float) -> Reals:
        """Loss shed per unit of phase."""
        return np.asarray(np.interp(phase, KNOTS, self._slopes))

    def linearise(self, phase: Reals) -> tuple[Reals, Reals]:
        """The loss at each phase, and its derivatives by the parameters."""
        reach = np.clip((phase[:, None] - KNOTS) / _SPACING, -1.0, 1.0)
        area = _SPACING * (0.5 + reach - reach * np.abs(reach) / 2)
        area[:, 0] -= _SPACING / 2
        derivatives = np.empty((len(phase), SIZE))
        derivatives[:, 0] = -self._drop
        derivatives[:, 1:] = -area * self._slopes
        return self._start + derivatives[:, 1:].sum(axis=1), derivatives

    def final_phase(self, target: float, seen: float) -> float:
        """Where the loss reaches `target`, trusting the curve only as far as it has been `seen`."""
        phases = np.linspace(KNOTS[0], seen, 24)
        losses, _ = self.linearise(phases)
        if losses[-1] <= target:
            return float(np.interp(-target, -losses, phases))
        slope = float(self.slope(np.array([seen - _SPACING, seen])).mean())
        straight = min((losses[-1] - target) / slope, 8.0)
        ahead = straight * (1 + _FLATTENING * straight)
        usual = max(_TYPICAL_FINAL_PHASE - seen, 0.7)
        trust = 1 / (1 + (0.5 * max(ahead, usual - 1) / _FINAL_PHASE_SPREAD) ** 2)
        return float(seen + usual + trust * (ahead - usual))
