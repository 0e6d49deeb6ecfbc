"""How a script has left its loop."""

import dis
import inspect


def is_by_break() -> bool:
    """Call it as the loop's generator is closed. False if it cannot tell.

    Python tells a generator nothing of an exception that has ended the loop over it. But a `break`
    or a `return` drops the iterator by an instruction of its own, which cannot raise.
    """
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if dis.opname[frame.f_code.co_code[frame.f_lasti]] in ("POP_TOP", "POP_ITER"):
            return True
        is_ours = frame.f_globals.get("__name__", "").startswith(("cotune.", "contextlib"))
        # A progress bar may pass the steps on.
        if not (is_ours or frame.f_code.co_flags & inspect.CO_GENERATOR):
            break
    return False
