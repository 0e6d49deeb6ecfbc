"""Holds what cotune says it saved, and would save, against the runs that it speaks of.

    python benchmarks/savings.py scenarios/small.toml scenarios/dozen.toml [--jobs 3]   # simulated
    python benchmarks/savings.py --live lstm-lm student    # live training, of a fixed budget

A job is tuned (live, with tolerance=0.02); run in observe mode, which a claim assumes; and, live,
with each option that `explain` advised. Other jobs stay as they were. Times are from step 1.

Advice names a setting, and is given only if that is forecast to save a quarter of the time. The run
that follows it must take that kind of step and save that much, or this exits with 1. So it does if
the least that was claimed or forecast is more than the run saved.
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import argparse
import json
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from math import inf
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from unittest import mock

import no_harm
from msgspec.structs import replace

from cotune.controller.core.advice import _WORTH_SAYING
from cotune.history.events import JobAccounted
from cotune.history.files import read_history
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.simulator.simulation import Simulation

# Live: the steps, and the time that a gradient in fp32 takes to cross the capped link.
STEPS, CROSSING_S = 200, 1.2


def simulate(path, observed):
    """Each job's totals, in a run where the one named is only observed."""
    spec, found = ReplayJob.spec, {}

    def observing(job):
        return replace(spec(job), mode="observe") if job.name == observed else spec(job)

    def record(event):
        if isinstance(event, JobAccounted):
            found[event.job] = event.account.totals

    with mock.patch.object(ReplayJob, "spec", observing):
        Simulation(load(path), "joint", record).run()
    return found


def simulated(pool, path, jobs):
    everyone = [job.name for job in load(path).jobs]
    names = everyone[:: -(-len(everyone) // jobs)]
    tuned, *observed = pool.map(partial(simulate, path), [None, *names])
    for name, run in zip(names, observed, strict=True):
        yield from claims(f"{path.stem} {name}", tuned[name], run[name])


def claims(name, ours, own):
    """Each is: whose, what, the truth, and the ends of the range."""
    gap = own.seconds - ours.seconds
    yield name, "seconds saved", gap, ours.least_saved_s, ours.most_saved_s
    yield name, "seconds forecast", gap, own.least_forecast_s, inf


def train(name, options):
    """One rank of an owner's script that has a budget and no target."""
    from cotune.lab.workloads.catalogue import find
    from cotune.lab.workloads.script import loader
    from cotune.torch import Job

    workload = find(name)
    model = workload.seeded_model(1)
    optimizer, clip = workload.optimizer(model.parameters()), workload.max_grad_norm
    job = Job(model, optimizer, loader(workload), max_steps=STEPS, max_grad_norm=clip, **options)
    for step in job.steps():
        for batch in step:
            loss, count = workload.loss(model, batch)
            step.backward(loss, count=count)
        step.commit()


def launch(variables, name, options):
    variables = no_harm.ENVIRONMENT | variables | {"OMP_NUM_THREADS": "1", "WORLD_SIZE": "2"}
    command = [sys.executable, __file__, "--rank", json.dumps(options), name]
    ranks = [
        subprocess.Popen(command, env=variables | {"RANK": rank, "COTUNE_POD": rank})
        for rank in "01"
    ]
    if [rank.wait() for rank in ranks] != [0, 0]:
        raise no_harm.RunFailed(f"{name} failed with {options}")


def live(name):
    from cotune.lab.workloads.catalogue import find

    parameters = find(name).seeded_model(1).parameters()
    gradient_bytes = 4 * sum(each.numel() for each in parameters if each.requires_grad)

    def run(options):
        """The job's accounts, in a cluster of its own so that no run learns from another."""
        word = {} if "extra_training" in options else {"tolerance": 0.02}
        with TemporaryDirectory() as history, TemporaryDirectory() as stash:
            with no_harm.cluster(gradient_bytes / CROSSING_S, Path(history)) as admit:
                launch(admit("job") | {"COTUNE_STASH": stash}, name, word | options)
            events = read_history(Path(history))
        return [event.account for event in events if isinstance(event, JobAccounted)]

    tuned = run({})[-1]
    found = list(claims(name, tuned.totals, run({"mode": "observe"})[-1].totals))
    for advice in tuned.suggestions:
        pairs = (each.split("=") for each in advice.option.split(", "))
        advised = run({option: json.loads(value.lower()) for option, value in pairs})
        gain = 100 * (1 - advised[-1].totals.seconds / tuned.totals.seconds)
        took = [each.stay[0] for each in advised if each.stay]
        as_named = sum(each.kind == advice.setting.kind for each in took)
        whose = f"{name} {advice.option} ({advice.setting}; ended at {took[-1]})"
        found.append((whose, "percent advised", gain, 100 * _WORTH_SAYING, 100))
        found.append((whose, "reports advised", as_named, 1, len(took)))
    return found


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help="scenarios, or with --live workloads")
    parser.add_argument("--live", action="store_true")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--rank", type=json.loads, help=argparse.SUPPRESS)
    options, by_kind = parser.parse_args(), defaultdict(list)
    if options.rank is not None:
        return train(*options.cases, options.rank)
    with ProcessPoolExecutor(options.processes) as pool:
        simulations = (simulated(pool, Path(path), options.jobs) for path in options.cases)
        for rows in pool.map(live, options.cases) if options.live else simulations:
            for name, kind, truth, least, most in rows:
                by_kind[kind].append((truth, least, most))
                print(
                    f"{name:<72}{kind:<18}{least:7.0f} to {most:<7.0f}was {truth:.0f}", flush=True
                )
    for kind, rows in by_kind.items():
        below = sum(truth < least for truth, least, _ in rows)
        above = sum(truth > most for truth, _, most in rows)
        width = median((most - least) / (abs(truth) or 1) for truth, least, most in rows)
        print(
            f"{kind}: {len(rows) - below - above} of {len(rows)} in range, {below} below it and "
            f"{above} above. The median range is {width:.2f} times the truth wide."
        )
    return int(any(truth < least for rows in by_kind.values() for truth, least, _ in rows))


if __name__ == "__main__":
    sys.exit(main())
