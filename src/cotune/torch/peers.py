"""Lets a signal to one rank of a trainer reach all of them, wherever they are.

A save needs every rank's thread. One that has had no signal would stay in its evaluation or its
hook, and there wait in the process group for the rank that has stopped to save.
"""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from threading import Event, Thread, current_thread, main_thread
from typing import Any
from uuid import uuid4

import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_default_store

_LISTEN_S = 0.5
# The store may live in the process that is leaving.
_TELL_S = 2.0
# A wait for the process group is lengthened by this share of itself, within these bounds.
_LOOK_SHARE, _LOOK_S = 0.05, (0.00005, 0.02)


class Peers:
    """Make it on all ranks together. They listen through the process group's store."""

    def __init__(self) -> None:
        self._store, self._workers = _get_default_store(), dist.get_world_size()
        names = [f"cotune-signal-{uuid4()}"]  # A store may outlive a launch.
        dist.broadcast_object_list(names)
        self._key, self._heard_key = names[0], f"{names[0]} heard"
        self._signal, self._done = 0, Event()
        self._thread = Thread(target=self._listen, name="cotune-signals", daemon=True)
        self._thread.start()

    def tell(self, number: int) -> None:
        """Safe in a handler."""
        self._signal = number

    def close(self) -> None:
        """Returns once all have heard of this rank's signal, if it has had one."""
        if self._done.is_set():
            return
        self._done.set()
        self._thread.join(_TELL_S)
        deadline = time.monotonic() + _TELL_S
        with suppress(RuntimeError):  # The store has gone with its rank.
            while self._signal and time.monotonic() < deadline:
                if self._store.add(self._heard_key, 0) >= self._workers:
                    return
                time.sleep(_LISTEN_S / 5)

    def _listen(self) -> None:
        with suppress(RuntimeError):
            while True:
                is_done = self._done.wait(_LISTEN_S)
                if is_done and not self._signal:
                    return
                if self._signal or self._store.check([self._key]):
                    break
            number = int(self._store.compare_set(self._key, "", str(self._signal)))
            self._store.add(self._heard_key, 1)
            if not self._signal:
                os.kill(os.getpid(), number)


@contextmanager
def interruptible_collectives() -> Iterator[None]:
    """Python runs no handler while its main thread waits in gloo, so in here that waits outside."""
    stock = vars(dist.Work)["wait"]

    def wait(work: Any, *timeout: Any, **options: Any) -> Any:
        if not (timeout or options) and current_thread() is main_thread():
            _watch(work)
        return stock.__get__(work)(*timeout, **options)

    dist.Work.wait = wait  # type: ignore[method-assign,assignment]
    try:
        yield
    finally:
        dist.Work.wait = stock  # type: ignore[method-assign]


def _watch(work: Any) -> None:
    try:
        future = work.get_future()
    except RuntimeError:  # A send or a receive, which goes on only inside `wait`.
        return
    began, (least, most) = time.monotonic(), _LOOK_S
    while not future.done():
        time.sleep(min(most, max(least, _LOOK_SHARE * (time.monotonic() - began))))
