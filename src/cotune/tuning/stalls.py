"""Tells a loss that has stopped falling from one that is only noisy, or resting.

The fit finds a setting that is slow. One that stops dead looks to it like the end of the curve.
"""

from itertools import groupby
from typing import NamedTuple

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning.arrays import Reals
from cotune.tuning.trace import BLOCK_PHASE, Trace

# A healthy loss keeps at least this share of the slope that it had over this much phase before.
_HEALTHY_SHARE, _LOOK_BACK = 0.45, 0.7
# No slope must beat that one by these log odds.
_LOG_ODDS = 4.0
# Runs often sit still in warm-up, which is over by this step, and rest for a tenth as long later.
WARM_UP_STEPS = 100


class Stall(NamedTuple):
    # The first block that made no progress.
    onset: int
    loss: float


def find_stall(trace: Trace, target: float | None, roughness: float) -> Stall | None:
    rows = [
        (index, b.loss.value, b.batches * b.loss.count / b.rounds, b.rounds * b.setting.local_steps)
        for index, b in enumerate(trace.blocks)
        if b.loss.count
    ]
    # Under a decaying rate, progress slows by design.
    is_cooling = rows and trace.blocks[-1].learning_rate.value < trace.highest_rate / 2
    if len(rows) < 4 or is_cooling or not trace.loss_variance:
        return None
    index, loss, samples, steps = np.array(rows).T
    edges = np.array(trace.edges())
    phase = ((edges[1:] + edges[:-1]) / 2)[index.astype(np.intp)]
    noise = trace.loss_variance / samples

    # Each row is one candidate for the onset.
    order = np.arange(len(loss))
    after = order >= order[:, None]
    before = ~after & (phase >= phase[np.maximum(order - 2, 0), None] - _LOOK_BACK)
    fall, spread = _line(phase, loss, before / noise)
    slope = np.maximum(fall - 2 * np.sqrt(spread), 0.0) / spread
    if target is not None:  # The owner thinks it within reach.
        is_warm = steps.cumsum() > WARM_UP_STEPS
        slope = np.maximum(slope, is_warm * (loss - target) / (2 * phase))
    healthy = _HEALTHY_SHARE * slope
    fall, spread = _line(phase, loss, after / (noise + (BLOCK_PHASE / 4 * slope[:, None]) ** 2))
    log_odds = healthy * (healthy * spread / 2 - fall)
    is_flat = fall < healthy * spread / 4
    is_long = (after @ steps > WARM_UP_STEPS / 10) & (steps.sum() > WARM_UP_STEPS / 2)
    is_long &= after @ samples > roughness * samples.sum()
    onset = int(np.where(is_flat & is_long, log_odds, 0.0).argmax())
    if not (is_flat[onset] and is_long[onset] and log_odds[onset] > _LOG_ODDS):
        return None
    return Stall(int(index[onset]), float(np.average(loss[onset:], weights=samples[onset:])))


def lowest_falling(trace: Trace) -> dict[Setting, float]:
    """For each setting under which the loss was seen to fall clearly: the lowest such loss."""
    lowest, edges = {}, trace.edges()
    for setting, stay in groupby(enumerate(trace.blocks), lambda each: each[1].setting):
        rows = [(edges[i] + edges[i + 1], b.loss.value, b.batches) for i, b in stay if b.loss.count]
        if len(rows) > 1:
            phase, loss, batches = np.array(rows).T
            tails = np.triu(np.tile(batches / (trace.loss_variance + 1e-30), (len(rows), 1)))
            fall, spread = _line(phase, loss, tails)
            if (falling := np.flatnonzero(fall > np.sqrt(2 * _LOG_ODDS * spread))).size:
                lowest[setting] = float(np.average(loss, weights=tails[falling[-1]]))
    return lowest


def _line(x: Reals, y: Reals, weights: Reals) -> tuple[Reals, Reals]:
    """For each row of weights: the fall of the best line times its precision, and the precision."""
    total = weights.sum(axis=1, keepdims=True) + 1e-30
    offset = x - (weights * x).sum(axis=1, keepdims=True) / total
    centred = y - (weights * y).sum(axis=1, keepdims=True) / total
    return -(weights * offset * centred).sum(axis=1), (weights * offset**2).sum(axis=1) + 1e-12
