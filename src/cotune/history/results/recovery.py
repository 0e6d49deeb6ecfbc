"""How long the system takes to get over a lost leader, and over a lasting change in load."""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterator
from itertools import pairwise
from operator import attrgetter
from statistics import median

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Configuration
from cotune.history.results.links import STEADY_WITHIN, level_stretches
from cotune.history.results.timeline import JobTimeline, Timeline, Version

# A lasting change moves the load by this share of the link, and then holds for this long.
LASTING_CHANGE, LASTING_S = 0.05, 60.0
# The fleet has settled once this share of its jobs hold what they hold after LASTING_S.
SETTLED_JOBS = 0.9
STEPS_ALLOWED_PER_DOUBLING = 2


class Failover(Struct, frozen=True):
    """Seconds are counted from the loss of the leading replica; None if it never happened."""

    at: float
    elected_s: float | None
    # This also waits for the tuner to want a change.
    next_saved_s: float | None


class Settling(Struct, frozen=True):
    """Over the run's lasting changes in load; None if it had none."""

    changes: int
    rates_s: float | None = None
    settings_s: float | None = None
    worst_rates_s: float | None = None
    worst_settings_s: float | None = None


def hits_leader(run: Timeline, target: str, at: float) -> bool:
    led = [election for election in run.elections if election.at <= at]
    names = ("leader", "all", led[-1].replica if led else "leader")
    return target in [f"controller:{name}" for name in names]


def failovers(run: Timeline) -> list[Failover]:
    found = []
    for fault in run.faults:
        if hits_leader(run, fault.target, fault.at) and not fault.healed and fault.do != "skew":
            elected = next((each.at for each in run.elections if each.at > fault.at), math.inf)
            saved = next((each.at for each in run.entries if each.at >= elected), math.inf)
            delays = (at - fault.at if at < math.inf else None for at in (elected, saved))
            found.append(Failover(fault.at - run.started.at, *delays))
    return found


def settling(run: Timeline) -> Settling:
    rates, settings = [], []
    for pod, at in sorted(set(_lasting_changes(run))):
        jobs = [
            job
            for job in run.jobs.values()
            if job.crosses(pod) and job.versions and job.versions[0].saved_at < at
            if job.ended > at + LASTING_S
        ]
        if jobs:
            rates.append(_most([_rate_settled(job, at) for job in jobs]))
            settings.append(_most([_setting_settled(job, at) for job in jobs]))
    if not rates:
        return Settling(0)
    return Settling(len(rates), median(rates), median(settings), max(rates), max(settings))


def _lasting_changes(run: Timeline) -> Iterator[tuple[int, float]]:
    for link in run.links:
        if link.direction == "up":
            for before, after in pairwise(level_stretches(link.load, STEADY_WITHIN)):
                at = float(link.edges[after.start])
                moved = abs(link.load[after.start] - link.load[before.start])
                if moved >= LASTING_CHANGE and link.edges[after.stop] - at >= LASTING_S:
                    yield link.spec.pod, at


def _most(delays: list[float]) -> float:
    return float(np.quantile(delays, SETTLED_JOBS, method="inverted_cdf"))


def _changes(
    job: JobTimeline, at: float, knob: Callable[[Configuration], object]
) -> list[tuple[Version, Version]]:
    """The job's changes of one knob in the time after `at`."""
    first, last = (
        bisect_right(job.versions, time, key=attrgetter("saved_at"))
        for time in (at, at + LASTING_S)
    )
    pairs = pairwise(job.versions[first - 1 : last])
    return [(old, new) for old, new in pairs if knob(old.configuration) != knob(new.configuration)]


def _rate_settled(job: JobTimeline, at: float) -> float:
    changes = _changes(job, at, attrgetter("grant.ceiling"))
    return changes[-1][1].saved_at - at if changes else 0.0


def _setting_settled(job: JobTimeline, at: float) -> float:
    changes = _changes(job, at, attrgetter("setting"))
    if not changes:
        return 0.0
    before, (saved_at, after) = changes[0][0].configuration.setting, changes[-1][1]
    doublings = abs(math.log2(after.setting.accumulation / before.accumulation))
    latest = bisect_right(job.steps, saved_at, key=attrgetter("at")) - 1
    step_s = job.steps[latest].measurement.step_s if latest >= 0 else 0.0
    return max(saved_at - at - STEPS_ALLOWED_PER_DOUBLING * doublings * step_s, 0.0)
