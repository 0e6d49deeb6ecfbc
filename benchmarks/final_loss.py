"""How far above exact training does a cheaper way end? Real training, with the pods emulated.

    python benchmarks/final_loss.py train runs/ends.jsonl resnet ratings --pods 2 --pods 4
    python benchmarks/final_loss.py score runs/ends.jsonl

Each run is the owner's whole recipe, and is paired with an exact run of the same seed and pods.
One exact run on two pods serves for all, unless the model has dropout, BatchNorm or the like.
`train` adds the runs that the file lacks. `score` exits with 1 if the limit on harm is passed.
A model is one of the corpus, one of streaming_recipes.py, or module:attribute. A way is one of:

    tolerance       tolerance=0.02 on a short link: it streams whenever its lead lets it
    min_bits=0.125  likewise, at those bits
    pinned          to that tolerance's bits
    default         the fewest bits that a job with no option may get, under CAUTIOUS_BY_DEFAULT
    2, 0.5:split    bits, and a landing if it streams, as under a pin
    cautious@0.5    a form of the bounded coder, and its bound
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import json
import math
import multiprocessing
import os
import time
from collections import defaultdict
from functools import cache, partial
from itertools import product
from pathlib import Path
from statistics import fmean, stdev
from typing import Annotated, NamedTuple
from unittest.mock import patch

import torch
import typer
from streaming_recipes import RECIPES

from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.lab.workloads.script import Script
from cotune.lab.workloads.workload import Workload

# Of the final loss; or, but for a tolerance's ways, of the loss's whole fall if that is more.
LIMIT, LIMIT_OF_FALL = 0.02, 0.005
# The models' mean share of their limits.
LIMIT_OF_MEAN = 0.25
EXACT, SUMMED = "exact", Setting(FULL_BITS, 1)

app = typer.Typer(add_completion=False, help=__doc__)


class Run(NamedTuple):
    seed: int
    pods: int
    model: str
    way: str


def recipe(name: str) -> Workload:
    return RECIPES.get(name) or find(name)


def word_of(way: str) -> dict[str, float]:
    """The owner's options, if the job is to be tuned."""
    name, _, bits = way.partition("=")
    return {name: float(bits or LIMIT)} if name in ("tolerance", "min_bits") else {}


def setting_of(run: Run) -> Setting:
    if word_of(run.way) or run.way in ("default", "pinned"):
        word = word_of("tolerance" if run.way == "pinned" else run.way)
        with patch("cotune.core.terms.CAUTIOUS_BY_DEFAULT", True):
            job = Script(recipe(run.model), seed=0, max_steps=1, **word).job
        offered = job._spec.placed(dict.fromkeys(range(run.pods), 1)).harmless
        return min((each for each in offered if each.streams == bool(word)), default=SUMMED)
    if "@" in run.way:
        form, bound = run.way.split("@")
        return Setting(2, 1, form=form, bound=float(bound))
    bits, _, landing = run.way.partition(":")
    return Setting(FULL_BITS if bits == EXACT else float(bits), 1, landing=landing)


@cache
def depends_on_pods(name: str) -> bool:
    """Whether its exact training does, as by dropout, or by comparing a batch's samples."""
    if name in RECIPES:
        return False
    workload = find(name)
    if workload.batch_size % 8 or name.startswith("hard_recipes"):
        return True
    model, parts = workload.seeded_model(0), (range(4), range(2), range(2, 4))
    whole, *halves = (workload.loss(model, workload.batch(part))[0].item() for part in parts)
    has_norms = any("BatchNorm" in type(each).__name__ for each in model.modules())
    return has_norms or not math.isclose(whole, sum(halves), rel_tol=1e-5)


def ends(run: Run) -> dict[str, object]:
    workload, setting, began = recipe(run.model), setting_of(run), time.process_time()
    word = (word := word_of(run.way)) and word | {"max_steps": workload.budget}
    job = EmulatedJob(workload, setting, run.seed, run.pods, average_weights=False, **word)
    job.spares, job.opens = bool(word), not word
    for pod in job.pods if run.model in RECIPES and workload.edit else ():
        pod.learner.updater.before_update = partial(workload.edit, pod.script.model)
    first, streamed, bought = workload.held_out_loss(job.model), 0, 0.0
    while job.steps < workload.budget:
        for pod in job.pods if run.model in RECIPES and workload.prepare else ():
            workload.prepare(pod.script.model, pod.script.optimizer, job.steps / workload.budget)
        if word:
            job.follow_lead(setting)
        streams = job.step().setting.streams
        streamed, bought = streamed + streams, bought + streams * job.signals.bought_bits
    job.finish()
    bits = setting.bits + bought / streamed if streamed else job.spine.take_sent_bits()
    return run._asdict() | {
        "first": first,
        "last": workload.held_out_loss(job.model),
        "bits": round(bits or setting.bits, 3),
        "streamed": round(streamed / job.steps, 3),
        "processor_s": round(time.process_time() - began),
    }


def read(file: Path) -> dict[Run, dict]:
    rows = map(json.loads, file.read_text().splitlines())
    return {Run(*(row[field] for field in Run._fields)): row for row in rows}


@app.command()
def train(
    file: Path,
    models: list[str],
    pods: Annotated[list[int], typer.Option(min=2, help="Repeat it.")] = [2],  # noqa: B006
    way: Annotated[list[str], typer.Option(help="Repeat it.")] = ["default"],  # noqa: B006
    seeds: Annotated[int, typer.Option(min=1)] = 8,
    first_seed: int = 100,
    processes: int = os.cpu_count() or 1,
) -> None:
    file.touch()
    wanted, done = [], read(file)
    for seed, count, model in product(range(first_seed, first_seed + seeds), pods, models):
        wanted.append(Run(seed, count if depends_on_pods(model) else 2, model, EXACT))
        wanted += (Run(seed, count, model, each) for each in way)
    runs = [run for run in dict.fromkeys(wanted) if run not in done]
    pool = multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,))
    with pool, file.open("a") as out:
        for row in pool.imap_unordered(ends, runs):
            print(json.dumps(row), file=out, flush=True)


def share_of_limit(label: str, pairs: list[tuple[dict, dict]]) -> float:
    first, last = (fmean(exact[key] for exact, _ in pairs) for key in ("first", "last"))
    excess = [(row["last"] - exact["last"]) / last for exact, row in pairs]
    is_strict = pairs[0][1]["way"] == "pinned" or word_of(pairs[0][1]["way"])
    limit = LIMIT if is_strict else max(LIMIT, LIMIT_OF_FALL * (first - last) / last)
    is_spread = len(excess) > 1 and all(map(math.isfinite, excess))
    error = stdev(excess) / math.sqrt(len(excess)) if is_spread else math.nan
    bits, streamed = (fmean(row.get(key, 0) for _, row in pairs) for key in ("bits", "streamed"))
    share = fmean(excess) / limit
    figures = f"{fmean(excess):+7.1%} ± {error:5.1%} of {limit:5.1%}, {len(pairs):2} seeds"
    figures += f", worst {max(excess):+6.1%}, {streamed:4.0%} streamed"
    print(f"{label:<44}{bits:6.2f} bits {figures}{'' if share <= 1 else ' OVER'}")
    return share


@app.command()
def score(files: list[Path]) -> None:
    rows = {run: row for file in files for run, row in read(file).items()}
    cells = defaultdict(lambda: defaultdict(list))
    for run, row in rows.items():
        pods = run.pods if depends_on_pods(run.model) else 2
        if run.way != EXACT and (exact := rows.get(run._replace(way=EXACT, pods=pods))):
            cells[f"{run.way}, {run.pods} pods"][run.model].append((exact, row))
    holds = bool(cells)
    for cell, models in sorted(cells.items()):
        shares = [share_of_limit(f"{cell}: {name}", models[name]) for name in sorted(models)]
        print(f"{cell}: on average {fmean(shares):.2f} of the limit, over {len(shares)} models")
        holds &= all(share <= 1 for share in shares) and fmean(shares) <= LIMIT_OF_MEAN
    raise typer.Exit(not holds)


if __name__ == "__main__":
    app()
