"""How much of a job's trace the ledger holds, and when and how the rest is to be written."""

from collections.abc import Callable
from math import inf

from cotune.controller.core.trace import Span, Trace
from cotune.core.configuration import Position
from cotune.core.measurements import Measurement

# A trace is saved whole, and then this many times as only the steps since.
TRACE_PARTS = 8
# A new leader goes through all unsaved steps again, so a job with this many is saved sooner.
_MANY_STEPS, _SOONER_S = 64, 20.0


class SavedTrace:
    def __init__(self, now: float) -> None:
        self.trace = Trace()
        # A lead forgets its measurements up to here. It never decreases, nor passes the trace.
        self.position = self.trace.position
        self._due_at = now
        # Steps since it was last written, and writes since it was last written whole.
        self._steps = self._parts = 0

    @property
    def lags(self) -> bool:
        return self.trace.position > self.position

    def load(self, trace: Trace, read: Callable[[str], list[Span] | None]) -> None:
        for part in range(1, TRACE_PARTS + 1):
            spans = read(f"steps-{part}")
            # A part that is no newer is left over from before the trace was last saved whole.
            if not spans or (spans[0].generation, spans[0].last) <= trace.position:
                break
            self._parts = part
            for span in spans:
                trace.append(span)
        self.trace, self.position = trace, trace.position

    def add(self, measurement: Measurement, ended_at: float) -> None:
        self.trace.add(measurement, ended_at)
        self._steps += 1

    def is_due(self, now: float) -> bool:
        return now >= self._due_at - _SOONER_S * (self._steps >= _MANY_STEPS)

    def schedule(self, when: float = -inf) -> None:
        self._due_at = when

    def next_part(self) -> tuple[str, object]:
        """The name and value that save the trace up to its newest step."""
        steps, self._steps = self._steps, 0
        if steps >= len(self.trace.recent) or self._parts == TRACE_PARTS:
            self._parts = 0
            return "trace", self.trace
        self._parts += 1
        return f"steps-{self._parts}", self.trace.last_steps(steps)

    def written(self, position: Position) -> None:
        self.position = position
