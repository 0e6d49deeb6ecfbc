"""Keeps a worker that has held its job up again and again out of it, for longer each time."""

from collections import Counter
from collections.abc import Collection

FIRST_WAIT_S, LONGEST_WAIT_S = 15.0, 900.0
# One that waits is pinged more often than this. If it is silent for longer, its wait begins anew.
LAPSE_S = 4.0
# After it has taken part for this long, its record is clean.
FORGIVEN_S = 600.0


def wait_after(failures: int) -> float:
    """Anything can fail once."""
    return min(FIRST_WAIT_S * 2.0 ** min(failures - 2, 16), LONGEST_WAIT_S) * (failures > 1)


class Probation:
    def __init__(self) -> None:
        self._failures: Counter[int] = Counter()
        self._cleared_at: dict[int, float] = {}
        # By rank that waits: since when it has answered steadily, and when it last did.
        self._waiting: dict[int, tuple[float, float] | None] = {}

    @property
    def waiting(self) -> Collection[int]:
        return self._waiting.keys()

    def wait_s(self, rank: int) -> float:
        return wait_after(self._failures[rank])

    def blame(self, now: float, rank: int, least_wait_s: float = 0.0) -> None:
        if rank in self._waiting:
            return
        if now - self._cleared_at.get(rank, now) > FORGIVEN_S:
            self.forget(rank)
        self._failures[rank] += 1
        while self.wait_s(rank) < least_wait_s:
            self._failures[rank] += 1
        self._cleared_at[rank] = now
        if self.wait_s(rank):
            self._waiting[rank] = None

    def hear(self, now: float, rank: int) -> None:
        if rank not in self._waiting:
            return
        since, heard_at = self._waiting[rank] or (now, now)
        since = since if now - heard_at <= LAPSE_S else now
        self._waiting[rank] = since, now
        if now - since >= self.wait_s(rank):
            self.pardon(now, [rank])

    def lapse(self, ranks: Collection[int]) -> None:
        """Their waits begin anew."""
        self._waiting |= dict.fromkeys(self._waiting.keys() & ranks)

    def pardon(self, now: float, ranks: Collection[int]) -> None:
        for rank in [rank for rank in self._waiting if rank in ranks]:
            del self._waiting[rank]
            self._cleared_at[rank] = now

    def forget(self, rank: int) -> None:
        for record in (self._failures, self._cleared_at, self._waiting):
            record.pop(rank, None)
