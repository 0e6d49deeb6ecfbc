"""A model, its data and its training recipe, in a form that any training loop can run."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cache
from math import sqrt
from statistics import fmean
from typing import Any, TypedDict

import torch
from torch import Tensor, nn
from torch.optim.lr_scheduler import LambdaLR

from cotune.core.errors import CotuneError
from cotune.lab.workloads.schedules import constant

Batch = Any

WARM_UP_STEPS = 30


class Unavailable(CotuneError):
    """The `lab` extra is not installed, or the model hub cannot be reached."""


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
    loss: Callable[[nn.Module, Batch], tuple[Tensor, int]]
    target_loss: float
    # Samples in a step at accumulation 1, over all workers.
    batch_size: int
    learning_rate: float
    # Multiplies the learning rate, given the accumulation.
    rate_scaling: Callable[[float], float] = sqrt
    warm_up_steps: int = WARM_UP_STEPS
    max_grad_norm: float | None = 1.0
    # The owner's budget in batches, the rate's shape over it, and the held-out loss at its end.
    budget: int | None = None
    schedule: Callable[[float], float] = constant
    final_loss: float | None = None

    def seeded_model(self, seed: int) -> nn.Module:
        torch.manual_seed(seed)
        return self.model()

    def rate_at(self, step: int, accumulation: int, batches: int | None = None) -> float:
        """Steps count from 1. Give the `batches` before this one if the accumulation has varied."""
        batches = (step - 1) * accumulation if batches is None else batches
        warmth = min(1.0, step / max(1, self.warm_up_steps))
        shape = self.schedule(min(1.0, batches / self.budget)) if self.budget else 1.0
        return self.learning_rate * self.rate_scaling(accumulation) * warmth * shape

    def scheduled_optimizer(self, model: nn.Module) -> tuple[torch.optim.Optimizer, LambdaLR]:
        """As its owner would write them, with a stock scheduler."""
        optimizer = self.optimizer(model.parameters())
        for group in optimizer.param_groups:
            group["lr"] = 1.0
        return optimizer, LambdaLR(optimizer, lambda done: self.rate_at(done + 1, accumulation=1))

    def steady(self) -> "Workload":
        """A warm-up, and then the mean of the schedule's rates.

        A replay enters a run where it first reached the job's loss, which a decay makes unsound.
        """
        shares = [self.schedule((part + 0.5) / 100) if self.budget else 1.0 for part in range(100)]
        warms_itself = shares[0] < max(shares)
        return replace(
            self,
            learning_rate=self.learning_rate * fmean(shares),
            warm_up_steps=self.warm_up_steps or warms_itself * WARM_UP_STEPS,
            schedule=constant,
        )

    def most_batches(self, limit: int) -> int:
        """An annealed run learns nothing past its budget."""
        return min(limit, self.budget) if self.budget and self.schedule(1.0) == 0 else limit

    @torch.no_grad()
    def held_out_loss(self, model: nn.Module) -> float:
        model.eval()
        sums, counts = zip(*(self.loss(model, batch) for batch in self.held_out()), strict=True)
        model.train()
        return float(sum(sums) / sum(counts))


def cross_entropy(model: Callable[[Tensor], Tensor], batch: Batch) -> tuple[Tensor, int]:
    inputs, labels = batch
    logits = model(inputs).flatten(0, -2)
    return nn.functional.cross_entropy(logits, labels.flatten(), reduction="sum"), labels.numel()


def squared_error(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    inputs, goals = batch
    return nn.functional.mse_loss(model(inputs), goals, reduction="sum"), goals.numel()


class Data(TypedDict):
    """The fields of a `Workload` that say what it learns from."""

    samples: int
    batch: Callable[[Sequence[int]], Batch]
    held_out: Callable[[], Iterable[Batch]]


def generated(batch: Callable[[Sequence[int]], Batch], samples: int, held_out: int) -> Data:
    """Holds out the numbers that follow the training samples', in eight batches."""
    parts = torch.arange(samples, samples + held_out).chunk(8)
    kept = cache(lambda: [batch(part.tolist()) for part in parts])
    return Data(samples=samples, batch=batch, held_out=kept)


def tabled(columns: Callable[[], Sequence[Tensor]], samples: int, held_out: int) -> Data:
    """A seeded draw of a table's rows. The table is built when it is first needed."""

    @cache
    def drawn() -> list[Tensor]:
        table = columns()
        if (rows := len(table[0])) < samples + held_out:
            raise CotuneError(f"found {rows} samples; the workload needs {samples + held_out}")
        order = torch.randperm(rows, generator=torch.Generator().manual_seed(0))
        return [column[order[: samples + held_out]] for column in table]

    def batch(numbers: Sequence[int]) -> Batch:
        rows = torch.as_tensor(numbers)
        return tuple(column[rows] for column in drawn())

    return generated(batch, samples, held_out)
