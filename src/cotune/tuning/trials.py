"""Whether to try a setting that looks worse: only where the answer could pay for the trial."""

import math

import numpy as np
from scipy.special import ndtr

from cotune.tuning.arrays import Reals
from cotune.tuning.belief import Belief
from cotune.tuning.observer import Trial
from cotune.tuning.outlook import Outlook
from cotune.tuning.trace import PROGRESS_OFFSET, phase_of

# A trial adds this share to the job's progress.
_LENGTH = 0.35
_LARGEST_SHARE_OF_REST = 0.3
# Warm-up says little about the rest of a run.
_EARLIEST_PROGRESS = 25.0
_WORST_LOOK = 0.6
# A trial is judged against the job's own past or, more sharply, against its relatives. Each way has
# a factor on the error of the trial's mean loss, and an error that no amount of data removes.
_ALONE, _WITH_RELATIVES = (4.0, 0.2), (2.5, 0.1)
# An answer goes out of date, and matters less to relatives, whose steps and links differ.
_SHELF_LIFE, _RELATIVES_SHARE = 0.6, 0.5
# The least net gain, as a share of the job's whole run.
_WORTH_IT = 0.01
_RISKY_BITS = 1.0


def best_trial(
    belief: Belief, outlook: Outlook, current: int, extra_cost: Reals, relatives_left: float
) -> Trial | None:
    """`extra_cost` is each setting's cost less the current one's, as the planner sees them.
    `relatives_left` is the progress that the job's family has still to make, beside its own."""
    curve, memory = belief.family.learner.curve, belief.memory
    length = min(_LENGTH * outlook.progress, _LARGEST_SHARE_OF_REST * outlook.progress_left)
    if curve is None or outlook.progress < _EARLIEST_PROGRESS:
        return None
    factor, least_error = _WITH_RELATIVES if relatives_left else _ALONE
    width = math.log1p(length / (outlook.progress + PROGRESS_OFFSET))
    samples = length * np.exp(outlook.log_steps) * belief.grid.accumulation
    loss_error = factor * np.sqrt(memory.trace.loss_variance / samples)
    error = np.hypot(loss_error / (curve.slope(phase_of(outlook.progress)) * width), least_error)

    doubt = belief.doubt(current) + 1e-9
    # How far the trial is expected to move the estimate, and the gain when it moves far enough.
    shift = doubt**2 / np.hypot(doubt, error)
    extra_cost = np.clip(extra_cost, 0.0, _WORST_LOOK)
    z = -extra_cost / shift
    gain = shift * (z * ndtr(z) + np.exp(-(z**2) / 2) / math.sqrt(2 * math.pi))
    users = outlook.progress_left - length + _RELATIVES_SHARE * relatives_left
    worth = _SHELF_LIFE * gain * users - np.expm1(extra_cost) * length
    worth[extra_cost >= _WORST_LOOK] = 0.0
    best = int(worth.argmax())
    if worth[best] < _WORTH_IT * (outlook.progress + outlook.progress_left):
        return None
    setting = belief.grid.settings[best]
    coarsest = min((each.bits for each in belief.family.tried), default=math.inf)
    return Trial(setting, setting.bits < min(coarsest, _RISKY_BITS), length)
