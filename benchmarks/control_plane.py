"""The live control plane under hundreds of job leads: failover, reconnection, time and memory.

Three replicas with etcd and three store nodes run as they do in production, on loopback. The
leads are real, but stand for their workers (see control_plane_leads.py). Jobs come and go.

    python benchmarks/control_plane.py --jobs 400 --pods 20 --minutes 20 --json
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

import aiohttp
import control_plane_leads as leads
import psutil
from prometheus_client.parser import text_string_to_metric_families

from cotune.cluster import Node, create_cluster, health, wait_until_ready
from cotune.cluster.jobs import operator
from cotune.controller.core.records import ENTRIES
from cotune.controller.core.status import FleetStatus
from cotune.controller.core.work import Pin
from cotune.controller.requests import Status
from cotune.controller.web import authorization, viewer_password
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.storage.ledger import Ledger

SAMPLE_EVERY_S = 30.0
PATIENCE_S = 300.0
OUT_OF_REACH = "out of reach"
LOSSES = {
    "leader_killed": signal.SIGKILL,
    "leader_paused": signal.SIGSTOP,
    "leader_out_of_reach": OUT_OF_REACH,
}
KINDS = ("all_redial", *LOSSES, "all_killed")


class Bench:
    def __init__(self, options, folder):
        self.options = options
        links = tuple(LinkSpec(pod, leads.CAPACITY) for pod in range(options.pods))
        self.cluster = create_cluster(folder, FleetSpec(links, policy=options.policy))
        self.operator = operator(self.cluster)._replace(patience=PATIENCE_S)
        self.replicas = self.cluster.nodes_of("controller")
        self.nodes, self.hosts = {}, []
        self.context = multiprocessing.get_context("spawn")
        self.events, self.redial_at = self.context.Queue(), self.context.Value("d", 0.0)
        self.counts, self.unheard_port = Counter(), self.context.Value("i", 0, lock=False)

    def start(self, node):
        with self.log(node).open("a") as log:
            command = self.cluster.command(node)
            self.nodes[node] = subprocess.Popen(command, stderr=log, start_new_session=True)

    def signal(self, node, number):
        os.killpg(self.nodes[node].pid, number)
        if number == signal.SIGKILL:
            self.nodes.pop(node).wait()

    def start_jobs(self):
        options = self.options
        threading.Thread(target=self.read_events, daemon=True).start()
        for host in range(hosts := options.processes):
            slots, pods = range(host, options.jobs, hosts), range(host, options.pods, hosts)
            arguments = (
                self.cluster.folder,
                slots,
                pods,
                self.events,
                self.redial_at,
                self.unheard_port,
            )
            process = self.context.Process(target=leads.main, args=arguments, daemon=True)
            process.start()
            self.hosts.append(process)

    def stop(self):
        for process in self.hosts:
            process.kill()
        for node in list(self.nodes):
            self.signal(node, signal.SIGKILL)

    def read_events(self):
        for kind in iter(self.events.get, None):
            self.counts[kind] += 1

    def log(self, node):
        return self.cluster.folder / f"{node.kind}-{node.number}.log"

    def changes_saved(self, since):
        """The time and reason of each change that a leader elected after `since` has saved."""
        for node in self.replicas:
            is_new = False
            for line in self.log(node).read_text().split("\n")[:-1]:
                if '"event": "elected"' in line:
                    is_new = time_of(line) > since
                elif is_new and '"kind": "change"' in line:
                    yield time_of(line), json.loads(line)["reason"]

    def terms(self):
        return sum(self.log(node).read_text().count('"event": "elected"') for node in self.replicas)

    async def until_tuned(self, since):
        """Seconds until a change is saved that is the tuner's own."""
        async with asyncio.timeout(PATIENCE_S):
            while not (found := [at for at, why in self.changes_saved(since) if why != "pinned"]):
                await asyncio.sleep(1)
        return round(min(found) - since, 2)

    async def fleet(self):
        if not all(process.is_alive() for process in self.hosts):
            sys.exit("a process of leads has died")
        return await self.operator.ask(Status(), FleetStatus)

    async def until_all_run(self, since):
        """Seconds from `since` until the leader has heard from the lead of every job."""
        while time.time() - since < PATIENCE_S:
            states = Counter(job.state for job in (await self.fleet()).jobs)
            heard = states["running"] + states["starting"] + states["restarting"]
            if heard >= 0.97 * self.options.jobs and not states["out-of-reach"]:
                return round(time.time() - since, 2)
            await asyncio.sleep(0.5)
        sys.exit(f"the jobs did not all run: {dict(states)}")

    async def launch(self):
        """Issues all tickets, and then starts all jobs at once."""

        async def until_all(event):
            began = time.time()
            while self.counts[event] < self.options.jobs:
                assert all(process.is_alive() for process in self.hosts)
                await asyncio.sleep(0.05)
            return round(time.time() - began, 2)

        leader = psutil.Process(self.nodes[await self.leader()].pid)
        self.start_jobs()
        result = {"all_tickets_s": await until_all("ticket")}
        self.redial_at.value, cpu_s = time.time(), sum(leader.cpu_times()[:2])
        result["all_start_s"] = await until_all("begun")
        print(f"launched at {self.redial_at.value:.2f}: {result}", file=sys.stderr)
        return result | {"start_leader_cpu_s": round(sum(leader.cpu_times()[:2]) - cpu_s, 2)}

    async def leader(self):
        await wait_until_ready(self.cluster)
        return Node("controller", (await health(self.cluster)).leader)

    async def lose(self, nodes, how):
        """Time from the fault until a new version is saved, and until all are back.

        The tuner may have nothing to change just then, so an operator also pins one job.
        """
        idle = [job for job in (await self.fleet()).jobs if job.current and not job.pending]
        tuned = [job for job in idle if job.state == "running" and job.current.setting != job.own]
        job = max(tuned, key=lambda job: job.step_s or 0)
        terms, lost_at = self.terms(), time.time()
        for node in nodes:
            if how == OUT_OF_REACH:
                self.unheard_port.value = self.cluster.table(node).address.port
            else:
                self.signal(node, how)
        if len(nodes) == len(self.replicas):
            for node in nodes:
                self.start(node)
        if how == OUT_OF_REACH:
            await self.until_replaced(nodes[0])
        await self.operator.command(Pin(job.name, job.own))
        all_back_s = await self.until_all_run(lost_at)
        result = {"all_leads_s": all_back_s, "tuned_again_s": await self.until_tuned(lost_at)}
        saved_at, _ = min(self.changes_saved(lost_at))
        result["next_configuration_s"] = round(saved_at - lost_at, 2)
        result["elections"] = self.terms() - terms
        print(f"lost at {lost_at:.2f}: {result}", file=sys.stderr)
        self.unheard_port.value = 0
        with contextlib.suppress(InputError):  # It may have ended.
            await self.operator.command(Pin(job.name, None))
        for node in nodes:
            if how == signal.SIGSTOP:
                self.signal(node, signal.SIGCONT)
            elif node not in self.nodes:
                self.start(node)
        await wait_until_ready(self.cluster)
        await asyncio.sleep(self.options.between)
        return result

    async def until_replaced(self, node):
        ledger = Ledger(self.cluster.ledger)
        while await ledger.leader() == node.number:
            await asyncio.sleep(0.1)
        await ledger.close()

    async def redial(self):
        """Every lead drops its three channels at once, and calls again."""
        self.redial_at.value = began = time.time()
        await asyncio.sleep(0.1)
        return await self.until_all_run(began)

    def memory(self):
        """Resident megabytes of each replica's Python process, and of its etcd."""
        sizes = []
        for node in self.replicas:
            python = psutil.Process(self.nodes[node].pid)
            etcd = sum(child.memory_info().rss for child in python.children(recursive=True))
            sizes.append({"python": python.memory_info().rss // 10**6, "etcd": etcd // 10**6})
        return sizes

    async def metrics(self, node):
        url = f"http://{self.cluster.table(node).web}/metrics"
        headers = {"Authorization": authorization(viewer_password(self.cluster.secret))}
        async with aiohttp.request("GET", url, headers=headers) as response:
            families = text_string_to_metric_families(await response.text())
        samples = (sample for family in families for sample in family.samples)
        return {(each.name, *each.labels.values()): each.value for each in samples}

    async def ledger_sizes(self):
        ledger, sizes = Ledger(self.cluster.ledger), Counter()
        for key, value in (await ledger.read()).items():
            sizes["entry" if key.startswith(ENTRIES) else key.rpartition("/")[2].split("-")[0]] += (
                len(value)
            )
        await ledger.close()
        return {kind: round(size / 1e3) for kind, size in sizes.items()}

    async def steady(self):
        leader, began = await self.leader(), time.time()
        before, counts, samples = await self.metrics(leader), self.counts.copy(), []
        while (elapsed := time.time() - began) < 60 * self.options.minutes:
            await asyncio.sleep(min(SAMPLE_EVERY_S, 60 * self.options.minutes - elapsed))
            sample = {"at_s": round(time.time() - began), "replicas_mb": self.memory()}
            files = psutil.Process(self.nodes[leader].pid).num_fds()
            samples.append(sample | {"open_files": files})
            print(samples[-1], file=sys.stderr)
        after, counts = await self.metrics(leader), self.counts - counts
        gained = {key: value - before.get(key, 0) for key, value in after.items()}
        return {
            "steps_per_s": round(counts["step"] / elapsed),
            "versions_per_s": round(counts["version"] / elapsed, 1),
            "jobs_finished": counts["finished"],
            "deferrals": gained.get(("cotune_entries_total", "deferral"), 0),
            "elections": gained["cotune_terms_total",] + 1 - after["cotune_leading",],
            "errors": {k[1]: n for k, n in gained.items() if k[0] == "cotune_errors_total" and n},
            "leader_cores": round(gained["process_cpu_seconds_total",] / elapsed, 2),
            "ledger_kb_per_s": round(gained["cotune_ledger_written_bytes_total",] / elapsed / 1e3),
            "plan_ms": histogram(gained, "cotune_plan_seconds"),
            "write_ms": histogram(gained, "cotune_write_seconds"),
            "ledger_kb": await self.ledger_sizes(),
            "peak_replica_mb": max(sum(r.values()) for s in samples for r in s["replicas_mb"]),
            "memory": samples,
        }

    async def run(self):
        for node in self.replicas + self.cluster.nodes_of("store"):
            self.start(node)
        await wait_until_ready(self.cluster)
        result = {"jobs": self.options.jobs, "pods": self.options.pods} | await self.launch()
        if not self.options.minutes:
            return result
        result |= await self.steady()
        print(result, file=sys.stderr)
        repeats = range(self.options.faults)
        for kind in self.options.kinds:
            result[kind] = summary([await self.suffer(kind) for _ in repeats])
        return result | {"alarms": self.counts["alarm"]}

    async def suffer(self, kind):
        if kind == "all_redial":
            return {"all_leads_s": await self.redial()}
        if kind == "all_killed":
            return await self.lose(self.replicas, signal.SIGKILL)
        return await self.lose([await self.leader()], LOSSES[kind])


def time_of(line):
    return datetime.fromisoformat(json.loads(line)["time"]).timestamp()


def histogram(gained, name):
    """The mean, and the bound of the bucket that holds the 99th percentile."""
    total = gained[f"{name}_count",]
    buckets = sorted((float(key[1]), n) for key, n in gained.items() if key[0] == f"{name}_bucket")
    bound = next(bound for bound, within in buckets if within >= 0.99 * total)
    return {"mean": round(1e3 * gained[f"{name}_sum",] / total, 1), "p99_below": 1e3 * bound}


def summary(trials):
    columns = {key: [trial[key] for trial in trials] for key in (trials[0] if trials else ())}
    return {
        key: {"median": statistics.median(values), "worst": max(values), "all": values}
        for key, values in columns.items()
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--jobs", type=int, default=400)
    parser.add_argument("--pods", type=int, default=20)
    parser.add_argument("--policy", default="joint")
    parser.add_argument(
        "--minutes", type=float, default=5, help="of steady running; 0 only launches"
    )
    parser.add_argument("--faults", type=int, default=5, help="of each kind")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--between", type=float, default=15, help="seconds between faults")
    parser.add_argument("--processes", type=int, default=2, help="that the leads share")
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and its logs")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as scratch:
        bench = Bench(options, options.keep or Path(scratch))
        try:
            result = asyncio.run(bench.run())
        finally:
            bench.stop()
    if options.json:
        return print(json.dumps(result))
    for key, value in result.items():
        if key != "memory":
            print(f"{key}: {value}")


if __name__ == "__main__":
    main()
