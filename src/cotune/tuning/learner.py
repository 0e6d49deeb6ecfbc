"""Fits one loss curve and one set of corrections to the whole histories of a family's jobs.

Every block's mean loss should lie on the curve at the phase that its job had reached, and that
phase depends on the corrections. Two jobs that took different settings, or one that switched,
thus reveal what the settings are worth. The fit is Gauss-Newton on a Gaussian prior.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np
from scipy.linalg import cholesky, solve_triangular

from cotune.core.configuration import Setting
from cotune.tuning import curve
from cotune.tuning.arrays import Reals
from cotune.tuning.efficiency import Points, efficiency_for
from cotune.tuning.trace import PROGRESS_OFFSET, Trace, phase_of

MAX_ROWS = 200
# A fit that starts from the last one has little left to do.
_COLD_ITERATIONS, _WARM_ITERATIONS = 8, 2
# In prior standard deviations: the largest move in one iteration, and the one that ends the fit.
_LARGEST_STEP, _SMALL_STEP = 1.0, 0.2
# How far a job strays from its family's curve: in phase, for good and for a while; and in loss.
_SPEED_SPREAD, _WANDER_SPREAD, _ORIGIN_SPREAD = 0.03, 0.045, 0.1
_RIPPLE_SHARE_OF_SLOPE, _RIPPLE_SHARE_OF_DROP = 0.015, 0.001


class _Rows:
    """The blocks of several traces, as arrays."""

    def __init__(self, traces: Sequence[Trace], index: dict[Setting, int]) -> None:
        self.blocks = [block for trace in traces for block in trace.blocks]
        self.lengths = np.array([len(trace.blocks) for trace in traces])
        self.firsts = np.cumsum(self.lengths) - self.lengths
        self.owner = np.repeat(np.arange(len(traces)), self.lengths)
        self.same_job = self.owner[:, None] == self.owner
        self.origin = np.array([trace.origin for trace in traces])[self.owner]
        self.setting = np.array([index[block.setting] for block in self.blocks])
        columns = [
            (b.steps, b.loss, b.losses * b.setting.accumulation, b.noise_scale, b.codec_error)
            for b in self.blocks
        ]
        self.steps, self.loss, samples, self.noise_scale, self.codec_error = np.array(columns).T
        variance = np.array([trace.loss_variance for trace in traces])[self.owner]
        self.observed = samples > 0
        self.variance = variance / np.maximum(samples, 1.0)

    def up_to_middle(self, values: Reals) -> Reals:
        """Each job's running sum of `values`, as far as the middle of each block."""
        before = np.cumsum(values, axis=0) - values
        return np.asarray(before - before[self.firsts[self.owner]] + values / 2)

    def position(self, progress: Reals) -> Reals:
        return np.asarray(PROGRESS_OFFSET + self.origin + self.up_to_middle(progress))


class Learner:
    """What the losses of one family, or of one job without a family, have shown."""

    def __init__(self, settings: Iterable[Setting], own_codecs: bool) -> None:
        self._model, self._covariance = efficiency_for(tuple(sorted(set(settings))), own_codecs)
        self.grid = self._model.grid
        self._parameters = np.zeros(curve.SIZE + self._model.size)
        self._spreads = np.sqrt(np.r_[np.diag(curve.prior_covariance()), np.diag(self._covariance)])
        # The posterior covariance of the corrections is the prior's less its Gram matrix.
        self._explained: Reals = np.zeros((0, self._model.size))
        self._scale: tuple[float, float] | None = None
        self.curve: curve.Curve | None = None
        # The furthest phase that any job has reached.
        self.seen = phase_of(0.0)

    def log_rates(self, points: Points) -> Reals:
        return self._model.log_rates(self._parameters[curve.SIZE :], points)

    def doubt(self, points: Points, base: int) -> Reals:
        """The standard deviation of each point's log rate less that of point `base`."""
        _, derivatives = self._model.linearise(self._parameters[curve.SIZE :], points)
        derivatives = derivatives - derivatives[base]
        prior = ((derivatives @ self._covariance) * derivatives).sum(axis=1)
        explained = ((derivatives @ self._explained.T) ** 2).sum(axis=1)
        return np.asarray(np.sqrt(np.maximum(prior - explained, 0.0)))

    def fit(self, traces: Sequence[Trace], target: float | None) -> None:
        """Refit, and rewrite the progress of the blocks that took part."""
        traces = most_telling(traces, MAX_ROWS)
        if not traces:
            return
        rows = _Rows(traces, self.grid.index)
        if not rows.observed.any():
            return
        if self._scale is None:
            firsts = [trace.first_loss for trace in traces if trace.first_loss is not None]
            first = max([*firsts, float(rows.loss[rows.observed].max())])
            drop = first - target if target is not None and target < first else abs(first) / 2
            self._scale = first, drop or 1.0
        progress = np.array([block.progress for block in rows.blocks])
        for _ in range(_WARM_ITERATIONS if self.curve else _COLD_ITERATIONS):
            try:
                with np.errstate(over="raise", invalid="raise", divide="raise"):
                    progress, moved = self._iterate(rows, progress, *self._scale)
            except (FloatingPointError, np.linalg.LinAlgError):
                # Losses that no curve comes near, as in a blow-up, teach nothing.
                self._parameters = np.zeros_like(self._parameters)
                self._explained, self._scale, self.curve = self._explained[:0], None, None
                return
            if moved < _SMALL_STEP:
                break
        for block, made in zip(rows.blocks, progress.tolist(), strict=True):
            block.progress = made
        self.curve = curve.Curve(*self._scale, self._parameters[: curve.SIZE])
        self.seen = max(phase_of(trace.progress) for trace in traces)

    def _iterate(
        self, rows: _Rows, progress: Reals, first_loss: float, drop: float
    ) -> tuple[Reals, float]:
        """One step. Returns the blocks' progress, and how far the parameters moved."""
        shape, corrections = self._parameters[: curve.SIZE], self._parameters[curve.SIZE :]
        phase = np.log(rows.position(progress))
        points = Points(rows.setting, phase, rows.noise_scale, rows.codec_error)
        log_rates, rate_derivatives = self._model.linearise(corrections, points)
        progress = rows.steps * np.exp(log_rates)
        position = rows.position(progress)
        phase = np.log(position)

        fitted = curve.Curve(first_loss, drop, shape)
        losses, by_shape = fitted.linearise(phase)
        slope = fitted.slope(phase)
        by_correction = rows.up_to_middle(progress[:, None] * rate_derivatives)
        by_correction *= (-slope / position)[:, None]
        misfit = rows.loss - losses
        noise = _noise_covariance(rows, position, slope, drop, misfit)

        with_shape, with_correction = (
            by_shape @ curve.prior_covariance(),
            by_correction @ self._covariance,
        )
        total = noise + with_shape @ by_shape.T + with_correction @ by_correction.T
        root = cholesky(total, lower=True, check_finite=False)
        surprise = misfit + by_shape @ shape + by_correction @ corrections
        whitened = solve_triangular(
            root, np.c_[surprise, with_shape, with_correction], lower=True, check_finite=False
        )
        step = whitened[:, 0] @ whitened[:, 1:] - self._parameters
        moved = float(np.abs(step / self._spreads).max())
        step *= _LARGEST_STEP / max(moved, _LARGEST_STEP)
        self._parameters = self._parameters + step
        self._explained = whitened[:, 1 + curve.SIZE :]
        return progress * np.exp(rate_derivatives @ step[curve.SIZE :]), moved


def _noise_covariance(
    rows: _Rows, position: Reals, slope: Reals, drop: float, misfit: Reals
) -> Reals:
    """What is left when the model is right. A job that fits badly counts for less."""
    wander = np.minimum(position[:, None], position) / np.maximum(position[:, None], position)
    origin = _ORIGIN_SPREAD * rows.origin / position
    astray = _SPEED_SPREAD**2 + _WANDER_SPREAD**2 * wander + np.outer(origin, origin)
    noise = rows.same_job * astray * np.outer(slope, slope)
    ripple = (_RIPPLE_SHARE_OF_SLOPE * slope) ** 2 + (_RIPPLE_SHARE_OF_DROP * drop) ** 2
    diagonal = np.diag_indices_from(noise)
    noise[diagonal] += rows.variance + ripple
    squares = np.where(rows.observed, misfit**2 / noise[diagonal], 0.0)
    excess = np.maximum(np.add.reduceat(squares, rows.firsts) / rows.lengths / 2, 1.0)
    noise *= excess[rows.owner]
    noise[diagonal] += np.where(rows.observed, 0.0, (1e3 * drop) ** 2)
    return np.asarray(noise)


def most_telling(traces: Sequence[Trace], rows: int) -> list[Trace]:
    """Traces with at most `rows` blocks in all, that cover the most settings at the most phases."""
    traces = [trace for trace in traces if trace.blocks]
    if sum(len(trace.blocks) for trace in traces) <= rows:
        return traces
    covers = [_coverage(trace) for trace in traces]
    everyone: Counter[tuple[Setting, int]] = Counter()
    for cover in covers:
        everyone.update(cover.keys())
    rarity = [sum(width / everyone[cell] for cell, width in cover.items()) for cover in covers]
    chosen = []
    for index in sorted(range(len(traces)), key=rarity.__getitem__, reverse=True):
        if len(traces[index].blocks) <= rows:
            rows -= len(traces[index].blocks)
            chosen.append(traces[index])
    return chosen


def _coverage(trace: Trace) -> dict[tuple[Setting, int], float]:
    """The progress made at each setting in each unit of phase, as a share of all so far."""
    cover: dict[tuple[Setting, int], float] = {}
    progress = trace.origin
    for block in trace.blocks:
        progress += block.progress
        cell = block.setting, int(phase_of(progress))
        cover[cell] = cover.get(cell, 0.0) + block.progress / (progress + PROGRESS_OFFSET)
    return cover
