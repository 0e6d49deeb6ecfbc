"""Shares the event loop between callers' messages and all else that a leader does.

All leads send their backlogs to a new leader at once, which would hold up its heartbeats until it
was deposed. But with one message for each turn, they starve whenever other work makes turns slow.
"""

import asyncio
import heapq
import itertools
import time
from collections.abc import Callable
from math import inf
from typing import NamedTuple

# A write takes some twenty turns, so slices are short, unless the rest of a turn is long.
_SHORTEST_S, _LONGEST_S, _TIMES_THE_REST = 0.002, 0.01, 3


class _Waiting(NamedTuple):
    due_at: float
    number: int
    caller: str
    work: Callable[[], None]
    done: asyncio.Future[float]


class Slices:
    """Does first the work that is due first, and lets the loop turn whenever it has had a slice."""

    def __init__(self) -> None:
        self._waiting: list[_Waiting] = []
        self._numbers = itertools.count()

    async def do(self, work: Callable[[], None], caller: str, due_at: float) -> float:
        """Returns the seconds that it took. A pause of this process is not counted."""
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_soon(self._serve, time.monotonic())
        done: asyncio.Future[float] = loop.create_future()
        heapq.heappush(self._waiting, _Waiting(due_at, next(self._numbers), caller, work, done))
        return await done

    def promote(self, caller: str) -> None:
        waiting = (it._replace(due_at=-inf) if it.caller == caller else it for it in self._waiting)
        self._waiting = sorted(waiting)

    def _serve(self, since: float) -> None:
        now = time.monotonic()
        ends_at = now + min(max(_TIMES_THE_REST * (now - since), _SHORTEST_S), _LONGEST_S)
        while self._waiting:
            *_, work, done = heapq.heappop(self._waiting)
            if done.cancelled():
                continue
            began = time.thread_time()
            try:
                work()
            except Exception as error:
                done.set_exception(error)
            else:
                done.set_result(time.thread_time() - began)
            if self._waiting and time.monotonic() >= ends_at:
                asyncio.get_running_loop().call_soon(self._serve, time.monotonic())
                return
