"""How a script has left its loop."""

import dis
import inspect
import sys
from collections.abc import Iterator
from types import CodeType, FrameType

_EXITS = "exit", "quit", "SystemExit"
# By these a `break`, a `return` or the end of a slice drops the iterator.
_ENDS = "POP_TOP", "POP_ITER", "FOR_ITER"


def loops_code() -> CodeType | None:
    """Call it as the script asks for a step."""
    frames = list(_frames())
    return frames[-1].f_code if frames else None


def is_by_error(loop: CodeType | None) -> bool:
    """Call it as the loop's generator is closed, or the interpreter exits. False if unsure.

    Python tells a generator nothing of an exception that has ended the loop over it. But the loop's
    frame is then still at the instruction that raised.
    """
    if sys.exception() is None:  # The interpreter notes an error that nothing has caught.
        return hasattr(sys, "last_value")
    frames = list(_frames())
    return bool(frames) and frames[-1].f_code is loop and not any(map(_is_leaving, frames))


def _frames() -> Iterator[FrameType]:
    """Up to the script's. A progress bar may pass the steps on."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if not frame.f_globals.get("__name__", "").startswith(("cotune.", "contextlib")):
            yield frame
            if not frame.f_code.co_flags & inspect.CO_GENERATOR:
                return


def _is_leaving(frame: FrameType) -> bool:
    code = list(dis.get_instructions(frame.f_code))
    now = [each for each in code if each.offset <= frame.f_lasti][-1]
    if not (now.positions and ("CALL" in now.opname or now.opname == "RAISE_VARARGS")):
        return now.opname in _ENDS
    line = (it for it in code if it.positions and it.positions.lineno == now.positions.lineno)
    return any(it.opcode in dis.hasname and it.argval in _EXITS for it in line)
