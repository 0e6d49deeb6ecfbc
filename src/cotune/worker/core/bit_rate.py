"""How many bits a streaming pod sends after each step: fewer while its link is slow, more after.

Harm adds up over a run, about as one over the bits. So a setting's bits are a harmonic mean, and
steps that send more earn the credit on which later ones send less. With none left, the job waits.
journal/streaming.md has the measurements.
"""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

# Of the setting's bits.
LEAST_SHARE, MOST_SHARE = 0.25, 1.5
# In steps' worth of harm at the setting's bits.
MOST_CREDIT = 200.0
# Of a step's own time, what its crossing may take; or its wait behind other jobs' bytes, which
# holds the step up.
BUSY_SHARE, QUEUED_SHARE = 0.8, 0.15
_SMOOTHING = 0.3
# More than two clocks drift apart in a second.
_DRIFT = 2e-4


class Arrival(NamedTuple):
    """When a pod's parcels of one step came."""

    first: float
    last: float


class BitRate:
    def __init__(self) -> None:
        self._credit = self._bits = 0.0
        # By pod, the least that this worker's clock was ahead of a ballot's, and when.
        self._offsets: dict[int, tuple[float, float]] = {}
        # One over the bits that would just fit on their way here.
        self.strain = 0.0

    def observe(
        self, own_s: float, sent_at: Mapping[int, float], came: Mapping[int, Arrival], is_over: bool
    ) -> None:
        """Of the last step, by the other pods. `own_s` is its time without waiting for them."""
        loads = (
            (came[pod].last - came[pod].first) / BUSY_SHARE
            + self._queued_s(pod, at, came[pod].first) / QUEUED_SHARE
            for pod, at in sent_at.items()
        )
        strain = max(loads) / (own_s * self._bits) if own_s and self._bits else 0.0
        smoothed = self.strain + _SMOOTHING * (strain - self.strain)
        self.strain = smoothed if is_over else max(self.strain, strain)

    def choose(self, mean_bits: float, elsewhere: float = 0.0) -> float:
        """`elsewhere` is the highest `strain` in the other pods."""
        strain = max(self.strain, elsewhere)
        least = max(LEAST_SHARE, 1 / (1 + self._credit))
        most = MOST_SHARE if self._credit < MOST_CREDIT else 1.0
        share = min(max(1 / (strain * mean_bits) if strain else inf, least), most)
        self._credit, self._bits = self._credit + 1 - 1 / share, share * mean_bits
        return self._bits

    def _queued_s(self, pod: int, sent_at: float, now: float) -> float:
        least, at = self._offsets.get(pod, (inf, now))
        least = min(least + _DRIFT * (now - at), now - sent_at)
        self._offsets[pod] = least, now
        return now - sent_at - least
