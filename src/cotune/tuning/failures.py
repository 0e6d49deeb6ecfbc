"""Settings that stalled or diverged, and what that says about the others.

A failure has many possible causes: too few bits, too large or too small a batch, both at once, one
rung, one setting, or a plateau that no setting would pass. Other failures support a cause that
explains them too. Healthy training under a setting that a cause would have broken refutes it.
"""

from collections.abc import Sequence
from itertools import groupby
from operator import attrgetter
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
_FEW_BITS, _LARGE_BATCH, _SMALL_BATCH = 0.4, 0.2, 0.1
_FEW_BITS_IN_LARGE_BATCH, _FEW_BITS_IN_SMALL_BATCH = 0.2, 0.05
_ONE_RUNG, _ONE_SETTING, _PLATEAU = 0.1, 0.1, 0.03
# The odds of a failure that a cause does not explain, against one that it does.
_COINCIDENCE = 0.05
# The odds that a clear failure says nothing about its setting.
_FLUKE = 0.02
_LARGEST_LOG_ODDS = 200.0
# A healthy setting keeps this share of the curve's slope; losses ripple by this much phase.
_HEALTHY_SHARE, _RIPPLE = 0.7, 0.02
# Relatives reach the same loss at phases this far apart, so only what comes later counts.
_ONSET_SLACK = 0.1
# One setting's losses are never allowed to say more than this for a cause, or against it.
_HEALTH_BOUNDS = (-5.0, 8.0)


class Failure(Struct, frozen=True, array_like=True):
    job: str
    setting: Setting
    kind: FailureKind
    step: int
    # Where on the curve it came, and how steeply a healthy loss would be falling there.
    phase: float
    slope: float
    # The odds that it was no failure at all.
    doubt: float = 0.0
    # If it came at once on a switch: the setting that had been doing well until then.
    after: Setting | None = None

    @property
    def is_verdict(self) -> bool:
        """Whether the job must not take the setting again."""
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
    stints = _Stints(grid, traces)
    explains = causes[:, grid.indices(failure.setting for failure in failures)]
    doubts = np.array([failure.doubt for failure in failures])
    support = np.log((1 + doubts) / (_COINCIDENCE + doubts))
    diverged = np.array([failure.kind == "diverged" for failure in failures])
    for index, failure in enumerate(failures):
        odds = prior * explains[:, index] / (prior @ explains[:, index])
        alike = (diverged == diverged[index]) & (np.arange(len(failures)) != index)
        health = stints.health(failure)
        contradiction = causes @ (np.maximum(health, 0.0) if diverged[index] else health)
        odds *= np.exp(np.minimum(explains @ (support * alike) - contradiction, _LARGEST_LOG_ODDS))
        if failure.after and failure.after in grid.index:
            odds *= np.where(causes[:, grid.index[failure.after]], _COINCIDENCE, 1.0)
        # A plateau, the last cause, would stall every setting alike, so it speaks against none.
        odds[-1] *= not diverged[index]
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


class _Stints:
    """Every job's runs of blocks at one setting."""

    def __init__(self, grid: Grid, traces: Sequence[Trace]) -> None:
        rows = []
        settings: list[Setting] = []
        for trace in traces:
            progress = trace.origin
            for setting, blocks in groupby(trace.blocks, key=attrgetter("setting")):
                for block in blocks:
                    phase, progress = (
                        phase_of(progress + block.progress / 2),
                        progress + block.progress,
                    )
                    samples = block.losses * setting.accumulation + 1e-9
                    rows.append((len(settings), phase, block.loss, trace.loss_variance / samples))
                settings.append(setting)
        stints, self._phase, self._loss, self._variance = np.array(rows).reshape(-1, 4).T
        self._stint = stints.astype(np.intp)
        self._setting, self._settings = grid.indices(settings)[self._stint], len(grid)

    def health(self, failure: Failure) -> Reals:
        """For each setting: the log odds by which, from the failure's phase on and over all jobs,
        its losses favour a healthy fall over none."""
        healthy = _HEALTHY_SHARE * failure.slope
        weight = (self._phase > failure.phase + _ONSET_SLACK) / (
            self._variance + (_RIPPLE * failure.slope) ** 2 + 1e-30
        )
        middle = np.bincount(self._stint, weight * self._phase) / (
            np.bincount(self._stint, weight) + 1e-30
        )
        offset = self._phase - middle[self._stint]
        log_odds = weight * offset * healthy * (-self._loss - offset * healthy / 2)
        return np.clip(np.bincount(self._setting, log_odds, self._settings), *_HEALTH_BOUNDS)
