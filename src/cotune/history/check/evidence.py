"""Sorts a history's events by job."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property

from cotune.core.configuration import Configuration
from cotune.history.events import (
    CheckpointAcknowledged,
    EntrySaved,
    Event,
    GenerationEntered,
    GrantHeard,
    PodWeightsHeld,
    RecipeDeclared,
    RoundApplied,
    RunStarted,
    SpineCounted,
)


@dataclass
class JobEvidence:
    name: str = ""
    control_interval: float = 1.0
    # False where only workers wrote the history, so that no entry is expected in it.
    ledger_was_read: bool = False
    # Live, the ledger's reader lags, so the time of an entry says nothing about when it was saved.
    exact_times: bool = False
    saved: list[EntrySaved] = field(default_factory=list)
    entered: list[GenerationEntered] = field(default_factory=list)
    acknowledged: list[CheckpointAcknowledged] = field(default_factory=list)
    heard: list[GrantHeard] = field(default_factory=list)
    # The generation, step and digest of streaming pods' own weights.
    pod_weights: set[tuple[int, int, int]] = field(default_factory=set)
    # By generation.
    recipes: dict[int, RecipeDeclared] = field(default_factory=dict)
    # By pod.
    counted: dict[int, list[SpineCounted]] = field(default_factory=lambda: defaultdict(list))
    # By generation and rank, in the order of that worker's log.
    applied: dict[tuple[int, int], list[RoundApplied]] = field(
        default_factory=lambda: defaultdict(list)
    )

    @cached_property
    def rounds(self) -> dict[tuple[int, int], RoundApplied]:
        """One worker's account of each (generation, step), in that order."""
        first: dict[tuple[int, int], RoundApplied] = {}
        for _, log in sorted(self.applied.items()):
            for event in log:
                first.setdefault((event.stamp.generation, event.stamp.step), event)
        return dict(sorted(first.items()))

    @cached_property
    def log(self) -> list[EntrySaved]:
        """The first sighting of each entry, by number."""
        first = {event.entry.number: event for event in reversed(self.saved)}
        return [first[number] for number in sorted(first)]

    @cached_property
    def versions(self) -> dict[int, Configuration]:
        """Each version as first saved."""
        configurations = (event.entry.configuration for event in reversed(self.log))
        return {configuration.version: configuration for configuration in configurations}

    def ceiling(self, generation: int, version: int) -> float:
        """A generation may begin with an earlier version, under a lower ceiling."""
        return self._ceilings.get((generation, version), self.versions[version].grant.ceiling)

    @cached_property
    def _ceilings(self) -> dict[tuple[int, int], float]:
        configurations = (event.entry.configuration for event in reversed(self.log))
        return {(each.generation, each.version): each.grant.ceiling for each in configurations}


def gather(events: Iterable[Event]) -> list[JobEvidence]:
    jobs: dict[str, JobEvidence] = defaultdict(JobEvidence)
    run: RunStarted | None = None
    for event in events:
        match event:
            case RoundApplied():
                jobs[event.job].applied[event.stamp.generation, event.rank].append(event)
            case SpineCounted():
                jobs[event.job].counted[event.pod].append(event)
            case GrantHeard():
                jobs[event.job].heard.append(event)
            case EntrySaved():
                jobs[event.entry.configuration.job].saved.append(event)
            case GenerationEntered():
                jobs[event.job].entered.append(event)
            case PodWeightsHeld():
                jobs[event.job].pod_weights.add((event.generation, event.step, event.digest))
            case CheckpointAcknowledged():
                jobs[event.job].acknowledged.append(event)
            case RecipeDeclared():
                jobs[event.job].recipes[event.generation] = event
            case RunStarted():
                run = event
    ledger_was_read = run is not None or any(job.saved for job in jobs.values())
    for name, job in jobs.items():
        job.name, job.ledger_was_read = name, ledger_was_read
        if run is not None:
            job.control_interval = run.fleet.control_interval
            job.exact_times = run.kind == "simulated"
    return list(jobs.values())
