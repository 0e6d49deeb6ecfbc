"""Joins the pure `Lead` to the controller's replicas."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from cotune.core.messages import Report, Update
from cotune.core.tickets import Ticket
from cotune.transport.uplink import Uplink
from cotune.worker.context import Context
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Knock, Work
from cotune.worker.membership.vacancy import is_on_machine_of, knock
from cotune.worker.tasks import Tasks

# A lead that was cut off is back for this long before it counts on not having been replaced.
_HEARING_S = 2.0
_ANSWER_S = 3.0
_EPOCH = time.time() - time.monotonic()


async def ask_about(ticket: Ticket) -> Update | None:
    """What the ledger says of the job; None if no leader answers. Raises if the key is refused."""
    updates: list[Update] = []

    def on_update(update: Update) -> None:
        updates.append(update)
        calls.settle()

    uplink = Uplink.of_job(ticket, lambda: uplink.send(Report(inquires=True)), on_update)
    calls = Tasks()
    calls.start(uplink.run())
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_ANSWER_S):
                await calls.outcome
    finally:
        await calls.stop()
    return updates[0] if updates else None


class ControllerLink:
    """It outlasts the worker's own tasks, so that the ledger can hear why they stopped."""

    def __init__(
        self, context: Context, lead: Lead, perform: Callable[[Iterable[Work]], None]
    ) -> None:
        self._ticket, self._lead, self._perform = context.placement.ticket, lead, perform
        self._clock = asyncio.get_running_loop().time
        self._uplink = Uplink.of_job(self._ticket, self._on_leader, self._on_update)
        self._cut_off_at = -math.inf
        self._calls = Tasks()
        self._calls.outcome.add_done_callback(lambda done: context.tasks.settle(done.exception()))
        if self._ticket.controllers:
            self._calls.start(self._uplink.run())

    @property
    def lacks_leader(self) -> bool:
        return bool(self._ticket.controllers) and not self._uplink.connected

    def send(self, report: Report) -> None:
        self._uplink.send(replace(report, epoch=_EPOCH))

    def share(self) -> float:
        """Of its grant, that the job may use now. Call at each tick of a pulse."""
        now = self._clock()
        was_cut_off = now - self._cut_off_at < _HEARING_S
        if self._uplink.is_cut_off or (was_cut_off and self.lacks_leader):
            self._cut_off_at = now
        return self._lead.share(is_cut_off=now - self._cut_off_at < _HEARING_S)

    def knock(self, at: Knock) -> None:
        self._calls.start(self._knock(at))

    async def close(self) -> None:
        await self._calls.stop()

    def _on_leader(self) -> None:
        self._perform(self._lead.connected(self._clock()))

    async def _knock(self, at: Knock) -> None:
        found, lead = await knock(self._ticket, at.door), self._lead
        if found == "silent":
            return self._perform(lead.unanswered(self._clock(), at.generation))
        if found == "vacant":
            hear = lead.vacated if is_on_machine_of(lead.doors, at.door) else lead.unanswered
            self._perform(hear(self._clock(), at.generation))
        self._perform(lead.found(self._clock(), at, None if found == "vacant" else found.holds))

    def _on_update(self, update: Update) -> None:
        self._perform(self._lead.receive(self._clock(), update))
