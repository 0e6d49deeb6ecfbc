"""Live: what a very wide job costs its lead, in a round and when a worker or the lead is lost.

The workers are real, but compute nothing and share a few processes. The lead has its own, and a
core with its heir, so its processor time is what a real one would need. The others answer far later
than they would on cores of their own, so all timers run that much slower.

    python benchmarks/wide.py --workers 1024
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import asyncio
import cProfile
import gc
import json
import os
import selectors
import signal
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import NamedTuple

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[1]))

from cotune.worker import run_worker
from rigs.live import Live
from rigs.toy import Toy, toy_spec

ROUNDS = 30
CROWDING = 15


class Step(NamedTuple):
    at: float
    cpu_s: float
    workers: int


class Noting(Toy):
    shards = 47
    log = profile = None

    def is_right(self, commit, ranks):
        return commit.tally[0] == len(ranks)

    async def restore(self, fetch, shards):
        if fetch:
            self.fetched.touch()
        return await super().restore(fetch, shards)

    async def apply(self, commit):
        applied = await super().apply(commit)
        assert not self.wrong
        self.commits.clear()
        if self.log:
            step = Step(time.time(), time.process_time(), len(self.assignment.participants))
            self.log.write(f"{json.dumps(step)}\n".encode())
        if self.profile:
            self.profile.dump_stats(f"{self.profile_prefix}.{self.state.step}")
            self.profile.clear()
            self.profile.enable()
        return applied


class SlowSelector(selectors.DefaultSelector):
    def select(self, timeout=None):
        return super().select(timeout and timeout * CROWDING)


class SlowLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__(SlowSelector())

    def time(self):
        return super().time() / CROWDING


def work(placements, folder, profile):
    async def run(placement):
        trainer = Noting(placement.rank, placement.workers, steps=sys.maxsize)
        trainer.fetched = folder / "fetched"
        if placement.rank < 2:
            trainer.log = (folder / f"steps-{placement.rank}").open("ab", buffering=0)
        if profile and placement.rank == 0:
            trainer.profile, trainer.profile_prefix = cProfile.Profile(time.process_time), profile
        await run_worker(placement, toy_spec(), trainer)

    async def run_all():
        await asyncio.gather(*map(run, placements))

    if len(placements) > 1:
        gc.disable()
    SlowLoop().run_until_complete(run_all())


async def measure(live, options):
    async def steps_with(workers, lead, count):
        """The last step before the job had so many workers, and the first few since."""
        while True:
            log = live.folder / f"steps-{lead}"
            lines = log.read_text().split("\n")[:-1] if log.exists() else []
            steps = [Step(began, 0.0, 0), *(Step(*json.loads(line)) for line in lines)]
            if len(found := [step for step in steps if step.workers == workers]) >= count:
                return [step for step in steps if step.workers in (0, workers + 1)][-1], found
            await asyncio.sleep(0.2)

    def cost(before, after):
        spent = {"wall_s": after.at - before.at, "lead_cpu_s": after.cpu_s - before.cpu_s}
        spent = {name: round(seconds, 2) for name, seconds in spent.items()}
        # A pod that the loss leaves a step behind takes the whole state from the other.
        spent["pod_fetched"] = (mark := live.folder / "fetched").exists()
        mark.unlink(missing_ok=True)
        print(spent, file=sys.stderr)
        return spent

    workers, hosts = options.workers, options.processes
    placements = await live.placements(workers, checkpoint_every=1e6)
    placements = [replace(each, history=None) for each in placements]
    victims = range(workers - options.losses, workers)
    groups = {rank: [placements[rank]] for rank in (0, 1, *victims)}
    groups |= {f"host {n}": placements[2 + n : victims[0] : hosts] for n in range(hosts)}
    began = time.time()
    for name, group in groups.items():
        live.start(name, work, group, live.folder, options.profile)
    for rank in (0, 1):
        os.sched_setaffinity(live.processes[rank].pid, {options.cores[0]})
    before, steps = await steps_with(workers, 0, ROUNDS)
    rounds = [1e3 * (later.cpu_s - earlier.cpu_s) for earlier, later in pairwise(steps)]
    result = {"workers": workers, "gathering": cost(before, steps[0]), "lost_worker": []}
    result["round_lead_cpu_ms"] = summary(rounds)
    print(result, file=sys.stderr)
    for victim in (*victims, 0):
        live.kill(victim)
        workers -= 1
        before, steps = await steps_with(workers, int(victim == 0), 2)
        result["lost_worker"].append(cost(before, steps[0]))
    result["lost_lead"] = result["lost_worker"].pop()
    return result | {"loss_lead_cpu_s": summary([it["lead_cpu_s"] for it in result["lost_worker"]])}


def summary(values):
    return {"median": round(median(values), 2), "worst": round(max(values), 2)}


async def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--workers", type=int, default=1024)
    parser.add_argument("--processes", type=int, default=3, help="that the workers share")
    parser.add_argument("--losses", type=int, default=3)
    parser.add_argument("--profile", help="a prefix for the profiles of each of the lead's steps")
    options = parser.parse_args()
    options.cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, options.cores[1:] or options.cores)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as folder:
        async with Live(Path(folder), interval=1.0).running() as live:
            print(json.dumps(await measure(live, options)))


if __name__ == "__main__":
    asyncio.run(main())
