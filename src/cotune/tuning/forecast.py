"""Forecasts of the capacity that other tenants will leave on each link."""

import math
from collections import deque

from msgspec import Struct

from cotune.core.jobs import LinkSpec
from cotune.core.measurements import LinkSample

# The level is the mean since the last lasting change, over at most this long.
_MEMORY_S = 60.0
# Free capacity that is off by this share of the level, and this share of the link, has moved.
_MOVED_SHARE, _MOVED_SHARE_OF_LINK = 0.12, 0.01
# A move is lasting once it has outlasted the link's usual spikes, within these bounds.
_PATIENCE_S = (2.0, 12.0)
_SPIKE_MARGIN = 2.0
_SPIKES_FORGOTTEN_S = 300.0
_STALE_AFTER_S = 10.0
# A link about which nothing is known yet.
_USUAL_FREE_SHARE, _LEAST_FREE_SHARE = 0.25, 0.003
_TRANSFERS_MEMORY_S, _TELLING_BUSY = 3.0, 0.4


class LinkMemory(Struct, array_like=True):
    # Free capacity by the link's monitor, and the time that it is the mean over.
    level: float = math.nan
    level_s: float = 0.0
    spike_s: float = 0.0
    # The capacity that would explain how long the fleet's own transfers take.
    implied: float = math.nan


class LinkForecast:
    """Follows lasting changes, and averages over spikes, whose usual length it learns."""

    def __init__(self, link: LinkSpec, memory: LinkMemory | None = None) -> None:
        self._link = link
        self.memory = memory or LinkMemory()
        self.changed_at = -math.inf
        self._sampled_at = -math.inf
        self._evidence = 0.0
        # The (seconds, free capacity) of samples that have all been off the level in one direction.
        self._excursion: deque[tuple[float, float]] = deque()
        self._level_before_change = math.nan

    def monitored(self, now: float) -> bool:
        return now - self._sampled_at < _STALE_AFTER_S

    def capacity(self, now: float) -> float:
        link, memory = self._link, self.memory
        free = memory.level if self.monitored(now) or math.isnan(memory.implied) else memory.implied
        if math.isnan(free):
            free = _USUAL_FREE_SHARE * link.capacity
        return min(max(free, _LEAST_FREE_SHARE * link.capacity), link.fleet_cap or link.capacity)

    def observe_transfers(self, implied: float, busy: float, seconds: float) -> None:
        """`busy` is the sum of the shares of their time that jobs spent crossing the link."""
        memory, implied = self.memory, min(implied, self._link.capacity)
        # Brief transfers ride on the link's burst allowance, and say little about long ones.
        weight = min(busy / _TELLING_BUSY, 1.0) ** 2 * seconds + 1e-9
        self._evidence = self._evidence * math.exp(-seconds / _TRANSFERS_MEMORY_S) + weight
        if math.isnan(memory.implied):
            memory.implied = implied
        memory.implied *= (implied / memory.implied) ** (weight / self._evidence)

    def observe_sample(self, now: float, sample: LinkSample, fleet_rate: float) -> None:
        """`fleet_rate` stands in where the counters do not tell the fleet's bytes apart."""
        if sample.seconds <= 0:
            return
        link, memory = self._link, self.memory
        ours = fleet_rate if sample.fleet_bytes is None else sample.fleet_bytes / sample.seconds
        others = max(sample.total_bytes / sample.seconds - ours, 0.0)
        free = max(link.capacity - others, 0.0)
        self._sampled_at = now
        memory.spike_s *= math.exp(-sample.seconds / _SPIKES_FORGOTTEN_S)
        if self._excursion and self._side(free) != self._side(self._excursion[0][1]):
            self._end_spike()
        if self._side(free) == 0:
            self._average(sample.seconds, free)
            return
        self._excursion.append((sample.seconds, free))
        least, most = _PATIENCE_S
        if self._excursion_s >= min(max(_SPIKE_MARGIN * memory.spike_s, least), most) - 1e-3:
            self._follow_change(now)

    @property
    def _excursion_s(self) -> float:
        return sum(seconds for seconds, _ in self._excursion)

    def _side(self, free: float) -> int:
        gap = free - self.memory.level
        slack = _MOVED_SHARE * self.memory.level + _MOVED_SHARE_OF_LINK * self._link.capacity
        return (gap > slack) - (gap < -slack)

    def _average(self, seconds: float, free: float) -> None:
        memory = self.memory
        memory.level_s = min(memory.level_s + seconds, _MEMORY_S)
        if math.isnan(memory.level):
            memory.level = free
        memory.level += (free - memory.level) * min(1.0, seconds / memory.level_s)

    def _end_spike(self) -> None:
        self.memory.spike_s = max(self.memory.spike_s, self._excursion_s)
        while self._excursion:
            self._average(*self._excursion.popleft())

    def _follow_change(self, now: float) -> None:
        memory = self.memory
        # The first sample may straddle the change.
        if len(self._excursion) > 1:
            self._excursion.popleft()
        before, memory.level_s = memory.level, 0.0
        while self._excursion:
            self._average(*self._excursion.popleft())
        lasted_s = now - self.changed_at
        if self._side(self._level_before_change) == 0 and lasted_s < 2 * _PATIENCE_S[1]:
            # The last change was itself a spike.
            memory.spike_s = max(memory.spike_s, lasted_s)
        self._level_before_change, self.changed_at = before, now
