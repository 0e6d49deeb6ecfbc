"""Progress per step at each setting, and the corrections to it that can be learned.

With accumulation a, critical batch B and the reference accumulation r:

    gain = (1 + B / r) / (1 + B / a)
    progress per step = gain / (1 + penalty * gain ** lag) * exp(residual)

A codec that only adds noise has lag 0, and costs a fixed share of the steps. One that makes the
gradient late has lag 1, and costs a fixed number of steps, which hurts more as the batch grows.
The corrections to B and to each rung's penalty drift with phase, as both do in real runs.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag

from cotune.core.configuration import Setting
from cotune.tuning import priors
from cotune.tuning.arrays import Grid, Indices, Reals

REFERENCE_ACCUMULATION = 4.0
_SPACING = 1.6
_KNOTS = 2.5 + _SPACING * np.arange(6)
# The share of a correction's variance that lasts for the whole run, and how slowly the rest drifts.
_LASTING = 0.55
_DRIFT_LENGTH = 2.5
_LOW_RANK_LAG, _QUANTISER_LAG, _LAG_SPREAD = 0.6, 0.1, 0.35
# What the formula cannot express: by accumulation, by rung, and by setting.
_RESIDUAL_SPREADS = (0.06, 0.04, 0.04)


class Points(NamedTuple):
    """Where the model is evaluated: settings, each with its phase and its signals' logarithms."""

    setting: Indices
    phase: Reals
    noise_scale: Reals
    codec_error: Reals


class Efficiency:
    def __init__(self, grid: Grid) -> None:
        self.grid = grid
        knots, rungs = len(_KNOTS), len(grid.rungs)
        self._penalties = knots
        self._lags = self._penalties + rungs * knots
        self._residuals = self._lags + rungs
        self.size = self._residuals + len(grid)
        self._usual_lag = np.where(grid.rungs < 1, _LOW_RANK_LAG, _QUANTISER_LAG)

    def prior_covariance(self) -> Reals:
        grid = self.grid
        drift = np.exp(-np.abs(_KNOTS[:, None] - _KNOTS) / _DRIFT_LENGTH)
        over_phase = _LASTING + (1 - _LASTING) * drift
        # A model that suffers from one rung tends to suffer from its neighbours, and from all.
        apart = np.abs(np.log2(grid.rungs[:, None] / grid.rungs))
        over_rungs = 0.3 + 0.45 * np.exp(-apart / 1.5) + 0.25 * (apart == 0)
        same_accumulation = grid.accumulation[:, None] == grid.accumulation
        same_rung = grid.bits[:, None] == grid.bits
        alike = (same_accumulation, same_rung, same_accumulation & same_rung)
        return np.asarray(
            block_diag(
                over_phase,
                priors.PENALTY_SPREAD**2 * np.kron(over_rungs, over_phase),
                _LAG_SPREAD**2 * over_rungs,
                sum(
                    spread**2 * same for spread, same in zip(_RESIDUAL_SPREADS, alike, strict=True)
                ),
            )
        )

    def linearise(self, corrections: Reals, points: Points) -> tuple[Reals, Reals]:
        """The logarithm of progress per step at each point, and its derivatives."""
        count, rung = len(points.setting), self.grid.rung_of[points.setting]
        accumulation = self.grid.accumulation[points.setting]
        phase = np.clip(points.phase, _KNOTS[0], _KNOTS[-1])
        near = np.maximum(1 - np.abs(phase[:, None] - _KNOTS) / _SPACING, 0.0)
        penalty_columns = self._penalties + rung[:, None] * len(_KNOTS) + np.arange(len(_KNOTS))

        log_batch, batch_spread = priors.critical_batch(points.noise_scale, points.phase)
        batch = np.exp(log_batch + batch_spread * (near @ corrections[: self._penalties]))
        log_gain = np.log((1 + batch / REFERENCE_ACCUMULATION) / (1 + batch / accumulation))
        lag = self._usual_lag[rung] + corrections[self._lags + rung]
        log_penalty = priors.codec_penalty(self.grid.rungs[rung], points.codec_error, points.phase)
        log_penalty += (near * corrections[penalty_columns]).sum(axis=1)
        extra = np.exp(log_penalty + lag * log_gain)
        residual = corrections[self._residuals + points.setting]

        wasted = extra / (1 + extra)
        gain_per_batch = batch / (REFERENCE_ACCUMULATION + batch) - batch / (accumulation + batch)
        rows = np.arange(count)
        derivatives = np.zeros((count, self.size))
        derivatives[:, : self._penalties] = (
            near * (batch_spread * gain_per_batch * (1 - wasted * lag))[:, None]
        )
        derivatives[rows[:, None], penalty_columns] = -near * wasted[:, None]
        derivatives[rows, self._lags + rung] = -wasted * log_gain
        derivatives[rows, self._residuals + points.setting] = 1.0
        return log_gain - np.log1p(extra) + residual, derivatives


@lru_cache(maxsize=64)
def efficiency_for(settings: tuple[Setting, ...]) -> tuple[Efficiency, Reals]:
    """A model and its prior covariance, shared by all jobs that are offered the same settings."""
    model = Efficiency(Grid(settings))
    return model, model.prior_covariance()
