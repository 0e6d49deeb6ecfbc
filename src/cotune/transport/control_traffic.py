"""Has a gateway pay from its grant for what its channels send: roll calls, pings and reports.

Only a backlog of reports can wait, as silence gets a worker dropped. The rest leave at once, and
data yields to them afterwards. What is sent between two generations is owed to the next.
"""

from contextvars import ContextVar

from cotune.transport.pacer import Pacer


class ControlTraffic:
    def __init__(self) -> None:
        self.pacer: Pacer | None = None
        self._owed = 0

    def add(self, sent_bytes: int) -> None:
        self._owed += sent_bytes
        if self.pacer and self._owed:
            self.pacer.charge(self._owed)
            self._owed = 0

    def pay_with(self, pacer: Pacer | None) -> None:
        self.pacer = pacer
        self.add(0)


# Of the worker whose task is running, so that none of its channels is missed.
CONTROL_TRAFFIC: ContextVar[ControlTraffic] = ContextVar("control traffic")
