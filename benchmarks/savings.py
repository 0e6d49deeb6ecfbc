"""Checks what cotune says it saved, and what observe mode forecasts, against other runs.

    python benchmarks/savings.py scenarios/small.toml scenarios/dozen.toml [--jobs 3]
    python benchmarks/savings.py scenarios/live/savings.toml --processes 1   # real training

Each scenario is run tuned; then again for each of some jobs, with that job alone in observe mode,
which is what a claim assumes; and once with every job in it. Times are from a job's first step.
"""

import argparse
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import median
from unittest import mock

import tomlkit
from msgspec.structs import replace

from cotune.history.events import JobAccounted
from cotune.history.files import read_history
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.simulator.simulation import Simulation


def live_history(path, observed):
    scenario = tomlkit.parse(path.read_text())
    for job in scenario["jobs"]:
        if job["name"] in observed:
            job["options"] = {**job.get("options", {}), "mode": "observe"}
    with tempfile.TemporaryDirectory() as scratch:
        copy, out = Path(scratch, path.name), Path(scratch, "run")
        copy.write_text(tomlkit.dumps(scenario))
        command = [sys.executable, "-m", "cotune", "run", copy, "--out", out, "--json"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return read_history(out)


def totals(path, observed):
    """Of each job, in a run where those named are only observed."""
    spec, found = ReplayJob.spec, {}

    def observing(job):
        return replace(spec(job), mode="observe") if job.name in observed else spec(job)

    def record(event):
        if isinstance(event, JobAccounted):
            found[event.job] = event.account.totals

    if isinstance((scenario := load(path)).jobs[0], ReplayJob):
        with mock.patch.object(ReplayJob, "spec", observing):
            Simulation(scenario, "joint", record).run()
    else:
        for event in live_history(path, observed):
            record(event)
    return found


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--processes", type=int, default=3)
    options, errors = parser.parse_args(), defaultdict(list)
    print("seconds: tuned, untuned, with all jobs untuned; their gap: claimed, and forecast")
    with ProcessPoolExecutor(options.processes) as pool:
        for path in options.scenarios:
            everyone = tuple(job.name for job in load(path).jobs)
            names = everyone[:: -(-len(everyone) // options.jobs)]
            cases = list(dict.fromkeys([(), everyone, *((name,) for name in names)]))
            runs = dict(zip(cases, pool.map(totals, [path] * len(cases), cases), strict=True))
            for name in names:
                ours, own, all_own = (runs[case][name] for case in ((), (name,), everyone))
                gap = own.seconds - ours.seconds
                predictions = {"the claim": ours.saved_s, "the forecast": own.forecast_s}
                for label, seconds in predictions.items():
                    errors[label].append(seconds / gap - 1)
                errors["bytes"].append(ours.saved_bytes / (own.sent_bytes - ours.sent_bytes) - 1)
                times = "".join(f"{each.seconds:7.0f}" for each in (ours, own, all_own))
                guesses = "".join(f"{seconds:7.0f}" for seconds in predictions.values())
                print(f"{path.stem:<12} {name:<10}{times}  saved {gap:5.0f}:{guesses}", flush=True)
    for label, each in errors.items():
        spread = f"from {min(each):+.0%} to {max(each):+.0%}"
        print(f"Error of {label}: median {median(each):+.0%}, {spread}")


if __name__ == "__main__":
    main()
