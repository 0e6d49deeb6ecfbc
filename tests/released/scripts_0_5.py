"""Scripts for what 0.5.0 added, as its manual has them, and in the form of those of 0.4.0."""

import json
import os
import sys

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import DTensor
from torch.utils.data import DataLoader

from cotune.torch import Resumable, Session
from tests.released import scripts_0_4
from tests.released.scripts_0_4 import BATCH, EPOCHS, EXACT, Model, Rows, Sum, preempt

# Both of their workers are in one pod.
SHARDED = "fsdp", "zero"
STEPS = 36


class WholeModel(Model):
    def weights(self):
        whole = (it.full_tensor() if isinstance(it, DTensor) else it for it in self.parameters())
        return torch.cat([each.detach().flatten() for each in whole])


class Reader(Sum):
    def next_batch(self):
        first = int(2 * self.value + int(os.environ["RANK"])) * BATCH
        self.value += 1
        rows = [(first + each) % len(Rows()) for each in range(BATCH)]
        return next(iter(DataLoader(Rows(), batch_sampler=[rows])))


def session(signal_after=None, outage=False, shards=None, has_reader=False, **options):
    model = WholeModel()
    if shards:
        dist.init_process_group("gloo")
    if shards == "model":
        fully_shard(model, mesh=init_device_mesh("cpu", (1, 2), mesh_dim_names=("pods", "inside")))
    if shards == "optimizer":
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW, lr=0.01)
    else:
        optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / (2 * STEPS))
    data = Reader() if has_reader else Resumable(DataLoader(Rows(), BATCH, shuffle=True))
    options = EXACT | {"max_steps": STEPS, "shared": {"scheduler": scheduler}} | options
    session = Session(model, optimizer, data, **options)
    for step in session.steps():
        for batch in step:
            loss = model(**(data.next_batch() if has_reader else batch))["loss"]
            loss.backward()
            step.record(loss)
        with step.update():
            optimizer.step()
        for _ in range(step.schedule_steps):
            scheduler.step()
        if step.result.applied:
            preempt(session.own_steps, signal_after, outage)
    return model.result(step=session.own_steps, lr=scheduler.get_last_lr()[0])


def accelerate(signal_after=None):
    from cotune.accelerate import Accelerator

    accelerator, bare, rows = (
        Accelerator(cpu=True, cotune=EXACT | {"epochs": EPOCHS}),
        Model(),
        Sum(),
    )
    optimizer = torch.optim.AdamW(bare.parameters(), 0.01)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
    loader = DataLoader(Rows(), BATCH, shuffle=True)
    model, optimizer, loader, scheduler = accelerator.prepare(bare, optimizer, loader, scheduler)
    accelerator.register_for_checkpointing(rows)
    place = hasattr(accelerator, "resume") and accelerator.resume()  # The upgrade step of 0.6.0.
    for epoch in range(place and place.epoch, EPOCHS):
        first = place and place.first_batch(epoch)
        for batch in accelerator.skip_first_batches(loader, first) if first else loader:
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
            rows.value += len(batch["row"])
            preempt(rows.value // BATCH, signal_after)
    accelerator.end_training()
    return bare.result(lr=scheduler.get_last_lr()[0], rows=rows.value)


JOBS = scripts_0_4.JOBS | {
    "session": (session, {}),
    "reader": (session, {"has_reader": True}),
    "staged": (session, {"stage": "anneal"}),
    "fsdp": (session, {"shards": "model"}),
    "zero": (session, {"shards": "optimizer"}),
    "accelerate": (accelerate, {}),
    "streamed-stashed": (session, {"pin": (1, 1, "split"), "outage": True}),
}


def run(job, signal_after=None):
    return scripts_0_4.run(job, signal_after, JOBS)


if __name__ == "__main__":
    print("\n" + json.dumps(run(*json.loads(sys.argv[1]))))
