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
from scipy.linalg import cho_factor, solve_triangular

from cotune.tuning.arrays import Reals, knobs
from cotune.tuning.slowdown import BATCHING, LUCK, WARM_UP_PHASE, Parts, Points, Prior, expected
from cotune.tuning.trace import BLOCK_PHASE, PROGRESS_OFFSET, Block, Trace, phase_of

# The curve's slope is constant in cells of phase. Its logarithm bends by this much, over this long.
_CELL = 2 * BLOCK_PHASE
_BEND, _BEND_PHASE = 1.3, 2.0
# Progress also ripples, over this much phase, by one of these shares.
RIPPLE_PHASE = 0.3
_ROUGHNESSES = 0.03 * 2.0 ** np.arange(5)
# A worker's own measurement of a slowdown is off by this much for good, as `journal/` found.
SIGNAL_BIAS = 0.08
REFERENCES = 2
_GAUSS_POINTS = 0.5 + np.array([[-1], [1]]) / math.sqrt(12)
_FIRST_PHASE = phase_of(0.0)


class History(NamedTuple):
    recipe: str
    trace: Trace


class Estimate(NamedTuple):
    """For each of some points."""

    parts: Parts
    # Parts by points: their mean values, which add up to the slowdown.
    values: Reals
    # The standard deviation of the slowdown, less that at each of the first few points.
    doubt: Reals


class Fit:
    """Made from histories, whose estimates of progress it revises. `before` is only a start."""

    def __init__(self, histories: Sequence[History], before: "Fit | None" = None) -> None:
        data = self._data = _Data(histories)
        self._prior = prior = Prior(data.points)
        self.roughness: float = before.roughness if before else float(np.median(_ROUGHNESSES))
        cells = _FIRST_PHASE + _CELL * np.arange(math.ceil((data.last_phase + 1) / _CELL))
        self._cells, self._usual = cells, np.log(data.usual_slopes)[:, None]
        self._log_slopes = self._usual + np.zeros(len(cells))
        parts = before.estimate(data.points).parts if before else prior.parts()
        warm = before is not None and set(data.recipes) <= set(before._data.recipes)
        if before and warm:
            rows = [before._log_slopes[before._data.recipes.index(each)] for each in data.recipes]
            self._log_slopes = np.array([np.interp(cells, before._cells, row) for row in rows])
        self._covariance = prior.covariance(prior)
        self._strays = np.ones(len(data.loss))
        for remaining in reversed(range(2 if warm else 6)):
            parts = self._improve(parts, is_last=not remaining)
        made = data.batches * np.exp(-expected(parts, data.points)[0].sum(axis=0))
        for job, (_, trace) in enumerate(histories):
            trace.revise(made[data.job == job].tolist())

    def estimate(self, points: Points) -> Estimate:
        return estimate(points, self)

    def slope(self, recipe: str, phase: float) -> float:
        """How far the loss falls in a unit of phase, around this one; NaN for a new recipe."""
        if recipe not in self._data.recipes:
            return math.nan
        near = np.exp(-np.abs(self._cells - min(phase, self._cells[-1])) / RIPPLE_PHASE)
        log_slopes = self._log_slopes[self._data.recipes.index(recipe)]
        return float(np.exp(log_slopes) @ near / near.sum())

    def phase_reaching(self, recipe: str, phase: float, loss: float, target: float) -> float:
        """Along the curve as far as any job has gone, and from there as a power law."""
        if recipe not in self._data.recipes:
            return math.nan
        index = self._data.recipes.index(recipe)
        seen = max(self._data.last_phases[index], phase)
        ends = np.clip(self._cells + _CELL, phase, seen)
        losses = loss - np.cumsum(np.exp(self._log_slopes[index]) * np.diff(ends, prepend=phase))
        if losses[-1] <= target:
            return float(np.interp(-target, -losses, ends))
        last, slope = float(losses[-1]), self.slope(recipe, seen)
        return seen + (last * math.log(last / target) if target > 0 else last - target) / slope

    def _improve(self, parts: Parts, is_last: bool) -> Parts:
        data, prior = self._data, self._prior
        values, slopes = expected(parts, data.points)
        made = data.batches * np.exp(-values.sum(axis=0))
        progress = data.origin + data.earlier @ made + _GAUSS_POINTS * made + PROGRESS_OFFSET
        inside = np.log(progress)[:, :, None] - self._cells
        curve = np.exp(self._log_slopes)[data.recipe]
        by_curve = -curve * np.clip(inside, 0.0, _CELL).mean(axis=0)
        steepness = (curve * ((inside >= 0) & (inside < _CELL))).sum(axis=2)
        by_slowdown = (steepness / progress).mean(axis=0)[:, None] * data.up_to_middle * made

        # Rows are the blocks' losses, and then the slowdowns that workers measured themselves.
        seen, told = data.has_loss, np.flatnonzero(~np.isnan(data.slowdown))
        direct = np.eye(len(made))[told]
        lossy = np.vstack([by_slowdown[seen], direct])
        rest = np.vstack([by_slowdown[seen], 0 * direct])
        effects = np.array([rest if part == BATCHING else lossy for part in range(4)])
        effects *= slopes[:, None, :]
        moved = self._log_slopes - self._usual
        misfit = data.loss - by_curve.sum(axis=1) + (by_curve * moved[data.recipe]).sum(axis=1)
        lossy_values = values.sum(axis=0) - values[BATCHING]
        residual = np.concatenate([misfit[seen], (data.slowdown - lossy_values)[told]])
        residual += np.einsum("pmn,pn->m", effects, parts.mean - prior.mean)

        bends, ripples = _curve_covariances(self._cells)
        losses, by_curve, by_slowdown = slice(int(seen.sum())), by_curve[seen], by_slowdown[seen]
        smooth = (effects @ self._covariance @ effects.transpose(0, 2, 1)).sum(axis=0)
        smooth[losses, losses] += data.same_recipe * (by_curve @ bends @ by_curve.T + data.levels)
        smooth[losses.stop :, losses.stop :] += SIGNAL_BIAS**2 * data.same_stint[np.ix_(told, told)]
        noise = data.loss_variance * self._strays
        smooth += np.diag(np.concatenate([noise[seen], data.slowdown_variance[told]]))
        rough = np.zeros_like(smooth)
        rough[losses, losses] = (
            by_slowdown @ data.ripples @ by_slowdown.T
            + data.same_recipe * (by_curve @ ripples @ by_curve.T)
            + np.diag((_CELL * steepness.mean(axis=0)[seen]) ** 2)
        )
        if is_last:
            self.roughness = _likeliest_roughness(smooth, rough, residual)
        lower = np.linalg.cholesky(smooth + self.roughness**2 * rough)
        whitener = solve_triangular(lower, np.eye(len(lower)), lower=True, check_finite=False)
        self._effects, self._surprise = whitener @ effects, whitener @ residual

        weights = (whitener.T @ self._surprise)[losses]
        pulls = np.eye(len(moved))[:, data.recipe[seen]] @ (by_curve * weights[:, None])
        wanted = pulls @ (bends + self.roughness**2 * ripples)
        self._log_slopes += np.clip(wanted - moved, -1.0, 1.0)
        # Student's weights: a spike in the loss is not taken for a change of pace.
        self._strays[seen] = np.maximum((weights**2 * noise[seen] + 3) / 4, 1.0)
        new, _ = self.condition(prior, self._covariance)
        return Parts(parts.mean + np.clip(new.mean - parts.mean, -1.0, 1.0), new.variance)

    def condition(self, prior: Prior, covariance: Reals | None = None) -> tuple[Parts, Reals]:
        """The processes at some points, and how each goes with each whitened observation."""
        if covariance is None:
            covariance = prior.covariance(self._prior)
        links = covariance @ self._effects.transpose(0, 2, 1)
        mean, variance = prior.parts()
        explained = np.einsum("pnm,pnm->pn", links, links)
        return Parts(mean + links @ self._surprise, np.maximum(variance - explained, 1e-9)), links


def estimate(points: Points, fit: Fit | None) -> Estimate:
    """Without a fit, what is expected before anything has been measured."""
    prior = Prior(points)
    before = prior.parts()
    parts, links = (
        fit.condition(prior) if fit else (before, np.zeros((LUCK + 1, len(points.code), 0)))
    )
    values, slopes = expected(parts, points)
    first = Prior(Points(*(column[:REFERENCES] for column in points)))
    own = (slopes**2 * before.variance).sum(axis=0)
    shared = np.einsum("pn,pr,pnr->rn", slopes, slopes[:, :REFERENCES], prior.covariance(first))
    explained = np.einsum("pn,pnm->nm", slopes, links)
    shared -= explained[:REFERENCES] @ explained.T
    own -= (explained**2).sum(axis=1)
    variance = own + own[:REFERENCES, None] - 2 * shared
    return Estimate(parts, values, np.sqrt(np.maximum(variance, 0.0)))


class _Data:
    """The histories as arrays with a row for each block."""

    def __init__(self, histories: Sequence[History]) -> None:
        self.recipes = list(dict.fromkeys(history.recipe for history in histories))
        blocks: list[Block] = []
        rows = []
        for job, (recipe, trace) in enumerate(histories):
            edges, is_past_peak = trace.edges(), False
            for index, block in enumerate(trace.blocks):
                rate = block.learning_rate.value / trace.highest_rate if trace.highest_rate else 1.0
                is_past_peak |= rate >= 1
                blocks.append(block)
                place = job, self.recipes.index(recipe), trace.origin, *edges[index : index + 2]
                rows.append(
                    (
                        *place,
                        trace.loss_variance,
                        trace.codec_error(block.setting.bits),
                        rate,
                        is_past_peak,
                    )
                )
        job, recipe, self.origin, begin, end, variance, error, rate, is_past_peak = np.array(rows).T
        self.job, self.recipe = job, recipe.astype(np.intp)
        self.points = points = Points(
            knobs(block.setting for block in blocks),
            np.array([hash(block.setting) for block in blocks], dtype=float),
            (begin + end) / 2,
            np.array([abs(block.noise_scale.value) for block in blocks]),
            error,
        )
        self.last_phase = float(end.max())
        batches, rounds, loss, losses, self.slowdown, slowdowns = np.array(
            [
                (
                    b.batches,
                    b.rounds,
                    b.loss.value,
                    b.loss.count,
                    b.slowdown.value,
                    b.slowdown.count,
                )
                for b in blocks
            ]
        ).T
        # A step moves along the curve as far as its rate allows, and a falling rate also lowers the
        # loss by itself. So a decay is not taken for a stall, nor its gain for the setting's.
        rate = np.nan_to_num(rate, nan=1.0)
        self.batches, cooled = batches * rate + 1e-9, (1 - rate) * is_past_peak
        self.has_loss = seen = losses > 0
        self.loss_variance = variance * rounds / (batches * losses + 1e-9) + (1e-5 * loss) ** 2
        self.slowdown_variance = 4 * SIGNAL_BIAS**2 / (slowdowns + 1e-9)

        same_job = job[:, None] == job
        same_setting = points.code[:, None] == points.code
        same_recipe = recipe[:, None] == recipe
        self.same_stint = same_job & same_setting
        self.earlier = np.tril(same_job, -1).astype(float)
        self.up_to_middle = self.earlier + np.eye(len(job)) / 2
        nearness = np.exp(np.abs(points.phase[:, None] - points.phase) / -RIPPLE_PHASE)
        early = 1 + np.exp(WARM_UP_PHASE - points.phase)
        self.ripples = (
            nearness * np.outer(early, early) * ((same_recipe & same_setting) + same_job / 4)
        )

        members = [seen & (self.recipe == index) for index in range(len(self.recipes))]
        self.last_phases = [float(end[each].max(initial=0.0)) for each in members]
        highest = np.array([loss[each].max() if each.any() else 0.0 for each in members])
        falls = np.array([np.ptp(loss[each]) if each.any() else 0.0 for each in members])
        scales = np.maximum(falls, np.abs(highest) / 10) + 1e-12
        self.usual_slopes = scales / np.maximum(self.last_phases, 2 * _FIRST_PHASE)
        self.loss = np.where(seen, loss - highest[self.recipe], 0.0)
        self.loss_variance = np.nan_to_num(self.loss_variance) + (1e-4 * scales[self.recipe]) ** 2
        scale, cooled, pairs = scales[self.recipe][seen], cooled[seen], np.ix_(seen, seen)
        self.same_recipe = same_recipe[pairs]
        # Where the curve starts, what cooling gains, and where a job whose start is gone stands.
        is_cut = self.origin[seen] > 0
        self.levels = np.outer(scale, scale) * (
            4 + np.outer(cooled, cooled) / 16 + same_job[pairs] * is_cut / 100
        )


def _curve_covariances(cells: Reals) -> tuple[Reals, Reals]:
    """Of the slope's logarithm: its bends, and its ripples at a roughness of 1."""
    apart = np.abs(cells[:, None] - cells)
    scaled = math.sqrt(3) * apart / _BEND_PHASE
    return _BEND**2 * (1 + (1 + scaled) * np.exp(-scaled)), 4 * np.exp(-apart / RIPPLE_PHASE)


def _likeliest_roughness(smooth: Reals, rough: Reals, residual: Reals) -> float:
    """The mean of its logarithm, under a prior that favours the middle."""
    logs, scores = np.log(_ROUGHNESSES), []
    for roughness in _ROUGHNESSES:
        lower, _ = cho_factor(smooth + roughness**2 * rough, lower=True, check_finite=False)
        surprise = solve_triangular(lower, residual, lower=True, check_finite=False)
        scores.append(-surprise @ surprise / 2 - np.log(np.diag(lower)).sum())
    weights = np.exp(np.array(scores) - max(scores) - (logs - np.median(logs)) ** 2)
    return math.exp(weights @ logs / weights.sum())
