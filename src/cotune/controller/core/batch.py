"""The contents of one transaction, and what follows from its being saved."""

from cotune.controller.core import records, shelf
from cotune.controller.core.job import Job
from cotune.controller.core.records import KEPT_ENTRIES, FleetRecord, JobRecord, Memory
from cotune.controller.core.work import Collect
from cotune.core.configuration import Position

# Small writes cost little more time than one large one, and far less of etcd's memory.
_FULL_BYTES = 12_000
# But each write waits its turn on a busy leader, so a burst of launches must go in few.
_BYTES_A_WAITING_JOB, _MOST_BYTES = 2_000, 80_000


class Batch:
    def __init__(self, waiting: int = 0) -> None:
        self._room = min(max(_FULL_BYTES, waiting * _BYTES_A_WAITING_JOB), _MOST_BYTES)
        self.put: dict[str, bytes] = {}
        self.delete: list[str] = []
        # For each job, the measurement up to which its lead may then forget.
        self.jobs: dict[Job, Position] = {}
        self.commands: list[int] = []
        self.collections: dict[str, Collect] = {}
        self._bytes = 0

    @property
    def full(self) -> bool:
        return self._bytes >= self._room

    def put_job(self, job: Job) -> None:
        for key, value in shelf.record_parts(job):
            self._put(key, value)
        if job.archived:
            self._remove(job.name)
        if job.latest.entry is not job.saved.entry and job.number > KEPT_ENTRIES:
            self.delete.append(records.entry_key(job.name, job.number - KEPT_ENTRIES))
        self.jobs[job] = job.saved_trace.position
        self.commands += job.batched()

    def put_memory(self, job: Job, memory: Memory) -> None:
        self._put(records.job_prefix(job.name) + "memory", memory)

    def put_trace(self, job: Job) -> None:
        """Only with the job's memory, since its lead will forget the steps of both."""
        if job.saved_trace.lags:
            part, value = job.saved_trace.next_part()
            self._put(records.job_prefix(job.name) + part, value)
            self.jobs[job] = job.trace.position
        self._put(records.job_prefix(job.name) + "account", job.books.account)

    def put_fleet(self, record: FleetRecord) -> None:
        self._put(records.FLEET, record)

    def archive(self, job: str, record: JobRecord) -> bytes:
        self.delete += (records.job_prefix(job), records.entry_prefix(job))
        self._put(key := records.archive_key(job), record)
        if record.checkpoints:
            self.collections[job] = Collect(job, record)
        # It is kept for good. Deflated here, the archive and the term hold one copy between them.
        self.put[key] = records.deflate(self.put[key])
        return self.put[key]

    def forget(self, job: str) -> None:
        self.put.pop(records.archive_key(job), None)
        self._remove(job)
        self.collections[job] = Collect(job, None)

    def _remove(self, job: str) -> None:
        """All that the ledger held of the job. What this batch puts stays."""
        keys = records.archive_key(job), records.job_prefix(job), records.entry_prefix(job)
        self.delete += (key for key in keys if key not in self.delete)

    def _put(self, key: str, value: object) -> None:
        encoded = self.put[key] = records.encode(value)
        self._bytes += len(encoded)
