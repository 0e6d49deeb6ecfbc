"""What the tuner expects of each of a job's settings, and on what evidence."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from cotune.core.accounts import UNTRIED_ERROR
from cotune.core.configuration import FULL_BITS, Reason, Setting
from cotune.tuning.arrays import Reals
from cotune.tuning.learning.belief import Belief
from cotune.tuning.planning.board import RULED_OUT
from cotune.tuning.planning.network import Network
from cotune.tuning.planning.planner import Planner
from cotune.tuning.planning.queueing import round_time
from cotune.tuning.policy import Assessment


def assess(
    belief: Belief, planner: Planner, only: Sequence[Setting], network: Network
) -> list[Assessment]:
    """By time, after the planner's choice, which also counts risk and the cost to other jobs."""
    row, grid = planner.board.row[belief.spec.name], belief.grid
    outlook, costs = planner.board.seats[row].outlook, planner.costs(row)
    timing, uses = belief.memory.timing, planner.board.uses[row]
    free = planner.capacity / min(network.sender_yield, 1.0)

    def rounds_s(own_s: Reals, hidden_s: Reals, sent: Reals, exposed: Reals | float) -> Reals:
        """Beside the other jobs; alone, as is believed; and alone, at best."""
        least = timing.least_pace(sent, network.proven_pace(uses))
        paces = planner.congestion.pace[row], (uses / free).max(initial=0.0), least
        times = [round_time(own_s, hidden_s, pace * sent, exposed) for pace in paces]
        return np.array([*times[:2], np.min(times, axis=0)])

    round_s, _, alone_s = rounds_s(
        outlook.own_s, outlook.hidden_s, outlook.sent_bytes, outlook.exposed
    )
    left_s = outlook.progress_left * np.exp(outlook.log_rounds) * round_s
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
    found = [
        Assessment(
            setting := grid.settings[index],
            float(left_s[index] / left_s[best]) if costs[index] < RULED_OUT**2 / 2 else None,
            objections.get(setting),
            float(round_s[index]),
            float(left_s[index]),
            (float(np.exp(belief.slowdown[index])), float(np.exp(belief.worst_slowdown[index]))),
            "" if only else _evidence(own[setting], shared[setting], bool(outlook.unproven[index])),
            float(outlook.sent_bytes[index] / planned_share[index]),
            float(alone_s[index]),
            is_end_unknown=not belief.knows_end,
        )
        for index in sorted(shown, key=lambda index: (index != best, left_s[index], index))
    ]
    if not only:
        return found
    whole = timing.predict_whole(
        plain := Setting(FULL_BITS, belief.spec.default.accumulation), belief.spec
    )
    crowded_s, believed_s, least_s = rounds_s(*whole, 0.0)[:, 0].tolist()
    baseline = Assessment(
        plain,
        None,
        round_s=crowded_s,
        batches=(1.0, 1.0),
        sent_bytes=float(whole.sent_bytes[0]),
        alone_s=least_s,
        is_extrapolated=believed_s > UNTRIED_ERROR * least_s,
        is_baseline=True,
        work=timing.in_one_pod(plain, belief.spec) if timing.is_measured else None,
        free_rate=float(free[uses > 0].min()) if uses.any() else None,
    )
    return [*found, baseline]


def _evidence(own: int, shared: int, is_unproven: bool) -> str:
    runs = [
        f"{rounds} rounds {whose}"
        for rounds, whose in ((own, "here"), (shared, "in its family"))
        if rounds
    ]
    return " and ".join(runs) or ("never tried" if is_unproven else "inferred from other settings")
