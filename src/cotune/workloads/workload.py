"""A model, its data and its training recipe, in a form that any training loop can run."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from math import sqrt
from typing import Any

import torch
from torch import nn

Batch = Any


@dataclass(frozen=True, kw_only=True)
class Workload:
    name: str
    model: Callable[[], nn.Module]
    optimizer: Callable[[Iterable[nn.Parameter]], torch.optim.Optimizer]
    # Training samples are numbered from 0; `batch` loads those with the given numbers.
    samples: int
    batch: Callable[[Sequence[int]], Batch]
    held_out: Callable[[], Iterable[Batch]]
    # The loss summed over a batch, and the count that it is to be divided by.
    loss: Callable[[nn.Module, Batch], tuple[torch.Tensor, int]]
    target_loss: float
    # Samples in a step at accumulation 1, over all workers.
    batch_size: int
    learning_rate: float
    # Multiplies the learning rate, given the accumulation.
    rate_scaling: Callable[[float], float] = sqrt
    warm_up_steps: int = 30
    max_grad_norm: float | None = 1.0

    def seeded_model(self, seed: int) -> nn.Module:
        torch.manual_seed(seed)
        return self.model()

    def rate_at(self, step: int, accumulation: int) -> float:
        warmth = min(1.0, step / max(1, self.warm_up_steps))
        return self.learning_rate * self.rate_scaling(accumulation) * warmth

    @torch.no_grad()
    def held_out_loss(self, model: nn.Module) -> float:
        model.eval()
        sums, counts = zip(*(self.loss(model, batch) for batch in self.held_out()), strict=True)
        model.train()
        return float(sum(sums) / sum(counts))


def cross_entropy(model: nn.Module, batch: Batch) -> tuple[torch.Tensor, int]:
    inputs, labels = batch
    logits = model(inputs).flatten(0, -2)
    return nn.functional.cross_entropy(logits, labels.flatten(), reduction="sum"), labels.numel()
