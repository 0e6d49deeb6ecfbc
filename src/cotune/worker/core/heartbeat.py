"""Tells whether the other end of a lead's channel still answers.

Pings take from the grant, so none is sent while steps go well. Silence is counted in ticks, so
a process that was itself paused blames nobody. Nor is one blamed that is heard in another way.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import Literal

TICK_S = 0.6
UNANSWERED_PINGS = 4


class Doubt(IntEnum):
    """Each is what a tick counts for."""

    NONE = 0
    # No round is under way, so no link of the exchange is being watched.
    IDLE = 1
    # One has broken or fallen silent since the last commit.
    TROUBLE = 4


class Pulse:
    def __init__(self, is_heard_otherwise: Callable[[], bool]) -> None:
        self._quiet, self._is_heard_otherwise = 0, is_heard_otherwise

    def heard(self) -> None:
        self._quiet = 0

    @property
    def is_faint(self) -> bool:
        """A ping has gone unanswered for a whole tick."""
        return self._quiet >= 2 * Doubt.TROUBLE and not self._is_heard_otherwise()

    def tick(self, doubt: Doubt) -> Literal["ping", "silent"] | None:
        pings = self._quiet // Doubt.TROUBLE
        self._quiet = self._quiet + doubt if doubt else 0
        if self._quiet // Doubt.TROUBLE > UNANSWERED_PINGS and self.is_faint:
            return "silent"
        return "ping" if pings < min(self._quiet // Doubt.TROUBLE, UNANSWERED_PINGS) else None


class Naps:
    """Counts the times that this process stood still for long enough to be given up."""

    LONG_S = UNANSWERED_PINGS * TICK_S

    def __init__(self, now: float) -> None:
        self._awake_at, self._count = now, 0

    def count(self, now: float) -> int:
        """Must be called more often than `LONG_S`."""
        self._count += now - self._awake_at >= self.LONG_S
        self._awake_at = now
        return self._count
