"""One term of a replica as leader: feeds the pure controller, and does what it asks."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial

import structlog
from msgspec.structs import replace

from cotune.controller.collector import Collector, Listeners, Stores
from cotune.controller.core import records, status
from cotune.controller.core.controller import Controller
from cotune.controller.core.findings import Findings
from cotune.controller.core.work import (
    Adopt,
    Cancel,
    Collect,
    Delete,
    Done,
    Override,
    Reserve,
    Seed,
    Send,
    StepDown,
    Weigh,
    Work,
)
from cotune.controller.guard import GuardedPolicy
from cotune.controller.live import Recent
from cotune.controller.metrics import Metrics
from cotune.controller.requests import Explain, FindCheckpoint, NeedsStore, Request, Status
from cotune.controller.suspects import Suspects
from cotune.core.entries import Entry
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec
from cotune.core.measurements import LinkSample
from cotune.core.messages import Report
from cotune.core.transactions import Outcome, Transaction
from cotune.history.events import Event, JobAccounted
from cotune.history.report.content import Content
from cotune.storage.checkpoints import StoreError
from cotune.storage.ledger.term import Term
from cotune.tuning.policies import make_policy

# Time for leads to report to a new leader, before its first plan; and more for each job.
_GATHERING_S, _GATHERING_EACH_S = 0.1, 0.002
# A lead hears of a checkpoint once the store has its record too, or after this long.
_FILING_S = 2.0
_ROOM_CHECK_S = 5.0
# After a restore, leads are heard only once the store has said which tickets are revoked.
_CALLING_S, _POLL_S = 15.0, 0.2
_UNIX_AT_ZERO = time.time() - time.monotonic()

_log = structlog.get_logger()


def now() -> float:
    """Close to Unix time, so that replicas roughly agree; but it never jumps."""
    return _UNIX_AT_ZERO + time.monotonic()


class TermOver(Exception):
    pass


class Leader:
    def __init__(
        self,
        term: Term,
        fleet: FleetSpec,
        metrics: Metrics,
        send: Callable[[Send], None],
        stores: Stores | None,
        record: Callable[[Event], None],
        suspects: Suspects,
    ) -> None:
        self.term, self._suspects, self._stores = term, suspects, stores
        self._metrics, self._send, self._record = metrics, send, record
        on_error = metrics.errors.labels("policy").inc
        policy = GuardedPolicy(make_policy(fleet.policy, fleet), fleet, on_error)
        self.controller = Controller(fleet, policy, term.values, now(), bool(stores))
        errors, emptied = metrics.errors.labels("collection"), self.controller.emptied
        listeners = Listeners(
            self._surveyed, self._release, self._spares, emptied, lambda _: errors.inc()
        )
        self._collector = Collector(stores, listeners, self.controller.era) if stores else None
        # By job: what waits for its record to be filed, and the timer that ends the wait.
        self._held: dict[str, tuple[list[Send], asyncio.TimerHandle]] = {}
        self._recent = Recent(now())
        self._command_ids = itertools.count()
        self._commands: dict[int, asyncio.Future[bool]] = {}
        self._over = False
        self._store_seen_at = math.inf

    async def run(self) -> str:
        """Lead until the term ends, and say why it did."""
        tasks = [asyncio.create_task(self._tick())]
        if collector := self._collector:
            review = collector.review(self.controller.to_review())
            upkeep = collector.run(), review, self._watch_room()
            tasks += (asyncio.create_task(self._supervise(work)) for work in upkeep)
        try:
            return await self.term.ended()
        finally:
            for task in tasks:
                task.cancel()
            self._resign()
            for saved in self._commands.values():
                saved.set_result(False)

    def report(self, job: str, report: Report) -> None:
        if not self._suspects.is_unheard(now(), job):
            self._step(partial(self.controller.report, now(), job, report), job)

    def hung_up(self, job: str, last: Report) -> None:
        self.controller.hung_up(now(), job, last)

    def disconnected(self, job: str) -> None:
        self.controller.disconnected(job)

    def link_sample(self, sample: LinkSample) -> None:
        if self.controller.link_sample(now(), sample):
            self._recent.sampled(now(), sample, self.controller.links.specs[sample.pod].capacity)

    async def confirm(self) -> None:
        """An empty write proves that no successor has saved anything that an answer would lack."""
        saved = self.term.commit(Transaction(0, {}, {}))
        if await asyncio.shield(saved) is not Outcome.SAVED or self._over:
            raise TermOver

    def content(self, first: str) -> Content:
        return self._recent.content(self.controller, now(), first, self.log)

    async def answer(self, request: Request) -> object:
        """Raises `InputError` for a wrong request, `StoreError` and `TermOver`."""
        findings = None
        if isinstance(request, Reserve) and self.controller.is_emptying(request.job):
            await self._survey(request.job)  # It takes its turn after a deletion that is under way.
            if self.controller.is_emptying(request.job):
                raise StoreError(
                    f"an old job named {request.job!r} is still being deleted; every store node"
                    " must answer for that, or be overridden"
                )
        if isinstance(request, Adopt):
            await self._await_lead(request.job)
        if isinstance(request, NeedsStore):
            findings = await self._survey(request.job)
        elif isinstance(request, Delete):
            findings = await self._look_before_deleting(request.job)
        elif isinstance(request, Cancel):  # After a restore, the ledger may not know it.
            with contextlib.suppress(StoreError, TimeoutError):
                async with asyncio.timeout(_FILING_S):
                    await self._survey(request.job)
        await self.confirm()
        match request:
            case Status():
                return status.fleet_status(self.controller, now())
            case Explain(job, first, last):
                return status.explain(self.controller, now(), job, first, last, self.log(job))
            case FindCheckpoint(job, step, adopts, before):
                return self.controller.checkpoint(
                    now(), job, step, findings or Findings(), adopts, before
                )
        command_id = next(self._command_ids)
        self._step(partial(self.controller.command, now(), command_id, request, findings))
        if self._over:
            raise TermOver
        saved = self._commands[command_id] = asyncio.get_running_loop().create_future()
        if not await asyncio.shield(saved):
            raise TermOver
        if isinstance(request, Reserve | Seed | Cancel):
            await self._file(request)
        elif isinstance(request, Override | Weigh):
            await self._file_terms(request.job)
        _log.info(
            "command_saved", command=type(request).__name__, job=getattr(request, "job", None)
        )
        return None

    def log(self, job: str) -> list[Entry]:
        """The job's entries that the ledger still holds."""
        last = status.find_job(self.controller, now(), job).number
        numbers = range(max(1, last - records.KEPT_ENTRIES), last + 1)
        keys = [records.entry_key(job, number) for number in numbers]
        values = self.term.values
        return [records.decode(key, values[key], Entry) for key in keys if key in values]

    async def _supervise(self, work: Awaitable[None]) -> None:
        try:
            await work
        except Exception:  # No launch could begin without it.
            self._fail()

    async def _watch_room(self) -> None:
        while self._stores and (spare_bytes := self._stores.spare_bytes()) is not None:
            self._step(partial(self.controller.store_has_room, now(), spare_bytes))
            await asyncio.sleep(_ROOM_CHECK_S)

    async def _survey(self, job: str) -> Findings | None:
        if self._collector is None:
            return None
        findings = await self._collector.survey(job, self.controller.record(now(), job))
        self._store_seen_at = min(self._store_seen_at, now())
        if findings.record or findings.own_steps:
            self._surveyed(job, findings)
        return findings

    async def _await_lead(self, name: str) -> None:
        """To adopt a snapshot ends the job, which may be training and have yet to call."""
        findings = await self._survey(name)
        while findings and findings.strays and now() < self._store_seen_at + _CALLING_S:
            job = self.controller.jobs.get(name)
            if job and (job.running or job.testimony.evidence or job.outcome):
                return
            await asyncio.sleep(_POLL_S)

    async def _look_before_deleting(self, job: str) -> Findings | None:
        """After a restore the store may have a later record, for which it would spare the job."""
        record = self.controller.record(now(), job)
        if self._collector is None or (record.has_begun and record.era == self.controller.era):
            return None
        with contextlib.suppress(StoreError):  # It writes, and a full store must be able to delete.
            await self._survey(job)
        return await self._collector.glance(job)

    async def _file(self, command: Reserve | Seed | Cancel) -> None:
        """So that no restore undoes it. A cancelled job stops without waiting for this."""
        try:
            if self._collector:
                await self._collector.file(command.job, self.controller.record(now(), command.job))
        except StoreError as error:
            if isinstance(command, Cancel):
                raise StoreError(
                    f"job {command.job!r} is cancelled, but the store has yet to save that, so a"
                    f" restore could undo it; repeat this once the store is back ({error})"
                ) from None
            raise

    async def _file_terms(self, job: str) -> None:
        """If the store is away, the collector files them once it is back."""
        if self._collector and (record := self.controller.record(now(), job)).checkpoints:
            with contextlib.suppress(StoreError, TimeoutError):
                async with asyncio.timeout(_FILING_S):
                    await self._collector.file(job, record)

    def _spares(self, job: str, findings: Findings) -> bool:
        return self._over or self.controller.spares(job, findings)

    def _surveyed(self, job: str, findings: Findings) -> None:
        self._store_seen_at = min(self._store_seen_at, now())
        self._step(partial(self.controller.surveyed, now(), job, findings))

    def _collect(self, collect: Collect) -> None:
        job, entry = collect.job, collect.record and collect.record.entry
        if self._collector is None:
            return None if collect.record else self.controller.emptied(job)
        self._collector.add(collect)
        if entry and entry.kind in ("checkpoint", "finish") and job not in self._held:
            self._held[job] = (
                [],
                asyncio.get_running_loop().call_later(_FILING_S, self._release, job),
            )

    def _release(self, job: str) -> None:
        if job in self._held:
            sends, timer = self._held.pop(job)
            timer.cancel()
            for send in () if self._over else sends:
                self._send(send)

    async def _tick(self) -> None:
        interval = self.controller.fleet.control_interval
        due = now() + min(_GATHERING_S + _GATHERING_EACH_S * len(self.controller.jobs), interval)
        while True:
            await asyncio.sleep(due - now())
            with self._metrics.plan_s.time():
                self._step(partial(self.controller.tick, now()))
            # Plans missed in a stall are not made up: the policy counts on their pace.
            due = max(due + interval, now() + interval / 2)

    def _step(self, event: Callable[[], list[Work]], cause: str | None = None) -> None:
        if self._over:
            return
        try:
            for work in event():
                self._perform(work)
        except InputError:
            raise
        except Exception:
            if cause is not None:
                self._suspects.blame(now(), cause)
            self._fail(cause)

    def _fail(self, job: str | None = None) -> None:
        """The controller's state is now in doubt, but the ledger's is not."""
        self._metrics.errors.labels("controller").inc()
        _log.exception("controller_failed", job=job)
        self._resign()

    def _perform(self, work: Work) -> None:
        match work:
            case Send(job) if job in self._held:
                self._held[job][0].append(work)
            case Send():
                self._send(work)
            case Transaction():
                put = {key: records.deflate(value) for key, value in work.put.items()}
                self._metrics.written.inc(sum(map(len, put.values())))
                outcome = self.term.commit(replace(work, put=put))
                outcome.add_done_callback(partial(self._written, work, now()))
            case Collect():
                self._collect(work)
            case Done(command_id):
                self._commands.pop(command_id).set_result(True)
            case StepDown(why):
                _log.warning("stepping_down", why=why)
                self._resign()

    def _written(
        self, transaction: Transaction, began: float, future: asyncio.Future[Outcome]
    ) -> None:
        outcome = future.result()
        self._step(partial(self.controller.written, now(), transaction.id, outcome))
        if outcome is Outcome.SAVED:
            self._metrics.write_s.observe(now() - began)
            for key, value in transaction.put.items():
                if entry := records.decode_entry(key, value):
                    self._note(entry)

    def _note(self, entry: Entry) -> None:
        self._metrics.entries.labels(entry.kind).inc()
        configuration = entry.configuration
        job = self.controller.jobs.get(configuration.job)
        if job and entry.kind in ("checkpoint", "finish"):
            self._record(JobAccounted(time.time(), job.name, job.books.account))
        _log.info(
            "entry_saved",
            job=configuration.job,
            number=entry.number,
            kind=entry.kind,
            generation=configuration.generation,
            version=configuration.version,
            step=configuration.effective_step,
            bits=configuration.setting.bits,
            accumulation=configuration.setting.accumulation,
            landing=configuration.setting.landing,
            ceiling=configuration.grant.ceiling,
            reason=configuration.reason.code,
            why=configuration.reason.text,
            checkpoint=entry.checkpoint and entry.checkpoint.step,
            outcome=entry.ending and entry.ending.outcome,
        )

    def _resign(self) -> None:
        self._over = True
        self.term.resign()
