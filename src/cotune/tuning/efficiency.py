"""Progress per step at each setting, and the corrections to it that can be learned.

With accumulation a, critical batch B and the reference accumulation r:

    gain = (1 + B / r) / (1 + B / a)
    progress per step = gain / (1 + penalty * gain ** lag) * exp(residual)

A codec that only adds noise has lag 0, and costs a fixed share of the steps. One that makes the
gradient late has lag 1, and costs a fixed number of steps, which hurts more as the batch grows.
The corrections to B and to each rung's penalty drift with phase, as both do in real runs.
"""

import math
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
# Our own jobs weight their noise scale as their optimizer does, so it reads nearer the truth.
_OWN_NOISE_SCALE = 0.5
# The critical batch in warm-up says only this much about that in the rest of the run.
_WARM_UP_PHASES, _WARM_UP_KINSHIP = (2.5, 5.5), 0.2
_LAG_SPREAD = 0.35
# The shares of a penalty's variance that it has with all rungs, with near ones, and alone.
_ALL_RUNGS, _NEAR_RUNGS, _ONE_RUNG = 0.3, 0.45, 0.25
# What the formula cannot express: by accumulation, by rung, and by setting.
_RESIDUAL_SPREADS = (0.06, 0.04, 0.04)


class Points(NamedTuple):
    """Where the model is evaluated: settings, each with its phase and its signals' logarithms."""

    setting: Indices
    phase: Reals
    noise_scale: Reals
    codec_error: Reals


class _Terms(NamedTuple):
    # Points by knots: the weights that interpolate a correction at each point's phase.
    near: Reals
    batch: Reals
    batch_spread: Reals
    lag: Reals
    log_gain: Reals
    extra: Reals
    log_rate: Reals


class Efficiency:
    def __init__(self, grid: Grid, own_codecs: bool) -> None:
        self.grid = grid
        knots, rungs = len(_KNOTS), len(grid.rungs)
        self._penalties = knots
        self._lags = self._penalties + rungs * knots
        self._residuals = self._lags + rungs
        self.size = self._residuals + len(grid)
        self._noise_shift = math.log(_OWN_NOISE_SCALE) if own_codecs else 0.0
        self.rungs = priors.Rungs(grid.rungs, own_codecs)

    def prior_covariance(self) -> Reals:
        grid = self.grid
        drift = np.exp(-np.abs(_KNOTS[:, None] - _KNOTS) / _DRIFT_LENGTH)
        over_phase = _LASTING + (1 - _LASTING) * drift
        kinship = np.interp(_KNOTS, _WARM_UP_PHASES, (_WARM_UP_KINSHIP, 1.0))
        batch_over_phase = over_phase * np.outer(kinship, kinship) + np.diag(1 - kinship**2)
        # A model that suffers from one rung tends to suffer from its neighbours, and from all.
        apart = np.abs(np.log2(grid.rungs[:, None] / grid.rungs))
        over_rungs = _ALL_RUNGS + _NEAR_RUNGS * np.exp(-apart / 1.5) + _ONE_RUNG * (apart == 0)
        same_accumulation = grid.accumulation[:, None] == grid.accumulation
        same_rung = grid.bits[:, None] == grid.bits
        alike = (same_accumulation, same_rung, same_accumulation & same_rung)
        return np.asarray(
            block_diag(
                batch_over_phase,
                np.kron(over_rungs * np.outer(self.rungs.spread, self.rungs.spread), over_phase),
                _LAG_SPREAD**2 * over_rungs,
                sum(
                    spread**2 * same for spread, same in zip(_RESIDUAL_SPREADS, alike, strict=True)
                ),
            )
        )

    def log_rates(self, corrections: Reals, points: Points) -> Reals:
        """The logarithm of progress per step at each point."""
        return self._terms(corrections, points).log_rate

    def linearise(self, corrections: Reals, points: Points) -> tuple[Reals, Reals]:
        """`log_rates`, and their derivatives by the corrections."""
        near, batch, batch_spread, lag, log_gain, extra, log_rate = self._terms(corrections, points)
        rows, rung = np.arange(len(log_rate)), self.grid.rung_of[points.setting]
        accumulation = self.grid.accumulation[points.setting]
        wasted = extra / (1 + extra)
        gain_per_batch = batch / (REFERENCE_ACCUMULATION + batch) - batch / (accumulation + batch)
        by_batch = batch_spread * gain_per_batch * (1 - wasted * lag)
        penalty_columns = self._penalties + rung[:, None] * len(_KNOTS) + np.arange(len(_KNOTS))
        derivatives = np.zeros((len(rows), self.size))
        derivatives[:, : self._penalties] = near * by_batch[:, None]
        derivatives[rows[:, None], penalty_columns] = -near * wasted[:, None]
        derivatives[rows, self._lags + rung] = -wasted * log_gain
        derivatives[rows, self._residuals + points.setting] = 1.0
        return log_rate, derivatives

    def _terms(self, corrections: Reals, points: Points) -> _Terms:
        rung = self.grid.rung_of[points.setting]
        phase = np.minimum(np.maximum(points.phase, _KNOTS[0]), _KNOTS[-1])
        near = np.maximum(1 - np.abs(phase[:, None] - _KNOTS) / _SPACING, 0.0)
        log_batch, batch_spread = priors.critical_batch(
            points.noise_scale + self._noise_shift, points.phase
        )
        batch = np.exp(log_batch + batch_spread * (near @ corrections[: self._penalties]))
        accumulation = self.grid.accumulation[points.setting]
        log_gain = np.log((1 + batch / REFERENCE_ACCUMULATION) / (1 + batch / accumulation))
        lag = (self.rungs.lag + corrections[self._lags : self._residuals])[rung]
        by_rung = corrections[self._penalties : self._lags].reshape(-1, len(_KNOTS))
        log_penalty = self.rungs.penalty(rung, points.codec_error, points.phase)
        extra = np.exp(log_penalty + (near * by_rung[rung]).sum(axis=1) + lag * log_gain)
        log_rate = log_gain - np.log1p(extra) + corrections[self._residuals + points.setting]
        return _Terms(near, batch, batch_spread, lag, log_gain, extra, log_rate)


@lru_cache(maxsize=64)
def efficiency_for(settings: tuple[Setting, ...], own_codecs: bool) -> tuple[Efficiency, Reals]:
    """A model and its prior covariance, shared by all jobs that are offered the same settings."""
    model = Efficiency(Grid(settings), own_codecs)
    return model, model.prior_covariance()
