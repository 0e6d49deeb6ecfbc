"""What keeps the fleet from herding: a gain that a move must show, and few moves at a time."""

import math

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning.arrays import Grid, Mask, Reals

# A move must gain this share of the job's time; one that undoes the last, more, and most at first.
_MIN_GAIN = 0.012
_REVERSAL_GAIN, _FRESH_REVERSAL_GAIN, _REVERSAL_FORGOTTEN_S = 0.015, 0.08, 180.0
# After a lasting change in load the fleet has this long to react, and then dwells until this long,
# moving only for this much more gain: what is left is mostly the echo of its own reaction.
_REACTION_S, _DWELL_S, _DWELL_GAIN = 15.0, 60.0, 0.05
# The share of a link's jobs that may move the same way in one interval.
_MOVING_SHARE = 0.1
# Too few jobs to make a herd.
_FEW_JOBS = 7
# Restarts cannot wait, so other moves do, where together they would pass this share of the jobs.
_SHARE_WITH_RESTARTS = 0.25


def is_dwelling(now: float, news_at: Reals) -> Mask:
    return (now - news_at > _REACTION_S) & (now - news_at < _DWELL_S)


def least_gain(now: float, news_at: Reals) -> Reals:
    """The gain that any move must show, given when each job's links last changed."""
    return np.where(is_dwelling(now, news_at), _MIN_GAIN + _DWELL_GAIN, _MIN_GAIN)


class Momentum:
    """The way in which a job's precision and accumulation last moved, and when."""

    def __init__(self) -> None:
        self._bits = self._accumulation = (0.0, -math.inf)

    def moved(self, now: float, old: Setting, new: Setting) -> None:
        if new.bits != old.bits:
            self._bits = new.bits - old.bits, now
        if new.accumulation != old.accumulation:
            self._accumulation = new.accumulation - old.accumulation, now

    def resistance(self, now: float, grid: Grid, current: Setting, news_at: float) -> Reals:
        """The further gain that a move to each setting must show, if it undoes the last.

        A move made before news about the job's links may be undone freely, in reaction to it.
        """
        needed = np.zeros(len(grid))
        ways = grid.bits - current.bits, grid.accumulation - current.accumulation
        for (last_way, at), way in zip((self._bits, self._accumulation), ways, strict=True):
            if at >= news_at or now - news_at > _REACTION_S:
                freshness = math.exp((at - now) / _REVERSAL_FORGOTTEN_S)
                needed += (way * last_way < 0) * (_REVERSAL_GAIN + _FRESH_REVERSAL_GAIN * freshness)
        return needed


class MoveBudget:
    """How many more jobs on each link may move in this interval: to send less, and more."""

    def __init__(self, uses: Reals) -> None:
        self._uses = uses
        self._taken: dict[int, tuple[bool, bool]] = {}
        jobs = uses.sum(axis=0)
        allowed = np.maximum(np.floor(_MOVING_SHARE * jobs + 1e-9), 1.0)
        self._left = np.tile(np.where(jobs < _FEW_JOBS, np.inf, allowed), (2, 1))

    def reserve(self, restarting: Mask) -> None:
        """Keep room for jobs that restart in this interval, as they may move either way."""
        room = np.floor(_SHARE_WITH_RESTARTS * self._uses.sum(axis=0)) - restarting @ self._uses
        np.minimum(self._left, np.maximum(room, 0.0), out=self._left, where=self._left < np.inf)

    def has_room(self) -> Mask:
        """For each job, whether it may move one way or the other."""
        return np.asarray(((self._left < 1) @ self._uses.T == 0).any(axis=0))

    def take(self, row: int, lighter: bool, heavier: bool) -> bool:
        """Let a job move to send less, more or both, if there is room. A job counts once a way."""
        had_lighter, had_heavier = self._taken.get(row, (False, False))
        ways = lighter and not had_lighter, heavier and not had_heavier
        left = self._left - np.outer(ways, self._uses[row])
        if (left < 0).any():
            return False
        self._left, self._taken[row] = left, (lighter or had_lighter, heavier or had_heavier)
        return True
