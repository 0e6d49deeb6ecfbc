"""How long the simulator takes over 30 minutes of 40 jobs with 256 workers each, on one core.

`--crowd 4096` instead runs so many of Larkspur's jobs at once, on a spine grown alike.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import itertools
import json
import time
from pathlib import Path

from msgspec.structs import replace

from cotune.lab.scenario.loading import load
from cotune.lab.simulator.comparison import run_policy

LARKSPUR = Path(__file__).parents[1] / "scenarios" / "larkspur.toml"
VIRTUAL_S = 1800.0
# Slow enough that nearly all jobs are still training at the end.
COMPUTE_FACTOR = 4


def crowded(scenario, count):
    turns = zip(range(count), itertools.cycle(scenario.jobs))
    jobs = tuple(replace(job, name=f"{job.name}-{number}", start=0.0) for number, job in turns)
    spine = scenario.network.spine * count / len(scenario.jobs)
    return replace(scenario, jobs=jobs, network=replace(scenario.network, spine=spine))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--policies", nargs="+", default=["joint", "fixed:2:4"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--crowd", type=int)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    larkspur = load(LARKSPUR)
    jobs = tuple(
        replace(job, workers=256, start=0.0, compute=max(job.compute, 0.25) * COMPUTE_FACTOR)
        for job in larkspur.jobs
    )
    scenario = replace(larkspur, jobs=jobs, deadline=VIRTUAL_S)
    if options.crowd:
        scenario = crowded(larkspur, options.crowd)
    figures = {}
    for policy in options.policies:
        seconds = []
        for _ in range(options.repeats):
            began = time.process_time()
            results = run_policy(scenario, policy)
            seconds.append(round(time.process_time() - began, 2))
        figures[policy] = {
            "cpu_s": sorted(seconds),
            "steps": sum(job.steps for job in results.jobs),
            "jobs_training_throughout": sum(not job.reached for job in results.jobs),
        }
    print(json.dumps(figures, indent=None if options.json else 2))


if __name__ == "__main__":
    main()
