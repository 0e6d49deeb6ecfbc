"""A few models suffer far more from a rung than any prior allows, and if a whole family stays
there, that looks like a slow curve. So now and then one job goes back to a harmless setting."""

import math

import numpy as np

from cotune.tuning.arrays import Reals
from cotune.tuning.learning.belief import Belief
from cotune.tuning.learning.memory import FEWEST_ROUNDS, Check
from cotune.tuning.learning.slowdown import WARM_UP_PHASE
from cotune.tuning.learning.trace import phase_of
from cotune.tuning.learning.trials import TRIAL_SHARE
from cotune.tuning.outlook import Outlook
from cotune.tuning.planning.board import RULED_OUT

# A family spends this share of its time on checks, and makes one in this much phase.
_CHECK_SHARE, _CHECK_PHASE = 0.02, 1.5


def due_check(belief: Belief, outlook: Outlook, costs: Reals) -> Check | None:
    """Of the cheapest harmless setting, if the family has been without one for long."""
    memory, spec, phase = belief.memory, belief.spec, phase_of(belief.memory.trace.progress)
    if memory.setting is None or not spec.needs_evidence(memory.setting) or phase < WARM_UP_PHASE:
        return None
    since = max(phase - _CHECK_PHASE, WARM_UP_PHASE)
    for _, trace in belief.family.all_histories():
        for block, end in zip(trace.blocks, trace.edges()[1:], strict=True):
            if end > since and not spec.needs_evidence(block.setting):
                return None
    # Going to and from streaming is too dear for a check.
    costs = np.where(belief.grid.streams == memory.setting.streams, costs, RULED_OUT**3)
    best = int(np.where(belief.trials.can_hurt, np.inf, costs).argmin())
    extra = costs[best] - costs[belief.grid.index[memory.setting]]
    wasted_s = -memory.timing.round_s(belief.grid, spec)[best] * math.expm1(-max(extra, 0.0))
    wanted = math.ceil(TRIAL_SHARE * memory.trace.progress * math.exp(outlook.log_rounds[best]))
    affordable = _CHECK_SHARE * len(belief.family.histories) * memory.trained_s / (wasted_s + 1e-9)
    if affordable < FEWEST_ROUNDS or extra > RULED_OUT / 2:
        return None
    return Check(belief.grid.settings[best], min(max(wanted, FEWEST_ROUNDS), int(affordable)))
