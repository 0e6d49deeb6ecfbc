"""The owner's schedule, which a `Job` moves on by the data that has passed."""

from collections.abc import Callable, Sequence
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import ChainedScheduler, LRScheduler, OneCycleLR

from cotune.core.errors import CotuneError, InputError
from cotune.torch.checkpoint.functions import Point
from cotune.torch.support import refuse_kinds
from cotune.torch.update.course import Course, Cuts
from cotune.torch.update.rates import Rates


class Schedule(Rates):
    scheduler: LRScheduler | None

    def __init__(
        self,
        *parts: Any,
        lr: Callable[[int], float] | None = None,
        scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
    ) -> None:
        super().__init__(*parts)
        refuse_kinds(scheduler if isinstance(scheduler, Sequence) else [scheduler])
        if isinstance(scheduler, Sequence):
            scheduler = Schedulers(scheduler, self.optimizer) if scheduler else None
        self.lr, self.scheduler = lr, scheduler
        self._position: int | None = None
        if self.lr is not None and self.scheduler is not None:
            raise InputError("pass lr or scheduler, not both")
        if self.lr is not None and not callable(self.lr):
            raise InputError(
                "lr must be a function of the samples seen; set a constant in the optimizer"
            )
        groups = self.optimizer.param_groups
        if self.lr is not None and any(group.get("lr") is None for group in groups):
            raise InputError("lr cannot be set, as the optimizer chooses its own rate")
        if self.lr is not None and len({float(group["lr"]) for group in groups}) > 1:
            raise InputError(
                "lr would give all parameter groups one rate; pass a scheduler instead"
            )
        if self.scheduler is not None:
            self.course = Course(self.optimizer, [self.scheduler])

    @property
    def is_set_by_script(self) -> bool:
        """Before an update: its rate may come from a count that the job does not keep.

        A script that gives the job no schedule may yet write its first rate at any step.
        """
        is_given = self.scheduler is not None or self.lr is not None
        return not is_given or self.is_stateful or self.is_rewritten

    def set_rates(self, samples_seen: int) -> None:
        if getattr(self.scheduler, "last_epoch", None) != self._position:
            raise CotuneError("remove scheduler.step(), as the job steps the scheduler itself")
        if self.lr is not None:
            rate = self.lr(samples_seen)
            first = self.last_call.first if self.last_call else float(rate)
            self.last_call = Point(samples_seen, float(rate), first)
            for group in self._groups:
                group["lr"] = rate

    def _step(self, cuts: Cuts) -> Cuts:
        if self.scheduler is None:
            return super()._step(cuts)
        for _ in range(self.steps_due):
            self.scheduler.step()
        self._position = getattr(self.scheduler, "last_epoch", None)
        self._leave_rates()
        return self.course.lasting(cuts, self.steps_due, 0)

    def note_position(self) -> None:
        self._position = getattr(self.scheduler, "last_epoch", None)
        super().note_position()


class Schedulers(ChainedScheduler):
    """Those of several optimizers, which PyTorch would not chain."""

    def __init__(self, schedulers: Sequence[LRScheduler], optimizer: Optimizer) -> None:
        self._schedulers, self.optimizer = list(schedulers), optimizer
        self._last_lr = [group["lr"] for group in optimizer.param_groups]

    @property
    def last_epoch(self) -> int:  # type: ignore[override]
        return sum(getattr(each, "last_epoch", 0) for each in self._schedulers)

    def step(self) -> None:  # type: ignore[override]
        for each in self._schedulers:
            if not (isinstance(each, OneCycleLR) and each.last_epoch >= each.total_steps):
                each.step()
        self._last_lr = [group["lr"] for group in self.optimizer.param_groups]
