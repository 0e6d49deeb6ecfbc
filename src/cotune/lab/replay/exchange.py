"""A replay worker's exchange: a short vector is really summed, and a large one is acted out."""

import asyncio
import struct
import time
from contextlib import ExitStack
from itertools import product
from math import ceil

from cotune.codecs.chunks import Chunk
from cotune.codecs.interface import Payload
from cotune.codecs.spec import FP32, CodecSpec
from cotune.collective import TreeExchange
from cotune.collective.arrivals import SPARE_FRAME_BYTES
from cotune.collective.attempt import TreeAttempt
from cotune.collective.core.duties import Duty
from cotune.collective.core.plan import Plan
from cotune.collective.interface import Buffers, Courier, Events, Keeper
from cotune.collective.post import Endpoint, Post
from cotune.collective.spine import Spine
from cotune.core.configuration import Stamp
from cotune.core.gradients import Values
from cotune.core.labels import Kind, Label
from cotune.core.tickets import Ticket
from cotune.lab.costs import StandIn, round_cost

_FILLER = memoryview(bytes(SPARE_FRAME_BYTES))
_ACTED = struct.Struct("!QH")


def acted(text: bytes, size: int) -> bytes:
    """A streamed piece that is padded to `size` while it crosses the spine."""
    return _ACTED.pack(size, len(text)) + text


def acted_text(payload: bytes | memoryview) -> bytes:
    return bytes(payload[_ACTED.size :][: _ACTED.unpack_from(payload)[1]])


class StandInExchange(TreeExchange):
    """The check vector is one chunk, whose owner in each pod is the pod's head."""

    def __init__(
        self,
        stand_in: StandIn,
        ticket: Ticket,
        rank: int,
        host: str,
        buffers: Buffers,
        events: Events,
        has_twins: bool = False,
    ) -> None:
        super().__init__(ticket, rank, host, buffers, events)
        self._stand_in, self._has_twins = stand_in, has_twins

    def post(self, peer: int, stamp: Stamp, label: Label, payload: bytes | memoryview) -> None:
        if label.kind.is_streamed and label.kind is not Kind.BALLOT:
            size, pod_of = _ACTED.unpack_from(payload)[0], self._seat.plan.pod_of
            crosses = pod_of[peer] != pod_of[self._rank]
            payload = acted(acted_text(payload), size).ljust(size * crosses)
        super().post(peer, stamp, label, payload)

    def can_keep(self, spec: CodecSpec) -> bool:
        """The filler is of an attempt, so a summed step makes two trips."""
        return False

    def begin(
        self,
        stamp: Stamp,
        spec: CodecSpec,
        courier: Courier | None = None,
        keeper: Keeper | None = None,
    ) -> TreeAttempt:
        attempt = super().begin(stamp, spec, None, keeper)
        assert isinstance(self._spine, _ActedSpine)
        if not keeper:
            self._spine.begin(attempt.post)
        return attempt

    def _cuts(self, plan: Plan) -> list[tuple[Chunk, ...]]:
        size = len(self._buffers.gradient)
        return [(Chunk(0, size, ((size,),), len(self._buffers.shapes)),)]

    def _peers(self, plan: Plan) -> set[int]:
        """Only those that votes and streamed pieces pass between, unless hashes go to twins."""
        rank, routes = self._rank, list(product(plan.pods, range(plan.shards)))

        def passes(giver: int, taker: int) -> bool:
            return any(taker in plan.takers(giver, *route) for route in routes)

        if self._has_twins:
            return plan.peers(rank)
        others = plan.peers(rank) if plan.shards > 1 else ()
        return plan.tree_peers(rank) | {it for it in others if passes(rank, it) or passes(it, rank)}

    def _spine_for(self, spec: CodecSpec) -> Spine:
        return _ActedSpine(self._seat, spec, self._stand_in)


class _ActedSpine(Spine):
    """Once the head has its pod's sum, all the pod's workers are ready. It then waits out the work
    inside the pod, while its gateways swap as many bytes as the gradient would have taken.
    """

    def __init__(self, seat: Endpoint, spec: CodecSpec, stand_in: StandIn) -> None:
        super().__init__(seat, FP32, None)
        plan, self._rank = seat.plan, seat.rank
        sizes = [len(pod.ranks) for pod in plan.pods.values()]
        self._cost = round_cost(stand_in, spec.expected_bits, sizes)
        self._overlap_s = stand_in.overlap_s
        self.spec, self.payload_bytes = spec, self._cost.spine_bytes
        self._gateways = plan.gateways(plan.pod_of[seat.rank])

    def begin(self, post: Post) -> None:
        """The head speaks for its pod, so it times all from its own gradient to the crossing."""
        self._until_crossed = ExitStack()
        if self._rank == self._gateways[0] and self._cost.spine_bytes:
            self._until_crossed.enter_context(post.work.spine)

    async def sum(self, post: Post, duty: Duty, own: Values, terms: list[Payload]) -> list[Payload]:
        rank, cost, work = self._rank, self._cost, post.work
        earliest_end = time.monotonic() + cost.least_s
        await asyncio.sleep(cost.before_s)
        for gateway in self._gateways[1:]:
            post.send(Label(Kind.SIGNAL, rank, gateway), b"")
        # The check vector goes first, or its second hop would wait behind all of the filler.
        payloads = await super().sum(post, duty, own, terms)
        await self._cross(post)
        for gateway in self._gateways[1:]:
            await post.receive(Label(Kind.SIGNAL, gateway, rank))
        self._until_crossed.close()
        unhindered_s = max(cost.least_s, self._overlap_s)
        work.spine.reset(max(work.spine.read() + cost.after_s - unhindered_s, 0.0))
        work.coding.reset(min(cost.codec_s, unhindered_s - self._overlap_s))
        await asyncio.sleep(max(cost.after_s, earliest_end - time.monotonic()))
        return payloads

    async def assist(self, post: Post, duty: Duty) -> None:
        if self._rank in self._gateways[1:]:
            await post.receive(Label(Kind.SIGNAL, duty.owner, self._rank))
            await self._cross(post)
            post.send(Label(Kind.SIGNAL, self._rank, duty.owner), b"")

    async def _cross(self, post: Post) -> None:
        counterparts = post.seat.plan.counterparts(self._rank)
        if not counterparts:
            return
        size = ceil(self._cost.spine_bytes / len(self._gateways) / len(counterparts))
        offsets = range(0, size, len(_FILLER))
        for index, offset in enumerate(offsets):
            for peer in counterparts:
                label = Label(Kind.FILLER, self._rank, peer, index)
                post.broadcast(label, _FILLER[: size - offset], [peer])
        for index in range(len(offsets)):
            for peer in counterparts:
                await post.receive(Label(Kind.FILLER, peer, self._rank, index))
