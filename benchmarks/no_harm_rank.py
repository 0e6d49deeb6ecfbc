"""One rank of a run of `no_harm.py`: an owner's script, with no tuning option or on stock DDP."""

import json
import os
import sys
from collections import Counter
from itertools import islice

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader

from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import PODS, shuffled
from cotune.lab.workloads.judge import Judge
from cotune.torch import Job

# At a constant rate, a race to the target is given up after this many budgets.
PATIENCE = 3
RANK = int(os.environ["RANK"])


class Run:
    """What both scripts share. Rank 0 judges."""

    def __init__(self, workload, to_target, seed):
        self.workload, self.to_target = workload, to_target
        self.model = workload.seeded_model(seed)
        self.optimizer, self.scheduler = workload.scheduled_optimizer(self.model)
        self.batches = workload.most_batches(workload.budget * (PATIENCE if to_target else 1))
        order = islice(shuffled(workload.samples, seed), self.batches * workload.batch_size)
        self.numbers, self.micro_batch = list(order), workload.batch_size // PODS
        self.first_loss, self.judge = workload.held_out_loss(self.model), Judge(workload)
        self.settings, self.outcome = Counter(), None

    def has_just_reached(self, setting):
        """Call it after each update."""
        if RANK or self.outcome:
            return False
        self.settings[str(setting)] += 1
        self.judge.end_step(self.model if self.to_target else None, setting.accumulation)
        if self.judge.reached or self.judge.batches >= self.batches:
            self.outcome = self.judge.outcome()
        return self.judge.reached

    def result(self):
        last_loss = self.workload.held_out_loss(self.model)
        losses = {"first_loss": self.first_loss, "last_loss": last_loss}
        return (self.outcome or self.judge.outcome()) | losses | {"settings": self.settings}


def on_cotune(run, tolerance):
    workload = run.workload
    loader = DataLoader(run.numbers, run.micro_batch, collate_fn=workload.batch)
    options = {"epochs": 1, "scheduler": run.scheduler, "max_grad_norm": workload.max_grad_norm}
    if run.to_target:
        options |= {"target_loss": workload.target_loss, "stop_at_target": False}
    job = Job(run.model, run.optimizer, loader, tolerance=tolerance, iid_data=True, **options)
    for step in job.steps():
        run.judge.begin_step()
        for batch in step:
            loss, count = workload.loss(run.model, batch)
            step.backward(loss, count=count)
        result = step.commit()
        if result.applied and run.has_just_reached(result.setting):
            job.stop(reached_target=True)


def on_stock_ddp(run):
    """On the batches that a job would deal to this rank."""
    workload, setting = run.workload, Setting(FULL_BITS, 1)
    store, *_ = next(dist.rendezvous("env://"))
    dist.init_process_group("gloo", store=store, rank=RANK, world_size=PODS)
    model = DistributedDataParallel(run.model)
    own = [each.tolist() for each in torch.tensor(run.numbers).split(run.micro_batch)[RANK::PODS]]
    loader = DataLoader(range(workload.samples), batch_sampler=own, collate_fn=workload.batch)
    run.judge.begin_step()
    last = None
    for step, batch in enumerate(loader):
        loss, count = workload.loss(model, batch)
        run.optimizer.zero_grad()
        (loss / count).backward()
        if workload.max_grad_norm:
            torch.nn.utils.clip_grad_norm_(model.parameters(), workload.max_grad_norm)
        run.optimizer.step()
        run.scheduler.step()
        # The others hear of the end through the store, so that DDP pays for no further collective.
        if run.has_just_reached(setting):
            store.set(f"end after {(last := step + 1)}", "")
        if store.check([f"end after {step}"]) if RANK and run.to_target else step == last:
            break
        run.judge.begin_step()
    dist.barrier()


if __name__ == "__main__":
    name, race, seed, engine, tolerance = sys.argv[1:]
    run = Run(find(name), race == "target", int(seed))
    if engine == "ddp":
        on_stock_ddp(run)
    else:
        on_cotune(run, json.loads(tolerance))
    if RANK == 0:
        print(json.dumps(run.result()))
