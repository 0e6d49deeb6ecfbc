"""A history sorted by job and by link, for the results and the report."""

import copy
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cotune.core.accounts import Account, Hold, is_overdue
from cotune.core.configuration import Configuration, Setting
from cotune.core.entries import Ending
from cotune.core.errors import InputError
from cotune.core.jobs import LinkSpec, StartCause
from cotune.history import events as ev

Series: TypeAlias = NDArray[np.float64]


class Version(NamedTuple):
    saved_at: float
    configuration: Configuration


@dataclass
class JobTimeline:
    name: str
    submitted: float = math.inf
    # When it reached its target, or else when the run ended.
    ended: float = math.inf
    reached: bool = False
    # A harness submitted it, so the history covers it until `ended`.
    is_watched: bool = False
    # As the ledger, and the leader's account, last had them.
    ending: Ending | None = None
    left_at: float = math.inf
    accounted: Account | None = None
    workers: int = 0
    pods: tuple[int, ...] = ()
    target_loss: float | None = None
    target_is_held_out: bool = False
    generations: int = 0
    # Those that only saved.
    saves: set[int] = field(default_factory=set)
    # Why each generation began, where the history says.
    causes: dict[int, StartCause] = field(default_factory=dict)
    versions: list[Version] = field(default_factory=list)
    steps: list[ev.StepMeasured] = field(default_factory=list)
    # When it asked for each generation.
    asked_at: list[float] = field(default_factory=list)
    # When each setting first stalled or diverged.
    failed: dict[Setting, float] = field(default_factory=dict)

    def crosses(self, pod: int) -> bool:
        return len(self.pods) > 1 and pod in self.pods

    @property
    def restarts(self) -> int:
        return max(self.generations - 1 - len(self.saves) - self.account.switches, 0)

    @cached_property
    def account(self) -> Account:
        """The leader's, and the steps since. From steps alone it has no savings."""
        account = self._with_steps(copy.deepcopy(self.accounted) or Account())
        if self.accounted and self.is_watched and self.generations > 1:
            totals, seen = account.totals, self._with_steps(Account()).totals
            if (
                seen.sent_bytes > totals.sent_bytes
            ):  # The leader had to guess at a lost lead's steps.
                parts = {f"{name}_s": seconds for name, seconds in seen.parts.items()}
                parts["faults_s"] = max(seen.faults_s + seen.setbacks_s - totals.setbacks_s, 0.0)
                account.totals = replace(totals, **parts | {"setbacks_s": totals.setbacks_s})
        if hold := self.last_hold:
            account.totals.faults_s += hold.ended - hold.began
        return account

    def _with_steps(self, account: Account) -> Account:
        for event in self.steps:
            self.count_in(account, event)
        return account

    def count_in(self, account: Account, event: ev.StepMeasured) -> None:
        account.cause = account.cause or self.causes.get(account.position[0] + 1, "")
        account.add(event.measurement, event.at)

    @property
    def last_hold(self) -> Hold | None:
        """From its last step to its end, if it should have trained on."""
        is_done = self.ending.outcome != "failed" if self.ending else self.left_at < math.inf
        if self.reached or is_done or not (self.is_watched and self.steps):
            return None
        at, step = self.steps[-1].at, self.steps[-1].measurement
        if self.accounted and self.accounted.position > (step.generation, step.step):
            return None  # It went on, but the history lacks those steps.
        # One whose lead was lost is only presumed to have failed, and may be launched again.
        has_left = self.ending and not self.ending.is_presumed
        ended = min(self.ended, self.left_at) if has_left else self.ended
        return Hold(at, ended, "overdue") if is_overdue(ended - at, step.step_s) else None

    @property
    def own_steps(self) -> int:
        return self.account.odometer.after(self.account.position[1])


class LinkTimeline:
    """One direction of a spine link. Item i of a series covers `edges[i]` to `edges[i + 1]`."""

    def __init__(self, spec: LinkSpec, counts: list[ev.LinkCounted], interval: float) -> None:
        self.spec = spec
        self.direction = counts[0].direction
        rows = [
            (each.at, each.fleet_bytes, each.tenants_offered, each.tenants_delivered, each.load)
            for each in _one_per_interval(counts, interval)
        ]
        self.edges, fleet, offered, delivered, load = np.array(rows, dtype=np.float64).T
        self.seconds: Series = np.diff(self.edges)
        self.fleet_bytes: Series = np.diff(fleet)
        self.offered: Series = np.diff(offered)
        self.delivered: Series = np.diff(delivered)
        self.load: Series = load[1:]

    @cached_property
    def capacity(self) -> Series:
        return self.seconds * self.spec.capacity

    @cached_property
    def owed_to_tenants(self) -> Series:
        """What they would deliver alone, on a link smaller by `min_share`."""
        return np.minimum(self.offered, self.capacity * (1 - self.spec.min_share))


def _one_per_interval(counts: list[ev.LinkCounted], interval: float) -> Iterator[ev.LinkCounted]:
    """Counters may be read more often than that, and never quite on time."""
    due = -math.inf
    for count in counts:
        if count.at >= due:
            yield count
            due = count.at + 0.9 * interval


@dataclass
class Timeline:
    started: ev.RunStarted
    ended: float = 0.0
    jobs: dict[str, JobTimeline] = field(default_factory=dict)
    links: list[LinkTimeline] = field(default_factory=list)
    faults: list[ev.Fault] = field(default_factory=list)
    elections: list[ev.LeaderElected] = field(default_factory=list)
    entries: list[ev.EntrySaved] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    @classmethod
    def of(cls, events: Iterable[ev.Event]) -> "Timeline":
        by_kind: dict[type, list[ev.Event]] = defaultdict(list)
        for event in events:
            by_kind[type(event)].append(event)
        started = next(iter(by_kind[ev.RunStarted]), None)
        if not isinstance(started, ev.RunStarted):
            raise InputError("this history does not say how its run began (no RunStarted event)")
        run = cls(started, ended=max(group[-1].at for group in by_kind.values() if group))
        run.jobs = {name: JobTimeline(name) for name in started.jobs}
        counts: dict[tuple[int, str], list[ev.LinkCounted]] = defaultdict(list)
        for kind in _KINDS_USED:
            for event in by_kind[kind]:
                if isinstance(event, ev.LinkCounted):
                    counts[event.pod, event.direction].append(event)
                else:
                    run._add(event)
        specs = {link.pod: link for link in started.fleet.links}
        run.links = [
            LinkTimeline(specs[pod], counts[pod, direction], run.interval)
            for pod, direction in sorted(counts)
            if pod in specs
        ]
        for job in run.jobs.values():
            if job.steps and job.submitted == math.inf:
                job.submitted = job.steps[0].at - job.steps[0].measurement.step_s
            job.submitted, job.ended = min(job.submitted, run.ended), min(job.ended, run.ended)
        return run

    @property
    def interval(self) -> float:
        return self.started.fleet.control_interval

    def jobs_on(self, pod: int, times: Series) -> NDArray[np.intp]:
        """How many jobs use a pod's link at each time."""
        jobs = [job for job in self.jobs.values() if job.crosses(pod)]
        begun = np.searchsorted(sorted(job.submitted for job in jobs), times, side="right")
        return begun - np.searchsorted(sorted(job.ended for job in jobs), times, side="left")

    def _job(self, name: str) -> JobTimeline:
        if name not in self.jobs:
            self.jobs[name] = JobTimeline(name)
        return self.jobs[name]

    def _add(self, event: ev.Event) -> None:
        match event:
            case ev.StepMeasured():
                self._job(event.measurement.job).steps.append(event)
            case ev.EntrySaved():
                self._add_entry(event)
            case ev.JobSubmitted():
                job = self._job(event.job)
                job.submitted, job.workers, job.pods = event.at, event.workers, event.pods
                job.target_loss, job.is_watched = event.target_loss, True
            case ev.TargetReached():
                job = self._job(event.job)
                job.reached, job.ended = True, min(job.ended, event.at)
            case ev.SettingFailed():
                self._job(event.job).failed.setdefault(event.setting, event.at)
            case ev.JobAccounted():
                job = self._job(event.job)
                job.accounted, job.ending = event.account, job.ending or event.ending
            case ev.GenerationEntered():
                job = self._job(event.job)
                job.workers = max(job.workers, event.rank + 1)
                job.generations = max(job.generations, event.generation)
            case ev.GenerationAsked():
                (job := self._job(event.job)).asked_at.append(event.at)
                job.target_is_held_out = event.spec.target_is_held_out
            case ev.Regrouped():
                self._job(event.job).causes[event.generation] = event.cause
            case ev.Fault():
                self.faults.append(event)
            case ev.LeaderElected():
                self.elections.append(event)
            case ev.Note():
                self.notes.append(event.text)

    def _add_entry(self, event: ev.EntrySaved) -> None:
        self.entries.append(event)
        configuration = event.entry.configuration
        job = self._job(configuration.job)
        job.generations = max(job.generations, configuration.generation)
        if event.entry.only_saves:
            job.saves.add(configuration.generation)
        job.ending = event.entry.ending
        job.left_at = event.at if event.entry.kind == "finish" else math.inf
        if not job.versions or configuration.version > job.versions[-1].configuration.version:
            job.versions.append(Version(event.at, configuration))
        elif event.entry.kind == "deferral":
            job.versions[-1] = job.versions[-1]._replace(configuration=configuration)


_KINDS_USED = (
    ev.JobSubmitted,
    ev.TargetReached,
    ev.StepMeasured,
    ev.SettingFailed,
    ev.EntrySaved,
    ev.JobAccounted,
    ev.GenerationEntered,
    ev.GenerationAsked,
    ev.Regrouped,
    ev.LinkCounted,
    ev.Fault,
    ev.LeaderElected,
    ev.Note,
)
