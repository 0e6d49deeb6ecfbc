"""Keeps the store in step with the ledger: a copy of each job's record, and no unkept checkpoint.

It looks before it writes or deletes, since a restored ledger may be the one that is behind.
"""

import asyncio
import contextlib
import hmac
from collections.abc import Callable, Iterable
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.findings import Findings
from cotune.controller.core.records import JobRecord
from cotune.controller.core.work import Collect
from cotune.core.errors import CotuneError
from cotune.core.tickets import StoreAccess, derive_key
from cotune.storage.checkpoints import StoreError
from cotune.storage.checkpoints.contents import Contents
from cotune.storage.checkpoints.store import Store

_RETRY_S = 30.0
_JOBS_AT_ONCE = 8
_SEAL_BYTES = 32
# A new leader looks at one job at a time, with this pause; or the longer while the store is away.
_REVIEW_PAUSE_S, _REVIEW_RETRY_S = 0.05, 2.0

_log = structlog.get_logger()


class Stores(NamedTuple):
    """Where jobs' checkpoints are."""

    access: Callable[[str], StoreAccess]
    # A job can write to its own bucket, so a record counts only with a seal made from this.
    key: bytes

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
    emptied: Callable[[str], None]
    failed: Callable[[str], None]


class Collector:
    """The controller asks again to empty a job, but may never to trim one."""

    def __init__(self, stores: Stores, listeners: Listeners) -> None:
        self._stores, self._tell = stores, listeners
        self._due: dict[str, Collect] = {}
        self._failed: dict[str, Collect] = {}
        self._busy: set[str] = set()
        self._work = asyncio.Event()

    def add(self, collect: Collect) -> None:
        self._due[collect.job] = collect
        self._work.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(_JOBS_AT_ONCE):
                tasks.create_task(self._serve())
            while True:
                await asyncio.sleep(_RETRY_S)
                self._due, self._failed = self._failed | self._due, {}
                self._work.set()

    async def review(self, jobs: Iterable[tuple[str, JobRecord]]) -> None:
        """Find what the ledger has lost, and file what an earlier leader or release did not."""
        for job, record in jobs:
            while True:
                await asyncio.sleep(_REVIEW_PAUSE_S)
                with contextlib.suppress(CotuneError):
                    contents, findings = await self._survey(job, record)
                    break
                await asyncio.sleep(_REVIEW_RETRY_S)
            self._tell.surveyed(job, findings)
            is_filed = findings.record or record.edition in contents.records
            if record.checkpoints and not is_filed and job not in self._due | self._failed:
                self.add(Collect(job, record))

    async def survey(self, job: str, record: JobRecord) -> Findings:
        """With every whole snapshot, for an operator to choose from."""
        with contextlib.suppress(StoreError):  # A later record may replace the one being read.
            return (await self._survey(job, record, thorough=True))[1]
        return (await self._survey(job, record, thorough=True))[1]

    def _store(self, job: str) -> Store:
        return Store(self._stores.access(job), patience=0)

    async def _serve(self) -> None:
        while True:
            if (job := next((job for job in self._due if job not in self._busy), None)) is None:
                self._work.clear()
                await self._work.wait()
                continue
            self._busy.add(job)
            self._failed.pop(job, None)
            await self._collect(self._due.pop(job))
            self._busy.remove(job)

    async def _collect(self, collect: Collect) -> None:
        job, record = collect.job, collect.record
        try:
            if record is not None:
                return await self._trim(job, record)
            await self._store(job).empty()
            # A retry that was queued meanwhile must not outlive the hold on the name.
            self._due.pop(job, None)
            self._tell.emptied(job)
        except CotuneError as error:
            if record is not None and any(record.edition):
                self._failed[job] = collect
            self._filed(job)
            self._tell.failed(job)
            _log.warning("collection_failed", job=job, why=str(error))

    async def _trim(self, job: str, record: JobRecord) -> None:
        store = self._store(job)
        contents, findings = await self._survey(job, record)
        self._tell.surveyed(job, findings)
        if findings.record or not any(record.edition):
            return self._filed(job)
        kept = {each.position for each in record.checkpoints}
        doomed = [key for position, key in contents.spared.items() if position in kept]
        for position, keys in contents.snapshots.items():
            if record.has_left(position) and position not in contents.spared:
                doomed += keys
        try:
            if record.edition not in contents.records:
                await store.put_record(record.edition, self._stores.sealed(job, record))
            self._filed(job)
            for edition, keys in contents.records.items():
                doomed += keys if edition < record.edition else ()
        finally:  # A full store needs this most.
            await store.delete(doomed)

    def _filed(self, job: str) -> None:
        if job not in self._due:
            self._tell.filed(job)

    async def _survey(
        self, job: str, ours: JobRecord, thorough: bool = False
    ) -> tuple[Contents, Findings]:
        store = self._store(job)
        contents = await store.contents()
        theirs = await self._later_record(job, contents, ours)
        record, spared = theirs or ours, set(contents.spared)
        kept = {each.position for each in record.checkpoints}
        if theirs or not contents.records:
            # No record is sure to be the last one, so any later snapshot may be a checkpoint.
            for position in contents.snapshots.keys() - spared:
                if position > max(kept, default=(0, 0)):
                    await store.spare(position)
                    spared.add(position)
        wanted = (
            contents.snapshots.keys() - kept if thorough else filter(record.may_acknowledge, spared)
        )
        strays = [await store.describe(each, contents.snapshots[each]) for each in sorted(wanted)]
        return contents, Findings(
            theirs, tuple(filter(None, strays)), frozenset(contents.snapshots)
        )

    async def _later_record(
        self, job: str, contents: Contents, ours: JobRecord
    ) -> JobRecord | None:
        for edition in sorted(filter(ours.edition.__lt__, contents.records), reverse=True):
            data = await self._store(job).get_record(contents.records[edition])
            if (theirs := self._stores.opened(job, data)) and theirs.edition == edition:
                # Archiving keeps only the last, and files no new edition.
                kept = theirs.checkpoints
                gone = sum(each.position not in contents.snapshots for each in kept[:-1])
                return replace(theirs, checkpoints=kept[gone:])
        return None
