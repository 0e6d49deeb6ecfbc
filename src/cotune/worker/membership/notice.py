"""How a worker is told that its process is about to be ended."""

from collections.abc import Callable

from cotune.worker.core.life import Signal


class Notice:
    """Used on the worker's event loop. The trainer must go on answering until it is released.

    `on_released` is called once the last committed step is acknowledged, or cannot be. The worker
    then joins no generation unless the notice is withdrawn.
    """

    def __init__(self, on_released: Callable[[], None] = lambda: None) -> None:
        self._signal = Signal()
        self.error: Exception | None = None
        # Its script has left its loop. Or it rests, and those of all that computed have.
        self.has_left = self.is_left_behind = False
        # No signal has come, so nothing ends its process. It then waits for ranks that lag.
        self.can_wait = False
        self.awaits_others: Callable[[], bool] = bool
        self.on_change: Callable[[], None] = lambda: None
        self._on_released = on_released

    @property
    def waits(self) -> bool:
        return self._signal.state == "waiting"

    @property
    def released(self) -> bool:
        return self._signal.state == "released"

    @property
    def given(self) -> bool:
        return self._signal.state != "none"

    def give(self, can_wait: bool = False) -> None:
        self.can_wait = can_wait and not self.waits
        self._signal.on("give")
        self.on_change()

    def leave(self) -> None:
        self.has_left = True
        self.on_change()

    def withdraw(self) -> None:
        self._signal.on("withdraw")
        self.on_change()

    def fail(self, error: Exception) -> None:
        """It is ending for an error, which ends the job."""
        self.error = error
        self.on_change()

    def release(self) -> None:
        if self.waits:
            self._signal.on("release")
            self._on_released()
