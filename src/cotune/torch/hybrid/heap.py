"""Gives the heap's free space back to the system, to make room for the job's own arrays.

FSDP2's aligned buffers fragment glibc's heap, until half of it is free. Stock's gradients lie in
that space, and the job's cannot. journal/sharded-pods.md has what this gains and costs.
"""

import ctypes
import mmap
from pathlib import Path

_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


class Heap:
    def __init__(self, slack_bytes: int) -> None:
        self._slack, self._needed = slack_bytes, 0

    def trim_if_grown(self) -> None:
        """Once a step. What the step after a trim leaves resident is taken to be needed."""
        if _trim:
            resident = int(Path("/proc/self/statm").read_bytes().split()[1]) * mmap.PAGESIZE
            self._needed = self._needed or resident
            if resident > self._needed + self._slack:
                _trim(ctypes.c_size_t(0))
                self._needed = 0
