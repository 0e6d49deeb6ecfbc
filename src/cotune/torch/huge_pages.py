"""Moves a small job's memory into huge pages, as a kernel that is set to `always` would.

A short step runs much code once, so it waits for page tables. journal/idle-link.md has the gain.
"""

import ctypes
import mmap
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from threading import Thread

import numpy as np

_SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")
_MADV_COLLAPSE = 25
_HUGE_PAGE = 1 << 21
# By then the heap has its lasting size.
_SETTLED_STEPS = 32
# Of 2 MB each. A larger process has long steps, and would have much to copy.
_MOST_RANGES = 512
# The page is in memory, and no other process maps it: see proc_pid_pagemap(5).
_OWN = np.uint64(1 << 63 | 1 << 56)
# The rest of a range takes new memory.
_LEAST_OWN_SHARE = 7 / 8


def after_steps(steps: int) -> None:
    """Call it after each step, with the number that this process has taken."""
    if steps == _SETTLED_STEPS:
        Thread(target=collapse_heap, name="cotune-pages", daemon=True).start()


def collapse_heap() -> None:
    """No value or address changes. It needs Linux 6.1, and else does nothing."""
    with suppress(OSError):
        if "[madvise]" not in _SETTING.read_text():
            return
        starts, madvise = [*islice(_full_ranges(), _MOST_RANGES + 1)], ctypes.CDLL(None).madvise
        for start in starts if len(starts) <= _MOST_RANGES else ():
            madvise(ctypes.c_void_p(start), ctypes.c_size_t(_HUGE_PAGE), _MADV_COLLAPSE)


def _full_ranges() -> Iterator[int]:
    """Those that a forked loader shares are left out, as they would be copied."""
    pages = _HUGE_PAGE // mmap.PAGESIZE
    with open("/proc/self/pagemap", "rb", 0) as pagemap:
        for start in _anonymous_ranges():
            pagemap.seek(8 * start // mmap.PAGESIZE)
            entries = np.frombuffer(pagemap.read(8 * pages), np.uint64)
            if np.count_nonzero(entries & _OWN == _OWN) >= _LEAST_OWN_SHARE * pages:
                yield start


def _anonymous_ranges() -> Iterator[int]:
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, access, _, _, _, *name = line.split()
        if access == b"rw-p" and name in ([], [b"[heap]"]):
            start, stop = (int(it, 16) for it in span.split(b"-"))
            yield from range(start + -start % _HUGE_PAGE, stop - _HUGE_PAGE + 1, _HUGE_PAGE)
