"""Whether to try a setting that looks worse: only where the answer could pay for the trial."""

import math
from collections.abc import Iterable, Iterator

import numpy as np
from scipy.special import ndtr

from cotune.core.configuration import Reason
from cotune.tuning.arrays import Reals
from cotune.tuning.belief import Belief
from cotune.tuning.knowledge import Knowledge
from cotune.tuning.observer import Trial
from cotune.tuning.outlook import Outlook
from cotune.tuning.planner import Planner
from cotune.tuning.trace import PROGRESS_OFFSET, phase_of

# A trial adds this share to the job's progress, within a share of what is left, and a time.
_LENGTH, _LARGEST_SHARE_OF_REST, _LONGEST_S = 0.35, 0.3, 900.0
# Warm-up says little about the rest of a run.
_EARLIEST_PROGRESS = 25.0
# A setting that looks this much worse than the present one, or this likely to fail, is not tried.
_WORST_LOOK, _MOST_SUSPICION = 0.6, 0.15
# A trial is judged against the job's own past or, more sharply, against its relatives. Each way has
# a factor on the error of the trial's mean loss, and an error that no amount of data removes.
_ALONE, _WITH_RELATIVES = (4.0, 0.2), (2.5, 0.1)
# An answer goes out of date, and matters less to relatives, whose steps and links differ.
_SHELF_LIFE, _RELATIVES_SHARE = 0.6, 0.5
# The least net gain, as a share of the job's whole run.
_WORTH_IT = 0.02
# A rung below this, and below any that the family has used, may do harm for this long unnoticed.
_RISKY_BITS, _RISKY_S = 1.0, 120.0
# The share of the fleet that may be on trial at once.
_TRYING_SHARE = 0.15
# A trial is dropped if congestion makes it this much worse than the best setting.
_HOPELESS = 0.7


def continue_trials(planner: Planner, beliefs: Iterable[Belief]) -> Iterator[tuple[str, Reason]]:
    """A trial is proposed again until it begins, as it may have to wait for a checkpoint."""
    for belief in beliefs:
        if trial := belief.memory.trial:
            row, index = planner.board.row[belief.spec.name], belief.grid.index.get(trial.setting)
            costs = planner.costs(row)
            if index is None or costs[index] - costs.min() > _HOPELESS:
                belief.end_trial()
            elif index != planner.board.choice[row] and planner.move(row, index):
                yield belief.spec.name, _reason(trial)


def begin_trials(
    planner: Planner, knowledge: Knowledge, jobs: Iterable[str]
) -> Iterator[tuple[str, Reason]]:
    """Start those of `jobs` that have a trial worth making, while few others are on one."""
    board, beliefs = planner.board, knowledge.beliefs
    room = max(2, round(_TRYING_SHARE * len(beliefs)))
    room -= sum(belief.memory.trial is not None for belief in beliefs.values())
    for job in jobs:
        belief, row = beliefs[job], board.row[job]
        outlook = board.seats[row].outlook
        if room <= 0 or belief.memory.trial or not outlook or not belief.may_try():
            continue
        # A trial pays for two switches: there, and back.
        tenure_s = _LENGTH * belief.memory.trained_s / 2 + 1
        extra_cost, relatives_left = planner.extra_costs(row, tenure_s), 0.0
        for relative in knowledge.relatives(belief):
            relatives_left += board.progress_left[board.row[relative.spec.name]]
            if other := relative.memory.trial:
                extra_cost[belief.grid.bits == other.setting.bits] = math.inf
        extra_cost[[each in belief.memory.wariness for each in belief.grid.settings]] = math.inf
        extra_cost[belief.family.suspicion_of(belief.grid.settings) > _MOST_SUSPICION] = math.inf
        trial = best_trial(belief, outlook, board.choice[row], extra_cost, relatives_left)
        if trial and planner.move(row, belief.grid.index[trial.setting]):
            belief.memory.trial, room = trial, room - 1
            yield job, _reason(trial)


def _reason(trial: Trial) -> Reason:
    return Reason("trial", f"{trial.setting} may be better than it looks, and that is worth a test")


def best_trial(
    belief: Belief, outlook: Outlook, current: int, extra_cost: Reals, relatives_left: float
) -> Trial | None:
    """`extra_cost` is each setting's cost less the current one's, as the planner sees them.
    `relatives_left` is the progress that the job's family has still to make, beside its own."""
    curve, memory = belief.family.learner.curve, belief.memory
    if curve is None or outlook.progress < _EARLIEST_PROGRESS:
        return None
    progress_s = memory.timing.step_s.value * math.exp(outlook.log_steps[current]) + 1e-9
    length = min(
        _LENGTH * outlook.progress,
        _LARGEST_SHARE_OF_REST * outlook.progress_left,
        _LONGEST_S / progress_s,
    )
    factor, least_error = _WITH_RELATIVES if relatives_left else _ALONE
    width = math.log1p(length / (outlook.progress + PROGRESS_OFFSET))
    samples = length * np.exp(outlook.log_steps) * belief.grid.accumulation
    loss_error = factor * np.sqrt(memory.trace.loss_variance / samples)
    error = np.hypot(loss_error / (curve.slope(phase_of(outlook.progress)) * width), least_error)

    doubt = outlook.doubt + 1e-9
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
    return Trial(setting, _RISKY_S * (setting.bits < min(coarsest, _RISKY_BITS)), length)
