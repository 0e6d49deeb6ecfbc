"""The owner's schedule, which a `Job` moves on by the data that has passed."""

import math
import warnings
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from copy import deepcopy
from functools import partial
from itertools import zip_longest
from types import FunctionType
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import (
    ChainedScheduler,
    ConstantLR,
    CosineAnnealingLR,
    LambdaLR,
    LinearLR,
    LRScheduler,
    MultiplicativeLR,
    OneCycleLR,
    SequentialLR,
)

from cotune.core.errors import CotuneError, InputError
from cotune.torch.checkpoint.functions import ignores_argument
from cotune.torch.support import refuse_kinds
from cotune.torch.update.rates import Rates
from cotune.torch.update.several import swap_options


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
        self.functions = dict(_functions("the scheduler", scheduler))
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
            self._as_written = deepcopy((self.scheduler.state_dict(), swap_options(self.optimizer)))
            # A second scheduler may have made one as it was built.
            self._first_cuts = self.with_cuts(())
        self._lr_ignores_samples = self.lr is not None and ignores_argument(self.lr)

    @property
    def decays(self) -> bool:
        """By a scheduler's kind. Of a function, or a rate set by hand, only its course can tell."""
        scheduler, kind = self.scheduler, type(self.scheduler)
        if scheduler is None:
            return self.lr is None and super().decays
        if kind is LinearLR:
            return bool(vars(scheduler)["end_factor"] < vars(scheduler)["start_factor"])
        return kind not in (LambdaLR, ConstantLR)

    @property
    def is_set_by_script(self) -> bool:
        """Before an update: its rate may come from a count that the job does not keep.

        A script that gives the job no schedule may yet write its first rate at any step.
        """
        is_given = self.scheduler is not None or not (self.lr is None or self._lr_ignores_samples)
        return not is_given or self._is_rewritten

    @property
    def _is_rewritten(self) -> bool:
        return any(
            group["lr"] is not left or float(left) != value
            for group, (left, value) in zip(self._groups, self._left, strict=False)
        )

    def set_rates(self, samples_seen: int) -> None:
        if getattr(self.scheduler, "last_epoch", None) != self._position:
            raise CotuneError("remove scheduler.step(), as the job steps the scheduler itself")
        if self.lr is not None:
            rate = self.lr(samples_seen)
            for group in self._groups:
                group["lr"] = rate

    def advance(self, before: float, after: float, may_overrun: bool = False) -> int:
        """Steps the scheduler once for each of the owner's own batches that has passed: so many."""
        steps = 0
        if self.scheduler is not None:
            steps = _whole(after) - _whole(before)
            if may_overrun and isinstance(self.scheduler, OneCycleLR):
                # Other workers pad an epoch otherwise, and a step past its end is an error.
                steps = min(steps, self.scheduler.total_steps - self.scheduler.last_epoch)
            for _ in range(steps):
                self.scheduler.step()
            self._position = getattr(self.scheduler, "last_epoch", None)
            self._leave_rates()
        return max(steps, 0)

    def with_cuts(self, cuts: tuple[float, ...]) -> tuple[float, ...]:
        """By group, the factor by which all but the scheduler has changed its rate so far.

        `cuts` is that as of the scheduler's last step. Empty stands for all 1, and NaN for unknown.
        """
        left = map(float, getattr(self.scheduler, "_last_lr", ()))
        pairs = list(zip((float(group["lr"]) for group in self._groups), left, strict=False))
        if all(now == then for now, then in pairs):
            return cuts
        floor = _floor(self.scheduler)
        pairs = [(now - floor, then - floor) for now, then in pairs]
        new = (1.0 if now == then else now / then if then else math.nan for now, then in pairs)
        return tuple(map(math.prod, zip_longest(cuts, new, fillvalue=1.0)))

    def lasting(self, cuts: tuple[float, ...], steps: int) -> tuple[float, ...]:
        """What those last steps have left of them."""
        return self._first_cuts if _has_begun_anew(self.scheduler, steps) else cuts

    def replay(self, batches: float, cuts: tuple[float, ...]) -> tuple[float, ...]:
        """Drops a checkpoint's schedule for the script's own, as it stands after `batches`.

        Returns the cuts, with any that was made since the scheduler's last step.
        """
        assert self.scheduler is not None
        cuts, rates = self.with_cuts(cuts), [group["lr"] for group in self._groups]
        state, groups = deepcopy(self._as_written)
        self.scheduler.load_state_dict(state)
        swap_options(self.optimizer, groups)
        pairs = zip_longest(cuts, self._first_cuts, fillvalue=1.0)
        later = [cut / (first or 1) for cut, first in pairs]
        with warnings.catch_warnings(action="ignore"):  # That the optimizer has not stepped.
            self.advance(0, last := max(batches - 1, 0), may_overrun=True)
            # Before the last step, as a scheduler that ignores the last rate has undone them.
            floor = _floor(self.scheduler)
            for group, cut, rate in zip(self._groups, later, rates, strict=False):
                is_known = 0 < cut < math.inf
                group["lr"] = group["lr"] * cut + floor * (1 - cut) if is_known else rate
            self.advance(last, batches, may_overrun=True)
        return cuts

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


def _functions(name: str, scheduler: object) -> Iterator[tuple[str, Any]]:
    for number, inner in enumerate(getattr(scheduler, "_schedulers", ())):
        yield from _functions(f"{name}'s part {number}", inner)
    for number, function in enumerate(getattr(scheduler, "lr_lambdas", ())):
        if isinstance(function, FunctionType | partial):
            yield f"{name}'s function {number}", function


def _floor(scheduler: object) -> float:
    """A cosine scales only the rate's height above this, so that is what a cut is a factor of."""
    if isinstance(scheduler, SequentialLR):
        phase = bisect_right(scheduler._milestones, scheduler.last_epoch)
        return _floor(scheduler._schedulers[phase])
    return scheduler.eta_min if isinstance(scheduler, CosineAnnealingLR) else 0.0


def _has_begun_anew(scheduler: object, steps: int) -> bool:
    """In its last steps. A sequence's next phase sets the rate, unless it can only multiply it."""
    if isinstance(scheduler, ChainedScheduler):
        return any(_has_begun_anew(each, steps) for each in scheduler._schedulers)
    if not isinstance(scheduler, SequentialLR):
        return False
    now, milestones, phases = scheduler.last_epoch, scheduler._milestones, scheduler._schedulers
    first, last = (bisect_right(milestones, at) for at in (now - steps, now))
    begun = (not isinstance(each, MultiplicativeLR) for each in phases[first + 1 : last + 1])
    return any(begun) or _has_begun_anew(phases[last], steps)


def _whole(batches: float) -> int:
    return math.floor(round(batches, 4))
