"""What is kept of jobs that have ended.

The latest stay whole. An older one is archived: one record, with its last checkpoint, or with all
of them if it failed or was stopped, as its last may then be the ruined one. Only at the operator's
command, or under `ended_jobs_kept`, is any forgotten and its checkpoints deleted. A job is neither,
nor does it count among those kept, until this leader has compared it with the store. One whose end
is only presumed can be archived, but is never forgotten unasked.
"""

from collections import deque
from collections.abc import Container, Iterable, Mapping
from math import inf
from typing import Literal, NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from cotune.controller.core import records
from cotune.controller.core.batch import Batch
from cotune.controller.core.findings import Findings
from cotune.controller.core.job import Job
from cotune.controller.core.records import Doom, FleetRecord, JobRecord
from cotune.controller.core.work import Collect
from cotune.core.accounts import Totals, fleet_totals
from cotune.core.jobs import FleetSpec

WHOLE_ENDED_JOBS = 50
# Forgetting pauses at this many, until the store has caught up.
_MAX_UNCOLLECTED = 200
_RETRY_S = 30.0
_FORGOTTEN_NAMES = 4096

# What the store holds of a job: its newest checkpoint; no snapshot, as after a deletion that a
# restore has undone; or only others, which are left to an operator.
Holding = Literal["newest", "none", "others"]


class _End(NamedTuple):
    age: float
    has_failed: bool
    # The round of its newest checkpoint.
    saved: int

    @classmethod
    def of(cls, record: JobRecord) -> "_End":
        return cls(record.age, record.has_failed, record.edition[0])


class Retention:
    def __init__(
        self,
        stored: Mapping[str, bytes],
        fleet: FleetRecord,
        most_kept: int | None,
        has_store: bool,
    ) -> None:
        self._most_kept = most_kept
        names = filter(None, map(records.job_of_archive, stored))
        # Encoded records; and their ages, where any are to be forgotten.
        self.archive = {name: stored[records.archive_key(name)] for name in names}
        self._ages: dict[str, _End] = {}
        for name in self.archive if most_kept else ():
            self._note_age(name, self._record(name))
        # Each holds only while that round is its job's newest checkpoint.
        self._holdings: dict[str, tuple[Holding, int]] = {}
        self._unsurveyed: Holding | None = None if has_store else "newest"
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

    def refusal(self, job: Job) -> str | None:
        """A launch that expects to resume must not start afresh."""
        if job.latest.is_blank and not job.is_catching_up and self.has_forgotten(job.name):
            return "its checkpoints were deleted, by command or ended_jobs_kept; take a new name"
        return None

    def has_forgotten(self, name: str) -> bool:
        return xxh3_64_intdigest(name.encode()) in self.forgotten

    def spares(self, name: str, findings: Findings) -> bool:
        """Whether what the store has under a forgotten name may not be the forgotten job's."""
        if name in self.uncollected and not (self.uncollected[name] or findings.era):
            return False  # An earlier release began it, and the ledger has never gone back.
        if name in self._unwritten:
            findings = replace(findings, record=None)
        # No job has that life.
        doom = self.uncollected.get(name) or Doom(name, -1, (0, 0))
        return findings.outlives(doom)

    def surveyed(self, name: str, findings: Findings, ours: JobRecord | None) -> None:
        """`ours` is None for a job that may be in the archive."""
        if ours is None and name not in self.archive:
            return
        record = findings.current(ours or self._record(name))
        lacking: Holding = "others" if findings.positions else "none"
        holding: Holding = "newest" if record.checkpoints and findings.holds(record) else lacking
        self.is_due |= record.has_ended
        self._holdings[name] = holding, record.edition[0]

    def forget(self, name: str, record: JobRecord) -> None:
        """The next write takes it from the ledger. Only then are its objects deleted."""
        self.uncollected[name] = Doom.of(name, record)
        self.forgotten.append(xxh3_64_intdigest(name.encode()))
        self._holdings.pop(name, None)
        self._unwritten.append(name)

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
        )

    def revive(self, name: str, now: float, fleet: FleetSpec) -> Job | None:
        if name not in self.archive:
            return None
        job = Job(name, self._take(name), now, fleet, archived=True)
        if self._most_kept is None:  # No review comes to it, and it has no more to lose.
            self._holdings[name] = "newest", job.latest.edition[0]
        return job

    def at_risk(self) -> Iterable[tuple[str, JobRecord]]:
        """The archived jobs that may be forgotten unasked."""
        names = list(self.archive) if self._most_kept is not None else []
        return ((name, self._record(name)) for name in names if name in self.archive)

    def totals(self) -> Totals:
        """Of the archived jobs together."""
        if self._totals is None:
            self._totals = fleet_totals(_account(self._record(name)) for name in self.archive)
        return self._totals

    def _take(self, name: str) -> JobRecord:
        """Out of the archive."""
        record = self._record(name)
        del self.archive[name]
        self._ages.pop(name, None)
        if self._totals:
            self._totals = self._totals.without(fleet_totals([_account(record)]))
        return record

    def expire(self, jobs: dict[str, Job], busy: Container[Job], batch: Batch) -> None:
        """Move the oldest ended jobs out of `jobs`, and the oldest of all out of the archive."""
        self.is_due = False
        ended = [job for job in jobs.values() if job.latest.has_ended and not job.is_catching_up]
        ended = [job for job in ended if not job.only_seems_ended]
        all_ages = {job.name: _End.of(job.latest) for job in ended}
        over = (job for job in ended if not job.latest.may_go_on)
        ages = {job.name: all_ages[job.name] for job in over}
        older = self._beyond(WHOLE_ENDED_JOBS, all_ages)
        older += self._unkept(ages)
        for job in (jobs[name] for name in dict.fromkeys(older)):
            is_needed = job.request or job.behind or job.rations.silent or job in busy
            if job.saved is job.latest and not is_needed:
                kept = job.saved.checkpoints[0 if keeps_all_checkpoints(job) else -1 :]
                record = replace(job.saved, checkpoints=kept, account=job.books.account)
                self.archive[job.name] = batch.archive(job.name, record)
                self._note_age(job.name, record)
                if self._totals:
                    self._totals = fleet_totals([(self._totals, 1), _account(record)])
                del jobs[job.name]
        for name in self._holdings.keys() - jobs.keys() - self._ages.keys():
            del self._holdings[name]
        for name in self._unkept(ages | self._ages):
            if name in self.archive and len(self.uncollected) < _MAX_UNCOLLECTED:
                self.forget(name, self._take(name))

    def _note_age(self, name: str, record: JobRecord) -> None:
        if self._most_kept and not record.may_go_on:
            self._ages[name] = _End.of(record)

    def _unkept(self, ages: Mapping[str, _End]) -> list[str]:
        """One fault can fail a whole fleet, whose jobs then all need their checkpoints."""
        failed = {name for name, end in ages.items() if end.has_failed}
        return self._beyond(self._most_kept, ages, failed) if self._most_kept else []

    def _beyond(
        self, count: int, ages: Mapping[str, _End], peers: Container[str] = ()
    ) -> list[str]:
        """The surveyed jobs that `count` others have outlasted, oldest first.

        One that has no checkpoint, or has lost it, outlasts only its like. Of `peers`, none
        outlasts another that has one.
        """
        older, whole, others, seen = [], 0, 0, 0
        for name in sorted(ages, key=lambda it: ages[it].age, reverse=True):
            found, saved = self._holdings.get(name, (None, None))
            holding = found if saved == ages[name].saved else self._unsurveyed
            if holding == "newest":
                if (others if name in peers else whole) >= count:
                    older.append(name)
                whole, others = whole + 1, others + (name not in peers)
            elif holding == "none" and seen >= count:
                older.append(name)
            seen += holding in ("newest", "none")
        return older[::-1]

    def retries(self, now: float) -> list[Collect]:
        """Call only while all that has been expired is saved."""
        if now < self._retry_at:
            return []
        self._retry_at = now + _RETRY_S
        return [Collect(name, None) for name in self.uncollected]

    def _record(self, name: str) -> JobRecord:
        return records.decode(records.archive_key(name), self.archive[name], JobRecord)


def keeps_all_checkpoints(job: Job) -> bool:
    """It has failed or was stopped, so no later job may cost it a checkpoint."""
    return bool(job.ending and job.ending.outcome == "failed") or job.is_stopped


def _account(record: JobRecord) -> tuple[Totals, int]:
    account, spec = record.account, record.spec
    return (account.totals, spec.workers) if account and spec else (Totals(), 0)
