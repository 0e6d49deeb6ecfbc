"""Which of a job's workers share a process, a host and a machine."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from cotune.lab.scenario.model import ReplayJob, Scenario, ScenarioJob

Ranks = tuple[int, ...]


class Berth(NamedTuple):
    """What runs on one host."""

    pod: int
    processes: list[Ranks]


def berths(scenario: Scenario, job: ScenarioJob, per_process: int) -> list[Berth]:
    """A pod's workers share a host. A fault must strike one worker alone, so its target gets a
    process of its own, and a host too if it is to be cut off.
    """
    faults = [fault for fault in scenario.faults if fault.target.job == job.name]
    struck = {int(fault.target.which) for fault in faults}
    cut_off = {int(fault.target.which) for fault in faults if fault.do == "isolate"}
    hosts: dict[tuple[int, int | None], Berth] = {}
    for ranks in _processes(job, struck, per_process if isinstance(job, ReplayJob) else 1):
        pod, owner = job.pod_of(ranks[0]), ranks[0] if ranks[0] in cut_off else None
        hosts.setdefault((pod, owner), Berth(pod, [])).processes.append(ranks)
    return list(hosts.values())


def machine_for(turn: int, machines: int) -> int:
    """Where there are several, machine 0 runs the cluster and the links, and no worker."""
    return 0 if machines == 1 else 1 + turn % (machines - 1)


def _processes(job: ScenarioJob, alone: set[int], size: int) -> Iterator[Ranks]:
    def kind(rank: int) -> tuple[int, int | None]:
        return job.pod_of(rank), rank if rank in alone else None

    for _, neighbours in itertools.groupby(range(job.workers), kind):
        ranks = tuple(neighbours)
        yield from (ranks[first : first + size] for first in range(0, len(ranks), size))
