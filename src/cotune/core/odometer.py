"""Turns rounds, which the ledger counts, into the steps that the owner's script counts.

They part when a job takes a larger batch, skips a step, or resumes from an export.
"""

from bisect import bisect_left
from collections.abc import Iterable
from math import isfinite

from msgspec import Struct
from msgspec.structs import replace

from cotune.core.configuration import Configuration

MAX_MARKS = 64


class Odometer(Struct, array_like=True):
    # The own steps before the first round.
    start: float = 0.0
    # (round, own steps after it), wherever the pace changed, and for the newest round.
    marks: list[tuple[int, float]] = []

    def add(self, number: int, own_steps: float) -> None:
        if not (isfinite(own_steps) and number > 0):
            return
        marks = self.marks
        if marks and number <= marks[-1][0]:  # A restart has gone back.
            before = (number - 1, self._exact(number - 1))
            marks[bisect_left(marks, (number - 1,)) :] = [before] * (number > 1)
        if marks and abs(self._exact(number) - own_steps) < 1e-6:
            marks.pop()
        marks.append((number, own_steps))

    def after(self, number: int) -> int:
        """The script's steps that are done once this round is."""
        return int(round(self._exact(number), 4))

    def during(self, number: int) -> int:
        """The first of the script's steps that this round works on."""
        return self.after(number - 1) + 1

    def thin(self, exact: Iterable[int]) -> None:
        """Bounds the room by blurring the older half, but for the `exact` rounds."""
        if len(marks := self.marks) > MAX_MARKS:
            kept = {number: self._exact(number) for number in exact if 0 < number < marks[-1][0]}
            kept |= dict(marks[: MAX_MARKS // 2 : 2] + marks[MAX_MARKS // 2 :])
            self.marks = sorted(kept.items())

    def _exact(self, number: int) -> float:
        if not (marks := self.marks):
            return self.start + number
        index = min(bisect_left(marks, (number,)), len(marks) - 1)
        low, at_low = marks[index - 1] if index else (0, self.start)
        high, at_high = marks[index]
        return at_low + (at_high - at_low) * (number - low) / (high - low)


def in_own_steps(configuration: Configuration, odometer: Odometer) -> Configuration:
    """For showing only."""
    return replace(configuration, effective_step=odometer.during(configuration.effective_step))
