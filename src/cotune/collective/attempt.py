"""One worker's part in one attempt at a round."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Protocol, TypeVar, TypeVarTuple

import numpy as np
from msgspec import Struct

from cotune.codecs.interface import Coder, Payload
from cotune.collective.core.duties import Duty
from cotune.collective.core.inbox import Kind, Label
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.gradients import Floats, Shapes, StandIn
from cotune.core.measurements import Transfer
from cotune.transport.frames import Frame
from cotune.transport.mesh import Mesh
from cotune.transport.pacer import Pacer

Arguments = TypeVarTuple("Arguments")
Returned = TypeVar("Returned")


class Buffers(Protocol):
    """The exchange only reads `gradient`, and writes the sum over all workers into `result`."""

    shapes: Shapes
    gradient: Floats
    result: Floats
    stand_in: StandIn | None


class Report(Struct, frozen=True):
    # Coding that the step waited for; not what ran while the gradient was still being computed.
    codec_s: float
    # What this worker sent over the spine, if it is a gateway.
    transfer: Transfer | None
    # The stamps, other than the attempt's, on any data that was merged.
    foreign_stamps: tuple[Stamp, ...]
    # Covers the chunks that this worker owns, so all workers' reports cover the result.
    finite: bool


class Seat(Struct, frozen=True):
    """What stays the same for one worker through a generation."""

    rank: int
    plan: Plan
    duties: Sequence[Duty]
    buffers: Buffers
    mesh: Mesh
    pacer: Pacer | None


class Attempt:
    """Runs one task for each chunk, so chunks pass through the stages independently."""

    def __init__(self, seat: Seat, stamp: Stamp, coders: dict[int, Coder]) -> None:
        self.stamp = stamp
        self._seat, self._coders = seat, coders
        self._loop = asyncio.get_running_loop()
        self._arrivals: dict[Label, asyncio.Future[memoryview]] = defaultdict(asyncio.Future)
        self._tasks: list[asyncio.Task[None]] = []
        self._left = len(seat.duties)
        self._done = self._loop.create_future()
        self._codec_turn = asyncio.Lock()
        self._codec_s = 0.0
        self._finite = True
        self._foreign_stamps: set[Stamp] = set()
        self._ended = False

    def ready(self, tensors: int) -> None:
        """Say, from any thread, that the gradient's first `tensors` tensors are final."""
        if self._can_start(tensors):
            self._loop.call_soon_threadsafe(self._start, tensors)

    async def finished(self) -> Report:
        """Returns once this worker holds the whole result. The end of the attempt cancels it."""
        if self._seat.duties:
            await self._done
        for link in self._seat.mesh.links.values():
            if link.pacer:
                await link.drained.wait()
        foreign_stamps = tuple(sorted(self._foreign_stamps))
        return Report(self._codec_s, self._transfer(), foreign_stamps, self._finite)

    def accept(self, stamp: Stamp, label: Label, payload: memoryview) -> None:
        if stamp != self.stamp:
            self._foreign_stamps.add(stamp)
        if label.target == self._seat.rank or label.kind is Kind.RESULT:
            if not (arrival := self._arrivals[label]).cancelled():
                arrival.set_result(payload)
        else:
            self._route(Frame(stamp, label, payload, self._seat.mesh.seed))

    def end(self) -> None:
        self._ended = True
        self._done.cancel()
        for task in self._tasks:
            task.cancel()
        self._arrivals.clear()

    def _can_start(self, tensors: int) -> bool:
        waiting = self._seat.duties[len(self._tasks) : len(self._tasks) + 1]
        return bool(waiting) and waiting[0].chunk.tensors <= tensors and not self._ended

    def _start(self, tensors: int) -> None:
        while self._can_start(tensors):
            duty = self._seat.duties[len(self._tasks)]
            self._tasks.append(self._loop.create_task(self._run(duty)))

    async def _run(self, duty: Duty) -> None:
        try:
            await self._exchange(duty)
        except Exception as error:
            if not self._done.done():
                self._done.set_exception(error)
        self._left -= 1
        if not self._left and not self._done.done():
            self._done.set_result(None)

    async def _exchange(self, duty: Duty) -> None:
        rank, span = self._seat.rank, slice(duty.chunk.start, duty.chunk.stop)
        total, out = self._seat.buffers.gradient[span], self._seat.buffers.result[span]
        sums_all = duty.parent is None and len(self._seat.plan.pods) == 1
        for child in duty.children:
            arrived = await self._receive(Label(Kind.PARTIAL, child, rank, duty.number))
            part = np.frombuffer(arrived, np.float32)
            with np.errstate(invalid="ignore", over="ignore"):
                total = np.add(total, part, out=out if sums_all else part)
        result = Label(Kind.RESULT, duty.owner, duty.owner, duty.number)
        if duty.parent is None:
            await self._sum_pods(duty, total, out)
            self._finite &= bool(np.isfinite(out.min()) and np.isfinite(out.max()))
        else:
            self._send(Label(Kind.PARTIAL, rank, duty.parent, duty.number), total.data)
            arrived = await self._receive(result)
            if not np.may_share_memory(arrived, out):
                out[:] = np.frombuffer(arrived, np.float32)
        self._broadcast(result, out.data, duty.children)

    async def _sum_pods(self, duty: Duty, pod_sum: Floats, out: Floats) -> None:
        if len(self._seat.plan.pods) == 1:
            out[:] = pod_sum  # Free where the sum was made in place.
            return
        coder = self._coders[duty.number]
        payload = await self._code(coder.encode, pod_sum, self.stamp.step)
        await self._code(coder.finish, await self._swap(duty.number, payload), out)

    async def _swap(self, chunk: int, payload: Payload) -> Sequence[Payload]:
        """The payloads whose sum is the result: the same ones, in the same order, in every pod."""
        rank, owners = self._seat.rank, self._seat.plan.owners(chunk)

        def label(origin: int, target: int) -> Label:
            return Label(Kind.ENCODED, origin, target, chunk)

        async def gather() -> list[Payload]:
            return [
                payload if owner == rank else await self._receive(label(owner, rank))
                for owner in owners
            ]

        others = [owner for owner in owners if owner != rank]
        if len(others) == 1:
            self._send(label(rank, others[0]), payload)
            return await gather()
        merger = self._seat.plan.merger(chunk)
        if rank != merger:
            self._send(label(rank, merger), payload)
            return [await self._receive(label(merger, rank))]
        merged = await self._code(self._coders[chunk].merge, await gather())
        for other in others:
            self._send(label(rank, other), merged)
        return [merged]

    async def _code(
        self, call: Callable[[*Arguments], Returned], *arguments: *Arguments
    ) -> Returned:
        """One codec call for each turn of the loop, so that sockets are served in between."""
        async with self._codec_turn:
            await asyncio.sleep(0)
            began = time.perf_counter()
            returned = call(*arguments)
            if len(self._tasks) == len(self._seat.duties):
                self._codec_s += time.perf_counter() - began
            return returned

    async def _receive(self, label: Label) -> memoryview:
        payload = await self._arrivals[label]
        del self._arrivals[label]
        return payload

    def _frame(self, label: Label, payload: Payload) -> Frame:
        return Frame(self.stamp, label, memoryview(payload).cast("B"), self._seat.mesh.seed)

    def _send(self, label: Label, payload: Payload) -> None:
        self._route(self._frame(label, payload))

    def _route(self, frame: Frame) -> None:
        hop = self._seat.plan.next_hop(self._seat.rank, frame.label.target, frame.label.chunk)
        self._seat.mesh.links[hop].send_frame(frame)

    def _broadcast(self, label: Label, payload: Payload, peers: Iterable[int]) -> None:
        frame = self._frame(label, payload)
        for peer in peers:
            self._seat.mesh.links[peer].send_frame(frame)

    def _transfer(self) -> Transfer | None:
        if self._seat.pacer is None or len(self._seat.plan.pods) == 1:
            return None
        usage, pod = self._seat.pacer.usage, self._seat.plan.pod_of[self._seat.rank]
        capped_s = min(usage.capped.seconds, usage.busy.seconds)
        return Transfer(pod, usage.sent_bytes, usage.busy.seconds, capped_s)
