"""The measurements that a lead keeps until the controller has saved what they teach."""

from collections import deque
from itertools import islice

from msgspec.structs import replace

from cotune.core.configuration import Position
from cotune.core.measurements import Measurement
from cotune.core.messages import MEASUREMENTS_PER_REPORT

# Past this, the oldest go. A divergence never does: no step follows it until a controller answers.
CAPACITY = 50_000


class Backlog:
    def __init__(self) -> None:
        self._sent: deque[Measurement] = deque()
        self.unsent: deque[Measurement] = deque(maxlen=CAPACITY)
        self._last_sent: Position | None = None
        self._added_at: float | None = None

    def __len__(self) -> int:
        return len(self._sent) + len(self.unsent)

    def add(self, now: float, measurement: Measurement) -> None:
        since_s = None if self._added_at is None else now - self._added_at
        self.unsent.append(replace(measurement, clock=now, since_s=since_s))
        self._added_at = now

    def next_batch(self) -> tuple[Position | None, tuple[Measurement, ...]]:
        """Mark the oldest unsent measurements as sent; return what they follow, and them."""
        follows, unsent, sent = self._last_sent, self.unsent, self._sent
        if len(unsent) <= MEASUREMENTS_PER_REPORT:
            batch = tuple(unsent)
            unsent.clear()
        else:
            batch = tuple(islice(unsent, MEASUREMENTS_PER_REPORT))
            for _ in batch:
                unsent.popleft()
        if batch:
            sent.extend(batch)
            self._last_sent = (batch[-1].generation, batch[-1].step)
            while len(sent) > CAPACITY:
                sent.popleft()
        return follows, batch

    def rewind(self) -> None:
        """Count everything as unsent."""
        self.unsent = deque(self._sent + self.unsent, maxlen=CAPACITY)
        self._sent.clear()
        self._last_sent = None

    def forget(self, saved: Position) -> None:
        sent = self._sent
        while sent and (sent[0].generation, sent[0].step) <= saved:
            sent.popleft()
