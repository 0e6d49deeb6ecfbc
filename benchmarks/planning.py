"""Time of one planning pass of `joint`, on one core, inside a simulated run.

    python benchmarks/planning.py --jobs 400 --pods 96 --json

Jobs arrive within a minute and train for the rest of the run, under a load that keeps changing.
Half of them belong to families. The times are CPU time, so other work on the machine matters less.
"""

import argparse
import json
import random
import tempfile
import time
from pathlib import Path
from unittest import mock

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)
import numpy as np

from cotune.controller.heap import collect_seldom
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import Simulation
from cotune.tuning.search import SearchPolicy

RECORDINGS = Path(__file__).resolve().parents[1] / "scenarios" / "recordings"
TARGETS = {"lion-lm": 1.87, "clicks": 0.52, "conv-lm": 1.85}
GROUP = 5


def scenario_text(jobs, pods, seconds):
    draws = random.Random(0)
    lines = ['name = "planning"', f'deadline = "{seconds} s"', "[network]", f"pods = {pods}"]
    lines += ['spine = "100 Gb/s"']
    for pod in range(pods):
        load = [[f"{at} s", round(draws.uniform(0.7, 0.95), 2)] for at in range(0, seconds, 47)]
        lines += ["[[background]]", 'transport = "udp"', f"pods = [{pod}]"]
        lines += [f"load = {json.dumps(load)}"]
    for group in range(jobs // GROUP):
        model = draws.choice(sorted(TARGETS))
        lines += ["[[jobs]]", f'name = "g{group}"', f"count = {GROUP}", "workers = 256"]
        lines += [f"pods = {draws.sample(range(pods), 2)}", f'start = "{draws.randrange(60)} s"']
        lines += ['gradient = "1.5 GB"', f'compute = "{draws.randrange(300, 800)} ms"']
        lines += [f'recording = "{RECORDINGS / model}.csv"', f"target_loss = {TARGETS[model]}"]
        lines += ["compute_jitter = 0.05", "loss_noise = 0.1", "mirror = true"]
        lines += [f'family = "{model}-{group % 8}"'] * (group % 2)
    return "\n".join(lines) + "\n"


def passes_ms(jobs, pods, seconds):
    times, plan = [], SearchPolicy.plan

    def timed(policy, now, views):
        began = time.process_time()
        decisions = plan(policy, now, views)
        times.append(1e3 * (time.process_time() - began))
        return decisions

    with tempfile.TemporaryDirectory() as folder, mock.patch.object(SearchPolicy, "plan", timed):
        path = Path(folder, "planning.toml")
        path.write_text(scenario_text(jobs, pods, seconds))
        collect_seldom()  # As a replica does.
        Simulation(load(path), "joint", lambda event: None).run()
    return np.array(times)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--jobs", type=int, default=400)
    parser.add_argument("--pods", type=int, default=96)
    parser.add_argument("--seconds", type=int, default=400, help="of simulated time")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    times = passes_ms(options.jobs, options.pods, options.seconds)
    figures = {"passes": len(times), "mean_ms": times.mean(), "median_ms": np.median(times)}
    figures |= {"p99_ms": np.percentile(times, 99), "worst_ms": times.max()}
    if options.json:
        print(json.dumps(figures))
    else:
        print(*(f"{name} {value:.4g}" for name, value in figures.items()), sep=", ")


if __name__ == "__main__":
    main()
