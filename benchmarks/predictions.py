"""Does a pinned run confirm the times that `cotune explain` predicts?

    python benchmarks/predictions.py [NAME ...]            # simulated, on the open recordings
    python benchmarks/predictions.py --live NAME ...       # live training

One job runs under `joint`, alone on a slow, steady link. Part of the way through it is explained,
pinned at one of the settings shown, and run to its end. docs/figures.md holds the figures.
"""

import asyncio
import json
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import product
from math import inf
from pathlib import Path
from statistics import fmean, median
from typing import Annotated

import no_harm
import typer

from cotune.cluster import find_cluster, jobs
from cotune.controller.core import status
from cotune.controller.core.work import Pin
from cotune.controller.requests import Explain
from cotune.core.errors import CotuneError
from cotune.history.events import StepMeasured, TargetReached
from cotune.history.files import read_history
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import Simulation, simulate
from cotune.lab.workloads.catalogue import find

RECORDINGS = Path(__file__).resolve().parents[1] / "scenarios" / "recordings"
INDEX = json.loads((RECORDINGS / "index.json").read_text())
LIMIT = 0.15
# In `explain`'s table: the preferred setting, and the third.
PLACES = (0, 2)
# When it is asked: simulated, as a share of the time unpinned; live, of the recipe's batches.
SIMULATED_SHARES, LIVE_SHARE = (0.25, 0.5, 0.75), 0.25
# Live, a gradient in fp32 takes this long to cross: about eight of a small model's steps.
CROSSING_S = 0.25
JOB, LAST_STEP = "job", 2**31 - 1
SCENARIO = """
[network]
spine = "100 Gb/s"
[[background]]
load = 0.95
[[jobs]]
name = "job"
workers = 16
gradient = "1.5 GB"
compute = "400 ms"
compute_jitter = 0.05
recording = "{recording}"
target_loss = {target_loss}
loss_noise = {loss_noise}
"""


def chosen(explanation, place):
    offered = [each for each in explanation.assessments if not each.ruled_out]
    return offered[min(place, len(offered) - 1)]


def measurements(events):
    return [event.measurement for event in events if isinstance(event, StepMeasured)]


def verdict(predicted, step, events, left_s):
    """Each time as [predicted, measured]. None is measured if the job never got there."""
    after = [each for each in measurements(events) if each.step > step]
    rounds = [each.step_s for each in after if each.setting == predicted.setting]
    return {
        "setting": str(predicted.setting),
        "round_s": [predicted.round_s, fmean(rounds) if rounds else None],
        "left_s": [predicted.left_s, left_s],
    }


def reached_at(events):
    return next((event.at for event in events if isinstance(event, TargetReached)), None)


def simulated(name, share, place):
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "alone.toml")
        path.write_text(SCENARIO.format(recording=RECORDINGS / f"{name}.csv", **INDEX[name]))
        scenario = load(path)
    asked_at, events = share * reached_at(simulate(scenario, "joint")), []
    simulation = Simulation(scenario, "joint", events.append)
    simulation.world.clock.run(until=asked_at)
    controller = simulation.control.controller
    explanation = status.explain(controller, asked_at, JOB, 0, LAST_STEP, ())
    predicted = chosen(explanation, place)
    simulation.control._perform(controller.command(asked_at, 1, Pin(JOB, predicted.setting)))
    simulation.run()
    left_s = ended - asked_at if (ended := reached_at(events)) else None
    return verdict(predicted, explanation.job.rounds, events, left_s)


async def pin_when_due(cluster, batches, place, run):
    """The step at which it was asked, and what was predicted."""
    while not run.done():
        time.sleep(0.5)
        try:
            told = await jobs.operator(cluster).ask(Explain(JOB, 0, LAST_STEP), status.Explanation)
        except CotuneError:
            continue  # The job has yet to start.
        if told.job.totals.batches >= batches:
            setting = (predicted := chosen(told, place)).setting
            await jobs.pin(cluster, JOB, setting.bits, setting.accumulation, setting.landing or 1)
            return told.job.rounds, predicted
    run.result()
    raise no_harm.RunFailed("the job ended before it was due to be explained")


def live(name, race, place):
    workload = find(name)
    gradient_bytes = sum(w.nbytes for w in workload.model().parameters() if w.requires_grad)
    with (
        no_harm.cluster(gradient_bytes / CROSSING_S) as admit,
        tempfile.TemporaryDirectory() as history,
        ThreadPoolExecutor(1) as pool,
    ):
        variables = admit(JOB) | {"COTUNE_HISTORY": history}
        cluster = find_cluster(Path(variables["COTUNE_TICKET"]).parent)
        run = pool.submit(no_harm.launch, name, race, 1, variables)
        due = LIVE_SHARE * workload.budget
        step, predicted = asyncio.run(pin_when_due(cluster, due, place, run))
        outcome, events = run.result(), list(read_history(Path(history)))
    spent_s = sum(each.step_s for each in measurements(events) if each.step <= step)
    arrived = race == "budget" or outcome["reached"]
    return verdict(predicted, step, events, outcome["training_s"] - spent_s if arrived else None)


def row(trial, case):
    result = {"case": case} | trial(*case)
    print(json.dumps(result), file=sys.stderr)
    return result


def summary(label, pairs):
    errors = [abs(guess / real - 1) if real and real > 0 else inf for guess, real in pairs]
    within = f"{sum(error <= LIMIT for error in errors)} of {len(errors)} within {LIMIT:.0%}"
    return f"{label}: {within}; median {median(errors):.0%}, worst {max(errors):.0%}"


def main(
    names: Annotated[list[str] | None, typer.Argument(help="Default: the open corpus.")] = None,
    is_live: Annotated[bool, typer.Option("--live")] = False,
    at_once: Annotated[int, typer.Option(help="Runs; a live one needs over two cores.")] = 1,
) -> None:
    if unknown := set(names or ()) - INDEX.keys():
        raise typer.BadParameter(f"{min(unknown)} is not one of {', '.join(INDEX)}")
    trial, kinds = (live, no_harm.RACES) if is_live else (simulated, SIMULATED_SHARES)
    cases = list(product(names or INDEX, kinds, PLACES))
    with ProcessPoolExecutor(at_once) as pool:
        rows = list(pool.map(row, [trial] * len(cases), cases))
    print(summary("a round", [each["round_s"] for each in rows]))
    for kind in kinds:
        print(summary(f"time left, {kind}", [r["left_s"] for r in rows if r["case"][1] == kind]))
    print(summary("time left", [each["left_s"] for each in rows]))


if __name__ == "__main__":
    typer.run(main)
