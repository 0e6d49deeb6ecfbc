"""One rank of a live run: `python -m races.rank TOLD`, where TOLD is JSON from `arena`.

It reads torchrun's variables. Rank 0 leaves its outcome in the run's folder.
"""

# ruff: noqa: E402

import json
import os
import sys
import time
from collections import Counter
from copy import deepcopy
from functools import partial
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import cotune

# Another checkout's cotune, which may have no lab, trains this one's models under this one's judge.
SOURCE = Path(__file__).parents[2] / "src/cotune"
cotune.__path__.append(str(SOURCE))
import cotune.lab

cotune.lab.__path__.insert(0, str(SOURCE / "lab"))

from cotune.lab.workloads.judge import Judge
from cotune.torch import Job

from . import methods
from .suite import RACES, recipe, sampler

LONGEST_START_S = 300


def wait_for_all(folder, workers):
    """Models take unequal times to load, and an early one would have the spine to itself."""
    (folder / f"ready-{os.getpid()}").touch()
    deadline = time.monotonic() + LONGEST_START_S
    while len(list(folder.glob("ready-*"))) < workers:
        if time.monotonic() > deadline:
            sys.exit("another job of the run never started")
        time.sleep(0.05)


def train_with_cotune(workload, options, seed, to_target, wait_for_start):
    """An owner's script. Rank 0's outcome, from its weights at the moment that the clock stops."""
    model = timed = workload.seeded_model(seed)
    optimizer, scheduler = workload.scheduled_optimizer(model)
    order, workers = sampler(workload, seed), int(os.environ["WORLD_SIZE"])
    # With a generator of its own it leaves dropout the very draws that it has under the peers.
    size = workload.batch_size // workers
    loader = DataLoader(
        range(workload.samples),
        size,
        sampler=order,
        collate_fn=workload.batch,
        generator=torch.Generator(),
    )
    given = {"target_loss": workload.target_loss, "stop_at_target": False}
    given = given if to_target else {"epochs": 1}
    given |= {k: tuple(v) if isinstance(v, list) else v for k, v in options["job"].items()}
    judge, settings, stopped, gave_up = Judge(workload), Counter(), False, False
    spare, clip = deepcopy(model), workload.max_grad_norm
    job = Job(model, optimizer, loader, scheduler=scheduler, max_grad_norm=clip, **given)
    wait_for_start()
    for step in job.steps():
        judge.begin_step()
        for batch in step:
            loss, count = workload.loss(model, batch)
            step.backward(loss, count=count)
        result = step.commit()
        if job.rank != 0 or stopped or not result.applied:
            continue
        # The job steps the scheduler once for each of the owner's batches.
        batches = scheduler.last_epoch - judge.batches
        settings[str(result.setting)] += batches
        judge.end_step(model if to_target else None, batches)
        gave_up = judge.training_s > options["give_up_s"]
        if stopped := judge.reached or judge.diverged or gave_up:
            job.stop(reached_target=judge.reached)
        elif judge.batches >= workload.budget:
            # The end of a job may do untimed work on the weights.
            spare.load_state_dict(model.state_dict())
            timed = spare
            if stopped := to_target:
                job.stop()
    if job.rank != 0:
        return None
    outcome = judge.outcome() | {"settings": settings, "gave_up": gave_up}
    if not to_target:
        # What the script has once its loop has ended, which includes saving a checkpoint.
        outcome["ended"] = {
            "seconds": outcome["seconds"],
            "loss": methods.end_loss(workload, model),
        }
        outcome["held_out_loss"] = methods.end_loss(workload, timed)
        if timed is model:
            outcome["training_s"] = outcome["seconds"]
    return outcome


def main(entry, folder, number, jobs):
    model, race, method, options, batches, seed = entry
    torch.set_num_threads(1)
    start = partial(wait_for_all, Path(folder), jobs * RACES[race].pods)
    arguments = recipe(model, race, batches), options, seed, RACES[race].goal == "mid-curve", start
    report = Path(folder, f"outcome-{number}.json").write_text
    if method == "cotune":
        if outcome := train_with_cotune(*arguments):
            report(json.dumps(outcome | {"source": str(Path(cotune.__file__).parent)}))
        return
    dist.init_process_group("gloo")
    outcome = methods.train(method, *arguments)
    if dist.get_rank() == 0:
        report(json.dumps(outcome))
        # A tidy exit would wait for fragments in flight.
        os._exit(0)
    sys.stdin.read()


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
