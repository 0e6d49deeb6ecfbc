"""How hard it pays to pack floats, by how long their bytes have lately taken to cross."""

from collections import deque
from collections.abc import Sequence
from statistics import median_low

from cotune.core.configuration import Packing
from cotune.core.measurements import Transfer, trips_s

# Each pays from so many seconds for a byte of one core's share; see journal/lossless.md.
_PAYS_FROM = {Packing.BYTES: 30e-9, Packing.GUESSES: 250e-9}
# So much of a crossing may be a wait for a core.
_LATE_S = 0.005
_STEPS = 3


class PackingChoice:
    """It changes no value, so it needs no version, and may follow any timing."""

    def __init__(self) -> None:
        self.packing = Packing.NONE
        self._byte_s = deque([0.0], _STEPS)

    def observe(self, transfers: Sequence[Transfer], cores: float) -> None:
        """Of a summed step. So many `cores` share the smallest pod's coding."""
        self._byte_s.append(cores * max(map(_byte_s, transfers), default=0.0))
        byte_s = median_low(self._byte_s)
        # A change makes new coders, so one that is in use stays until it is clearly not worth it.
        paying = (it for it, s in _PAYS_FROM.items() if byte_s * (1 + (it <= self.packing)) >= s)
        self.packing = max(paying, default=Packing.NONE)


def _byte_s(transfer: Transfer) -> float:
    distance_s = float(trips_s(transfer.sent_bytes, transfer.round_trip_s))
    return (transfer.busy_s - distance_s - _LATE_S) / max(transfer.sent_bytes, 1)
