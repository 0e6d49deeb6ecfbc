"""Holds back a signal that ends the process until the job is saved, and then lets it do so."""

import contextlib
import inspect
import logging
import operator
import os
import signal
import threading
import time
from _signal import getsignal  # type: ignore[import-not-found]
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

import torch
from torch._functorch.pyfunctorch import temporarily_clear_interpreter_stack
from torch.utils._python_dispatch import _disable_current_modes

# torchrun passes on all of these.
SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT
# It interrupts a script that has had no signal. By default it is ignored.
_NUDGE = signal.SIGURG
_ALL_SIGNALS = tuple(map(int, signal.valid_signals()))
# A script that has stayed away from the job for this long is interrupted where it is.
_PATIENCE_S = 3.0
# If it may not be done with its step, it has this share of the grace to come back.
_PATIENT_SHARE = 0.5
_REMIND_S = 0.5
# For a rank to stash its own part.
_LAST_S = 2.0
# Ctrl-C again after this long is the user's, and not a launcher passing the first one on.
_IMPATIENT_S = 1.0

_log = logging.getLogger(__name__)


@contextlib.contextmanager
def without_scripts_modes() -> Iterator[None]:
    """Under them a save would make fake tensors, or ones that no later step could update."""
    plain = torch.autocast("cpu", enabled=False)
    untransformed = temporarily_clear_interpreter_stack()  # Of `torch.func.grad` and its kin.
    with untransformed, _disable_current_modes(), torch.inference_mode(False), plain:
        yield


class Preemption:
    """`on_signal`, and `on_overdue` from time to time, run in the handler on the main thread.

    `when_safe` makes a call that may raise, as soon as that thread can bear it. `on_nudge` runs
    in a handler too, after a `nudge`.
    """

    def __init__(
        self,
        grace_s: float,
        on_signal: Callable[[], None],
        on_overdue: Callable[[], None],
        on_deadline: Callable[[], None],
        when_safe: Callable[[Callable[[], None]], None] = operator.call,
        on_nudge: Callable[[], object] = bool,
    ) -> None:
        self._on_nudge = on_nudge
        # In a compiled function, Dynamo would trace the handler, and so the whole save.
        self._handle = torch.compiler.disable(self._hear)  # type: ignore[no-untyped-call]
        self._grace_s, self._on_signal = grace_s, on_signal
        self._on_overdue, self._on_deadline = on_overdue, on_deadline
        self._when_safe, self._pid = when_safe, os.getpid()
        self._hear_children: Callable[[bool], None] | None = None
        self._hold: object = None
        self._main = threading.main_thread().ident
        # As `handles_all` last found them.
        self._handlers: list[object] = []
        self._handles_all = False
        self._deafness = 0
        self._theirs: dict[int, Any] = {}
        self.pending: int | None = None
        self._since = 0.0
        self._reminded = self._delivering = False

    def arm(self) -> None:
        """Call it often, as a script may set its own handler at any time."""
        if threading.get_ident() != self._main:
            return
        for number in SIGNALS:
            handler = getsignal(number)
            if handler not in (self._handle, signal.SIG_IGN, None):
                self._theirs[number] = signal.signal(number, self._handle)
        if getsignal(_NUDGE) == signal.SIG_DFL:
            self._theirs[_NUDGE] = signal.signal(_NUDGE, self._handle)

    def nudge(self, is_wanted: Callable[[], object]) -> None:
        """From any thread. It does so again and again."""

        def keep_nudging() -> None:
            while is_wanted() and getsignal(_NUDGE) == self._handle:
                signal.pthread_kill(self._main or 0, _NUDGE)
                time.sleep(_REMIND_S)

        threading.Thread(target=keep_nudging, daemon=True).start()

    def disarm(self) -> None:
        if threading.current_thread() is threading.main_thread():
            for number, handler in self._theirs.items():
                if signal.getsignal(number) == self._handle:
                    signal.signal(number, handler)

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

    def deliver(self) -> None:
        number, self.pending = self.pending, None
        if number is None:
            return
        try:
            self._pass_on(number, None)
        finally:
            self._release_children(catches_up=False)

    @property
    def is_too_late(self) -> bool:
        return time.monotonic() - self._since >= self._grace_s

    @property
    def is_nearly_too_late(self) -> bool:
        return time.monotonic() - self._since >= self._grace_s - _LAST_S

    def is_overdue(self, away_since: float, may_lag: bool) -> bool:
        """A script that still comes back is saved there, where its own state fits the step."""
        now = time.monotonic()
        if may_lag and now - self._since < _PATIENT_SHARE * self._grace_s:
            return False
        return now - away_since >= min(_PATIENCE_S, self._grace_s)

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
        if number == _NUDGE:
            self._on_nudge()
            return
        reminded, self._reminded = self._reminded, False
        if self._delivering:  # The script's handler is calling the one that it found.
            return
        # torchrun passes a second Ctrl-C on as SIGTERM.
        is_ctrl_c = signal.SIGINT in (number, self.pending)
        if os.getpid() != self._pid:  # A loader's process.
            self._pass_on(number, frame)
        elif self.pending is None and not reminded:
            self.pending, self._since = number, time.monotonic()
            self._hold_children()
            self._on_signal()
            threading.Thread(target=self._remind, args=(self._since,), daemon=True).start()
        elif self.pending is not None and reminded:
            self._on_overdue()
        elif is_ctrl_c and time.monotonic() - self._since > _IMPATIENT_S:
            self._when_safe(self.deliver)

    def _remind(self, since: float) -> None:
        time.sleep(min(_PATIENCE_S, self._grace_s))
        has_said_so = False
        while (number := self.pending) is not None and self._since == since:
            if self.is_too_late:
                if not has_said_so:
                    has_said_so = True
                    _log.error("the job was not saved within COTUNE_GRACE, %g s", self._grace_s)
                self._on_deadline()
            self._reminded = True
            signal.pthread_kill(threading.main_thread().ident or 0, number)
            time.sleep(_REMIND_S)
