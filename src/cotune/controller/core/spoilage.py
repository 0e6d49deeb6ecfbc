"""How often a job's data spoils a step, and so how large a batch the job can bear.

One micro-batch that is not finite costs the whole step, so a larger batch loses more of the data.
"""

from math import inf

from cotune.core.measurements import Measurement

# A larger batch may lose this share of the steps more than the owner's own would.
_BEARABLE = 0.1
# The counts forget over about a hundred steps.
_KEPT = 0.99


class Spoilage:
    """Kept in memory only: a new leader learns it again from a few skipped steps."""

    def __init__(self) -> None:
        self._generation = 0
        self._micro_batches = self._spoiled = 0.0
        # The present run of spoiled steps. If a restart ends it, it was no fault of the data.
        self._in_a_row = 0

    def observe(self, step: Measurement) -> None:
        if step.generation != self._generation:
            self._generation, self._in_a_row = step.generation, 0
        self._micro_batches = _KEPT * self._micro_batches + step.setting.accumulation
        self._spoiled *= _KEPT
        if step.is_spoiled:
            self._in_a_row += 1
        else:
            self._spoiled, self._in_a_row = self._spoiled + self._in_a_row, 0

    def largest_accumulation(self, own: int) -> float:
        spoiled = self._spoiled + self._in_a_row
        if self._in_a_row > 2 or not spoiled:
            # Only the owner's own batch tells a bad stretch of data from a divergence.
            return own if spoiled else inf
        return own + _BEARABLE * self._micro_batches / spoiled
