"""Other tenants' traffic as a function of time. A load is a share of a spine link."""

import heapq
import itertools
import math
import random
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from typing import Literal

from msgspec import Struct


class Burst(Struct, frozen=True):
    """`load` for a mean of `on` seconds, after a mean of `off` seconds of silence."""

    load: float
    on: float
    off: float
    seed: str


class Background(Struct, frozen=True, kw_only=True):
    transport: Literal["udp", "tcp"]
    flows: int
    pods: tuple[int, ...]
    # (time, load), each held until the next; empty where there is a burst.
    points: tuple[tuple[float, float], ...] = ()
    repeat: float | None = None
    burst: Burst | None = None

    def changes(self) -> Iterator[tuple[float, float]]:
        """(time, load) in order of time, perhaps without end. Before the first the load is 0."""
        if self.burst is not None:
            return _bursts(self.burst)
        if self.repeat is None:
            return iter(self.points)
        starts = (lap * self.repeat for lap in itertools.count())
        return ((start + at, load) for start in starts for at, load in self.points)


def _bursts(burst: Burst) -> Iterator[tuple[float, float]]:
    draws = random.Random(burst.seed)
    now = 0.0
    while True:
        now += draws.expovariate(1 / burst.off)
        yield now, burst.load
        now += draws.expovariate(1 / burst.on)
        yield now, 0.0


def summed_changes(backgrounds: Sequence[Background]) -> Iterator[tuple[float, float]]:
    """(time, the sum of all their loads), whenever one of them changes."""
    loads = [0.0] * len(backgrounds)
    streams = (zip(each.changes(), itertools.repeat(i)) for i, each in enumerate(backgrounds))
    for (at, load), index in heapq.merge(*streams):
        loads[index] = load
        yield at, sum(loads)


class LoadCurve:
    """The sum of some backgrounds at any time, worked out as far ahead as it is asked for."""

    def __init__(self, backgrounds: Sequence[Background]) -> None:
        self._changes = itertools.chain(summed_changes(backgrounds), [(math.inf, 0.0)])
        self._times = [0.0]
        self._loads = [0.0]

    def at(self, time: float) -> float:
        return self._loads[self._segment(time)]

    def segments(self, start: float, end: float) -> list[tuple[float, float]]:
        """(seconds, load) for each level stretch between two times."""
        first, last = self._segment(start), self._segment(end)
        edges = [start, *self._times[first + 1 : last + 1], end]
        lengths = (after - before for before, after in itertools.pairwise(edges))
        return list(zip(lengths, self._loads[first : last + 1], strict=True))

    def _segment(self, time: float) -> int:
        while self._times[-1] <= time:
            at, load = next(self._changes)
            self._times.append(at)
            self._loads.append(load)
        return max(bisect_right(self._times, time) - 1, 0)
