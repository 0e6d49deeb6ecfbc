"""What the store knows of a job and the ledger does not, as after a restore from a backup.

The store has a copy of each job's record, which is true, and so is taken up unasked. Releases up to
0.2.0 left none. Their snapshots may or may not have been acknowledged, so an operator decides.
"""

from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import asdict, replace

from cotune.controller.core.records import KEPT_CHECKPOINTS, JobRecord
from cotune.core.configuration import FULL_BITS, Configuration, Grant, Position, Reason, Setting
from cotune.core.entries import Ending, Entry, Manifest
from cotune.core.errors import InputError

_ADOPTED = Reason("adopted", "an operator took this checkpoint from the store")
_END_LOST = Ending("failed", "how it ended was lost with the ledger; it can be launched again")


class Located(Manifest, frozen=True):
    # Its step as the script counts.
    own_step: int = 0
    # Otherwise it is whole, but no record says that healthy steps followed it.
    acknowledged: bool = True


class Findings(Struct, frozen=True):
    # The store's copy, if that is later than the ledger's.
    record: JobRecord | None = None
    # Whole snapshots that no record names, oldest first.
    strays: tuple[Manifest, ...] = ()
    # Of all snapshots, whole or not.
    positions: frozenset[Position] = frozenset()

    def merged(self, ours: JobRecord) -> JobRecord:
        theirs = self.record
        if theirs is None or theirs.edition <= ours.edition:
            return ours
        is_later = theirs.number > ours.number and theirs.generation >= ours.generation
        if is_later or ours.entry is None:
            return replace(theirs, cancelled=ours.cancelled or theirs.cancelled)
        # The ledger has gone on meanwhile, and lacks only the checkpoints.
        number, newest = max(ours.number, theirs.number) + 1, theirs.checkpoints[-1]
        entry = replace(ours.entry, number=number, checkpoint=newest)
        return replace(ours, entry=entry, checkpoints=theirs.checkpoints, account=theirs.account)

    def later(self, record: JobRecord) -> list[Manifest]:
        """The strays that may have been acknowledged since."""
        return [each for each in self.strays if record.may_acknowledge(each.position)]

    def lost(self, record: JobRecord) -> list[Manifest]:
        """The same, if they show that the record is out of date. Any crash may leave one stray."""
        later, kept = self.later(record), record.checkpoints
        is_outrun = any(each.generation > record.generation for each in later) or len(later) > 1
        is_there = kept[-1].position in self.positions if kept else record.entry
        return later if is_outrun or not is_there else []

    def refusal(self, record: JobRecord) -> str | None:
        if not (lost := self.lost(record)):
            return None
        return (
            f"the store holds its step {_own(record, lost[-1])}, of which the ledger has lost the"
            " record; run `cotune adopt` to go on from there"
        )

    def locate(self, job: str, record: JobRecord, step: int | None) -> Located:
        """The checkpoint of a step, or the newest."""
        kept, lost = record.checkpoints, self.lost(record)
        if lost:
            kept = tuple(each for each in kept if each.position in self.positions)
        offered = (*kept, *lost) if step is None else (*self.strays, *kept)
        for each in reversed(offered):
            if step in (None, own_step := _own(record, each)):
                return Located(**asdict(each), own_step=own_step, acknowledged=each in kept)
        if step is None or not offered:
            raise InputError(f"job {job!r} has no acknowledged checkpoint")
        steps = _steps(record, offered)
        raise InputError(f"job {job!r} has no checkpoint of step {step}; it keeps steps {steps}")

    def adopting(self, job: str, record: JobRecord, step: int | None) -> JobRecord | None:
        """The record of a job that ended at a stray, past every generation that the store has."""
        later = self.later(record)
        if not (matches := [each for each in later if step in (None, _own(record, each))]):
            if step is None or step in (_own(record, each) for each in record.checkpoints[-1:]):
                return None
            others = (
                f"it can adopt steps {_steps(record, later)}"
                if later
                else "`cotune fork` goes back"
            )
            raise InputError(f"job {job!r} has no later checkpoint of step {step}; {others}")
        chosen = matches[-1]
        generation = max(record.generation, max(self.positions)[0]) + 1
        blank = Configuration(job, 0, 1, 0, Setting(FULL_BITS, 1), Grant(0.0, 0.0), _ADOPTED)
        last = record.entry.configuration if record.entry else blank
        last = replace(last, generation=generation, effective_step=chosen.step + 1, reason=_ADOPTED)
        earlier = (each for each in record.checkpoints if each.position in self.positions)
        return replace(
            record,
            entry=Entry(record.number + 1, "finish", last, chosen, _END_LOST),
            checkpoints=(*earlier, chosen)[-KEPT_CHECKPOINTS:],
            confirmed=last,
            token=None,
            concluded=None,
        )


def _own(record: JobRecord, checkpoint: Manifest) -> int:
    return record.account.odometer.after(checkpoint.step) if record.account else checkpoint.step


def _steps(record: JobRecord, checkpoints: Iterable[Manifest]) -> str:
    return ", ".join(map(str, sorted({_own(record, each) for each in checkpoints})))
