"""Live training under faults, on a full spine. It prints one JSON object.

Each case is a job of its own, on eight machines in four pods, and all run at the same time.

    python benchmarks/faults.py                               # every case
    python benchmarks/faults.py silent cut --each 1
    python benchmarks/faults.py calm --load 1.1 --buffer 1    # what a flood costs

`to_next_step_s` is from a fault to the end of the survivors' next step: the count, median and
worst. `pace` is over that of the case `absent`, whose machine is simply gone. `minutely` is the
time for a step over that of `calm`; both take the same batches, so this is the ratio of their times
to a loss. It exits 1 if a job broke a promise.
"""

import argparse
import asyncio
import contextlib
import json
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from math import inf
from pathlib import Path
from random import Random
from statistics import median

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.faults_job import MACHINES, PODS, Trainee
from cotune.cluster.admin import issue_ticket, wait_until_ready
from cotune.cluster.folder import create_cluster
from cotune.cluster.programs import best_etcd_series, ensure_programs
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.history.check import check
from cotune.history.files import read_history
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.processes import start_module
from cotune.lab.testbed.shaping import LinkShape
from cotune.lab.testbed.tenants import Tenant

MINUTE_S, AWAY_S, SLOWNESS = 60, 20, 10
# A slow machine's processes run for a part of each such period, as under a processor quota.
PERIOD_S = 0.1
START_LOAD = 0.7


@contextlib.contextmanager
def killed(job: Trainee, machine: int) -> Iterator[list[int]]:
    job.signal(machine, signal.SIGKILL)
    yield [machine]


@contextlib.contextmanager
def paused(job: Trainee, machine: int) -> Iterator[list[int]]:
    job.signal(machine, signal.SIGSTOP)
    yield [machine]


@contextlib.contextmanager
def silent(job: Trainee, machine: int, whole_pod: bool = False) -> Iterator[list[int]]:
    machines = job.pod_of(machine) if whole_pod else [machine]
    sides = [(job.hosts[each], side) for each in machines for side in ("to", "from")]
    for side in sides:
        job.network.cut(*side)
    yield machines
    for side in sides:
        job.network.mend(*side)


@contextlib.contextmanager
def cut(job: Trainee, machine: int) -> Iterator[list[int]]:
    """What its pod sends to the next is lost."""
    sources, targets = job.pod_of(machine), job.pod_of((machine + MACHINES // PODS) % MACHINES)
    pairs = [(job.hosts[a].address, job.hosts[b].address) for a in sources for b in targets]
    job.network.spine.ip(*(f"rule add from {a} to {b} blackhole" for a, b in pairs))
    yield sources + targets
    job.network.spine.ip(*(f"rule del from {a} to {b} blackhole" for a, b in pairs))


async def repeat(fault, job: Trainee, draw: Random, with_lead: bool = False) -> None:
    """Whoever was left out is replaced each time, so that none is on probation."""
    while True:
        await asyncio.sleep(2 + draw.random())
        lead = job.leading_machine()
        machine = lead if with_lead else draw.choice([*{*range(MACHINES)} - {lead}])
        job.struck_at = began = time.time()
        with fault(job, machine) as struck:
            job.waits.append((stepped_at := await job.next_step(began)) - began)
            job.struck_at = inf
            await asyncio.sleep(1)
            lost = set(struck) - job.machines_training(stepped_at)
            for each in lost:
                job.signal(each, signal.SIGKILL)
        for each in lost:
            await job.start(each)
        await job.until_whole()


async def flap(job: Trainee, draw: Random, down_s: float, up_s: float) -> None:
    machine = draw.randrange(1, MACHINES)
    while True:
        with silent(job, machine):
            await asyncio.sleep(down_s)
        await asyncio.sleep(up_s)


async def slow(job: Trainee, draw: Random) -> None:
    job.slow_down(machine := draw.randrange(1, MACHINES), SLOWNESS)
    while True:
        job.signal(machine, signal.SIGSTOP)
        await asyncio.sleep(PERIOD_S * (1 - 1 / SLOWNESS))
        job.signal(machine, signal.SIGCONT)
        await asyncio.sleep(PERIOD_S / SLOWNESS)


async def minutely(job: Trainee, draw: Random) -> None:
    while True:
        await asyncio.sleep((MINUTE_S - AWAY_S) / 2)
        job.processes[rank := draw.randrange(job.workers)].kill()
        await asyncio.sleep(AWAY_S)
        await job.start_rank(rank)
        await asyncio.sleep((MINUTE_S - AWAY_S) / 2)


async def calm(job: Trainee, draw: Random) -> None:
    pass


CASES = {
    "killed": partial(repeat, killed),
    "killed-lead": partial(repeat, killed, with_lead=True),
    "silent": partial(repeat, silent),
    "silent-lead": partial(repeat, silent, with_lead=True),
    "silent-pod": partial(repeat, partial(silent, whole_pod=True)),
    "cut": partial(repeat, cut),
    "paused": partial(repeat, paused),
    "paused-lead": partial(repeat, paused, with_lead=True),
    "flapping": partial(flap, down_s=12, up_s=2),
    "flapping-fast": partial(flap, down_s=2, up_s=1),
    "slow": slow,
    "minutely": minutely,
    "absent": calm,
    "calm": calm,
}
PACED = "flapping", "flapping-fast", "slow"


async def start_cluster(network: Network, folder: Path):
    hosts = {kind: [network.add_host() for _ in range(3)] for kind in ("controller", "store")}
    addresses = {f"{kind}s": [host.address for host in its] for kind, its in hosts.items()}
    links = (LinkSpec(pod, network.shape.capacity, monitored=False) for pod in range(PODS))
    fleet, buffer = FleetSpec(tuple(links)), network.shape.buffer_s
    cluster = create_cluster(folder, fleet, buffer=buffer, own_network=True, **addresses)
    for node in cluster.nodes:
        log = folder / f"{node.kind}-{node.number}.log"
        start_module(hosts[node.kind][node.number], cluster.command(node)[2:], log)
    await wait_until_ready(cluster, 3 * MINUTE_S)
    return cluster


async def measure(options: argparse.Namespace, folder: Path) -> dict:
    network = Network(PODS, LinkShape(options.megabits * 1e6 / 8, options.buffer, options.protect))
    tenant = Tenant(network, "udp", range(PODS))
    cluster = await start_cluster(network, folder / "cluster")
    jobs = {}
    for name in options.cases or CASES:
        ticket = await issue_ticket(cluster, name)
        jobs[name] = Trainee(network, folder / name, ticket, options.each, options.width)
    tenant.set_load(min(options.load, START_LOAD))
    for job in jobs.values():
        for machine in range(MACHINES):
            await job.start(machine)
    await asyncio.gather(*(job.until_whole() for job in jobs.values()))
    if absent := jobs.get("absent"):
        absent.signal(MACHINES - 1, signal.SIGKILL)
        await absent.next_step(time.time())
    tenant.set_load(options.load)
    began = time.time()
    async with asyncio.TaskGroup() as group:
        draws = {name: Random(f"{name} {options.seed}") for name in jobs}
        faults = [group.create_task(CASES[name](job, draws[name])) for name, job in jobs.items()]
        await asyncio.sleep(options.seconds)
        for task in faults:
            task.cancel()
    for job in jobs.values():
        for process in job.processes.values():
            process.kill()
    tenant.close()
    return summary(jobs, began, began + options.seconds)


def summary(jobs: dict[str, Trainee], began: float, ended: float) -> dict:
    def spread(job: Trainee) -> list[float]:
        """A fault that the end cut short counts, if it had lasted longer than all others."""
        last = ended - job.struck_at
        waits = job.waits + [last] * (last > max(job.waits, default=0))
        return [len(waits), round(median(waits), 1), round(max(waits), 1)] if waits else []

    steps = {name: job.step_at(ended) - job.step_at(began) for name, job in jobs.items()}
    figures = {"to_next_step_s": {name: its for name in jobs if (its := spread(jobs[name]))}}
    if steps.get("absent"):
        figures["pace"] = {it: round(steps[it] / steps["absent"], 2) for it in PACED if it in jobs}
    if "calm" in jobs:
        figures["calm"] = {"steps": steps["calm"], "dropped": jobs["calm"].drops()}
        if steps.get("minutely"):
            figures["minutely"] = round(steps["calm"] / steps["minutely"], 3)
    histories = (read_history(job.folder / "history") for job in jobs.values())
    return figures | {"violations": [str(it) for its in histories for it in check(its).violations]}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    add("--seconds", type=float, default=120)
    add("--each", type=int, default=2, help="workers on a machine")
    add("--width", type=int, default=64, help="of the model's hidden layer")
    add("--megabits", type=float, default=100, help="of each pod's link")
    add("--load", type=float, default=0.95, help="the tenants' share of it")
    add("--buffer", type=float, default=0.02, help="its queue, in seconds")
    add("--protect", action="store_true", help="the tenants' packets go first")
    add("--seed", type=int, default=1)
    add("--out", type=Path, help="a new folder in which to keep the logs")
    options = parser.parse_args()
    if unknown := set(options.cases) - CASES.keys():
        parser.error(f"there is no case {min(unknown)}")
    asyncio.run(ensure_programs(best_etcd_series()))
    sandbox.enter()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        figures = asyncio.run(measure(options, options.out or Path(folder)))
    print(json.dumps(figures, separators=(",", ":")), flush=True)
    sys.exit(bool(figures["violations"]))


if __name__ == "__main__":
    main()
