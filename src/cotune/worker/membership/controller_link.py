"""Joins the pure `Lead` to the controller's replicas."""

import asyncio
import contextlib
import math
import sys
import time
from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from cotune.core.messages import Report, Update, Vacant
from cotune.core.tickets import Address, Ticket
from cotune.transport import Channel
from cotune.transport.control_traffic import CONTROL_TRAFFIC
from cotune.transport.uplink import Uplink
from cotune.worker.context import Context
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Knock, Work
from cotune.worker.core.report_queue import ReportQueue
from cotune.worker.membership.discovery import seen_from
from cotune.worker.membership.proxy import act_as_proxy
from cotune.worker.membership.vacancy import is_on_machine_of, knock
from cotune.worker.tasks import Tasks

# A lead that was cut off is back for this long before it counts on not having been replaced.
_HEARING_S = 2.0
_ANSWER_S = 3.0
_EPOCH = time.time() - time.monotonic()

_decode = msgspec.msgpack.Decoder(Update | None).decode


async def ask_about(ticket: Ticket) -> Update | None:
    """What the ledger says of the job; None if no leader answers. Raises if the key is refused."""
    updates: list[Update] = []

    def on_update(update: Update) -> None:
        if update.entry and not update.launches:  # It is for a lead, and overtook the inquiry.
            return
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
        self._began_at, self._cut_off_at = self._clock(), -math.inf
        self._stepped_at, self._holdings = -math.inf, context.holdings
        # Until when it had heard no leader at all, if that was for long.
        self._unled_until, self._has_had_leader = -math.inf, False
        self._queue, self._traffic = ReportQueue(), CONTROL_TRAFFIC.get(None)
        self._timer: asyncio.TimerHandle | None = None
        # To a new launch that passes this lead's reports on; and the task that does so for another.
        self._proxy: Channel | None = None
        self._proxying: asyncio.Task[None] | None = None
        self._calls = Tasks()
        self._calls.outcome.add_done_callback(lambda done: context.tasks.settle(done.exception()))
        if self._ticket.controllers:
            self._calls.start(self._uplink.run())

    @property
    def lacks_leader(self) -> bool:
        return bool(self._ticket.controllers) and not (self._uplink.connected or self._proxy)

    @property
    def is_cut_off(self) -> bool:
        return self._uplink.is_cut_off and not self._proxy

    def note_idle(self, idle_s: float | None) -> None:
        """An outage may be older than this lead, whose workers know when they last stepped."""
        if idle_s is not None:
            self._stepped_at = max(self._stepped_at, self._clock() - idle_s)

    def send(self, report: Report) -> None:
        """No save, restart or end waits behind a backlog."""
        pacer, now = self._traffic and self._traffic.pacer, self._clock()
        may_wait = pacer and report.phase == "running" and not (report.checkpoint or report.entry)
        self._queue.add(now, report, pacer.quantum if pacer and may_wait else sys.maxsize)
        self._send_due(now, at_once=not may_wait)

    def _send_due(self, now: float, at_once: bool = False) -> None:
        pacer = self._traffic and self._traffic.pacer
        rate = pacer.bucket.rate if pacer and not at_once else math.inf
        for report in self._queue.take(now, rate):
            self._write(report)
        if self._timer:
            self._timer.cancel()
        if (due_at := self._queue.due_at) < math.inf:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_at(due_at, lambda: self._send_due(max(due_at, loop.time())))

    def _write(self, report: Report) -> None:
        report = replace(report, epoch=_EPOCH)
        if report.request and not report.generation:
            since = self._stepped_at if self._stepped_at > -math.inf else self._began_at
            until = max(self._cut_off_at, self._unled_until)
            report = replace(report, cut_off_s=max(0.0, until - since))
        if self._uplink.older:
            report = replace(report, spec=report.spec and report.spec.for_0_5_1())
            if request := report.request:
                report = replace(report, request=replace(request, spec=request.spec.for_0_5_1()))
        if self._proxy and not self._uplink.connected:
            return self._proxy.send(msgspec.msgpack.encode(report))
        self._uplink.send(report)

    async def use_proxy(self, channel: Channel) -> None:
        """The other end of `act_as_proxy`."""
        if not (self.lacks_leader and self._uplink.is_cut_off):
            return
        self._proxy = channel
        channel.send(b"")
        try:
            while True:
                update = _decode(await channel.receive())
                if not self._uplink.connected:
                    self._on_update(update) if update else self._on_leader()
        finally:
            self._proxy = None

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
        self._perform(self._lead.goodbye(self._clock()))
        self._send_due(self._clock(), at_once=True)
        if self._proxy:
            self._proxy.close()
        await self._calls.stop()

    def _on_leader(self) -> None:
        if not self._has_had_leader and self._clock() - self._began_at > _HEARING_S:
            self._unled_until = self._clock()
        self._has_had_leader = True
        self._perform(self._lead.connected(self._clock()))

    async def _knock(self, at: Knock) -> None:
        found, lead = await knock(self._ticket, at.door), self._lead
        is_beside = found == "vacant" and is_on_machine_of(lead.doors, at.door)
        if isinstance(found, str) and not at.only_holds:
            hear = lead.vacated if is_beside else lead.unanswered
            self._perform(hear(self._clock(), at.generation))
        if found == "vacant":
            is_proof = is_beside or self._holdings.has_lead_exited
            self._perform(lead.found(self._clock(), at, None, is_proof))
        elif found != "silent":
            if found.lead and lead.awaits_save_of(found.holds):
                self._offer_proxy(seen_from(found.home or at.door, found.lead[1]))
            self._perform(lead.found(self._clock(), at, found.holds))

    def _offer_proxy(self, door: Address) -> None:
        if not self._proxying or self._proxying.done():
            self._proxying = self._calls.start(act_as_proxy(self._ticket, door))

    def _on_update(self, update: Update) -> None:
        self._perform(self._lead.receive(self._clock(), update))
        # They are not for an earlier lead, whose own doors they may be.
        is_newest = update.entry and update.entry.configuration.generation == self._lead.generation
        for token, door in update.silent_doors if is_newest else ():
            if is_on_machine_of(self._lead.doors, door):
                self._calls.start(self._tell_if_vacant(token, door))

    async def _tell_if_vacant(self, token: int, door: Address) -> None:
        # No two can listen at one address.
        if door in self._lead.doors or await knock(self._ticket, door) == "vacant":
            self._uplink.send(Vacant(token))
