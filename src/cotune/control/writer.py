"""Writes to the ledger one transaction at a time, and learns the fate of each for certain."""

from enum import Enum, auto

from cotune.control.records import SERIAL
from cotune.core.transactions import Outcome, Transaction

_FIRST_LATENCY_S = 0.01
_LATENCY_GAIN = 0.2
# A longer write met an outage, which says nothing of the next.
_LONGEST_LATENCY_S = 0.25


class _Stage(Enum):
    FIRST_TRY = auto()
    # An earlier try timed out, and may have been applied.
    RETRY = auto()
    # A retry met a conflict. If the serial is ours, the earlier try was applied.
    CONFIRM = auto()


class Writer:
    """Each write compares the serial and raises it, so a late copy of any write is void."""

    def __init__(self, stored_serial: bytes | None) -> None:
        self._stored = stored_serial
        self._flight: Transaction | None = None
        self._stage = _Stage.FIRST_TRY
        self._started_at = 0.0
        self._ids = 0
        self.latency_s = _FIRST_LATENCY_S

    @property
    def busy(self) -> bool:
        return self._flight is not None

    @property
    def next_serial(self) -> int:
        return int(self._stored or 0) + 1

    def awaits(self, transaction_id: int) -> bool:
        return self._flight is not None and self._flight.id == transaction_id

    def begin(self, now: float, put: dict[str, bytes], delete: tuple[str, ...]) -> Transaction:
        self._stage, self._started_at = _Stage.FIRST_TRY, now
        return self._send({SERIAL: self._stored}, put | {SERIAL: b"%d" % self.next_serial}, delete)

    def settle(self, now: float, outcome: Outcome) -> Transaction | Outcome:
        """The next try, or the write's fate: SAVED, CONFLICT or DEPOSED."""
        flight = self._flight
        assert flight
        serial = flight.put[SERIAL]
        if outcome is Outcome.UNKNOWN:
            if self._stage is _Stage.FIRST_TRY:
                self._stage = _Stage.RETRY
            return self._send(flight.expect, flight.put, flight.delete_prefixes)
        if outcome is Outcome.CONFLICT and self._stage is _Stage.RETRY:
            # Reading would not do: only a write shows that a majority of replicas hold it.
            self._stage = _Stage.CONFIRM
            return self._send({SERIAL: serial}, {SERIAL: serial}, ())
        if outcome is Outcome.SAVED:
            self._stored, self._flight = serial, None
            took = min(now - self._started_at, _LONGEST_LATENCY_S)
            self.latency_s += _LATENCY_GAIN * (took - self.latency_s)
        return outcome

    def _send(
        self, expect: dict[str, bytes | None], put: dict[str, bytes], delete: tuple[str, ...]
    ) -> Transaction:
        self._ids += 1
        self._flight = Transaction(self._ids, expect, put, delete)
        return self._flight
