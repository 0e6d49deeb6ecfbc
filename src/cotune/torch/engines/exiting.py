"""A last call as the interpreter exits, while its threads still work."""

import concurrent.futures.thread  # noqa: F401  Its own hook must be the earlier, to run later.
import os
import threading
import weakref
from collections.abc import Callable


def at_exit(method: Callable[[], None]) -> None:
    """`atexit` would run too late for `asyncio.to_thread`, and not in a child of `multiprocessing`.

    Another thread may go on training after the main one has ended, and so gets no such call.
    """
    held, pid = weakref.WeakMethod(method), os.getpid()

    def call() -> None:
        if os.getpid() == pid and (alive := held()):
            alive()

    if threading.current_thread() is threading.main_thread():
        threading._register_atexit(call)  # type: ignore[attr-defined]
