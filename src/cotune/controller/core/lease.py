"""What each launch of a job holds of its links, and when it counts as gone or as silent.

A launch that is cut off trains on at half its rate, and looks just like a dead one. So silence
frees only the other half, and a closed connection is silence. The rest takes its lead's goodbye,
evidence that a worker is gone, or an operator's word.
"""

from math import inf
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from cotune.core.messages import CUT_OFF_S, HEARTBEAT_S, KEEPALIVE_S
from cotune.core.tickets import Address

Lapse = Literal["exited", "silent"]

LEASE_S = 120.0
# A lead that is between generations, and whose connection was reset, calls again within this.
EXIT_GRACE_S = 2.0
# While a second launch waits, the first one's silence is saved this often.
SILENCE_SAVED_EVERY_S = 2.0
_MISSED_KEEPALIVES = 3
# In which a holder of steps that is only between leads, or briefly held up, is heard again.
_LEAST_WAIT_S = 8.0
# For a launch that is asked to give way to answer, or be found gone. It then leaves no half behind.
ANSWER_S = 2.0
# A lead may drop a gateway 3 s after it is cut off. That takes up to 10 s to hold back.
HOLDING_BACK_S = 7.0
# Gateways that were cut off from a lead do not see it exit, and take this long to hold back.
LOST_LEAD_S = 10.0
# For a lead to tell its gateways.
_TELLING_S = 1.0


class SilentLaunch(Struct, frozen=True):
    """If it lives, it sends at `share` of the last ceiling that it may have heard of."""

    generation: int
    ceiling: float
    share: float
    pods: tuple[int, ...]
    # Of its request.
    token: int = 0
    doors: tuple[Address, ...] = ()


class Rations(Struct, frozen=True, omit_defaults=True):
    """How a job's launches split its grant."""

    # The newest launch's part.
    share: float = 1.0
    silent: tuple[SilentLaunch, ...] = ()

    @property
    def due(self) -> float:
        """What `share` rises to, once its links have the room."""
        return min((launch.share for launch in self.silent), default=1.0)

    def widened(self) -> "Rations":
        return replace(self, share=self.due)

    def with_silent(self, launch: SilentLaunch) -> "Rations":
        # Not half of `share`: the launch may not have heard that it was lowered.
        share = min(launch.share, self.due / 2)
        return Rations(share, (*self.silent, replace(launch, share=share)))

    def without(self, generation: int) -> "Rations":
        return replace(self, silent=tuple(it for it in self.silent if it.generation != generation))


class Lease:
    """A new leader cannot know when it was last renewed, so counts only the saved silence."""

    __slots__ = (
        "_freed_at",
        "_halved_at",
        "_renewed_at",
        "awaited_s",
        "halved_after_s",
        "silent_after_s",
    )

    def __init__(self, now: float, control_interval: float, silent_s: float) -> None:
        self.silent_after_s = _MISSED_KEEPALIVES * max(KEEPALIVE_S, control_interval)
        # Silence counts from its last word, which may have come a keepalive before the fault.
        self.awaited_s = max(self.silent_after_s / 2, KEEPALIVE_S + _LEAST_WAIT_S)
        # It may be cut off just before a renewal is due, and still hear one more heartbeat.
        unnoticed_s = KEEPALIVE_S + control_interval + HEARTBEAT_S + CUT_OFF_S
        self.halved_after_s = unnoticed_s + _TELLING_S
        self.renew(now - silent_s)

    def renew(self, now: float) -> None:
        self._renewed_at, self._freed_at, self._halved_at = now, inf, inf

    def said_goodbye(self, now: float) -> None:
        self._freed_at = min(now + EXIT_GRACE_S, self._freed_at)

    def hung_up(self, now: float, held_s: float) -> None:
        """If it lives, it has heard no leader since. Its gateways may take `held_s` to notice."""
        self._halved_at = min(now + max(CUT_OFF_S + _TELLING_S, held_s), self._halved_at)

    @property
    def has_hung_up(self) -> bool:
        return min(self._freed_at, self._halved_at) < inf

    def silence(self, now: float) -> float:
        return now - self._renewed_at

    def lapse(self, now: float) -> Lapse | None:
        if now >= self._freed_at:
            return "exited"
        is_long = self.silence(now) > max(LEASE_S, self.silent_after_s)
        return "silent" if is_long or now >= self._halved_at else None
