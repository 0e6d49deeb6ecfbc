"""Checks what cotune says it saved, and what observe mode forecasts, against simulated runs.

    python benchmarks/savings.py scenarios/small.toml scenarios/dozen.toml [--jobs 3]

Each scenario is run tuned; then again for each of some jobs, with that job alone in observe mode,
which is what a claim assumes; and once with every job in it. Times are from a job's first step.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import median
from unittest import mock

from msgspec.structs import replace

from cotune.history.events import JobAccounted
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.simulator.simulation import Simulation


def totals(path, observed):
    """Of each job, in a run where those named are only observed."""
    spec, found = ReplayJob.spec, {}

    def observing(job):
        return replace(spec(job), mode="observe") if job.name in observed else spec(job)

    def record(event):
        if isinstance(event, JobAccounted):
            found[event.job] = event.account.totals

    with mock.patch.object(ReplayJob, "spec", observing):
        Simulation(load(path), "joint", record).run()
    return found


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--processes", type=int, default=3)
    options, claims, forecasts = parser.parse_args(), [], []
    print("seconds: tuned, forecast | untuned, claimed, at least | with all jobs untuned")
    with ProcessPoolExecutor(options.processes) as pool:
        for path in options.scenarios:
            everyone = [job.name for job in load(path).jobs]
            names = everyone[:: -(-len(everyone) // options.jobs)]
            cases = [(), everyone, *([name] for name in names)]
            tuned, untuned, *alone = pool.map(totals, [path] * len(cases), cases)
            for name, run in zip(names, alone, strict=True):
                ours, own = tuned[name], run[name]
                claimed, least = ours.seconds + ours.saved_s, ours.seconds + ours.least_saved_s
                forecast = own.seconds - own.forecast_s
                claims.append(claimed / own.seconds - 1)
                forecasts.append(forecast / ours.seconds - 1)
                print(
                    f"{path.stem:<12} {name:<10} {ours.seconds:7.0f} {forecast:7.0f}"
                    f" {forecasts[-1]:+5.0%} | {own.seconds:7.0f} {claimed:7.0f}"
                    f" {claims[-1]:+5.0%} {least:7.0f} | {untuned[name].seconds:7.0f}",
                    flush=True,
                )
    for label, errors in (("forecast tuned time", forecasts), ("claimed untuned time", claims)):
        spread = f"from {min(errors):+.0%} to {max(errors):+.0%}"
        print(f"Error of the {label}: median size {median(map(abs, errors)):.0%}, {spread}")


if __name__ == "__main__":
    main()
