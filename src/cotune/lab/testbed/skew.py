"""A wall clock that the run can set wrong, for one of its Python processes.

Linux has no namespace for the wall clock, so the process's own `time.time` is replaced. As a
program: `python -m cotune.lab.testbed.skew OFFSET_FILE MODULE [ARGUMENT...]`.
"""

import mmap
import runpy
import struct
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from cotune.history.events import Event
from cotune.history.files import HistoryWriter

_OFFSET = struct.Struct("d")


def set_offset(path: Path, seconds: float) -> None:
    path.touch()
    with path.open("r+b") as file:
        file.write(_OFFSET.pack(seconds))


def follow_offset(path: Path) -> None:
    with path.open("rb") as file:
        offset = memoryview(mmap.mmap(file.fileno(), _OFFSET.size, prot=mmap.PROT_READ)).cast("d")
    true_time, write_all = time.time, HistoryWriter.write_all

    # The check compares times from different processes, so the history keeps true time.
    def write_in_true_time(self: HistoryWriter, events: Iterable[Event]) -> None:
        write_all(self, [replace(event, at=true_time()) for event in events])

    time.time = lambda: true_time() + offset[0]
    time.time_ns = lambda: int(time.time() * 1e9)
    HistoryWriter.write_all = write_in_true_time  # type: ignore[method-assign]


if __name__ == "__main__":
    follow_offset(Path(sys.argv[1]))
    sys.argv = sys.argv[2:]
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
