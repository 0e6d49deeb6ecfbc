"""When jobs made no steps, and which fault is to blame. Each second is blamed on one."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from operator import attrgetter
from typing import NamedTuple

from cotune.core.accounts import Account, Hold
from cotune.history.results.recovery import hits_leader
from cotune.history.results.regroups import Regroup
from cotune.history.results.timeline import JobTimeline, Timeline

_LEAST_HOLD_S = 0.1
# A job waits this long for a silent worker before it needs a controller at all.
_SILENCE_S = 10.0
# An entry may be noted this long after it was saved.
_LAG_S = 1.0
_SILENT = "pause", "isolate"
# Workers of one job that are struck so close together share the blame.
_TOGETHER_S = 1.0
_CAUSES = {
    "lost-worker": "lost a worker",
    "rejoined": "waited for a worker to join",
    "pre-empted": "was pre-empted",
    "diverged": "diverged",
    "undone": "undid a trial",
    "retry": "did a step again",
}


@dataclass(eq=False)
class Outage:
    text: str
    at: float
    # None if it never healed.
    until: float | None
    # The job that it struck, if it struck one.
    job: str | None = None
    # The seconds for which it held up each job, and the steps that each had to do again.
    held: dict[str, float] = field(default_factory=dict)
    again: dict[str, int] = field(default_factory=dict)
    # The job trained on at `until`, but nothing says whether its worker has come back.
    may_last: bool = False

    @property
    def end(self) -> float:
        return math.inf if self.until is None else self.until

    def charge(self, job: str, seconds: float) -> None:
        if seconds >= _LEAST_HOLD_S:
            self.held[job] = self.held.get(job, 0.0) + seconds


class _Claim(NamedTuple):
    """A time in which an outage would explain a hold."""

    began: float
    ended: float
    outage: Outage


def holds_of(job: JobTimeline) -> list[Hold]:
    account, holds = Account(), dict[Hold, None]()
    for event in job.steps:
        account.add(event.measurement, event.at)
        holds.update(dict.fromkeys(account.holds))
    return list(holds)


def _waits(job: JobTimeline, faults: list[Outage], holds: list[Hold]) -> Iterator[Hold]:
    """Where a step simply sat out a worker's silence, and so took longer than the one before."""
    silences = [each for each in faults if each.text.startswith(_SILENT)]
    for before, event in pairwise(job.steps if silences else ()):
        began, late_s = before.at, event.at - before.at - before.measurement.step_s
        # The step before may have been as good as done when the worker was struck.
        since = began - before.measurement.step_s
        struck = [it.at for it in silences if since < it.at and began < it.end <= event.at]
        if struck and not any(it.began < event.at and it.ended > began for it in holds):
            start = max(began, min(struck))
            yield Hold(start, min(start + max(late_s, 0.0), event.at))


def note_hold(found: list[Outage], job: str, hold: Hold, why: str = "") -> Outage:
    """For a hold that no known fault explains. A worker's return counts toward its loss."""
    earlier = [each for each in found if each.job == job and each.at < hold.began]
    if hold.cause == "rejoined" and earlier:
        healed = [each for each in earlier if each.end <= hold.ended]
        outage = max(healed or earlier, key=attrgetter("end"))
        if outage.may_last:
            outage.until, outage.may_last = hold.ended, False
    else:
        text = f"{job} {_CAUSES.get(hold.cause, 'restarted')}{why and ': '}{why}"
        found.append(outage := Outage(text, hold.began, hold.ended, job))
        outage.may_last = hold.cause == "lost-worker"
    outage.charge(job, hold.ended - hold.began)
    return outage


def outages(run: Timeline, regroups: Iterable[Regroup]) -> list[Outage]:
    faults = _faults(run)
    found, blocks = list(faults), [*_leaderless(run, faults), *_storeless(faults)]
    restarts = {(each.job, each.at): each for each in regroups}
    for job in run.jobs.values():
        own = [each for each in faults if each.job == job.name]
        holds = holds_of(job)
        for hold in *holds, *_waits(job, own, holds):
            regroup = restarts.get((job.name, hold.began))
            cause = regroup.causes[0] if regroup and regroup.causes else hold.cause
            struck = [each for each in own if each.at < hold.ended and each.end > hold.began]
            struck = [] if cause == "rejoined" else struck
            # It was not waiting for the ledger or the store if it went on before that came back,
            # or only once a worker had, later.
            back = max((each.end for each in struck if each.end <= hold.ended), default=-math.inf)
            claims = [*_silences(struck), *(it for it in blocks if back < it.ended <= hold.ended)]
            claims += [_Claim(each.at, math.inf, each) for each in reversed(struck)]
            claims += [_Claim(-math.inf, math.inf, each) for each in struck[:1]]
            rest_s = _blame(job.name, hold, claims)
            rest = Hold(hold.began, hold.began + rest_s, cause)
            why = regroup.why if regroup else ""
            outage = struck[0] if struck else note_hold(found, job.name, rest, why)
            if regroup and regroup.steps_done_again:
                outage.held.setdefault(job.name, 0.0)
                outage.again[job.name] = outage.again.get(job.name, 0) + regroup.steps_done_again
        # Before its first step and after its last, only the time inside a fault counts.
        claims = [*blocks, *(_Claim(each.at, each.end, each) for each in own)]
        first = job.steps[0].at - job.steps[0].measurement.step_s if job.steps else job.ended
        _blame(
            job.name, Hold(job.submitted, first), [c for c in claims if _outlasts(first, c, job)]
        )
        if job.steps and not job.reached:
            _blame(job.name, Hold(job.steps[-1].at, min(job.ended, job.left_at)), claims)
    return sorted(found, key=attrgetter("at"))


def _outlasts(first: float, claim: _Claim, job: JobTimeline) -> bool:
    return claim.ended <= first or not job.steps or claim.outage.job is not None


def _faults(run: Timeline) -> list[Outage]:
    found: list[Outage] = []
    unhealed: dict[str, list[Outage]] = defaultdict(list)
    for event in run.faults:
        text, (kind, _, rest) = f"{event.do} {event.target}", event.target.partition(":")
        if not event.healed:
            job = rest.rpartition(":")[0] if kind == "worker" and event.do != "skew" else None
            found.append(Outage(text, event.at, None, job))
            unhealed[text].append(found[-1])
        elif unhealed[text]:
            alike = unhealed[text]
            alike.remove(healed := next((it for it in alike if it.at == event.began), alike[0]))
            healed.until = event.at
    return found


def _of_kind(faults: list[Outage], kind: str) -> Iterator[tuple[Outage, list[Outage]]]:
    """Each fault that takes away such a node, with those that were away already."""
    alike = [f for f in faults if f.text.partition(" ")[2].startswith(f"{kind}:")]
    alike = [each for each in alike if not each.text.startswith("skew")]
    for index, fault in enumerate(alike):
        yield fault, [each for each in alike[:index] if each.end > fault.at]


def _leaderless(run: Timeline, faults: list[Outage]) -> Iterator[_Claim]:
    for fault, away in _of_kind(faults, "controller"):
        elected = next((each.at for each in run.elections if each.at > fault.at), math.inf)
        saved = next((each.at for each in run.entries if each.at > fault.at + _LAG_S), math.inf)
        if (away or hits_leader(run, fault.text.partition(" ")[2], fault.at)) and elected <= saved:
            yield _Claim(fault.at, elected, fault)


def _storeless(faults: list[Outage]) -> Iterator[_Claim]:
    for fault, away in _of_kind(faults, "store"):
        if away:
            yield _Claim(fault.at, min(fault.end, max(each.end for each in away)), fault)


def _silences(struck: list[Outage]) -> Iterator[_Claim]:
    for each in struck:
        if each.text.startswith(_SILENT):
            yield _Claim(each.at, min(each.end, each.at + _SILENCE_S), each)


def _struck_together(one: Outage, other: Outage) -> bool:
    is_near = abs(one.at - other.at) < _TOGETHER_S
    return one is other or (one.job is not None and one.job == other.job and is_near)


def _blame(job: str, hold: Hold, claims: list[_Claim]) -> float:
    """Each moment goes to the first claim on it. Returns the seconds that none had."""
    edges = {at for claim in claims for at in claim[:2] if hold.began < at < hold.ended}
    seconds: dict[Outage | None, float] = defaultdict(float)
    for began, ended in pairwise([hold.began, *sorted(edges), max(hold.began, hold.ended)]):
        claimants = [each.outage for each in claims if each.began <= began < each.ended]
        sharers = {each for each in claimants if _struck_together(each, claimants[0])}
        for outage in sharers or [None]:
            seconds[outage] += (ended - began) / max(len(sharers), 1)
    for outage in filter(None, seconds):
        outage.charge(job, seconds[outage])
    return seconds[None]
