"""Evaluates, keeps the best model and stops early. Run with: torchrun --nproc-per-node 2 SCRIPT"""

import math

import torch
from tiny_text import ByteModel, text_dataset
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Subset

from cotune.torch import Job

PATIENCE = 2


class Best:
    """It is in `shared`, so a relaunch gets it back."""

    def __init__(self):
        self.loss, self.weights, self.waited = math.inf, {}, 0

    def state_dict(self):
        return vars(self)

    def load_state_dict(self, saved):
        vars(self).update(saved)


torch.manual_seed(0)
dataset = text_dataset()
loader = DataLoader(Subset(dataset, range(64)), batch_size=8, shuffle=True)  # It soon overfits.
model, best = ByteModel(), Best()
optimizer = torch.optim.AdamW(model.parameters(), lr=5e-3)
job = Job(model, optimizer, loader, max_steps=1000, shared={"best": best})


@torch.no_grad()
def evaluate():
    inputs, labels = dataset[-64:]
    loss = cross_entropy(model.eval()(inputs), labels).item()
    model.train()
    best.waited += 1
    if loss < best.loss:
        best.loss, best.waited = loss, 0
        best.weights = {name: each.clone() for name, each in model.state_dict().items()}
    if best.waited >= PATIENCE:
        job.stop()


for step in job.steps(evaluate=evaluate, every=10):
    for inputs, labels in step:
        loss = cross_entropy(model(inputs), labels, reduction="sum")
        step.backward(loss, count=labels.numel())
    step.commit()

if job.rank == 0:
    torch.save(best.weights, "best.pt")
print(f"stopped after {job.own_steps} steps, with a best loss of {best.loss:.4f}")
