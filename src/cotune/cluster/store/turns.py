"""The queue for a node's disk, across all jobs."""

import asyncio
import contextlib
import heapq
import itertools
import time
from collections.abc import Iterator
from math import inf

from cotune.storage.checkpoints.nodes.messages import Priority

SLOTS = 6
# A transfer whose next piece takes longer than this over the network lets another use the disk.
_LINGER_S = 0.15
# So little goes ahead of the queue, as launches wait for records.
_SMALL_BYTES = 256 << 10
# A job's shards keep the place of its first, so jobs finish one after another, and not all last.
_GAP_S, _LONGEST_PRECEDENCE_S = 2.0, 120.0
# A queue that has not moved for so long is no reason to wait for this node.
_STALLED_S = 3.0


class Turns:
    def __init__(self) -> None:
        self._free, self._order = SLOTS, itertools.count()
        self._waiting: list[tuple[tuple[Priority, float, int], int, asyncio.Future[None]]] = []
        # By job: since when it has had transfers, how many it has, and when the last ended.
        self._jobs: dict[str, tuple[float, int, float]] = {}
        # When a signal's save or a restore last had the disk.
        self.hurried_at = -inf
        # When a transfer that has the disk last began a piece.
        self.moved_at = -inf

    @property
    def queued(self) -> int:
        return sum(not granted.done() for *_, granted in self._waiting)

    @property
    def is_quiet(self) -> bool:
        """Nothing that anybody waits for has come lately."""
        self._forget_idle_jobs()
        return not self._jobs

    @contextlib.contextmanager
    def enter(self, priority: Priority, job: str, size: int) -> Iterator["Turn"]:
        self._forget_idle_jobs()
        now, is_exempt = time.monotonic(), size <= _SMALL_BYTES
        is_counted = priority != Priority.THIRD_COPY and not is_exempt
        since = max(self._count(job, +1), now - _LONGEST_PRECEDENCE_S) if is_counted else now
        turn = Turn(self, (priority, since, next(self._order)), is_exempt)
        try:
            yield turn
        finally:
            turn.give_up()
            if is_counted:
                self._count(job, -1)

    def is_outranked(self, priority: Priority) -> bool:
        while self._waiting and self._waiting[0][-1].done():
            heapq.heappop(self._waiting)
        return bool(self._waiting) and self._waiting[0][0][0] < priority

    async def acquire(self, place: tuple[Priority, float, int]) -> None:
        if self._free:
            self._free -= 1
            return
        granted = asyncio.Future[None]()
        heapq.heappush(self._waiting, (place, next(self._order), granted))
        try:
            await granted
        except asyncio.CancelledError:
            if not granted.cancelled():
                self.release()
            raise

    def release(self) -> None:
        while self._waiting:
            if not (granted := heapq.heappop(self._waiting)[-1]).done():
                return granted.set_result(None)
        self._free += 1

    def _count(self, job: str, change: int) -> float:
        since, count, _ = self._jobs.get(job, (time.monotonic(), 0, 0.0))
        self._jobs[job] = since, count + change, time.monotonic()
        return since

    def _forget_idle_jobs(self) -> None:
        recently = time.monotonic() - _GAP_S
        self._jobs = {job: its for job, its in self._jobs.items() if its[1] or its[2] > recently}


class Turn:
    """One transfer's place in the queue."""

    def __init__(self, turns: Turns, place: tuple[Priority, float, int], is_exempt: bool) -> None:
        self._turns, self._place, self._is_exempt = turns, place, is_exempt
        self._has_slot = self._is_waiting = False

    @property
    def is_queued(self) -> bool:
        return self._is_waiting and self._turns.moved_at > time.monotonic() - _STALLED_S

    async def take(self) -> None:
        """Before each piece, so that an urgent transfer waits for no more than one."""
        priority = self._place[0]
        if priority < Priority.UPLOAD and not self._is_exempt:
            self._turns.hurried_at = time.monotonic()
        # A free slot is no free disk. It still gets a piece through now and then.
        if priority == Priority.THIRD_COPY and self._turns.hurried_at > time.monotonic() - _GAP_S:
            self.give_up()
            await asyncio.sleep(_GAP_S)
        if self._turns.is_outranked(priority):
            self.give_up()
        if not (self._has_slot or self._is_exempt):
            self._is_waiting = True
            await self._turns.acquire(self._place)
            self._has_slot, self._is_waiting = True, False
        if self._has_slot:
            self._turns.moved_at = time.monotonic()

    def give_up(self) -> None:
        if self._has_slot:
            self._has_slot = False
            self._turns.release()

    @contextlib.contextmanager
    def on_the_network(self) -> Iterator[None]:
        timer = asyncio.get_running_loop().call_later(_LINGER_S, self.give_up)
        try:
            yield
        finally:
            timer.cancel()
