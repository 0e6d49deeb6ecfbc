"""Keeps `max_steps` the same in samples, through a resume with another batch."""

from collections.abc import Mapping
from typing import Any


class StepBudget:
    """A number that the script changed along with its batch counts new batches. Any other goes on
    counting those that it did."""

    def __init__(self, steps: int | None, own_batch: int) -> None:
        self._steps, self._own_batch = steps, own_batch
        # The batch that `steps` counts. 0: the schedule's, in a checkpoint that does not say.
        self._unit = own_batch

    def in_batches_of(self, schedule_batch: int) -> int | None:
        """Those in which the job counts its steps. 0 stands for the present one."""
        batch = schedule_batch or self._own_batch
        self._unit = self._unit or batch
        return self._steps and max(self._steps * self._unit // batch, 1)

    def state_dict(self) -> dict[str, Any]:
        return {"steps": self._steps, "unit": self._unit, "own batch": self._own_batch}

    def load_state_dict(self, saved: Mapping[str, Any] | None, /) -> None:
        if saved is None:
            self._unit = 0
            return
        is_refitted = saved["steps"] != self._steps and saved["own batch"] != self._own_batch
        self._unit = self._own_batch if is_refitted or not saved["steps"] else saved["unit"]
