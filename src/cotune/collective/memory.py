"""Memory for payloads and gradients."""

import contextlib
import ctypes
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
# Sizes change with the bits and the kind of step, so memory is kept for only so many rounds.
_MOST_IDLE_ROUNDS = 3


class Pool:
    """Small pages cost more to fault in than to fill, so they are reused."""

    def __init__(self) -> None:
        # By size, oldest first, with the round in which each came back.
        self._free: dict[int, list[tuple[int, NDArray[np.uint8]]]] = defaultdict(list)
        self._round = 0

    def take(self, size: int) -> memoryview:
        """It returns to the pool by itself, once nothing refers to it."""
        if size < _LEAST_POOLED_BYTES:
            return np.empty(size, np.uint8).data
        unit = 1 << size.bit_length() - 1 - _SIZE_BITS
        room = size + -size % unit
        free = self._free[room]
        memory = free.pop()[1] if free else np.empty(room, np.uint8)
        loan = memory[:size]
        weakref.finalize(loan, lambda: free.append((self._round, memory)))
        return loan.data

    def end_round(self) -> None:
        """While no other thread takes any."""
        self._round, size = self._round + 1, 0
        for room, free in self._free.items():
            while free and free[0][0] < self._round - _MOST_IDLE_ROUNDS:
                del free[0]
                size += room
        _return_to_system(size)

    def clear(self) -> None:
        size = sum(room * len(free) for room, free in self._free.items())
        for free in self._free.values():  # A loan that is still out refers to its list.
            free.clear()
        self._free.clear()
        _return_to_system(size)


def _return_to_system(freed_bytes: int) -> None:
    """glibc would keep them in its heap."""
    if freed_bytes >= _LEAST_RELEASED_BYTES:
        getattr(ctypes.CDLL(None), "malloc_trim", int)(0)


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
