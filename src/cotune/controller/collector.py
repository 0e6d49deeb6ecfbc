"""Keeps the store in step with the ledger: a copy of each job's record, and no unkept checkpoint.

It looks before it writes or deletes, since a restored ledger may be the one that is behind.
"""

import asyncio
import contextlib
import hmac
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable
from typing import NamedTuple
from weakref import WeakValueDictionary

import structlog
from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.findings import Crossing, Findings
from cotune.controller.core.records import JobRecord
from cotune.controller.core.work import Collect
from cotune.core.configuration import Position
from cotune.core.entries import Manifest
from cotune.core.tickets import StoreAccess, derive_key
from cotune.storage.checkpoints import NoCopy, StoreError, StoreRefused
from cotune.storage.checkpoints.contents import (
    SYNCED,
    UPLOAD,
    Contents,
    Edition,
    hashed,
    shard_of,
)
from cotune.storage.checkpoints.store import Store

_RETRY_S = 30.0
# All but a few are first those that a launch waits for. Launches alone must not starve the rest.
_JOBS_AT_ONCE, _IN_ORDER = 32, 8
_SEAL_BYTES = 32
# A new leader looks at one job at a time, with this pause; or the longer while the store is away.
_REVIEW_PAUSE_S, _REVIEW_RETRY_S = 0.05, 2.0
# A job can put what it likes in its bucket, and must hold up no other's review.
_REVIEW_TURN_S = 30.0
_MAX_RECORDS_READ = 16
_HEADERS_S = 5.0
# An unacknowledged snapshot is looked at this often.
_CROSSING_POLL_S = 1.0

_log = structlog.get_logger()


class Stores(NamedTuple):
    """Where jobs' checkpoints are."""

    access: Callable[[str], StoreAccess]
    # A job can write to its own bucket, so a record counts only with a seal made from this.
    key: bytes
    # The most that uploads may still take. None of a store that does not say.
    spare_bytes: Callable[[], float | None] = lambda: None

    def sealed(self, job: str, record: JobRecord) -> bytes:
        content = records.deflate(records.encode(record))
        return self._seal(job, content) + content

    def opened(self, job: str, data: bytes) -> JobRecord | None:
        seal, content = data[:_SEAL_BYTES], data[_SEAL_BYTES:]
        if hmac.compare_digest(seal, self._seal(job, content)):
            return records.decode(f"of job {job!r} in the store", content, JobRecord)
        return None

    def _seal(self, job: str, content: bytes) -> bytes:
        return hmac.digest(derive_key(self.key, job), content, "sha256")


class Listeners(NamedTuple):
    """Each is told of a job."""

    surveyed: Callable[[str, Findings], None]
    # The store has its newest record, or has failed to take it.
    filed: Callable[[str], None]
    # Whether what is found under its forgotten name must stay after all.
    spares: Callable[[str, Findings], bool]
    emptied: Callable[[str], None]
    failed: Callable[[str], None]


class _Look(NamedTuple):
    contents: Contents
    # The cluster's own records among them, by key.
    filed: dict[str, JobRecord]
    findings: Findings

    def copy_of(self, record: JobRecord) -> JobRecord | None:
        return next((each for each in self.filed.values() if _rank(each) == _rank(record)), None)

    def earlier_than(self, record: JobRecord) -> list[str]:
        """The keys of the records that it outdates."""
        editions = self.contents.records.items()
        keys = [key for edition, its in editions if edition < record.edition for key in its]
        for key, other in self.filed.items():
            if other.edition >= record.edition and _rank(other) < _rank(record):
                keys += key, key + SYNCED
        return keys


class Collector:
    """The controller asks again to empty a job, but may never to trim one."""

    def __init__(self, stores: Stores, listeners: Listeners, era: str = "") -> None:
        self._stores, self._tell, self._era = stores, listeners, era
        self._turns = WeakValueDictionary[str, asyncio.Lock]()
        self._due: dict[str, Collect] = {}
        self._failed: dict[str, Collect] = {}
        # The jobs that have an unacknowledged snapshot.
        self._crossing: dict[str, Collect] = {}
        self._busy: set[str] = set()
        self._work, self._rereading = asyncio.Event(), asyncio.Lock()

    def add(self, collect: Collect) -> None:
        self._due[collect.job] = collect
        self._work.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for number in range(_JOBS_AT_ONCE):
                tasks.create_task(self._serve(in_order=number < _IN_ORDER))
            tasks.create_task(self._repeat(self._failed, _RETRY_S))
            tasks.create_task(self._repeat(self._crossing, _CROSSING_POLL_S))

    async def _repeat(self, collects: dict[str, Collect], pause_s: float) -> None:
        while True:
            await asyncio.sleep(pause_s)
            for job, collect in collects.items():  # Last, as a launch may be waiting.
                self._due.setdefault(job, collect)
                self._work.set()
            collects.clear()

    async def review(self, jobs: Iterable[tuple[str, JobRecord]]) -> None:
        """Find what the ledger has lost, and file what an earlier leader or release did not."""
        fresh, failed = iter(jobs), deque[tuple[str, JobRecord]]()
        while turn := next(fresh, None) or (failed and failed.popleft()):
            job, record = turn
            await asyncio.sleep(_REVIEW_PAUSE_S)
            try:
                async with self._turn(job, _REVIEW_TURN_S):
                    look = await self._look(job, record)
                    self._tell.surveyed(job, await self._survey(job, record, look))
            except StoreError:
                failed.append(turn)
                await asyncio.sleep(_REVIEW_RETRY_S)
                continue
            is_filed = look.findings.record or look.copy_of(record)
            is_worth = record.checkpoints or record.cancelled or record.life
            is_owed = (is_worth and not is_filed) or record.unacknowledged
            if is_owed and job not in self._due | self._failed | self._crossing:
                self.add(Collect(job, record))

    async def survey(self, job: str, record: JobRecord) -> Findings:
        """With every whole snapshot, for an operator to choose from."""
        async with self._turn(job):
            return await self._survey(job, record, await self._look(job, record), thorough=True)

    async def glance(self, job: str) -> Findings:
        """All that emptying the job would go by."""
        async with self._turn(job):
            findings = (await self._look(job, None)).findings
            return replace(findings, has_own_objects=bool(await self._store(job).own_keys()))

    async def file(self, job: str, record: JobRecord) -> None:
        """Return once the store has this record, or a later one."""
        async with self._turn(job):
            await self._trim(job, record, insists=True)

    @contextlib.asynccontextmanager
    async def _turn(self, job: str, patience: float | None = None) -> AsyncIterator[None]:
        """What is seen of a job stays true through a turn. Any error in it is that job's alone."""
        try:
            async with asyncio.timeout(patience), self._turns.setdefault(job, asyncio.Lock()):
                yield
        except StoreError:
            raise
        except Exception as error:
            _log.exception("survey_failed", job=job)
            raise StoreError(f"cannot make out the objects of job {job!r}: {error!r}") from None

    def _store(self, job: str) -> Store:
        return Store(self._stores.access(job), patience=0)

    async def _serve(self, in_order: bool) -> None:
        while True:
            if (job := self._next_job(in_order)) is None:
                self._work.clear()
                await self._work.wait()
                continue
            self._busy.add(job)
            self._failed.pop(job, None)
            self._crossing.pop(job, None)
            await self._collect(collect := self._due.pop(job))
            if collect.record and collect.record.unacknowledged:
                self._crossing[job] = collect
            self._busy.remove(job)

    def _next_job(self, in_order: bool) -> str | None:
        free = [collect for job, collect in self._due.items() if job not in self._busy]
        return next((it for it in free if in_order or it.is_awaited), free[0]).job if free else None

    async def _collect(self, collect: Collect) -> None:
        job, record = collect.job, collect.record
        try:
            async with self._turn(job):
                await (self._empty(job) if record is None else self._trim(job, record))
        except StoreError as error:
            if record is not None and not record.is_blank:
                self._failed[job] = collect
            self._filed(job)
            self._note_failure(job, error)

    async def _empty(self, job: str) -> None:
        look = await self._look(job, None)
        if self._tell.spares(job, look.findings):
            look = await self._look(job, blank := JobRecord())
            return self._tell.surveyed(job, await self._survey(job, blank, look))
        await self._store(job).empty(look.contents)
        await self._store(job).require_empty()
        # Nothing that was queued meanwhile may outlive the job.
        self._due.pop(job, None)
        self._tell.emptied(job)

    async def _trim(self, job: str, record: JobRecord, insists: bool = False) -> None:
        store, look = self._store(job), await self._look(job, record)
        contents, findings = look.contents, await self._survey(job, record, look)
        self._tell.surveyed(job, findings)
        # A record whose checkpoint is not there, as another cluster's, supersedes nothing that is.
        is_in_doubt = not findings.holds(record) and (contents.snapshots or record.era != self._era)
        if findings.record or record.is_blank or is_in_doubt:
            if insists and record.cancelled:  # It adds only that to what the store knows.
                latest = findings.current(record)
                await store.put_record(latest.edition, self._stores.sealed(job, latest))
            return self._filed(job)
        doomed, outdated = _superseded(record, contents), look.earlier_than(record)
        try:
            # A listed record may lie in one pod alone. Only a put proves that it is safe.
            if (listed := look.copy_of(record)) is None or insists or outdated:
                await store.put_record(record.edition, self._stores.sealed(job, listed or record))
            self._filed(job)
            doomed += outdated
        finally:  # A full store needs this most.
            await self._delete(job, record, Contents(dict.fromkeys(doomed)))

    async def _delete(self, job: str, record: JobRecord, doomed: Contents) -> None:
        """Earlier snapshots go only once the newest checkpoint is shown to be whole."""
        store, newest = self._store(job), record.checkpoints[-1:]
        earlier = {
            key
            for position, keys in doomed.snapshots.items()
            if newest and position < newest[0].position
            for key in keys
        }
        if hashed(earlier):
            # A job's only checkpoint has no other to stand in for it, so it is read.
            rereads = len(record.checkpoints) == 1
            try:
                async with self._rereading if rereads else contextlib.nullcontext():
                    await store.require_whole(newest[0], rereads)
            except StoreError as error:
                doomed = Contents(key for key in doomed.keys if key not in earlier)
                if not isinstance(error, StoreRefused):
                    self._failed[job] = Collect(job, record)
                self._note_failure(job, error)
        await store.delete(doomed.keys)

    def _note_failure(self, job: str, error: StoreError) -> None:
        self._tell.failed(job)
        _log.warning("collection_failed", job=job, why=str(error))

    def _filed(self, job: str) -> None:
        if job not in self._due:
            self._tell.filed(job)

    async def _look(self, job: str, ours: JobRecord | None) -> _Look:
        """It writes nothing, so a full store can be emptied.

        A power cut can leave a record that cannot be read. It is an error if `ours` needs it.
        """
        store, filed, unread = self._store(job), dict[str, JobRecord](), (0, 0)
        contents = await store.contents(partly=True)
        named = [(its, key) for its, keys in contents.records.items() for key in hashed(keys)]
        for edition, key in sorted(named, reverse=True)[:_MAX_RECORDS_READ]:
            try:
                record = self._stores.opened(job, await store.get_record([key]))
            except StoreError as error:
                if ours and edition > ours.edition:
                    raise
                if isinstance(error, NoCopy):  # Every copy is unlike its name.
                    continue
                if ours and ours.lacks_earlier:
                    raise
                unread = unread if ours else max(unread, edition)
            else:
                filed |= {key: record} if record and record.edition == edition else {}
        keys = frozenset(key for each in contents.snapshots.values() for key in hashed(each))
        positions, ours = frozenset(contents.snapshots), ours or JobRecord()
        findings = Findings(positions=positions, keys=keys, unread=unread, era=self._era)
        if contents.doubt and not self._is_enough(ours, findings, contents):
            raise StoreError(f"cannot list checkpoints: {contents.doubt}")
        if theirs := max(filed.values(), key=_rank, default=None):
            # Neither archiving nor making room files a new edition.
            earlier = (each for each in theirs.checkpoints[:-1] if each.position in positions)
            kept = (*earlier, *theirs.checkpoints[-1:])
            news = replace(findings, record=replace(theirs, checkpoints=kept))
            findings = findings if news.current(ours) is ours else news
        return _Look(contents, filed, findings)

    def _is_enough(self, ours: JobRecord, findings: Findings, contents: Contents) -> bool:
        """Whether a list that may lack some objects will do, as the ledger knows what matters."""
        is_current = ours.has_begun and ours.era == self._era and not ours.may_be_behind(self._era)
        return (
            is_current and findings.holds(ours) and bool(contents.records or not ours.checkpoints)
        )

    async def _survey(
        self, job: str, ours: JobRecord, look: _Look, thorough: bool = False
    ) -> Findings:
        store, (contents, _, findings) = self._store(job), look
        record, spared = findings.current(ours), set(contents.spared)
        kept = {each.position for each in record.checkpoints}
        if findings.record or not contents.records or record.may_be_behind(self._era):
            # No record is sure to be the last one, so any later snapshot may be a checkpoint.
            for position in contents.snapshots.keys() - spared:
                if position > max(kept, default=(0, 0)):
                    await store.spare(position)
                    spared.add(position)
        wanted = (
            contents.snapshots.keys() - kept if thorough else filter(record.may_acknowledge, spared)
        )
        strays = [
            await store.describe(each, contents.snapshots[each], record.life if each[0] else 0)
            for each in sorted(wanted)
            if each[0] or not kept  # A fork's one seed has its source's life.
        ]
        own_steps = await self._own_steps(store, record, findings.keys)
        findings = replace(findings, crossings=await self._crossings(job, record))
        return replace(findings, strays=tuple(filter(None, strays)), own_steps=own_steps)

    async def _crossings(self, job: str, record: JobRecord) -> dict[Position, Crossing]:
        if not (listed := record.unacknowledged):
            return {}
        is_whole, is_safe = await self._store(job).standing(listed)
        return {listed.position: "missing" if not is_whole else "done" if is_safe else "whole"}

    async def _own_steps(
        self, store: Store, record: JobRecord, keys: frozenset[str]
    ) -> dict[int, int]:
        """A checkpoint that cannot be read must not keep an operator from the others."""
        found: dict[int, int] = {}

        async def read(checkpoint: Manifest) -> None:
            if checkpoint.own_step is not None or checkpoint.step in record.own_steps:
                return
            with contextlib.suppress(StoreError, TimeoutError):
                async with asyncio.timeout(_HEADERS_S):
                    present = [shard for shard in checkpoint.shards if shard.key in keys]
                    if present and (step := await store.own_step(present[0])) is not None:
                        found[checkpoint.step] = step

        await asyncio.gather(*map(read, record.checkpoints))
        return found


def _superseded(record: JobRecord, contents: Contents) -> list[str]:
    """The objects of snapshots that are of no more use. A shard that the record names never is."""
    kept = {each.position for each in record.checkpoints}
    named = {shard.key for each in record.checkpoints for shard in each.shards}
    doomed = [key for position, key in contents.spared.items() if position in kept]
    for position, keys in contents.snapshots.items():
        # Beside a fork's seed may lie the copies of tries that were cut short.
        is_seed = position in kept and position[0] == 0
        if is_seed or (record.has_left(position) and position not in contents.spared):
            doomed += (key for key in keys if shard_of(key) not in named)
        elif not record.may_acknowledge(position):
            doomed += (key for key in keys if key.endswith(UPLOAD))
    return doomed


def _rank(record: JobRecord) -> tuple[int, Edition, bool, tuple[float, str]]:
    """Orders all the records that a name has had."""
    return record.life, record.edition, record.cancelled, record.terms_given
