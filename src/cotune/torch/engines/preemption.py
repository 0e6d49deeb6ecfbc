"""Holds back a signal that ends the process until the job is saved, and then lets it do so.

The handler only notes the signal, and later passes it on. The worker's thread does the saving.
"""

import contextlib
import ctypes
import inspect
import logging
import operator
import os
import select
import signal
import socket
import struct
import threading
import time
from _signal import getsignal  # type: ignore[import-not-found]
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any
from weakref import WeakSet

import torch

from cotune.torch.engines.diversion import Diversion

# torchrun passes on all of these.
SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT
_ALL_SIGNALS = tuple(map(int, signal.valid_signals()))
# Once the job is saved, the script has this long to come back, before the signal finds it.
_REMIND_S = 0.5
# A handler that has not run after so long waits for native code.
_UNHEARD_S = 0.1
# Ctrl-C again after this long is the user's, and not a launcher passing the first one on.
_IMPATIENT_S = 1.0
# Of the grace. It comes before the save would do without a busy script, as that saves less.
_STUCK_SHARE = 0.4
_SENDER = struct.Struct("3i")

_armed: "WeakSet[Preemption]" = WeakSet()
_fork = threading.local()
_log = logging.getLogger(__name__)


class LeftStep(SystemExit):
    """Takes a script out of a step that will not end in time, so that the one before is saved."""


class _Listener:
    """Python runs no handler while its main thread is in native code, but writes to this socket."""

    def __init__(self, on_signal: Callable[[int], None]) -> None:
        self._on_signal, self._pid = on_signal, os.getpid()
        self._ear, self._mouth = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._ear.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)  # A fork writes there too.
        self._is_closed = False
        if (theirs := signal.set_wakeup_fd(self._mouth.fileno(), warn_on_full_buffer=False)) >= 0:
            signal.set_wakeup_fd(theirs)  # An event loop needs it.
        threading.Thread(target=self._listen, name="cotune-listener", daemon=True).start()

    def drain(self) -> list[int]:
        """The signals that this process has got since the last call."""
        numbers = []
        with contextlib.suppress(OSError):
            while os.getpid() == self._pid:
                number, notes, *_ = self._ear.recvmsg(1, socket.CMSG_SPACE(_SENDER.size))
                numbers += [number[0] for *_, it in notes if _SENDER.unpack(it)[0] == self._pid]
        return numbers

    def close(self) -> None:
        if (theirs := signal.set_wakeup_fd(-1)) != self._mouth.fileno():
            signal.set_wakeup_fd(theirs)
        self._is_closed = True
        with contextlib.suppress(OSError):
            self._mouth.send(b"\0")

    def _listen(self) -> None:
        (waiting := select.poll()).register(self._ear, select.POLLIN)
        with self._ear, self._mouth:
            while waiting.poll() and not self._is_closed:
                time.sleep(_UNHEARD_S)
                for number in () if self._is_closed else self.drain():
                    self._on_signal(number)


class Preemption:
    """`on_signal` and `on_deadline` run on any thread. `on_due` runs in the handler, now and then.

    If the signal would end a script that `is_stuck` late in the grace, the handler raises there.
    `when_safe` makes a call that may raise, as soon as the main thread can bear it.
    """

    def __init__(
        self,
        grace_s: float,
        on_signal: Callable[[], None],
        on_due: Callable[[], None],
        on_deadline: Callable[[], None],
        when_safe: Callable[[Callable[[], None]], None] = operator.call,
        is_stuck: Callable[[], bool] = bool,
    ) -> None:
        # In a compiled function, Dynamo would trace the handler.
        self._handle = torch.compiler.disable(self._hear)  # type: ignore[no-untyped-call]
        self._grace_s, self._on_signal = grace_s, on_signal
        self._on_due, self._on_deadline, self._is_stuck = on_due, on_deadline, is_stuck
        self._when_safe, self._pid = when_safe, os.getpid()
        self._hear_children: Callable[[bool], None] | None = None
        self._hold: object = None
        self._main = threading.main_thread().ident
        # As `handles_all` last found them.
        self._handlers: list[object] = []
        self._handles_all = False
        self._deafness = 0
        self._theirs: dict[int, Any] = {}
        self._listener: _Listener | None = None
        # Once the script has taken a step off the main thread.
        self._diversion: Diversion | None = None
        # The `due` of the last signal that it has passed on.
        self._passed_on: threading.Event | None = None
        self.pending: int | None = None
        # The job is saved, or waiting for that is of no more use.
        self.due = threading.Event()
        self._since, self._noting = 0.0, threading.RLock()
        # The handler has yet to run: for a reminder; for a signal that the listener has noted.
        self._reminded = self._is_unheard = self._delivering = False

    def arm(self) -> None:
        """Call it often, as a script may set its own handler at any time."""
        _armed.add(self)
        if threading.get_ident() != self._main and not self._listener:
            self._diversion = self._diversion or Diversion(SIGNALS, self._hear_diverted)
            self._diversion.arm()
        if threading.get_ident() != self._main:
            return
        if diversion := self._diversion:
            self._diversion = None
            diversion.disarm()
        for number in SIGNALS:
            handler = getsignal(number)
            if handler not in (self._handle, signal.SIG_IGN, None):
                self._theirs[number] = signal.signal(number, self._handle)
        if not self._listener and hasattr(socket, "SO_PASSCRED"):
            self._listener = _Listener(self._overhear)

    def give_back_handlers(self) -> None:
        if self._diversion:
            self._diversion.disarm()
        for number, handler in self._theirs.items():
            if signal.getsignal(number) == self._handle:
                signal.signal(number, handler)

    def disarm(self) -> None:
        if self._diversion:
            self._diversion.disarm()
        if threading.current_thread() is threading.main_thread():
            self.give_back_handlers()
            if listener := self._listener:
                self._listener = None
                listener.close()

    def handles_all(self) -> bool:
        """No other handler can run on this thread. `signal.getsignal` is 20 times as slow."""
        if threading.get_ident() != self._main:
            return True
        if (handlers := [*map(getsignal, _ALL_SIGNALS), self._hold]) != self._handlers:
            ours, self._handlers = (self._handle, self._hold), handlers
            self._handles_all = all(each in ours for each in filter(callable, handlers))
        return self._handles_all

    @contextlib.contextmanager
    def deaf_to_children(self) -> Iterator[None]:
        """PyTorch raises wherever it hears that a loader's process has died, as the same signal may
        make it. It hears afterwards, and not at all while a signal is held back.
        """
        is_main = threading.get_ident() == self._main
        if is_main:
            self._deafness += 1
            self._hold_children()
        try:
            yield
        finally:
            if is_main:
                self._deafness -= 1
                self._release_children(catches_up=True)

    def _hold_children(self) -> None:
        theirs, holding, missed = getsignal(signal.SIGCHLD), True, False
        if not callable(theirs) or theirs is self._hold:
            return
        earlier = self._hear_children

        def hold(number: int, frame: FrameType | None) -> None:
            nonlocal missed
            missed = True
            if not holding:  # A handler that was set meanwhile calls the one that it found.
                theirs(number, frame)

        def hear(catches_up: bool) -> None:
            nonlocal holding
            holding = False
            if signal.getsignal(signal.SIGCHLD) is hold:
                signal.signal(signal.SIGCHLD, theirs)
            if earlier:
                earlier(catches_up)
            if missed and catches_up:
                signal.raise_signal(signal.SIGCHLD)

        self._hold, self._hear_children = hold, hear
        signal.signal(signal.SIGCHLD, hold)

    def _release_children(self, catches_up: bool) -> None:
        if (hear := self._hear_children) and not (self._deafness or self.pending):
            self._hold = self._hear_children = None
            hear(catches_up)

    @property
    def is_fatal(self) -> bool:
        """The pending signal will end the process with no clean-up."""
        return bool(self._theirs.get(self.pending or 0) == signal.SIG_DFL)

    def deliver(self) -> None:
        with self._noting:
            number, due, self.pending, self.due = self.pending, self.due, None, threading.Event()
        due.set()
        if number is None:
            return
        if self._diversion:
            return self._pass_on_diverted(number, due)
        try:
            self._pass_on(number, None)
        finally:
            self._release_children(catches_up=False)

    def _pass_on(self, number: int, frame: FrameType | None) -> None:
        handler = self._theirs[number]
        if not callable(handler):
            signal.signal(number, handler)
            return signal.raise_signal(number)
        self._delivering = True
        try:
            handler(number, frame or inspect.currentframe())
        finally:
            self._delivering = False

    def _hear(self, number: int, frame: FrameType | None) -> None:
        if os.getpid() != self._pid:  # A loader's process.
            return None if self._delivering else self._pass_on(number, frame)
        if not self._delivering:
            self._hold_children()  # At once, as the same signal may be ending a loader's processes.
        with self._noting:
            if self._listener:
                self._listener.drain()
            reminded, is_late = self._reminded, self._is_unheard
            self._reminded = self._is_unheard = False
            if self._delivering:  # The script's handler is calling the one that it found.
                return None
            is_first = self.pending is None and not reminded
            if is_first:
                self._note(number)
        # torchrun passes a second Ctrl-C on as SIGTERM.
        is_ctrl_c, is_again = signal.SIGINT in (number, self.pending), not (is_first or is_late)
        if self.pending is None:  # A reminder that came too late.
            self._release_children(catches_up=True)
        elif reminded:
            if self.due.is_set():
                self._on_due()
            elif self._is_stuck():
                is_ctrl_c = self._theirs[number] is signal.default_int_handler
                raise KeyboardInterrupt if is_ctrl_c else LeftStep(128 + number)
        elif is_again and is_ctrl_c and time.monotonic() - self._since > _IMPATIENT_S:
            self._when_safe(self.deliver)
        return None

    def _hear_diverted(self, number: int) -> None:
        with self._noting:
            if self.pending is None:
                self._theirs[number] = getsignal(number)
                return self._note(number)
            first, due = self.pending, self.due
        if signal.SIGINT in (number, first) and time.monotonic() - self._since > _IMPATIENT_S:
            self._pass_on_diverted(first, due)
        return None

    def _pass_on_diverted(self, number: int, due: threading.Event) -> None:
        """Once for each signal, by the script's thread or else for it."""
        with self._noting:
            is_new, self._passed_on = self._passed_on is not due, due
        if is_new and self._diversion:
            self._diversion.pass_on(number)

    def _overhear(self, number: int) -> None:
        with self._noting:
            is_new = self.pending is None and not (self._reminded or self._delivering)
            if is_new and number in SIGNALS and getsignal(number) == self._handle:
                self._is_unheard = True
                self._note(number)

    def _note(self, number: int) -> None:
        self.pending, self._since, self.due = number, time.monotonic(), threading.Event()
        self._on_signal()
        threading.Thread(target=self._remind, args=(number, self.due), daemon=True).start()

    def _remind(self, number: int, due: threading.Event) -> None:
        theirs, stock = self._theirs[number], (signal.SIG_DFL, signal.default_int_handler)
        ends_script = theirs in stock or hasattr(theirs, "ends_script")
        can_raise = ends_script and not self._diversion
        if not due.wait(_STUCK_SHARE * self._grace_s) and can_raise and self._is_stuck():
            self._reminded = True
            signal.pthread_kill(self._main or 0, number)
        if not due.wait((1 - _STUCK_SHARE) * self._grace_s):
            _log.error("the job was not saved within COTUNE_GRACE, %g s", self._grace_s)
            self._on_deadline()
        while True:
            time.sleep(_REMIND_S)
            with self._noting:
                if self.due is not due:
                    return None
                if self._diversion:
                    return self._pass_on_diverted(number, due)
                if self._reminded and self._theirs[number] == signal.SIG_DFL:  # In native code.
                    ctypes.pythonapi.PyOS_setsig(number, None)
                self._reminded = True
                signal.pthread_kill(self._main or 0, number)


def _before_fork() -> None:
    _fork.mask = signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS if _armed else ())


def _after_fork(is_child: bool) -> None:
    """A handler in Python loses a signal just after a fork, or before a wait. A pool then hangs."""
    for each in [*_armed] * is_child:
        each.give_back_handlers()
    signal.pthread_sigmask(signal.SIG_SETMASK, _fork.mask)


os.register_at_fork(
    before=_before_fork,
    after_in_parent=lambda: _after_fork(False),
    after_in_child=lambda: _after_fork(True),
)
