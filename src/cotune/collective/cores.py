"""The threads on which a worker codes, and makes its other passes over a whole gradient."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import TypeVar

from xxhash import xxh3_64, xxh3_64_intdigest

Item = TypeVar("Item")
Returned = TypeVar("Returned")

# Work on fewer values takes less time than handing it to another thread.
LEAST_HANDED_OVER = 1 << 16
_HASHED_AT_ONCE = 1 << 23

_count = 1


def use(count: int) -> None:
    """Each thread makes its own matrix products, so numpy's BLAS is left with no threads to spin
    on the cores that the backward pass needs. A BLAS that PyTorch shares is left alone.
    """
    global _count
    _count = count
    if os.environ.get("OPENBLAS_NUM_THREADS") != "1":
        from threadpoolctl import ThreadpoolController

        ThreadpoolController().select(prefix="libscipy_openblas").limit(limits=1)


def threads() -> ThreadPoolExecutor:
    return _threads(_count)


def each(call: Callable[[Item], Returned], items: Iterable[Item]) -> list[Returned]:
    """In the order of `items`, so that the number of cores never shows in a result."""
    items = list(items)
    return list((threads().map if _count > 1 and len(items) > 1 else map)(call, items))


def digest(buffers: Iterable[memoryview]) -> int:
    """A 64-bit hash of these bytes."""
    batches: list[list[memoryview]] = [[]]
    size = 0
    for buffer in buffers:
        for start in range(0, len(buffer), _HASHED_AT_ONCE):
            if size >= _HASHED_AT_ONCE:
                batches.append([])
                size = 0
            batches[-1].append(buffer[start : start + _HASHED_AT_ONCE])
            size += len(batches[-1][-1])
    return xxh3_64_intdigest(b"".join(each(_hash, batches)))


def _hash(buffers: list[memoryview]) -> bytes:
    hasher = xxh3_64()
    for buffer in buffers:
        hasher.update(buffer)
    return hasher.digest()


@cache
def _threads(count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(count, "cotune-coder")


os.register_at_fork(after_in_child=_threads.cache_clear)
