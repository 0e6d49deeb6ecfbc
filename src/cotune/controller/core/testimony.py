"""What leads have said of entries that the ledger has lost."""

from msgspec.structs import replace

from cotune.controller.core.records import JobRecord
from cotune.core.entries import Entry
from cotune.core.jobs import JobSpec
from cotune.core.messages import Report
from cotune.core.tickets import Address


class Testimony:
    def __init__(self) -> None:
        # The highest entry number that any lead has seen. It never decreases.
        self.number = 0
        self.evidence: tuple[Entry, JobSpec] | None = None
        self._doors: tuple[Address, ...] = ()
        # An operator has said to go on from `evidence`.
        self.accepted = False

    def hear(self, report: Report, spec: JobSpec | None) -> None:
        self.number, entry = max(self.number, report.witnessed), report.entry
        if spec and entry and entry.number == self.number:
            self.evidence, self._doors = (entry, spec), report.doors

    def accept(self) -> None:
        self.accepted = True

    def adopt(self, record: JobRecord) -> JobRecord:
        assert self.evidence
        (entry, spec), self.evidence, self.accepted = self.evidence, None, False
        if entry.number <= record.number:
            return record
        kept = record.checkpoints
        if entry.checkpoint and entry.checkpoint not in kept:
            kept = (entry.checkpoint,)  # Earlier ones may have been collected since.
            record = replace(record, lacks_earlier=True)
        life = record.life if record.has_begun else entry.life
        record = replace(record, spec=spec, entry=entry, checkpoints=kept, life=life)
        return replace(record, token=None, doors=self._doors)
