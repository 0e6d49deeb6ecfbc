"""Lets a backlog of measurements out in pieces, each of which waits for the grant."""

from collections import deque
from collections.abc import Iterator
from math import ceil, inf

from msgspec.structs import replace

from cotune.core.messages import Report, encode

# The leader knows nothing of a job until it has all that went before, and must not think it silent.
LONGEST_WAIT_S = 10.0
# Smaller pieces would be mostly headers.
_SMALLEST_PIECE = 4096
# The rest is left to the job's rounds.
_SHARE_OF_RATE = 0.5


class ReportQueue:
    def __init__(self) -> None:
        # Each with its size, and the time since which it waits.
        self._pieces: deque[tuple[Report, float, float]] = deque()
        self._paid_at = -inf

    @property
    def due_at(self) -> float:
        return min(self._paid_at, self._pieces[0][2] + LONGEST_WAIT_S) if self._pieces else inf

    def add(self, now: float, report: Report, quantum: int) -> None:
        if report.follows is None:  # It begins again with the oldest, so the rest is needless.
            self._pieces.clear()
        size, steps = len(encode(report)), report.measurements
        count = max(1, min(ceil(size / max(quantum, _SMALLEST_PIECE)), len(steps)))
        if count == 1 and not self._pieces:  # An ordinary report, for which rounds wait instead.
            self._paid_at = -inf
        follows = report.follows
        for number in range(count):
            own = steps[len(steps) * number // count : len(steps) * (number + 1) // count]
            piece = replace(report, measurements=own, follows=follows)
            if number < count - 1:
                piece = replace(piece, more=True, checkpoint=None, request=None)
                follows = own[-1].generation, own[-1].step
            self._pieces.append((piece, size / count, now))

    def take(self, now: float, rate: float) -> Iterator[Report]:
        """Those that may leave. With no limit on the rate, that is all."""
        while self._pieces and (rate == inf or self.due_at <= now):
            piece, size, added_at = self._pieces.popleft()
            self._paid_at = now + size / (_SHARE_OF_RATE * rate)
            yield replace(piece, clock=piece.clock + (now - added_at))
