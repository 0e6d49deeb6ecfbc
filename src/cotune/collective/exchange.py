"""One worker's end of the collective, for one generation."""

import sys
from collections.abc import Mapping

from cotune.codecs import ladder
from cotune.codecs.chunks import Chunk, split
from cotune.codecs.interface import Coder
from cotune.collective.arrivals import Arrivals, Events
from cotune.collective.attempt import Attempt, Buffers, Seat
from cotune.collective.core.costs import round_cost, spine_bytes
from cotune.collective.core.duties import assign
from cotune.collective.core.plan import Plan
from cotune.collective.stand_in import StandInAttempt
from cotune.core.configuration import FULL_BITS, Grant, Stamp
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, Ticket
from cotune.transport.mesh import Mesh
from cotune.transport.pacer import Pacer

# Where other tenants are served first, our queue costs them nothing, and a packet of ours may
# wait several buffers' time behind theirs even if it is the only one.
_PROTECTED_BUFFERS = 8.0


class Exchange:
    """Listens from the start. Call `join` and `obey`; then, for each attempt, `begin`, and `commit`
    or `abort`; and at last `close`.
    """

    def __init__(
        self, ticket: Ticket, rank: int, host: str, buffers: Buffers, events: Events
    ) -> None:
        self._ticket, self._rank, self._buffers = ticket, rank, buffers
        self._arrivals = Arrivals(events)
        self._mesh = Mesh(ticket, rank, host, self._arrivals)
        self.address = self._mesh.address
        # Set by `join` on gateways; no other worker may send over the spine.
        self.pacer: Pacer | None = None
        self._bits: float | None = None
        self._coders: dict[int, Coder] = {}
        self._expected_bytes = 0

    def join(self, generation: int, plan: Plan, addresses: Mapping[int, Address]) -> None:
        """Start connecting. `addresses` needs only this worker's peers of lower rank."""
        rank, ticket, buffers = self._rank, self._ticket, self._buffers
        if plan.counterparts(rank) and sys.platform != "linux":
            raise CotuneError("a job that spans pods needs Linux, for its reports on TCP")
        if (share := plan.share(rank)) is not None:
            buffer_s = ticket.spine_buffer * (_PROTECTED_BUFFERS if ticket.tenants_protected else 1)
            self.pacer = Pacer(share, ticket.control_interval, buffer_s)
        duties = assign(plan, rank, _chunks(buffers))
        self._seat = Seat(rank, plan, duties, buffers, self._mesh, self.pacer)
        self._arrivals.expect(self._seat)
        pacers = {
            peer: None if plan.pod_of[peer] == plan.pod_of[rank] else self.pacer
            for peer in plan.peers(rank, stand_in=buffers.stand_in is not None)
        }
        self._mesh.join(generation, pacers, addresses)

    def obey(self, grant: Grant) -> None:
        """Takes effect at once, in the middle of a transfer too."""
        if self.pacer is None:
            return
        rate = self.pacer.bucket.rate
        self.pacer.obey(grant)
        if self.pacer.bucket.rate < rate:
            for link in self._mesh.links.values():
                if link.connection:
                    link.connection.heed_cut()

    def send(self, peer: int, message: bytes) -> None:
        """Send a small message ahead of all data. It is dropped if the link is down."""
        self._mesh.links[peer].send_message(message)

    def begin(self, stamp: Stamp, bits: float) -> Attempt:
        """Start an attempt. Call it before the gradient is ready: this worker may have to relay."""
        self.abort()
        if bits != self._bits:
            self._switch(bits)
        if self.pacer:
            self.pacer.begin(self._expected_bytes)
        if self._buffers.stand_in is None:
            attempt = Attempt(self._seat, stamp, self._coders)
        else:
            attempt = StandInAttempt(self._seat, stamp, self._coders, self._cost)
        self._arrivals.begin(attempt)
        return attempt

    def commit(self) -> None:
        """The result is being applied, so the codecs' residuals move on."""
        if self._arrivals.attempt is not None:
            for coder in self._coders.values():
                coder.commit()
            if self.pacer and self._buffers.stand_in is None:
                # A gradient's zeros are not sent, so the last round is the best guess at the next.
                self._expected_bytes = self.pacer.usage.progress.delivered
        self.abort()

    def scale_residuals(self, share: float) -> None:
        """Between attempts, keep only this share of what the codecs have still to send."""
        if share < 1:
            for coder in self._coders.values():
                coder.scale_residuals(share)

    def abort(self) -> None:
        """End the attempt, if there is one, and leave all state as it was before."""
        if (attempt := self._arrivals.end()) is not None:
            attempt.end()
            for link in self._mesh.links.values():
                link.forget(attempt.stamp)

    def close(self) -> None:
        self._mesh.close()
        self.abort()

    def _switch(self, bits: float) -> None:
        plan, stand_in = self._seat.plan, self._buffers.stand_in
        self._bits, before, self._coders = bits, self._coders, {}
        self._arrivals.memory.clear()
        if stand_in is not None:
            self._cost = round_cost(stand_in, bits, [len(pod.ranks) for pod in plan.pods.values()])
            crossing = self._cost.spine_bytes
        else:
            crossing = spine_bytes(self._buffers.gradient.nbytes, bits, len(plan.pods))
        self._expected_bytes = int(crossing * self.pacer.share) if self.pacer else 0
        if len(plan.pods) > 1:
            pod_index = list(plan.pods).index(plan.pod_of[self._rank])
            coded_bits = bits if stand_in is None else FULL_BITS
            self._coders = {
                number: ladder.coder(
                    coded_bits, chunk.shapes, pod_index, chunk.start, replacing=before.get(number)
                )
                for chunk, number, owner, _, _ in self._seat.duties
                if owner == self._rank
            }


def _chunks(buffers: Buffers) -> tuple[Chunk, ...]:
    if buffers.stand_in is None:
        return split(buffers.shapes)
    size = len(buffers.gradient)
    return (Chunk(0, size, ((size,),), len(buffers.shapes)),)
