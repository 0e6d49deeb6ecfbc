"""What the tuner expects of each of a job's settings, and on what evidence."""

from collections import Counter

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning.belief import Belief
from cotune.tuning.board import RULED_OUT, round_times
from cotune.tuning.planner import Planner
from cotune.tuning.policy import Assessment


def assess(belief: Belief, planner: Planner) -> list[Assessment]:
    """By time, after the planner's choice, which also counts doubt and the cost to other jobs."""
    row = planner.board.row[belief.spec.name]
    outlook, costs = planner.board.seats[row].outlook, planner.costs(row)
    round_s = round_times(outlook, planner.congestion.pace[row])
    left_s = outlook.progress_left * np.exp(outlook.log_rounds) * round_s
    batches = np.exp([belief.slowdown, belief.worst_slowdown]).T.tolist()
    objections, own, shared = dict(belief.objections()), Counter[Setting](), Counter[Setting]()
    for history in belief.family.all_histories():
        for block in history.trace.blocks:
            (own if history.trace is belief.memory.trace else shared)[block.setting] += block.rounds
    best = int(costs.argmin())
    order = sorted(range(len(costs)), key=lambda index: (index != best, left_s[index]))
    return [
        Assessment(
            setting := belief.grid.settings[index],
            float(left_s[index] / left_s[best]) if costs[index] < RULED_OUT**2 / 2 else None,
            objections.get(setting),
            float(round_s[index]),
            float(left_s[index]),
            tuple(batches[index]),
            _evidence(own[setting], shared[setting], bool(outlook.unproven[index])),
        )
        for index in order
    ]


def _evidence(own: int, shared: int, is_unproven: bool) -> str:
    runs = [
        f"{rounds} rounds {whose}"
        for rounds, whose in ((own, "here"), (shared, "in its family"))
        if rounds
    ]
    return " and ".join(runs) or ("never tried" if is_unproven else "inferred from other settings")
