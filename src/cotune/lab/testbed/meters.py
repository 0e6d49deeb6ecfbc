"""Plays the scenario's background loads, and writes the kernel's byte counts to the history."""

import asyncio
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence

import psutil

from cotune.history.events import Event, LinkCounted, SpineCounted
from cotune.lab.scenario.loads import Background
from cotune.lab.testbed.network import DIRECTIONS, Direction, Host, Network
from cotune.lab.testbed.stage import Stage
from cotune.lab.testbed.tenants import Tenant

_COUNTS_PER_INTERVAL = 4
# A count that took longer to read has no honest time, and is left out.
_LONGEST_READ_S = 0.02
_LOAD_TOLERANCE = 0.02
_SHORTEST_VERIFIED_S = 10.0
_SATURATED_PERCENT = 90
_SATURATED_SHARE_TO_NOTE = 0.1


class Backgrounds:
    def __init__(self, stage: Stage, network: Network) -> None:
        self._stage = stage
        self._network = network
        self._tenants = [
            Tenant(network, background.transport, background.pods, background.flows)
            for background in stage.scenario.backgrounds
        ]
        self._dropped = False

    async def run(self) -> None:
        played = map(self._play, self._stage.scenario.backgrounds, self._tenants)
        await asyncio.gather(self._count(), *played)

    def verify(self) -> None:
        """Note any generator whose load, as the kernel counted it, was not the scenario's."""
        least = _SHORTEST_VERIFIED_S * _LOAD_TOLERANCE * self._network.shape.capacity
        for number, tenant in enumerate(self._tenants):
            wanted = tenant.wanted_bytes()
            sent = [count for way in DIRECTIONS for count in tenant.sent_bytes(way).values()]
            # TCP that met a full queue sends less by design.
            yielded = tenant.transport == "tcp" and self._dropped
            error = max(sent, key=lambda count: abs(count - wanted)) - wanted
            if abs(error) > max(_LOAD_TOLERANCE * wanted, least) and not (yielded and error < 0):
                self._stage.note(f"Background {number} missed its load by {error / wanted:+.1%}.")

    def close(self) -> None:
        for tenant in self._tenants:
            tenant.close()

    async def _play(self, background: Background, tenant: Tenant) -> None:
        for at, load in background.changes():
            await self._stage.until(at)
            tenant.set_load(load)

    async def _count(self) -> None:
        while True:
            self._stage.history.write_all(_if_read_quickly(self._link_counts))
            await asyncio.sleep(self._stage.scenario.control_interval / _COUNTS_PER_INTERVAL)

    def _link_counts(self) -> Iterator[LinkCounted]:
        for pod, tap in enumerate(self._network.taps):
            tenants = [tenant for tenant in self._tenants if pod in tenant.pods]
            for direction, count in tap.read().items():
                self._dropped |= count.dropped_packets > 0
                offered = sum(_offered(tenant, pod, direction) for tenant in tenants)
                load = sum(tenant.load for tenant in tenants)
                yield LinkCounted(
                    time.time(),
                    pod,
                    direction,
                    count.fleet_bytes,
                    offered,
                    count.tenant_bytes,
                    load,
                )


def _offered(tenant: Tenant, pod: int, direction: Direction) -> float:
    """TCP holds back what the link would not carry, so its own count says too little."""
    return tenant.wanted_bytes() if tenant.transport == "tcp" else tenant.sent_bytes(direction)[pod]


async def count_job(stage: Stage, job: str, hosts: Mapping[int, Sequence[Host]]) -> None:
    """`hosts` holds the job's hosts in each pod."""

    def counts() -> Iterator[SpineCounted]:
        for pod, in_pod in hosts.items():
            sent = sum(host.spine_bytes() for host in in_pod)
            yield SpineCounted(time.time(), job, pod, sent)

    while True:
        stage.history.write_all(_if_read_quickly(counts))
        await asyncio.sleep(stage.scenario.control_interval / _COUNTS_PER_INTERVAL)


def _if_read_quickly(read: Callable[[], Iterator[Event]]) -> list[Event]:
    started = time.monotonic()
    events = list(read())
    return events if time.monotonic() - started <= _LONGEST_READ_S else []


async def watch_processors(stage: Stage) -> None:
    """When cancelled, notes whether the machine was too small for the run's times to be true."""
    cores = os.sched_getaffinity(0)
    samples = saturated = 0
    try:
        while True:
            await asyncio.sleep(1)
            busy = [
                use for core, use in enumerate(psutil.cpu_percent(percpu=True)) if core in cores
            ]
            samples += 1
            saturated += sum(busy) > _SATURATED_PERCENT * len(busy)
    finally:
        if saturated > _SATURATED_SHARE_TO_NOTE * samples:
            stage.note(
                f"The {len(cores)} cores of machine {stage.network.machine} were full for "
                f"{saturated / samples:.0%} of the run, so times are longer than a cluster's."
            )
