"""What a streaming pod divides its gradient by, when the pods' counts differ.

A sum divides by the whole job's count, which a pod hears only after its update. By its own count,
a token would weigh more where there were few. So it foretells the others' from the steps so far.
Those say nothing of an epoch's last step, in which it waits to hear them.
"""

import math
from collections.abc import Mapping

from msgspec import Struct, field

_GAIN = 0.05
# Counts that differ by less than this share are taken as equal.
_ALIKE = 0.01
# A pod's lasting count may be off its share by so much, plus so many standard errors.
_LEANING, _ERRORS = 0.1, 4.0


class Counts(Struct):
    """Equal on all workers that observe the same. Its means are of the count in a micro-batch."""

    steps: int = 0
    usual: float = 0.0
    # The variance between the pods of one step, and that over all steps.
    within: float = 0.0
    overall: float = 0.0
    # By pod, running means of its count's excess over the others', and of that squared.
    leanings: dict[int, tuple[float, float]] = field(default_factory=dict)

    def divisor(self, count: float, share: float, micro_batches: int) -> float:
        """The pod's `share` of the count that the job's `micro_batches` are likely to have."""
        if self.within <= (_ALIKE * self.usual) ** 2:
            return count
        usual = self.usual * share * micro_batches
        # Where batches are grouped by length, a pod's own count foretells the others'.
        in_common = max(1 - self.within / self.overall, 0.0)
        return share * count + (1 - share) * (usual + in_common * (count - usual))

    def observe(
        self, counts: Mapping[int, float], shares: Mapping[int, float], micro_batches: int
    ) -> None:
        pods = sorted(pod for pod, share in shares.items() if share > 0)
        mean = sum(counts[pod] for pod in pods) / micro_batches
        if len(pods) < 2 or not 0 < mean < math.inf:
            return
        each = {pod: counts[pod] / (shares[pod] * micro_batches) for pod in pods}
        if not self.leanings and {*each.values(), self.usual or mean} == {mean}:
            self.steps, self.usual = self.steps + 1, mean  # All counts so far have been equal.
            return

        def spread(centre: float) -> float:
            return sum(shares[pod] * (each[pod] - centre) ** 2 for pod in pods)

        self.steps += 1
        gain = max(_GAIN, 1 / self.steps)
        self.overall += gain * (spread(self.usual or mean) - self.overall)
        self.within += gain * (spread(mean) * len(pods) / (len(pods) - 1) - self.within)
        self.usual += gain * (mean - self.usual)
        before, self.leanings = self.leanings, {}
        for pod in pods:
            (first, second), excess = before.get(pod, (0.0, 0.0)), (each[pod] - mean) / self.usual
            first, second = first + _GAIN * (excess - first), second + _GAIN * (excess**2 - second)
            self.leanings[pod] = first, second

    @property
    def are_uneven(self) -> bool:
        """For good, as when a pod's shard has run out. Adam would undo any lasting divisor."""
        return any(
            abs(first) > _LEANING + _ERRORS * math.sqrt(max(second - first**2, 0) * _GAIN / 2)
            for first, second in self.leanings.values()
        )
