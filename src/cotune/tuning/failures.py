"""Settings that stalled or diverged, and what that says about the others.

A failure has several possible causes: the rung, too few bits, too large a batch, both, that one
setting, or, for a stall, a plateau that no setting would pass. Other failures support a cause that
explains them too. Healthy training under a setting that a cause would have broken refutes it.
"""

from collections.abc import Sequence
from typing import Literal

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Reason, Setting
from cotune.tuning.arrays import Grid, Mask, Reals
from cotune.tuning.trace import Trace, phase_of

FailureKind = Literal["stalled", "diverged", "interrupted"]

# The chance that a trial which ended without a verdict was going badly.
_INTERRUPTED_SUSPICION = 0.4
# The odds of a failure that a cause does not explain, against one that it does.
_COINCIDENCE = 0.08
# Doubt about a cause shrinks by e for each such span of phase that contradicts it.
_REFUTING_PHASE = 0.15
# Training that was healthy earlier in the run says little, as a fault may appear late.
_EARLIER_HEALTH = 0.03
# The odds that a failure says nothing about its setting.
_FLUKE = 0.02
_SAME_PLATEAU_PHASE = 0.3
_ONSET_SLACK = 0.15


class Failure(Struct, frozen=True, array_like=True):
    job: str
    setting: Setting
    kind: FailureKind
    step: int
    phase: float
    # The odds that it was no failure at all.
    doubt: float = 0.0

    @property
    def reason(self) -> Reason:
        verb = "was on trial at a restart" if self.kind == "interrupted" else self.kind
        return Reason(self.kind, f"{self.job} {verb} at {self.setting}, at step {self.step}")


def suspicion(grid: Grid, failures: Sequence[Failure], traces: Sequence[Trace]) -> Reals:
    """For each setting, the chance that it would fail where others would not."""
    chance = np.zeros(len(grid))
    verdicts = [failure for failure in failures if failure.kind != "interrupted"]
    for failure in failures:
        if failure.kind == "interrupted":
            blamed = _INTERRUPTED_SUSPICION * _causes(grid, failure.setting)[-1]
        else:
            blamed = _blame(grid, failure, verdicts, traces)
        chance = np.maximum(chance, blamed)
    return chance


def _blame(
    grid: Grid, failure: Failure, failures: Sequence[Failure], traces: Sequence[Trace]
) -> Reals:
    causes = np.array([*_causes(grid, failure.setting), np.ones(len(grid), dtype=bool)])
    # Precise rungs and small batches seldom fail.
    coarse = 1 / (1 + failure.setting.bits / 2)
    large = 1 - failure.setting.accumulation**-0.5 + 0.02
    plateau = 0.03 * (failure.kind == "stalled")
    odds = np.array([0.4 * coarse, coarse, 0.4 * large, 0.5 * coarse * large, 0.15, plateau])

    for other in failures:
        if other.setting != failure.setting:
            explained = causes[:, grid.index[other.setting]].copy()
            near = abs(other.phase - failure.phase) < _SAME_PLATEAU_PHASE
            explained[-1] = near and other.kind == "stalled"
            odds /= np.where(explained, min(_COINCIDENCE + other.doubt, 1.0), 1.0)
    earlier, later = _healthy_spans(grid, failure.phase, traces)
    contradiction = causes @ (later + _EARLIER_HEALTH * earlier)
    contradiction[-1] = later.sum()
    odds *= np.exp(-contradiction / _REFUTING_PHASE)
    return np.asarray(odds[:-1] @ causes[:-1] / (odds.sum() + _FLUKE + failure.doubt))


def _causes(grid: Grid, setting: Setting) -> tuple[Mask, ...]:
    """The settings that each cause would break. The last is the setting alone."""
    rung, coarser = grid.bits == setting.bits, grid.bits <= setting.bits
    larger = grid.accumulation >= setting.accumulation
    return (
        rung,
        coarser,
        larger,
        coarser & larger,
        rung & (grid.accumulation == setting.accumulation),
    )


def _healthy_spans(grid: Grid, phase: float, traces: Sequence[Trace]) -> tuple[Reals, Reals]:
    """For each setting, the phase that it covered shortly before `phase`, and after it."""
    earlier, later = np.zeros(len(grid)), np.zeros(len(grid))
    for trace in traces:
        progress, spans = trace.origin, np.zeros((2, len(grid)))
        # The newest blocks may be a stall that has not been noticed yet.
        for block in trace.blocks[:-3]:
            start, end = phase_of(progress), phase_of(progress + block.progress)
            progress += block.progress
            if end > phase - 1:
                spans[int(start >= phase + _ONSET_SLACK), grid.index[block.setting]] += end - start
        earlier, later = np.maximum(earlier, spans[0]), np.maximum(later, spans[1])
    return earlier, later
