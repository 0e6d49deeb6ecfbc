"""Settings that stalled or diverged, and what that says about the others.

A failure has many possible causes: too few bits, too large or too small a batch, both at once, one
rung, one setting, or a plateau that no setting would pass. Other failures support a cause that
explains them too. Healthy training under a setting that a cause would have broken refutes it.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Literal

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Reason, Setting
from cotune.tuning.arrays import Grid, Mask, Reals
from cotune.tuning.trace import Trace

FailureKind = Literal["stalled", "diverged", "doubtful", "interrupted"]
_VERBS: dict[FailureKind, str] = {
    "stalled": "stalled",
    "diverged": "diverged",
    "doubtful": "may have stalled",
    "interrupted": "was on trial when it restarted",
}

# Prior weights of the kinds of cause.
_FEW_BITS, _LARGE_BATCH, _SMALL_BATCH = 0.4, 0.2, 0.03
_FEW_BITS_IN_LARGE_BATCH, _FEW_BITS_IN_SMALL_BATCH = 0.2, 0.05
_ONE_RUNG, _ONE_SETTING, _PLATEAU = 0.1, 0.1, 0.01
# The odds of a failure that a cause does not explain, against one that it does.
_COINCIDENCE = 0.05
# The odds that a clear failure says nothing about its setting.
_FLUKE = 0.02
# A cause's odds shrink by e for each fall in loss, worth this much phase, that contradicts it.
_REFUTING_PHASE = 0.08
_SURE_DEVIATIONS = 3.0


class Failure(Struct, frozen=True, array_like=True):
    job: str
    setting: Setting
    kind: FailureKind
    step: int
    # Where on the curve it came, and how steeply a healthy loss would be falling there.
    phase: float
    loss: float
    slope: float
    # The odds that it was no failure at all.
    doubt: float = 0.0
    # If it came at once on a switch: the setting that had been doing well until then.
    after: Setting | None = None

    @property
    def is_verdict(self) -> bool:
        """Whether the job must never take the setting again."""
        return self.kind in ("stalled", "diverged")

    @property
    def reason(self) -> Reason:
        text = f"{self.job} {_VERBS[self.kind]} at {self.setting}, at step {self.step}"
        return Reason(self.kind, text)


def suspicion(grid: Grid, failures: Sequence[Failure], traces: Sequence[Trace]) -> Reals:
    """For each setting, the chance that it would fail where others would not."""
    chance = np.zeros(len(grid))
    if not failures:
        return chance
    causes, prior = _causes(grid)
    falls = _Falls(grid, traces)
    explains = causes[:, grid.indices(failure.setting for failure in failures)]
    doubts = np.array([failure.doubt for failure in failures])
    support = -np.log(np.minimum(_COINCIDENCE + doubts, 1.0))
    diverged = np.array([failure.kind == "diverged" for failure in failures])
    for index, failure in enumerate(failures):
        odds = prior * explains[:, index] / (prior @ explains[:, index])
        alike = (diverged == diverged[index]) & (np.arange(len(failures)) != index)
        contradiction = causes @ falls.below(failure.loss) / (_REFUTING_PHASE * failure.slope)
        odds *= np.exp(explains @ (support * alike) - contradiction)
        if failure.after and failure.after in grid.index:
            odds *= np.where(causes[:, grid.index[failure.after]], _COINCIDENCE, 1.0)
        # A plateau, the last cause, would stop every setting alike, so it speaks against none.
        blamed = odds[:-1] @ causes[:-1] / (odds.sum() + _FLUKE + failure.doubt)
        chance = np.maximum(chance, blamed)
    return chance


def _causes(grid: Grid) -> tuple[Mask, Reals]:
    """The settings that each cause would break, and its prior weight."""
    coarse = grid.bits <= grid.rungs[:-1, None]
    large = grid.accumulation >= np.unique(grid.accumulation)[1:, None]
    # Precise rungs seldom fail.
    frailty = 1 / (1 + grid.rungs**2 / 4)
    by_both = np.repeat(frailty[:-1], len(large))
    kinds = (
        (coarse, frailty[:-1], _FEW_BITS),
        (large, np.ones(len(large)), _LARGE_BATCH),
        (~large, np.ones(len(large)), _SMALL_BATCH),
        (coarse[:, None] & large, by_both, _FEW_BITS_IN_LARGE_BATCH),
        (coarse[:, None] & ~large, by_both, _FEW_BITS_IN_SMALL_BATCH),
        (grid.bits == grid.rungs[:, None], frailty, _ONE_RUNG),
        (np.eye(len(grid), dtype=bool), frailty[grid.rung_of], _ONE_SETTING),
        (np.ones(len(grid), dtype=bool), np.ones(1), _PLATEAU),
    )
    masks = np.concatenate([mask.reshape(-1, len(grid)) for mask, _, _ in kinds])
    return masks, np.concatenate([total * each / (each.sum() or 1) for _, each, total in kinds])


class _Falls:
    """How far the loss has fallen from each block to the next at the same setting."""

    def __init__(self, grid: Grid, traces: Sequence[Trace]) -> None:
        rows = [
            (
                owner * len(grid) + grid.index[block.setting],
                before.loss,
                block.loss,
                trace.loss_variance / (block.losses * block.setting.accumulation),
            )
            for owner, trace in enumerate(traces)
            for before, block in pairwise(trace.blocks)
            if before.setting == block.setting and before.losses and block.losses
        ]
        cells, self._from, self._to, self._variance = np.array(rows).reshape(-1, 4).T
        self._cells, self._shape = cells.astype(np.intp), (max(1, len(traces)), len(grid))

    def below(self, loss: float) -> Reals:
        """For each setting, the most that one job has surely fallen under `loss` with it."""
        fall = np.minimum(self._from, loss) - np.minimum(self._to, loss)
        size, counts = math.prod(self._shape), self._to < loss
        fallen = np.bincount(self._cells, fall, size)
        blocks = np.maximum(np.bincount(self._cells, counts, size), 1)
        variance = np.bincount(self._cells, self._variance * counts, size) / blocks
        sure = np.maximum(fallen - _SURE_DEVIATIONS * np.sqrt(variance), 0.0)
        return np.asarray(sure.reshape(self._shape).max(axis=0))
