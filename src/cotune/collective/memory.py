"""Memory for arriving payloads. Fresh pages cost more to fault in than to fill, so it is reused."""

import weakref
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

# The allocator itself reuses anything smaller.
_LEAST_POOLED_BYTES = 1 << 17
# Payloads vary in size, so memory comes in 2 ** _SIZE_BITS sizes to an octave, and no more.
_SIZE_BITS = 2


class Pool:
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
