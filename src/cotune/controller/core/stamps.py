"""What a job's record notes as it is saved: its life and era, and how the job ended."""

from msgspec.structs import replace

from cotune.controller.core.job import Job
from cotune.controller.core.records import JobRecord, success_in
from cotune.core.entries import Ending


def stamped(now: float, era: str, job: Job, record: JobRecord, is_found: bool) -> JobRecord:
    """`record` is to follow the job's latest. If it `is_found`, another ledger wrote it."""
    before, entry = job.latest, record.entry
    if entry and entry is not before.entry:
        # That a snapshot has crossed the spine says nothing of what its job did next.
        listed, newest = before.unacknowledged, entry.checkpoint
        has_crossed = listed and newest and listed.position == newest.position
        is_proof = entry.kind in ("generation", "checkpoint") and not (is_found or has_crossed)
        entry = replace(entry, life=record.life)
        record = replace(record, entry=entry, era=era if is_proof else record.era)
        if not is_found:
            is_imposed = job.cancelled or bool(entry.ending and entry.ending.is_presumed)
            is_unheard = entry.kind == "finish" and is_imposed and not job.in_touch
            record = replace(record, ended_unheard=is_unheard and before.may_be_behind(era))
    if job.cancelled and not record.cancelled:
        record = replace(record, cancelled=True, cancelled_at=now)
    if record.has_ended and not (before.has_ended or is_found):
        record = replace(record, ended_at=now)
    return job.findings.labelled(record)


def closing(
    job: Job, record: JobRecord, stated: Ending | None, write: tuple[str, int]
) -> tuple[str, int] | None:
    """`JobRecord.closed` for the job's next record. `stated` is the end that its lead has sent."""
    before = job.latest
    if record.cancelled and not before.cancelled:
        has_trained = job.trace.position[0] == job.generation and not job.concluded
        return write if job.running and has_trained else None
    if record.cancelled or not (before.is_live and record.has_ended):
        return before.closed
    if not success_in(stated):
        return None
    # A launch of a job that had ended well, and that trained no step, is no new end.
    return before.closed if job.concluded else write
