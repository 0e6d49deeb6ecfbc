"""Shares the event loop between callers' messages and all else that a leader does.

All leads send their backlogs to a new leader at once, which would hold up its heartbeats until it
was deposed. But with one message for each turn, they starve whenever other work makes turns slow.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

SLICE_S = 0.01


class Slices:
    """Does work in order, and lets the loop turn whenever it has had a slice."""

    def __init__(self) -> None:
        self._waiting = deque[tuple[Callable[[], None], asyncio.Future[float]]]()

    async def do(self, work: Callable[[], None]) -> float:
        """Returns the seconds that it took. A pause of this process is not counted."""
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_soon(self._serve)
        done: asyncio.Future[float] = loop.create_future()
        self._waiting.append((work, done))
        return await done

    def _serve(self) -> None:
        ends_at = time.monotonic() + SLICE_S
        while self._waiting:
            work, done = self._waiting.popleft()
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
                asyncio.get_running_loop().call_soon(self._serve)
                return
