"""Fits a scenario to a machine: the scale of its bytes, and how many workers share a process."""

import math
import os

import psutil
from msgspec import Struct

from cotune.core.configuration import FULL_BITS
from cotune.scenario.model import ModelJob, ReplayJob, Scenario
from cotune.testbed.shaping import FRAME_BYTES

# With fewer packets than these, TCP no longer behaves as it does at full size.
_LEAST_QUEUE_PACKETS = 64
_LEAST_TRANSFER_PACKETS = 10
# What a machine emulates while leaving most of its time to the workers.
_FASTEST_LINK = 250e6
_LINK_BYTES_PER_CORE = 60e6
_PROCESSES_PER_CORE = 400
_PROCESS_BYTES = 8e6
_MEMORY_SHARE = 0.75


class Machine(Struct, frozen=True):
    cores: int
    free_memory: int

    @classmethod
    def here(cls) -> "Machine":
        return cls(len(os.sched_getaffinity(0)), psutil.virtual_memory().available)


def choose_scale(scenario: Scenario, machine: Machine) -> float:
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


def distortions(scenario: Scenario, scale: float) -> list[str]:
    """What a reader of the results must know about running at `scale`."""
    notes = [
        f"At a scale of {scale:g}, {problem}, which distorts TCP; "
        f"a scale of {largest:.3g} or less does not."
        for problem, largest in _largest_scales(scenario).items()
        if scale > max(largest, 1)
    ]
    if scale != 1 and _trains_a_model(scenario):
        notes.append(f"Real models are not scaled, so to them links are {scale:g} times slower.")
    return notes


def workers_per_process(scenario: Scenario, machine: Machine) -> int:
    room = min(
        machine.cores * _PROCESSES_PER_CORE, machine.free_memory * _MEMORY_SHARE / _PROCESS_BYTES
    )
    return math.ceil(sum(job.workers for job in scenario.jobs) / room)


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
