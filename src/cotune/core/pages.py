"""Memory in huge pages, if there are any. They cost less to touch, and to give to a disk."""

import contextlib
import mmap

HUGE_PAGE_BYTES = 2 << 20
# For a pass over a whole state that training waits for. One core has a part of memory's speed.
PASS_THREADS = 8


def mapping(size: int, *advice: str) -> mmap.mmap:
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    for name in ("MADV_HUGEPAGE", *advice):
        with contextlib.suppress(AttributeError, OSError):
            memory.madvise(getattr(mmap, name))
    return memory
