"""One worker's end of the collective, for one generation."""

import sys
from collections.abc import Mapping

from cotune.codecs.chunks import MOST_FLOATS, Chunk, split_evenly
from cotune.codecs.spec import CodecSpec
from cotune.collective import cores
from cotune.collective.arrivals import Arrivals
from cotune.collective.attempt import TreeAttempt
from cotune.collective.core.duties import assign, assign_own_shard, departures
from cotune.collective.core.layout import layout_of
from cotune.collective.core.plan import Plan
from cotune.collective.interface import Buffers, Courier, Events, Keeper
from cotune.collective.post import Endpoint
from cotune.collective.slots import Slots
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


class TreeExchange:
    """The `Exchange` of real jobs."""

    def __init__(
        self, ticket: Ticket, rank: int, host: str, buffers: Buffers, events: Events
    ) -> None:
        self._ticket, self._rank, self._buffers = ticket, rank, buffers
        self._arrivals = Arrivals(events)
        self._is_helped = cores.help_with(4 * len(buffers.gradient))
        self._mesh = Mesh(ticket, rank, host, self._arrivals, self._is_helped)
        self.address = self._mesh.address
        # Set by `join` on gateways; no other worker may send over the spine.
        self.pacer: Pacer | None = None
        self._spine: Spine | None = None
        self._slots: Slots | None = None
        self._pod_shards = getattr(buffers, "pod_shards", 1)
        self._courier: Courier | None = None
        self._expected = RoundBytes(0)

    def join(self, generation: int, plan: Plan, addresses: Mapping[int, Address]) -> None:
        rank, ticket, buffers = self._rank, self._ticket, self._buffers
        if plan.counterparts(rank) and sys.platform != "linux":
            raise CotuneError("a job that spans pods needs Linux, for its reports on TCP")
        if (share := plan.share(rank)) is not None:
            link = ticket.queue_s, ticket.tenants_protected, max(1, len(plan.pods) - 1)
            self.pacer = Pacer(share, ticket.control_interval, *link)
        if near := set(plan.pod(rank).machine(rank)) - {rank}:
            self._slots = Slots(near, buffers.gradient.nbytes)
        self._seats = [self._endpoint(plan, chunks) for chunks in self._cuts(plan)]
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

    def send(self, peer: int, message: bytes, can_wait: bool = False) -> None:
        self._mesh.links[peer].send_message(message, can_wait)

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
            if link.connection:
                await link.drained.wait()

    def can_keep(self, spec: CodecSpec) -> bool:
        return self._seat.plan.can_keep(spec.expected_bits)

    def begin(
        self,
        stamp: Stamp,
        spec: CodecSpec,
        courier: Courier | None = None,
        keeper: Keeper | None = None,
    ) -> TreeAttempt:
        self.abort()
        if self._spine is None or spec != self._spine.spec:
            if not self._has_all_shards(self._seat.plan):
                raise CotuneError(f"each pod needs all {self._pod_shards} of its shards' workers")
            self._seat = self._seats[-1 if spec.is_plain else 0]
            self._spine = self._spine_for(spec)
            self._arrivals.memory.clear()
            share = self.pacer.share if self.pacer else 0
            self._expected = RoundBytes(int(self._spine.payload_bytes * share))
        goes_on = keeper or (courier and courier is self._courier)
        if self.pacer and not goes_on:
            self.pacer.begin(self._expected)
        self._courier = courier
        attempt = TreeAttempt(self._seat, stamp, self._spine, courier, keeper)
        self._arrivals.begin(attempt)
        return attempt

    def commit(self) -> None:
        if self._arrivals.attempt and self._spine:
            for coder in self._spine.coders.values():
                coder.commit()
            if self.pacer and not self._arrivals.attempt.keeper:
                self._expected = self.pacer.usage.progress.again()
        self.abort()
        self._arrivals.memory.end_round()

    def scale_residuals(self, share: float) -> None:
        if share < 1 and self._spine:
            for coder in self._spine.coders.values():
                coder.scale_residuals(share)

    def abort(self) -> None:
        if (attempt := self._arrivals.end()) is not None:
            attempt.end()
            self._mesh.forget(attempt.stamp)

    def close(self) -> None:
        self._mesh.close()
        self.abort()
        # It is part of a cycle, which Python may not collect for many generations.
        self._arrivals.memory.clear()
        if self._spine:
            self._spine.coders.clear()
        if self._slots:
            self._slots.close()

    def _cuts(self, plan: Plan) -> list[tuple[Chunk, ...]]:
        """The tiles; and for floats that no pod shares out, fewer and larger chunks."""
        shapes, is_shared_out = self._buffers.shapes, len(plan.ranks) > len(plan.pods)
        tiles = layout_of(shapes).tiles
        return [tiles] if is_shared_out else [tiles, split_evenly(shapes, MOST_FLOATS)]

    def _has_all_shards(self, plan: Plan) -> bool:
        sizes = {len(pod.ranks) for pod in plan.pods.values()}
        return self._pod_shards == 1 or sizes == {self._pod_shards}

    def _endpoint(self, plan: Plan, chunks: tuple[Chunk, ...]) -> Endpoint:
        rank, slots = self._rank, self._slots
        if self._pod_shards > 1 and self._has_all_shards(plan):
            duties, ranks = assign_own_shard(plan, rank, chunks), plan.pod(rank).ranks
            in_pod = [duty for each in ranks for duty in assign_own_shard(plan, each, chunks)]
        else:
            duties = in_pod = assign(plan, rank, chunks)
        return Endpoint(
            rank,
            plan,
            duties,
            frozenset(duty.number for duty in in_pod),
            departures(rank, in_pod),
            self._buffers,
            self._pod_shards,
            self._mesh,
            self.pacer,
            self._arrivals.memory,
            slots.peers if slots else frozenset(),
            slots,
            self._is_helped,
            self._arrivals.object_to,
        )

    def _peers(self, plan: Plan) -> set[int]:
        return plan.peers(self._rank)

    def _spine_for(self, spec: CodecSpec) -> Spine:
        return Spine(self._seat, spec, self._spine)
