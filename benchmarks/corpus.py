"""Records the corpus, by real training with two pods emulated on one core for each run.

    python benchmarks/corpus.py record WORK --part 0/4    # and 1/4 to 3/4, on other machines
    python benchmarks/corpus.py gather WORK               # once their folders are merged

Only runs that neither the recordings nor WORK hold are made. A model has a *grid* of settings at a
constant rate, and *annealed* runs of its owner's recipe. `gather` adds them to the recordings, and
sets streaming beside the rung of as many bits. Unseen models are left out, unless they are named.
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import csv
import json
import math
import multiprocessing
import os
import time
from collections.abc import Iterator
from dataclasses import replace
from functools import cached_property, partial
from itertools import product
from pathlib import Path
from statistics import fmean, median
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
import torch
import typer

from cotune.codecs.ladder import RUNGS
from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.scenario.recording import Row
from cotune.lab.scenario.recording_csv import read_recording, write_recording
from cotune.lab.workloads import trace
from cotune.lab.workloads.catalogue import CORPUS, SET_ASIDE, WORKLOADS
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.tuning.limits import STREAMED_BITS

EXACT = Setting(FULL_BITS, 1)
# The target is the loss of the exact run after this share of the owner's budget.
LATE = 0.75
ENDS = "model", "bits", "accumulation", "landing", "seed", "final_loss"


class Task(NamedTuple):
    stage: str
    name: str
    setting: Setting
    seed: int = 0
    target: float = -math.inf
    max_batches: int = 0

    def path(self, work: Path) -> Path:
        knobs = "-".join(filter(None, knobs_of(self.setting)))
        return work / f"{self.stage}_{self.name}_{knobs}_{self.seed}.msgpack"


class Done(msgspec.Struct):
    run: trace.Trace
    seconds: float


def knobs_of(setting: Setting) -> tuple[str, str, str]:
    return f"{setting.bits:g}", str(setting.accumulation), setting.landing


def streamed(bits: float, accumulation: int = 1) -> Setting:
    return Setting(bits, accumulation, landing="split")


def rung_for(bits: float) -> Setting:
    """The coarsest that sends at least so many."""
    return Setting(min(rung for rung in RUNGS if rung >= bits), 1)


def read(path: Path) -> trace.Trace:
    return msgspec.msgpack.decode(path.read_bytes(), type=Done).run


def read_index(folder: Path) -> dict[str, dict[str, float]]:
    path = folder / "index.json"
    return json.loads(path.read_text()) if path.exists() else {}


def read_ends(folder: Path) -> dict[Task, float]:
    """The final losses of annealed runs."""
    path, ends = folder / "annealed.tsv", {}
    for row in csv.DictReader(
        path.read_text().splitlines() if path.exists() else (), delimiter="\t"
    ):
        setting = Setting.of(float(row["bits"]), int(row["accumulation"]), row["landing"])
        ends[Task("annealed", row["model"], setting, int(row["seed"]))] = float(row["final_loss"])
    return ends


def late_target(exact: trace.Trace) -> float:
    steps, best = [row.step for row in exact.rows], np.minimum.accumulate(exact.smoothed_losses())
    return float(f"{np.interp(LATE * steps[-1], steps, best):.4g}")


class Model:
    """What the recordings hold of one model, and the runs that they should."""

    def __init__(self, name: str, work: Path, out: Path) -> None:
        self.name, self.work, self.budget = name, work, WORKLOADS[name].budget
        holders = (each for each in (out, *out.glob("*")) if name in read_index(each))
        self.folder = next(holders, out / "unseen" if name in SET_ASIDE else out)
        self.path = self.folder / f"{name}.csv"
        self.runs = read_recording(self.path).by_setting if self.path.exists() else {}
        self.ends = {task: it for task, it in read_ends(self.folder).items() if task.name == name}
        # For a model that is not recorded yet, it fixes the target and the grid.
        self.reference = Task("reference", name, EXACT, max_batches=self.budget)

    @cached_property
    def keys(self) -> dict[str, float]:
        """To replay it with."""
        if self.runs:
            return read_index(self.folder)[self.name]
        exact = read(self.reference.path(self.work))
        return {"target_loss": late_target(exact), "loss_noise": float(f"{exact.loss_noise():.2g}")}

    def grid(self) -> Iterator[Task]:
        accumulations = sorted({setting.accumulation for setting in self.runs})
        if not accumulations:
            critical = read(self.reference.path(self.work)).noise_scale()
            accumulations = [a for a in (1, 2, 4, 8, 16) if a <= max(4, 2 * critical)]
        settings = [Setting(*knobs) for knobs in product(RUNGS, accumulations)]
        settings += [streamed(*knobs) for knobs in product(STREAMED_BITS, accumulations)]
        for setting in settings:
            cap = round(LATE * self.budget * (2.5 + 1.5 * setting.accumulation))
            yield Task("grid", self.name, setting, 0, self.keys["target_loss"], cap)

    def annealed(self, seeds: int) -> Iterator[Task]:
        """Further seeds are only for setting streaming beside the rungs."""
        task = partial(Task, "annealed", self.name)
        yield from (task(EXACT, seed) for seed in range(max(3, seeds)))
        yield from (task(Setting(FULL_BITS, accumulation)) for accumulation in (2, 4))
        yield from (task(Setting(bits, 1)) for bits in RUNGS if bits < 8)
        for bits, seed in product(STREAMED_BITS, range(seeds)):
            yield from (task(rung_for(bits), seed), task(streamed(bits), seed))

    def missing(self, seeds: int, again: bool) -> Iterator[Task]:
        for task in dict.fromkeys((*self.grid(), *self.annealed(seeds))):
            is_held = task.setting in self.runs if task.stage == "grid" else task in self.ends
            if not is_held or (again and task.setting.form):
                yield task

    def gather(self) -> None:
        """WORK's runs replace those held. Any that the grid no longer has are dropped."""
        runs = []
        for task in self.grid():
            if task.path(self.work).exists():
                runs.append(read(task.path(self.work)).run().thinned())
            elif task.setting in self.runs:
                runs.append(self.runs[task.setting])
        for task in self.annealed(seeds=len(list(self.work.glob(f"annealed_{self.name}_*")))):
            if task.path(self.work).exists():
                self.ends[task] = read(task.path(self.work)).rows[-1].loss
        self.folder.mkdir(parents=True, exist_ok=True)
        if runs:
            index = read_index(self.folder) | {self.name: self.keys}
            write_recording(self.path, sorted(runs, key=lambda run: run.setting))
            (self.folder / "index.json").write_text(json.dumps(index, indent=1) + "\n")
        ends = sorted((read_ends(self.folder) | self.ends).items())
        rows = ((it.name, *knobs_of(it.setting), str(it.seed), f"{end:.5g}") for it, end in ends)
        lines = ("\t".join(row) + "\n" for row in (ENDS, *rows))
        (self.folder / "annealed.tsv").write_text("".join(lines))

    def excess(self, bits: float) -> tuple[float, ...]:
        """Of the final loss over exact training's: streamed, and at the rung. Seeds are paired."""
        wanted = EXACT, streamed(bits), rung_for(bits)
        by_seed = (
            [self.ends.get(Task("annealed", self.name, setting, seed)) for setting in wanted]
            for seed in {task.seed for task in self.ends}
        )
        means = [
            fmean(each) for each in zip(*(it for it in by_seed if None not in it), strict=True)
        ]
        return tuple(math.inf if math.isnan(mean) else mean / means[0] - 1 for mean in means[1:])


def run(work: Path, task: Task) -> None:
    workload, began = WORKLOADS[task.name], time.process_time()
    if task.stage == "annealed":
        job = EmulatedJob(workload, task.setting, task.seed, average_weights=False)
        while job.steps * task.setting.accumulation < workload.budget:
            job.step()
        job.finish()
        result = trace.Trace(task.setting, [Row(job.steps, workload.held_out_loss(job.model))])
    else:
        workload = replace(workload.steady(), target_loss=task.target)
        result = trace.train(workload, task.setting, task.seed, task.max_batches)
    partial_file = work / f".{task.path(work).name}"
    partial_file.write_bytes(msgspec.msgpack.encode(Done(result, time.process_time() - began)))
    partial_file.replace(task.path(work))


def run_all(tasks: list[Task], work: Path, processes: int) -> None:
    work.mkdir(parents=True, exist_ok=True)
    if not (left := [task for task in tasks if not task.path(work).exists()]):
        return
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for number, _ in enumerate(pool.imap_unordered(partial(run, work), left), 1):
            print(f"{number} of {len(left)} runs", flush=True)


def compare(models: list[Model]) -> None:
    print(
        "Final loss over exact training's, annealed: streamed / at the rung of as many bits or more"
    )
    table = {model.name: [model.excess(bits) for bits in STREAMED_BITS] for model in models}
    columns = [list(filter(None, column)) for column in zip(*table.values(), strict=True)]
    for name, summary in ("median", median), ("worst", max):
        table[name] = [tuple(map(summary, zip(*column, strict=True))) for column in columns]
    print(f"{'bits':<14}", *(f"{bits:>18g}" for bits in STREAMED_BITS))
    for name, pairs in table.items():
        print(f"{name:<14}", *(f"{' / '.join(f'{it:+.1%}' for it in pair):>18}" for pair in pairs))


def main(
    verb: Literal["record", "gather"],
    work: Path,
    model: Annotated[list[str] | None, typer.Option(help="Repeat it. Default: the seen.")] = None,
    out: Path = Path("scenarios/recordings"),
    part: Annotated[str, typer.Option("--part", "--shard", help="Such as 0/4.")] = "0/1",
    only: Annotated[
        Literal["annealed", "streamed"] | None, typer.Option(help="Leave the others for later.")
    ] = None,
    seeds: Annotated[int, typer.Option(min=1, help="Of the annealed runs to compare.")] = 1,
    again: Annotated[bool, typer.Option(help="Also remake the coded rungs' runs.")] = False,
    processes: int = os.cpu_count() or 1,
) -> None:
    names = model or [name for name in CORPUS if name not in SET_ASIDE]
    models = [Model(name, work, out) for name in names]
    if verb == "gather":
        for each in models:
            each.gather()
        return compare(models)
    mine, parts = map(int, part.split("/"))
    run_all([each.reference for each in models if not each.runs], work, processes)
    tasks = [
        task
        for each in models
        for task in each.missing(seeds, again)
        if only in (None, task.stage, task.setting.streams and "streamed")
    ]
    # Annealed runs decide most, so they go first. Then the longest, so that processes end together.
    tasks.sort(key=lambda task: (task.stage, -task.setting.accumulation))
    run_all(tasks[mine::parts], work, processes)


if __name__ == "__main__":
    typer.run(main)
