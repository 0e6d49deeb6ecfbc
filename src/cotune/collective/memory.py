"""Memory for payloads and gradients."""

import contextlib
import mmap
import weakref
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from cotune.core.gradients import Floats

# The allocator itself reuses anything smaller.
_LEAST_POOLED_BYTES = 1 << 17
# Payloads vary in size, so memory comes in 2 ** _SIZE_BITS sizes to an octave, and no more.
_SIZE_BITS = 2
# Less is nothing beside PyTorch itself.
_LEAST_RELEASED_BYTES = 1 << 25


class Pool:
    """Small pages cost more to fault in than to fill, so they are reused."""

    def __init__(self) -> None:
        self._free: dict[int, list[NDArray[np.uint8]]] = defaultdict(list)

    def take(self, size: int) -> memoryview:
        """It returns to the pool by itself, once nothing refers to it."""
        if size < _LEAST_POOLED_BYTES:
            return np.empty(size, np.uint8).data
        unit = 1 << size.bit_length() - 1 - _SIZE_BITS
        room = size + -size % unit
        free = self._free[room]
        memory = free.pop() if free else np.empty(room, np.uint8)
        loan = memory[:size]
        weakref.finalize(loan, free.append, memory)
        return loan.data

    def clear(self) -> None:
        self._free.clear()


class Scratch:
    """An array of zeros, which takes no memory from `release` until it is next written."""

    def __init__(self, count: int) -> None:
        self._pages = mmap.mmap(-1, max(1, 4 * count), mmap.MAP_PRIVATE)
        with contextlib.suppress(AttributeError, OSError):
            self._pages.madvise(mmap.MADV_HUGEPAGE)
        self.values: Floats = np.frombuffer(self._pages, np.float32, count)
        self.is_large = len(self._pages) >= _LEAST_RELEASED_BYTES

    def release(self) -> None:
        """The values may then be anything."""
        if self.is_large:
            self._pages.madvise(mmap.MADV_DONTNEED)
