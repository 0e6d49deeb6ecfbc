"""Takes what a worker's links deliver to the attempt that it belongs to, or to nobody."""

import asyncio
from collections.abc import Sequence

from cotune.codecs.chunks import Chunk
from cotune.collective.attempt import TreeAttempt
from cotune.collective.core.inbox import Inbox, Ruling
from cotune.collective.interface import Events
from cotune.collective.memory import Pool
from cotune.collective.post import Endpoint
from cotune.collective.slots import Stale
from cotune.core.configuration import Stamp
from cotune.core.errors import CotuneError
from cotune.core.labels import Kind, Label
from cotune.transport.frames import BadFrame

SPARE_FRAME_BYTES = 1 << 20


class Arrivals:
    def __init__(self, events: Events) -> None:
        self.attempt: TreeAttempt | None = None
        self.on_message, self.on_link = events.on_message, events.on_link
        self.memory = Pool()
        self._events = events
        self._chunks: dict[int, Chunk] = {}
        self._inbox = Inbox[tuple[int, memoryview]]()

    def expect(self, seats: Sequence[Endpoint]) -> None:
        """They differ only in how they cut the gradient."""
        self._seat = seat = seats[0]
        duties = [duty for each in seats for duty in each.duties]
        self._numbers = {number for each in seats for number in each.numbers}
        values = max((duty.chunk.stop - duty.chunk.start for duty in duties), default=0)
        # No payload is much larger than its chunk in fp32.
        self._largest_frame = 4 * values + SPARE_FRAME_BYTES
        self._largest_piece = 2 * seat.plan.gradient_bytes // seat.plan.shards + SPARE_FRAME_BYTES

    def begin(self, attempt: TreeAttempt) -> None:
        self.attempt = attempt
        if (seat := attempt.post.seat) is not self._seat or not self._chunks:
            self._seat, self._chunks = seat, {duty.number: duty.chunk for duty in seat.duties}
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
        if ruling is not Ruling.ACCEPT or not self.attempt:
            return self.memory.take(size)
        rank, plan, near = self._seat.rank, self._seat.plan, self._seat.near
        if label.kind is not Kind.RESULT:
            is_passed_on = label.target != rank
            return self.attempt.post.take(
                size, is_passed_on and plan.next_hop(rank, label.target, label.chunk) in near
            )
        if not (chunk := self._chunks.get(label.chunk)):
            raise BadFrame(f"{label} is not in this round's plan")
        out = self.attempt.reducer.result[chunk.start : chunk.stop]
        is_lent = bool(near) and self.attempt.reducer.gathers
        if out.nbytes == size and not is_lent:
            return out.data.cast("B")
        return self.attempt.post.take(size, is_lent)

    def _is_planned(self, label: Label) -> bool:
        rank, plan = self._seat.rank, self._seat.plan
        if label.kind.is_streamed:
            return label.origin in plan.pods and label.chunk < plan.shards
        if label.kind is Kind.VOTE:
            return label.target == rank and label.origin in self._seat.mesh.links
        if label.kind is not Kind.FILLER and label.chunk not in self._numbers:
            return False
        if label.kind is Kind.RESULT:
            return label.target == 0
        if label.target == rank:
            return True
        in_job = max(label.origin, label.target) < len(plan.pod_of)
        return in_job and plan.next_hop(rank, label.target, label.chunk) in self._seat.mesh.links

    def on_frame(self, peer: int, stamp: Stamp, label: Label, payload: memoryview) -> None:
        if label.kind.is_parcel:
            return self._events.on_parcel(stamp, label, payload)
        ruling = self._inbox.offer(stamp, label, (peer, payload))
        if ruling is Ruling.ACCEPT and self.attempt is not None:
            try:
                self.attempt.post.accept(peer, stamp, label, payload)
            except Stale as stale:
                self.object_to(stale.peer, str(stale))
            except CotuneError as error:
                self.attempt.conclude(error)
        elif ruling is Ruling.CONFLICT:
            self.object_to(peer, f"rank {label.origin} sent data under version {stamp.version}")

    def on_quiet(self, peer: int) -> None:
        self._events.on_quiet(peer)

    def on_outage(self, peer: int, round_trip_s: float | None) -> None:
        self._events.on_outage(peer, round_trip_s)

    def on_break(self, peer: int, why: str) -> None:
        self._events.on_break(peer)
        self.object_to(peer, why)

    def object_to(self, peer: int, why: str) -> None:
        if self.attempt is not None:
            # On a later turn, as this may be inside the very call that begins the attempt.
            report = self._events.on_trouble
            asyncio.get_running_loop().call_soon(report, self.attempt.stamp, peer, why)
