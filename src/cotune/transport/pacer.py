"""Holds all that one gateway sends over the spine to its share of the job's grant."""

import asyncio
import time
from collections.abc import Callable
from math import ceil, inf

from cotune.core.configuration import Grant
from cotune.transport.pacing import RoundBytes, TokenBucket
from cotune.transport.tcp import PACKET_HEADER_BYTES

# One write may be this share of an interval's grant, and none starts with as much in flight. So the
# bucket, a write and all that a socket can hold come to less than a quarter.
BURST_SHARE = 1 / 16
LARGEST_WRITE = 1 << 21
# Under a very large grant, a bulk transfer pays for several writes at once: this share of a burst.
_BATCH_SHARE, LARGEST_BATCH = 1 / 16, 8 * LARGEST_WRITE

# A transfer takes too few of a protected link's long round trips to settle by plain weights.
_PROTECTED_POWER = 4

_SMALLEST_WRITE = 64
_ETHERNET_SEGMENT = 1448


def wire_bytes(size: int, segment: int = _ETHERNET_SEGMENT) -> int:
    return size + PACKET_HEADER_BYTES * ceil(size / segment)


def bulk_quantum(burst_bytes: float) -> int:
    batch = int(min(burst_bytes * _BATCH_SHARE, LARGEST_BATCH))
    return batch - batch % LARGEST_WRITE or int(min(burst_bytes, LARGEST_WRITE))


class Usage:
    """What one attempt has sent, and for how long it had bytes on their way."""

    def __init__(self, progress: RoundBytes, round_trip_s: float = 0.0) -> None:
        self.progress = progress
        self.sent_bytes = 0
        # Known even if it sends nothing, or the tuner would take a far pod for a near one.
        self.round_trip_s = round_trip_s
        self.busy = Span()
        self.capped = Span()


class Span:
    """The time covered by intervals that may overlap, given in about the order that they end."""

    def __init__(self) -> None:
        self.seconds = 0.0
        self._until = -inf

    def cover(self, start: float, end: float) -> None:
        if end > self._until:
            self.seconds += end - max(start, self._until)
            self._until = end


class Pacer:
    """Shared by the gateway's connections and by its checkpoint uploads."""

    def __init__(
        self,
        share: float,
        interval: float,
        buffer_s: float,
        protected: bool = False,
        other_pods: int = 1,
    ) -> None:
        # The latter is as `Ticket.tenants_protected`.
        self.share, self.protected = share, protected
        # However long the control interval, peers must hear from us well within their patience.
        self.interval = min(interval, 1.0)
        self.buffer_s = buffer_s
        self.bucket = TokenBucket(inf)
        # For the links at the far ends. All other pods may send to one at once, so a connection
        # pays its lane that many times over. Other sockets pay every lane, as they may end in any.
        self.lanes: set[TokenBucket] = set()
        self.other_pods = other_pods
        self.floor, self.priority = 0.0, share
        self.usage = Usage(RoundBytes(0))
        self._uploads = TokenBucket(inf)
        # For each connection with bytes in flight: charges what its kernel has sent again.
        self.audits: set[Callable[[float], None]] = set()

    def obey(self, grant: Grant) -> None:
        for bucket in self.bucket, *self.lanes:
            bucket.rate = grant.ceiling * self.share
        self.floor = grant.floor * self.share
        self.priority = grant.priority ** (_PROTECTED_POWER if self.protected else 1) * self.share

    def begin(self, expected: RoundBytes) -> None:
        """Start to count for a new attempt."""
        if self.usage.busy.seconds:
            # An upload cannot sense the queue, so it goes as fast as the last round could.
            self._uploads.rate = max(self.floor, self.usage.sent_bytes / self.usage.busy.seconds)
        self.usage = Usage(expected.anew(), self.usage.round_trip_s)

    @property
    def burst_bytes(self) -> float:
        return max(_SMALLEST_WRITE, self.bucket.rate * self.interval * BURST_SHARE)

    @property
    def quantum(self) -> int:
        """The most that should be written at once under the present grant."""
        return int(min(self.burst_bytes, LARGEST_WRITE))

    @property
    def lane_quantum(self) -> int:
        return int(min(max(_SMALLEST_WRITE, self.burst_bytes / self.other_pods), LARGEST_WRITE))

    def book(self, size: int) -> float:
        """For a socket of another thread's. Returns the time from which it may write that much."""
        now, buckets = time.monotonic(), (self._uploads, self.bucket, *self.lanes)
        return max(bucket.take(wire_bytes(size), now) for bucket in buckets)

    def charge(self, sent_bytes: int) -> None:
        """For packets that could not wait, headers included."""
        self.bucket.repay(sent_bytes, time.monotonic(), self.interval)

    async def spend(self, size: int) -> None:
        """Wait until `size` bytes may be written to some other socket that crosses the spine."""
        while size > 0:
            piece = min(size, bulk_quantum(self.burst_bytes))
            # Only for the pieces before it. To wait for this one too would add the two waits up.
            now, on_wire = time.monotonic(), wire_bytes(piece)
            turn = self._uploads.take(on_wire, now) - on_wire / self._uploads.rate
            await asyncio.sleep(turn - now)
            now = time.monotonic()
            await asyncio.sleep(
                max(it.take(on_wire, now) for it in (self.bucket, *self.lanes)) - now
            )
            size -= piece
