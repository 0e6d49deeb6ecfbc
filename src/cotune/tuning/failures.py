"""Settings that stalled or diverged, and what that says about the others.

A failure has many possible causes: too few bits, too large or too small a batch, both at once, one
rung, one setting, or a plateau that no setting would pass. Other failures support a cause that
explains them too. Healthy training under a setting that a cause would have broken refutes it.
"""

from collections.abc import Sequence
from typing import Literal

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Reason, Setting
from cotune.tuning.arrays import Grid, Mask, Reals
from cotune.tuning.trace import Trace, phase_of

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
# A cause's odds shrink by e for each such span of phase that contradicts it.
_REFUTING_PHASE = 0.15
# Training that was healthy earlier in the run says little, as a fault may appear late.
_EARLIER_HEALTH = 0.03
_ONSET_SLACK, _UNJUDGED_BLOCKS = 0.15, 4


class Failure(Struct, frozen=True, array_like=True):
    job: str
    setting: Setting
    kind: FailureKind
    step: int
    phase: float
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
    spans = _Spans(grid, traces)
    explains = causes[:, grid.indices(failure.setting for failure in failures)]
    doubts = np.array([failure.doubt for failure in failures])
    support = -np.log(np.minimum(_COINCIDENCE + doubts, 1.0))
    diverged = np.array([failure.kind == "diverged" for failure in failures])
    for index, failure in enumerate(failures):
        odds = prior * explains[:, index] / (prior @ explains[:, index])
        alike = (diverged == diverged[index]) & (np.arange(len(failures)) != index)
        contradiction = causes @ spans.healthy(failure.phase) / _REFUTING_PHASE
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


class _Spans:
    """The stretches of phase that jobs have covered at each setting."""

    def __init__(self, grid: Grid, traces: Sequence[Trace]) -> None:
        rows = []
        for owner, trace in enumerate(traces):
            progress = trace.origin
            # The newest blocks may be a stall that has not been noticed yet.
            for block in trace.blocks[:-_UNJUDGED_BLOCKS]:
                cell = owner * len(grid) + grid.index[block.setting]
                rows.append((cell, phase_of(progress), phase_of(progress + block.progress)))
                progress += block.progress
        cells, self._starts, self._ends = np.array(rows).reshape(-1, 3).T
        self._cells, self._shape = cells.astype(np.intp), (max(1, len(traces)), len(grid))

    def healthy(self, phase: float) -> Reals:
        """For each setting, the most phase that one job has covered with it from `phase` on."""
        weight = np.where(self._starts >= phase + _ONSET_SLACK, 1.0, _EARLIER_HEALTH)
        weight *= (self._ends - self._starts) * (self._ends > phase - 1)
        covered = np.bincount(self._cells, weight, self._shape[0] * self._shape[1])
        return np.asarray(covered.reshape(self._shape).max(axis=0))
