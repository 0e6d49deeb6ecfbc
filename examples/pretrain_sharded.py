"""FSDP2 inside each machine, which is a pod here. docs/sharding.md says how to launch it."""

import os

import torch
import torch.distributed as dist
from tiny_text import ByteModel, text_dataset
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.functional import cross_entropy

from cotune.torch import Session, paced_group

STEPS, BATCH = 60, 8


class Reader:
    """The ranks take the text's batches by turns, without end."""

    def __init__(self, dataset):
        self._dataset, self._next = dataset, dist.get_rank()

    def next_batch(self):
        start = self._next % (len(self._dataset) // BATCH) * BATCH
        self._next += dist.get_world_size()
        return self._dataset[start : start + BATCH]

    def state_dict(self):
        return {"next": self._next}

    def load_state_dict(self, state):
        self._next = state["next"]

    def resplit_state(self, states):
        """Lets the job go on with another number of workers."""
        return {"next": states[0]["next"] + dist.get_rank()}


dist.init_process_group("gloo")
in_pod = int(os.environ["LOCAL_WORLD_SIZE"])
shape = dist.get_world_size() // in_pod, in_pod
mesh = init_device_mesh("cpu", shape, mesh_dim_names=("pods", "inside"))
torch.manual_seed(0)
model = fully_shard(ByteModel(), mesh=mesh)
optimizer = torch.optim.AdamW(model.parameters())
reader, everyone = Reader(text_dataset()), paced_group()
session = Session(model, optimizer, reader, max_steps=STEPS, accumulation=2, max_accumulation=8)

for step in session.steps():
    optimizer.param_groups[0]["lr"] = 4e-3 * (1 - session.own_steps / STEPS)
    for _ in step:
        inputs, labels = reader.next_batch()
        loss = cross_entropy(model(inputs), labels)
        loss.backward()
        step.record(loss)
    with step.update():
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()

with torch.no_grad():
    inputs, labels = reader.next_batch()
    dist.all_reduce(loss := cross_entropy(model(inputs), labels), group=everyone)
    print(f"loss {loss / dist.get_world_size():.4f}")
dist.destroy_process_group()
