"""When, and for how long, faults have kept a job's workers out of touch."""

from collections.abc import Iterable
from itertools import pairwise
from math import inf

# What a job decided in a fault may take this long to show.
CALM_S = 1.0
LOOK_EVERY_S = 0.25


class Looks:
    """Those that found some fault."""

    def __init__(self) -> None:
        self._times: list[float] = []

    def note(self, now: float, is_so: bool) -> None:
        self._times += [now] * is_so

    def seconds_since(self, start: float, *others: "Looks") -> float:
        return LOOK_EVERY_S * len(self._since(start, others))

    def any_between(self, start: float, end: float) -> bool:
        return any(start <= at <= end for at in self._times)

    def longest_calm_s(self, start: float, end: float, *others: "Looks") -> float:
        return max(b - a for a, b in pairwise([start, *sorted(self._since(start, others)), end]))

    def _since(self, start: float, others: Iterable["Looks"]) -> set[float]:
        return {at for it in (self, *others) for at in it._times if at >= start}


class Absences:
    def __init__(self) -> None:
        self.began_at = self._pending_at = -inf
        self._is_away = False
        # Of those on which the job may have acted, without the ledger having said so yet.
        self._longest_s = -inf

    def note(self, now: float, is_away: bool, is_ledger_away: bool) -> None:
        if now - self._pending_at > CALM_S:
            self._longest_s = -inf
        if is_away:
            self.began_at = self.began_at if self._is_away else now
            self._longest_s = max(self._longest_s, now - self.began_at)
        if is_away or is_ledger_away:
            self._pending_at = now
        self._is_away = is_away

    def have_lasted(self, seconds: float) -> bool:
        """Each began and ended between two looks."""
        return self._longest_s + 2 * LOOK_EVERY_S >= seconds
