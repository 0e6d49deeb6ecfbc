"""How a job is laid out over its keys, so that each write holds little but what has changed.

etcd keeps its last few thousand writes in memory, so their size sets the size of a replica.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.job import Job
from cotune.controller.core.records import JobRecord, Memory, Value
from cotune.controller.core.trace import Span, Trace
from cotune.core.entries import Entry, Manifest
from cotune.core.jobs import JobSpec

# A trace is saved whole, and then this many times as only the steps since.
TRACE_PARTS = 8


def record_parts(job: Job) -> Iterator[tuple[str, object]]:
    """The keys and values that take the ledger from `job.saved` to `job.latest`."""
    prefix, old, new = records.job_prefix(job.name), job.saved, job.latest
    entry = new.entry
    bare = entry and replace(entry, checkpoint=None)
    yield prefix + "record", replace(new, spec=None, entry=bare, checkpoints=())
    if new.spec and (job.archived or new.spec != old.spec):
        yield prefix + "spec", new.spec
    if job.archived or new.checkpoints != old.checkpoints:
        yield prefix + "checkpoints", new.checkpoints
    if entry and entry is not old.entry:
        yield records.entry_key(job.name, entry.number), _abridged(entry)


def trace_part(job: Job) -> tuple[str, object]:
    """The key and value that save the job's trace up to its newest step."""
    prefix, unsaved, job.untraced = records.job_prefix(job.name), job.untraced, 0
    if unsaved >= len(job.trace.recent) or job.trace_parts == TRACE_PARTS:
        job.trace_parts = 0
        return prefix + "trace", job.trace
    job.trace_parts += 1
    return f"{prefix}steps-{job.trace_parts}", job.trace.last_steps(unsaved)


def load_jobs(
    stored: Mapping[str, bytes], now: float, control_interval: float, policy: str
) -> dict[str, Job]:
    names = filter(None, map(records.job_of_record, stored))
    return {name: _load(name, stored, now, control_interval, policy) for name in names}


def _load(
    name: str, stored: Mapping[str, bytes], now: float, control_interval: float, policy: str
) -> Job:
    prefix = records.job_prefix(name)

    def read(part: str, kind: type[Value]) -> Value | None:
        value = stored.get(prefix + part)
        return None if value is None else records.decode(prefix + part, value, kind)

    record = read("record", JobRecord) or JobRecord()
    kept = read("checkpoints", tuple[Manifest, ...]) or ()
    entry = record.entry and replace(record.entry, checkpoint=kept[-1] if kept else None)
    record = replace(record, spec=read("spec", JobSpec), entry=entry, checkpoints=kept)
    job = Job(name, record, now, control_interval)
    if memory := read("memory", Memory):
        job.observed = memory.observed
        job.memory = memory.learned if memory.policy == policy else None
    job.trace = trace = read("trace", Trace) or Trace()
    for part in range(1, TRACE_PARTS + 1):
        spans = read(f"steps-{part}", list[Span])
        # A part that is no newer is left over from before the trace was last saved whole.
        if not spans or (spans[0].generation, spans[0].last) <= trace.position:
            break
        job.trace_parts = part
        for span in spans:
            trace.append(span)
    job.saved_position = trace.position
    return job


def _abridged(entry: Entry) -> Entry:
    """In the log, a change or a deferral names the newest checkpoint without its shards."""
    if entry.checkpoint and entry.kind in ("change", "deferral"):
        return replace(entry, checkpoint=replace(entry.checkpoint, shards=()))
    return entry
