"""Load for a running cluster, while you cut the power or the network of its machines.

python -m benchmarks.cluster_load --cluster FOLDER --out DIR --seconds 600

Small replay jobs train one after another, and are killed now and then so that they restart from a
checkpoint. Beside them, shards are written without pause. At the end every job must have finished,
the history must pass the check, and the ledger and the store must hold all that they acknowledged.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import random
import socket
import sys
import time
from collections import Counter
from pathlib import Path

from cotune.cluster import find_cluster, issue_ticket
from cotune.controller.core.records import ENTRIES, decode_entry
from cotune.core.tickets import Address
from cotune.history import events
from cotune.history.check import check
from cotune.history.files import HistoryWriter, read_history
from cotune.lab.replay.process import run_workers
from cotune.lab.scenario.loading import load
from cotune.storage.checkpoints import Store, StoreError
from cotune.storage.ledger import Ledger
from cotune.worker.placement import Placement

RECORDING = Path(__file__).parents[1] / "scenarios" / "recordings" / "lion-lm.csv"
SCENARIO = f"""
[network]
spine = "100 Mb/s"

[[jobs]]
name = "load-{int(time.time())}"
count = 1000
workers = 4
gradient = "500 kB"
compute = "30 ms"
recording = "{RECORDING}"
target_loss = 2.13
restart = "1 s"
"""
CHECKPOINT_EVERY_S = 3.0
MEAN_LIFE_S = 30.0
PATIENCE_S = 600.0


def train(job, ticket, out, restarted):
    with socket.create_server(("127.0.0.1", 0)) as free:
        lead = Address(*free.getsockname())
    common = {"ticket": ticket, "workers": job.workers, "lead": lead, "host": lead.host}
    common |= {"history": out, "checkpoint_every": CHECKPOINT_EVERY_S}
    ranks = [Placement(rank=rank, pod=job.pod_of(rank), **common) for rank in range(job.workers)]
    asyncio.run(run_workers(job, 0, ranks, restarted))


class Load:
    def __init__(self, cluster, out, seconds):
        self.cluster, self.out, self.deadline = cluster, out, time.monotonic() + seconds
        self.history, self.ledger = HistoryWriter(out, "load"), Ledger(cluster.ledger)
        (out / "scenario.toml").write_text(SCENARIO)
        self.jobs = iter(load(out / "scenario.toml").jobs)
        self.counts, self.watched, self.shards = Counter(), {}, []

    async def run_jobs(self):
        while time.monotonic() < self.deadline:
            job = next(self.jobs)
            ticket = await issue_ticket(self.cluster, job.name, timeout=PATIENCE_S)
            pods = tuple(job.pod_sizes)
            self.history.write(events.JobSubmitted(time.time(), job.name, job.workers, pods))
            self.counts["jobs"] += 1
            for attempt in itertools.count():
                if (code := await self._attempt(job, ticket, attempt > 0)) is not None:
                    break
                self.counts["jobs_killed"] += 1
            self.counts["jobs_finished"] += code == 0

    async def _attempt(self, job, ticket, restarted):
        """Its exit code, or None if we killed it."""
        arguments = (job, ticket, self.out, restarted)
        process = multiprocessing.get_context("spawn").Process(target=train, args=arguments)
        process.start()
        late = time.monotonic() > self.deadline
        await asyncio.to_thread(process.join, None if late else random.uniform(0, 2 * MEAN_LIFE_S))
        code = process.exitcode
        process.kill()
        process.join()
        return code

    async def write_shards(self, store):
        while time.monotonic() < self.deadline:
            try:
                self.shards.append(await store.put(1, len(self.shards), random.randbytes(20_000)))
            except StoreError:
                self.counts["puts_given_up"] += 1
            await asyncio.sleep(0.1)

    async def watch(self):
        async for key, value in self.ledger.watch(ENTRIES):
            if self.watched.get(key) != value and (entry := decode_entry(key, value)):
                self.watched[key] = value
                self.history.write(events.EntrySaved(time.time(), entry))

    async def run(self, slots):
        fleet = self.cluster.fleet
        self.history.write(events.RunStarted(time.time(), events.FORMAT, "live", "load", fleet, ()))
        store = Store((await issue_ticket(self.cluster, "shards")).store)
        watching = asyncio.create_task(self.watch())
        await asyncio.gather(self.write_shards(store), *(self.run_jobs() for _ in range(slots)))
        for shard in self.shards:
            await store.get(shard)
        now = await self.ledger.read(ENTRIES, PATIENCE_S)
        while not now.items() <= self.watched.items():
            await asyncio.sleep(0.1)
        watching.cancel()
        await self.ledger.close()
        self.history.write(events.RunEnded(time.time()))
        history = read_history(self.out)
        kinds = Counter(type(event).__name__ for event in history)
        return dict(self.counts) | {
            "shards_checked": len(self.shards),
            "entries": len(self.watched),
            "checkpoints": kinds["CheckpointAcknowledged"],
            "violations": [str(each) for each in check(history).violations],
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--jobs-at-once", type=int, default=4)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()

    async def run():
        cluster = find_cluster(options.cluster)
        return await Load(cluster, options.out, options.seconds).run(options.jobs_at_once)

    result = asyncio.run(run())
    print(json.dumps(result, indent=None if options.json else 2))
    sys.exit(bool(result["violations"]) or result["jobs_finished"] < result["jobs"])


if __name__ == "__main__":
    main()
