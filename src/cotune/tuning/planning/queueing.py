"""How jobs slow each other on shared links, and the price that follows from it.

Each job alternates between work of its own and a transfer. By mean-value analysis of that closed
network, a transfer takes its time alone on the link times 1 + the other jobs' shares, where a job's
*share* is the part of its time that it spends on the link. A job waits for its slowest link, but
never goes slower than its floor.

The fleet minimises the sum over jobs of value * log(time per unit of progress). A link's price is
what the other jobs lose, in that sum, when one more unit of share is taken on it.
"""

from typing import NamedTuple

import numpy as np

from cotune.tuning.arrays import Reals

_MAX_ITERATIONS, _TOLERANCE = 20, 0.005
_LEAST_GIVE = 0.02
_TINY = 1e-30


class Demand(NamedTuple):
    """One value, or one row, for each job at its present setting."""

    own_s: Reals
    hidden_s: Reals
    sent_bytes: Reals
    value: Reals
    # Jobs by links: seconds a byte when alone on the link; 0 on links that the job does not use.
    pace: Reals
    floor: Reals
    ceiling: Reals | float = np.inf
    # The share of its crossing that nothing can hide.
    exposed: Reals | float = 0.0


class Congestion(NamedTuple):
    # Jobs by links.
    shares: Reals
    # For each job: seconds a byte, waiting included.
    pace: Reals
    # For each job: the cost to the others of each byte a second that it sends.
    price: Reals
    round_s: Reals
    # Jobs by links: how far each link is what the job waits for. Rows sum to at most 1.
    blame: Reals
    # For each job: what an e-fold less ceiling would cost it.
    ceiling_cost: Reals


def round_time(
    own_s: Reals, hidden_s: Reals, crossing_s: Reals, exposed: Reals | float = 0.0
) -> Reals:
    """Waits vary from step to step, which rounds the corner where a crossing stops being hidden."""
    behind_s = (1 - exposed) * crossing_s
    longer_s = np.sqrt(np.hypot(hidden_s * hidden_s, behind_s * behind_s))
    return np.asarray(own_s + exposed * crossing_s + longer_s)


def solve(demand: Demand, shares: Reals) -> Congestion:
    """The equilibrium, by Newton's method on each link's total, starting from `shares`."""
    for _ in range(_MAX_ITERATIONS):
        total = shares.sum(axis=0)
        stretch = 1 + total - shares
        paces = demand.pace * stretch
        # Near 1 while the link sets the job's pace, and near 0 once its floor does.
        yielding = 1 / (1 + _eighth_power(paces * demand.floor[:, None]))
        paces *= np.sqrt(np.sqrt(np.sqrt(yielding)))
        # Under a ceiling that binds, the job sends for longer but takes no more of the link.
        link_pace = paces.max(axis=1, initial=0.0)
        pace = np.maximum(link_pace, (link_pace > 0) / demand.ceiling)
        crossing_s = pace * demand.sent_bytes
        round_s = round_time(demand.own_s, demand.hidden_s, crossing_s, demand.exposed)
        updated = paces * (demand.sent_bytes / round_s)[:, None]
        blame = _eighth_power(paces / (pace[:, None] + _TINY))
        # The share by which a step slows, for each share by which its crossing does.
        before_s = demand.exposed * crossing_s
        behind_s = crossing_s - before_s
        # The difference loses a tiny crossing to rounding.
        longer_s = np.maximum(round_s - demand.own_s - before_s, behind_s)
        exposed = (before_s + (behind_s / (longer_s + _TINY)) ** 3 * behind_s) / round_s
        # How a job's share grows with the other jobs' shares, and then with the link's total.
        growth = updated / stretch * yielding * (1 - blame * exposed[:, None])
        follows = growth / (1 + growth)
        give = np.maximum(1 - follows.sum(axis=0), _LEAST_GIVE)
        change = ((updated - shares) * (1 - follows)).sum(axis=0) / give
        change = np.minimum(np.maximum(change, -total / 2), 1 + total)
        shares = updated * (1 - follows) + follows * (shares + change)
        shares = np.minimum(np.maximum(shares, 0.0), 1.0)
        if (np.abs(change) < _TOLERANCE * (1 + total)).all():
            break
    blame *= (link_pace / (pace + _TINY))[:, None] / (blame.sum(axis=1, keepdims=True) + _TINY)
    harm = blame * yielding * (demand.value * exposed)[:, None] * (1 - follows) / stretch
    # A job's own part is left out of each sum: it weighs its own waiting directly.
    link_price = (harm.sum(axis=0) - harm) / (give + follows)
    price, ceiling_cost = (link_price * paces).sum(axis=1), demand.value * exposed
    return Congestion(shares, pace, price, round_s, blame, ceiling_cost * (pace > link_pace))


def _eighth_power(values: Reals) -> Reals:
    """A sharp but smooth switch at 1, in three multiplications."""
    squares = values * values
    squares *= squares
    return squares * squares


def implied_capacity(uses: Reals, share: Reals, rate: Reals) -> Reals:
    """Each link's capacity, were the model to give the measured shares and bytes a second.

    `uses` is jobs by links, 1 where a job crosses a link. An unused link gets NaN.
    """
    total = share @ uses
    sent = (rate * (1 - share)) @ uses + (rate @ uses) * total
    return np.asarray(sent / np.where((total > 0) & (sent > 0), total, np.nan))
