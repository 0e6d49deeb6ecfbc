"""How steeply a run's loss falls, which is what any lost progress would cost it."""

import math

import msgspec

# Spans in a doubling of the steps; those that a level is read from; and those of the first 8 steps.
_DOUBLING, _LEVEL, _FIRST = 4, 2, 13


class LossCurve(msgspec.Struct):
    """The same on every worker. Changes of the loss are in halvings."""

    # By span, the sum of its steps' losses and their number.
    spans: list[tuple[float, int]] = []

    def add(self, step: int, loss: float) -> None:
        if math.isfinite(loss):
            self.spans += [(0.0, 0)] * ((step**_DOUBLING).bit_length() - len(self.spans))
            total, steps = self.spans[-1]
            self.spans[-1] = total + loss, steps + 1

    @property
    def steepness(self) -> float:
        """Over the last half of the steps. A rise counts too."""
        return abs(_fall(self._halfway, self.spans[-_LEVEL:]))

    @property
    def earlier_fall(self) -> float:
        """Neither a hard first batch nor the way down from an early hump counts."""
        begun = next((at for at, (_, steps) in enumerate(self.spans, 1) if steps), 0)
        firsts = begun, max(begun, _FIRST)
        return min(_fall(self.spans[:first], self._halfway) for first in firsts)

    @property
    def _halfway(self) -> list[tuple[float, int]]:
        return self.spans[-_DOUBLING - _LEVEL : -_DOUBLING]


def _fall(*stretches: list[tuple[float, int]]) -> float:
    if not all(any(steps for _, steps in each) for each in stretches):
        return 0.0  # A checkpoint of 0.5.0 has no earlier losses.
    old, new = (sum(it[0] for it in each) / sum(it[1] for it in each) for each in stretches)
    share = abs(old - new) / max(min(abs(old), abs(new)), 1e-30)
    return math.copysign(math.log2(1 + share), old - new)
