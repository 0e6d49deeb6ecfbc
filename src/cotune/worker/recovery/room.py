"""Memory for a state that is about to arrive."""

import asyncio
import mmap
from collections.abc import Callable

import numpy as np

from cotune.core.entries import Shard
from cotune.core.pages import mapping
from cotune.transport.segments import Segment

LARGE_BYTES = 1 << 20

_ALIGNMENT, _PAGE = 64, 4096
# A machine whose workers all join at once has no room for a large state in each.
_MOST_BESIDE_OTHERS = 256 << 20


class SharedPages(mmap.mmap):
    """A shard that a machine holds once. A page becomes a worker's own when it writes there."""

    @classmethod
    def of(cls, segment: Segment, size: int) -> memoryview:
        return memoryview(cls(segment.handle.descriptor, size, mmap.MAP_PRIVATE))


class Room:
    """A page's first use costs several times more than receiving it, above all in a virtual
    machine. So a replacement pays for that before it joins, while the others still train."""

    def __init__(self, has_company: Callable[[], bool] = bool) -> None:
        self._has_company = has_company
        # By shard, what has crossed the spine. A later generation need not fetch those bytes again.
        self.arrived: dict[int, memoryview] = {}
        # Likewise, whole shards from the store.
        self.downloaded: dict[Shard, bytes | memoryview] = {}
        self._free = np.empty(0, np.uint8)

    async def prepare(self, size: int) -> None:
        size = min(size, _MOST_BESIDE_OTHERS) if self._has_company() else size
        if len(self._free) < size:
            self._free = memory = np.empty(size, np.uint8)
            await asyncio.to_thread(np.copyto, memory[::_PAGE], np.uint8(0))

    def is_ready_for(self, size: int) -> bool:
        return size <= len(self._free)

    def take(self, size: int) -> memoryview:
        """A mapping of its own is the taker's to keep, so a state can stay where it has landed."""
        if not self.is_ready_for(size):
            return memoryview(mapping(size) if size >= LARGE_BYTES else bytearray(size))
        taken, self._free = self._free[:size], self._free[size + -size % _ALIGNMENT :]
        return taken.data

    def clear(self) -> None:
        self._free, self.arrived, self.downloaded = np.empty(0, np.uint8), {}, {}
