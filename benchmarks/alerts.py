"""Drives every alert in deploy/alerts.yml to fire, in a real Prometheus, from a real cluster.

    python benchmarks/alerts.py        # about three minutes; needs `prometheus` on PATH

The rules' expressions are as shipped, but their waits and windows are shortened. The cluster is on
loopback, and its jobs are real leads whose steps take no work. Exits 1 if an alert never fires, or
if one fires while all is well.
"""

import argparse
import asyncio
import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import aiohttp

sys.path.insert(0, str(Path(__file__).parents[1]))

from cotune.cluster import (
    create_cluster,
    find_cluster,
    health,
    issue_ticket,
    jobs,
    wait_until_ready,
)
from cotune.controller.core.work import Freeze
from cotune.controller.web import VIEWER, viewer_password
from cotune.core.entries import Manifest, Shard
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.messages import Report, Standstill
from cotune.storage.checkpoints.store import Store
from rigs.cluster import Process
from tests.controller.core.world import spec_of
from tests.controller.rig import LiveJob, free_addresses, until

RULES = (Path(__file__).parents[1] / "deploy" / "alerts.yml").read_text()
NAMES = re.findall(r"alert: (\w+)", RULES)
PATIENCE_S = 120
NO_SHARD = Shard("none", 1, "0")


def hastened(rules):
    rules = re.sub(r"for: \w+", "for: 3s", rules)
    rules = re.sub(r"\[(5m|15m|1h|2h)\]", "[20s]", rules)
    return re.sub(r"\[(10m|30m)\]", "[2m]", rules)


class Drill:
    def __init__(self, folder):
        self.folder, self.fired, self.tasks = folder, set(), []
        links = (LinkSpec(0, 1e9, monitored=False), LinkSpec(1, 1e9, monitored=False))
        cluster = create_cluster(folder / "cluster", FleetSpec(links, 0.2, "untuned"))
        with (cluster.folder / "cluster.toml").open("a") as file:
            file.write('monitor = { interface = "lo" }\n')
        self.cluster = cluster = find_cluster(cluster.folder)
        self.nodes = {str(n): Process(cluster, n, cluster.command(n)) for n in cluster.nodes}
        (self.address,) = free_addresses(1)

    def prometheus(self):
        targets = ", ".join(f'"{each.web}"' for each in self.cluster.file.controllers)
        (self.folder / "alerts.yml").write_text(hastened(RULES))
        (self.folder / "password").write_text(viewer_password(self.cluster.secret))
        (self.folder / "prometheus.yml").write_text(f"""
global: {{ scrape_interval: 1s, evaluation_interval: 1s }}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cotune
    basic_auth: {{ username: {VIEWER}, password_file: password }}
    static_configs: [{{ targets: [{targets}] }}]
""")
        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=error"]
        command = ["prometheus", *flags, f"--web.listen-address={self.address}"]
        return subprocess.Popen(command, cwd=self.folder)

    async def firing(self):
        async with aiohttp.request("GET", f"http://{self.address}/api/v1/alerts") as answer:
            alerts = (await answer.json())["data"]["alerts"]
        return {each["labels"]["alertname"]: each for each in alerts if each["state"] == "firing"}

    async def expect(self, cause, *names):
        began, waiting = time.monotonic(), {f"Cotune{name}" for name in names}
        while waiting and (seconds := time.monotonic() - began) < PATIENCE_S:
            for name, alert in (await self.firing()).items():
                if name in waiting:
                    waiting.remove(name)
                    self.fired.add(name)
                    print(
                        f"{name:<24} {seconds:3.0f} s  {cause}: {alert['annotations']['summary']}"
                    )
            await asyncio.sleep(0.5)

    async def launch(self, name):
        job = LiveJob(await issue_ticket(self.cluster, name))
        job.task = asyncio.create_task(job.run())
        self.tasks.append(job.task)
        await until(lambda: job.step > 2)
        return job

    async def leader(self):
        while (number := (await health(self.cluster)).leader) is None:
            await asyncio.sleep(0.2)
        return self.nodes[f"controller:{number}"]

    async def all_well(self):
        """A job that steps and saves, for longer than any window."""
        ticket, job = await issue_ticket(self.cluster, "sound"), await self.launch("sound")
        for _ in range(12):
            step = job.step
            shard = await Store(ticket.store).put(1, step, os.urandom(1 << 20))
            job.do(job.lead.uploaded(time.monotonic(), Manifest(1, step, (shard,))))
            await asyncio.sleep(3)
        # The disk is this machine's, and others may really be filling it.
        return set(await self.firing()) - {"CotuneStoreFilling"}

    async def jobs_go_wrong(self):
        (await self.launch("stuck")).configuration = None
        for cause in "hung", "saving":
            job, standstill = await self.launch(cause), Standstill(cause, "a drill", 700)
            job.configuration, job.lead.tick = None, partial(job.lead.tick, standstill=standstill)
        (await self.launch("dead")).task.cancel()
        regrouping, restarting = await self.launch("regrouping"), await self.launch("restarting")
        regrouping.configuration = None
        regrouping.do(regrouping.lead.end_generation(time.monotonic()))
        for generation in range(1, 5):
            await asyncio.sleep(2)
            restarting.configuration, spec = None, spec_of("restarting")
            asking = (time.monotonic(), spec, "lost-worker", generation, generation)
            restarting.do(restarting.lead.request_generation(*asking))
        (await self.launch("ahead")).uplink.send(Report(witnessed=1000))
        (await self.launch("garbled")).uplink.send(Report(announced=2**60))
        await jobs.operator(self.cluster).command(Freeze(True))
        self.nodes["monitor:1"].kill()
        await self.expect("a lead stops stepping", "JobStuck", "CheckpointsLate")
        await self.expect("leads report long standstills", "JobStalled", "JobWaiting")
        await self.expect("a lead exits", "JobOutOfReach")
        await self.expect("a rank never returns", "JobNotStarting")
        await self.expect("four restarts", "JobRestarting")
        await self.expect("a lead knows of later entries", "LedgerBehind")
        await self.expect("a bad report", "Errors")
        await self.expect("freeze", "Frozen")
        await self.expect("a monitor is killed", "MonitorStale")

    async def ledger_is_slow(self):
        """Stops every etcd for less than an election's timeout, again and again."""
        family = [each for node in self.nodes.values() if node.running for each in node.family]
        members = [each for each in family if each.name() == "etcd"]
        job = await self.launch("saving")
        waiting = asyncio.create_task(self.expect("etcd stalls", "SlowLedger"))
        while not waiting.done():
            for each in members:
                each.suspend()
            job.do(job.lead.uploaded(time.monotonic(), Manifest(1, job.step, (NO_SHARD,))))
            await asyncio.sleep(0.65)
            for each in members:
                each.resume()
            await asyncio.sleep(1)

    async def stores_go_wrong(self):
        stores = [self.nodes[f"store:{number}"] for number in range(3)]
        waiting = asyncio.create_task(self.expect("a file grows on the disk", "StoreFilling"))
        with (self.folder / "filler").open("wb") as filler:
            # Twice the rate that fills it in two hours.
            each_second = shutil.disk_usage(self.folder).free // 3600
            while not waiting.done():
                os.posix_fallocate(
                    filler.fileno(), 0, os.fstat(filler.fileno()).st_size + each_second
                )
                await asyncio.sleep(1)
        (self.folder / "filler").unlink()
        for store in stores[1:]:
            store.kill()
        await self.expect("two stores are killed", "NodeDown", "StoreDown")
        stores[0].kill()
        for store in stores:
            for path in store.disk.glob("data/job-*/*"):
                os.truncate(path, 1)
            store.start()
        await self.expect("every copy is cut short", "StoreHealingSlow", "StoreNotHealed")

    async def leaders_go_wrong(self):
        for _ in range(5):
            leader = await self.leader()
            await asyncio.sleep(3)
            leader.kill()
            leader.start()
            await asyncio.sleep(5)
        await self.expect("five leaders are killed", "LeaderFlapping")
        for number in (0, 1):
            self.nodes[f"controller:{number}"].kill()
        await self.expect("two replicas are killed", "ReplicaDown", "NoLeader")

    async def run(self):
        with contextlib.ExitStack() as stack:
            for node in self.nodes.values():
                node.start()
                stack.callback(node.kill)
            await wait_until_ready(self.cluster)
            stack.callback(stack.enter_context(self.prometheus()).kill)
            false_alarms = await self.all_well()
            print(f"While all is well: {', '.join(false_alarms) or 'none'}")
            await self.jobs_go_wrong()
            await self.ledger_is_slow()
            await self.stores_go_wrong()
            await self.leaders_go_wrong()
        silent = set(NAMES) - self.fired
        print(f"{len(self.fired)} of {len(NAMES)} fired. Silent: {', '.join(silent) or 'none'}")
        return bool(silent or false_alarms)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(asyncio.run(Drill(Path(scratch)).run()))
