"""Which batches `own_steps` must count after a resize, for a rate that the script computes from it.

Its lengths may be fixed numbers, or may follow the batch. The job cannot see that function, but a
falling rate shows at the first step whether the old count keeps it on its course.
"""

from collections.abc import Mapping
from itertools import pairwise
from typing import Any, NamedTuple

from cotune.core.errors import InputError
from cotune.torch.checkpoint.state import Progress
from cotune.torch.update.rates import Rates

_SAY = (
    "Pass fitted_schedule=True if its lengths in steps follow the batch, as `len(loader)` does, "
    "or fitted_schedule=False if they are the same numbers as before"
)
# In steps of its course: how far a rate may be off, and how far the two counts must lie apart.
_SLACK, _APART = 1.5, 4


class _Point(NamedTuple):
    step: float
    rates: tuple[float, ...]

    @property
    def height(self) -> float:
        return sum(self.rates)


class HandRate:
    def __init__(self, rates: Rates) -> None:
        self._rates = rates
        # The last updates, if the script wrote the rates for each; and the batch that they had.
        self._trail: list[_Point] = []
        self._batch = rates.own_batch
        # For the step under way: what the script wrote, and by how much that missed the course.
        self._written: _Point | None = None
        self._miss = 0.0
        # By how much the old count missed, once the new one is being tried.
        self._old_miss = 0.0

    @property
    def is_new_batch(self) -> bool:
        return self._batch != self._rates.own_batch

    @property
    def is_written(self) -> bool:
        return len(self._trail) > 1

    def can_tell(self, progress: Progress) -> bool:
        """After a resize. A warm-up says nothing of the lengths that follow it."""
        falls = [one.height > other.height for one, other in pairwise(self._trail)]
        apart = progress.own_steps * abs(1 - self._rates.own_batch / progress.schedule_batch)
        return bool(self._old_miss) or (falls == [True, True] and apart > _APART)

    def settle(self) -> None:
        self._batch, self._old_miss = self._rates.own_batch, 0.0

    def before_update(self, progress: Progress) -> None:
        """If the old count has left the course, this one step goes on along that."""
        if progress.finished or not self._rates.is_by_hand:
            return
        self._written = now = _Point(progress.own_steps, self._rates.present)
        if not self.is_new_batch:
            return
        before, last = self._trail[-2:]
        ahead = (now.step - last.step) / (last.step - before.step)
        pairs = zip(before.rates, last.rates, strict=True)
        due = _Point(now.step, tuple(max(new + (new - old) * ahead, 0.0) for old, new in pairs))
        slack = _SLACK * abs(before.height - last.height) * max(ahead, 1)
        if (miss := abs(now.height - due.height)) > max(slack, self._old_miss / 2):
            if self._old_miss:
                raise InputError(f"with this batch, the script's rate leaves its course. {_SAY}")
            self._written, self._miss = due, miss
            self._rates.overrule(due.rates)

    def conclude(self, progress: Progress) -> bool:
        """Before a step is counted. True if `progress` counts the new batches from now on."""
        rates, (now, miss) = self._rates, (self._written, self._miss)
        self._written, self._miss = None, 0.0
        if rates.was_written_in_step and rates.may_be_by_hand:  # Too late to be overruled.
            now = _Point(progress.own_steps, ())
        if now:
            self._trail = [*(it for it in self._trail if it.step < now.step), now][-3:]
        elif not self.is_new_batch:
            self._trail = []
        if miss:
            count, scale = progress.batches_seen, progress.schedule_batch / rates.own_batch
            progress.recount(rates.own_batch, rates.batch_is_in_samples)
            shift, self._old_miss = progress.batches_seen - count * scale, miss
            self._trail = [it._replace(step=it.step * scale + shift) for it in self._trail]
        elif now:
            self.settle()
        return bool(miss)

    def state_dict(self) -> dict[str, Any]:
        trail = [[step, *rates] for step, rates in self._trail]
        return {"trail": trail, "batch": self._batch, "miss": self._old_miss}

    def load_state_dict(self, saved: Mapping[str, Any] | None, /) -> None:
        """Up to 0.5.0 it was not saved."""
        saved = saved or {"trail": (), "batch": 0, "miss": 0.0}
        self._trail = [_Point(step, tuple(rates)) for step, *rates in saved["trail"]]
        self._batch, self._old_miss = saved["batch"], saved["miss"]
        self._written, self._miss = None, 0.0


def refuse_doubt() -> InputError:
    return InputError(
        f"with another batch, the job cannot tell which steps the schedule counts. {_SAY}"
    )
