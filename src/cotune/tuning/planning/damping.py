"""What keeps the fleet from herding: a gain that a move must show, and few moves at a time."""

import math

import numpy as np

from cotune.tuning.arrays import Grid, Mask, Reals

# A move that undoes the last must gain this share more, which is forgotten over this long.
_REVERSAL_GAIN, _REVERSAL_S = 0.1, 180.0
# The share of a link's jobs that may move the same way in one interval, if they are a herd.
_MOVING_SHARE, _SMALLEST_HERD = 0.1, 7
# So many times as many may leave an opening that the link cannot bear, or begin to stream after
# keeping off it: jobs that start together are cleared together, and such a move is seldom undone.
_URGENCY = 2


def most_moves(jobs: float) -> float:
    """In one interval, on a link that has so many jobs."""
    return max(math.floor(_MOVING_SHARE * jobs + 1e-9), 1) if jobs >= _SMALLEST_HERD else math.inf


class Momentum:
    """The way in which each of a job's knobs last moved, and when."""

    def __init__(self) -> None:
        self._ways, self._at = np.zeros(3), np.full(3, -math.inf)

    def moved(self, now: float, ways: Reals) -> None:
        self._ways, self._at = np.where(ways, ways, self._ways), np.where(ways, now, self._at)

    def resistance(self, now: float, grid: Grid, present: int) -> Reals:
        """The further gain that a move to each setting must show, if it undoes the last.

        A job that has tried the link and lost may leave it again at once.
        """
        undoes = (grid.thrift - grid.thrift[present]) * self._ways < 0
        undoes[grid.keeps_off & ~grid.pods_differ[present], 0] = False
        return np.asarray(_REVERSAL_GAIN * (undoes @ np.exp((self._at - now) / _REVERSAL_S)))


class MoveBudget:
    """How many jobs on each link may still move in this interval: to send less, and more."""

    def __init__(self, uses: Reals) -> None:
        self._uses = uses
        self._taken: dict[int, tuple[bool, bool]] = {}
        self._allowed = np.array([most_moves(jobs) for jobs in uses.sum(axis=0).tolist()])
        self._moved = np.zeros((2, len(self._allowed)))

    def has_room(self) -> Mask:
        """For each job, whether it might move one way or the other."""
        is_full = self._moved >= self._allowed * _URGENCY
        return np.asarray((is_full @ self._uses.T == 0).any(axis=0))

    def take(self, row: int, lighter: bool, heavier: bool, is_urgent: bool = False) -> bool:
        """Let a job move to send less, more or both, if there is room. A job counts once a way."""
        had_lighter, had_heavier = self._taken.get(row, (False, False))
        added = np.outer(
            (lighter and not had_lighter, heavier and not had_heavier), self._uses[row]
        )
        if (added * (self._moved + added > self._allowed * _URGENCY**is_urgent)).any():
            return False
        self._moved += added
        self._taken[row] = lighter or had_lighter, heavier or had_heavier
        return True
