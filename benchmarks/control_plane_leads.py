"""The jobs of `control_plane.py`: real leads on real sockets, with no workers behind them.

A step is a sleep. Its length follows from the setting and the link, and its loss from a recording,
so the tuner has as much to learn and change as with real jobs.
"""

import asyncio
import math
import random
import time
from functools import cache
from itertools import count
from pathlib import Path

from cotune.cluster import find_cluster, issue_ticket
from cotune.controller.counters import Counters
from cotune.controller.monitor import MonitorPlan, run_monitor
from cotune.core.entries import Ending, Manifest, Shard
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement, Signals, Transfer
from cotune.core.messages import MONITOR, Report
from cotune.lab.scenario.cursor import Cursor, advance
from cotune.lab.scenario.recording_csv import read_recording
from cotune.transport import Channel, certificates, tls
from cotune.transport.uplink import Uplink
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Alarm, Begin, Dismissed

CAPACITY = 12.5e9
GRADIENT_BYTES = 1_500_000_000
WORKERS = 256
SHARDS = 16
CHECKPOINT_EVERY_S = 600.0
TICK_EVERY_S = 1.0
# The jobs that send over a link at one moment.
CROWD = 8
RECORDING = Path(__file__).parent.parent / "scenarios" / "recordings" / "lion-lm.csv"


def tenants_load(pod, at):
    """Each link moves between 70 and 95% full, in its own time."""
    return 0.825 + 0.125 * math.copysign(1, math.sin(2 * math.pi * at / (120 + 7 * pod) + pod))


class StandInJob:
    def __init__(self, ticket, pods, recording, tell):
        self.name, self.recording, self.tell = ticket.job, recording, tell
        self.random = rng = random.Random(ticket.job)
        self.pods = sorted(rng.sample(range(pods), min(pods, rng.choice((2, 2, 4)))))
        self.micro_batch_s = math.exp(rng.uniform(math.log(0.05), math.log(1.0)))
        offered = tuple(recording.in_one_pod.by_setting)
        self.spec = JobSpec(
            name=ticket.job,
            offered=offered,
            harmless=offered,
            default=max(offered, key=lambda each: (each.bits, -each.accumulation)),
            gradient_bytes=GRADIENT_BYTES,
            pod_sizes=dict.fromkeys(self.pods, WORKERS // len(self.pods)),
            target_loss=rng.uniform(1.87, 2.13),
            family=f"family-{rng.randrange(10)}",
        )
        self.lead = Lead(ticket.control_interval)
        self.uplink = Uplink.of_job(ticket, self.on_leader, self.on_update)
        self.news = asyncio.Queue()
        self.version = 0
        self.calling = None

    def redial(self):
        if self.calling:
            self.calling.cancel()
        self.calling = asyncio.create_task(self.uplink.run())

    def on_leader(self):
        self.do(self.lead.connected(time.monotonic()))

    def on_update(self, update):
        if update.entry and update.entry.configuration.version > self.version:
            self.version = update.entry.configuration.version
            self.tell("version")
        self.do(self.lead.receive(time.monotonic(), update))

    def do(self, work):
        for item in work:
            if isinstance(item, Report):
                self.uplink.send(item)
            elif isinstance(item, Alarm):
                self.tell("alarm")
            elif isinstance(item, Begin | Dismissed):
                self.news.put_nowait(item)

    async def await_news(self):
        while True:
            try:
                async with asyncio.timeout(TICK_EVERY_S):
                    return await self.news.get()
            except TimeoutError:
                self.do(self.lead.tick(time.monotonic()))

    async def run(self):
        self.redial()
        cause, reached = "first", False
        while not reached:
            token = self.random.getrandbits(62)
            self.do(self.lead.request_generation(time.monotonic(), self.spec, cause, token))
            begin = await self.await_news()
            self.tell("begun")
            reached = await self.train(begin.configuration)
            cause = "diverged"
        self.do(self.lead.finish(time.monotonic(), Ending("reached")))
        await self.await_news()
        self.calling.cancel()

    async def train(self, configuration):
        """Until the job reaches its target or diverges; return whether it reached it."""
        lead, cursor = self.lead, Cursor()
        for step in count(configuration.effective_step):
            cursor = advance(cursor, self.recording, configuration.setting)
            measurement = self.measure(configuration, step, cursor)
            await self.compute(measurement.step_s)
            now = time.monotonic()
            (configuration, snapshot, _), work = lead.step(now, measurement, CHECKPOINT_EVERY_S)
            if snapshot:
                work += lead.uploaded(now, self.manifest(configuration.generation, step))
            self.do(work + lead.tick(now))
            self.tell("step")
            if not cursor.loss > self.spec.target_loss:
                return not math.isnan(cursor.loss)

    async def compute(self, seconds):
        """A real lead keeps in touch through a long step."""
        ends_at = time.monotonic() + seconds
        while ends_at - time.monotonic() > TICK_EVERY_S:
            await asyncio.sleep(TICK_EVERY_S)
            self.do(self.lead.tick(time.monotonic()))
        await asyncio.sleep(ends_at - time.monotonic())

    def measure(self, configuration, step, cursor):
        setting, rng = configuration.setting, self.random
        sent = int(2 * (1 - 1 / len(self.pods)) * GRADIENT_BYTES * setting.bits / 32)
        free = min(1 - tenants_load(pod, time.time()) for pod in self.pods) * CAPACITY
        busy_s = sent / min(free / CROWD, configuration.grant.ceiling) * rng.uniform(0.7, 1.3)
        compute_s = self.micro_batch_s * setting.accumulation
        row = max(1, self.recording.by_setting[setting].row_reaching(cursor.best_loss))
        errors = {
            run.setting.bits: run.codec_errors[min(row, len(run.steps) - 1)] * rng.uniform(0.7, 1.3)
            for run in self.recording.in_one_pod.runs
            if run.setting.accumulation == setting.accumulation and run.steps
        }
        scales = self.recording.by_setting[setting].noise_scales
        signals = Signals(
            cursor.loss + rng.gauss(0, 0.02),
            scales[min(row, len(scales) - 1)] * rng.uniform(0.7, 1.3),
            tuple(errors.items()),
            3e-4,
        )
        transfers = tuple(Transfer(pod, sent, busy_s) for pod in self.pods)
        stamp = (self.name, configuration.generation, step, configuration.version, setting)
        return Measurement(*stamp, compute_s + busy_s, compute_s, 0.0, transfers, signals)

    def manifest(self, generation, step):
        digests = (self.random.randbytes(16).hex() for _ in range(SHARDS))
        keys = ((f"checkpoints-v1/{generation}/{step}/{digest}", digest) for digest in digests)
        return Manifest(generation, step, tuple(Shard(key, 1 << 28, d) for key, d in keys))


async def monitor(cluster, pod):
    total, read_at = 0.0, time.time()

    async def counters():
        nonlocal total, read_at
        before, read_at = read_at, time.time()
        total += tenants_load(pod, read_at) * CAPACITY * (read_at - before)
        return Counters(total, total, 0, 0.0, 0.0)

    key = cluster.credentials(f"{MONITOR}{pod}")
    await run_monitor(MonitorPlan(pod=pod, controllers=cluster.controllers, key=key), counters)


async def host_jobs(folder, slots, monitored_pods, events, redial_at, unheard_port):
    """Keep one job running in each slot. `events` gets words to count. All start once
    `redial_at` is set, and a new one makes every lead drop its channels and call again."""
    cluster, recording = find_cluster(folder), read_recording(RECORDING)
    jobs, tell = {}, events.put
    # Each real lead does this much on a machine of its own, before it calls.
    tickets = {slot: await issue_ticket(cluster, f"job-{slot}-0") for slot in slots}
    certificates.context = tls.context = cache(certificates.context.__wrapped__)
    for ticket in tickets.values():
        tls.context(ticket.credentials, False)
        tell("ticket")
    while not redial_at.value:
        await asyncio.sleep(0.01)

    async def keep_full(slot):
        for number in count():
            name = f"job-{slot}-{number}"
            ticket = await issue_ticket(cluster, name, timeout=300) if number else tickets[slot]
            pods = len(cluster.fleet.links)
            jobs[slot] = StandInJob(ticket, pods, recording, tell)
            await jobs[slot].run()
            tell("finished")

    async def receive(channel, receive=Channel.receive):
        """What the replica at `unheard_port` sends is lost."""
        while True:
            message = await receive(channel)
            if channel._writer.get_extra_info("peername")[1] != unheard_port.value:
                return message

    Channel.receive = receive
    async with asyncio.TaskGroup() as tasks:
        for slot in slots:
            tasks.create_task(keep_full(slot))
        for pod in monitored_pods:
            tasks.create_task(monitor(cluster, pod))
        obeyed = redial_at.value
        while True:
            await asyncio.sleep(0.01)
            if redial_at.value != obeyed:
                obeyed = redial_at.value
                for job in jobs.values():
                    job.redial()


def main(*arguments):
    asyncio.run(host_jobs(*arguments))
