"""What the tuner expects of each of a job's settings, and on what evidence."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from cotune.core.accounts import UNTRIED_ERROR
from cotune.core.configuration import Reason, Setting
from cotune.tuning.learning.belief import Belief
from cotune.tuning.planning.board import RULED_OUT, round_times
from cotune.tuning.planning.network import Network
from cotune.tuning.planning.planner import Planner
from cotune.tuning.policy import Assessment


def assess(
    belief: Belief, planner: Planner, only: Sequence[Setting], network: Network
) -> list[Assessment]:
    """By time, after the planner's choice, which also counts risk and the cost to other jobs."""
    row, grid = planner.board.row[belief.spec.name], belief.grid
    outlook, costs = planner.board.seats[row].outlook, planner.costs(row)
    round_s = round_times(outlook, planner.congestion.pace[row])
    left_s = outlook.progress_left * np.exp(outlook.log_rounds) * round_s
    free = planner.capacity / min(network.sender_yield, 1.0)
    uses = planner.board.uses[row]
    believed_s = round_times(outlook, (uses / free).max(initial=0.0))
    least_pace = belief.memory.timing.least_pace(outlook.sent_bytes, network.proven_pace(uses))
    alone_s = np.minimum(believed_s, round_times(outlook, least_pace))
    best, planned_share = int(costs.argmin()), belief.planned_share
    objections, own, shared = dict[Setting, Reason](), Counter[Setting](), Counter[Setting]()
    if only:
        shown = {best, *(grid.index[each] for each in only if each in grid.index)}
    else:
        shown, objections = set(range(len(costs))), dict(belief.hazards.objections())
        for history in belief.family.all_histories():
            rounds = own if history.trace is belief.memory.trace else shared
            for block in history.trace.blocks:
                rounds[block.setting] += block.rounds
    return [
        Assessment(
            setting := grid.settings[index],
            float(left_s[index] / left_s[best]) if costs[index] < RULED_OUT**2 / 2 else None,
            objections.get(setting),
            float(round_s[index]),
            float(left_s[index]),
            (float(np.exp(belief.slowdown[index])), float(np.exp(belief.worst_slowdown[index]))),
            "" if only else _evidence(own[setting], shared[setting], bool(outlook.unproven[index])),
            float(outlook.sent_bytes[index] / planned_share[index]),
            float(min(alone_s[index], round_s[index])),
            bool(believed_s[index] > UNTRIED_ERROR * alone_s[index]),
            not belief.knows_end,
        )
        for index in sorted(shown, key=lambda index: (index != best, left_s[index], index))
    ]


def _evidence(own: int, shared: int, is_unproven: bool) -> str:
    runs = [
        f"{rounds} rounds {whose}"
        for rounds, whose in ((own, "here"), (shared, "in its family"))
        if rounds
    ]
    return " and ".join(runs) or ("never tried" if is_unproven else "inferred from other settings")
