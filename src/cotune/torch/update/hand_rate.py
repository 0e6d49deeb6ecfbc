"""Which batches `own_steps` must count after a resize, for a rate that the script computes from it.

Its lengths may be fixed numbers, or may follow the batch. The job cannot see that function, but a
falling rate shows at the first step whether a count keeps it on its course.
"""

from collections.abc import Mapping
from copy import copy
from itertools import pairwise
from typing import Any, NamedTuple

from cotune.core.errors import InputError
from cotune.torch.checkpoint.state import Progress
from cotune.torch.update.rates import Rates

_SAY = (
    "Pass fitted_schedule=True if its lengths in steps follow the batch, as `len(loader)` does, "
    "or fitted_schedule=False if they are the same numbers as before"
)
_OFF_COURSE = f"with this batch, the script's rate leaves its course. {_SAY}"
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
        # After a resize the script is shown the new count; and the other one has failed.
        self._tries_new = self._is_last_try = False
        # The old count has suited one step. So would a cosine that rises past its fitted end.
        self._has_met = False
        # For the step under way: its rates, and whether the script's own had left the course.
        self._written: _Point | None = None
        self._has_missed = False

    @property
    def is_new_batch(self) -> bool:
        return self._batch != self._rates.own_batch

    @property
    def is_written(self) -> bool:
        return len(self._trail) > 1

    def own_steps(self, progress: Progress) -> int:
        if self._tries_new:
            (progress := copy(progress)).recount(
                self._rates.own_batch, self._rates.batch_is_in_samples
            )
        return progress.own_steps

    def can_tell(self, progress: Progress) -> bool:
        """After a resize. A warm-up says nothing of the lengths that follow it."""
        falls = [one.height > other.height for one, other in pairwise(self._trail)]
        apart = progress.own_steps * abs(1 - self._rates.own_batch / progress.schedule_batch)
        return self._is_last_try or (falls == [True, True] and apart > _APART)

    def expect_fitted(self, progress: Progress) -> None:
        """The old count may then lie past the end, where a function or a table fails."""
        rates = self._rates
        if not (self._is_last_try or rates.scripts.has_unknown):  # That would suit any count.
            self._tries_new = rates.own_batch > progress.schedule_batch

    def settle(self) -> None:
        self._batch, self._tries_new, self._is_last_try = self._rates.own_batch, False, False
        self._has_met = False

    def before_update(self, progress: Progress) -> None:
        """If the first count has left the course, this one step goes on along that."""
        if progress.finished or not (self._is_own(progress) and self._rates.is_rewritten):
            return
        self._written = now = _Point(progress.own_steps, self._rates.present)
        if due := self._missed(now):
            if self._is_last_try:
                raise InputError(_OFF_COURSE)
            self._written, self._has_missed = due, True
            self._rates.overrule(due.rates)

    def _is_own(self, progress: Progress) -> bool:
        return self._rates.count_was_read and not self._rates.counts_steps(progress)

    def _missed(self, now: _Point) -> _Point | None:
        """Where its course leads, if that is in doubt and it is not there."""
        if not self.is_new_batch:
            return None
        before, last = self._trail[-2:]
        ahead = (now.step - last.step) / (last.step - before.step)
        pairs = zip(before.rates, last.rates, strict=True)
        due = _Point(now.step, tuple(max(new + (new - old) * ahead, 0.0) for old, new in pairs))
        stride = self._rates.own_batch / self._batch if self._tries_new else 1
        slack = _SLACK * abs(before.height - last.height) * max(ahead, stride, 1)
        return due if abs(now.height - due.height) > slack else None

    def conclude(self, progress: Progress) -> bool:
        """Before a step is counted. True if `progress` counts the new batches from now on."""
        rates, (now, has_missed) = self._rates, (self._written, self._has_missed)
        self._written, self._has_missed = None, False
        if not now and rates.was_written_in_step and self._is_own(progress):
            now = _Point(progress.own_steps, rates.present)
            if self._missed(now):  # It is too late to overrule that.
                raise InputError(_OFF_COURSE)
        if not now:
            self._trail *= self.is_new_batch
            return False
        self._trail = [*(it for it in self._trail if it.step < now.step), now][-3:]
        if has_missed:
            self._tries_new, self._is_last_try = not self._tries_new, True
            return False
        is_sure = self._tries_new or self._is_last_try or self._has_met
        if rates.own_batch > self._batch and not is_sure:
            self._has_met = True
            return False
        if is_fitted := self._tries_new:
            scale = progress.schedule_batch / rates.own_batch
            progress.recount(rates.own_batch, rates.batch_is_in_samples)
            shift = progress.own_steps - now.step * scale
            self._trail = [it._replace(step=it.step * scale + shift) for it in self._trail]
        self.settle()
        return is_fitted

    def state_dict(self) -> dict[str, Any]:
        trail = [[step, *rates] for step, rates in self._trail]
        return {"trail": trail, "batch": self._batch, "try": [self._tries_new, self._is_last_try]}

    def load_state_dict(self, saved: Mapping[str, Any] | None, /) -> None:
        """Up to 0.5.0 it was not saved."""
        saved = {"trail": (), "batch": 0, "try": (False, False), **(saved or {})}
        self._trail = [_Point(step, tuple(rates)) for step, *rates in saved["trail"]]
        self._batch, (self._tries_new, self._is_last_try) = saved["batch"], saved["try"]
        self._written, self._has_missed, self._has_met = None, False, False


def refuse_doubt() -> InputError:
    return InputError(
        f"with another batch, the job cannot tell which steps the schedule counts. {_SAY}"
    )
