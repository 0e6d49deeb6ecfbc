"""Runs one attempt's coding off the sockets' loop, and times what the attempt waits for."""

import asyncio
import math
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any, TypeVar, TypeVarTuple

from cotune.codecs.chunks import LEAST_ADDED, LEAST_CODED, Chunk
from cotune.collective import cores

Arguments = TypeVarTuple("Arguments")
Returned = TypeVar("Returned")


class Stopwatch:
    """Runs while anything is inside it, and nothing is inside the one that it yields to."""

    def __init__(self, yields_to: "Stopwatch | None" = None) -> None:
        self._yields_to, self._inside, self._since, self._seconds = yields_to, 0, 0.0, 0.0

    def __enter__(self) -> None:
        if not self._inside:
            self._since = self._now()
        self._inside += 1

    def __exit__(self, *_: object) -> None:
        self._inside -= 1
        if not self._inside:
            self._seconds += self._now() - self._since

    def read(self) -> float:
        return max(0.0, self._seconds + (self._now() - self._since if self._inside else 0.0))

    def reset(self, seconds: float = 0.0) -> None:
        self._seconds, self._since = seconds, self._now() if self._inside else 0.0

    def _now(self) -> float:
        return time.perf_counter() - (self._yields_to.read() if self._yields_to else 0.0)


class Work:
    """`is_helped`: other threads add and copy, as well as code."""

    def __init__(self, is_helped: bool) -> None:
        self._least_added = LEAST_ADDED if is_helped else math.inf
        # The time in which some chunk was being worked on; and else waited for other pods.
        self.coding = Stopwatch()
        self.spine = Stopwatch(self.coding)
        self._jobs: set[Future[Any]] = set()

    async def code(
        self, chunk: Chunk, call: Callable[[*Arguments], Returned], *arguments: *Arguments
    ) -> Returned:
        with self.coding:
            if (size := chunk.stop - chunk.start) < LEAST_CODED:
                return call(*arguments)
            return await self._hand_over(lambda: call(*arguments), size)

    async def add(
        self, chunk: Chunk, call: Callable[[*Arguments], Returned], *arguments: *Arguments
    ) -> Returned:
        """For a call that makes only a pass or two over the chunk."""
        with self.coding:
            if (size := chunk.stop - chunk.start) < self._least_added:
                return call(*arguments)
            return await self._hand_over(lambda: call(*arguments), size)

    def forget_waits(self) -> None:
        """So far they were hidden behind the backward pass."""
        self.coding.reset()
        self.spine.reset()

    def stop(self) -> None:
        """Blocks for the calls under way, as the next attempt uses the same coders and memory."""
        if self._jobs:
            wait([job for job in self._jobs if not job.cancel()])
            self._jobs.clear()

    async def _hand_over(self, call: Callable[[], Returned], size: int) -> Returned:
        self._jobs.add(job := cores.submit(call, size))
        returned = await asyncio.wrap_future(job)
        self._jobs.remove(job)
        return returned
