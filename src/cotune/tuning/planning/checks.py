"""A few models suffer far more from a rung than any prior allows, and if a whole family stays
there, that looks like a slow curve. So now and then one job goes back to a mild setting."""

import math

import numpy as np

from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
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
# A rung this fine can raise a final loss, but has slowed no model enough for a check to show.
_MILD_BITS = 4.0


def due_check(belief: Belief, outlook: Outlook, costs: Reals) -> Check | None:
    """Of the cheapest mild setting, if the family has been without one for long."""
    memory, spec, phase = belief.memory, belief.spec, phase_of(belief.memory.trace.progress)
    if memory.setting is None or _is_mild(memory.setting, spec) or phase < WARM_UP_PHASE:
        return None
    since = max(phase - _CHECK_PHASE, WARM_UP_PHASE)
    for _, trace in belief.family.all_histories():
        for block, end in zip(trace.blocks, trace.edges()[1:], strict=True):
            if end > since and _is_mild(block.setting, spec):
                return None
    # Going to and from streaming is too dear for a check.
    costs = np.where(belief.grid.streams == memory.setting.streams, costs, RULED_OUT**3)
    mild = [_is_mild(each, spec) for each in belief.grid.settings]
    best = int(np.where(mild, costs, np.inf).argmin())
    extra = costs[best] - costs[belief.grid.index[memory.setting]]
    if extra > RULED_OUT / 100:
        return None
    # What it loses itself, and what its bytes cost the others.
    wasted_s = memory.timing.round_s(belief.grid, spec)[best] * math.expm1(max(extra, 0.0))
    wanted = math.ceil(TRIAL_SHARE * memory.trace.progress * math.exp(outlook.log_rounds[best]))
    affordable = _CHECK_SHARE * len(belief.family.histories) * memory.trained_s / (wasted_s + 1e-9)
    if affordable < FEWEST_ROUNDS:
        return None
    return Check(belief.grid.settings[best], min(max(wanted, FEWEST_ROUNDS), int(affordable)))


def _is_mild(setting: Setting, spec: JobSpec) -> bool:
    return not spec.needs_evidence(setting) or setting.bits >= _MILD_BITS
