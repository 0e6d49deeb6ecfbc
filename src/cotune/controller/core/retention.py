"""What is kept of jobs that have ended.

One rule deletes unasked: a closed job goes once `ended_jobs_kept` others have since ended well
with a checkpoint. After `WHOLE_ENDED_JOBS` such ends, it keeps only its last checkpoint. A job is
closed if its last launch ended well, or was cancelled as it trained, and this ledger saw that.

All but the latest ended jobs are archived as one record each, which costs them no checkpoint.
"""

from collections import deque
from collections.abc import Container, Mapping
from heapq import nlargest
from math import inf
from typing import NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from cotune.controller.core import records
from cotune.controller.core.batch import Batch
from cotune.controller.core.findings import Findings
from cotune.controller.core.job import Job
from cotune.controller.core.records import Doom, FleetRecord, JobRecord
from cotune.controller.core.work import Collect
from cotune.core.accounts import Totals, Usage, fleet_totals, total_usage
from cotune.core.jobs import FleetSpec

WHOLE_ENDED_JOBS = 50
# Forgetting pauses at this many, until the store has caught up.
_MAX_UNCOLLECTED = 200
_RETRY_S = 30.0
_FORGOTTEN_NAMES = 4096


class _Closed(NamedTuple):
    serial: int
    # It ended well, with a checkpoint.
    counts: bool
    has_earlier_checkpoints: bool


def _outlasted(closed: Mapping[str, _Closed], count: int | None) -> set[str]:
    latest = nlargest(count or 0, (each.serial for each in closed.values() if each.counts))
    if len(latest) != count:
        return set()
    return {name for name, each in closed.items() if each.serial < latest[-1]}


class Retention:
    def __init__(
        self, stored: Mapping[str, bytes], fleet: FleetRecord, most_kept: int | None, era: str
    ) -> None:
        self._most_kept, self._era = most_kept, era
        names = filter(None, map(records.job_of_archive, stored))
        # Encoded records; and those of them that the rule may yet apply to.
        self.archive = {name: stored[records.archive_key(name)] for name in names}
        self._closed = {
            name: it for name in self.archive if (it := self.closing(self._record(name)))
        }
        # Forgotten jobs that may still have objects in the store. No job may take such a name, as
        # its checkpoints would be deleted with the old ones.
        dooms = {doom.name: doom for doom in fleet.dooms}
        self.uncollected = {name: dooms.get(name) for name in fleet.uncollected}
        self.forgotten = deque(fleet.forgotten, _FORGOTTEN_NAMES)
        # `expire` may find more to do; the fleet's record lacks a change to `uncollected`.
        self.is_due = self.has_news = False
        self._unwritten: list[str] = []
        self._retry_at = -inf
        # Of the archive, once it has been asked for.
        self._totals: Totals | None = None
        self._usages: dict[str, dict[str, Usage]] = {}
        self._forgotten_usage = fleet.usage
        self.last_life = max([fleet.last_life, *(doom.life for doom in fleet.dooms)])

    def refusal(self, job: Job) -> str | None:
        """A launch that expects to resume must not start afresh."""
        if job.latest.is_blank and not job.is_catching_up and self.has_forgotten(job.name):
            return "its checkpoints were deleted, by command or ended_jobs_kept; take a new name"
        return None

    def has_forgotten(self, name: str) -> bool:
        return xxh3_64_intdigest(name.encode()) in self.forgotten

    def spares(self, name: str, findings: Findings) -> bool:
        """Whether what the store has under a forgotten name may be another's, or should stay."""
        doom, theirs = self.uncollected.get(name), findings.record
        is_by_old_rule = (
            self._most_kept and name in self.uncollected and not (doom and doom.is_sure)
        )
        if is_by_old_rule and theirs and theirs.checkpoints and findings.holds(theirs):
            return True
        if name in self.uncollected and not (doom or findings.era):
            return False  # An earlier release began it, and the ledger has never gone back.
        if name in self._unwritten:
            findings = replace(findings, record=None)
        # No job has that life.
        return findings.outlives(doom or Doom(name, -1, (0, 0)))

    def forget(self, name: str, record: JobRecord) -> None:
        """The next write takes it from the ledger. Only then are its objects deleted."""
        self.uncollected[name] = Doom.of(name, record)
        self.last_life = max(self.last_life, record.rank_of_life)
        if not (record.is_blank and self.has_forgotten(name)):
            self.forgotten.append(xxh3_64_intdigest(name.encode()))
        self._unwritten.append(name)
        self._forgotten_usage = total_usage([self._forgotten_usage, record.usage])

    def release(self, name: str) -> None:
        """Nothing more is to be deleted under this name."""
        if name in self.uncollected:
            del self.uncollected[name]
            self.is_due = self.has_news = True

    def stage_forgotten(self, batch: Batch) -> None:
        while self._unwritten:
            batch.forget(self._unwritten.pop(0))

    def noted_in(self, fleet: FleetRecord) -> FleetRecord:
        self.has_news = False
        return replace(
            fleet,
            uncollected=tuple(self.uncollected),
            forgotten=tuple(self.forgotten),
            dooms=tuple(filter(None, self.uncollected.values())),
            usage=self._forgotten_usage,
            last_life=self.last_life,
        )

    def revive(self, name: str, now: float, fleet: FleetSpec) -> Job | None:
        if name not in self.archive:
            return None
        return Job(name, self._take(name), now, fleet, archived=True)

    def totals(self) -> Totals:
        """Of the archived jobs together."""
        if self._totals is None:
            self._totals = fleet_totals(_account(self._record(name)) for name in self.archive)
        return self._totals

    def usages(self) -> list[dict[str, Usage]]:
        """Of the archived jobs, and of the forgotten."""
        self._usages |= {it: self._record(it).usage for it in self.archive.keys() - self._usages}
        return [self._forgotten_usage, *self._usages.values()]

    def _take(self, name: str) -> JobRecord:
        """Out of the archive."""
        record = self._record(name)
        del self.archive[name]
        self._closed.pop(name, None)
        self._usages.pop(name, None)
        if self._totals:
            self._totals = self._totals.without(fleet_totals([_account(record)]))
        return record

    def expire(self, jobs: dict[str, Job], busy: Container[Job], batch: Batch) -> None:
        """Apply the rule, and move the oldest ended jobs from `jobs` to the archive."""
        self.is_due = False
        ended = [job for job in jobs.values() if job.latest.has_ended and not job.is_catching_up]
        closed = self._closed | {job.name: it for job in ended if (it := self.closing(job.latest))}
        doomed, trimmed = _outlasted(closed, self._most_kept), _outlasted(closed, WHOLE_ENDED_JOBS)
        ended.sort(key=lambda job: (job.latest.ended_at, job.latest.serial), reverse=True)
        for place, job in reversed(list(enumerate(ended))):
            is_old = place >= WHOLE_ENDED_JOBS or job.name in doomed or job.name in trimmed
            is_needed = job.request or job.behind or job.rations.silent or job.has_waiters
            self.is_due |= is_old and job.saved is not job.latest
            if is_old and job.saved is job.latest and not (is_needed or job in busy):
                self._shelve(job.name, job.with_account(job.saved), job.name in trimmed, batch)
                del jobs[job.name]
        for name, each in list(self._closed.items()):
            if name in doomed:
                if len(self.uncollected) < _MAX_UNCOLLECTED:
                    self.forget(name, self._take(name))
            elif name in trimmed and each.has_earlier_checkpoints:
                self._shelve(name, self._take(name), True, batch)
            elif name in trimmed and not self._most_kept:
                del self._closed[name]

    def closing(self, record: JobRecord) -> _Closed | None:
        if not (record.closed and record.has_ended and record.closed[0] == self._era):
            return None
        kept = len(record.checkpoints)
        return _Closed(record.closed[1], kept > 0 and not record.cancelled, kept > 1)

    def _shelve(self, name: str, record: JobRecord, trims: bool, batch: Batch) -> None:
        record = replace(record, checkpoints=record.checkpoints[-1:]) if trims else record
        self.archive[name] = batch.archive(name, record)
        if closed := self.closing(record):
            self._closed[name] = closed
        if self._totals:
            self._totals = fleet_totals([(self._totals, 1), _account(record)])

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
