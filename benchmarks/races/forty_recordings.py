"""The simulator's recordings of the raced recipes: `python -m benchmarks.races.forty_recordings`.

A whole grid would take ten core-hours a model, so only a few streamed settings are trained. Any
other is the nearest run of its accumulation, stretched by what its bits cost at accumulation 1.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import json
import math
import multiprocessing
import os
from functools import partial

import numpy as np
import torch
import typer
from msgspec.structs import replace

from cotune.core.configuration import FULL_BITS, HALF_BITS, Setting
from cotune.lab.scenario.recording import Run
from cotune.lab.scenario.recording_csv import read_recording, write_recording
from cotune.lab.workloads import trace
from cotune.tuning.limits import STREAMED_BITS, TARGET_ONLY_BITS

from .suite import FOUND, goal_of, named, recipe, stored

RACE, FLOATS = "mid-curve", (FULL_BITS, HALF_BITS)
STREAMED = ((1 / 4, 1), (1 / 16, 1), (1 / 64, 1), (1 / 256, 1), (1 / 16, 2), (1 / 16, 4))
RECORDED = [Setting(FULL_BITS, 1), *(Setting(*knobs, landing="split") for knobs in STREAMED)]


def record(model, setting):
    most = round(goal_of(model, RACE)["batches"] * (2.2 + 0.8 * setting.accumulation))
    return trace.train(recipe(model, RACE, most), setting, 0, most)


def keep(model, traces):
    write_recording(FOUND / f"{model}.csv", [each.run().thinned() for each in traces])
    goals = stored(model, "goals")
    goals[RACE]["loss_noise"] = float(f"{traces[0].loss_noise():.2g}")
    (FOUND / f"{model}.goals.json").write_text(json.dumps(goals) + "\n")


def filled(model):
    """Sums of floats and every streamed setting, at each recorded accumulation."""
    target, runs = goal_of(model, RACE)["loss"], read_recording(FOUND / f"{model}.csv").runs
    streamed = sorted((run for run in runs if run.setting.streams), key=lambda run: run.setting)
    single = [run for run in streamed if run.setting.accumulation == 1]
    needed = [_needed(run, target) for run in single]

    def cost(bits):
        known = np.log([run.setting.bits for run in single])
        return math.exp(np.interp(math.log(bits), known, np.log(needed)))

    exact, found = next(run for run in runs if run.setting == Setting(FULL_BITS, 1)), []
    for accumulation in sorted({run.setting.accumulation for run in streamed}):
        alike = [run for run in streamed if run.setting.accumulation == accumulation]
        # A larger batch is taken to save a sum the same share of its steps as it saves streaming.
        saved = _needed(alike[-1], target) / cost(alike[-1].setting.bits)
        found += [_stretched(exact, Setting(bits, accumulation), saved) for bits in FLOATS]
        for bits in (*STREAMED_BITS, *TARGET_ONLY_BITS):
            run = min(alike[::-1], key=lambda run: abs(math.log2(run.setting.bits / bits)))
            stretch = cost(bits) / cost(run.setting.bits)
            found.append(_stretched(run, replace(run.setting, bits=bits), stretch))
    return found


def _needed(run, target):
    """A run that fell short would have needed half as much again, at a guess."""
    return min(run.step_reaching(target), 1.5 * run.steps[-1])


def _stretched(run, setting, stretch):
    rows = {math.ceil(round(row.step * stretch, 6)): row for row in run.rows}
    rows = [row._replace(step=step) for step, row in rows.items()]
    return Run.of(setting, rows, run.diverges_at * stretch)


def main(models: list[str], processes: int = os.cpu_count() or 1):
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for model in named(models):
            keep(model, pool.map(partial(record, model), RECORDED))


if __name__ == "__main__":
    typer.run(main)
