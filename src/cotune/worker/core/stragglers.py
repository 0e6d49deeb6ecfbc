"""Finds the workers that never quite fail, and without which a job would yet be quicker."""

from collections import Counter, deque
from collections.abc import Collection, Mapping
from itertools import pairwise
from math import ceil

# Outages are remembered for so many ticks, and watched for until so many have had none.
_WINDOW_TICKS, _CALM_TICKS = 40, 12
# A link flaps if it has had so many in that window.
_OUTAGES = 3
# Nobody is set aside to gain less than this share of the job's pace.
_WORTH = 0.05
# One lags if it needs so many times as long as another, and longer than a busy scheduler explains.
_LAGGING, _LEAST_LAG_S = 3.0, 0.015


class Outages:
    """By tick, the ranks whose machines did not answer the lead while the job waited for them."""

    def __init__(self) -> None:
        self._ticks: deque[set[int]] = deque(maxlen=_WINDOW_TICKS)
        self._calm_ticks = _CALM_TICKS

    @property
    def are_watched(self) -> bool:
        return self._calm_ticks < _CALM_TICKS

    def watch(self) -> None:
        if not self.are_watched:
            self._ticks.clear()
        self._calm_ticks = 0

    def note(self, out: set[int]) -> None:
        self._ticks.append(out)
        self._calm_ticks = 0 if out else self._calm_ticks + 1

    def flapping(self, participants: Collection[int], micro_batches: int) -> set[int]:
        """A minority whose outages cost more than its absence would. The lead may be among it."""
        onsets = [now - before for before, now in pairwise([set(), *self._ticks])]
        counts = Counter(rank for ranks in onsets for rank in ranks)
        ranks = {rank for rank, count in counts.items() if count >= _OUTAGES}
        if sum(count for rank, count in counts.items() if rank not in ranks) > 1:
            return set()  # The fault may be the network's.
        is_lost = [bool(out & ranks) for out in self._ticks]
        if 2 * len(ranks) > len(participants):  # If they all go at once, the lead's own link flaps.
            is_lost = [out >= ranks for out in self._ticks]
            ranks = set(participants) - ranks
        if not 0 < 2 * len(ranks) < len(participants):
            return set()
        # An outage shows only once it has lasted for a tick.
        lost = sum(any(both) for both in pairwise([False, *is_lost, False])) / (len(is_lost) + 1)
        rest = len(participants) - len(ranks)
        pace_without = ceil(micro_batches / len(participants)) / ceil(micro_batches / rest)
        return ranks if 1 - lost < (1 - _WORTH) * pace_without else set()


def lagging(suspects: Collection[int], lags_s: Mapping[int, float], step_s: float) -> set[int]:
    """Those of `suspects` that hold up each step even if they have no micro-batch in it."""
    others = [lag_s for rank, lag_s in lags_s.items() if lag_s and rank not in suspects]
    if not others:
        return set()
    limit_s = max(_LAGGING * min(others), min(others) + max(_WORTH * step_s, _LEAST_LAG_S))
    return {rank for rank in suspects if lags_s.get(rank, 0.0) > limit_s}
