"""The threads on which a worker codes, and makes its other passes over a whole gradient."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import TypeVar

Item = TypeVar("Item")
Returned = TypeVar("Returned")

# Work on fewer values takes less time than handing it to another thread.
LEAST_HANDED_OVER = 1 << 16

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


@cache
def _threads(count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(count, "cotune-coder")


os.register_at_fork(after_in_child=_threads.cache_clear)
