"""Measures slowdowns by fitting them, with a loss curve, to all that a family's jobs reported.

Each job's loss follows its recipe's curve, at the progress that its settings have really made. A
switch therefore shows as a kink, and relatives on different settings as a growing gap. The fit is
Gauss-Newton on Gaussian processes, linearised over their present doubt, so it also says how much
remains unknown. How far real losses stray from a smooth curve is itself fitted.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.linalg import solve_triangular

from cotune.tuning.arrays import Reals
from cotune.tuning.learning.curves import CELL, Curves
from cotune.tuning.learning.observations import History, Observations
from cotune.tuning.learning.slowdown import Parts, Points, Prior, expected
from cotune.tuning.learning.trace import PROGRESS_OFFSET

# Progress ripples by a share between that of a made-up curve and that of one which says nothing.
_SMOOTHEST, _ROUGHEST = 0.03, 2.0
# Two points whose mean stands for a whole block's.
_GAUSS_POINTS = 0.5 + np.array([[-1], [1]]) / math.sqrt(12)


class _Linear(NamedTuple):
    """The blocks' losses as a linear function of the unknowns, each about its prior mean."""

    residual: Reals
    # Parts by losses by blocks; and losses by cells.
    by_part: Reals
    by_cell: Reals
    # The losses' covariance is `smooth + roughness ** 2 * rough`.
    smooth: Reals
    rough: Reals


class Fit:
    """Made from histories, whose estimates of progress it revises. `before` is only a start."""

    def __init__(self, histories: Sequence[History], before: "Fit | None" = None) -> None:
        seen = self._seen = Observations(histories)
        self._prior = prior = Prior(seen.points)
        self._covariance = prior.covariance(prior)
        self.curves: Curves = Curves(seen, before.curves if before else None)
        self.roughness: float = before.roughness if before else math.sqrt(_SMOOTHEST * _ROUGHEST)
        # Floats round, so even a loss with no noise is not exact.
        self._noise = seen.loss_variance + (1e-4 * self.curves.scales[seen.recipe]) ** 2
        parts = before.condition(prior)[0] if before else prior.parts()
        for remaining in reversed(range(2 if before else 6)):
            linear = self._linearise(parts)
            if not remaining or (not before and remaining < 4):
                self.roughness = _likeliest_roughness(linear, self.roughness)
            parts = self._solve(linear, parts)
        made = seen.batches * np.exp(-expected(parts, seen.points)[0].sum(axis=0))
        for job, (_, trace) in enumerate(histories):
            trace.revise(made[seen.job == job].tolist())
        # Only the fitting needs these, and they are most of its size.
        del self._seen, self._covariance

    def condition(self, prior: Prior) -> tuple[Parts, Reals]:
        """The processes at some points, and how each goes with each whitened observation."""
        covariance = self._covariance if prior is self._prior else prior.covariance(self._prior)
        links = covariance @ self._effects
        mean, variance = prior.parts()
        explained = np.einsum("pnm,pnm->pn", links, links)
        return Parts(mean + links @ self._surprise, np.maximum(variance - explained, 1e-9)), links

    def _linearise(self, parts: Parts) -> _Linear:
        seen, curves, has_loss = self._seen, self.curves, self._seen.has_loss
        values, slopes = expected(parts, seen.points)
        made = seen.batches * np.exp(-values.sum(axis=0))
        progress = PROGRESS_OFFSET + seen.origin + seen.earlier @ made + _GAUSS_POINTS * made
        falls, steepness = curves.falls(seen.recipe, np.log(progress))
        misfit = seen.loss - curves.tops[seen.recipe] + falls.sum(axis=1)
        misfit -= (falls * curves.offsets[seen.recipe]).sum(axis=1)
        # A slowdown in one block raises its own loss and every later one.
        reach = (seen.earlier + np.eye(len(made)) / 2) * made
        by_slowdown = ((steepness / progress).mean(axis=0)[:, None] * reach)[has_loss]
        by_cell = -falls[has_loss]
        by_part = by_slowdown * slopes[:, None, :]
        residual = misfit[has_loss] + np.einsum("pmn,pn->m", by_part, parts.mean - self._prior.mean)

        same_recipe = seen.same_recipe[np.ix_(has_loss, has_loss)]
        smooth = (by_part @ self._covariance @ by_part.transpose(0, 2, 1)).sum(axis=0)
        smooth += same_recipe * (by_cell @ curves.bends @ by_cell.T + self._levels())
        smooth += np.diag(self._noise[has_loss])
        rough = (
            by_slowdown @ seen.ripples @ by_slowdown.T
            + same_recipe * (by_cell @ curves.ripples @ by_cell.T)
            + np.diag((CELL * steepness.mean(axis=0)[has_loss]) ** 2)
        )
        return _Linear(residual, by_part, by_cell, smooth, rough)

    def _levels(self) -> Reals:
        """The covariance of where a curve starts, of what cooling gains, and of where a job stands
        whose first blocks are gone."""
        seen, has_loss = self._seen, self._seen.has_loss
        scale, cooled = self.curves.scales[seen.recipe], seen.cooled / 4
        levels = 4 + np.outer(cooled, cooled) + seen.same_job * (seen.origin > 0) / 100
        return np.asarray((np.outer(scale, scale) * levels)[np.ix_(has_loss, has_loss)])

    def _solve(self, linear: _Linear, parts: Parts) -> Parts:
        """One step, of at most 1 in any logarithm."""
        seen, curves, has_loss = self._seen, self.curves, self._seen.has_loss
        lower = np.linalg.cholesky(linear.smooth + self.roughness**2 * linear.rough)
        whitener = solve_triangular(lower, np.eye(len(lower)), lower=True, check_finite=False)
        self._effects = (whitener @ linear.by_part).transpose(0, 2, 1)
        self._surprise = whitener @ linear.residual
        weights = whitener.T @ self._surprise
        is_member = seen.recipe[has_loss] == np.arange(len(seen.recipes))[:, None]
        pulls = (is_member * weights) @ linear.by_cell
        wanted = pulls @ (curves.bends + self.roughness**2 * curves.ripples)
        curves.offsets += np.clip(wanted - curves.offsets, -1.0, 1.0)
        new, _ = self.condition(self._prior)
        return Parts(parts.mean + np.clip(new.mean - parts.mean, -1.0, 1.0), new.variance)


def estimate(points: Points, reference: int, fit: Fit | None) -> tuple[Reals, Reals]:
    """The slowdown at each point, and its standard deviation over that at one of them.

    Without a fit, they are what is expected before anything has been measured.
    """
    prior = Prior(points)
    before = prior.parts()
    parts, links = fit.condition(prior) if fit else (before, np.zeros((*before.mean.shape, 0)))
    values, slopes = expected(parts, points)
    explained = np.einsum("pn,pnm->nm", slopes, links)
    own = (slopes**2 * before.variance).sum(axis=0) - (explained**2).sum(axis=1)
    covariance = prior.covariance(Prior(Points(*(column[[reference]] for column in points))))
    shared = slopes[:, reference] @ (slopes * covariance[:, :, 0])
    variance = own + own[reference] - 2 * (shared - explained @ explained[reference])
    return values.sum(axis=0), np.sqrt(np.maximum(variance, 0.0))


def _likeliest_roughness(linear: _Linear, last: float) -> float:
    """The mean of its logarithm, over the last estimate and one on either side."""
    tried = np.clip(last * np.array([0.5, 1.0, 3.0]), _SMOOTHEST, _ROUGHEST)
    logs, scores = np.log(tried), []
    for roughness in tried:
        lower = np.linalg.cholesky(linear.smooth + roughness**2 * linear.rough)
        surprise = solve_triangular(lower, linear.residual, lower=True, check_finite=False)
        scores.append(-surprise @ surprise / 2 - np.log(np.diag(lower)).sum())
    weights = np.exp(
        np.array(scores) - max(scores) - (logs - np.log(_SMOOTHEST * _ROUGHEST) / 2) ** 2 / 2
    )
    return math.exp(weights @ logs / weights.sum())
