"""Whether to try a setting: only where what it may show, or allow, could pay for the trial."""

import math

import numpy as np
from scipy.special import ndtr

from cotune.tuning.arrays import Grid, Reals
from cotune.tuning.belief import LEAST_GAIN, Belief
from cotune.tuning.board import RULED_OUT
from cotune.tuning.fit import SIGNAL_BIAS, SIGNAL_STEPS
from cotune.tuning.memory import FEWEST_ROUNDS, Trial
from cotune.tuning.observations import RIPPLE_PHASE
from cotune.tuning.outlook import Outlook
from cotune.tuning.slowdown import WARM_UP_PHASE
from cotune.tuning.trace import PROGRESS_OFFSET, phase_of

# A trial adds one of these shares to the job's progress.
_LENGTHS = np.array([[0.1], [0.25], [0.6]])
# This share of the fleet, and of a family, may be on trial at once; the rest are the controls.
TRYING_SHARE = 0.25
# Answers go out of date, and load changes what is best, so this share of their worth is had.
_ANSWER_USED = 0.3
# A family spends this share of its time on checking against a harmless setting, once in this much
# phase: a few models suffer far more than any prior allows, and nothing else would show it.
_CHECK_SHARE, _CHECK_PHASE = 0.02, 1.5


def shortest_trial(grid: Grid, outlook: Outlook, index: int) -> Trial:
    rounds = _LENGTHS.min() * outlook.progress * math.exp(outlook.log_rounds[index])
    return Trial(grid.settings[index], max(math.ceil(rounds), FEWEST_ROUNDS))


def check_trial(belief: Belief, outlook: Outlook, costs: Reals, relatives: int) -> Trial | None:
    """The cheapest harmless setting, if the family has been without one for long."""
    memory, spec, phase = belief.memory, belief.spec, phase_of(outlook.progress)
    if memory.setting is None or not spec.needs_evidence(memory.setting):
        return None
    for _, trace in belief.family.all_histories():
        for block, end in zip(trace.blocks, trace.edges()[1:], strict=True):
            if end > max(phase - _CHECK_PHASE, WARM_UP_PHASE) and not spec.needs_evidence(
                block.setting
            ):
                return None
    best = int(np.where(belief.can_hurt | ~outlook.may_try, np.inf, costs).argmin())
    extra = costs - costs[belief.grid.index[memory.setting]]
    trial = shortest_trial(belief.grid, outlook, best)
    round_s = memory.timing.round_s(belief.grid, spec)[best]
    wasted_s = -round_s * math.expm1(-max(extra[best], 0.0)) + 1e-9
    rounds = min(
        trial.rounds_left, int(_CHECK_SHARE * (1 + relatives) * memory.trained_s / wasted_s)
    )
    is_worth_it = rounds >= FEWEST_ROUNDS and extra[best] < RULED_OUT / 2 and phase > WARM_UP_PHASE
    return Trial(trial.setting, rounds, is_check=True) if is_worth_it else None


def best_trial(belief: Belief, outlook: Outlook, extra: Reals, others_left: float) -> Trial | None:
    """`extra` is each setting's cost over the present one, as the planner sees them.

    `others_left` is the progress that the job's relatives have still to make.
    """
    fit, trace, grid = belief.family.fit, belief.memory.trace, belief.grid
    slope = fit.curves.slope(belief.spec.recipe, phase_of(outlook.progress)) if fit else math.nan
    if fit is None or not slope > 0:
        return None
    made, progress_a_round = outlook.progress + PROGRESS_OFFSET, np.exp(-outlook.log_rounds)
    rounds = np.ceil(np.maximum(_LENGTHS * made / progress_a_round, FEWEST_ROUNDS))
    length = rounds * progress_a_round
    width = np.log1p(length / made)

    # A job that is its own control must also guess how its curve would have gone on.
    alone = 1.0 if others_left else 2.0
    ripple = fit.roughness * np.minimum(1.0, np.sqrt(2 * RIPPLE_PHASE / width))
    noise = 2 * np.sqrt(trace.loss_variance / (rounds * grid.batches)) / (slope * width)
    error = alone * np.hypot(ripple, noise)
    if any(block.slowdown.count for block in trace.blocks):
        is_told = (grid.local_steps == 1) & (
            grid.accumulation == trace.blocks[-1].setting.accumulation
        )
        is_told = is_told & (rounds > 1.5 * SIGNAL_STEPS)
        error = np.where(is_told, np.minimum(error, 2 * SIGNAL_BIAS), error)

    # How far the trial is expected to move the estimate, and the gain when it moves far enough.
    doubt = outlook.doubt + 1e-9
    shift, extra = doubt**2 / np.hypot(doubt, error), np.minimum(extra, 3.0)
    z = -extra / shift
    gain = shift * (z * ndtr(z) + np.exp(-(z**2) / 2) / math.sqrt(2 * math.pi))
    # What is proven can be had without a trial.
    gain = (gain - np.maximum(-extra, 0.0)) * _ANSWER_USED + np.maximum(
        -extra, 0.0
    ) * outlook.unproven
    # An answer serves until the run has changed: for about as much phase again as a few trials.
    users = np.minimum(outlook.progress_left - length, 6 * made) + np.minimum(
        others_left / 2, 30 * made
    )
    worth = gain * users - np.expm1(extra) * length
    worth[(length > outlook.progress_left / 2) | ~outlook.may_try] = 0.0
    which, best = np.unravel_index(worth.argmax(), worth.shape)
    if worth[which, best] < LEAST_GAIN * min(made + outlook.progress_left, 8 * made):
        return None
    return Trial(grid.settings[best], int(rounds[which, best]))
