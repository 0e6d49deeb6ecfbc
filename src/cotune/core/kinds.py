"""The kinds of step, and the facts in which they differ.

Code asks for the fact that it depends on. Only a table that has a row for every kind may name one,
so that a new kind fails loudly there, and is taken for another nowhere.
"""

from math import inf
from typing import NamedTuple


class StepKind(NamedTuple):
    name: str
    # No gradient crosses the spine, so none is coded for it. Each pod votes by a ballot.
    sums_in_pod: bool
    # Each pod has weights and an optimizer of its own, and updates them before the commit.
    pods_differ: bool
    # The setting's bits are for the weights' moves. They are no rung, and fall to fit the link.
    sends_weights: bool
    # With fewer bits than these, it can harm learning.
    harmless_bits: float
    # Every pod computes the whole batch, on as many workers as the smallest has.
    repeats_compute: bool = False
    # Only rank 0's pod takes part. The others miss its steps, and must later fetch its state.
    rests: bool = False
    # Other ranks' passes are made out of the script's sight, and used only if they prove the same.
    predicts: bool = False

    @property
    def can_go_alone(self) -> bool:
        """One pod has all that the step needs."""
        return self.repeats_compute and not self.predicts

    @property
    def keeps_off_spine(self) -> bool:
        """Its steps are exact, and take more compute in place of bytes."""
        return self.repeats_compute or self.rests


SUMMED = StepKind("summed", False, False, False, harmless_bits=16)
STREAMED = StepKind("streamed", True, True, True, harmless_bits=inf)
MIRRORED = StepKind("mirrored", True, False, False, harmless_bits=0, repeats_compute=True)
RESTED = StepKind("rested", False, False, False, harmless_bits=0, rests=True)
TWINNED = MIRRORED._replace(name="twinned", predicts=True)
KINDS = SUMMED, STREAMED, MIRRORED, RESTED, TWINNED
