"""Ends streaming once it has clearly raised the loss, whatever the drift reads."""

import math
from collections import deque
from statistics import fmean, pvariance

# So many streamed steps are compared with the last exact ones, of which there must be half as many.
_STEPS = 32
# The loss has risen if by so many times the allowance, and so many standard errors beyond that.
_SLACK, _ERRORS = 1.5, 3


class RisenLoss:
    def __init__(self) -> None:
        self._exact, self._streamed = deque[float](maxlen=_STEPS), list[float]()

    def observe(self, loss: float, allowance: float, streams: bool) -> bool:
        """Where noise keeps a loss level, the coder's noise lifts that level."""
        if math.isfinite(loss):
            (self._streamed if streams else self._exact).append(loss)
        if len(self._streamed) < _STEPS:
            return False
        before, now, self._streamed = self._exact, self._streamed, []
        if 2 * len(before) < _STEPS:
            return False
        error = math.sqrt(sum(pvariance(each) / len(each) for each in (before, now)))
        allowed = _SLACK * allowance * abs(fmean(before)) + _ERRORS * error
        return fmean(now) - fmean(before) > allowed
