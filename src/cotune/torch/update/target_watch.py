"""Notices that a job no longer nears its held-out target. journal/open-ended-jobs.md has data."""

import math
from collections.abc import Mapping
from typing import Any

import msgspec

# Each time that the run doubles, its distance from the target must shrink to this share.
_NEARER = 0.9
# A run may open on a plateau of so many of its owner's batches.
_OPENING_BATCHES = 1000
# A larger batch needs steps to settle, and one report may be unlucky.
_FEWEST_STEPS, _FEWEST_READINGS = 100, 2


class _Mark(msgspec.Struct):
    """Where the job last came nearer."""

    target: float
    is_held_out: bool = False
    loss: float = math.inf
    batches: float = 0.0
    steps_since: int = 0
    readings_since: int = 0


class TargetWatch:
    """It goes by the training loss until this rank's script has reported a held-out one."""

    def __init__(self, target: float) -> None:
        self._mark, self._highest_rate = _Mark(target), 0.0
        self.has_stalled = False

    @property
    def is_held_out(self) -> bool:
        return self._mark.is_held_out

    def observe(self, batches: float, rate: float, training: float, held_out: float | None) -> None:
        """Call for each step that is applied."""
        if held_out is not None and not self._mark.is_held_out:
            self._mark, self.has_stalled = _Mark(self._mark.target, is_held_out=True), False
        mark = self._mark
        mark.steps_since += 1
        if rate > self._highest_rate:  # A warm-up may be long, and need not get anywhere.
            self._highest_rate, mark.batches = rate, batches
        if (loss := held_out if mark.is_held_out else training) is None:
            return
        mark.readings_since += 1
        # A training loss that is under the target tells nothing more.
        if mark.loss > mark.target and loss - mark.target < _NEARER * (mark.loss - mark.target):
            mark = self._mark = _Mark(mark.target, mark.is_held_out, loss, batches)
        has_waited = mark.steps_since >= _FEWEST_STEPS and mark.readings_since >= _FEWEST_READINGS
        self.has_stalled = has_waited and batches >= max(2 * mark.batches, _OPENING_BATCHES)

    def state_dict(self) -> dict[str, Any]:
        return {"mark": msgspec.to_builtins(self._mark), "rate": self._highest_rate}

    def load_state_dict(self, saved: Mapping[str, Any] | None, /) -> None:
        target, self.has_stalled = self._mark.target, False
        mark = msgspec.convert(saved["mark"], _Mark) if saved else _Mark(target)
        self._mark = mark if mark.target == target else _Mark(target)
        self._highest_rate = saved["rate"] if saved else 0.0
