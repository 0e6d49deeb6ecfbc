"""SIGTERM on any rank ends `fit` on all of them, once the job is saved.

The stock handler broadcasts, for a loop that listens before every batch. Here ranks listen through
the process group's store, beside the steps.
"""

import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from threading import Event, Thread, current_thread, main_thread
from typing import Any
from uuid import uuid4

from lightning.pytorch.trainer.connectors.signal_connector import _SignalConnector
from lightning.pytorch.utilities.exceptions import SIGTERMException
from torch.distributed.distributed_c10d import _get_default_store

_LISTEN_S = 0.5
# The store may live in the process that is leaving.
_TELL_S = 2.0


class Signals(_SignalConnector):
    def _sigterm_notifier_fn(self, signum: Any, _: Any) -> None:
        if not self.received_sigterm and (launcher := self.trainer.strategy.launcher):
            launcher.kill(signum)
        self.received_sigterm = True

    @contextmanager
    def ending_all(self, is_waiting: Callable[[], bool]) -> Iterator[None]:
        """A rank that `is_waiting` leaves at once, as the others may never come."""
        stock = signal.getsignal(signal.SIGTERM)
        if current_thread() is not main_thread() or not callable(stock):
            yield
            return
        others = _Others(self.trainer) if self.trainer.world_size > 1 else None

        def handle(number: int, frame: Any) -> None:
            if others:
                others.tell()
            stock(number, frame)
            if is_waiting():
                raise SIGTERMException

        signal.signal(signal.SIGTERM, handle)
        try:
            yield
        finally:
            if others:
                others.stop_listening()
            if signal.getsignal(signal.SIGTERM) is handle:
                signal.signal(signal.SIGTERM, stock)


class _Others:
    def __init__(self, trainer: Any) -> None:
        self._store, self._workers = _get_default_store(), trainer.world_size
        # A store may outlive a launch.
        self._key = trainer.strategy.broadcast(f"cotune-sigterm-{uuid4()}")
        self._has_heard, self._done = False, Event()
        self._thread = Thread(target=self._listen, name="cotune-sigterm", daemon=True)
        self._thread.start()

    def tell(self) -> None:
        self.stop_listening()
        deadline = time.monotonic() + _TELL_S
        with suppress(RuntimeError):  # The store has gone with its rank.
            heard = self._store.add(self._key, int(not self._has_heard))
            self._has_heard = True
            while heard < self._workers and time.monotonic() < deadline:
                time.sleep(_LISTEN_S / 5)
                heard = self._store.add(self._key, 0)

    def stop_listening(self) -> None:
        self._done.set()
        self._thread.join(_TELL_S)

    def _listen(self) -> None:
        with suppress(RuntimeError):
            while not self._done.wait(_LISTEN_S):
                if self._store.check([self._key]):
                    self._has_heard = True
                    self._store.add(self._key, 1)
                    return os.kill(os.getpid(), signal.SIGTERM)
