"""How long a job keeps its share of its links without showing that it uses it.

Only the controller's books depend on this. A job that is cut off trains on as it was, so silence
is given far longer than a lead whose own host has closed its connection.
"""

from math import inf
from typing import Literal

from cotune.core.messages import KEEPALIVE_S

Lapse = Literal["exited", "silent"]

LEASE_S = 120.0
# A live lead whose connection was reset calls again well within this.
EXIT_GRACE_S = 2.0
# While a second launch waits, the first one's silence is saved this often.
SILENCE_SAVED_EVERY_S = 2.0
_MISSED_KEEPALIVES = 3


class Lease:
    """A new leader cannot know when it was last renewed, so counts only the saved silence."""

    __slots__ = ("_exited_at", "_renewed_at", "silent_after_s")

    def __init__(self, now: float, control_interval: float, silent_s: float) -> None:
        self.silent_after_s = _MISSED_KEEPALIVES * max(KEEPALIVE_S, control_interval)
        self.renew(now - silent_s)

    def renew(self, now: float) -> None:
        self._renewed_at, self._exited_at = now, inf

    def hung_up(self, now: float) -> None:
        self._exited_at = min(now, self._exited_at)

    def silence(self, now: float) -> float:
        return now - self._renewed_at

    def lapse(self, now: float) -> Lapse | None:
        if now - self._exited_at >= EXIT_GRACE_S:
            return "exited"
        return "silent" if self.silence(now) > max(LEASE_S, self.silent_after_s) else None
