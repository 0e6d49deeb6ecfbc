"""How the real sender shares an emulated link with other jobs and other tenants.

Each job is one process with a gateway in each of two pods. It computes (sleeps), swaps its bytes
over real TCP, and starts again. There is no controller: grants are fixed, and ceilings are open.

    python benchmarks/sharing.py --jobs 40 --load 0.7 --tenant udp --json
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import argparse
import asyncio
import itertools
import json
import multiprocessing
import random
import statistics
import time
from math import inf
from typing import NamedTuple

import numpy as np

from cotune.codecs.spec import FP32
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Grant, Stamp
from cotune.core.tickets import Ticket
from cotune.lab.costs import WIRE_OVERHEAD, StandIn
from cotune.lab.replay.exchange import StandInExchange
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.shaping import LinkShape
from cotune.lab.testbed.tenants import Tenant
from cotune.transport import pacing

MIN_SHARE = 0.05
WARM_UP_S = 2.0
SAMPLE_S = 0.1


class Job(NamedTuple):
    index: int
    size: int
    compute_s: float
    grant: Grant


class Gateway:
    shapes = ((1,),)

    def __init__(self, ticket, rank, host, size):
        self.gradient, self.result = np.ones(1, np.float32), np.zeros(1, np.float32)
        self.trouble = asyncio.Event()
        self.exchange = StandInExchange(StandIn(size), ticket, rank, host, self, self)

    def on_message(self, peer, message):
        pass

    def on_outage(self, peer, round_trip_s):
        pass

    def on_quiet(self, peer):
        pass

    def on_break(self, peer):
        pass

    def on_link(self, peer):
        pass

    def on_trouble(self, stamp, peer, why):
        self.trouble.set()


def connect_pair(ticket, hosts, size):
    """Rank 0 listens on one host. This process moves to the other, from which rank 1 calls."""
    with hosts[0].namespace.entered():
        gateways = [Gateway(ticket, 0, hosts[0].address, size)]
    hosts[1].namespace.move_in()
    gateways.append(Gateway(ticket, 1, hosts[1].address, size))
    for gateway in gateways:
        gateway.exchange.join(1, Plan([0, 1], size), {0: gateways[0].exchange.address})
    return gateways


async def run_job(job, hosts, options, ends_at):
    """Returns when each transfer began and ended."""
    ticket = Ticket(
        job=f"job-{job.index}",
        key=b"benchmark",
        spine_buffer=options.stated or options.buffer,
        tenants_protected=options.protect,
    )
    exchanges = [gateway.exchange for gateway in connect_pair(ticket, hosts, job.size)]
    for exchange in exchanges:
        exchange.obey(job.grant)
    chance, transfers = random.Random(options.seed * 1000 + job.index), []
    await asyncio.sleep(1.0 + chance.random() * job.compute_s)
    for step in itertools.count(1):
        began = time.monotonic()
        attempts = [exchange.begin(Stamp(1, step, 0, 1), FP32) for exchange in exchanges]
        for attempt in attempts:
            attempt.ready(1)
        try:
            async with asyncio.timeout_at(ends_at):
                for attempt in attempts:
                    await attempt.finished()
        except TimeoutError:
            return [*transfers, (began, inf)]
        transfers.append((began, time.monotonic()))
        await asyncio.sleep(job.compute_s * chance.gauss(1, 0.05))


def make_jobs(options, capacity):
    """Sizes and compute times are log-uniform over `spread`."""
    chance = random.Random(options.seed)

    def around(middle):
        return middle * options.spread ** (chance.random() - 0.5)

    floor = MIN_SHARE * capacity / options.jobs
    priorities = itertools.cycle(options.priority)
    return [
        Job(
            index,
            int(around(options.kilobytes * 1000)),
            around(options.compute),
            Grant(capacity, floor, next(priorities)),
        )
        for index in range(options.jobs)
    ]


def watch_link(network, tenant, options, ends_at):
    """Rows of time, load, fleet bytes, tenants' bytes delivered and tenants' bytes wanted."""
    rows, began = [], time.monotonic()
    while (now := time.monotonic()) < ends_at:
        load = options.load[int((now - began) / options.hold) % len(options.load)]
        tenant.set_load(load)
        count = network.taps[0].read()["up"]
        fleet = count.total_bytes - count.tenant_bytes
        rows.append((time.monotonic(), load, fleet, count.tenant_bytes, tenant.wanted_bytes()))
        time.sleep(SAMPLE_S)
    return np.array([row for row in rows if row[0] > began + WARM_UP_S])


def summarise(jobs, transfers, rows, capacity):
    times, loads, fleet, delivered, wanted = rows.T
    grid = np.arange(times[0], times[-1], 0.0005)
    sending = np.zeros(len(grid), bool)
    for began, ended in itertools.chain(*transfers):
        sending[np.searchsorted(grid, began) : np.searchsorted(grid, ended)] = True
    free = capacity * np.maximum(1 - loads[np.searchsorted(times, grid, "right") - 1], MIN_SHARE)
    owed = np.minimum(np.diff(wanted), (1 - MIN_SHARE) * capacity * np.diff(times))
    second = np.ones(round(1 / SAMPLE_S))
    spans = [[end - start for start, end in its if times[0] < end < inf] for its in transfers]
    means = [statistics.fmean(its) if its else inf for its in spans]
    steps = [job.compute_s + mean for job, mean in zip(jobs, means, strict=True)]
    goodput = sum(job.size * len(its) for job, its in zip(jobs, spans, strict=True))
    available = (free * sending).sum() * 0.0005
    return {
        "geomean_step_s": statistics.geometric_mean(steps),
        "median_transfer_s": float(np.median(list(itertools.chain(*spans)))),
        "p99_transfer_s": float(np.quantile(list(itertools.chain(*spans)), 0.99)),
        "sending_share": float(sending.mean()),
        "free_capacity_used": (fleet[-1] - fleet[0]) / available,
        "wire_bytes_over_model": (fleet[-1] - fleet[0]) / goodput / WIRE_OVERHEAD,
        "tenants_kept": min(1.0, (np.diff(delivered).sum() + 1) / (owed.sum() + 1)),
        "tenants_kept_worst_1s": min(
            1.0,
            *(np.convolve(np.diff(delivered), second, "valid") + 1)
            / (np.convolve(owed, second, "valid") + 1),
        ),
        "mean_transfer_s_by_job": means,
    }


def measure(options):
    capacity = options.megabits * 1e6 / 8
    network = Network(2, LinkShape(capacity, options.buffer, options.protect))
    tenant = Tenant(network, options.tenant, [0, 1], flows=16)
    jobs = make_jobs(options, capacity)
    pacing.INSISTENCE = options.insistence
    hosts = [(network.add_host(0), network.add_host(1)) for _ in jobs]
    ends_at = time.monotonic() + WARM_UP_S + options.seconds
    fork = multiprocessing.get_context("fork")
    results = fork.SimpleQueue()

    def work(job):
        transfers = asyncio.run(run_job(job, hosts[job.index], options, ends_at))
        results.put((job.index, transfers, time.process_time()))

    for job in jobs:
        fork.Process(target=work, args=(job,), daemon=True).start()
    rows = watch_link(network, tenant, options, ends_at)
    _, transfers, cpu_s = zip(*sorted(results.get() for _ in jobs), strict=True)
    tenant.close()
    cores = sum(cpu_s) / (WARM_UP_S + options.seconds)
    return {**summarise(jobs, transfers, rows, capacity), "cores": cores}


def parse():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--megabits", type=float, default=100, help="the link's rate, in Mb/s")
    add("--buffer", type=float, default=0.01, help="its queue, in seconds")
    add("--stated", type=float, help="what the senders are told that it is; by default the truth")
    add("--protect", action="store_true", help="give other tenants strict priority")
    add("--tenant", choices=["udp", "tcp"], default="udp")
    add("--load", type=float, nargs="+", default=[0.7], help="several take turns")
    add("--hold", type=float, default=2.0, help="seconds for which each load lasts")
    add("--jobs", type=int, default=40)
    add("--kilobytes", type=float, default=100, help="a typical transfer")
    add("--compute", type=float, default=0.8, help="typical seconds between transfers")
    add("--spread", type=float, default=4.0, help="largest over smallest, of both")
    add("--priority", type=float, nargs="+", default=[1.0], help="given to the jobs in turn")
    add("--insistence", type=float, default=pacing.INSISTENCE, help="0 takes no turns")
    add("--seconds", type=float, default=15)
    add("--seed", type=int, default=1)
    add("--json", action="store_true")
    return parser.parse_args()


def main():
    options = parse()
    sandbox.enter()
    result = measure(options)
    if options.json:
        print(json.dumps(result))
    else:
        print(
            ", ".join(f"{key} {value:.3f}" for key, value in result.items() if np.isscalar(value))
        )


if __name__ == "__main__":
    main()
