"""When a launch may do without an unacknowledged snapshot that the store does not show."""

from math import inf

from cotune.core.messages import KEEPALIVE_S

SEARCHED_S = 10.0


class StoreSearch:
    """Only looks that are made while the launch waits, and is heard, count.

    A launch that is cut off may be so along with the snapshot, and both then return together.
    """

    __slots__ = ("_asked_at", "_first_miss_at", "_fresh_s", "_last_miss_at", "has_failed")

    def __init__(self, control_interval: float) -> None:
        self._fresh_s, self._asked_at = KEEPALIVE_S + control_interval, -inf
        self.restart()

    def restart(self) -> None:
        self._first_miss_at, self._last_miss_at, self.has_failed = inf, -inf, False

    def looked(self, now: float, is_missing: bool) -> None:
        if not is_missing:
            return self.restart()
        self._first_miss_at, self._last_miss_at = min(self._first_miss_at, now), now

    def asked(self, now: float, is_new: bool) -> None:
        if is_new or now - self._asked_at > self._fresh_s:
            self.restart()
        is_long = self._last_miss_at - self._first_miss_at >= SEARCHED_S
        self._asked_at, self.has_failed = now, is_long and now - self._last_miss_at <= self._fresh_s

    def tick(self, now: float) -> None:
        self.has_failed &= now - min(self._asked_at, self._last_miss_at) <= self._fresh_s
