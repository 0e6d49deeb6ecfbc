"""The fleet and the spines on which `ddp.py` compares cotune with stock DDP.

Larkspur has 40 jobs on 100 Gb/s, each with 1.5 GB of gradient and 400 ms a micro-batch. So on an
empty spine, shared evenly, a gradient in fp32 takes as long to cross as 12 micro-batches take to
compute. The spine here is sized to keep that ratio, from this machine's measured micro-batches.
"""

import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from functools import cache, cached_property
from math import prod
from pathlib import Path
from statistics import median

import torch

from cotune.lab.workloads.catalogue import WORKLOADS

MODELS = ("deep-lm", "wide-lm", "glyphs")
MICRO_BATCHES_PER_CROSSING = (1.5e9 * 8 * 40 / 100e9) / 0.4
# Other tenants' share of the congested spine: each for LOAD_S in turn, and then again.
LOADS = (0.70, 0.85, 0.95, 0.80, 0.90)
LOAD_S = 15
FAST_SPINE = 10e9 / 8
TIMING_S = 15


def micro_batch_s(name, workers, everyone):
    """One worker's median, timed while all the others compute too, as they share the machine."""
    torch.set_num_threads(1)
    workload, times = WORKLOADS[name], []
    model, samples = workload.seeded_model(0), range(workload.batch_size // workers)
    workload.held_out()
    everyone.wait()
    end = time.perf_counter() + TIMING_S
    while (began := time.perf_counter()) < end:
        model.zero_grad()
        workload.loss(model, workload.batch(samples))[0].backward()
        times.append(time.perf_counter() - began)
    return median(times)


@cache
def shapes(name):
    return tuple(tuple(p.shape) for p in WORKLOADS[name].model().parameters())[::-1]


def gradient_bytes(name):
    return 4 * sum(map(prod, shapes(name)))


@dataclass
class Arena:
    workers: int
    # Keeps each cotune run's history and logs, if given.
    out: Path | None = None

    @cached_property
    def compute_s(self):
        context, names = multiprocessing.get_context("spawn"), MODELS * self.workers
        with context.Manager() as manager, context.Pool(len(names)) as pool:
            everyone = manager.Barrier(len(names))
            times = pool.starmap(micro_batch_s, [(n, self.workers, everyone) for n in names], 1)
        return {name: median(times[index :: len(MODELS)]) for index, name in enumerate(MODELS)}

    @cached_property
    def scaled_spine(self):
        """In bytes a second."""
        rates = (gradient_bytes(name) / seconds for name, seconds in self.compute_s.items())
        return sum(rates) / MICRO_BATCHES_PER_CROSSING

    def scenario(self, spine, options, seed):
        """`spine` is congested, idle or fast; `options` holds each model's command-line options."""
        rate = FAST_SPINE if spine == "fast" else self.scaled_spine
        lines = [f'name = "ddp-{spine}"', f"seed = {seed}", "[network]", "pods = 2"]
        lines += [f'spine = "{rate * 8e-6:.1f} Mb/s"', "protect_tenants = true"]
        if spine == "congested":
            points = [[f"{turn * LOAD_S} s", load] for turn, load in enumerate(LOADS)]
            lines += ["[[background]]", 'transport = "udp"', f"load = {json.dumps(points)}"]
            lines += [f'repeat = "{len(LOADS) * LOAD_S} s"']
        for name, own in options.items():
            table = ", ".join(f"{key} = {json.dumps(value)}" for key, value in own.items())
            lines += ["[[jobs]]", f'name = "{name}"', f'model = "{name}"']
            lines += [f"workers = {self.workers}", f"target_loss = {WORKLOADS[name].target_loss}"]
            lines += [f"options = {{ {table} }}"]
        return "\n".join(lines) + "\n"

    def run_ddp(self, spine, options, seed):
        """Each job's outcome, by name."""
        with tempfile.TemporaryDirectory() as folder:
            scenario = Path(folder, "scenario.toml")
            scenario.write_text(self.scenario(spine, options, seed))
            return json.loads(_output(Path(__file__).with_name("ddp_fleet.py"), scenario))

    def run_cotune(self, spine, options, seed):
        """The same, under `joint`. A job that is to keep one setting has it as its `pin` option."""
        with tempfile.TemporaryDirectory(dir=self.out, prefix=f"{spine}-") as folder:
            scenario, run = Path(folder, "scenario.toml"), Path(folder, "run")
            scenario.write_text(self.scenario(spine, options, seed))
            printed = _output("-m", "cotune", "run", scenario, "--scale=1", "--out", run, "--json")
            result = json.loads(printed)
            if result["violations"]:
                sys.exit(f"the run broke a promise: {result['violations'][0]}")
            outcomes = {
                job["name"]: job | _last_object(run / "logs" / f"job-{number}-rank-0.log")
                for number, job in enumerate(result["jobs"])
            }
            if self.out:
                run.rename(f"{folder}-run")
            return outcomes


def _output(*arguments):
    """A run in which a job stops short of its target exits with 1, and still prints its result."""
    finished = subprocess.run(
        [sys.executable, *map(str, arguments)], capture_output=True, text=True
    )
    if not finished.stdout:
        sys.exit(finished.stderr)
    return finished.stdout


def _last_object(log):
    lines = log.read_text().splitlines()
    printed = [line for line in lines if line.startswith('{"reached"')]
    if not printed:
        sys.exit("\n".join([f"{log.name} ends without an outcome:", *lines[-20:]]))
    return json.loads(printed[-1])
