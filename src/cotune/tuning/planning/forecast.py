"""Forecasts of the capacity that other tenants will leave on each link."""

import math
from collections import deque
from itertools import pairwise

from msgspec import Struct
from msgspec.structs import replace

from cotune.core.jobs import LinkSpec
from cotune.core.measurements import LinkSample

# The level is the mean since the last lasting change, over at most this long.
_MEMORY_S = 60.0
# Free capacity that is off by this share of itself, and this share of the link, has moved. Large
# moves are timed apart, or noise that passes for small spikes would delay them too.
_SMALL_MOVE, _LARGE_MOVE = (0.12, 0.01), (0.25, 0.1)
# A move is lasting once it has outlasted the link's spikes by this much, within these bounds.
_SPIKE_MARGIN, _PATIENCE_S = 1.5, (2.0, 30.0)
_SPIKES_FORGOTTEN_S = 300.0
# Jobs leave and rejoin a link for nothing, so where they may, only spikes this short are averaged.
_SHORT_SPIKE_S = 5.0
# But a fleet moves a tenth at a time, so it would only chase so many turns this close together.
_QUICK_TURNS, _QUICK_TURN_S = 4, 12.0
_STALE_AFTER_S = 10.0
# A link about which nothing is known yet.
_USUAL_FREE_SHARE, _LEAST_FREE_SHARE = 0.25, 0.003
_TRANSFERS_MEMORY_S, _TELLING_BUSY = 3.0, 0.4
_HOPE_DOUBLES_S = 30.0


class LinkMemory(Struct, array_like=True):
    # Free capacity, and the time that it is the mean over.
    level: float = math.nan
    level_s: float = 0.0
    spike_s: float = 0.0
    # The capacity that would explain how long the fleet's own transfers take.
    implied: float = math.nan
    large_spike_s: float = 0.0


class _Moves:
    """Tells lasting moves of some size from spikes, whose length it learns."""

    def __init__(self, share: float, share_of_link: float, capacity: float) -> None:
        self._share, self._least = share, share_of_link * capacity
        # The (time, free capacity) of samples, as far back as its patience goes.
        self._recent: deque[tuple[float, float]] = deque()
        # The last move: where to, and which way. And when it has lately turned.
        self._moved_to, self._way = math.inf, 0
        self._turns = deque([-math.inf] * _QUICK_TURNS, _QUICK_TURNS)

    def spike_s(self, now: float, free: float) -> float:
        """Of one that this sample ends, or 0. It is the shorter of two spells between turns."""
        if not math.isfinite(self._moved_to):
            self._moved_to = free
        way, spell_s = self._side(free, self._moved_to), 0.0
        if way and way != self._way:
            *_, before, last = self._turns
            spell_s = min(now - last, last - before)
            self._turns.append(now)
        if way:
            self._moved_to, self._way = free, way
        return spell_s

    def shortest_followed_s(self, now: float) -> float:
        """Of the spells of load that jobs leave or rejoin the link for."""
        spells_s = (b - a for a, b in pairwise([*self._turns, now]))
        return _QUICK_TURN_S if all(it < _QUICK_TURN_S for it in spells_s) else _SHORT_SPIKE_S

    def follow(self, now: float, free: float, spike_s: float, memory: LinkMemory) -> None:
        """Starts the level anew, if the free capacity has left it for longer than spikes do."""
        patience_s = min(max(_SPIKE_MARGIN * spike_s, _PATIENCE_S[0]), _PATIENCE_S[1])
        (recent := self._recent).append((now, free))
        while now - recent[0][0] > patience_s - 1e-3:
            recent.popleft()
        if {self._side(each, memory.level) for _, each in recent} in ({1}, {-1}):
            memory.level = sum(each for _, each in recent) / len(recent)
            memory.level_s = patience_s

    def _side(self, free: float, level: float) -> int:
        slack = self._share * level + self._least
        return (free - level > slack) - (free - level < -slack)


class LinkForecast:
    """Follows lasting changes, and averages over spikes and waves, whose length it learns."""

    def __init__(self, link: LinkSpec, memory: LinkMemory | None = None) -> None:
        self._link = link
        self.memory = memory or LinkMemory()
        self._sampled_at = -math.inf
        self._evidence = 0.0
        self.may_be_left = False
        self._small, self._large = (_Moves(*it, link.capacity) for it in (_SMALL_MOVE, _LARGE_MOVE))

    def monitored(self, now: float) -> bool:
        return now - self._sampled_at < _STALE_AFTER_S

    def is_crowded(self, now: float) -> bool:
        return self.monitored(now) and self.memory.level < self._link.capacity / 2

    @property
    def least_capacity(self) -> float:
        return min(_LEAST_FREE_SHARE * self._link.capacity, self._link.fleet_cap or math.inf)

    def capacity(self, now: float) -> float:
        link, free = self._link, self.memory.level
        if math.isnan(free):
            free = _USUAL_FREE_SHARE * link.capacity
        return min(max(free, self.least_capacity), link.fleet_cap or link.capacity)

    def observe_transfers(self, now: float, implied: float, busy: float, seconds: float) -> None:
        """`busy` is the sum of the shares of their time that jobs spent crossing the link."""
        memory, implied = self.memory, min(implied, self._link.capacity)
        # Brief transfers ride on the link's burst allowance, and say little about long ones.
        weight = min(busy / _TELLING_BUSY, 1.0) ** 2 * seconds + 1e-9
        self._evidence = self._evidence * math.exp(-seconds / _TRANSFERS_MEMORY_S) + weight
        if math.isnan(memory.implied):
            memory.implied = implied
        memory.implied *= (implied / memory.implied) ** (weight / self._evidence)
        if not self.monitored(now):
            self._observe(now, seconds, memory.implied)

    def observe_nothing(self, now: float, seconds: float) -> None:
        """Jobs keep off the link. With no monitor, hope grows until one of them tries it again."""
        if not self.monitored(now):
            hope = self.capacity(now) * 2 ** (seconds / _HOPE_DOUBLES_S)
            self.memory = replace(self.memory, level=hope, level_s=0.0, implied=math.nan)

    def observe_sample(self, now: float, sample: LinkSample, fleet_rate: float) -> None:
        """`fleet_rate` stands in where the counters do not tell the fleet's bytes apart."""
        if sample.seconds > 0:
            ours = fleet_rate if sample.fleet_bytes is None else sample.fleet_bytes / sample.seconds
            others = max(sample.total_bytes / sample.seconds - ours, 0.0)
            self._sampled_at = now
            self._observe(now, sample.seconds, max(self._link.capacity - others, 0.0))

    def _observe(self, now: float, seconds: float, free: float) -> None:
        memory, kept = self.memory, math.exp(-seconds / _SPIKES_FORGOTTEN_S)
        small = kept * memory.spike_s, self._small.spike_s(now, free)
        large = kept * memory.large_spike_s, self._large.spike_s(now, free)
        most_s = self._large.shortest_followed_s(now) if self.may_be_left else _PATIENCE_S[1]
        memory.spike_s, memory.large_spike_s = (
            max((each for each in spells if each < most_s), default=0.0)
            for spells in (small, large)
        )
        memory.level_s = min(memory.level_s + seconds, _MEMORY_S)
        if math.isnan(memory.level):
            memory.level = free
        memory.level += (free - memory.level) * min(1.0, seconds / memory.level_s)
        self._small.follow(now, free, memory.spike_s, memory)
        self._large.follow(now, free, memory.large_spike_s, memory)
