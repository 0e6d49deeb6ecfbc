"""How jobs slow each other on shared links, and the price that follows from it.

Each job alternates between work of its own and a transfer. By mean-value analysis of that closed
network, a transfer takes its time alone on the link times 1 + the other jobs' shares, where a job's
*share* is the part of its time that it spends on the link. A job waits for its slowest link.

The fleet minimises the sum over jobs of value * log(time per unit of progress). A link's price is
what the other jobs lose, in that sum, when one more unit of share is taken on it.
"""

from typing import NamedTuple

import numpy as np

from cotune.tuning.arrays import Reals

_MAX_ITERATIONS, _TOLERANCE = 30, 0.004
# Links within a few percent of a job's slowest share the blame for its waiting.
_BOTTLENECK_SHARPNESS = 12
# Waits vary from step to step, which rounds the corner where a crossing stops being hidden.
_CORNER = 4


class Demand(NamedTuple):
    """One value, or one row, for each job at its present setting."""

    own_s: Reals
    hidden_s: Reals
    sent_bytes: Reals
    value: Reals
    # Jobs by links: seconds a byte when alone on the link; 0 on links that the job does not use.
    pace: Reals


class Congestion(NamedTuple):
    # Jobs by links.
    shares: Reals
    # For each job: seconds a byte, waiting included.
    pace: Reals
    # For each job: the cost to the others of each byte a second that it sends.
    price: Reals
    step_s: Reals
    # Jobs by links: how far each link is what the job waits for. Rows sum to 1, or to 0.
    blame: Reals


def step_time(own_s: Reals, hidden_s: Reals, crossing_s: Reals) -> Reals:
    return np.asarray(own_s + np.sqrt(np.sqrt(hidden_s**_CORNER + crossing_s**_CORNER)))


def solve(demand: Demand, shares: Reals | None = None) -> Congestion:
    """The equilibrium, by Newton's method on each link's total, from `shares` if they are given."""
    alone_s = demand.pace * demand.sent_bytes[:, None]
    if shares is None:
        shares = alone_s / (demand.own_s + alone_s.max(axis=1))[:, None]
    for _ in range(_MAX_ITERATIONS):
        total = shares.sum(axis=0)
        stretch = 1 + total - shares
        waits = alone_s * stretch
        crossing_s = waits.max(axis=1)
        step_s = step_time(demand.own_s, demand.hidden_s, crossing_s)
        updated = waits / step_s[:, None]
        blame = (waits / (crossing_s[:, None] + 1e-30)) ** _BOTTLENECK_SHARPNESS
        # The share of a step by which a job slows when its crossing slows.
        exposed = (
            (crossing_s / (step_s - demand.own_s + 1e-30)) ** (_CORNER - 1) * crossing_s / step_s
        )
        growth = updated / stretch * (1 - blame * exposed[:, None])
        give = 1 - np.minimum((growth / (1 + growth)).sum(axis=0), 0.97)
        change = ((updated - shares) / (1 + growth)).sum(axis=0) / give
        change = np.clip(change, -total / 2, 1 + total)
        shares = np.clip((updated + growth * (shares + change)) / (1 + growth), 0.0, 1.0)
        if (np.abs(change) < _TOLERANCE * (1 + total)).all():
            break
    blame /= blame.sum(axis=1, keepdims=True) + 1e-30
    harm = blame * (demand.value * exposed)[:, None] / (stretch * (1 + growth))
    own_growth = growth / (1 + growth)
    # A job's own part is left out of each sum: it weighs its own waiting directly.
    link_price = (harm.sum(axis=0) - harm) / (give + own_growth)
    paces = demand.pace * stretch
    return Congestion(shares, paces.max(axis=1), (link_price * paces).sum(axis=1), step_s, blame)


def implied_capacity(uses: Reals, share: Reals, rate: Reals) -> Reals:
    """Each link's capacity, were the model to give the measured shares and bytes a second.

    `uses` is jobs by links, 1 where a job crosses a link. An unused link gets NaN.
    """
    total = share @ uses
    sent = (rate * (1 - share)) @ uses + (rate @ uses) * total
    return np.asarray(sent / np.where((total > 0) & (sent > 0), total, np.nan))
