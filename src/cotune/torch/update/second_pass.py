"""Runs a schedule once more, if it ran out before a job that had taken lossy steps met its target.

Nothing can see a late decay coming, and no step at a rate of 0 makes up for harm. So the job goes
through all of its owner's rates again, with exact steps. See journal/open-ended-jobs.md.
"""

import math
from bisect import bisect_left

import msgspec

# A schedule has run out once it has been under a share of its peak, for a share of the run before.
_RUN_OUT = ((1e-6, 0.05), (0.05, 1.0))
# A script may evaluate, or stop, just after its schedule's end.
_FEWEST_BATCHES = 32
# A rate that changes is noted each time that the run has grown by this share.
_RESOLUTION = 1 / 64

BEGINS = (
    "by step %d the learning rate has run out, short of the target. Earlier steps were lossy, so "
    "the job goes through its rates once more, with exact steps. steady_rate=False would avoid both"
)

GroupRates = tuple[float, ...]


class SecondPass(msgspec.Struct):
    """The same on every worker. It counts in the owner's batches."""

    # Those so far; and those of steps that were lossy, or had another batch.
    batches: float = 0.0
    strayed: float = 0.0
    notes: list[tuple[float, GroupRates]] = []
    peaks: GroupRates = ()
    # For each row of `_RUN_OUT`, when the rate was last above it.
    high_at: tuple[float, ...] = (0.0, 0.0)
    began_at: float = math.inf

    def observe(self, batches: float, rates: GroupRates, strays: bool) -> bool:
        """Call for each step that is applied. True if the second pass begins after it."""
        if self.began_at < math.inf:
            return False
        self.strayed += strays * (batches - self.batches)
        self.batches = batches
        if len(rates) != len(self.peaks):  # The script has added a group.
            added = rates[len(self.peaks) :]
            self.notes = [(at, (*old, *added)[: len(rates)]) for at, old in self.notes]
            self.peaks = (*self.peaks, *added)[: len(rates)]
        self._note(batches, rates)
        self.peaks = tuple(map(max, self.peaks, rates))
        pairs = zip(rates, self.peaks, strict=True)
        share = max((rate / peak for rate, peak in pairs if peak > 0), default=1.0)
        rows = [*zip(self.high_at, _RUN_OUT, strict=True)]
        self.high_at = tuple(batches if share > low else at for at, (low, _) in rows)
        waits = (at + max(wait * at, _FEWEST_BATCHES) for at, (low, wait) in rows if share <= low)
        # At this rate, a run as long again would not make up for those.
        is_owed = self.strayed > share * batches
        if begins := is_owed and batches >= min(waits, default=math.inf):
            self.began_at = batches
        return begins

    def rates(self, batches: float) -> GroupRates:
        """For the step that follows so many, if the second pass is under way."""
        again = batches - self.began_at
        if not 0 <= again < self.high_at[0]:
            return ()
        after = bisect_left(self.notes, again + 1, key=lambda note: note[0])
        return self.notes[min(after, len(self.notes) - 1)][1]

    def _note(self, batches: float, rates: GroupRates) -> None:
        """Each note has the last rates of a stretch, and where that ends."""
        notes = self.notes
        is_short = len(notes) > 1 and batches <= notes[-2][0] * (1 + _RESOLUTION)
        if is_short or (notes and notes[-1][1] == rates):
            notes[-1] = batches, rates
        else:
            notes.append((batches, rates))
