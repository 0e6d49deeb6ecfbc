"""One worker's part in one attempt at a round."""

import asyncio

import numpy as np

from cotune.collective.core.duties import Duty
from cotune.collective.interface import Report
from cotune.collective.post import Post, Seat
from cotune.collective.spine import Spine
from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label
from cotune.core.measurements import Transfer


class TreeAttempt:
    """Sums each chunk up a tree in the pod, has the spine sum it across pods, and hands it down.

    Each chunk has a task of its own, so chunks pass through the stages independently.
    """

    def __init__(self, seat: Seat, stamp: Stamp, spine: Spine) -> None:
        self.stamp, self.post = stamp, Post(seat, stamp)
        self._seat, self._spine = seat, spine
        self._loop = asyncio.get_running_loop()
        self._tasks: list[asyncio.Task[None]] = []
        self._left = len(seat.duties)
        self._done = self._loop.create_future()
        # The spine's time coding, when the last chunk was ready.
        self._coded_s = spine.coding_s
        self._finite = True
        self._ended = False

    def ready(self, tensors: int) -> None:
        if self._can_start(tensors):
            self._loop.call_soon_threadsafe(self._start, tensors)

    async def finished(self) -> Report:
        if self._seat.duties:
            await self._done
        for link in self._seat.mesh.links.values():
            if link.pacer:
                await link.drained.wait()
        foreign_stamps = tuple(sorted(self.post.foreign_stamps))
        codec_s = self._spine.coding_s - self._coded_s
        return Report(codec_s, self._transfer(), foreign_stamps, self._finite)

    def end(self) -> None:
        self._ended = True
        self._done.cancel()
        for task in self._tasks:
            task.cancel()
        self.post.clear()

    def _can_start(self, tensors: int) -> bool:
        waiting = self._seat.duties[len(self._tasks) : len(self._tasks) + 1]
        return bool(waiting) and waiting[0].chunk.tensors <= tensors and not self._ended

    def _start(self, tensors: int) -> None:
        while self._can_start(tensors):
            duty, self._coded_s = self._seat.duties[len(self._tasks)], self._spine.coding_s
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
            arrived = await self.post.receive(Label(Kind.PARTIAL, child, rank, duty.number))
            part = np.frombuffer(arrived, np.float32)
            with np.errstate(invalid="ignore", over="ignore"):
                total = np.add(total, part, out=out if sums_all else part)
        result = Label(Kind.RESULT, duty.owner, duty.owner, duty.number)
        if duty.parent is None:
            await self._spine.sum(self.post, duty, total, out)
            self._finite &= bool(np.isfinite(out.min()) and np.isfinite(out.max()))
        else:
            self.post.send(Label(Kind.PARTIAL, rank, duty.parent, duty.number), total.data)
            await self._spine.assist(self.post, duty)
            arrived = await self.post.receive(result)
            if not np.may_share_memory(arrived, out):
                out[:] = np.frombuffer(arrived, np.float32)
        self.post.broadcast(result, out.data, duty.children)

    def _transfer(self) -> Transfer | None:
        if self._seat.pacer is None or len(self._seat.plan.pods) == 1:
            return None
        usage, pod = self._seat.pacer.usage, self._seat.plan.pod_of[self._seat.rank]
        capped_s = min(usage.capped.seconds, usage.busy.seconds)
        return Transfer(pod, usage.sent_bytes, usage.busy.seconds, capped_s)
