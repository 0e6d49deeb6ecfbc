"""How long a job keeps its share of its links without showing that it uses it.

Only the controller's books depend on this. A job that is cut off trains on as it was, so silence
is given far longer than a lead whose own host has closed its connection.
"""

from math import inf
from typing import Literal

from msgspec import Struct

from cotune.core.messages import CUT_OFF_S, HEARTBEAT_S, KEEPALIVE_S

Lapse = Literal["exited", "silent"]

LEASE_S = 120.0
# A live lead whose connection was reset calls again well within this.
EXIT_GRACE_S = 2.0
# While a second launch waits, the first one's silence is saved this often.
SILENCE_SAVED_EVERY_S = 2.0
_MISSED_KEEPALIVES = 3
# For a launch that is asked to give way to answer, or be found gone. It then leaves no half behind.
ANSWER_S = 2.0
# For a lead to tell its gateways.
_TELLING_S = 1.0


class SilentLaunch(Struct, frozen=True, omit_defaults=True):
    """One that a relaunch has replaced. If it lives, it uses the part of the grant that it kept."""

    generation: int = 0
    ceiling: float = 0.0
    # Of the grant, that is left to the newest launch.
    share_left: float = 1.0
    # What remained of its lease when this was saved.
    lease_s: float = 0.0


class Lease:
    """A new leader cannot know when it was last renewed, so counts only the saved silence."""

    __slots__ = ("_exited_at", "_renewed_at", "halved_after_s", "silent_after_s")

    def __init__(self, now: float, control_interval: float, silent_s: float) -> None:
        self.silent_after_s = _MISSED_KEEPALIVES * max(KEEPALIVE_S, control_interval)
        # It may be cut off just before a renewal is due, and still hear one more heartbeat.
        unnoticed_s = KEEPALIVE_S + control_interval + HEARTBEAT_S + CUT_OFF_S
        self.halved_after_s = unnoticed_s + _TELLING_S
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
