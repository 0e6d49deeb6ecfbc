"""Measures the time in which a process did not run, from how late its own timer fires."""

from cotune.worker.core.heartbeat import TICK_S

# A busy machine may delay a timer by this much.
_SHORTEST_S = 1.0


class PauseDetector:
    """`cpu_s` is the process's time on a core. A script that holds the interpreter is no pause."""

    def __init__(self, now: float, cpu_s: float) -> None:
        self._ticked_at, self._cpu_s, self._paused_s = now, cpu_s, 0.0

    def tick(self, now: float, cpu_s: float) -> None:
        """At least every `TICK_S`, while the process runs."""
        late_s = now - self._ticked_at - TICK_S - (cpu_s - self._cpu_s)
        if late_s > _SHORTEST_S:
            self._paused_s += late_s
        self._ticked_at, self._cpu_s = now, cpu_s

    def take(self, now: float, cpu_s: float) -> float:
        """The seconds of pause since the last call."""
        self.tick(now, cpu_s)
        paused_s, self._paused_s = self._paused_s, 0.0
        return paused_s
