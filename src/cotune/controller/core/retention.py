"""What is kept of jobs that have ended.

The latest stay whole. An older one is archived: one record, with its last checkpoint. Only at the
operator's command, or under `ended_jobs_kept`, is any forgotten and its checkpoints deleted.
"""

from collections import deque
from collections.abc import Container, Iterable, Mapping
from itertools import islice
from math import inf

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from cotune.controller.core import records
from cotune.controller.core.batch import Batch
from cotune.controller.core.job import Job
from cotune.controller.core.records import FleetRecord, JobRecord
from cotune.controller.core.work import Collect
from cotune.core.accounts import Totals

WHOLE_ENDED_JOBS = 50
# Forgetting pauses at this many, until the store has caught up.
_MAX_UNCOLLECTED = 200
_RETRY_S = 30.0
_FORGOTTEN_NAMES = 4096


class Retention:
    def __init__(
        self, stored: Mapping[str, bytes], fleet: FleetRecord, most_kept: int | None
    ) -> None:
        self._most_kept = most_kept
        names = filter(None, map(records.job_of_archive, stored))
        # Encoded records. Where any are to be forgotten, the oldest is first.
        self.archive = {name: stored[records.archive_key(name)] for name in names}
        if most_kept is not None:
            by_age = sorted(self.archive, key=lambda name: self._record(name).serial)
            self.archive = {name: self.archive[name] for name in by_age}
        # Forgotten jobs that may still have objects in the store. No job may take such a name, as
        # its checkpoints would be deleted with the old ones.
        self.uncollected = list(fleet.uncollected)
        self.forgotten = deque(fleet.forgotten, _FORGOTTEN_NAMES)
        self._unwritten: list[str] = []
        self._retry_at = -inf
        self._accounts: dict[bytes, tuple[Totals, int]] = {}

    def refusal(self, job: Job) -> str | None:
        """A launch that expects to resume must not start afresh."""
        if job.latest == JobRecord() and self.has_forgotten(job.name):
            return "its checkpoints were deleted, by command or ended_jobs_kept; take a new name"
        return None

    def has_forgotten(self, name: str) -> bool:
        return xxh3_64_intdigest(name.encode()) in self.forgotten

    def forget(self, name: str) -> None:
        """The next write takes it from the ledger. Only then are its objects deleted."""
        self.uncollected.append(name)
        self.forgotten.append(xxh3_64_intdigest(name.encode()))
        self._unwritten.append(name)

    def stage_forgotten(self, batch: Batch) -> None:
        while self._unwritten:
            batch.forget(self._unwritten.pop(0))

    def noted_in(self, fleet: FleetRecord) -> FleetRecord:
        return replace(fleet, uncollected=tuple(self.uncollected), forgotten=tuple(self.forgotten))

    def revive(self, name: str, now: float, control_interval: float) -> Job | None:
        if name not in self.archive:
            return None
        job = Job(name, self._record(name), now, control_interval, archived=True)
        del self.archive[name]
        return job

    def at_risk(self) -> Iterable[tuple[str, JobRecord]]:
        """The archived jobs that may be forgotten unasked."""
        names = list(self.archive) if self._most_kept is not None else []
        return ((name, self._record(name)) for name in names if name in self.archive)

    def accounts(self) -> Iterable[tuple[Totals, int]]:
        """The totals and workers of each archived job."""
        known = self._accounts
        self._accounts = {
            record: known.get(record) or _account(self._record(name))
            for name, record in self.archive.items()
        }
        return self._accounts.values()

    def expire(self, jobs: dict[str, Job], busy: Container[Job], batch: Batch) -> None:
        """Move the oldest ended jobs out of `jobs`, and the oldest of all out of the archive."""
        ended = [job for job in jobs.values() if (job.number or job.cancelled) and not job.live]
        ended.sort(key=lambda job: job.latest.serial, reverse=True)
        whole = min(WHOLE_ENDED_JOBS, self._most_kept or WHOLE_ENDED_JOBS)
        for job in reversed(ended[whole:]):
            if job.saved is job.latest and not (job.request or job.behind or job in busy):
                last = job.saved.checkpoints[-1:]
                record = replace(job.saved, checkpoints=last, account=job.books.account)
                self.archive[job.name] = batch.archive(job.name, record)
                del jobs[job.name]
        if self._most_kept is not None:
            surplus = len(self.archive) + min(len(ended), whole) - self._most_kept
            room = _MAX_UNCOLLECTED - len(self.uncollected)
            for name in list(islice(self.archive, max(0, min(surplus, room)))):
                del self.archive[name]
                self.forget(name)

    def retries(self, now: float) -> list[Collect]:
        """Call only while all that has been expired is saved."""
        if now < self._retry_at:
            return []
        self._retry_at = now + _RETRY_S
        return [Collect(name, None) for name in self.uncollected]

    def _record(self, name: str) -> JobRecord:
        return records.decode(records.archive_key(name), self.archive[name], JobRecord)


def _account(record: JobRecord) -> tuple[Totals, int]:
    account, spec = record.account, record.spec
    return (account.totals, spec.workers) if account and spec else (Totals(), 0)
