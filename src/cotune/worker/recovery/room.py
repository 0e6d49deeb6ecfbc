"""Memory for a state that is about to arrive."""

import asyncio

import numpy as np

from cotune.core.pages import mapping

LARGE_BYTES = 1 << 20

_ALIGNMENT, _PAGE = 64, 4096


class Room:
    """A page's first use costs several times more than receiving it, above all in a virtual
    machine. So a replacement pays for that before it joins, while the others still train."""

    def __init__(self) -> None:
        self._free = np.empty(0, np.uint8)

    async def prepare(self, size: int) -> None:
        if len(self._free) < size:
            self._free = memory = np.empty(size, np.uint8)
            await asyncio.to_thread(np.copyto, memory[::_PAGE], np.uint8(0))

    def take(self, size: int) -> memoryview:
        """A mapping of its own is the taker's to keep, so a state can stay where it has landed."""
        if size > len(self._free):
            return memoryview(mapping(size) if size >= LARGE_BYTES else bytearray(size))
        taken, self._free = self._free[:size], self._free[size + -size % _ALIGNMENT :]
        return taken.data

    def clear(self) -> None:
        self._free = np.empty(0, np.uint8)
