"""What local steps cost a workload's final loss, at its own budget and schedule.

    python benchmarks/local_steps.py lion-lm --pods 2 --pods 4 --setting 32:1 --setting 1:8:2

A setting is BITS:LOCAL_STEPS, and then the steps that a crossing takes; by default, all of them.
It is real training, with the pods emulated on one core. Each run prints one line of JSON.
"""

import json
import multiprocessing
from itertools import product

import torch
import typer

from cotune.core.configuration import Setting
from cotune.lab.workloads.catalogue import CORPUS, SET_ASIDE
from cotune.lab.workloads.emulation import EmulatedJob


def run(case: tuple[int, str, int, str]) -> dict:
    seed, setting, pods, name = case
    bits, local_steps, *crossing = setting.split(":")
    workload = CORPUS[name]
    job = EmulatedJob(workload, Setting(float(bits), 1, int(local_steps)), seed, pods)
    job.crossing_steps = int(crossing[0] if crossing else local_steps)
    for _ in range(workload.budget):
        job.step()
    job.finish()
    loss = workload.held_out_loss(job.model)
    return {"name": name, "pods": pods, "setting": setting, "seed": seed, "loss": loss}


def main(
    names: list[str],
    setting: list[str] | None = None,
    pods: list[int] | None = None,
    seed: list[int] | None = None,
    processes: int = 1,
) -> None:
    if closed := set(names) - (CORPUS.keys() - SET_ASIDE):
        raise typer.BadParameter(f"{min(closed)} is not an open workload of the corpus")
    cases = product(seed or [0], setting or ["32:1", "32:8"], pods or [2], names)
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for result in pool.imap_unordered(run, cases):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(main)
