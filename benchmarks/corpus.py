"""Records the corpus, by real training with two pods emulated on one core for each run.

    python benchmarks/corpus.py references WORK    # exact runs, which fix each target and grid
    python benchmarks/corpus.py grid WORK          # every setting, at a constant rate
    python benchmarks/corpus.py annealed WORK      # the owner's own recipe, to its end
    python benchmarks/corpus.py gather WORK --out scenarios/recordings

Each run leaves a file in WORK, and is not made again. To use several machines, give each a
`--shard`, such as 0/4, and merge their folders after each stage. Nothing is printed of a result.
"""

import json
import math
import multiprocessing
import os
import time
from collections.abc import Iterator
from dataclasses import replace
from itertools import product
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
import torch
import typer

from cotune.codecs.ladder import RUNGS
from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.scenario.recording import Row, Run
from cotune.lab.scenario.recording_csv import write_recording
from cotune.lab.workloads import trace
from cotune.lab.workloads.catalogue import CORPUS, SET_ASIDE, WORKLOADS
from cotune.lab.workloads.emulation import EmulatedJob

EXACT = Setting(FULL_BITS, 1)
LOCAL = [
    Setting(bits, 1, 2**power) for bits in (16.0, 4.0, 2.0, 1.0, 0.25) for power in range(1, 6)
]
# The target is the loss of the exact run after this share of the owner's budget.
LATE = 0.75


class Task(NamedTuple):
    stage: str
    name: str
    setting: Setting
    seed: int = 0
    target: float = -math.inf
    max_batches: int = 0
    # Only to start the longest runs first.
    seconds: float = 0.0

    def path(self, work: Path) -> Path:
        knobs = "-".join(f"{knob:g}" for knob in msgspec.structs.astuple(self.setting))
        return work / f"{self.stage}_{self.name}_{knobs}_{self.seed}.msgpack"


class Done(msgspec.Struct):
    run: trace.Trace
    seconds: float


def read(path: Path) -> Done:
    return msgspec.msgpack.decode(path.read_bytes(), type=Done)


def reference(name: str) -> Task:
    return Task("reference", name, EXACT, max_batches=WORKLOADS[name].budget)


def late_target(exact: trace.Trace) -> float:
    steps, best = [row.step for row in exact.rows], np.minimum.accumulate(exact.smoothed_losses())
    return float(f"{np.interp(LATE * steps[-1], steps, best):.4g}")


def grid(name: str, work: Path) -> Iterator[Task]:
    done = read(reference(name).path(work))
    critical, budget = done.run.noise_scale(), WORKLOADS[name].budget
    accumulations = [a for a in (1, 2, 4, 8, 16) if a <= max(4, 2 * critical)]
    for setting in (*(Setting(*knobs) for knobs in product(RUNGS, accumulations)), *LOCAL):
        cap = round(LATE * budget * (2.5 + 1.5 * setting.accumulation))
        batches = (setting.accumulation + min(critical, 10)) / (1 + min(critical, 10))
        seconds = done.seconds * batches * (1.5 if setting.bits < 1 or setting in LOCAL else 1)
        yield Task("grid", name, setting, 0, late_target(done.run), cap, seconds)


def annealed(name: str) -> Iterator[Task]:
    settings = [Setting(bits, 1) for bits in RUNGS if bits not in (16, 8)] + [
        Setting(FULL_BITS, a) for a in (2, 4)
    ]
    settings += [Setting(4.0, 1, count) for count in (2, 8, 32)]
    yield from (Task("annealed", name, setting) for setting in settings)
    yield from (Task("annealed", name, EXACT, seed) for seed in (1, 2))


def run(task_and_work: tuple[Task, Path]) -> None:
    task, work = task_and_work
    workload, began = WORKLOADS[task.name], time.process_time()
    if task.stage == "annealed":
        job = EmulatedJob(workload, task.setting, task.seed)
        while job.steps * task.setting.accumulation < workload.budget:
            job.step()
        job.finish()
        result = trace.Trace(task.setting, [Row(job.steps, workload.held_out_loss(job.model))])
    else:
        workload = replace(workload.steady(), target_loss=task.target)
        result = trace.train(workload, task.setting, task.seed, task.max_batches)
    task.path(work).write_bytes(msgspec.msgpack.encode(Done(result, time.process_time() - began)))


def thinned(run: Run) -> Run:
    """Fewer rows and digits. Rows are closer together late in a run, where targets lie."""
    rows = []
    for row in run.rows:
        growth = 1.12 if row.step > run.steps[-1] / 3 else 1.35
        if not rows or row.step >= growth * rows[-1].step + 1 or row is run.rows[-1]:
            rows.append(row)
    digits = (9, 5, 2, 2, 2, 2, 2)
    rounded = [
        Row(*(float(f"{x:.{d}g}") for x, d in zip(row, digits, strict=True))) for row in rows
    ]
    return Run.of(run.setting, rounded, run.diverges_at)


def gather(names: list[str], work: Path, out: Path) -> None:
    """The recordings, the keys to replay each with, and the table of annealed runs."""
    out.mkdir(parents=True, exist_ok=True)
    index, ends = {}, [("model", *Setting.__struct_fields__, "seed", "final_loss")]
    for name in names:
        exact = read(reference(name).path(work)).run
        runs = [read(path).run.run() for path in work.glob(f"grid_{name}_*")]
        write_recording(out / f"{name}.csv", map(thinned, sorted(runs, key=lambda r: r.setting)))
        noise = float(f"{exact.loss_noise():.2g}")
        index[name] = {"target_loss": late_target(exact), "loss_noise": noise}
        for task in filter(lambda task: task.path(work).exists(), annealed(name)):
            knobs = (f"{knob:g}" for knob in msgspec.structs.astuple(task.setting))
            loss = read(task.path(work)).run.rows[-1].loss
            ends.append((name, *knobs, str(task.seed), f"{loss:.5g}"))
    (out / "index.json").write_text(json.dumps(index, indent=1) + "\n")
    (out / "annealed.tsv").write_text("".join("\t".join(end) + "\n" for end in ends))


def main(
    stage: Literal["references", "grid", "annealed", "gather"],
    work: Path,
    model: Annotated[list[str] | None, typer.Option(help="Repeat it. Default: all.")] = None,
    out: Path = Path("scenarios/recordings"),
    shard: str = "0/1",
    processes: int = os.cpu_count() or 1,
) -> None:
    names = model or list(CORPUS)
    if stage == "gather":
        gather([name for name in names if name not in SET_ASIDE], work, out)
        if closed := [name for name in names if name in SET_ASIDE]:
            gather(closed, work, out / "set-aside")
        return
    stages = {"references": lambda name: [reference(name)], "annealed": annealed}
    stages["grid"] = lambda name: grid(name, work)
    tasks = sorted(
        (task for name in names for task in stages[stage](name)), key=lambda t: -t.seconds
    )
    mine, shards = map(int, shard.split("/"))
    work.mkdir(parents=True, exist_ok=True)
    left = [(task, work) for task in tasks[mine::shards] if not task.path(work).exists()]
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for number, _ in enumerate(pool.imap_unordered(run, left), 1):
            print(f"{number} of {len(left)} runs", flush=True)


if __name__ == "__main__":
    typer.run(main)
