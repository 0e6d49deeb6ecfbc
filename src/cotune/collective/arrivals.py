"""Takes what a worker's links deliver to the attempt that it belongs to, or to nobody."""

import asyncio
from collections.abc import Sequence

from cotune.collective.attempt import TreeAttempt
from cotune.collective.core.inbox import Inbox, Ruling
from cotune.collective.interface import Events
from cotune.collective.memory import Pool
from cotune.collective.post import Endpoint
from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label
from cotune.transport.frames import BadFrame

SPARE_FRAME_BYTES = 1 << 20
MOST_PAYLOADS = 2


class Arrivals:
    def __init__(self, events: Events) -> None:
        self.attempt: TreeAttempt | None = None
        self.on_message, self.on_link = events.on_message, events.on_link
        self.memory = Pool()
        self._events = events
        self._inbox = Inbox[tuple[int, memoryview]]()

    def expect(self, seats: Sequence[Endpoint]) -> None:
        """They differ only in how they cut the gradient."""
        self._seat = seat = seats[0]
        duties = [duty for each in seats for duty in each.duties]
        self._numbers = {duty.number for duty in duties}
        values = max((duty.chunk.stop - duty.chunk.start for duty in duties), default=0)
        # No payload is much larger than its chunk in fp32.
        self._largest_frame = values * seat.buffers.result.itemsize + SPARE_FRAME_BYTES
        self._largest_piece = 2 * seat.plan.gradient_bytes // seat.plan.shards + SPARE_FRAME_BYTES

    def begin(self, attempt: TreeAttempt) -> None:
        self.attempt = attempt
        self._chunks = {duty.number: duty.chunk for duty in attempt.post.seat.duties}
        for stamp, label, (peer, payload) in self._inbox.begin(attempt.stamp):
            self.on_frame(peer, stamp, label, payload)

    def end(self) -> TreeAttempt | None:
        self._inbox.end()
        attempt, self.attempt = self.attempt, None
        return attempt

    def place(self, stamp: Stamp, label: Label, size: int) -> memoryview | None:
        largest = self._largest_piece if label.kind.is_streamed else self._largest_frame
        if size > largest:
            raise BadFrame(f"a frame has {size} bytes; the limit is {largest}")
        if not self._is_planned(label):
            raise BadFrame(f"{label} is not in this job's plan")
        if label.kind.is_parcel:
            return self.memory.take(size)
        ruling = self._inbox.rule(stamp, label)
        if ruling is Ruling.DROP:
            return None
        if ruling is Ruling.ACCEPT and label.kind is Kind.RESULT and self.attempt:
            if not (chunk := self._chunks.get(label.chunk)):
                raise BadFrame(f"{label} is not in this round's plan")
            out = self.attempt.result[chunk.start : chunk.stop]
            if self.attempt.is_plain and out.nbytes == size:
                return out.data.cast("B")
        return self.memory.take(size)

    def _is_planned(self, label: Label) -> bool:
        rank, plan = self._seat.rank, self._seat.plan
        if label.kind.is_streamed:
            return label.origin in plan.pods and label.chunk < plan.shards
        if label.kind is Kind.VOTE:
            return label.target == rank and label.origin in self._seat.mesh.links
        if label.kind is not Kind.FILLER and label.chunk not in self._numbers:
            return False
        if label.kind is Kind.RESULT:
            return label.target < MOST_PAYLOADS
        if label.target == rank:
            return True
        in_job = max(label.origin, label.target) < len(plan.pod_of)
        return in_job and plan.next_hop(rank, label.target, label.chunk) in self._seat.mesh.links

    def on_frame(self, peer: int, stamp: Stamp, label: Label, payload: memoryview) -> None:
        if label.kind.is_parcel:
            return self._events.on_parcel(stamp, label, payload)
        ruling = self._inbox.offer(stamp, label, (peer, payload))
        if ruling is Ruling.ACCEPT and self.attempt is not None:
            self.attempt.post.accept(stamp, label, payload)
        elif ruling is Ruling.CONFLICT:
            self._object(peer, f"rank {label.origin} sent data under version {stamp.version}")

    def on_break(self, peer: int, why: str) -> None:
        self._events.on_break(peer)
        self._object(peer, why)

    def _object(self, peer: int, why: str) -> None:
        if self.attempt is not None:
            # On a later turn, as this may be inside the very call that begins the attempt.
            report = self._events.on_trouble
            asyncio.get_running_loop().call_soon(report, self.attempt.stamp, peer, why)
