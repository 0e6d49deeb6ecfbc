"""Runs the rest of the script's loop in a copy of the process, whose errors and output go nowhere.

Only so can a script be given a batch that it may not survive: an error in the body of its loop
never reaches the job.
"""

import os
import resource
import signal
import sys
from types import FrameType
from typing import Any, NoReturn

from cotune.torch import containment

FAILED = 1


def fork(patience_s: float) -> int | None:
    """Waits for the copy's exit code. In the copy it returns None, and `leave` must follow."""
    try:
        if copy := containment.fork():
            return copy.wait()
    except containment.NoCopy:
        return FAILED
    _leave_at_any_error()
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.setitimer(signal.ITIMER_REAL, patience_s)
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
