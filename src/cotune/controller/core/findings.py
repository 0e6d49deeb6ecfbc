"""What the store knows of a job and the ledger does not, as after a restore from a backup.

The store has a copy of each job's record, which is true, and so is taken up unasked. A snapshot
beyond that copy may or may not have been acknowledged, so an operator decides.
"""

from collections.abc import Iterable
from math import inf
from typing import Literal

from msgspec import Struct
from msgspec.structs import asdict, replace

from cotune.controller.core.records import Doom, JobRecord
from cotune.controller.core.thinning import older_of, thinned
from cotune.core.configuration import FULL_BITS, Configuration, Grant, Position, Reason, Setting
from cotune.core.entries import END_LOST, Entry, Manifest
from cotune.core.errors import InputError

_ADOPTED = Reason("adopted", "an operator took this checkpoint from the store")

# How far an unacknowledged snapshot had come at one look. A launch can read a `whole` one.
Crossing = Literal["unknown", "whole", "done", "missing"]


class Located(Manifest, frozen=True):
    own_step: int = 0
    # Otherwise it is whole, but no record says that healthy steps followed it.
    acknowledged: bool = True


class Findings(Struct, frozen=True):
    # The store's copy, if it tells the ledger anything.
    record: JobRecord | None = None
    # Whole snapshots that no record names, oldest first.
    strays: tuple[Manifest, ...] = ()
    # Of all snapshots, whole or not.
    positions: frozenset[Position] = frozenset()
    keys: frozenset[str] = frozenset()
    # By round, from the headers of checkpoints whose record does not say.
    own_steps: dict[int, int] = {}
    # The highest edition of any record that could not be read.
    unread: tuple[int, int] = (0, 0)
    # The ledger's.
    era: str = ""
    crossings: dict[Position, Crossing] = {}
    # Its ticket has put objects under keys of its own. Only a deletion looks for those.
    has_own_objects: bool = False

    @property
    def may_have_record(self) -> bool:
        return bool(self.record or any(self.unread))

    def crossing(self, record: JobRecord) -> Crossing | None:
        listed = record.unacknowledged
        return self.crossings.get(listed.position, "unknown") if listed else None

    def holds(self, record: JobRecord) -> bool:
        """Whether every shard of its newest checkpoint, if it has any, is in the store."""
        return all(
            shard.key in self.keys and newest.position in self.positions
            for newest in record.checkpoints[-1:]
            for shard in newest.shards
        )

    def outlives(self, doom: Doom) -> bool:
        """Whether the store may have more under the name than that job had."""
        theirs = self.record
        is_other = theirs and (theirs.life != doom.life or theirs.edition > doom.edition)
        # A restore may have hidden a successor, whose editions begin again.
        known = doom.edition if doom.era == self.era else (0, 0)
        return bool(theirs and is_other and self.holds(theirs)) or self.unread > known

    def replaces(self, ours: JobRecord) -> bool:
        """Whether `ours` is of a job that has been deleted, and the store's of its successor."""
        theirs = self.record
        if theirs is None:
            return False
        if not ours.has_begun:
            # A fork cannot take the name of a cancelled job.
            return ours.cancelled and theirs.life > ours.rank_of_life
        if theirs.life or ours.life:
            return theirs.life > ours.life
        # Releases up to 0.3.0 gave a fork no life, so it shows only as a past that does not fit.
        at = theirs.active_at
        if not (
            self.holds(theirs) and (at > ours.active_at if at else theirs.serial > ours.serial)
        ):
            return False
        if theirs.edition <= ours.edition:
            return not self.holds(ours)
        goes_on = theirs.number > ours.number and theirs.generation >= ours.generation
        return ours.has_ended and (ours.cancelled or not goes_on)

    def current(self, ours: JobRecord) -> JobRecord:
        """The record of whichever job has the name now."""
        return self.record if self.record and self.replaces(ours) else self.merged(ours)

    def merged(self, ours: JobRecord) -> JobRecord:
        theirs = self.record
        if theirs is None or (theirs.life != ours.life and ours.has_begun):
            return ours
        if theirs.cancelled and not ours.cancelled:
            ours = replace(ours, cancelled=True, cancelled_at=theirs.cancelled_at)
        # This era's ledger has lost nothing, though a leader of 0.6.0 drops `terms_given`.
        if theirs.terms_given > ours.terms_given and theirs.terms_given[1] != self.era:
            ours = replace(
                ours,
                weight=theirs.weight,
                overrides=theirs.overrides,
                terms_given=theirs.terms_given,
            )
        if (theirs.life, theirs.edition) <= (ours.life, ours.edition):
            return self._completed(ours, theirs) if ours.lacks_earlier else ours
        is_later = theirs.number > ours.number and theirs.generation >= ours.generation
        if is_later or ours.entry is None:
            return replace(theirs, cancelled=ours.cancelled)
        number, newest = max(ours.number, theirs.number) + 1, theirs.checkpoints[-1]
        if theirs.entry and theirs.generation > ours.generation:  # It ran under an older backup.
            entry = replace(theirs.entry, number=number)
            return replace(theirs, entry=entry, cancelled=ours.cancelled)
        # The ledger has gone on meanwhile, and lacks only the checkpoints.
        entry = replace(ours.entry, number=number, checkpoint=newest)
        return replace(ours, entry=entry, checkpoints=theirs.checkpoints, account=theirs.account)

    def _completed(self, ours: JobRecord, theirs: JobRecord) -> JobRecord:
        first = ours.checkpoints[0].step
        earlier = (c for c in theirs.checkpoints if c.step < first and c.position in self.positions)
        kept = thinned((*earlier, *ours.checkpoints))
        return replace(ours, checkpoints=kept, lacks_earlier=False)

    def labelled(self, record: JobRecord) -> JobRecord:
        """With what the store says of its checkpoints: their own steps, and which are gone."""
        if record.era != self.era and self.positions and self.holds(record):
            # A backup may list older ones that have since made room, which files no new edition.
            gone = {each.position for each in older_of(record.checkpoints)} - self.positions
            present = tuple(each for each in record.checkpoints if each.position not in gone)
            record = replace(record, checkpoints=present) if gone else record
        known = record.own_steps | self.own_steps
        kept = {each.step: known[each.step] for each in record.checkpoints if each.step in known}
        return record if kept == record.own_steps else replace(record, own_steps=kept)

    def later(self, record: JobRecord) -> list[Manifest]:
        """The strays that may have been acknowledged since."""
        return [each for each in self.strays if record.may_acknowledge(each.position)]

    def lost(self, record: JobRecord) -> list[Manifest]:
        """The same, unless they are surely what a crash has left.

        A crash leaves one. So does a checkpoint that the ledger saved, could not file, and lost.
        """
        later, kept = self.later(record), record.checkpoints
        if listed := record.unacknowledged:
            later = [each for each in later if each.position > listed.position]
        is_outrun = any(each.generation > record.generation for each in later) or len(later) > 1
        is_there = kept[-1].position in self.positions if kept else record.entry
        is_restored = record.may_be_behind(self.era)
        return later if is_outrun or is_restored or not is_there else []

    def refusal(self, record: JobRecord) -> str | None:
        if not (lost := self.lost(record)):
            return None
        return (
            f"the store holds its step {record.own_step(lost[-1])}, of which the ledger may have"
            " lost the record; run `cotune adopt` to go on from there"
        )

    def locate(
        self,
        job: str,
        record: JobRecord,
        step: int | None,
        adopts: bool = False,
        before: int | None = None,
    ) -> Located:
        """The checkpoint of a step, or the newest. Whoever `adopts` takes a lone stray too."""
        record = self.labelled(record)
        kept, lost = record.checkpoints, (self.later if adopts else self.lost)(record)
        if lost:
            kept = tuple(each for each in kept if each.position in self.positions)
        offered = (*kept, *lost) if step is None else (*self.strays, *kept)
        for each in reversed(offered):
            if step in (None, own_step := record.own_step(each)) and each.step < (before or inf):
                return Located(
                    **asdict(replace(each, own_step=own_step)), acknowledged=each in kept
                )
        if before:
            raise InputError(f"job {job!r} has no earlier checkpoint of step {step}")
        if step is None or not offered:
            raise InputError(f"job {job!r} has no acknowledged checkpoint")
        steps = _steps(record, offered)
        raise InputError(f"job {job!r} has no checkpoint of step {step}; it keeps steps {steps}")

    def adopting(self, job: str, record: JobRecord, step: int | None) -> JobRecord | None:
        """The record of a job that ended at a stray, past every generation that the store has."""
        later, record = self.later(record), self.labelled(record)
        if not (matches := [each for each in later if step in (None, record.own_step(each))]):
            if step is None:
                return None
            if step in map(record.own_step, record.checkpoints[-1:]):
                # A lone stray is now taken for a leftover.
                return replace(record, era=self.era, ended_unheard=False)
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
            entry=Entry(record.number + 1, "finish", last, chosen, END_LOST),
            checkpoints=thinned((*earlier, chosen)),
            confirmed=last,
            token=None,
            concluded=None,
            era=self.era,
            ended_unheard=False,
            closed=None,
        )


def _steps(record: JobRecord, checkpoints: Iterable[Manifest]) -> str:
    return ", ".join(map(str, sorted(set(map(record.own_step, checkpoints)))))
