"""Answers probes at a listener while one long call holds the interpreter's lock.

A native thread takes the callers that Python leaves waiting, and passes back all but the probes.
A paused process stops that thread too.
"""

import contextlib
import os
import socket
import weakref

try:
    from cotune.transport._standin import join, note_turn, set_answer, start

    IS_BUILT = True
except ImportError:
    IS_BUILT = False

# What it says to a probe. Python says nothing.
BUSY, STALLED = b"b", b"s"


def may_be_busy(is_so: bool) -> None:
    """Whether this process is now at work that may take any time."""
    if IS_BUILT:
        set_answer(BUSY if is_so else STALLED)


class StandIn:
    """Close it before the listener."""

    def __init__(self, listener: socket.socket) -> None:
        self._listener = listener
        # The first is readable while it holds callers.
        self.ends = ours, theirs = socket.socketpair()
        ours.setblocking(False)
        handle = start(listener.fileno(), theirs.fileno())
        self.close = weakref.finalize(self, _stop, os.getpid(), handle, self.ends, listener)

    def accept(self) -> socket.socket:
        """As the listener's own, but first those that have been passed back."""
        note_turn()
        with contextlib.suppress(BlockingIOError):
            # If it had no descriptor to spare, that caller is lost.
            for descriptor in socket.recv_fds(self.ends[0], 1, 1)[1]:
                os.set_inheritable(descriptor, False)
                return socket.socket(fileno=descriptor)
        return self._listener.accept()[0]


def _stop(pid: int, handle: int, ends: tuple[socket.socket, ...], _listener: object) -> None:
    if os.getpid() == pid:  # A fork has no such thread.
        ends[0].shutdown(socket.SHUT_RDWR)
        join(handle)
        for end in ends:
            end.close()
