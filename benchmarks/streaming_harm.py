"""How far above exact training does streaming end? Real training, with the pods emulated.

    python benchmarks/streaming_harm.py train resnet ratings --pods 2 --pods 4 > runs/ends.jsonl
    python benchmarks/streaming_harm.py score runs/ends.jsonl

Each run is the owner's whole recipe, streamed from its first step at the fewest bits that
tolerance=0.02 allows. It is paired with an exact run of the same seed and pods. `score` exits with
1 if a model's mean passes that limit.
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import json
import math
import multiprocessing
import os
from collections import defaultdict
from pathlib import Path
from random import Random
from statistics import fmean, stdev
from typing import Annotated, NamedTuple

import torch
import typer

from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.lab.workloads.script import Script

# Of the final loss; or of the loss's whole fall, if that is more.
LIMIT, LIMIT_OF_FALL = 0.02, 0.005

app = typer.Typer(add_completion=False, help=__doc__)


class Run(NamedTuple):
    model: str
    pods: int
    seed: int
    bits: float


def usual_bits(model: str, pods: int) -> list[float]:
    """Empty if the job would train as one model."""
    job = Script(find(model), seed=0, tolerance=LIMIT).job
    spec = job._spec.placed(dict.fromkeys(range(pods), 1))
    return sorted(each.bits for each in spec.harmless if each.streams)[:1]


def ends(run: Run) -> dict[str, object]:
    workload = find(run.model)
    setting = Setting(run.bits, 1, landing="" if run.bits == FULL_BITS else "split")
    job = EmulatedJob(workload, setting, run.seed, run.pods)
    first = workload.held_out_loss(job.model)
    while job.steps < workload.budget:
        job.step()
    job.finish()
    return run._asdict() | {"first": first, "last": workload.held_out_loss(job.model)}


@app.command()
def train(
    models: list[str],
    pods: Annotated[list[int], typer.Option(min=2, help="Repeat it.")] = [2],  # noqa: B006
    bits: Annotated[list[float] | None, typer.Option(help="In place of the default.")] = None,
    seeds: Annotated[int, typer.Option(min=1)] = 8,
    first_seed: int = 100,
    part: Annotated[str, typer.Option(help="Such as 0/4, for one of four machines.")] = "0/1",
    processes: int = os.cpu_count() or 1,
) -> None:
    cells = {(it, count): bits or usual_bits(it, count) for it in models for count in pods}
    runs = [
        Run(model, count, seed, each)
        for seed in range(first_seed, first_seed + seeds)
        for (model, count), streamed in cells.items()
        for each in streamed and (FULL_BITS, *streamed)
    ]
    Random(0).shuffle(runs)  # Or one part would get all of the longest model's.
    mine, parts = map(int, part.split("/"))
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for row in pool.imap_unordered(ends, runs[mine::parts]):
            print(json.dumps(row), flush=True)


@app.command()
def score(files: list[Path]) -> None:
    rows = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    by_run = {Run(*(row[field] for field in Run._fields)): row for row in rows}
    cells = defaultdict(list)
    for run, row in by_run.items():
        if run.bits != FULL_BITS and (exact := by_run.get(run._replace(bits=FULL_BITS))):
            cells[run.pods, run.bits, run.model].append(
                (exact["first"], exact["last"], row["last"])
            )
    passed = False
    for (pods, bits, model), pairs in sorted(cells.items()):
        first, exact, _ = map(fmean, zip(*pairs, strict=True))
        excess = [(streamed - last) / exact for _, last, streamed in pairs]
        limit = max(LIMIT, LIMIT_OF_FALL * (first - exact) / exact)
        over = not fmean(excess) <= limit
        is_spread = len(excess) > 1 and all(map(math.isfinite, excess))
        error = stdev(excess) / math.sqrt(len(excess)) if is_spread else math.nan
        figures = f"{fmean(excess):+7.1%} ± {error:5.1%} of {limit:5.1%}, {len(pairs):2} seeds"
        print(f"{pods} pods {bits:5g} bits {model:<14}{figures}{' OVER' * over}")
        passed |= over
    raise typer.Exit(passed)


if __name__ == "__main__":
    app()
