"""One worker's end of the collective, for one generation."""

import sys
from collections.abc import Mapping

from cotune.codecs.chunks import MOST_FLOATS, Chunk, split, split_evenly
from cotune.codecs.floating import FLOAT_BITS
from cotune.collective import cores
from cotune.collective.arrivals import Arrivals
from cotune.collective.attempt import TreeAttempt
from cotune.collective.core.duties import assign
from cotune.collective.core.plan import Plan
from cotune.collective.interface import Buffers, Courier, Events
from cotune.collective.post import Endpoint
from cotune.collective.spine import Spine
from cotune.core.configuration import Grant, Stamp
from cotune.core.errors import CotuneError
from cotune.core.labels import Label
from cotune.core.measurements import Transfer
from cotune.core.tickets import Address, Ticket
from cotune.transport.frames import Frame
from cotune.transport.mesh import Mesh
from cotune.transport.pacer import Pacer
from cotune.transport.pacing import RoundBytes

# Where other tenants are served first, our queue costs them nothing, and a packet of ours may
# wait several buffers' time behind theirs even if it is the only one.
_PROTECTED_BUFFERS = 8.0


class TreeExchange:
    """The `Exchange` of real jobs."""

    def __init__(
        self, ticket: Ticket, rank: int, host: str, buffers: Buffers, events: Events
    ) -> None:
        self._ticket, self._rank, self._buffers = ticket, rank, buffers
        self._arrivals = Arrivals(events)
        helped = cores.help_with(buffers.gradient.nbytes)
        self._mesh = Mesh(ticket, rank, host, self._arrivals, helped)
        self.address = self._mesh.address
        # Set by `join` on gateways; no other worker may send over the spine.
        self.pacer: Pacer | None = None
        self._spine: Spine | None = None
        self._plain = False
        self._courier: Courier | None = None
        self._expected = RoundBytes(0)

    def join(self, generation: int, plan: Plan, addresses: Mapping[int, Address]) -> None:
        rank, ticket, buffers = self._rank, self._ticket, self._buffers
        if plan.counterparts(rank) and sys.platform != "linux":
            raise CotuneError("a job that spans pods needs Linux, for its reports on TCP")
        if (share := plan.share(rank)) is not None:
            buffer_s = ticket.spine_buffer * (_PROTECTED_BUFFERS if ticket.tenants_protected else 1)
            self.pacer = Pacer(share, ticket.control_interval, buffer_s)
        cuts = self._chunks(), self._float_chunks(min(pod.lanes for pod in plan.pods.values()))
        rest = buffers, self._mesh, self.pacer, self._arrivals.memory
        self._seats = [Endpoint(rank, plan, assign(plan, rank, it), *rest) for it in cuts]
        self._seat = self._seats[0]
        self._arrivals.expect(self._seats)
        pacers = {
            peer: None if plan.pod_of[peer] == plan.pod_of[rank] else self.pacer
            for peer in self._peers(plan)
        }
        self._mesh.join(generation, pacers, addresses)

    def obey(self, grant: Grant) -> None:
        if self.pacer is None:
            return
        rate = self.pacer.bucket.rate
        self.pacer.obey(grant)
        if self.pacer.bucket.rate < rate:
            for link in self._mesh.links.values():
                if link.connection:
                    link.connection.heed_cut()

    def send(self, peer: int, message: bytes) -> None:
        self._mesh.links[peer].send_message(message)

    def post(self, peer: int, stamp: Stamp, label: Label, payload: bytes | memoryview) -> None:
        if (link := self._mesh.links[peer]).connection:
            link.send_frame(Frame(stamp, label, memoryview(payload), self._mesh.seed))

    def take_transfer(self) -> Transfer | None:
        transfer = self._seat.transfer()
        if self.pacer:
            self.pacer.begin(self.pacer.usage.progress.again())
        return transfer

    async def drained(self) -> None:
        for link in self._mesh.links.values():
            await link.drained.wait()

    def can_keep(self, bits: float) -> bool:
        return self._seat.plan.can_keep(bits)

    def begin(
        self, stamp: Stamp, bits: float, plain: bool = False, courier: Courier | None = None
    ) -> TreeAttempt:
        self.abort()
        if self._spine is None or (bits, plain) != (self._spine.bits, self._plain):
            self._plain, self._seat = plain, self._seats[bits >= FLOAT_BITS]
            self._spine = self._spine_at(bits)
            self._arrivals.memory.clear()
            share = self.pacer.share if self.pacer else 0
            self._expected = RoundBytes(int(self._spine.payload_bytes * share))
        if self.pacer and not (courier and courier is self._courier):  # Its crossing goes on.
            self.pacer.begin(self._expected)
        self._courier = courier
        attempt = TreeAttempt(self._seat, stamp, self._spine, courier)
        self._arrivals.begin(attempt)
        return attempt

    def commit(self) -> None:
        if self._arrivals.attempt and self._spine:
            for stages in self._spine.stages.values():
                stages.commit()
            if self.pacer:
                self._expected = self.pacer.usage.progress.again()
        self.abort()

    def scale_residuals(self, share: float) -> None:
        if share < 1 and self._spine:
            for coder in self._spine.coders.values():
                coder.scale_residuals(share)

    def abort(self) -> None:
        if (attempt := self._arrivals.end()) is not None:
            attempt.end()
            for link in self._mesh.links.values():
                link.forget(attempt.stamp)

    def close(self) -> None:
        self._mesh.close()
        self.abort()
        # It is part of a cycle, which Python may not collect for many generations.
        self._arrivals.memory.clear()
        if self._spine:
            self._spine.stages.clear()
            self._spine.coders.clear()

    def _chunks(self) -> tuple[Chunk, ...]:
        return split(self._buffers.shapes)

    def _float_chunks(self, lanes: int) -> tuple[Chunk, ...]:
        return split_evenly(self._buffers.shapes, lanes, MOST_FLOATS)

    def _peers(self, plan: Plan) -> set[int]:
        return plan.peers(self._rank)

    def _spine_at(self, bits: float) -> Spine:
        return Spine(self._seat, bits, self._spine, self._plain)
