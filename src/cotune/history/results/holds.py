"""When jobs made no steps, and which fault is to blame."""

import math
from collections import defaultdict, deque
from collections.abc import Iterable
from operator import attrgetter
from typing import NamedTuple

from cotune.core.accounts import Account, Hold
from cotune.history.results.regroups import Regroup
from cotune.history.results.timeline import JobTimeline, Timeline

_LEAST_HOLD_S = 0.1


class Outage(NamedTuple):
    text: str
    at: float
    # None if it never healed.
    until: float | None
    # The seconds for which it held up each job.
    held: dict[str, float]
    # The steps that each had to do again.
    again: dict[str, int]


def measured_account(job: JobTimeline) -> tuple[Account, list[Hold]]:
    """From its steps alone, so with no savings; and every time that it was held up."""
    account, holds = Account(), dict[Hold, None]()
    for event in job.steps:
        account.add(event.measurement, event.at)
        holds.update(dict.fromkeys(account.holds))
    return account, list(holds)


def outages(run: Timeline, regroups: Iterable[Regroup]) -> list[Outage]:
    found: list[Outage] = []
    unhealed: dict[str, deque[int]] = defaultdict(deque)
    for event in run.faults:
        text = f"{event.do} {event.target}"
        if not event.healed:
            unhealed[text].append(len(found))
            found.append(Outage(text, event.at, None, {}, {}))
        elif unhealed[text]:
            index = unhealed[text].popleft()
            found[index] = found[index]._replace(until=event.at)
    for job in run.jobs.values() if found else ():
        _blame(job, [each for each in found if _can_hold(each, job)])
    for each in regroups:
        ended = each.at + each.held_up_s
        blamed = [
            outage
            for outage in found
            if each.job in outage.held
            and outage.at < ended
            and (outage.until or math.inf) > each.at
        ]
        if not blamed:  # No harness caused it.
            text = ": ".join(filter(None, (", ".join(each.causes) or "a restart", each.why)))
            found.append(Outage(text, each.at, ended, {each.job: each.held_up_s}, {}))
        if each.steps_done_again:
            again = (blamed[0] if blamed else found[-1]).again
            again[each.job] = again.get(each.job, 0) + each.steps_done_again
    return sorted(found, key=attrgetter("at"))


def _can_hold(outage: Outage, job: JobTimeline) -> bool:
    action, _, target = outage.text.partition(" ")
    kind, _, rest = target.partition(":")
    if kind == "worker":
        return rest.rpartition(":")[0] == job.name
    return kind != "monitor" and action != "skew"


def _blame(job: JobTimeline, suspects: list[Outage]) -> None:
    """A hold goes to the job's own workers' faults if any was in it, and else to the others."""
    if not suspects:
        return
    holds = [(hold, True) for hold in measured_account(job)[1]]
    # Before its first step and after its last, only the time inside a fault counts.
    first = job.steps[0].at - job.steps[0].measurement.step_s if job.steps else job.ended
    holds.append((Hold(job.submitted, first), False))
    if job.steps and not job.reached:
        holds.append((Hold(job.steps[-1].at, min(job.ended, job.left_at)), False))
    for (began, ended, _), is_whole in holds:
        during = [each for each in suspects if each.at < ended and (each.until or math.inf) > began]
        if is_whole or began > first:  # Losing a controller or a store stops no running job.
            own = [each for each in during if " worker:" in each.text]
            during = own or (during if is_whole else [])
        for outage in during:
            until = ended if is_whole else min(ended, outage.until or math.inf)
            if (seconds := until - max(began, outage.at)) >= _LEAST_HOLD_S:
                outage.held[job.name] = outage.held.get(job.name, 0.0) + seconds
