"""From a job's restore until the script first reads its loader, which must be at the job's place.

journal/accelerate-resumes.md has the reasons.
"""

import logging
from collections.abc import Collection
from pathlib import Path
from typing import Literal, get_args

from accelerate.utils import gather_object
from torch.optim.lr_scheduler import LRScheduler

from cotune.accelerate.folders import Folder
from cotune.accelerate.hooks import StateHooks
from cotune.accelerate.job import AcceleratorJob
from cotune.accelerate.place import Place
from cotune.core.errors import InputError
from cotune.torch.adapter import refuse

AfterBreak = Literal["next batch", "next epoch"]

HOW = (
    "Before the loop, add `place = accelerator.resume()`; loop over `range(place.epoch, epochs)`; "
    "and read `accelerator.skip_first_batches(loader, place.first_batch(epoch))`"
)
_BOTH = "each would give the loop a place. Leave out load_state, as the job has its own checkpoint"

_log = logging.getLogger(__name__)


class Resume:
    def __init__(self, job: AcceleratorJob, folder: Folder | None = None) -> None:
        """The job holds its own checkpoint, unless it has been moved to a `folder`."""
        self._job, self._folder = job, folder
        marker, progress = job.marker, job.progress
        # The script has called `resume`; or `load_state`, with a folder that the job is past.
        self.is_told = False
        self.stale: Folder | None = None
        self.after_break: AfterBreak | None = None
        self.loaded_since: Path | None = None
        self._is_at_end = marker.epoch < progress.epoch
        self._has_left = all(gather_object([marker.word == "left"])) and not self._is_at_end
        batch = job.epochs.skipped(marker.epoch) + job.batches_done
        if self._is_at_end:
            was_cut = marker.batches and marker.batches == marker.cut_at
            batch = marker.batches if was_cut else job.data.per_epoch or marker.batches
        variables = job.old_parts[0].variables() | job.old_parts[1].variables()
        is_fitted = job.rates.is_fitted
        step: int | None = progress.own_steps if is_fitted else job.global_step
        if is_fitted is None and job.size_ratio != 1:
            step = None
        self.place = Place(marker.epoch, batch, variables, step)
        # The code that opens the epoch runs again, and must not count twice.
        self._copy = job.copy_state(without=job.new_objects)
        self._undone: set[str] = set()
        self._has_drawn = False
        self._data = job.data.state_dict()
        job.others.resume()
        if variables and job.rank == 0:
            _log.warning("the checkpoint's %s is only in `place.variables`", ", ".join(variables))

    def tell(self, after_break: AfterBreak | None) -> Place:
        if after_break not in (None, *get_args(AfterBreak)):
            raise InputError(f"after_break must be one of {get_args(AfterBreak)}")
        refuse("resume() after load_state", self._folder, _BOTH)
        self.is_told, self.after_break = True, after_break
        self._job.openings.begin_again(self.place.epoch)
        return self.place

    def require_whole(self, hooks: StateHooks) -> None:
        """Call it on all ranks. The job's checkpoint must have all that the script would load."""
        if not self._folder:
            self._job.require_own_objects()
            hooks.require_skippable(self._job.global_step, self.stale.path if self.stale else None)

    @property
    def has_place(self) -> bool:
        return self.is_told or bool(self._folder)

    @property
    def is_owed_an_end(self) -> bool:
        """The script has left the loop over batches, and has yet to close the epoch."""
        return self._is_at_end or self._has_left

    def goes_on_to_next_epoch(self, skipped: int) -> bool:
        """As a script may from a folder that it has saved at an epoch's end."""
        if not self._folder or skipped:
            return False
        is_cut = self._folder.note["is away"] or self.place.batch == self._job.marker.cut_at
        if goes_on := self._is_at_end or is_cut:
            why = f"a second loader is still open there. Skip all {self.place.batch} batches"
            refuse("going on to the next epoch from that folder", self._job.others.due, why)
        return goes_on

    def is_empty(self, skipped: int) -> bool:
        """Whether the script's first reading of the loader gives no batch."""
        return not self.goes_on_to_next_epoch(skipped) and (self._is_at_end or self.skips_rest())

    def refusal(self, skipped: int | None, is_stateful: bool) -> str:
        """Why the script is not surely at the place. `skipped` is None if it is ending."""
        place, job = self.place, self._job
        at = f"step {job.global_step}, after {place.batch} batches of epoch {place.epoch}"
        if self.is_told:
            if skipped is None and self.is_owed_an_end:
                return (
                    f"the script has left out the code that closes epoch {place.epoch}, which the "
                    "checkpoint is from before. Test your limit after that code, and open the "
                    "loader even if no batch is left"
                )
            if skipped == 0 and not place.was_asked:
                return f"the loop must say where it begins, at {at}. {HOW}"
        if self.has_place:
            if skipped in (None, place.batch) or (is_stateful and not skipped):
                return ""
            source = self._folder.path if self._folder else "the checkpoint"
            return f"the loop skips {skipped} batches, but {source} is of {at}. {HOW}"
        if not self.stale:
            return f"the job's checkpoint is of {at}, but the script does not resume. {HOW}"
        # Only an object that the job has loaded can have told the script of another batch.
        if skipped == place.batch and skipped not in (0, self.stale.note.get("batch", skipped)):
            return ""
        return (
            f"the script would go on from {self.stale.path}, but the job goes on from its own "
            f"checkpoint, of {at}. To resume from any step: {HOW[0].lower()}{HOW[1:]}"
        )

    def put_back(self) -> None:
        is_inside = self.is_told and not self.is_owed_an_end
        self._has_drawn = is_inside and self._job.openings.has_drawn_others(self.place.epoch)
        if self._job.marker.word == "past":
            self._job.marker.say("closed")
        else:
            self._undone = self._copy.changes()
            self._copy.put_back()
        self._job.data.load_state_dict(self._data)
        self._job.modes.take_up()
        self._job.others.take_up()
        for part in self._job.old_parts:  # Later checkpoints lack them.
            part.load_state_dict(None)

    def require_same_opening(self, epoch_changes: Collection[str]) -> None:
        new = [it for it in self._job.new_objects.values() if isinstance(it, LRScheduler)]
        if any(it.last_epoch == 0 for it in new):
            raise InputError(
                "the checkpoint lacks a scheduler that is now registered: after resume(), step it "
                "as often as the earlier launches did"
            )
        undone = {*gather_object([*self._undone])} - {*["optimizer"] * bool(new)}
        if unexplained := sorted(undone - {*epoch_changes}):
            raise InputError(
                f"the {' and the '.join(unexplained)} changed after the resume. If the code that "
                "opens an epoch does that, as by zeroing a sum, pass cotune={'epoch_changes': "
                f"{sorted({*undone, *epoch_changes})}}}, and the job takes it back. Make a change "
                "that is to last inside the loop over batches"
            )
        if any(gather_object([self._has_drawn])):
            raise InputError(
                "since resume(), the script has drawn other random numbers than when it first "
                "opened this epoch. Draw an epoch's data from a generator that you seed by the "
                "epoch, and put other draws, as a first evaluation's, in torch.random.fork_rng()"
            )

    def skips_rest(self) -> bool:
        """Whether the epoch is over, as a `break` has left it."""
        job = self._job
        if not self._has_left or self._folder or job.progress.finished:
            return False
        if self.after_break:
            return self.after_break == "next epoch"
        if self.place.batch != job.marker.cut_at and (self.is_told or self.stale):
            raise InputError(
                f"the last launch left epoch {self.place.epoch} after {self.place.batch} batches, "
                'by a break or an error. Call resume(after_break="next batch") to train on the '
                'rest of it, or resume(after_break="next epoch") if that epoch is over'
            )
        return True
