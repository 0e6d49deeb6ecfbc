"""Where a snapshot's shards wait for the store, while the job trains on."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from cotune.core.pages import PASS_THREADS, mapping
from cotune.storage.checkpoints.hedging import outlast
from cotune.worker.recovery.room import LARGE_BYTES
from cotune.worker.trainer import Blob

_PAGE = 4096
# Readying it is given up between two stretches of this size, if a snapshot comes first.
_STRETCH_BYTES = 64 << 20


class Staging:
    """One buffer serves every snapshot, as a page's first use costs ten times what a copy does."""

    def __init__(self) -> None:
        self._memory = np.empty(0, np.uint8)
        self._used, self._is_in_use = 0, False
        self._touching = asyncio.Lock()

    async def prepare(self, size: int, after_s: float) -> None:
        """Pays for that first use beside the steps. A short job never does."""
        await asyncio.sleep(after_s)
        for start in range(0, size, _STRETCH_BYTES):
            async with self._touching:
                if self._is_in_use:
                    return
                self._make_room(size)
                pages = self._memory[start : min(start + _STRETCH_BYTES, size) : _PAGE]
                await asyncio.to_thread(np.copyto, pages, np.uint8(0))

    async def begin(self, size: int) -> None:
        """For about so many bytes. What it gave for the last snapshot is void."""
        self._is_in_use = True
        async with self._touching:
            self._make_room(max(size, self._used))
        self._used = 0

    async def copy(self, *shards: Sequence[Blob]) -> list[Blob]:
        """Joins the parts of each."""
        loop, copies, copying = asyncio.get_running_loop(), list[Blob](), []
        with ThreadPoolExecutor(PASS_THREADS) as threads:
            for parts in shards:
                if (size := sum(map(len, parts))) < LARGE_BYTES:
                    copies.append(b"".join(parts))
                    continue
                arrays, room = [np.frombuffer(part, np.uint8) for part in parts], self._take(size)
                for cut in pairwise(size * n // PASS_THREADS for n in range(PASS_THREADS + 1)):
                    copying.append(loop.run_in_executor(threads, _copy_span, arrays, room, *cut))
                copies.append(room.data)
            # The parts must not change under the threads, even if the generation ends.
            await outlast(*copying)
        await asyncio.gather(*copying)
        return copies

    def _take(self, size: int) -> NDArray[np.uint8]:
        room, self._used = self._memory[self._used : self._used + size], self._used + size
        return room if len(room) == size else _unshared(size)

    def _make_room(self, size: int) -> None:
        if len(self._memory) < size:  # What is never used of it costs nothing.
            self._memory = _unshared(size + size // 4)


def _copy_span(
    parts: Sequence[NDArray[np.uint8]], room: NDArray[np.uint8], start: int, stop: int
) -> None:
    """Fills `room[start:stop]` as if all the parts were joined there."""
    at = 0
    for part in parts:
        low, high = max(start, at), min(stop, at + len(part))
        if low < high:
            room[low:high] = part[low - at : high - at]
        at += len(part)


def _unshared(size: int) -> NDArray[np.uint8]:
    """A data loader's fork would otherwise have every page copied at its next use."""
    return np.frombuffer(mapping(size, "MADV_DONTFORK"), np.uint8)
