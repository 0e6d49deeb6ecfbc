"""Trains workloads by their exact recipes, to check each one's learning rate, target and end.

    python benchmarks/recipes.py resnet ratings --rate 0.33 --rate 1 --rate 3 --processes 6

Two pods are emulated on one core; `--bits` shows what a rung costs at the same budget.
Each run prints one line of JSON.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import json
import multiprocessing
import time
from dataclasses import replace
from itertools import product
from statistics import median
from typing import Annotated

import torch
import typer

from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.workloads.catalogue import SET_ASIDE, find
from cotune.lab.workloads.emulation import EmulatedJob

EVALUATIONS = 10


def run(case: tuple[str, float, float, int]) -> dict:
    name, rate, bits, seed = case
    workload = find(name)
    workload = replace(workload, learning_rate=rate * workload.learning_rate)
    job = EmulatedJob(workload, Setting(bits, 1), seed)
    losses, noise_scales, training_s = [workload.held_out_loss(job.model)], [], 0.0
    for part in range(1, EVALUATIONS + 1):
        began = time.process_time()
        while job.steps < workload.budget * part / EVALUATIONS:
            job.step()
        ended = time.process_time()
        training_s += ended - began
        losses.append(workload.held_out_loss(job.model))
        noise_scales += [job.signals.noise_scale] if job.signals.noise_scale else []
    return {
        "name": name,
        "rate": float(f"{workload.learning_rate:.3g}"),
        "bits": bits,
        "seed": seed,
        "trained": sum(p.numel() for p in job.model.parameters() if p.requires_grad),
        "training_s": round(training_s),
        "evaluation_s": round(time.process_time() - ended, 2),
        "noise_scale": round(median(noise_scales), 2) if noise_scales else None,
        "losses": [float(f"{loss:.4g}") for loss in losses],
    }


def main(
    names: list[str],
    rate: Annotated[list[float] | None, typer.Option(help="Times the recipe's own.")] = None,
    bits: list[float] | None = None,
    seed: list[int] | None = None,
    processes: int = 1,
) -> None:
    if bits and (closed := SET_ASIDE.intersection(names)):
        raise typer.BadParameter(f"{min(closed)} is set aside, so it runs only at 32 bits")
    cases = product(names, rate or [1.0], bits or [FULL_BITS], seed or [0])
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for result in pool.imap_unordered(run, cases):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(main)
