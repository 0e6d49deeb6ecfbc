"""Finds which workers of a pod share memory.

Host names and boot ids prove nothing: containers share them, and so do cloned machines. So each
worker keeps a number in a segment, and copies the oldest one that it can read from the others'.
Workers with equal numbers have thus read each other's memory. A worker advertises its segment in
the name of an abstract Unix socket, which accepts no connection and ends with the process.
"""

import contextlib
import logging
import os
import re
import secrets
import socket
import time
import weakref
from pathlib import Path

import numpy as np

from cotune.core.tickets import derive_key
from cotune.transport.segments import Handle, Segment

_log = logging.getLogger(__name__)
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


class MachineFinder:
    """Only workers with the same job key, pod and `name` can share a machine.

    `size` is the largest segment that the worker will need.
    """

    def __init__(self, key: bytes, pod: int, name: str, size: int) -> None:
        self._prefix = derive_key(key, f"machine {name} of pod {pod}").hex()[:24]
        self._own: Segment | None = None
        self._advert = socket.socket(socket.AF_UNIX)
        _sockets.add(self._advert)
        self._has_warned = False
        try:
            self._own = self._advertise(size)
        except OSError as error:
            self._warn(error)

    def find(self) -> int:
        """A number that is equal on workers that share memory; 0 if this one cannot."""
        if self._own is None:
            return 0
        own = self._own.bytes.view(np.int64)
        for name, pid, descriptor in self._advertised():
            try:
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    theirs = Segment.open(Handle(int(pid), int(descriptor), name))
                    own[:] = min(own.tolist(), theirs.bytes.view(np.int64).tolist())
            except OSError as error:
                self._warn(error)
        return int(own[1])

    def has_company(self) -> bool:
        return self._own is not None and len(self._advertised()) > 1

    def _advertised(self) -> list[tuple[str, str, str]]:
        return re.findall(rf"@(cotune-{self._prefix}\w+)-(\d+)-(\d+)", _adverts())

    def close(self) -> None:
        self._advert.close()
        self._own = None

    def _advertise(self, size: int) -> Segment:
        _adverts()
        trial = Segment.create(size)
        Segment.open(trial.handle)
        if os.stat("/proc/self/fd").st_uid != os.geteuid():
            raise PermissionError("the process is not dumpable, so no other may open its memory")
        own = Segment.create(16, self._prefix)
        own.bytes.view(np.int64)[:] = time.monotonic_ns(), 1 + secrets.randbits(62)
        pid, descriptor, name = own.handle
        self._advert.bind(f"\0{name}-{pid}-{descriptor}")
        return own

    def _warn(self, error: OSError) -> None:
        if not self._has_warned:
            self._has_warned = True
            _log.warning("this machine's workers cannot share memory, and use sockets: %s", error)


def _adverts() -> str:
    return Path("/proc/thread-self/net/unix").read_text("latin-1")


def _close_inherited() -> None:
    for each in _sockets:
        each.close()


os.register_at_fork(after_in_child=_close_inherited)
