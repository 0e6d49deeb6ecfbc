"""Tells whether the other end of a lead's channel still answers.

Pings take from the grant, so none is sent while steps go well. Silence is counted in ticks, so
a process that was itself paused blames nobody. Nor is one blamed that is heard in another way.
"""

from collections import deque
from collections.abc import Callable, Sequence
from enum import IntEnum
from math import exp2
from statistics import median
from typing import Literal, NamedTuple

TICK_S = 0.6
UNANSWERED_PINGS = 5
# A link shows an outage after a second, where it breaks only after seven. So more must follow it.
_OUTAGE_TICKS = 2
# A job gains little by hurrying if its steps are long, and may have a large state to hand back.
_STEP_SHARE, _MOST_FOR_STEPS_S = 0.5, 3.0
# What each outage that ends by itself adds to the next one's time, and how soon that fades.
_FOR_EACH_S, _MOST_FOR_OUTAGES_S, _HALF_LIFE_S = 2.0, 30.0, 30.0
# Each packet that is lost costs two or three round trips.
_ROUND_TRIPS = 20


class Doubt(IntEnum):
    """Each is what a tick counts for."""

    NONE = 0
    # No round is under way, so no link of the exchange is being watched.
    IDLE = 1
    # One has broken or fallen silent since the last commit.
    TROUBLE = 4
    # Some worker's machine has stopped answering. It counts in full only against such a machine.
    OUTAGE = 8


# For an end whose own machine does not answer. A busy process cannot cause that.
_HASTENED = {Doubt.IDLE: Doubt.TROUBLE, Doubt.OUTAGE: Doubt.OUTAGE}


class Senses(NamedTuple):
    """What a lead learns from its own worker's part in the exchange."""

    doubt: Callable[[], Doubt]
    hears: Callable[[int], bool]
    # As in `Patience`.
    spare_s: Callable[[], float]


class Pulse:
    def __init__(
        self, is_heard_otherwise: Callable[[], bool], is_unanswered: Callable[[float], bool]
    ) -> None:
        self._is_heard_otherwise, self._is_unanswered = is_heard_otherwise, is_unanswered
        self._quiet = self._faint_ticks = 0

    def heard(self) -> None:
        self._quiet = self._faint_ticks = 0

    @property
    def is_late(self) -> bool:
        """A ping has gone unanswered for a whole tick."""
        return self._quiet >= 2 * Doubt.TROUBLE

    @property
    def is_faint(self) -> bool:
        return self.is_late and not self._is_heard_otherwise()

    @property
    def is_out(self) -> bool:
        """Its machine has not acknowledged what it was sent in the last tick."""
        return self._is_unanswered(0.8 * TICK_S)

    def tick(self, doubt: Doubt, spare_s: float) -> Literal["ping", "silent"] | None:
        """A silence must last for `spare_s` longer than usual."""
        pings, worth = self._quiet // Doubt.TROUBLE, min(doubt, Doubt.TROUBLE)
        if doubt in _HASTENED and self.is_out:
            worth = _HASTENED[doubt]
        self._quiet = self._quiet + worth if doubt else 0
        self._faint_ticks = self._faint_ticks + 1 if self.is_faint else 0
        allowed = spare_s // TICK_S + _OUTAGE_TICKS * (doubt is Doubt.OUTAGE)
        if self._quiet // Doubt.TROUBLE > UNANSWERED_PINGS and self._faint_ticks > allowed:
            return "silent"
        return "ping" if pings < min(self._quiet // Doubt.TROUBLE, UNANSWERED_PINGS) else None


class Patience:
    """An outage means less on a flooded link, whose round trips are long and outages many."""

    def __init__(self) -> None:
        self._seconds = self._at = 0.0

    def learn(self, now: float, round_trips_s: Sequence[float], has_one_ended: bool) -> None:
        """Call at each tick. `round_trips_s` are of the links that are out."""
        seconds = self._left(now) + _FOR_EACH_S * has_one_ended
        seconds = max(seconds, _ROUND_TRIPS * max(round_trips_s, default=0.0))
        self._seconds, self._at = min(seconds, _MOST_FOR_OUTAGES_S), now

    def spare_s(self, now: float, step_s: float) -> float:
        return self._left(now) + min(_STEP_SHARE * step_s, _MOST_FOR_STEPS_S)

    def _left(self, now: float) -> float:
        return self._seconds and self._seconds * exp2((self._at - now) / _HALF_LIFE_S)


class Naps:
    """Counts the times that this process stood still for long enough to be given up."""

    LONG_S = 4 * TICK_S

    def __init__(self, now: float) -> None:
        self._awake_at, self._count = now, 0
        self._last = now, now

    def count(self, now: float) -> int:
        """Must be called more often than `LONG_S`."""
        if now - self._awake_at >= self.LONG_S:
            self._count, self._last = self._count + 1, (self._awake_at, now)
        self._awake_at = now
        return self._count

    def just_slept_s(self, now: float) -> float:
        """The length of a nap that has only just ended. What it hears now may be as old."""
        self.count(now)
        began, ended = self._last
        return ended - began if now - ended < self.LONG_S else 0.0


class Usual:
    """The median of the last few durations, which one hitch does not move."""

    def __init__(self) -> None:
        self._recent: deque[float] = deque(maxlen=7)
        self.add = self._recent.append

    @property
    def seconds(self) -> float:
        """0 until there are three."""
        return median(self._recent) if len(self._recent) >= 3 else 0.0
