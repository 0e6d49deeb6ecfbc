"""Runs one attempt's coding off the sockets' loop, and times what the attempt waits for."""

import asyncio
import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager
from typing import Any, Literal, TypeVar, TypeVarTuple

from cotune.codecs.chunks import Chunk
from cotune.collective import cores
from cotune.collective.interface import Buffers, Paired

Arguments = TypeVarTuple("Arguments")
Returned = TypeVar("Returned")
Cause = Literal["coding", "spine"]

# Work on fewer values takes less time than handing it to another thread.
_LEAST_CODED, _LEAST_ADDED = 1 << 16, 1 << 19


class Work:
    def __init__(self, floating: bool, buffers: Buffers) -> None:
        # A pod's pairs need so few jobs that a burst would come only after the backward pass.
        is_helped = cores.help_with(buffers.gradient.nbytes) and not isinstance(buffers, Paired)
        least_added = _LEAST_ADDED if is_helped else math.inf
        self._least_handed_over = least_added if floating else _LEAST_CODED
        # A moment counts for the first of these that some chunk is waiting for.
        self.waited_s: dict[Cause, float] = {"coding": 0.0, "spine": 0.0}
        self._waiting = dict.fromkeys(self.waited_s, 0)
        self._since = time.perf_counter()
        self._jobs: set[Future[Any]] = set()

    async def code(
        self, chunk: Chunk, call: Callable[[*Arguments], Returned], *arguments: *Arguments
    ) -> Returned:
        with self.waiting("coding"):
            if (size := chunk.stop - chunk.start) < self._least_handed_over:
                return call(*arguments)
            self._jobs.add(job := cores.submit(lambda: call(*arguments), size))
            returned = await asyncio.wrap_future(job)
            self._jobs.remove(job)
            return returned

    @contextmanager
    def waiting(self, cause: Cause) -> Iterator[None]:
        self._count_time()
        self._waiting[cause] += 1
        try:
            yield
        finally:
            self._count_time()
            self._waiting[cause] -= 1

    def forget_waits(self) -> None:
        """So far they were hidden behind the backward pass."""
        self._count_time()
        self.waited_s = dict.fromkeys(self.waited_s, 0.0)

    def stop(self) -> None:
        """Blocks for the calls under way, as the next attempt uses the same coders and memory."""
        if running := [job for job in self._jobs if not job.cancel()]:
            wait(running)
        self._jobs.clear()

    def _count_time(self) -> None:
        since, self._since = self._since, time.perf_counter()
        for cause in self.waited_s:
            if self._waiting[cause]:
                self.waited_s[cause] += self._since - since
                break
