"""The time of one all-reduce: cotune's exchange beside gloo, one process for each worker.

    python benchmarks/allreduce.py --workers 4 --megabytes 1 16 128 --json
    python benchmarks/allreduce.py --link 100 --load 0.9 --protect --bits 32 1 0.125

A time runs from when all workers start to when the last holds the result, codec included. Every
result is checked: against the plain sum at 32 bits, and for equal bits on all workers at any.
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import argparse
import asyncio
import itertools
import json
import multiprocessing
import resource
import statistics
import tempfile
import time
from math import inf

import numpy as np
from xxhash import xxh3_64_intdigest

from cotune.codecs.ladder import spec_of
from cotune.collective import TreeExchange
from cotune.collective.core.plan import Plan, spine_bytes
from cotune.core.configuration import Grant, Setting, Stamp
from cotune.core.tickets import Ticket
from cotune.lab.costs import WIRE_OVERHEAD
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.shaping import LinkShape
from cotune.lab.testbed.tenants import Tenant
from cotune.transport.segments import shared_zeros

FORK = multiprocessing.get_context("fork")
WARM_UPS = 2
PATTERN_VALUES = 1_000_003


def shapes_of(megabytes):
    """Square matrices with their biases, wider in a larger model."""
    values = int(megabytes * 1e6 / 4)
    width = int(min(2048, max(64, 2 ** int(np.log2(values / 24) / 2))))
    layers, rest = divmod(values, width * width + width)
    return ((width, width), (width,)) * layers + ((rest // width, width), (rest % width,))


def gradient_of(scale, values, zeros):
    """Whole numbers, so the sum is exact in any order."""
    pattern = np.random.default_rng(0).integers(-99, 99, min(values, PATTERN_VALUES))
    pattern[pattern == 0] = 0 if zeros else 99
    return np.resize(pattern.astype(np.float32) * scale, values)


class Worker:
    def __init__(self, rank, shapes, zeros):
        self.rank, self.shapes = rank, shapes
        self.gradient = shared_zeros(sum(int(np.prod(shape)) for shape in shapes))
        self.gradient[:] = gradient_of(rank + 1, len(self.gradient), zeros)
        self.result = np.ones_like(self.gradient)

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
        raise RuntimeError(why)


async def run_cotune(worker, case):
    ticket = Ticket(job="job", key=b"benchmark", tenants_protected=case.options.protect)
    exchange = TreeExchange(ticket, worker.rank, case.host(worker.rank), worker, worker)
    case.addresses[worker.rank] = exchange.address
    case.barrier.wait()
    machines = [rank // case.options.machine_size for rank in range(len(case.pod_of))]
    plan = Plan(case.pod_of, worker.gradient.nbytes, machine_of=machines)
    exchange.join(1, plan, dict(case.addresses))
    exchange.obey(Grant(inf, 0))
    for step in range(1, case.rounds + 1):
        await asyncio.to_thread(case.barrier.wait)
        began, used = time.monotonic(), time.process_time()
        attempt = exchange.begin(Stamp(1, step, 0, 1), spec_of(Setting(case.bits, 1)))
        attempt.ready(len(worker.shapes))
        report = await attempt.finished()
        ended = time.monotonic()
        await asyncio.to_thread(case.barrier.wait)
        committing = time.monotonic()
        exchange.commit()
        yield (
            began,
            ended,
            report.codec_s + time.monotonic() - committing,
            time.process_time() - used,
        )
    await asyncio.to_thread(case.barrier.wait)
    exchange.close()


async def run_gloo(worker, case):
    import torch
    from torch.distributed import FileStore, ProcessGroupGloo

    torch.set_num_threads(1)
    options = ProcessGroupGloo._Options()
    options._devices = [ProcessGroupGloo.create_device(hostname=case.host(worker.rank))]
    workers = len(case.pod_of)
    group = ProcessGroupGloo(FileStore(case.store, workers), worker.rank, workers, options)
    for _ in range(case.rounds):
        worker.result[:] = worker.gradient
        case.barrier.wait()
        began, used = time.monotonic(), time.process_time()
        group.allreduce([torch.from_numpy(worker.result)]).wait()
        yield began, time.monotonic(), 0.0, time.process_time() - used
        case.barrier.wait()


class Case:
    """One size at one precision; `bits` is None for gloo."""

    def __init__(self, options, hosts, workers, megabytes, bits):
        self.options, self.hosts, self.bits = options, hosts, bits
        self.shapes, self.rounds = shapes_of(megabytes), WARM_UPS + options.rounds
        self.pod_of = [rank * options.pods // workers for rank in range(workers)]
        self.barrier = FORK.Barrier(workers)

    def host(self, rank):
        return self.hosts[self.pod_of[rank]].address if self.hosts else "127.0.0.1"

    def run(self):
        with FORK.Manager() as manager, tempfile.TemporaryDirectory() as folder:
            self.addresses, self.store, done = manager.dict(), f"{folder}/store", FORK.SimpleQueue()
            ranks = range(len(self.pod_of))
            processes = [FORK.Process(target=self._work, args=(rank, done)) for rank in ranks]
            for process in processes:
                process.start()
            rounds, digests, peaks = zip(*(done.get() for _ in ranks), strict=True)
            for process in processes:
                process.join()
        if len(set(digests)) != 1 or None in digests:
            raise SystemExit("the workers' results are wrong or differ")
        began, ended, codec_s, cpu_s = np.array(rounds)[:, WARM_UPS:].transpose(2, 0, 1)
        seconds = ended.max(axis=0) - began.min(axis=0)
        return {
            "median_s": statistics.median(seconds),
            "p99_s": np.quantile(seconds, 0.99),
            "codec_s": statistics.median(codec_s.max(axis=0)),
            "cpu_s": statistics.median(cpu_s.mean(axis=0)),
            "peak_mb": max(peaks) / 1000,
        }

    def _work(self, rank, done):
        async def rounds():
            return [each async for each in (run_cotune if self.bits else run_gloo)(worker, self)]

        if self.hosts:
            self.hosts[self.pod_of[rank]].namespace.move_in()
        worker = Worker(rank, self.shapes, self.options.zeros)
        timings = asyncio.run(rounds())
        peak_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        digest = xxh3_64_intdigest(worker.result)
        if self.bits in (None, 32):
            worker.gradient *= sum(range(len(self.pod_of) + 1)) / np.float64(rank + 1)
            digest = digest if np.allclose(worker.result, worker.gradient, 1e-6) else None
        done.put((timings, digest, peak_kb))


def emulate(options):
    network = Network(options.pods, LinkShape(options.link * 1e6 / 8, 0.01, options.protect))
    tenant = Tenant(network, "udp", range(options.pods))
    tenant.set_load(options.load)
    return [network.add_host(pod) for pod in range(options.pods)], tenant


def measure(options):
    hosts, tenant = emulate(options) if options.link else (None, None)
    rungs = [*options.bits, None] if options.gloo else options.bits
    for workers, megabytes, bits in itertools.product(options.workers, options.megabytes, rungs):
        case = Case(options, hosts, workers, megabytes, bits)
        row = {"workers": workers, "megabytes": megabytes, "bits": bits or "gloo", **case.run()}
        if options.link:
            sent = spine_bytes(megabytes * 1e6, bits or 32, options.pods)
            free = options.link * 1e6 / 8 * (1 - options.load)
            row |= {"spine_kb": sent / 1000, "link_limit_s": sent * WIRE_OVERHEAD / free}
        yield row
    if tenant:
        tenant.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--workers", type=int, nargs="+", default=[4])
    add("--pods", type=int, default=2)
    add("--machine-size", type=int, default=1, help="workers that share memory")
    add("--megabytes", type=float, nargs="+", default=[1, 16, 128])
    add("--bits", type=float, nargs="+", default=[32.0])
    add("--gloo", action=argparse.BooleanOptionalAction, default=True)
    add("--link", type=float, help="emulate a spine of this many Mb/s; by default, loopback")
    add("--load", type=float, default=0.0, help="other tenants' share of it")
    add("--protect", action="store_true", help="give other tenants strict priority")
    add("--zeros", action="store_true", help="scatter zeros over 0.5%% of the gradient")
    add("--rounds", type=int, default=15)
    add("--json", action="store_true")
    options = parser.parse_args()
    if options.link:
        sandbox.enter()
    if options.json:
        print(json.dumps({"rows": list(measure(options))}))
        return
    for row in measure(options):
        cells = (f"{k} {v:.4g}" if isinstance(v, float) else f"{k} {v}" for k, v in row.items())
        print(", ".join(cells), flush=True)


if __name__ == "__main__":
    main()
