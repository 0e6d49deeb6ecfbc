"""Turns the sum of the workers' gradients into their mean, clipped by its true norm."""

import math
from collections.abc import Callable

import numpy as np

from cotune.collective.core.norms import Survey, true_norm
from cotune.core.gradients import Floats

EPSILON = 1e-6
# Clipping that tightens faster than by this factor a step is taken for a passing spike.
FASTEST_TIGHTENING = 0.8


class Clipping:
    def __init__(self, max_norm: float | None) -> None:
        self._max_norm = max_norm or math.inf
        self._usual_factor = self._residual_share = 1.0

    def apply(
        self, scale: Callable[[float], object], count: float, sketch: Floats, surveyed: Survey
    ) -> float:
        """Has the sum scaled, unless the returned norm is infinite."""
        total_norm, total_sketch = surveyed
        if not (math.isfinite(total_norm) and (not len(sketch) or np.isfinite(sketch).all())):
            return math.inf
        mean_norm = true_norm(sketch, total_sketch, total_norm) / count
        factor = self.factor_for(mean_norm)
        scale(factor / count)
        self._usual_factor = max(factor, FASTEST_TIGHTENING * self._usual_factor)
        self._residual_share = factor / self._usual_factor
        return mean_norm

    def factor_for(self, norm: float) -> float:
        return min(1.0, self._max_norm / (norm + EPSILON))

    def take_residual_share(self) -> float:
        """How much of their residuals the codecs are to keep after the step just applied.

        What a payload left out of a spike would otherwise arrive in later steps, unclipped.
        """
        share, self._residual_share = self._residual_share, 1.0
        return share
