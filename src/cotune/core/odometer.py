"""Turns rounds, which the ledger counts, into the steps that the owner's script counts.

They part when a job takes a larger batch, skips a step, resumes from an export, or begins a stage.
"""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import pairwise
from math import isfinite

from msgspec import Struct
from msgspec.structs import replace

from cotune.core.configuration import Configuration

MAX_MARKS = 64

Mark = tuple[int, float]


class Odometer(Struct, array_like=True):
    # The own steps before the first round.
    start: float = 0.0
    # (round, own steps after it), wherever the pace changed, and for the newest round.
    marks: list[Mark] = []

    def add(self, number: int, own_steps: float) -> None:
        if not (isfinite(own_steps) and number > 0):
            return
        marks = self.marks
        if marks and number <= marks[-1][0]:  # A restart has gone back.
            before = (number - 1, self._exact(number - 1))
            marks[bisect_left(marks, (number - 1,)) :] = [before] * (number > 1)
        is_in_line = abs(self._exact(number) - own_steps) < 1e-6
        if marks and is_in_line and not _falls(marks[-2:]):
            marks.pop()
        marks.append((number, own_steps))

    def after(self, number: int) -> int:
        """The script's steps that are done once this round is."""
        return int(round(self._exact(number), 4))

    def during(self, number: int) -> int:
        """The first of the script's steps that this round works on."""
        before = self.after(number - 1)
        return 1 if self.after(number) < before else before + 1

    def stood_at(self, own_steps: int, first: int, last: int) -> bool:
        """Whether it has seen that count after each of these rounds."""
        if not self.marks or self.marks[-1][0] < last:
            return False
        between = (number for number, _ in self.marks if first < number < last)
        return {self.after(number) for number in (first, *between, last)} == {own_steps}

    def thin(self, exact: Iterable[int]) -> None:
        """Bounds the room by blurring the older half, but for the `exact` rounds."""
        if len(marks := self.marks) > MAX_MARKS:
            kept = {number: self._exact(number) for number in exact if 0 < number < marks[-1][0]}
            kept |= dict(marks[: MAX_MARKS // 2 : 2] + marks[MAX_MARKS // 2 :])
            for both in _falls(marks)[-MAX_MARKS // 8 :]:
                kept.update(both)
            self.marks = sorted(kept.items())

    def _exact(self, number: int) -> float:
        if not (marks := self.marks):
            return self.start + number
        index = min(bisect_left(marks, (number,)), len(marks) - 1)
        low, at_low = marks[index - 1] if index else (0, self.start)
        high, at_high = marks[index]
        if at_high < at_low and number > high:
            return at_high + number - high
        return at_low + (at_high - at_low) * (number - low) / (high - low)


def _falls(marks: Iterable[Mark]) -> list[tuple[Mark, Mark]]:
    """The marks on both sides of each stage's start."""
    return [(before, after) for before, after in pairwise(marks) if after[1] < before[1]]


def in_own_steps(configuration: Configuration, odometer: Odometer) -> Configuration:
    """For showing only."""
    return replace(configuration, effective_step=odometer.during(configuration.effective_step))
