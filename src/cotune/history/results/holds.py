"""When jobs made no steps, and the faults that were in play then.

Nothing shows how much of one standstill is due to each of several faults. So faults that share a
standstill form an episode, and only the episode has a cost.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from operator import attrgetter
from typing import NamedTuple

from cotune.core.accounts import Account, Hold
from cotune.history.results.recovery import hits_leader
from cotune.history.results.regroups import Regroup
from cotune.history.results.timeline import JobTimeline, Timeline

_LEAST_HOLD_S = 0.1
# An entry may be noted this long after it was saved.
_LAG_S = 1.0
_SILENT = "pause", "isolate"
_CAUSES = {
    "lost-worker": "lost a worker",
    "rejoined": "waited for a worker to join",
    # A launcher answers one worker's crash by signalling the others, so nothing tells them apart.
    "pre-empted": "stopped, for a signal or a crash",
    "diverged": "diverged",
    "undone": "undid a trial",
    "retry": "did a step again",
    "paused": "stood still, as its lead's process did not run",
    "overdue": "reported no further step",
}
# No machine's fault explains these.
_SETBACKS = "diverged", "undone"


@dataclass(eq=False)
class Outage:
    text: str
    at: float
    # None if it never healed.
    until: float | None
    # The job that it struck, if it struck one; and the worker, if that is known.
    job: str | None = None
    rank: int | None = None
    # The job trained on at `until`, but nothing says whether its worker has come back.
    may_last: bool = False

    @property
    def end(self) -> float:
        return math.inf if self.until is None else self.until


@dataclass(eq=False)
class Episode:
    # In order of time.
    outages: list[Outage]
    # The seconds for which it held up each job, and the steps that each had to do again.
    held: dict[str, float] = field(default_factory=dict)
    again: dict[str, int] = field(default_factory=dict)

    @property
    def text(self) -> str:
        return "; ".join(each.text for each in self.outages)

    @property
    def at(self) -> float:
        return self.outages[0].at

    @property
    def end(self) -> float:
        return max(each.end for each in self.outages)

    @property
    def jobs(self) -> list[str]:
        return sorted({*self.held, *(each.job for each in self.outages if each.job)})

    def charge(self, job: str, seconds: float, again: int = 0) -> None:
        if seconds >= _LEAST_HOLD_S or again:
            self.held[job] = self.held.get(job, 0.0) + seconds
        if again:
            self.again[job] = self.again.get(job, 0) + again


class Episodes:
    def __init__(self, faults: Iterable[Outage] = ()) -> None:
        self._of = {each: Episode([each]) for each in faults}

    def in_order(self) -> list[Episode]:
        return sorted(dict.fromkeys(self._of.values()), key=attrgetter("at"))

    def add(
        self, job: str, hold: Hold, faults: Sequence[Outage] = (), why: str = "", again: int = 0
    ) -> None:
        """A hold that none of the known `faults` explains is listed under its own cause."""
        if hold.cause == "rejoined" and not faults:
            faults = [each for each in self._of if each.job == job and each.may_last]
            if len(faults) == 1:
                faults[0].until, faults[0].may_last = hold.ended, False
        if hold.cause in _SETBACKS or not faults:
            text = f"{job} {_CAUSES.get(hold.cause, 'restarted')}{why and ': '}{why}"
            until = None if hold.cause == "overdue" else hold.ended
            own = Outage(text, hold.began, until, job, may_last=hold.cause == "lost-worker")
            self._of[own], faults = Episode([own]), [*faults, own]
        episode, *others = dict.fromkeys(self._of[each] for each in faults)
        for other in others:
            episode.outages += other.outages
            self._of.update(dict.fromkeys(other.outages, episode))
            for name, seconds in other.held.items():
                episode.charge(name, seconds, other.again.get(name, 0))
        episode.outages.sort(key=attrgetter("at"))
        episode.charge(job, hold.ended - hold.began, again)


class _Downtime(NamedTuple):
    """A time in which the ledger or the store could not serve, and the faults that caused it."""

    began: float
    ended: float
    faults: list[Outage]


def episodes(run: Timeline, regroups: Sequence[Regroup]) -> list[Episode]:
    faults = _faults(run)
    found, downtimes = Episodes(faults), _downtimes(run, faults)
    for job in run.jobs.values():
        restarts = [each for each in regroups if each.job == job.name]
        suspects = _Suspects(job, [it for it in faults if it.job == job.name], downtimes, restarts)
        holds = _holds_of(job)
        for hold in holds:
            around = (it for it in restarts if it.at <= hold.began < it.at + it.held_up_s)
            if regroup := next(around, None):
                hold = hold._replace(cause=next(iter(regroup.causes), ""))
                found.add(job.name, hold, suspects.of(hold), regroup.why, regroup.steps_done_again)
            else:
                found.add(job.name, hold, suspects.of(hold))
        for hold in _waits(job, suspects.faults, holds):
            if struck := suspects.of(hold):
                found.add(job.name, hold, struck)
        if late := suspects.of_start():
            found.add(job.name, *late)
    return found.in_order()


def late_starts(run: Timeline) -> Iterator[tuple[str, float]]:
    """Each job that faults kept from its first step, and for how long. No account has that."""
    downtimes = _downtimes(run, faults := _faults(run))
    for name, job in run.jobs.items():
        if late := _Suspects(
            job, [it for it in faults if it.job == name], downtimes, []
        ).of_start():
            yield name, max(late[0].ended - late[0].began, 0.0)


def _downtimes(run: Timeline, faults: list[Outage]) -> list[_Downtime]:
    return [*_leaderless(run, faults), *_storeless(faults)]


class _Suspects(NamedTuple):
    job: JobTimeline
    # Those that struck its workers.
    faults: list[Outage]
    downtimes: list[_Downtime]
    regroups: list[Regroup]

    def of(self, hold: Hold) -> list[Outage]:
        """Every fault that the job can have been waiting for."""
        since, stopped_at = self._last_step(hold)
        absent = self._absent_before(stopped_at)
        # A worker that was killed in the step before is missed only now, however brief the fault.
        during = [
            it
            for it in self.faults
            if it.at < hold.ended
            and it.end > (stopped_at if it.text.startswith(_SILENT) else since)
        ]
        # The job has got over a fault once it has made a step without that worker.
        found = [it for it in during if it.rank not in absent or it.at > since]
        if hold.cause == "rejoined":
            latest = {it.rank: it for it in self.faults if it.at < hold.ended}
            back = absent - self._absent_before(hold.ended)
            found += [latest[rank] for rank in sorted(back or absent) if rank in latest]
        if hold.cause in ("retry", "paused"):  # A generation that goes on needs no service.
            return found
        # Unless it is saving, it needs none before it asks for a generation, or with no worker.
        asks = (at for at in self.job.asked_at if hold.began <= at < hold.ended)
        needed_at = hold.began if hold.cause == "pre-empted" else next(asks, hold.began)
        for began, ended, faults in self.downtimes:
            is_awaited = ended <= hold.ended or (hold.cause == "overdue" and began < hold.ended)
            ended = min(ended, hold.ended)
            away = {it.rank for it in during if it.at <= ended < it.end}
            if is_awaited and ended > needed_at and len(away) < self.job.workers:
                found += faults
        return found

    def of_start(self) -> tuple[Hold, list[Outage]] | None:
        """A job takes time to start anyway, so only the time inside a fault counts."""
        job = self.job
        first = job.steps[0].at - job.steps[0].measurement.step_s if job.steps else job.ended
        if not (struck := self.of(Hold(job.submitted, first, "" if job.steps else "overdue"))):
            return None
        began, ended = min(it.at for it in struck), max(it.end for it in struck)
        return Hold(max(began, job.submitted), min(ended, first)), struck

    def _last_step(self, hold: Hold) -> tuple[float, float]:
        """When the last step before the hold's end began, and ended."""
        if not (index := bisect_left(self.job.steps, hold.ended, key=attrgetter("at"))):
            return hold.began, hold.began
        last = self.job.steps[index - 1]
        return last.at - last.measurement.step_s, last.at

    def _absent_before(self, at: float) -> set[int]:
        return set(next((it.absent for it in reversed(self.regroups) if it.at < at), ()))


def _holds_of(job: JobTimeline) -> list[Hold]:
    account, holds = Account(), dict[Hold, None]()
    for event in job.steps:
        job.count_in(account, event)
        holds.update(dict.fromkeys(account.holds))
    return [*holds, *filter(None, [job.last_hold])]


def _waits(job: JobTimeline, faults: list[Outage], holds: list[Hold]) -> Iterator[Hold]:
    """Where a step simply sat out a worker's silence, and so took longer than the one before."""
    for before, event in pairwise(job.steps if faults else ()):
        began, late_s = before.at, event.at - before.at - before.measurement.step_s
        since = began - before.measurement.step_s
        struck = [it.at for it in faults if since < it.at and began < it.end <= event.at]
        if struck and not any(it.began < event.at and it.ended > began for it in holds):
            start = max(began, min(struck))
            yield Hold(start, min(start + max(late_s, 0.0), event.at), "paused")


def _faults(run: Timeline) -> list[Outage]:
    found: list[Outage] = []
    unhealed: dict[str, list[Outage]] = defaultdict(list)
    for event in run.faults:
        text, (kind, _, rest) = f"{event.do} {event.target}", event.target.partition(":")
        if not event.healed:
            found.append(fault := Outage(text, event.at, None))
            unhealed[text].append(fault)
            job, _, rank = rest.rpartition(":")
            if kind == "worker" and event.do != "skew" and rank.isdecimal():
                fault.job, fault.rank = job, int(rank)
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


def _leaderless(run: Timeline, faults: list[Outage]) -> Iterator[_Downtime]:
    for fault, away in _of_kind(faults, "controller"):
        elected = next((each.at for each in run.elections if each.at > fault.at), math.inf)
        saved = next((each.at for each in run.entries if each.at > fault.at + _LAG_S), math.inf)
        if (away or hits_leader(run, fault.text.partition(" ")[2], fault.at)) and elected <= saved:
            yield _Downtime(fault.at, elected, [*away, fault])


def _storeless(faults: list[Outage]) -> Iterator[_Downtime]:
    for fault, away in _of_kind(faults, "store"):
        if away:
            ended = min(fault.end, max(each.end for each in away))
            yield _Downtime(fault.at, ended, [*away, fault])
