"""Settings that stalled or diverged, and what that says about the others.

A cause is a corner of the grid: so few bits summed, a batch so large, so few bits streamed, or
several of those at once. Other failures support a cause that explains them too. A loss
seen to fall further, under a setting that the cause would have broken, speaks against it.
"""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import Literal

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Reason, Setting
from cotune.tuning.arrays import ACCUMULATION, BITS, STREAMING, Grid, Mask, Reals

# The odds of an observation that a cause does not explain, against one that it does.
_COINCIDENCE = 0.05

# A trial that a restart cut short is not made again, but is no verdict.
FailureKind = Literal["stalled", "diverged", "interrupted"]


class Failure(Struct, frozen=True, array_like=True):
    job: str
    setting: Setting
    kind: FailureKind
    step: int
    # The loss that the job had reached.
    loss: float

    @property
    def reason(self) -> Reason:
        verb = "was on trial when it restarted" if self.kind == "interrupted" else self.kind
        return Reason(self.kind, f"{self.job} {verb} at {self.setting}")


def suspicion(grid: Grid, failures: Sequence[Failure], healthy: Mapping[Setting, float]) -> Reals:
    """For each setting, the chance that it would fail where others would not.

    `healthy` has the lowest loss at which each setting has been seen to work.
    """
    chance = np.zeros(len(grid))
    failures = [
        each for each in failures if each.setting in grid.index and each.kind != "interrupted"
    ]
    if not failures:
        return chance
    causes, prior = _causes(grid.settings)
    worked_at = np.array([healthy.get(setting, np.inf) for setting in grid.settings])
    failed = np.zeros(len(grid))
    failed[[grid.index[each.setting] for each in failures]] = 1.0
    for failure in failures:
        worked = worked_at < failure.loss
        against = causes @ (worked - failed)
        weight = prior * causes[:, grid.index[failure.setting]]
        weight *= _COINCIDENCE ** np.clip(against, -8, 8)
        # A cause that breaks every setting is a plateau, and speaks against none.
        blamed = (weight * ~causes.all(axis=1)) @ causes
        chance = np.maximum(chance, blamed / (weight.sum() + _COINCIDENCE**2))
    return chance


@lru_cache(maxsize=16)
def _causes(settings: tuple[Setting, ...]) -> tuple[Mask, Reals]:
    """The settings that each cause would break, and its prior weight."""
    knobs = Grid(settings).knobs
    masks, prior = np.ones((1, len(settings)), bool), np.ones(1)
    for knob in BITS, ACCUMULATION, STREAMING:
        values = np.unique(knobs[:, knob])
        beyond = knobs[:, knob] >= values[1:, None]
        # Precise rungs seldom fail.
        weights = 1 / (1 + np.exp(-2 * values[1:]) / 4) if knob == BITS else np.ones(len(beyond))
        weights /= weights.sum() + 1e-9
        options = np.vstack([np.ones(len(settings), bool), beyond])
        masks = (masks[:, None] & options).reshape(-1, len(settings))
        prior = np.outer(prior, np.r_[1.0, weights]).ravel()
    prior[0] = _COINCIDENCE / 5
    alone = np.full(len(settings), 2 * _COINCIDENCE / len(settings))
    return np.vstack([masks, np.eye(len(settings), dtype=bool)]), np.r_[prior, alone]
