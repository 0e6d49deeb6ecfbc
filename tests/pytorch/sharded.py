"""One recipe for pods that shard, in a loop and as a job. Its sizes split unevenly."""

import os
from itertools import islice

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import CosineAnnealingLR

from cotune.torch import Job, Resumable, Session
from tests.pytorch.toys import points, train, weights

STEPS = 20


def network():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 13), nn.PReLU(), nn.Linear(13, 3))


def mesh_of_pods():
    if not dist.is_initialized():
        dist.init_process_group("gloo")
    size = int(os.environ["POD_SIZE"])
    shape = dist.get_world_size() // size, size
    return init_device_mesh("cpu", shape, mesh_dim_names=("pods", "inside"))


def shard(model, mesh):
    for part in model[0], model[2], model:
        fully_shard(part, mesh=mesh)
    return model


def whole_weights(model):
    state = model.state_dict().values()
    whole = (each.full_tensor() if hasattr(each, "full_tensor") else each for each in state)
    return torch.cat([each.flatten() for each in whole]).numpy()


class TakesTurns(torch.optim.AdamW):
    """As distributed Muons do, each worker of the pod updates some tensors and sends them on."""

    def __init__(self, parameters, lr, group):
        super().__init__(parameters, lr)
        self.group = group

    def step(self):
        parameters, size = self.param_groups[0]["params"], self.group.size()
        for number, each in enumerate(parameters):
            each.grad = each.grad if number % size == self.group.rank() else None
        super().step()
        for number, each in enumerate(parameters):
            dist.broadcast(each.data, dist.get_global_rank(self.group, number % size), self.group)


def stock():
    model = network()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    scheduler = CosineAnnealingLR(optimizer, STEPS)
    inputs, labels = (each.split(32) for each in points(96).dataset.tensors)
    for batch, answers in islice(STEPS * list(zip(inputs, labels, strict=True)), STEPS):
        optimizer.zero_grad()
        cross_entropy(model(batch), answers).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 0.2)
        optimizer.step()
        scheduler.step()
    return weights(model)


def run(sharding, way, options, after_step=int):
    """Gives the whole weights, and each step's result."""
    mesh, model = mesh_of_pods(), network()
    group, accumulation = mesh.get_group("inside"), 8 // dist.get_world_size()
    options = {"pin": (32, accumulation), "max_steps": STEPS, **options}
    options |= {"accumulation": accumulation, "checkpoint_every": 0.01}
    export = options.pop("export", None)
    if sharding in ("hsdp", "fsdp"):
        shard(model, mesh if sharding == "hsdp" else mesh["inside"])
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    if sharding == "zero":
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW, group, lr=0.01)
    elif sharding == "turns":
        optimizer, options["pod_group"] = TakesTurns(model.parameters(), 0.01, group), group
    scheduler = CosineAnnealingLR(optimizer, STEPS)
    if way == "job":
        job = Job(model, optimizer, points(96), scheduler=scheduler, max_grad_norm=0.2, **options)
        results = train(job, model, lambda result: after_step(result.step))
    else:
        job = Session(model, optimizer, Resumable(points(96)), shared={"lr": scheduler}, **options)
        results = [*_loop(job, model, optimizer, scheduler, after_step)]
    if export:
        job.export(export)
    return whole_weights(model), results


def _loop(session, model, optimizer, scheduler, after_step):
    for step in session.steps():
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels)
            loss.backward()
            step.record(loss)
        with step.update() as has_gradients:
            if has_gradients:
                nn.utils.clip_grad_norm_(model.parameters(), 0.2)
                optimizer.step()
        for _ in range(step.schedule_steps):
            scheduler.step()
        yield step.result
        after_step(step.result.step)
