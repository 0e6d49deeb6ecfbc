"""The cost model beside the real exchange, at every rung and streaming, with a process a worker.

    python benchmarks/costs.py --json
    python benchmarks/costs.py --probe --workers 2

Small probes measure the hardware first, and the model is given nothing else. `worst_ratio` is the
largest of real over modelled and modelled over real. A streamed step is timed from its
update until each worker has landed all of it; its sum inside a pod is a rung's, with `--pods 1`.
The defaults need 20 GB of memory.
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import argparse
import asyncio
import contextlib
import itertools
import json
import mmap
import multiprocessing
import os
import time
from math import inf, prod
from statistics import geometric_mean, median

import numpy as np
from costs_probes import Probes, Quiet, as_table, typical
from msgspec.structs import asdict, replace
from xxhash import xxh3_64_intdigest

from cotune.codecs.ladder import RUNGS, spec_of
from cotune.codecs.streaming import Piece, Stream
from cotune.collective import TreeExchange, cores
from cotune.collective.core.plan import Plan
from cotune.collective.memory import Scratch
from cotune.core.configuration import LANDINGS, Grant, Setting, Stamp
from cotune.core.labels import Kind
from cotune.core.tickets import Ticket
from cotune.lab.costs import StandIn, round_cost, stream_cost
from cotune.lab.hardware import transformer
from cotune.torch.tensors import hashes
from cotune.transport.segments import shared_zeros, use_huge_pages
from cotune.worker.core.crossing import Parcel
from cotune.worker.parcels import Parcels

# With any, a late piece is aimed, which is the most work.
NOISE_SHARE = 0.5
FORK = multiprocessing.get_context("fork")


def shapes_of(size):
    """Matrices, each with its bias, until there are about so many bytes."""
    shapes = []
    for matrix in itertools.cycle(transformer(size)):
        if 4 * (sum(map(prod, shapes)) + prod(matrix) / 2) > size:
            return tuple(shapes)
        shapes += [matrix, matrix[:1]]


class Worker(Quiet):
    def __init__(self, rank, trial):
        self.rank, self.trial = rank, trial
        self.shapes, self.gathers = trial.shapes, trial.machine_size == 1
        self.values = shared_zeros(sum(map(prod, trial.shapes)))
        use_huge_pages(self.values)
        self.draw()

    def draw(self, halved=False):
        """As in a job, the workers of a machine have one sum, and halve all below 32 bits."""
        values = self.gradient = self.values
        np.random.default_rng(self.rank).standard_normal(dtype=np.float32, out=values)
        values[values == 0] = 1e-3  # A dense gradient has no zeros.
        self.result = self.trial.sums[self.rank // self.trial.machine_size]
        if halved:
            self.gradient, self.result = (
                each.view(np.uint16)[: len(values)] for each in (values, self.result)
            )
            self.gradient[:] = values.view(np.uint16)[1::2].copy()

    async def meet(self):
        """Returns when the last worker came."""
        trial = self.trial
        trial.came[self.rank] = time.monotonic()
        await asyncio.to_thread(trial.barrier.wait)
        last = max(trial.came)
        await asyncio.to_thread(trial.barrier.wait)
        return last

    async def probe(self, times):
        """Workers time alike, from when the last of them came, so all get the same figures."""
        found = [await self.probes.hardware(self.trial.cores) for _ in range(times)]
        return [replace(each, workers_per_machine=self.trial.machine_size) for each in found]

    async def run(self):
        """A shared machine's speed drifts, so each rung is judged by the probes next to it."""
        trial, options = self.trial, self.trial.options
        cores.use(max(1, int(trial.cores)))
        self.probes = Probes(self.rank, self.meet, trial.addresses, trial.busy)
        await self.probes.connect()
        probed = (await self.probe(10 if options.probe else 3))[1:]
        sizes = tuple(sorted(map(trial.pod_of.count, range(options.pods))))
        rows = []
        for bits in [] if options.probe else [*options.bits] * trial.turns:
            if (halved := bits < 32 and not self.gathers) != (self.gradient is not self.values):
                self.draw(halved)
            real_s = await self.time_rounds(spec_of(Setting(bits, 1)))
            probed += await self.probe(1)
            stand_in = StandIn(self.values.nbytes, typical(probed[-3:]))
            model_s = round_cost(stand_in, bits, sizes).least_s
            row = {"bits": bits, "real_s": real_s, "model_s": model_s}
            rows.append(row | {"real_over_model": real_s / model_s})
        self.draw()
        self.result = Scratch(len(self.values)).values
        for bits in [] if options.probe else [*options.streamed] * trial.turns:
            parts = Setting(bits, 1, landing=options.landing).parts()
            real_s = await self.time_streaming(*parts)
            probed += await self.probe(1)
            unshared = replace(typical(probed[-3:]), workers_per_machine=1)
            cost = stream_cost(StandIn(self.values.nbytes, unshared), *parts, sizes)
            model_s = cost.coding_s + cost.least_s + cost.landing_s
            row = {"bits": bits, "streams": True, "real_s": real_s, "model_s": model_s}
            rows.append(row | {"real_over_model": real_s / model_s})
        rows.sort(key=lambda row: ("streams" in row, -row["bits"], row["real_over_model"]))
        return typical(probed), rows[trial.turns // 2 :: trial.turns]

    def on_parcel(self, stamp, label, payload):
        self.parcels.add(Parcel(stamp, label, payload))

    def on_link(self, peer):
        self.parcels.relink(peer)

    @contextlib.asynccontextmanager
    async def joined(self):
        """All must end with the same `result`."""
        trial, ticket = self.trial, Ticket(job="job", key=b"benchmark")
        machines = [rank // trial.machine_size for rank in range(len(trial.pod_of))]
        self.plan = Plan(trial.pod_of, self.values.nbytes, machine_of=machines)
        exchange = TreeExchange(ticket, self.rank, "127.0.0.1", self, self)
        self.parcels = Parcels(exchange, self.plan, self.rank, 1)
        trial.addresses[self.rank] = exchange.address
        await self.meet()
        exchange.join(1, self.plan, dict(trial.addresses))
        exchange.obey(Grant(inf, 0))
        yield exchange
        await self.meet()
        trial.digests[self.rank] = xxh3_64_intdigest(self.result)
        await self.meet()
        exchange.close()
        if len(set(trial.digests)) > 1:
            raise RuntimeError("the workers' results differ")

    async def time_rounds(self, spec):
        # A rung with feedback makes one of its two buffers in each of its first rounds.
        warm_ups, seconds = 1 + spec.feedback, []
        async with self.joined() as exchange:
            for step in range(1, 1 + warm_ups + self.trial.rounds):
                began = await self.meet()
                attempt = exchange.begin(Stamp(1, step, 0, 1), spec)
                attempt.ready(len(self.shapes))
                await attempt.finished()
                seconds.append(await self.meet() - began)
                exchange.commit()
        return median(seconds[warm_ups:])

    async def time_streaming(self, *bits):
        """`result` is the agreed weights. Late pieces arrive between steps, as beside compute."""
        own, seconds, late = np.zeros_like(self.result), [], []
        self.result[:] = 0
        cuts = np.cumsum([*map(prod, self.shapes)])[:-1]
        weights = (np.split(each, cuts) for each in (own, self.result))
        stream = Stream(*weights, self.trial.pod_of[self.rank], self.shapes)
        async with self.joined():
            # The first step has no late pieces to land.
            for step in range(1, 2 + self.trial.rounds):
                own -= self.gradient
                stamp, began = Stamp(1, step, 0, 1), await self.meet()
                await self.streamed_step(stream, own, stamp, bits, late)
                seconds.append(await self.meet() - began)
                late = await self.pieces(stamp, Kind.LATE, self.plan.pods if bits[1] else ())
                self.parcels.move_to(step + 1)
        return median(seconds[1:])

    async def streamed_step(self, stream, own, stamp, bits, late):
        plan, number = self.plan, self.trial.pod_of[self.rank]
        pod, shares = plan.pods[number], dict.fromkeys(plan.pods, 1 / len(plan.pods))
        shards = [shard for shard in range(plan.shards) if pod.owner(shard) == self.rank]

        def code(shard):
            return stream.code(shard, self.gradient, *bits, stamp.step, NOISE_SHARE)

        def land(due, leaving):
            stream.land(due, leaving, shares, cores.each)
            for weights in (self.result, own)[: len(pod.ranks)]:
                hashes.digest([weights.view(np.uint8).data])

        coded = itertools.chain(*await asyncio.to_thread(cores.each, code, shards))
        kinds = {False: Kind.ON_TIME, True: Kind.LATE}
        self.parcels.post(stamp, [(kinds[it.late], it.shard, it.payload) for it in coded])
        due = late + await self.pieces(stamp, Kind.ON_TIME, plan.pods)
        leaving = await self.pieces(stamp, Kind.LATE, [number] if bits[1] else ())
        await asyncio.to_thread(land, due, leaving)

    async def pieces(self, stamp, kind, pods):
        parcels = await self.parcels.gather(stamp, kind, pods)
        return [
            Piece(it.label.origin, it.label.chunk, kind is Kind.LATE, it.payload) for it in parcels
        ]


class Trial:
    """One size."""

    def __init__(self, options, megabytes):
        workers, self.options = options.workers, options
        self.shapes, self.rounds = shapes_of(megabytes * 1e6), int(np.clip(250 / megabytes, 1, 7))
        # Through all the rungs; each one's middle ratio counts.
        self.turns = 5 if megabytes < 100 else 3 if megabytes < 500 else 1
        self.pod_of = [rank * options.pods // workers for rank in range(workers)]
        self.cores = len(os.sched_getaffinity(0)) / workers
        self.machine_size = options.machine_size or workers // options.pods
        size, machines = 4 * sum(map(prod, self.shapes)), range(0, workers, self.machine_size)
        self.sums = [np.frombuffer(mmap.mmap(-1, size), np.float32) for _ in machines]
        self.barrier = FORK.Barrier(workers)
        self.came, self.busy, self.digests = (FORK.Array(it, workers, lock=False) for it in "ddQ")

    def run(self):
        with FORK.Manager() as manager:
            self.addresses = shared = manager.dict()

            def work(rank):
                shared["outcome", rank] = asyncio.run(Worker(rank, self).run())

            running = [FORK.Process(target=work, args=(rank,)) for rank in range(len(self.pod_of))]
            for process in running:
                process.start()
            while alive := [process for process in running if process.exitcode is None]:
                alive[0].join(1)
                if any(process.exitcode for process in running):
                    for process in alive:
                        process.kill()
            if any(process.exitcode for process in running):
                raise SystemExit("a worker failed, or ran out of memory")
            return shared["outcome", 0]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--workers", type=int, default=4, help="an even number")
    add("--pods", type=int, default=2)
    add("--machine-size", type=int, help="workers that share memory; by default, a pod's")
    add("--megabytes", type=float, nargs="+", default=[40, 250, 1500])
    add("--bits", type=float, nargs="*", default=RUNGS)
    add("--streamed", type=float, nargs="*", default=[2, 1, 0.35, 0.0625], help="bits")
    add("--landing", choices=LANDINGS, default="split")
    add("--probe", action="store_true", help="only print a scenario's [hardware] table")
    add("--json", action="store_true")
    options = parser.parse_args()
    if options.workers % 2 or not 1 <= options.pods <= options.workers:
        parser.error("the workers must be even in number, and no fewer than the pods")
    if options.probe:
        print(as_table(Trial(options, 1).run()[0]))
        return
    rows, probed = [], []
    for megabytes in options.megabytes:
        hardware, timed = Trial(options, megabytes).run()
        probed.append({key: value for key, value in asdict(hardware).items() if value < inf})
        rows += (timed := [{"megabytes": megabytes, **row} for row in timed])
        if not options.json:
            print(as_table(hardware).replace("\n", ", "))
            for row in timed:
                print(", ".join(f"{key} {value:.4g}" for key, value in row.items()), flush=True)
    ratios = [max(row["real_over_model"], 1 / row["real_over_model"]) for row in rows]
    result = {"worst_ratio": max(ratios), "mean_ratio": geometric_mean(ratios)}
    print(json.dumps(result | {"hardware": probed, "rows": rows} if options.json else result))


if __name__ == "__main__":
    main()
