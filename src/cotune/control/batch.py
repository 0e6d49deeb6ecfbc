"""The contents of one transaction, and what follows from its being saved."""

from cotune.control import records
from cotune.control.job import Job
from cotune.control.records import KEPT_ENTRIES, FleetRecord
from cotune.protocol.messages import Position

# By default etcd takes 128 operations and 1.5 MiB. These leave room for one more job, the fleet's
# record and some jobs to forget.
_FULL_OPERATIONS = 80
_FULL_BYTES = 400_000


class Batch:
    def __init__(self) -> None:
        self.put: dict[str, bytes] = {}
        self.delete: list[str] = []
        # For each job, the measurement up to which its lead may then forget.
        self.jobs: dict[Job, Position] = {}
        self.commands: list[int] = []
        self.forgotten: list[str] = []
        # An entry may follow from a lesson that other jobs share, so that must be saved with it.
        self.teaches = False
        self.ends_a_job = False
        self._bytes = 0

    @property
    def full(self) -> bool:
        return len(self.put) + len(self.delete) >= _FULL_OPERATIONS or self._bytes >= _FULL_BYTES

    def put_job(self, job: Job, memory: bytes | None, with_trace: bool) -> None:
        prefix = records.job_prefix(job.name)
        self._put(prefix + "record", job.latest)
        self._put(prefix + "memory", memory or b"")
        if with_trace:
            self._put(prefix + "trace", job.trace)
        self.jobs[job] = job.trace.position if with_trace else job.saved_position
        self.commands += job.commands
        job.commands = []

        entry, before = job.latest.entry, job.saved.entry
        if entry is None or entry is before:
            return
        self._put(records.entry_key(job.name, entry.number), entry)
        if entry.number > KEPT_ENTRIES:
            self.delete.append(records.entry_key(job.name, entry.number - KEPT_ENTRIES))
        new, old = entry.configuration, before.configuration if before else None
        switches = old is not None and (new.setting, new.risky) != (old.setting, old.risky)
        self.teaches |= switches or entry.kind in ("generation", "finish")
        self.ends_a_job |= entry.kind == "finish"

    def put_fleet(self, record: FleetRecord) -> None:
        self._put(records.FLEET, record)

    def forget(self, job: str) -> None:
        self.delete += (records.job_prefix(job), records.entry_prefix(job))
        self.forgotten.append(job)

    def _put(self, key: str, value: object) -> None:
        encoded = self.put[key] = records.encode(value)
        self._bytes += len(encoded)
