"""A few models suffer far more from a rung than any prior allows, and if a whole family stays
there, that looks like a slow curve. So now and then one job goes back to a mild rung."""

import math

import numpy as np

from cotune.tuning.arrays import Reals
from cotune.tuning.learning.belief import Belief
from cotune.tuning.learning.memory import FEWEST_ROUNDS, Check
from cotune.tuning.learning.slowdown import WARM_UP_PHASE
from cotune.tuning.learning.trace import phase_of
from cotune.tuning.learning.trials import TRIAL_SHARE, is_mild
from cotune.tuning.outlook import Outlook
from cotune.tuning.planning.board import round_times

# A family spends this share of its time on checks, and makes one in this much phase.
_CHECK_SHARE, _CHECK_PHASE = 0.02, 1.5
# In units of the time so far.
_AHEAD = 1.0


def due_check(belief: Belief, outlook: Outlook, costs: Reals) -> Check | None:
    """Of the cheapest mild rung, if the family has been without one for long."""
    memory, spec, grid = belief.memory, belief.spec, belief.grid
    held, phase = memory.setting, phase_of(memory.trace.progress)
    if held is None or held.kind.pods_differ or is_mild(held, spec) or phase < WARM_UP_PHASE:
        return None
    since = max(phase - _CHECK_PHASE, WARM_UP_PHASE)
    for _, trace in belief.family.all_histories():
        for block, end in zip(trace.blocks, trace.edges()[1:], strict=True):
            if end > since and (block.setting.kind.pods_differ or is_mild(block.setting, spec)):
                return None
    mild = [is_mild(each, spec) and not each.kind.pods_differ for each in grid.settings]
    extra = np.where(mild, costs - costs[grid.index[held]], np.inf)
    best = int(extra.argmin())
    # What it loses itself, and what its bytes cost the others.
    wasted_s = round_times(outlook, memory.timing.pace)[best] * np.expm1(extra[best].clip(0, 50))
    wanted = math.ceil(TRIAL_SHARE * memory.trace.progress * math.exp(outlook.log_rounds[best]))
    # An early check can save the most, so it may also draw on some of the time that is left.
    ahead = min(outlook.progress_left / memory.trace.progress, _AHEAD)
    family_s = len(belief.family.histories) * memory.trained_s * (1 + ahead)
    affordable = _CHECK_SHARE * family_s / (wasted_s + 1e-9)
    if affordable < FEWEST_ROUNDS:
        return None
    return Check(grid.settings[best], min(max(wanted, FEWEST_ROUNDS), int(affordable)))
