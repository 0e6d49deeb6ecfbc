"""Models small enough to work out by hand."""

import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, TensorDataset

from cotune.torch import Job


class Line(nn.Module):
    """Its gradient is the sum of its inputs, so SGD at rate 1 moves it by minus their mean."""

    def __init__(self, size=1):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(size))

    def forward(self, inputs):
        return self.weight.sum() * torch.as_tensor(inputs, dtype=torch.float32).sum()


def line_job(batches, size=1, **options):
    model = Line(size)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    return model, Job(model, optimizer, batches, **{"epochs": 1, "sharded": False, **options})


def line_updates(batches, options, size=1):
    """Each step's result, and how far it moved the weights on average."""
    model, job = line_job(batches, size, **options)
    steps = []
    for step in job.steps():
        before = model.weight.mean().item()
        for batch in step:
            step.backward(model(batch), count=len(batch))
        steps.append((step.commit(), before - model.weight.mean().item()))
    return steps


def classifier(seed=0, dropout=0.0):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Dropout(dropout), nn.Linear(32, 3))


def points(count=100, **loader_options):
    inputs = torch.randn(count, 8, generator=torch.Generator().manual_seed(1))
    return DataLoader(TensorDataset(inputs, inputs[:, :3].argmax(1)), 4, **loader_options)


def train(job, model, after_step=lambda result: None):
    results = []
    for step in job.steps():
        for inputs, labels in step:
            step.backward(cross_entropy(model(inputs), labels, reduction="sum"), count=len(labels))
        results.append(step.commit())
        after_step(results[-1])
    return results


def weights(model):
    return torch.cat([p.detach().flatten().float() for p in model.parameters()]).numpy()


def plain_pytorch(model, optimizer, epochs):
    """One process with no library: batches of 16, clipped to 0.5."""
    inputs, labels = points().dataset.tensors
    for batch, answers in epochs * list(zip(inputs.split(16), labels.split(16), strict=True)):
        optimizer.zero_grad()
        cross_entropy(model(batch), answers).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        optimizer.step()
    return weights(model)
