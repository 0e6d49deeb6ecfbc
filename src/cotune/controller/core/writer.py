"""Writes to the ledger, one transaction at a time."""

from cotune.controller.core.records import SERIAL
from cotune.core.transactions import Transaction

_FIRST_LATENCY_S = 0.01
_LATENCY_GAIN = 0.2
# A longer write met an outage, which says nothing of the next.
_LONGEST_LATENCY_S = 0.25


class Writer:
    """Each write compares the serial and raises it.

    So a write succeeds only on the very ledger that it was planned from, with every job's last
    entry as the controller believes it to be. A late copy of a write that timed out is void.
    """

    def __init__(self, stored_serial: bytes | None) -> None:
        self._stored = stored_serial
        self._started_at = 0.0
        self.next_serial = int(stored_serial or 0) + 1
        self.busy = False
        self.latency_s = _FIRST_LATENCY_S

    def awaits(self, transaction_id: int) -> bool:
        return self.busy and transaction_id == self.next_serial

    def begin(self, now: float, put: dict[str, bytes], delete: tuple[str, ...]) -> Transaction:
        self.busy, self._started_at = True, now
        serial = b"%d" % self.next_serial
        return Transaction(self.next_serial, {SERIAL: self._stored}, put | {SERIAL: serial}, delete)

    def saved(self, now: float) -> None:
        self.busy, self._stored = False, b"%d" % self.next_serial
        self.next_serial += 1
        took = min(now - self._started_at, _LONGEST_LATENCY_S)
        self.latency_s += _LATENCY_GAIN * (took - self.latency_s)
