"""Many jobs' checkpoints on real store nodes: their speed at once, and their safety under faults.

    python -m benchmarks.checkpoints burst --jobs 8 --stores 4
    python -m benchmarks.checkpoints burst --hosts a b c d --machine 0 --secret WORD --data DIR

`burst` saves and restores every job at once, beside plain writes of two copies to the same disks.
With `--hosts`, run it on each machine, with its own `--machine`; the first prints. With `--pods 2`
the nodes are in two pods, and every second copy crosses between them.

    python -m benchmarks.checkpoints serve --hosts a b c d --machine 0 --secret WORD --data DIR
    python -m benchmarks.checkpoints check --hosts a b c d --secret WORD --seconds 120

`serve` runs one store node, so that you can cut its power and start it again. `check`, on a machine
that you leave alone, saves and deletes meanwhile. It then reads all that was acknowledged and is
still kept, and exits 1 if any of it is lost, or if anything deleted has come back.
"""

import argparse
import asyncio
import contextlib
import hashlib
import itertools
import json
import os
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

import numpy as np
import psutil

from cotune.cluster import Node, create_cluster, find_cluster
from cotune.cluster.calls import gather_reports
from cotune.cluster.files import write_private
from cotune.cluster.node import run_node
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.storage.checkpoints import Store, StoreError
from rigs.cluster import Process, eventually

PATIENCE_S = 300.0
# Shards are overlapping stretches of one random buffer, so all differ and few bytes are held.
OFFSETS = 1 << 20
RESTORES_AT_ONCE = 8


def cluster_in(folder, options):
    """The same on every machine, and at every start."""
    hosts = options.hosts or [f"127.0.0.{2 + number}" for number in range(options.stores)]
    if not (folder / "cluster.toml").exists():
        (folder / "secret").unlink(missing_ok=True)
        links = tuple(LinkSpec(pod, 100e9 / 8, monitored=False) for pod in range(options.pods))
        pods = [number % options.pods for number in range(len(hosts))]
        create_cluster(
            folder, FleetSpec(links), controllers=hosts[:3], stores=hosts, store_pods=pods
        )
    if options.secret:
        write_private(
            folder / "secret", hashlib.sha256(options.secret.encode()).hexdigest().encode()
        )
    return find_cluster(folder)


def store_of(cluster, job, pod=0):
    return Store(cluster.ticket(job).store, patience=PATIENCE_S, pod=pod)


async def all_healed(cluster):
    reports = await gather_reports(cluster, cluster.nodes_of("store"))
    return all(getattr(report, "healed", False) for report in reports)


def write_plainly(folder, data, size):
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        began = time.monotonic()
        while size > 0:
            size -= file.write(data[: min(size, 1 << 24)])
        os.fsync(file.fileno())
        return time.monotonic() - began


def processor_s():
    return time.process_time() + sum(sum(it.cpu_times()[:2]) for it in psutil.Process().children())


class Burst:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.machines, self.meetings = len(options.hosts or "1"), itertools.count()
        jobs = range(options.machine, options.jobs, self.machines)
        self.stores = [store_of(cluster, f"job-{job}", job % options.pods) for job in jobs]
        self.shards = max(1, round(options.job_gb * 1e3 / options.shard_mb))
        self.shard_bytes = int(options.job_gb * 1e9 / self.shards)
        self.bytes = len(jobs) * self.shards * self.shard_bytes
        self.data = memoryview(os.urandom(self.shard_bytes + OFFSETS))
        self.offsets = itertools.count()
        self.rooms = asyncio.Queue()
        for _ in range(RESTORES_AT_ONCE):
            self.rooms.put_nowait(np.ones(self.shard_bytes, np.uint8).data)

    async def meet(self, news=None):
        """Waits for all machines, and gives each one's news. They talk through the store."""
        board, name = store_of(self.cluster, f"meeting-{next(self.meetings)}"), self.options.machine
        await board.put(1, name, json.dumps(news).encode())
        while len(posts := (await board.contents()).snapshots) < self.machines:
            await asyncio.sleep(0.05)
        return [json.loads(await board.get_record(keys)) for keys in posts.values()]

    async def save(self, store):
        began, starts = time.monotonic(), itertools.islice(self.offsets, self.shards)
        puts = [store.put(1, 1, self.data[at : at + self.shard_bytes]) for at in starts]
        return await asyncio.gather(*puts), time.monotonic() - began

    async def restore(self, store, shard):
        await store.get_into(shard, room := await self.rooms.get())
        self.rooms.put_nowait(room)

    async def once(self):
        await self.meet()
        plain_s = max(
            await self.meet(write_plainly(self.cluster.folder, self.data, 2 * self.bytes))
        )
        used = processor_s()
        saved = await asyncio.gather(*map(self.save, self.stores))
        told = await self.meet([processor_s() - used, [seconds for _, seconds in saved]])
        saves_s, began = [each for _, its in told for each in its], time.monotonic()
        pairs = zip(self.stores, saved, strict=True)
        await asyncio.gather(*(self.restore(it, shard) for it, (its, _) in pairs for shard in its))
        restore_s = max(await self.meet(time.monotonic() - began))
        await asyncio.gather(*(store.empty() for store in self.stores))
        gigabytes = self.options.jobs * self.options.job_gb
        figures = {
            "plain_s": plain_s,
            "first_job_s": min(saves_s),
            "median_job_s": statistics.median(saves_s),
            "save_s": max(saves_s),
            "save_over_plain": max(saves_s) / plain_s,
            "processor_s_per_gb": sum(seconds for seconds, _ in told) / gigabytes,
            "restore_s": restore_s,
        }
        return {name: round(value, 2) for name, value in figures.items()}

    async def run(self):
        await eventually(lambda: all_healed(self.cluster), PATIENCE_S)
        runs = [await self.once() for _ in range(self.options.repeats)]
        await self.meet()
        await asyncio.sleep(3 * (self.machines > 1))  # The others may still be reading the board.
        return {name: [run[name] for run in runs] for name in runs[0]}


def burst(options):
    with (
        tempfile.TemporaryDirectory(prefix="cotune-checkpoints-", dir=options.data) as folder,
        contextlib.ExitStack() as running,
    ):
        cluster = cluster_in(Path(folder), options)
        for node in (
            [Node("store", options.machine)] if options.hosts else cluster.nodes_of("store")
        ):
            (process := Process(cluster, node, cluster.command(node))).start()
            running.callback(process.kill)
        result = asyncio.run(Burst(cluster, options).run())
    if not options.machine:
        print(json.dumps(result))


async def keep_saving(cluster, job, options, data, until):
    """Returns its store, the shards that it keeps and has deleted, and how long each save took."""
    store, kept, deleted, took = store_of(cluster, f"{until}-{job}", job % options.pods), [], [], []
    while time.time() < until:
        began, size = time.monotonic(), int(len(data) * random.random() ** 3)
        kept.append(await store.put(1, len(took), data[random.randrange(1 + size // 2) : size]))
        took.append(time.monotonic() - began)
        if random.random() < 0.5:
            deleted.append(kept.pop(random.randrange(len(kept))))
            await store.delete([deleted[-1].key])
        await asyncio.sleep(options.pause)
    return store, kept, deleted, took


async def check(cluster, options):
    await eventually(lambda: all_healed(cluster), PATIENCE_S)
    data, until = memoryview(os.urandom(8_000_000)), time.time() + options.seconds
    jobs = await asyncio.gather(*(keep_saving(cluster, n, options, data, until) for n in range(8)))
    began = time.monotonic()
    await eventually(lambda: all_healed(cluster), PATIENCE_S)
    result = {"healed_after_s": round(time.monotonic() - began, 1), "lost": [], "undeleted": []}
    for store, kept, deleted, _ in jobs:
        listed = set((await store.contents()).keys)
        result["undeleted"] += [shard.key for shard in deleted if shard.key in listed]
        result["lost"] += [
            f"{shard.key} is not listed" for shard in kept if shard.key not in listed
        ]
        for shard in kept:
            try:
                await store.get(shard)
            except StoreError as error:
                result["lost"].append(str(error))
    took = sorted(seconds for *_, its in jobs for seconds in its)
    result |= {"acknowledged": len(took), "read_back": sum(len(kept) for _, kept, *_ in jobs)}
    result |= {"median_save_s": round(took[len(took) // 2], 3), "worst_save_s": round(took[-1], 1)}
    print(json.dumps(result))
    return bool(result["lost"] or result["undeleted"])


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("what", choices=["burst", "serve", "check"])
    parser.add_argument("--jobs", type=int, default=40)
    parser.add_argument("--job-gb", type=float, default=0.5)
    parser.add_argument("--shard-mb", type=float, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--pause", type=float, default=0.2, help="between a checked job's saves")
    parser.add_argument("--stores", type=int, default=3, help="without --hosts")
    parser.add_argument("--pods", type=int, default=1)
    parser.add_argument("--hosts", nargs="+")
    parser.add_argument("--machine", type=int, default=0)
    parser.add_argument("--secret", help="the cluster's credentials are derived from it")
    parser.add_argument("--data", type=Path, help="a folder on the disk to use")
    options = parser.parse_args()
    if (options.hosts or options.what != "burst") and not (options.hosts and options.secret):
        parser.error("give both --hosts and --secret")
    if options.what == "burst":
        return burst(options)
    if options.what == "serve":
        if not options.data:
            parser.error("serve needs --data")
        cluster = cluster_in(options.data / f"machine-{options.machine}", options)
        return run_node(cluster, Node("store", options.machine))
    with tempfile.TemporaryDirectory() as folder:
        return asyncio.run(check(cluster_in(Path(folder), options), options))


if __name__ == "__main__":
    sys.exit(main())
