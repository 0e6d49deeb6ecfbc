"""How a script has left its loop."""

import dis
import inspect
import sys
from types import FrameType

_EXITS = "exit", "quit", "SystemExit"


def is_on_purpose() -> bool:
    """Call it as the loop's generator is closed, or the interpreter exits. False if unsure.

    Python tells a generator nothing of an exception that has ended the loop over it. But a `break`
    or a `return` drops the iterator by an instruction of its own, and an exit is known by its name.
    """
    if sys.exception() is None:  # The interpreter notes an error that nothing has caught.
        return not hasattr(sys, "last_value")
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if _is_leaving(frame):
            return True
        is_ours = frame.f_globals.get("__name__", "").startswith(("cotune.", "contextlib"))
        # A progress bar may pass the steps on.
        if not (is_ours or frame.f_code.co_flags & inspect.CO_GENERATOR):
            break
    return False


def _is_leaving(frame: FrameType) -> bool:
    code = list(dis.get_instructions(frame.f_code))
    now = [each for each in code if each.offset <= frame.f_lasti][-1]
    if now.opname in ("POP_TOP", "POP_ITER"):
        return True
    if not (now.positions and ("CALL" in now.opname or now.opname == "RAISE_VARARGS")):
        return False
    line = (it for it in code if it.positions and it.positions.lineno == now.positions.lineno)
    return any(it.opcode in dis.hasname and it.argval in _EXITS for it in line)
