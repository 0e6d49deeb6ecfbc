"""Memory in huge pages, if there are any. They cost less to touch, and to give to a disk."""

import contextlib
import mmap

HUGE_PAGE_BYTES = 2 << 20


def mapping(size: int, *advice: str) -> mmap.mmap:
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    for name in ("MADV_HUGEPAGE", *advice):
        with contextlib.suppress(AttributeError, OSError):
            memory.madvise(getattr(mmap, name))
    return memory
