"""What a job's record notes as it is saved: its life and era, and when the job ended."""

from collections.abc import Iterable

from msgspec.structs import replace

from cotune.controller.core.job import Job
from cotune.controller.core.records import JobRecord
from cotune.core.entries import EXITED

_LEAST_GAP_S = 1e-3


class Stamps:
    def __init__(self, era: str, jobs: Iterable[Job]) -> None:
        self.era = era
        # The last leader's clock may have been ahead of this one's.
        self._last_end = max((job.latest.ended_at for job in jobs), default=0.0)

    def stamped(self, now: float, job: Job, record: JobRecord, is_found: bool) -> JobRecord:
        """`record` is to follow the job's latest. If it `is_found`, another ledger wrote it."""
        before, entry = job.latest, record.entry
        if entry and entry is not before.entry:
            # That a snapshot has crossed the spine says nothing of what its job did next.
            listed, newest = before.unacknowledged, entry.checkpoint
            has_crossed = listed and newest and listed.position == newest.position
            is_proof = entry.kind in ("generation", "checkpoint") and not (is_found or has_crossed)
            era = self.era if is_proof else record.era
            record = replace(record, entry=replace(entry, life=record.life), era=era)
            if not is_found:
                is_imposed = job.cancelled or bool(entry.ending and entry.ending.is_presumed)
                is_unheard = entry.kind == "finish" and is_imposed and not job.in_touch
                is_unheard &= before.may_be_behind(self.era)
                record = replace(record, ended_unheard=is_unheard)
        if job.cancelled and not record.cancelled:
            record = replace(record, cancelled=True, cancelled_at=now)
        ended_at = self._ended_at(now, job, record, is_found)
        self._last_end = max(self._last_end, ended_at)
        return replace(job.findings.labelled(record), ended_at=ended_at)

    def _ended_at(self, now: float, job: Job, record: JobRecord, is_found: bool) -> float:
        before, entry, theirs = job.latest, record.entry, job.findings.record
        fresh = max(now, self._last_end + _LEAST_GAP_S)
        last_age = before.age if before.has_ended else before.ended_at
        is_theirs = entry and theirs and entry is theirs.entry
        had_exited = before.has_exited or job.concluded == EXITED
        is_cancel = record.cancelled and not before.cancelled and not is_theirs
        # Retention has passed over it until now, so its turn must not have come already.
        if is_cancel and (had_exited or before.end_is_unknown or job.has_waiters):
            return record.cancelled_at if is_found else fresh
        if before.ended_unheard and not record.ended_unheard and entry is before.entry:
            return fresh
        if job.concluded and last_age and not is_found:  # It has trained no step since.
            return last_age
        if job.lapsed == "exited" and (before.is_live or record.is_live):
            # Its end is written only minutes later.
            return (record.ended_at if is_found or before.lapsed == "exited" else 0.0) or fresh
        if not record.has_ended:
            return 0.0
        had_ended = before.has_ended and entry is before.entry
        is_dated = record.ended_at and not before.is_live
        return record.age if is_dated or had_ended or is_theirs else fresh
