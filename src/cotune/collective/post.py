"""Sends and receives the frames of one attempt."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec import Struct

from cotune.codecs.interface import Payload
from cotune.collective.core.duties import Duty
from cotune.collective.core.plan import Plan
from cotune.collective.interface import Buffers, Courier
from cotune.collective.memory import Pool
from cotune.collective.work import Work
from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label
from cotune.core.measurements import Transfer
from cotune.transport.frames import Frame
from cotune.transport.mesh import Mesh
from cotune.transport.pacer import Pacer


@runtime_checkable
class Alternating(Protocol):
    """`Buffers` whose `gradient` and `result` may change places after each summed step.

    Only the next result then overwrites a gradient, and that takes every pod's next payload. So the
    gradient lasts until all have committed, and need not be copied to be sent again.
    """

    alternates: bool


class Endpoint(Struct, frozen=True):
    """What stays the same for one worker through a generation."""

    rank: int
    plan: Plan
    duties: Sequence[Duty]
    buffers: Buffers
    mesh: Mesh
    pacer: Pacer | None
    memory: Pool

    def transfer(self) -> Transfer | None:
        """What this worker has sent over the spine since its pacer last began to count."""
        if self.pacer is None or len(self.plan.pods) == 1:
            return None
        usage, pod = self.pacer.usage, self.plan.pod_of[self.rank]
        capped_s = min(usage.capped.seconds, usage.busy.seconds)
        return Transfer(pod, usage.sent_bytes, usage.busy.seconds, capped_s)


class Post:
    def __init__(self, seat: Endpoint, stamp: Stamp, work: Work, courier: Courier | None) -> None:
        self.seat, self.stamp, self.work, self.courier = seat, stamp, work, courier
        # The stamps, other than the attempt's, on any data that was merged.
        self.foreign_stamps: set[Stamp] = set()
        self._arrivals: dict[Label, asyncio.Future[memoryview]] = defaultdict(asyncio.Future)

    def clear(self) -> None:
        self._arrivals.clear()

    def accept(self, stamp: Stamp, label: Label, payload: memoryview) -> None:
        if stamp != self.stamp:
            self.foreign_stamps.add(stamp)
        if label.target == self.seat.rank or label.kind is Kind.RESULT:
            if not (arrival := self._arrivals[label]).cancelled():
                arrival.set_result(payload)
        else:
            self._route(Frame(stamp, label, payload, self.seat.mesh.seed))

    async def receive(self, label: Label) -> memoryview:
        payload = await self._arrivals[label]
        del self._arrivals[label]
        return payload

    async def receive_across(self, origin: int, chunk: int) -> Payload:
        if self.courier:
            return await self.courier.receive(Label(Kind.POD_SUM, origin, self.seat.rank, chunk))
        return await self.receive(Label(Kind.ENCODED, origin, self.seat.rank, chunk))

    def send_across(self, targets: Iterable[int], chunk: int, payload: Payload) -> Payload:
        """To the chunk's owners in other pods. Returns what they get."""
        rank, courier, buffers = self.seat.rank, self.courier, self.seat.buffers
        lasts = isinstance(buffers, Alternating) and buffers.alternates
        changing = (buffers.result,) if lasts else (buffers.result, buffers.gradient)
        if courier and any(np.may_share_memory(memoryview(payload), each) for each in changing):
            source = memoryview(payload).cast("B")
            payload = self.seat.memory.take(len(source))
            payload[:] = source
        for target in targets:
            if courier:
                payload = courier.send(Label(Kind.POD_SUM, rank, target, chunk), payload)
            else:
                self.send(Label(Kind.ENCODED, rank, target, chunk), payload)
        return payload

    def _frame(self, label: Label, payload: Payload) -> Frame:
        return Frame(self.stamp, label, memoryview(payload).cast("B"), self.seat.mesh.seed)

    def send(self, label: Label, payload: Payload) -> None:
        self._route(self._frame(label, payload))

    def _route(self, frame: Frame) -> None:
        hop = self.seat.plan.next_hop(self.seat.rank, frame.label.target, frame.label.chunk)
        self.seat.mesh.links[hop].send_frame(frame)

    def broadcast(self, label: Label, payload: Payload, peers: Iterable[int]) -> None:
        frame = self._frame(label, payload)
        for peer in peers:
            self.seat.mesh.links[peer].send_frame(frame)
