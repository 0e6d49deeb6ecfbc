"""Tries the check for a rank's outlying gradients on the corpus: false alarms, and faults found.

    python benchmarks/outliers.py resnet ratings --workers 2 --workers 16 --seed 1 --processes 4
    python benchmarks/outliers.py resnet --fault 1000

The ranks take turns on one model, with exact sums, and each step's batch is cut among them at
random places. With `--fault`, the last rank's gradient becomes noise of so many times its size
halfway through. Each run prints one line of JSON.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import json
import multiprocessing
from itertools import islice, product

import numpy as np
import torch
import typer
from torch.nn.utils import clip_grad_norm_, parameters_to_vector

from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import shuffled
from cotune.worker.core.outliers import Baseline, OutlierCheck, Sums


def gradient_of(workload, model, weights, numbers) -> tuple[torch.Tensor, float]:
    if not len(numbers):
        return torch.zeros(()), 0.0
    loss, count = workload.loss(model, workload.batch(numbers.tolist()))
    parts = torch.autograd.grad(loss, weights, materialize_grads=True)
    return parameters_to_vector(part.to_dense().contiguous() for part in parts), float(count)


def run(case: tuple[str, int, int, float, int]) -> dict:
    name, workers, seed, fault, steps = case
    workload, random = find(name), np.random.default_rng(seed)
    model, order = workload.seeded_model(seed), shuffled(workload.samples, seed)
    optimizer, scheduler = workload.scheduled_optimizer(model)
    weights = [each for each in model.parameters() if each.requires_grad]
    ranks = [(OutlierCheck(rank), Baseline()) for rank in range(workers)]
    steps, baseline = min(steps, workload.budget or steps), ranks[0][1]
    suspect_steps, leap, named = 0, 0.0, []
    for step in range(1, steps + 1):
        numbers = np.array(list(islice(order, workload.batch_size)))
        # In pairs, as BatchNorm refuses a single sample.
        cuts = 2 * np.sort(random.integers(len(numbers) // 2 + 1, size=workers - 1))
        total, count, sums = torch.zeros(()), 0.0, np.array(Sums(), np.float32)
        for (check, its), share in zip(ranks, np.split(numbers, cuts), strict=True):
            gradient, own_count = gradient_of(workload, model, weights, share)
            if fault and step > steps // 2 and check is ranks[-1][0]:
                gradient = fault * gradient.square().mean().sqrt() * torch.randn_like(gradient)
            sums += np.array(check.measure(its, float(gradient.norm()), own_count), np.float32)
            total, count = total + gradient, count + own_count
        if step > 3 and sums[0]:
            leap = max(leap, Sums(*sums.tolist()).largest)
        for check, its in ranks:
            check.judge(its, sums.tolist(), count)
        suspect_steps += baseline.is_suspect(finished=False)
        if named := [n for n, (check, its) in enumerate(ranks) if check.verdict(its, False)]:
            break
        parts = (total / count).split([each.numel() for each in weights])
        for weight, part in zip(weights, parts, strict=True):
            weight.grad = part.view_as(weight)
        clip_grad_norm_(weights, workload.max_grad_norm or float("inf"))
        optimizer.step()
        scheduler.step()
    told = {"name": name, "workers": workers, "seed": seed, "fault": fault, "steps": step}
    late = {"steps_to_stop": step - steps // 2} if fault and named else {}
    return told | {"leap": round(leap, 1), "suspect_steps": suspect_steps, "named": named} | late


def main(
    names: list[str],
    workers: list[int] | None = None,
    seed: list[int] | None = None,
    fault: list[float] | None = None,
    steps: int = 500,
    processes: int = 1,
) -> None:
    cases = product(names, workers or [2], seed or [0], fault or [0.0], [steps])
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for result in pool.imap_unordered(run, cases):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(main)
