"""Ends streaming once it has clearly raised the loss, whatever the drift reads."""

import math
from statistics import fmean, pvariance

from msgspec import Struct

# So many streamed steps are compared with the last exact ones, of which there must be half as many.
_STEPS = 32
# The loss has risen if by so many times the allowance, and so many standard errors beyond that.
_SLACK, _ERRORS = 1.5, 3


class RisenLoss(Struct):
    exact: tuple[float, ...] = ()
    # Of the present stay alone, as an earlier one's are older than the exact steps.
    streamed: tuple[float, ...] = ()

    def observe(self, loss: float, allowance: float, streams: bool) -> bool:
        """Where noise keeps a loss level, the coder's noise lifts that level."""
        new = (loss,) * math.isfinite(loss)
        self.streamed = self.streamed + new if streams else ()
        self.exact = self.exact if streams else (self.exact + new)[-_STEPS:]
        if len(self.streamed) < _STEPS:
            return False
        before, now, self.streamed = self.exact, self.streamed, ()
        if 2 * len(before) < _STEPS:
            return False
        error = math.sqrt(sum(pvariance(each) / len(each) for each in (before, now)))
        allowed = _SLACK * allowance * abs(fmean(before)) + _ERRORS * error
        return fmean(now) - fmean(before) > allowed
