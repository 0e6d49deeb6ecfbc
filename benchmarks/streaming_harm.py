"""How far above exact training does streaming end? Real training, with the pods emulated.

    python benchmarks/streaming_harm.py train runs/harm.jsonl [RECIPE...]
    python benchmarks/streaming_harm.py score runs/harm.jsonl

The recipes are those of streaming_recipes.py. Each run is paired with an exact one of its seed.
`train` adds the runs that the file lacks. `score` exits with 1 if a mean passes 2%. The ways are:

    tolerance   tolerance=0.02 on a short link: it streams whenever its lead lets it
    pinned      at that tolerance's bits, from the first step
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import json
import multiprocessing
import os
from collections import defaultdict, deque
from functools import partial
from itertools import product
from pathlib import Path
from statistics import fmean
from typing import Annotated, NamedTuple

import torch
import typer
from streaming_recipes import RECIPES

from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.workloads.emulation import EmulatedJob

TOLERANCE, BITS, SUMMED = 0.02, {2: 0.35, 4: 1.0}, Setting(FULL_BITS, 1)

app = typer.Typer(add_completion=False, help=__doc__)


class Run(NamedTuple):
    recipe: str
    seed: int
    pods: int = 2
    way: str = "exact"


def tolerated(job: EmulatedJob) -> Setting:
    lead = job.pods[0]
    offered = lead.script.job._spec.placed(dict.fromkeys(range(len(job.pods)), 1)).harmless
    may_stream = job.signals.rehearsed_pods and not lead.learner.updater.premises.doubts
    return min((it for it in offered if it.kind.pods_differ and may_stream), default=SUMMED)


def ends(run: Run) -> dict[str, object]:
    recipe, is_tuned = RECIPES[run.recipe], run.way == "tolerance"
    setting = Setting(BITS[run.pods], 1, landing="split") if run.way == "pinned" else SUMMED
    terms = {"tolerance": TOLERANCE, "max_steps": recipe.budget} if is_tuned else {}
    job = EmulatedJob(recipe, setting, run.seed, run.pods, average_weights=False, **terms)
    job.spares, job.opens = is_tuned, not is_tuned
    for pod in job.pods if recipe.edit else ():
        pod.learner.updater.before_update = partial(recipe.edit, pod.script.model)
    # A change takes two steps to land.
    first, coming, streamed = recipe.held_out_loss(job.model), deque([setting] * 2), 0
    while job.steps < recipe.budget:
        for pod in job.pods if recipe.prepare else ():
            recipe.prepare(pod.script.model, pod.script.optimizer, job.steps / recipe.budget)
        job.setting = coming.popleft()
        streamed += job.step().setting.kind.pods_differ
        coming.append(tolerated(job) if is_tuned else setting)
    job.finish()
    last = recipe.held_out_loss(job.model)
    return run._asdict() | {"first": first, "last": last, "streamed": streamed / recipe.budget}


def read(file: Path) -> dict[Run, dict]:
    rows = map(json.loads, file.read_text().splitlines())
    return {Run(*(row[field] for field in Run._fields)): row for row in rows}


@app.command()
def train(
    file: Path,
    recipes: Annotated[list[str] | None, typer.Argument()] = None,
    way: Annotated[list[str], typer.Option(help="Repeat it.")] = ["tolerance", "pinned"],  # noqa: B006
    seeds: Annotated[int, typer.Option(min=1)] = 4,
    first_seed: int = 700,
    processes: int = os.cpu_count() or 1,
) -> None:
    file.touch()
    wanted, done = [], read(file)
    for seed, name in product(range(first_seed, first_seed + seeds), recipes or RECIPES):
        wanted += Run(name, seed), *(Run(name, seed, *each) for each in product(BITS, way))
    pool = multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,))
    with pool, file.open("a") as out:
        for row in pool.imap_unordered(ends, [run for run in wanted if run not in done]):
            print(json.dumps(row), file=out, flush=True)


@app.command()
def score(file: Path) -> None:
    rows, cells = read(file), defaultdict(list)
    for run, row in sorted(rows.items()):
        if run.way != "exact" and (exact := rows.get(Run(run.recipe, run.seed))):
            excess = row["last"] / exact["last"] - 1
            cells[run.way, run.recipe, run.pods].append((excess, row["streamed"]))
    holds = bool(cells)
    for (way, name, pods), runs in sorted(cells.items()):
        excess, streamed = zip(*runs, strict=True)
        holds &= (is_within := fmean(excess) <= TOLERANCE)
        figures = f"{fmean(excess):+7.1%}, worst {max(excess):+7.1%} of {len(runs)}"
        ending = f"{fmean(streamed):4.0%} streamed{'' if is_within else ' OVER'}"
        print(f"{way:<10}{name:<20}{pods} pods {figures}, {ending}")
    raise typer.Exit(not holds)


if __name__ == "__main__":
    app()
