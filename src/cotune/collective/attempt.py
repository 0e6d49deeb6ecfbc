"""One worker's part in one attempt at a round."""

import asyncio

import numpy as np
from xxhash import xxh3_64_intdigest

from cotune.codecs.interface import Payload
from cotune.codecs.kernels import add_up
from cotune.collective.core.duties import Duty
from cotune.collective.interface import Courier, Keeper, Report
from cotune.collective.post import Endpoint, Post
from cotune.collective.reducer import PodReducer
from cotune.collective.slots import Stale
from cotune.collective.spine import Spine
from cotune.core.configuration import Stamp
from cotune.core.measurements import Transfer


class TreeAttempt:
    """Sums each chunk up a tree in the pod, has the spine sum it across pods, and hands it down.

    Each chunk has a task of its own, so chunks pass through the stages independently.
    """

    def __init__(
        self,
        seat: Endpoint,
        stamp: Stamp,
        spine: Spine,
        courier: Courier | None,
        keeper: Keeper | None = None,
    ) -> None:
        self.keeper, self._hash = keeper, 0
        self.stamp, self.post = stamp, Post(seat, stamp, courier)
        self.reducer = PodReducer(self.post, spine.is_exact, is_mirrored=bool(keeper))
        if keeper and keeper.lane is not None:
            self.reducer.gradient = keeper.lane
        self._seat, self._spine = seat, spine
        self._loop = asyncio.get_running_loop()
        self._tasks: list[asyncio.Task[None]] = []
        self._left = len(seat.duties)
        self._done = self._loop.create_future()
        self._ended = False
        if seat.slots:
            seat.slots.begin(self.reducer.gradient)

    def ready(self, tensors: int) -> None:
        if asyncio._get_running_loop() is self._loop:
            self._start(tensors)
        elif self._can_start(tensors):
            self._loop.call_soon_threadsafe(self._start, tensors)

    async def finished(self) -> Report:
        work = self.post.work
        if self._seat.duties:
            await self._done
        stamps, finite = tuple(sorted(self.post.foreign_stamps)), self.reducer.is_finite
        if self.keeper:
            return Report(work.coding.read(), None, stamps, finite, sum_hash=self._hash)
        with work.spine:
            await self._drain_spine()
        transfer, usage = self._seat.transfer(), self._spine.usage()
        return Report(work.coding.read(), transfer, stamps, finite, work.spine.read(), usage)

    async def departed(self) -> Transfer | None:
        assert self.post.courier
        for label in self._seat.departures:
            await self.post.courier.receive(label)
        await self._drain_spine()
        return self._seat.transfer()

    async def _drain_spine(self) -> None:
        for link in self._seat.mesh.far:
            await link.drained.wait()

    def end(self) -> None:
        self._ended = True
        self._done.cancel()
        for task in self._tasks:
            task.cancel()
        self._tasks.clear()
        self.post.work.stop()
        self.post.clear()
        # A generation's last attempt is part of a cycle, which must keep no sum or lane.
        self.reducer.result = self.reducer.gradient = np.empty(0, np.float32)
        if self._seat.slots:
            self._seat.slots.end()

    def _can_start(self, tensors: int) -> bool:
        waiting = self._seat.duties[len(self._tasks) : len(self._tasks) + 1]
        return bool(waiting) and waiting[0].chunk.tensors <= tensors and not self._ended

    def _start(self, tensors: int) -> None:
        while self._can_start(tensors):
            self.post.work.forget_waits()
            duty = self._seat.duties[len(self._tasks)]
            self._tasks.append(self._loop.create_task(self._run(duty)))

    async def _run(self, duty: Duty) -> None:
        post, reducer = self.post, self.reducer
        try:
            terms = await reducer.reduce_scatter(duty)
            if self.keeper:
                terms = terms and [await self._mirror(self.keeper, duty, terms)]
            elif duty.parent is None:
                own = reducer.gradient[duty.chunk.start : duty.chunk.stop]
                terms = await self._spine.sum(post, duty, own, terms)
            else:
                await self._spine.assist(post, duty)
            await reducer.all_gather(duty, terms)
        except Exception as error:
            self.conclude(error)
        else:
            self._left -= 1
            if not self._left:
                self.conclude(None)

    async def _mirror(self, keeper: Keeper, duty: Duty, terms: list[Payload]) -> Payload:
        """Even one term is added to 0, so that no -0 tells it from a sum with idle workers."""
        seat, chunk = self._seat, duty.chunk
        total, is_lane = terms[0], keeper.lane is not None
        if duty.children or not is_lane:
            total = self.post.take(4 * (chunk.stop - chunk.start), is_lent=False)
            await self.post.work.add(chunk, add_up, terms, np.frombuffer(total, np.float32))
        if seat.slots:
            seat.slots.check()
        total = await keeper.stand(duty.number, duty.owners, total)
        if not is_lane:
            hashed = await self.post.work.add(chunk, xxh3_64_intdigest, total, duty.number)
            self._hash ^= hashed
        return total

    def conclude(self, error: Exception | None) -> None:
        """After a stale read neither a result nor an error stands, and the attempt never ends."""
        try:
            if self._seat.slots:
                self._seat.slots.check()
        except Stale as stale:
            return self._seat.object_to(stale.peer, str(stale))
        if self._done.done():
            return None
        return self._done.set_exception(error) if error else self._done.set_result(None)
