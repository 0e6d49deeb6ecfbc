"""Holds signals back for a job that runs off the main thread, where Python sets no handler."""

import logging
import os
import signal
import threading
import time
from collections.abc import Callable, Sequence
from functools import cache
from typing import ClassVar

try:
    from cotune.torch.engines._diversion import divert, restore

    _IS_BUILT = True
except ImportError:
    _IS_BUILT = False

# A signal that has been passed on has so long to reach the main thread.
_DELIVERY_S = 0.5

_log = logging.getLogger(__name__)


class Diversion:
    """`on_signal` runs on a thread of its own."""

    _armed: ClassVar["Diversion | None"] = None

    def __init__(self, numbers: Sequence[int], on_signal: Callable[[int], None]) -> None:
        self._numbers, self._on_signal = numbers if _IS_BUILT else (), on_signal
        self._passed_on_at, self._lock = -_DELIVERY_S, threading.RLock()
        if not _IS_BUILT:
            _log.warning(
                "a signal will not save this job, as it runs off the main thread, and cotune was "
                "installed with no C compiler"
            )

    def arm(self) -> None:
        with self._lock:
            if time.monotonic() >= self._passed_on_at + _DELIVERY_S:
                Diversion._armed = self
                for number in self._numbers:
                    divert(number, _pipe(os.getpid()))

    def disarm(self) -> None:
        if Diversion._armed is self:
            for number in self._numbers:
                restore(number)
            Diversion._armed = None

    def pass_on(self, number: int) -> None:
        """To the main thread, which a handler must wake. With none, this does not return."""
        with self._lock:
            self.disarm()
            self._passed_on_at = time.monotonic()
            is_handled = callable(signal.getsignal(number))
            thread = threading.main_thread() if is_handled else threading.current_thread()
            signal.pthread_kill(thread.ident or 0, number)


@cache
def _pipe(pid: int) -> int:
    """It lasts as long as that process, as a handler may be about to write to it at any time."""
    reading, writing = os.pipe()
    os.set_blocking(writing, False)

    def listen() -> None:
        while numbers := os.read(reading, 1):
            if armed := Diversion._armed:
                armed._on_signal(numbers[0])
            else:  # It came just before the handlers were given back.
                os.kill(pid, numbers[0])

    threading.Thread(target=listen, name="cotune-diversion", daemon=True).start()
    return writing
