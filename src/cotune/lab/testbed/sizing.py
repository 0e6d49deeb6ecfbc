"""Fits a scenario to a machine: the scale of its bytes, and how many workers share a process."""

import math
import os
from collections.abc import Iterator

import psutil
from msgspec import Struct

from cotune.core.configuration import FULL_BITS
from cotune.lab.scenario.model import ModelJob, ReplayJob, Scenario
from cotune.lab.testbed.shaping import FRAME_BYTES

# With fewer packets than these, TCP no longer behaves as it does at full size.
_LEAST_QUEUE_PACKETS = 64
_LEAST_TRANSFER_PACKETS = 10
# What a machine emulates while leaving most of its time to the workers.
_FASTEST_LINK = 250e6
_LINK_BYTES_PER_CORE = 60e6
_PROCESSES_PER_CORE = 400
_PROCESS_BYTES = 8.5e6
_MEMORY_SHARE = 0.75
# The children of one fork server share a lock in the kernel, so each fork is slower than the last.
_PROCESSES_PER_FORK_SERVER = 1000
_CPU_S_PER_STEP = 0.0025
_SERVICES_WEIGHT = 4
_WEIGHT_PER_NICENESS = 1.25
_NICEST = 19


class Machine(Struct, frozen=True):
    cores: int
    free_memory: int

    @classmethod
    def here(cls) -> "Machine":
        return cls(len(os.sched_getaffinity(0)), psutil.virtual_memory().available)


class Fit(Struct, frozen=True):
    scale: float
    workers_per_process: int
    fork_servers: int
    worker_niceness: int
    # What a reader of the results must know.
    notes: list[str]


def fit(
    scenario: Scenario,
    machine: Machine,
    machines: int = 1,
    scale: float | None = None,
    workers_per_process: int | None = None,
) -> Fit:
    """Chooses what is not given, for `machines` like `machine`."""
    scale = scale or _choose_scale(scenario, machine)
    sharing = max(machines - 1, 1)
    workers = sum(job.workers for job in scenario.jobs) / sharing
    per_process = workers_per_process or math.ceil(workers / _room_for_processes(machine))
    notes = [*_distortions(scenario, scale), *_simplifications(scenario, per_process)]
    if machines > 1:
        notes.append(f"Workers ran on {machines - 1} machines; the cluster and links on one more.")
    servers = math.ceil(workers / per_process / _PROCESSES_PER_FORK_SERVER)
    return Fit(scale, per_process, servers, _niceness(scenario, machine.cores * sharing), notes)


def _niceness(scenario: Scenario, cores: int) -> int:
    """The more that workers overfill the cores, the more they give way to the services, which
    really have their own. Where there is room, nice workers would only straggle.
    """
    replayed = (job for job in scenario.jobs if isinstance(job, ReplayJob))
    overfill = sum(job.workers * _CPU_S_PER_STEP / job.compute for job in replayed) / cores
    steps = math.log(max(overfill * _SERVICES_WEIGHT, 1), _WEIGHT_PER_NICENESS)
    return min(round(steps), _NICEST)


def _choose_scale(scenario: Scenario, machine: Machine) -> float:
    """The largest round scale that distorts nothing, unless the machine needs a larger one."""
    network = scenario.network
    affordable = min(_FASTEST_LINK, machine.cores * _LINK_BYTES_PER_CORE / network.pods)
    needed = network.spine / affordable
    faithful = 1.0 if _trains_a_model(scenario) else min(_largest_scales(scenario).values())
    scales = [digit * 10.0**power for power in range(12) for digit in (1, 2, 3, 5)]
    return max(
        max((scale for scale in scales if scale <= faithful), default=1.0),
        min(scale for scale in scales if scale >= needed),
    )


def _distortions(scenario: Scenario, scale: float) -> list[str]:
    notes = [
        f"At a scale of {scale:g}, {problem}, which distorts TCP; "
        f"a scale of {largest:.3g} or less does not."
        for problem, largest in _largest_scales(scenario).items()
        if scale > max(largest, 1)
    ]
    if scale != 1 and _trains_a_model(scenario):
        notes.append(f"Real models are not scaled, so to them links are {scale:g} times slower.")
    return notes


def _simplifications(scenario: Scenario, per_process: int) -> Iterator[str]:
    if any(isinstance(job, ReplayJob) for job in scenario.jobs):
        yield (
            "Replay workers send their bytes over the spine, and wait out the computed time of "
            "compute, codecs and transfers inside a pod."
        )
        if per_process > 1:
            yield f"Each replay process hosts up to {per_process} workers."


def _room_for_processes(machine: Machine) -> float:
    by_memory = machine.free_memory * _MEMORY_SHARE / _PROCESS_BYTES
    return min(machine.cores * _PROCESSES_PER_CORE, by_memory)


def _trains_a_model(scenario: Scenario) -> bool:
    return any(isinstance(job, ModelJob) for job in scenario.jobs)


def _largest_scales(scenario: Scenario) -> dict[str, float]:
    queue_bytes = scenario.network.spine * scenario.network.buffer
    transfers = [
        job.stand_in.gradient_bytes * min(setting.bits for setting in job.offered) / FULL_BITS
        for job in scenario.jobs
        if isinstance(job, ReplayJob) and len(job.pod_sizes) > 1
    ]
    return {
        f"a link's queue holds under {_LEAST_QUEUE_PACKETS} packets": queue_bytes
        / (_LEAST_QUEUE_PACKETS * FRAME_BYTES),
        f"the smallest transfer is under {_LEAST_TRANSFER_PACKETS} packets": min(
            transfers, default=math.inf
        )
        / (_LEAST_TRANSFER_PACKETS * FRAME_BYTES),
    }
