"""Does a sender keep to grants that swing a thousandfold, through partitions that heal?

One job sends without end over an emulated spine, while its ceiling changes at random and the
network is cut and mended. The kernel's count of its bytes is read every 10 ms. Half of the
partitions begin just before a change, so the socket holds bytes from the old grant when they heal.

    python -m benchmarks.grants --seconds 120 --json
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import argparse
import asyncio
import itertools
import json
import random
import time

import numpy as np
from sharing import connect_pair

from cotune.codecs.spec import FP32
from cotune.core.configuration import Grant, Stamp
from cotune.core.tickets import Ticket
from cotune.history.check.rates import BINDING_SHARE, BURST_INTERVALS
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.shaping import LinkShape

CAPACITY = 12.5e6
LOWEST, HIGHEST = 1e4, 1e7
GRADIENT_BYTES = 3_000_000
SAMPLE_S = 0.01
TICKET = Ticket(job="job", key=b"benchmark")


class Run:
    def __init__(self, seed):
        self.chance = random.Random(seed)
        self.network = Network(2, LinkShape(CAPACITY))
        self.hosts = [self.network.add_host(pod) for pod in (0, 1)]
        self.trouble = asyncio.Event()
        self.counts = dict.fromkeys(["rounds", "aborts", "changes", "deep_cuts", "partitions"], 0)
        self.samples, self.ceiling, self.cut_off = [], HIGHEST, False

    async def measure(self, seconds):
        gateways = connect_pair(TICKET, self.hosts, GRADIENT_BYTES)
        for gateway in gateways:
            gateway.trouble = self.trouble
        self.exchanges = [gateway.exchange for gateway in gateways]
        self.grant(HIGHEST)
        tasks = [asyncio.create_task(each) for each in (self.send(), self.disturb(), self.watch())]
        done, _ = await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_EXCEPTION)
        for task in done:
            task.result()
        return self.counts | judge(np.array(self.samples))

    def grant(self, ceiling):
        self.counts["changes"] += 1
        self.counts["deep_cuts"] += ceiling < self.ceiling / 100
        self.sample()
        self.ceiling = ceiling
        for exchange in self.exchanges:
            exchange.obey(Grant(ceiling, LOWEST))

    async def send(self):
        for step in itertools.count(1):
            self.trouble.clear()
            attempts = [exchange.begin(Stamp(1, step, 0, 1), FP32) for exchange in self.exchanges]
            for attempt in attempts:
                attempt.ready(1)
            finished = asyncio.create_task(all_finished(attempts))
            troubled = asyncio.create_task(self.trouble.wait())
            await asyncio.wait([finished, troubled], return_when=asyncio.FIRST_COMPLETED)
            self.counts["rounds" if finished.done() else "aborts"] += 1
            finished.cancel()
            troubled.cancel()

    async def disturb(self):
        chance = self.chance
        while True:
            await asyncio.sleep(chance.uniform(1, 3))
            side = chance.choice(["to", "from", None, None])
            if side:
                self.counts["partitions"] += 1
                self.network.cut(self.hosts[1], side)
                self.cut_off = True
                await asyncio.sleep(chance.uniform(0, 0.2))
            between = LOWEST * (HIGHEST / LOWEST) ** chance.random()
            self.grant(
                chance.choice([LOWEST, between] if self.ceiling > 1e6 else [HIGHEST, between])
            )
            if side:
                await asyncio.sleep(chance.choice([0.1, 0.4, 1.5, 3, 13]))
                self.network.mend(self.hosts[1], side)
                self.cut_off = False

    async def watch(self):
        while True:
            self.sample()
            await asyncio.sleep(SAMPLE_S)

    def sample(self):
        sent = [host.spine_bytes() for host in self.hosts]
        self.samples.append((time.monotonic(), self.ceiling, self.cut_off, *sent))


async def all_finished(attempts):
    for attempt in attempts:
        await attempt.finished()


def judge(samples):
    """How far, in seconds of its grant, a gateway ran ahead; and for how long by over a bucket.

    A cut has one interval to take hold.
    """
    interval, times = TICKET.control_interval, samples[:, 0]
    oldest = np.searchsorted(times, times - interval)
    ceilings = [samples[first : last + 1, 1].max() for last, first in enumerate(oldest)]
    furthest = longest = 0.0
    for pod in (0, 1):
        ahead, since = 0.0, None
        gains = np.diff(samples[:, 3 + pod]) / ceilings[1:] - np.diff(times)
        for now, gain in zip(times[1:], gains, strict=True):
            ahead = max(0.0, ahead + gain)
            since = (since or now) if ahead > BURST_INTERVALS * interval else None
            furthest, longest = max(furthest, ahead), max(longest, now - (since or now))
    seconds = samples[::100]
    granted = np.cumsum(np.diff(samples[:, 0], prepend=samples[0, 0]) * samples[:, 1])[::100]
    used = np.diff(seconds[:, 3]) / np.diff(granted)
    return {
        "furthest_ahead_s": furthest,
        "longest_over_s": longest,
        "grant_bound": float(np.mean(used[seconds[1:, 2] == 0] >= BINDING_SHARE)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    sandbox.enter()
    result = asyncio.run(Run(options.seed).measure(options.seconds))
    print(json.dumps(result, indent=None if options.json else 2))
    raise SystemExit(int(result["longest_over_s"] > TICKET.control_interval))


if __name__ == "__main__":
    main()
