"""Runs the rest of the script's loop in a copy of the process, whose errors and output go nowhere.

Only so can a script be given a batch that it may not survive: an error in the body of its loop
never reaches the job.
"""

import ctypes
import fcntl
import mmap
import os
import resource
import signal
import sys
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import Any, NoReturn

import torch

FAILED = 1
_OMP_PAUSE_SOFT = 1
# Python's audit events for what reaches beyond the process.
_OUTWARD = "os.", "shutil.", "subprocess.", "socket.connect", "socket.send"
_ONLY_LOOKS = {"os.listdir", "os.scandir", "os.walk", "os.fwalk", "os.getxattr", "os.putenv"}


def fork(patience_s: float) -> int | None:
    """Waits for the copy's exit code. In the copy it returns None, and `leave` must follow."""
    # A copy would wait forever for OpenMP's threads, unless they have been ended.
    pause = getattr(ctypes.CDLL(None), "omp_pause_resource_all", None)
    has_paused = pause and pause(_OMP_PAUSE_SOFT) == 0
    try:
        if copy := os.fork():
            return os.waitstatus_to_exitcode(os.waitpid(copy, 0)[1])
    except OSError:
        return FAILED
    _leave_at_any_error()
    for number in signal.valid_signals():
        if callable(signal.getsignal(number)) or number == signal.SIGALRM:
            signal.signal(number, signal.SIG_DFL)
    signal.setitimer(signal.ITIMER_REAL, patience_s)
    with suppress(OSError):  # If memory runs out, the copy is the one to go.
        Path("/proc/self/oom_score_adj").write_text("1000")
    _detach_files()
    _protect_shared_memory()
    sys.dont_write_bytecode = True
    sys.addaudithook(_leave_before_any_change)
    if not has_paused:
        torch.set_num_threads(1)
    return None


def open_nothing_more() -> None:
    """In the copy: no file, and no connection."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))


def leave(code: int) -> NoReturn:
    os._exit(code)


def _leave_at_any_error() -> None:
    """Before it reaches any handler of the calls under way, which might clean up or save."""

    def watch(_: FrameType, event: str, details: Any) -> Any:
        if event == "exception" and details[0] is not StopIteration:
            leave(FAILED)
        return watch

    sys.settrace(lambda *_: None)
    frame: FrameType | None = sys._getframe(2)
    while frame:
        frame.f_trace, frame.f_trace_lines, frame = watch, False, frame.f_back


def _leave_before_any_change(event: str, arguments: tuple[Any, ...]) -> None:
    """Renaming or deleting a file needs no descriptor."""
    writes = event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT)
    if writes or (event.startswith(_OUTWARD) and event not in _ONLY_LOOKS):
        leave(FAILED)


def _protect_shared_memory() -> None:
    """A write to a mapped file, or to what other processes see, then ends the copy."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        span, rights, *_ = line.split()
        if rights == "rw-s":
            start, stop = (int(each, 16) for each in span.split("-"))
            place, length = ctypes.c_void_p(start), ctypes.c_size_t(stop - start)
            ctypes.CDLL(None).mprotect(place, length, mmap.PROT_READ)


def _detach_files() -> None:
    """One that is only read gets a position of its own. All else leads nowhere."""
    paths, nowhere = list(Path("/proc/self/fd").iterdir()), os.open(os.devnull, os.O_RDWR)
    for path in filter(Path.exists, paths):
        number = int(path.name)
        if path.is_file() and fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
            own = os.open(path, os.O_RDONLY)
            os.lseek(own, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
            os.dup2(own, number)
            os.close(own)
        else:
            os.dup2(nowhere, number)
