"""One rank of a live run: `python -m races.rank TOLD`, where TOLD is JSON from `arena`.

It reads torchrun's variables. Rank 0 leaves its outcome in the run's folder.
"""

# ruff: noqa: E402

import json
import os
import sys
import time
from collections import Counter, defaultdict
from copy import deepcopy
from dataclasses import replace
from functools import partial
from pathlib import Path

# The first process's is the start of the scenario, and so of the tenants' load.
LAUNCHED = time.time()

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
from .arena import Entry
from .marks import mark_worker
from .suite import RACES, recipe, sampler

LONGEST_START_S = 300


def wait_to_arrive(folder, processes, arrives_s):
    """Models take unequal times to load, and an early one would have the spine to itself."""
    (folder / f"ready-{os.getpid()}-{LAUNCHED}").touch()
    deadline = time.monotonic() + LONGEST_START_S
    while len(list(folder.glob("ready-*"))) < processes:
        if time.monotonic() > deadline:
            sys.exit("another job of the run never started")
        time.sleep(0.05 if arrives_s is None else 0.5)
    time.sleep(max(0.0, run_started(folder) + (arrives_s or 0) - time.time()))


def run_started(folder):
    return min(float(path.name.rpartition("-")[2]) for path in folder.glob("ready-*"))


def padded(workload, seconds):
    def loss(model, batch):
        if seconds and torch.is_grad_enabled():
            time.sleep(seconds)
        return workload.loss(model, batch)

    return replace(workload, loss=loss)


def kind_of(setting):
    """An older checkout's settings have no `kind`."""
    if hasattr(setting, "kind"):
        return setting.kind.name
    return "streamed" if setting.streams else "summed"


def train_with_cotune(workload, options, seed, to_target, wait_for_start, from_arrival):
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
    given = {"held_out_target": workload.target_loss} if to_target else {"epochs": 1}
    given |= {k: tuple(v) if isinstance(v, list) else v for k, v in options["job"].items()}
    judge, settings, stopped, gave_up = Judge(workload), Counter(), False, False
    kinds = defaultdict(Counter)
    spare, clip = deepcopy(model), workload.max_grad_norm
    job = Job(model, optimizer, loader, scheduler=scheduler, max_grad_norm=clip, **given)
    wait_for_start()
    arrived = time.time()
    if from_arrival:
        judge.begin_step()  # So that the wait for the controller counts.
    for step in job.steps():
        judge.begin_step()
        before_s, own = judge.training_s, Counter(steps=1)
        for batch in step:
            began = time.time()
            loss, count = workload.loss(model, batch)
            step.backward(loss, count=count)
            own.update(passes=1, passes_s=time.time() - began)
        result = step.commit()
        if job.rank != 0 or stopped or not result.applied:
            continue
        # The job steps the scheduler once for each of the owner's batches.
        batches = scheduler.last_epoch - judge.batches
        settings[str(result.setting)] += result.setting.accumulation
        judge.end_step(model if to_target else None, batches)
        own.update(batches=batches, seconds=judge.training_s - before_s)
        kinds[kind_of(result.setting)].update(own)
        if judge.fresh_loss is not None:
            job.report(judge.fresh_loss)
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
    outcome = judge.outcome() | {"settings": settings, "kinds": kinds, "gave_up": gave_up}
    outcome["opening_s"] = outcome["began"] - arrived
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


def main(entry, folder, number, processes):
    entry, folder = Entry(*entry), Path(folder)
    torch.set_num_threads(1)
    workload = padded(recipe(entry.model, entry.race, entry.batches), entry.padding_s)
    mark = partial(mark_worker, folder / "marks", job=f"{entry.model}-{number}")

    def start():
        wait_to_arrive(folder, processes, entry.arrives_s)
        mark("came")

    arguments = workload, entry.options, entry.seed, RACES[entry.race].goal == "mid-curve", start

    def report(outcome):
        outcome["began_at"] = outcome["began"]
        outcome["began"] -= run_started(folder)
        (folder / f"outcome-{number}.json").write_text(json.dumps(outcome))

    if entry.method == "cotune":
        outcome = train_with_cotune(*arguments, from_arrival=entry.arrives_s is not None)
        mark("left")
        if outcome:
            report(outcome | {"source": str(Path(cotune.__file__).parent)})
        return
    dist.init_process_group("gloo")
    methods.use_huge_pages()
    outcome = methods.train(entry.method, *arguments)
    if dist.get_rank() == 0:
        report(outcome)
        # A tidy exit would wait for fragments in flight.
        os._exit(0)
    sys.stdin.read()


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
