"""Live: what the step loop costs, and how long a job takes to restart, at several sizes.

Workers are processes in two pods on loopback, under a real cluster. They compute nothing and sum
eight values, so a step is all protocol. For a restart all are killed, and forked again at once.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import asyncio
import json
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).parents[1]))

from cotune.history.check import check
from cotune.history.events import CheckpointAcknowledged, StepMeasured
from cotune.history.files import read_file, read_history
from cotune.worker import run_worker
from rigs.live import Live
from rigs.toy import JOB, Toy, toy_spec

MEASURE_S = 5.0
CHECKPOINT_EVERY_S = 15.0
RESTARTS = 3
SHARD_MB = 16


class Heavy(Toy):
    """Each shard has random bytes after it. Every worker reads them all, as real ones do."""

    def __init__(self, placement, checkpoint_mb):
        super().__init__(placement.rank, placement.workers, steps=sys.maxsize)
        self.shards = 1 + checkpoint_mb // SHARD_MB
        self._padding = 1 + checkpoint_mb * 1_000_000 // self.shards

    async def snapshot(self, shard):
        return await super().snapshot(shard) + os.urandom(self._padding)

    async def restore(self, fetch, shards):
        parts = await asyncio.gather(*map(fetch, range(shards))) if fetch else []

        async def unpadded(index):
            return parts[index][: -self._padding]

        return await super().restore(fetch and unpadded, shards)


def work(placement, checkpoint_mb):
    trainer = Heavy(placement, checkpoint_mb)
    asyncio.run(run_worker(placement, toy_spec(), trainer))


async def leads_events(live, kind, wanted=lambda event: True):
    """Waits until there is one."""
    while True:
        paths = live.history.glob(f"worker-{JOB}-*-0.jsonl")
        events = (event for path in paths for event in read_file(path))
        if found := [event for event in events if isinstance(event, kind) and wanted(event)]:
            return found
        await asyncio.sleep(1.0)


async def step_costs(live, workers):
    processes = [psutil.Process(live.processes[rank].pid) for rank in range(workers)]

    def cpu_s():
        return [sum(process.cpu_times()[:2]) for process in processes]

    began, before = time.time(), cpu_s()
    await asyncio.sleep(MEASURE_S)
    ended, used = time.time(), [now - then for now, then in zip(cpu_s(), before, strict=True)]
    steps = await leads_events(live, StepMeasured, lambda event: began <= event.at < ended)
    step_ms = [1e3 * event.measurement.step_s for event in steps]
    return {
        "step_ms": round(statistics.median(step_ms), 2),
        "step_ms_p99": round(statistics.quantiles(step_ms, n=100, method="inclusive")[-1], 2),
        "cpu_ms_per_worker_step": round(1e3 * statistics.mean(used) / len(steps), 3),
        "lead_cpu_ms_per_step": round(1e3 * used[0] / len(steps), 3),
        "private_mb_per_worker": round(processes[-1].memory_full_info().uss / 1e6, 1),
    }


async def restart_s(live, placements, checkpoint_mb):
    """From the kill to the end of the next generation's first step."""
    generation = (await leads_events(live, StepMeasured))[-1].measurement.generation
    killed_at = time.time()
    for placement in placements:
        live.kill(placement.rank)
    for placement in placements:
        live.start(placement.rank, work, placement, checkpoint_mb)
    steps = await leads_events(
        live, StepMeasured, lambda event: event.measurement.generation > generation
    )
    return round(steps[0].at - killed_at, 3)


async def measure(live, workers, checkpoint_mb):
    async with live.running():
        placements = await live.placements(workers, checkpoint_every=CHECKPOINT_EVERY_S)
        for placement in placements:
            live.start(placement.rank, work, placement, checkpoint_mb)
        await leads_events(live, CheckpointAcknowledged)
        result = {"workers": workers, **await step_costs(live, workers)}
        result["restart_all_s"] = [
            await restart_s(live, placements, checkpoint_mb) for _ in range(RESTARTS)
        ]
    return result | {"violations": len(check(read_history(live.history)).violations)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[2, 8, 32, 256])
    parser.add_argument("--checkpoint-mb", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    results = []
    for workers in options.workers:
        with tempfile.TemporaryDirectory() as folder:
            live = Live(Path(folder), interval=1.0)
            results.append(asyncio.run(measure(live, workers, options.checkpoint_mb)))
    print(json.dumps({"sizes": results}, indent=None if options.json else 2))


if __name__ == "__main__":
    main()
