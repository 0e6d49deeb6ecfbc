"""One rank of a run of `no_harm.py`: an owner's script, which gives its `Job` no tuning option."""

import json
import sys
from collections import Counter
from itertools import islice

from torch.utils.data import DataLoader

from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import PODS, shuffled
from cotune.lab.workloads.judge import Judge
from cotune.torch import Job

# At a constant rate, a race to the target is given up after this many budgets.
PATIENCE = 3


def train(workload, to_target, seed):
    model = workload.seeded_model(seed)
    optimizer, scheduler = workload.scheduled_optimizer(model)
    batches = workload.most_batches(workload.budget * (PATIENCE if to_target else 1))
    numbers = list(islice(shuffled(workload.samples, seed), batches * workload.batch_size))
    loader = DataLoader(numbers, workload.batch_size // PODS, collate_fn=workload.batch)
    goal = {"target_loss": workload.target_loss, "stop_at_target": False} if to_target else {}
    first_loss, judge, settings = workload.held_out_loss(model), Judge(workload), Counter()
    clip = workload.max_grad_norm
    job = Job(model, optimizer, loader, epochs=1, scheduler=scheduler, max_grad_norm=clip, **goal)
    outcome = None
    for step in job.steps():
        judge.begin_step()
        for batch in step:
            loss, count = workload.loss(model, batch)
            step.backward(loss, count=count)
        result = step.commit()
        if job.rank == 0 and result.applied and outcome is None:
            settings[str(result.setting)] += 1
            judge.end_step(model if to_target else None, result.setting.accumulation)
            if judge.reached or judge.batches >= batches:
                outcome = judge.outcome()
            if judge.reached:
                job.stop(reached_target=True)
    if job.rank == 0:
        losses = {"first_loss": first_loss, "last_loss": workload.held_out_loss(model)}
        print(json.dumps((outcome or judge.outcome()) | losses | {"settings": settings}))


if __name__ == "__main__":
    name, race, seed = sys.argv[1:]
    train(find(name), race == "target", int(seed))
