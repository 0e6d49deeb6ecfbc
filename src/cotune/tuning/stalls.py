"""Tells a loss that has stopped falling from one that is merely noisy."""

import math

import numpy as np

from cotune.tuning.arrays import Reals
from cotune.tuning.trace import PROGRESS_OFFSET, Trace

# The slope before a suspected stall is taken over this much phase.
_LOOK_BACK = 0.8
_MIN_STEPS = 8
# Many runs sit still during warm-up.
_WARM_UP_STEPS = 45
# A stall keeps at most this share of the expected slope, and is this sure to have lost half of it.
_STALLED_SHARE = 0.2
_SURE_SHARE, _SURE_DEVIATIONS = 0.6, 2.6
# A healthy run sheds at least this share of its distance to the target in a unit of phase.
_LEAST_SLOPE_PER_GAP = 0.3
_SLOWEST_RIPPLE = 0.02


def stall_onset(trace: Trace, target: float | None) -> int | None:
    """The index of the block at which the current setting stopped making progress, if it has.

    For each possible onset, two lines that meet there are fitted to loss against phase.
    """
    blocks = trace.blocks
    if len(blocks) < 3 or blocks[-1].last_step < _WARM_UP_STEPS:
        return None
    first = len(blocks) - 1
    while first and blocks[first - 1].setting == blocks[-1].setting:
        first -= 1
    rows = [(b.progress, b.steps, b.loss, b.losses * b.setting.accumulation) for b in blocks]
    progress, steps, loss, samples = np.array(rows).T
    ends = PROGRESS_OFFSET + trace.origin + np.cumsum(progress)
    phase, starts = np.log(ends - progress / 2), np.log(ends - progress)
    steps_since = np.cumsum(steps[::-1])[::-1]
    onsets = np.arange(first, len(blocks) - 1)
    onsets = onsets[steps_since[onsets] >= _MIN_STEPS]
    if not len(onsets):
        return None

    variance = trace.loss_variance / np.maximum(samples, 1e-9) + _ripple(phase, loss, samples)
    since = phase - starts[onsets, None]
    weights = (since > -_LOOK_BACK) * (samples > 0) / (variance + 1e-30)
    before, before_sd, after, after_sd = _hinge_slopes(since, loss, weights)
    expected = before - before_sd
    if target is not None:
        expected = np.maximum(expected, _LEAST_SLOPE_PER_GAP * (blocks[-1].loss - target))
    margin = (_SURE_SHARE * expected - after) / after_sd
    long_enough = math.log(ends[-1]) - starts[onsets] > _SLOWEST_RIPPLE
    stalled = long_enough & (expected > 0) & (after < _STALLED_SHARE * expected)
    stalled &= margin > _SURE_DEVIATIONS
    return int(onsets[np.where(stalled, margin, 0).argmax()]) if stalled.any() else None


def _ripple(phase: Reals, loss: Reals, samples: Reals) -> float:
    """The variance of recent blocks' losses about the line through their neighbours."""
    phase, loss = phase[samples > 0][-14:], loss[samples > 0][-14:]
    if len(phase) < 3:
        return 0.0
    share = (phase[1:-1] - phase[:-2]) / (phase[2:] - phase[:-2])
    between = loss[:-2] + share * (loss[2:] - loss[:-2])
    return float(np.median((loss[1:-1] - between) ** 2))


def _hinge_slopes(since: Reals, loss: Reals, weights: Reals) -> tuple[Reals, Reals, Reals, Reals]:
    """For each row of `since`: the fall per unit before and after 0, each with its deviation."""
    design = np.stack([np.ones_like(since), -np.minimum(since, 0), -np.maximum(since, 0)], axis=1)
    weighted = design * weights[:, None, :]
    information = weighted @ design.transpose(0, 2, 1)
    information += np.eye(3) * (1e-9 * information[:, :1, :1] + 1e-12)
    covariance = np.linalg.inv(information)
    slopes = (covariance @ (weighted @ loss)[:, :, None])[:, :, 0]
    deviations = np.sqrt(np.diagonal(covariance, axis1=1, axis2=2))
    return slopes[:, 1], deviations[:, 1], slopes[:, 2], deviations[:, 2]
