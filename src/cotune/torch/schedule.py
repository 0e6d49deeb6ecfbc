"""The learning rate: the owner's schedule, which counts data, times a factor for the batch size."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal, TypeAlias, get_args

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from cotune.core.errors import CotuneError, InputError

Rule = Literal["auto", "sqrt", "linear", "gain", "none"]
# A rule's name, or a function of the batch over the owner's own batch.
Scaling: TypeAlias = Rule | Callable[[float], float]


@dataclass
class Schedule:
    optimizer: Optimizer
    lr: Callable[[int], float] | None
    scheduler: LRScheduler | None
    scaling: Scaling
    _position: int | None = None

    def __post_init__(self) -> None:
        if self.lr is not None and self.scheduler is not None:
            raise InputError("pass lr or scheduler, not both")
        if self.lr is not None and not callable(self.lr):
            raise InputError(
                "lr must be a function of the samples seen; set a constant in the optimizer"
            )
        if self.lr is not None and len({float(g["lr"]) for g in self.optimizer.param_groups}) > 1:
            raise InputError(
                "lr would give all parameter groups one rate; pass a scheduler instead"
            )
        if not callable(self.scaling) and self.scaling not in get_args(Rule):
            raise InputError(f"lr_scaling must be a function or one of {', '.join(get_args(Rule))}")
        if self.scaling == "auto":
            self.scaling = "gain" if isinstance(self.optimizer, torch.optim.SGD) else "sqrt"

    def factor(self, ratio: float, noise_scale: float | None) -> float:
        """For a batch `ratio` times the owner's; `noise_scale` is in the owner's batches."""
        if callable(self.scaling):
            return self.scaling(ratio)
        if self.scaling == "none":
            return 1.0
        if self.scaling == "linear":
            return ratio
        if self.scaling == "gain" and noise_scale is not None:
            # Linear while the gradient is mostly noise, and flat once it is not.
            return (1 + noise_scale) / (1 + noise_scale / ratio)
        return math.sqrt(ratio)

    @contextmanager
    def applied(self, samples_seen: int, factor: float) -> Iterator[float]:
        """Scales the rates for one update, and gives the first group's base rate.

        They are put back afterwards, as most schedulers compute each rate from the last.
        """
        if getattr(self.scheduler, "last_epoch", None) != self._position:
            raise CotuneError("remove scheduler.step(), as the job steps the scheduler itself")
        groups = self.optimizer.param_groups
        bases = [self.lr(samples_seen) if self.lr else group["lr"] for group in groups]
        for group, base in zip(groups, bases, strict=True):
            group["lr"] = base * factor
        try:
            yield float(bases[0])
        finally:
            for group, base in zip(groups, bases, strict=True):
                group["lr"] = base

    def advance(self, before: float, after: float) -> None:
        """Steps the scheduler once for each of the owner's own batches that has now passed."""
        if self.scheduler is not None:
            for _ in range(_whole(after) - _whole(before)):
                self.scheduler.step()
            self.note_position()

    def note_position(self) -> None:
        self._position = getattr(self.scheduler, "last_epoch", None)


def _whole(batches: float) -> int:
    return math.floor(round(batches, 4))
