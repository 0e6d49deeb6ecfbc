"""Tells a loss that has stopped falling from one that is merely noisy, or resting."""

import math
from typing import NamedTuple

import numpy as np

from cotune.tuning.arrays import Mask, Reals
from cotune.tuning.curve import Curve
from cotune.tuning.trace import PROGRESS_OFFSET, Trace

# The slope before an onset is taken over this much phase. The curve bends, so the line after the
# onset is anchored by less.
_LOOK_BACK, _ANCHOR = 0.8, 0.3
# A healthy run keeps at least this share of that slope. With a target still ahead, it also sheds
# this share of the distance in a unit of phase, and keeps this share of its mean slope so far.
_HEALTHY_SHARE, _HEALTHY_SHARE_OF_GAP, _HEALTHY_SHARE_OF_MEAN = 0.55, 0.2, 0.08
# A stall keeps at most this share of the least healthy slope.
_STALLED_SHARE = 0.1
# The logarithm of the odds by which no slope must beat the least healthy one.
_LOG_ODDS = 3.8
# Healthy runs rest, for longest early on. A stall must outlast this many steps, and either this
# many seconds or this much phase.
_RESTING_STEPS, _RESTING_S, _RESTING_PHASE = 10, 50.0, 0.9
# The span of phase in which the odds that a flat stretch is only a rest fall by e, early and late.
_REST_PHASES, _REST_SPANS = (3.5, 5.5), (0.3, 0.04)
# Warm-up, in which many runs sit still, lasts this long, but within these numbers of steps.
_WARM_UP_S, _WARM_UP_STEPS = 90.0, (16, 80)
# Each earlier stall nearby makes a plateau more likely, so the next is awaited for longer.
_PATIENCE_GROWTH, _MOST_PATIENCE = 1.15, 16.0
# A loss that has risen by this much phase's worth may be crossing a hump of the model's own. A
# switch would only begin the climb again, so patience grows faster, but not for ever.
_HUMP_PHASE, _HUMP_PATIENCE, _LONGEST_HUMP_S = 0.05, 2.0, 400.0
_SURE_DEVIATIONS = 3.5
# A point's variance over the median square of its distance from its neighbours' line.
_VARIANCE_PER_MEDIAN = 1.5
_RIDGE, _TINY = 1e-9, 1e-30


class Flat(NamedTuple):
    """The stretch at the end of a trace that looks most like a stall."""

    # The index of its first block.
    onset: int
    # The logarithm of the odds by which no slope beats the least healthy one.
    evidence: float
    # The odds that it is a rest, which would have ended by itself.
    rest: float
    # Whether it is sure and long enough to act on.
    is_stall: bool
    # Whether the loss has of late been well above its best, and has not bettered it since.
    is_hump: bool


def find_flat(
    trace: Trace, curve: Curve | None, target: float | None, step_s: float, earlier: int
) -> Flat | None:
    """`earlier` counts the stalls already found near this phase."""
    blocks, (fewest, most) = trace.blocks, _WARM_UP_STEPS
    if sum(block.losses > 0 for block in blocks) < 3 or not blocks[-1].losses:
        return None
    if not blocks[-1].last_step >= min(max(_WARM_UP_S / (step_s + _TINY), fewest), most):
        return None
    series = _Series(trace)
    evidence = series.evidence(curve, target) * series.could_be_onset() * (not series.is_falling())
    is_hump = 0 < series.hump_steps() * step_s < _LONGEST_HUMP_S
    patience = _HUMP_PATIENCE ** (1 + earlier) if is_hump else _PATIENCE_GROWTH**earlier
    lasted = np.maximum(series.steps_since * step_s / _RESTING_S, series.span / _RESTING_PHASE)
    is_stall = (lasted >= min(patience, _MOST_PATIENCE)) & (series.steps_since >= _RESTING_STEPS)
    is_stall &= evidence >= _LOG_ODDS
    is_stall[-1] = False
    onset = int(np.where(is_stall | ~is_stall.any(), evidence, 0.0).argmax())
    if evidence[onset] <= 0 and not is_hump:
        return None
    rest_span = np.interp(series.starts[onset], _REST_PHASES, _REST_SPANS)
    rest = math.exp(1 - series.span[onset] / rest_span)
    return Flat(onset, float(evidence[onset]), rest, bool(is_stall[onset]), is_hump)


class _Series:
    """A trace as arrays. Each block's start is a possible onset of a stall."""

    def __init__(self, trace: Trace) -> None:
        blocks = trace.blocks
        rows = [(b.progress, b.steps, b.loss, b.losses * b.setting.accumulation) for b in blocks]
        progress, steps, self._loss, samples = np.array(rows).T
        ends = PROGRESS_OFFSET + trace.origin + np.cumsum(progress)
        self._phase, self.starts = np.log(ends - progress / 2), np.log(ends - progress)
        # From each onset until now: in steps, and in phase.
        self.steps_since, self.span = np.cumsum(steps[::-1])[::-1], math.log(ends[-1]) - self.starts
        seen = samples > 0
        variance = trace.loss_variance / np.maximum(samples, 1)
        variance += _ripple(self._phase[seen], self._loss[seen], variance[seen])
        variance = np.where(seen, variance + 1e-12 * self._loss**2 + _TINY, 1 / _TINY)
        self._weights, self._slack = seen / variance, _SURE_DEVIATIONS * np.sqrt(variance)
        self._mean_slope = (self._loss[seen][0] - self._loss[-1]) / self.span[0]
        self._margin = _HUMP_PHASE * abs(self._mean_slope)

    def evidence(self, curve: Curve | None, target: float | None) -> Reals:
        """For each onset, from two lines that meet there, fitted to loss against phase."""
        since, loss = self._phase - self.starts[:, None], self._loss
        before, before_sd, _, _ = _hinge_slopes(since, loss, self._weights * (since > -_LOOK_BACK))
        anchored = since > -np.minimum(self.span[:, None], _ANCHOR)
        _, _, after, after_sd = _hinge_slopes(since, loss, self._weights * anchored)
        fitted = curve.slope(self.starts - _ANCHOR) if curve else math.inf
        steepest = np.minimum(fitted, abs(self._mean_slope))
        healthy = _HEALTHY_SHARE * np.clip(before - before_sd, 0.0, steepest)
        if target is not None:
            healthy = np.maximum(healthy, _HEALTHY_SHARE_OF_GAP * (loss[-1] - target))
            healthy = np.maximum(healthy, _HEALTHY_SHARE_OF_MEAN * self._mean_slope)
        log_odds = healthy * (healthy / 2 - np.maximum(after, -after_sd)) / after_sd**2
        return np.asarray(log_odds * (after < _STALLED_SHARE * healthy + after_sd))

    def could_be_onset(self) -> Mask:
        """A fall and a rise may be level together, but a stall begins at the lowest point."""
        lowest_after = np.minimum.accumulate((self._loss + self._slack)[::-1])[::-1]
        return np.asarray(self._loss - self._slack <= lowest_after + self._margin)

    def is_falling(self) -> bool:
        return bool(self._loss[-2] - self._loss[-1] > math.hypot(*self._slack[-2:]))

    def hump_steps(self) -> float:
        """The steps since the best loss if it has surely risen since then, and else 0."""
        loss, slack = self._loss, self._slack
        best = int((loss + slack / 2).argmin())
        risen = loss[best:] - loss[best] > np.hypot(slack[best:], slack[best]) + self._margin
        return float(self.steps_since[best] * risen.any())


def _ripple(phase: Reals, loss: Reals, variance: Reals) -> float:
    """The variance of recent blocks about their neighbours' line, beyond what noise explains."""
    phase, loss, variance = phase[-16:], loss[-16:], variance[-16:]
    if len(phase) < 3:
        return 0.0
    share = (phase[1:-1] - phase[:-2]) / (phase[2:] - phase[:-2])
    between = loss[:-2] + share * (loss[2:] - loss[:-2])
    squares = (loss[1:-1] - between) ** 2
    return max(float(np.median(_VARIANCE_PER_MEDIAN * squares - variance[1:-1])), 0.0)


def _hinge_slopes(since: Reals, loss: Reals, weights: Reals) -> tuple[Reals, Reals, Reals, Reals]:
    """For each row of `since`: the fall per unit before and after 0, each with its deviation."""
    total = weights.sum(axis=1, keepdims=True) + _TINY
    before, after = -np.minimum(since, 0), -np.maximum(since, 0)
    before -= (weights * before).sum(axis=1, keepdims=True) / total
    after -= (weights * after).sum(axis=1, keepdims=True) / total
    # The normal equations of two centred regressors; the ridge stands in for a side with no data.
    by_before, by_after, ridge = weights * before, weights * after, _RIDGE * total[:, 0]
    before_before = (by_before * before).sum(axis=1) + ridge
    after_after = (by_after * after).sum(axis=1) + ridge
    both = (by_before * after).sum(axis=1)
    determinant = before_before * after_after - both**2
    on_before, on_after = by_before @ loss, by_after @ loss
    return (
        (after_after * on_before - both * on_after) / determinant,
        np.sqrt(after_after / determinant),
        (before_before * on_after - both * on_before) / determinant,
        np.sqrt(before_before / determinant),
    )
