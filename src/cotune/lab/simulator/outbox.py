"""What a job's rounds have posted to the other pods. It crosses in order."""

from collections import deque
from collections.abc import Callable

from cotune.lab.simulator.clock import Clock
from cotune.lab.simulator.gateways import Gateways


class Outbox:
    def __init__(self, clock: Clock, gateways: Gateways) -> None:
        self._clock, self._gateways = clock, gateways
        # Sizes, each with what to call once it has crossed. The first is crossing.
        self._posted: deque[tuple[float, Callable[[], None] | None]] = deque()
        self._since = 0.0
        self._sent = self._busy_s = self._capped_s = 0.0

    def post(self, size: float, crossed: Callable[[], None] | None = None) -> None:
        self._posted.append((size, crossed))
        if len(self._posted) == 1:
            self._go_on()

    def take_usage(self) -> tuple[float, float, float]:
        """Since the last call: the bytes that crossed, their time, and the capped part of it."""
        usage = self._sent, self._busy_s, self._capped_s
        self._sent = self._busy_s = self._capped_s = 0.0
        return usage

    def clear(self) -> None:
        self._posted.clear()
        self._gateways.end_crossing()

    def _go_on(self) -> None:
        while self._posted and not self._posted[0][0]:
            self._tell()
        if self._posted:
            self._since = self._clock.now
            self._gateways.cross(self._posted[0][0], self._crossed)

    def _crossed(self) -> None:
        self._sent += self._posted[0][0]
        self._busy_s += self._clock.now - self._since
        self._capped_s += self._gateways.end_crossing()
        self._tell()
        self._go_on()

    def _tell(self) -> None:
        if crossed := self._posted.popleft()[1]:
            crossed()
