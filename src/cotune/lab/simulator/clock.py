"""Virtual time."""

import heapq
import itertools
import math
from collections.abc import Callable
from typing import Any, TypeAlias, TypeVarTuple

Arguments = TypeVarTuple("Arguments")

# [time, order of scheduling, action or None once cancelled, arguments]
Timer: TypeAlias = list[Any]


class Clock:
    """Runs actions in order of time, and those of the same time in the order of scheduling."""

    def __init__(self) -> None:
        self.now = 0.0
        self._timers: list[Timer] = []
        self._order = itertools.count()
        self._until = math.inf

    def at(self, time: float, action: Callable[[*Arguments], None], *args: *Arguments) -> Timer:
        timer = [time if time > self.now else self.now, next(self._order), action, args]
        heapq.heappush(self._timers, timer)
        return timer

    def after(self, delay: float, action: Callable[[*Arguments], None], *args: *Arguments) -> Timer:
        return self.at(self.now + delay, action, *args)

    @staticmethod
    def cancel(timer: Timer | None) -> None:
        if timer is not None:
            timer[2] = None

    def run(self, until: float) -> None:
        self._until = until
        timers = self._timers
        while timers and timers[0][0] <= self._until:
            time, _, action, args = heapq.heappop(timers)
            if action is not None:
                self.now = time
                action(*args)
        if self._until > self.now:
            self.now = self._until

    def stop(self) -> None:
        self._until = -math.inf
