"""One rank of a live race: `python -m peers_rank ENTRY`, where ENTRY is JSON from `peers_arena`.

It reads torchrun's variables. Rank 0 prints its outcome as one line.
"""

# ruff: noqa: E402

import json
import os
import sys
from collections import Counter
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import cotune

# An older checkout's cotune has no lab, and so trains this one's models under this one's judge.
cotune.__path__.append(str(Path(__file__).parents[1] / "src/cotune"))

import peers_methods
from peers_suite import PODS, recipe, sample_order

from cotune.lab.workloads.judge import Judge
from cotune.torch import Job


def train_with_cotune(workload, options, seed, to_target):
    """An owner's script. `joint` gives its `Job` no tuning option; `pin` is for fixed settings."""
    model = workload.seeded_model(seed)
    optimizer, scheduler = workload.scheduled_optimizer(model)
    order = sample_order(workload, seed).tolist()
    loader = DataLoader(order, workload.batch_size // PODS, collate_fn=workload.batch)
    given = {"target_loss": workload.target_loss, "stop_at_target": False}
    given = given if to_target else {"epochs": 1}
    given |= {"pin": tuple(options["pin"])} if "pin" in options else {}
    judge, settings, outcome = Judge(workload), Counter(), None

    def conclude():
        loss = {} if to_target else {"held_out_loss": workload.held_out_loss(model)}
        return judge.outcome() | loss | {"settings": settings}

    clip = workload.max_grad_norm
    job = Job(model, optimizer, loader, scheduler=scheduler, max_grad_norm=clip, **given)
    for step in job.steps():
        judge.begin_step()
        for batch in step:
            loss, count = workload.loss(model, batch)
            step.backward(loss, count=count)
        result = step.commit()
        if job.rank != 0 or outcome or not result.applied:
            continue
        # The job steps the scheduler once for each of the owner's batches.
        batches = scheduler.last_epoch - judge.batches
        settings[str(result.setting)] += batches
        judge.end_step(model if to_target else None, batches)
        too_slow = judge.training_s > options["give_up_s"]
        if judge.reached or judge.diverged or too_slow or judge.batches >= workload.budget:
            # Before the loop ends, as the end of a job may do untimed work on the weights.
            outcome = conclude() | {"gave_up": too_slow}
            job.stop(reached_target=judge.reached)
    return (outcome or conclude()) if job.rank == 0 else None


def main(model, race, method, options, batches, seed):
    torch.set_num_threads(1)
    arguments = recipe(model, race, batches), options, seed, race == "mid-curve"
    if method == "cotune":
        if outcome := train_with_cotune(*arguments):
            print(json.dumps(outcome), flush=True)
        return
    dist.init_process_group("gloo")
    outcome = peers_methods.train(method, *arguments)
    if dist.get_rank() == 0:
        print(json.dumps(outcome), flush=True)
        # A tidy exit would wait for fragments in flight.
        os._exit(0)
    sys.stdin.read()


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
