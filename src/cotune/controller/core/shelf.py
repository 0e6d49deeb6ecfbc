"""How a job is laid out over its keys, so that each write holds little but what has changed.

etcd keeps its last few thousand writes in memory, so their size sets the size of a replica.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.job import Job
from cotune.controller.core.records import JobRecord, Memory, Value
from cotune.controller.core.trace import Span, Trace
from cotune.core.accounts import Account
from cotune.core.entries import Entry, Manifest
from cotune.core.jobs import FleetSpec, JobSpec


def record_parts(job: Job) -> Iterator[tuple[str, object]]:
    """The keys and values that take the ledger from `job.saved` to `job.latest`."""
    prefix, old, new = records.job_prefix(job.name), job.saved, job.latest
    entry = new.entry
    bare = entry and replace(entry, checkpoint=None)
    yield prefix + "record", replace(new, spec=None, entry=bare, checkpoints=(), account=None)
    if job.archived:
        yield prefix + "account", job.books.account
    if new.spec and (job.archived or new.spec != old.spec):
        yield prefix + "spec", new.spec
    if job.archived or new.checkpoints != old.checkpoints:
        yield prefix + "checkpoints", new.checkpoints
    if entry and entry is not old.entry:
        yield records.entry_key(job.name, entry.number), _abridged(entry)


def load_jobs(stored: Mapping[str, bytes], now: float, fleet: FleetSpec) -> dict[str, Job]:
    names = filter(None, map(records.job_of_record, stored))
    return {name: _load(name, stored, now, fleet) for name in names}


def _load(name: str, stored: Mapping[str, bytes], now: float, fleet: FleetSpec) -> Job:
    prefix = records.job_prefix(name)

    def read(part: str, kind: type[Value]) -> Value | None:
        value = stored.get(prefix + part)
        return None if value is None else records.decode(prefix + part, value, kind)

    record = read("record", JobRecord) or JobRecord()
    kept = read("checkpoints", tuple[Manifest, ...]) or ()
    entry = record.entry and replace(record.entry, checkpoint=kept[-1] if kept else None)
    record = replace(record, spec=read("spec", JobSpec), entry=entry, checkpoints=kept)
    job = Job(name, replace(record, account=read("account", Account)), now, fleet)
    if memory := read("memory", Memory):
        job.release(memory.learned if memory.policy == fleet.policy else None, memory.observed)
    job.saved_trace.load(read("trace", Trace) or Trace(), lambda part: read(part, list[Span]))
    return job


def _abridged(entry: Entry) -> Entry:
    """In the log, a change or a deferral names the newest checkpoint without its shards."""
    if entry.kind not in ("change", "deferral"):
        return entry
    kept, listed = (
        it and replace(it, shards=()) for it in (entry.checkpoint, entry.unacknowledged)
    )
    return replace(entry, checkpoint=kept, unacknowledged=listed)
