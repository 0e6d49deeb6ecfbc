"""Tells a loss that has stopped falling from one that is merely noisy, or resting."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning.arrays import Reals
from cotune.tuning.curve import Curve
from cotune.tuning.failures import FailureKind
from cotune.tuning.trace import PROGRESS_OFFSET, Block, Trace, phase_of

# The slope before a suspected stall is taken over this much phase.
_LOOK_BACK, _ANCHOR = 0.8, 0.3
# A healthy run keeps at least this share of that slope, and in a unit of phase sheds at least this
# share of its distance to the target.
_HEALTHY_SHARE, _HEALTHY_SHARE_OF_GAP = 0.55, 0.2
# With a target still ahead, it also keeps this share of its mean slope since it began.
_HEALTHY_SHARE_OF_MEAN = 0.08
# A stall keeps at most this share of the least healthy slope.
_STALLED_SHARE = 0.1
# The logarithm of the odds by which no slope must beat the least healthy one.
_LOG_ODDS = 3.8
# Healthy runs rest, for longest early on. A flat stretch must outlast this many steps, and either
# this many seconds or this much phase.
_RESTING_STEPS, _RESTING_S, _RESTING_PHASE = 10, 50.0, 0.9
# Warm-up, in which many runs sit still, lasts this long, but within these numbers of steps.
_WARM_UP_S, _WARM_UP_STEPS = 90.0, (16, 80)
# The span of phase in which the odds that a flat stretch is only a rest fall by e, early and late.
_REST_PHASES, _REST_SPANS = (3.5, 5.5), (0.3, 0.04)
# Each earlier stall nearby makes a rest less likely, and a plateau more: it is awaited for longer.
_REST_AGAIN, _PATIENCE_GROWTH, _MOST_PATIENCE = 0.3, 1.15, 16.0
# A loss that has risen by this much phase's worth may be crossing a hump of the model's own. A
# switch would only begin the climb again, so it is awaited this many times longer.
_HUMP_PHASE, _HUMP_PATIENCE, _SURE_DEVIATIONS = 0.05, 2.0, 3.5
# Evidence against one of several settings that is enough for a verdict, and enough for a doubt.
_CLEAR_EVIDENCE, _SOME_EVIDENCE, _MOST_EVIDENCE = 2.0, 0.9, 10.0
# The odds, before any evidence, that a setting which a job leaves had stalled.
_STALL_ODDS = 0.1
_WARINESS = 0.02
_PROOF_DEVIATIONS = 2.0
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
    # Whether the loss has been well above its best, and has not bettered it since.
    is_hump: bool

    @property
    def is_clear(self) -> bool:
        return self.evidence >= _CLEAR_EVIDENCE


def find_flat(
    trace: Trace, curve: Curve | None, target: float | None, step_s: float, earlier: float
) -> Flat | None:
    """`earlier` counts the stalls already found near this phase.

    For each possible onset, two lines that meet there are fitted to loss against phase.
    """
    blocks = trace.blocks
    fewest, most = _WARM_UP_STEPS
    warm_up_steps = min(max(_WARM_UP_S / (step_s + 1e-9), fewest), most)
    if len(blocks) < 3 or not blocks[-1].last_step >= warm_up_steps:
        return None
    rows = [(b.progress, b.steps, b.loss, b.losses * b.setting.accumulation) for b in blocks]
    progress, steps, loss, samples = np.array(rows).T
    ends = PROGRESS_OFFSET + trace.origin + np.cumsum(progress)
    phase, starts = np.log(ends - progress / 2), np.log(ends - progress)
    flat_steps, flat_phase = np.cumsum(steps[::-1])[::-1], math.log(ends[-1]) - starts
    seen = samples > 0
    if seen.sum() < 3 or not seen[-1]:
        return None

    variance = trace.loss_variance / np.maximum(samples, 1e-9)
    variance += _ripple(phase[seen], loss[seen], variance[seen]) + 1e-12 * loss**2 + 1e-30
    since, weights = phase - starts[:, None], seen / variance
    before, before_sd, _, _ = _hinge_slopes(since, loss, weights * (since > -_LOOK_BACK))
    # The curve bends, so only the blocks just before the onset may anchor the line after it.
    anchor = np.minimum(flat_phase[:, None], _ANCHOR)
    _, _, after, after_sd = _hinge_slopes(since, loss, weights * (since > -anchor))
    mean_slope = (loss[seen][0] - loss[-1]) / flat_phase[0]
    fitted = curve.slope(starts - _ANCHOR) if curve else math.inf
    healthy = _HEALTHY_SHARE * np.clip(before - before_sd, 0.0, np.minimum(fitted, abs(mean_slope)))
    if target is not None:
        least = max(
            _HEALTHY_SHARE_OF_GAP * (loss[-1] - target), _HEALTHY_SHARE_OF_MEAN * mean_slope
        )
        healthy = np.maximum(healthy, least)
    evidence = healthy * (healthy / 2 - np.maximum(after, -after_sd)) / after_sd**2
    evidence *= after < _STALLED_SHARE * healthy + after_sd

    outlasts = np.maximum(flat_steps * step_s / _RESTING_S, flat_phase / _RESTING_PHASE)
    margin = _HUMP_PHASE * abs(mean_slope)
    is_hump, is_falling = _shape(loss[seen], variance[seen], margin)
    # A fall and then a rise may be level on the whole, but the stall began at the lowest point.
    slack = _SURE_DEVIATIONS * np.sqrt(variance)
    evidence *= loss - slack <= np.minimum.accumulate((loss + slack)[::-1])[::-1] + margin
    patience = _HUMP_PATIENCE ** (1 + earlier) if is_hump else _PATIENCE_GROWTH**earlier
    patience = min(patience, _MOST_PATIENCE)
    evidence *= not is_falling
    is_stall = (outlasts >= patience) & (flat_steps >= _RESTING_STEPS) & (evidence >= _LOG_ODDS)
    is_stall[-1] = False
    onset = int(np.where(is_stall | ~is_stall.any(), evidence, 0.0).argmax())
    if evidence[onset] <= 0 and not is_hump:
        return None
    rest = math.exp(1 - flat_phase[onset] / np.interp(starts[onset], _REST_PHASES, _REST_SPANS))
    return Flat(onset, float(evidence[onset]), rest, bool(is_stall[onset]), is_hump)


def blame(
    flat: Flat, blocks: Sequence[Block], current: Setting | None, earlier: int, jobs: int
) -> Iterator[tuple[Setting, FailureKind, float]]:
    """Each setting that the flat `blocks` speak against, with the odds that it is innocent.

    Short of a stall, only settings that the job has left are held in doubt: the current one will
    be judged on more evidence. `earlier` counts the stalls already found near this phase. Among
    more `jobs` in a family, it is likelier that noise has fooled one of them.
    """
    if not flat.is_stall and blocks[-1].setting == current:
        return
    progress: defaultdict[Setting, float] = defaultdict(float)
    for block in blocks:
        progress[block.setting] += block.progress
    rest = flat.rest * _REST_AGAIN**earlier
    for setting, made in progress.items():
        # A stretch can be flat on the whole, however surely, with a short healthy part in it.
        evidence = min(flat.evidence, _MOST_EVIDENCE) * made / sum(progress.values())
        is_clear = made == max(progress.values()) or (
            evidence >= _CLEAR_EVIDENCE and setting != current
        )
        if flat.is_stall and is_clear:
            yield setting, "stalled", rest + jobs * math.exp(2 - evidence)
        elif evidence >= _SOME_EVIDENCE and setting != current:
            yield setting, "doubtful", (rest + jobs * math.exp(-evidence)) / _STALL_ODDS


def unproven(trace: Trace, since: float) -> set[Setting]:
    """Settings whose last stint ended after phase `since` without a clear fall in its later half."""
    proven, progress = {}, trace.origin
    for setting, group in groupby(trace.blocks, key=attrgetter("setting")):
        blocks = list(group)
        progress += sum(block.progress for block in blocks)
        middle, last = blocks[(len(blocks) - 1) // 2], blocks[-1]
        variance = trace.loss_variance / setting.accumulation
        variance *= 1 / (middle.losses + _TINY) + 1 / (last.losses + _TINY)
        fell = middle.loss - last.loss > _PROOF_DEVIATIONS * math.sqrt(variance)
        proven[setting] = fell or phase_of(progress) < since
    return {setting for setting, is_proven in proven.items() if not is_proven}


def wariness(flat: Flat) -> float:
    """What a return to a setting that was left during a flat stretch is charged, as a share."""
    return _WARINESS * min(flat.evidence, _MOST_EVIDENCE) ** 2 * (flat.evidence >= _SOME_EVIDENCE)


def _shape(loss: Reals, variance: Reals, margin: float) -> tuple[bool, bool]:
    """Whether the loss has surely risen since its best, and whether it has just surely fallen."""
    slack = _SURE_DEVIATIONS * np.sqrt(variance)
    best = int((loss + slack / 2).argmin())
    risen = loss[best:] - loss[best] > np.hypot(slack[best:], slack[best]) + margin
    return bool(risen.any()), bool(loss[-2] - loss[-1] > math.hypot(*slack[-2:]))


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
