"""What other tenants kept, and how much of the rest the fleet used."""

from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from cotune.history.results.timeline import LinkTimeline, Series, Timeline

WORST_WINDOW_S = 10.0
# A load that stays within this share of the link is steady.
STEADY_WITHIN = 0.02
# With this many jobs sending on average, a link almost never lacks one that has bytes to send.
BUSY_SENDERS = 4


class LinkLoad(Struct, frozen=True):
    """Mean shares of one direction of a pod's link."""

    pod: int
    direction: str
    load: float
    fleet_load: float


def link_load(link: LinkTimeline) -> LinkLoad:
    room = float(link.capacity.sum()) or np.inf
    tenants, fleet = (float(each.sum()) / room for each in (link.delivered, link.fleet_bytes))
    return LinkLoad(link.spec.pod, link.direction, tenants + fleet, fleet)


def tenants_kept(link: LinkTimeline) -> float:
    owed = link.owed_to_tenants.sum()
    return min(float(link.delivered.sum() / owed), 1.0) if owed else 1.0


def tenants_kept_worst(link: LinkTimeline) -> float:
    ends = np.searchsorted(
        link.edges, link.edges + WORST_WINDOW_S - link.seconds.max(initial=0) / 2
    )
    starts = np.flatnonzero(ends < len(link.edges))
    owed, delivered = (
        total[ends[starts]] - total[starts]
        for total in map(_running_total, (link.owed_to_tenants, link.delivered))
    )
    # A window that holds only the edge of a burst says more about sampling than about harm.
    loaded = owed > STEADY_WITHIN * link.spec.capacity * WORST_WINDOW_S
    return float((delivered[loaded] / owed[loaded]).min(initial=tenants_kept(link)))


def free_capacity_used(run: Timeline) -> float | None:
    """On the link that the fleet fills best, while jobs have bytes to send; None if rarely."""
    shares = []
    for link in run.links:
        if link.direction == "up" and (busy := _senders(run, link) >= BUSY_SENDERS).any():
            free = link.capacity - link.owed_to_tenants
            shares.append(float(link.fleet_bytes[busy].sum() / max(free[busy].sum(), 1.0)))
    return max(shares, default=None)


def _senders(run: Timeline, link: LinkTimeline) -> Series:
    """The mean number of jobs that wait for the link. A step's transfer is taken to end with it."""
    spans = [
        (event.at - transfer.busy_s + transfer.capped_s, event.at)
        for job in run.jobs.values()
        if job.crosses(link.spec.pod)
        for event in job.steps
        for transfer in event.measurement.transfers
        if transfer.pod == link.spec.pod
    ]
    begins, ends = np.sort(np.array(spans).reshape(-1, 2), axis=0).T
    waited = _time_since(begins, link.edges) - _time_since(ends, link.edges)
    return np.asarray(np.diff(waited) / link.seconds)


def _time_since(moments: Series, times: Series) -> Series:
    """At each time, the summed age of the sorted `moments` that have passed."""
    passed = np.searchsorted(moments, times)
    return np.asarray(passed * (times - times[0]) - _running_total(moments - times[0])[passed])


def _running_total(series: Series) -> Series:
    return np.concatenate(([0.0], np.cumsum(series)))


def level_stretches(values: Series, within: float) -> Iterator[slice]:
    """Splits a series wherever it strays more than `within` from where its stretch began."""
    start, levels = 0, values.tolist()
    for index, value in enumerate(levels):
        if abs(value - levels[start]) > within:
            yield slice(start, index)
            start = index
    if levels:
        yield slice(start, len(levels))
