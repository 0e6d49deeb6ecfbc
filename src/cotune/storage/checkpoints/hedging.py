"""Gets a transfer past a node that hangs or crawls.

No rate shows that by itself, as the grant or the caller's own link may be what is slow. So another
node gets a short trial, and goes on only if it would finish sooner. Trials that are lost come ever
more seldom, so they waste little where every node is slow.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from functools import partial
from math import inf
from typing import Any, Generic, TypeVar

from cotune.storage.checkpoints.failures import Failure
from cotune.transport.metering import Pacer, WrappedPacer

REVIEW_S = 1.0

T = TypeVar("T")


class Progress:
    """Of one attempt."""

    def __init__(self) -> None:
        self.moved = 0
        self.heard_at: Callable[[], float] = lambda: -inf
        # Its node is at work for others.
        self.is_queued = False
        # Another attempt, which began later, has done better.
        self.is_outrun = False
        self._paced_s, self._paying_since = 0.0, inf

    @property
    def paced_s(self) -> float:
        """How long it has waited for the grant."""
        return self._paced_s + max(0.0, time.monotonic() - self._paying_since)

    @property
    def is_silent(self) -> bool:
        return time.monotonic() - self.heard_at() > REVIEW_S

    def advance(self, nbytes: int) -> None:
        self.moved, self.heard_at = self.moved + nbytes, partial(float, time.monotonic())

    async def pay(self, pacer: Pacer, nbytes: int) -> None:
        self._paying_since = time.monotonic()
        await pacer.spend(nbytes)
        self._paced_s, self._paying_since = self.paced_s, inf


class Timed(WrappedPacer):
    """A pacer whose waits count against no node."""

    def __init__(self, pacer: Pacer, progress: Progress) -> None:
        self.pacer, self._progress = pacer, progress

    async def spend(self, nbytes: int, /) -> None:
        await self._progress.pay(self.pacer, nbytes)


Attempt = Callable[[Progress], Coroutine[Any, Any, T]]


class Exhausted(Exception):
    """Every attempt that was offered has failed."""


class _Runner(Generic[T]):
    def __init__(self, attempt: Attempt[T], size: int) -> None:
        self.progress, self._size = Progress(), size
        self.task = asyncio.create_task(attempt(self.progress))
        self.mark()

    def mark(self) -> None:
        """Its pace is judged from here on."""
        self._since, self._moved = time.monotonic(), self.progress.moved
        self._paced_s = self.progress.paced_s

    @property
    def watched_s(self) -> float:
        return time.monotonic() - self._since

    @property
    def is_paced(self) -> bool:
        return self.progress.paced_s - self._paced_s > self.watched_s / 2

    @property
    def is_silent(self) -> bool:
        return self.progress.is_silent

    @property
    def needs_s(self) -> float:
        gained = self.progress.moved - self._moved
        return (self._size - self.progress.moved) * self.watched_s / gained if gained > 0 else inf


async def quickest(offer: Callable[[Progress | None], Attempt[T] | None], size: int) -> T:
    """`offer` gives the next attempt, if any is left. It is told of one that is under way."""
    running: list[_Runner[T]] = []
    pause_s = REVIEW_S
    try:
        while True:
            if not running:
                if not (attempt := offer(None)):
                    raise Exhausted
                running, pause_s = [_Runner(attempt, size)], REVIEW_S
            tasks = [each.task for each in running]
            await asyncio.wait(tasks, timeout=REVIEW_S, return_when=asyncio.FIRST_COMPLETED)
            first, last = running[0], running[-1]
            if ended := next((each for each in running if each.task.done()), None):
                running.remove(ended)
                if not isinstance(ended.task.exception(), Failure):
                    first.progress.is_outrun = ended is not first
                    return ended.task.result()
            elif first is last:
                first.progress.is_queued &= not first.is_silent
                if _deserves_a_rival(first, pause_s) and (attempt := offer(first.progress)):
                    running.append(_Runner(attempt, size))
                    first.mark()
            elif last.watched_s >= pause_s / 2 and (loser := _loser(first, last)):
                first.progress.is_outrun = loser is first
                await finish(loser.task)
                running.remove(loser)
                running[0].mark()
                pause_s *= 2
    finally:
        await finish(*(each.task for each in running))


def _deserves_a_rival(runner: _Runner[T], pause_s: float) -> bool:
    if runner.is_paced or runner.watched_s < pause_s:
        return False
    if runner.is_silent or (runner.watched_s >= 2 * pause_s and runner.needs_s > pause_s):
        return True
    if runner.watched_s >= 2 * pause_s:  # Or its past speed would hide that it has stopped.
        runner.mark()
    return False


def _loser(first: _Runner[T], rival: _Runner[T]) -> _Runner[T] | None:
    """The first is kept until it is overtaken, as it may only have paused."""
    if (rival.needs_s, rival.is_silent) >= (first.needs_s, first.is_silent):
        return rival
    return first if rival.progress.moved >= first.progress.moved else None


async def finish(*tasks: "asyncio.Future[Any]") -> None:
    """Cancel them, and wait until they have let go of their memory and sockets, come what may."""
    for task in tasks:
        task.cancel()
    await outlast(*tasks)


async def in_thread(threads: Executor | None, work: Callable[..., T], *arguments: Any) -> T:
    """Even if cancelled it waits for the thread, whose file or buffer would be used again."""
    await outlast(result := asyncio.get_running_loop().run_in_executor(threads, work, *arguments))
    return result.result()


async def outlast(*tasks: "asyncio.Future[Any]") -> None:
    """A cancellation takes effect only once these have ended."""
    cancellation = None
    while not all(task.done() for task in tasks):
        try:
            await asyncio.wait(tasks)
        except asyncio.CancelledError as error:
            cancellation = error
    for task in tasks:
        if not task.cancelled():
            task.exception()  # Or asyncio would log it.
    if cancellation:
        raise cancellation
