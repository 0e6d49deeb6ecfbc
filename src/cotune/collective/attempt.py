"""One worker's part in one attempt at a round."""

import asyncio
import math
from collections.abc import Callable, Sequence

import numpy as np

from cotune.codecs.interface import Payload
from cotune.codecs.stages import Stages, is_in_place
from cotune.collective.core.duties import Duty
from cotune.collective.interface import Courier, Report
from cotune.collective.post import Endpoint, Post
from cotune.collective.spine import Spine
from cotune.collective.work import Work
from cotune.core.configuration import Stamp
from cotune.core.gradients import Floats
from cotune.core.labels import Kind, Label
from cotune.core.measurements import Transfer


class TreeAttempt:
    """Sums each chunk up a tree in the pod, has the spine sum it across pods, and hands it down.

    Each chunk has a task of its own, so chunks pass through the stages independently.
    """

    def __init__(self, seat: Endpoint, stamp: Stamp, spine: Spine, courier: Courier | None) -> None:
        work = Work(spine.is_floating, seat.buffers)
        self.stamp, self.post = stamp, Post(seat, stamp, work, courier)
        self._seat, self._spine = seat, spine
        self._gradient, self.result = seat.buffers.gradient, seat.buffers.result
        self.is_plain = spine.is_plain
        self._loop = asyncio.get_running_loop()
        self._tasks: list[asyncio.Task[None]] = []
        self._left = len(seat.duties)
        self._done = self._loop.create_future()
        self._finite = True
        self._ended = False

    def ready(self, tensors: int) -> None:
        if self._can_start(tensors):
            self._loop.call_soon_threadsafe(self._start, tensors)

    async def finished(self) -> Report:
        if self._seat.duties:
            await self._done
        with self.post.work.waiting("spine"):
            await self._drain_spine()
        foreign_stamps = tuple(sorted(self.post.foreign_stamps))
        codec_s, spine_s = self.post.work.waited_s.values()
        return Report(codec_s, self._seat.transfer(), foreign_stamps, self._finite, spine_s)

    async def departed(self) -> Transfer | None:
        seat, courier = self._seat, self.post.courier
        assert courier
        for duty in seat.duties if seat.pacer else ():
            for ends in seat.plan.crossings(seat.rank, duty.number):
                await courier.receive(Label(Kind.POD_SUM, *ends, duty.number))
        await self._drain_spine()
        return seat.transfer()

    async def _drain_spine(self) -> None:
        for link in self._seat.mesh.links.values():
            if link.pacer:
                await link.drained.wait()

    def end(self) -> None:
        self._ended = True
        self._done.cancel()
        for task in self._tasks:
            task.cancel()
        self._tasks.clear()
        self.post.work.stop()
        self.post.clear()

    def _can_start(self, tensors: int) -> bool:
        waiting = self._seat.duties[len(self._tasks) : len(self._tasks) + 1]
        return bool(waiting) and waiting[0].chunk.tensors <= tensors and not self._ended

    def _start(self, tensors: int) -> None:
        while self._can_start(tensors):
            self.post.work.forget_waits()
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
        post, spine, stages = self.post, self._spine, self._spine.stages[duty.number]
        out = self.result[duty.chunk.start : duty.chunk.stop]
        stages.begin()
        if duty.parent is None:
            payloads = await spine.sum(post, duty, await self._gather(duty, out), out)
        else:
            await self._send_up(duty, duty.parent, await self._gather(duty, out))
            await spine.assist(post, duty)
            payloads = [await post.receive(_result(duty, index)) for index in range(spine.payloads)]
        for index, payload in enumerate(payloads):
            post.broadcast(_result(duty, index), payload, duty.children)
        if duty.parent is None:
            finite = await post.work.code(duty.chunk, _finish_and_check, stages, payloads, out)
            self._finite &= finite
        elif not is_in_place(payloads, out):
            await post.work.code(duty.chunk, stages.finish, payloads, out)

    async def _gather(self, duty: Duty, out: Floats) -> Callable[[], Floats]:
        """What makes the sum over this worker's subtree, so that one job can add and encode."""
        seat, post, stages = self._seat, self.post, self._spine.stages[duty.number]
        own = self._gradient[duty.chunk.start : duty.chunk.stop]
        if not duty.children:
            return lambda: own
        if self._spine.is_exact and duty.parent is None and len(seat.plan.pods) > 1:
            # This sum is its own payload, and may still be leaving when the result is written.
            out = np.frombuffer(seat.memory.take(out.nbytes), np.float32)
        labels = (Label(Kind.PARTIAL, child, seat.rank, duty.number) for child in duty.children)
        partials = [await post.receive(label) for label in labels]
        return lambda: stages.add(own, _taken(partials), out)

    async def _send_up(self, duty: Duty, parent: int, add_up: Callable[[], Floats]) -> None:
        encode, step = self._spine.stages[duty.number].partial, self.stamp.step
        payload = await self.post.work.code(duty.chunk, lambda: encode(add_up(), step))
        self.post.send(Label(Kind.PARTIAL, self._seat.rank, parent, duty.number), payload)


def _result(duty: Duty, index: int) -> Label:
    return Label(Kind.RESULT, duty.owner, index, duty.number)


def _taken(payloads: list[memoryview]) -> list[memoryview]:
    """So that their memory is free again while the chunk waits for the spine."""
    taken, payloads[:] = payloads[:], []
    return taken


def _finish_and_check(stages: Stages, payloads: Sequence[Payload], out: Floats) -> bool:
    stages.finish(payloads, out)
    with np.errstate(invalid="ignore", over="ignore"):
        if math.isfinite(out @ out):  # One pass, which only huge values fail needlessly.
            return True
    return bool(np.isfinite(out.min()) and np.isfinite(out.max()))
