"""The learning rate: the owner's schedule, which counts data, times a factor for the batch size."""

import math
import warnings
from bisect import bisect_right
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from copy import deepcopy
from dataclasses import dataclass
from itertools import zip_longest
from operator import lt
from typing import Any, Literal, TypeAlias, get_args

import torch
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
from cotune.torch.update.optimizers import matched

Rule = Literal["auto", "sqrt", "linear", "gain", "none"]
# A rule's name, or a function of the batch over the owner's own batch.
Scaling: TypeAlias = Rule | Callable[[float], float]


@dataclass
class Schedule:
    optimizer: Optimizer
    lr: Callable[[int], float] | None
    scheduler: LRScheduler | None
    scaling: Scaling
    # A step at the owner's accumulation: in samples, or in micro-batches if their size is unknown.
    own_batch: int
    batch_is_in_samples: bool
    # The last update had a lower rate than the one before, in some group.
    has_fallen: bool = False
    # In the last update, the optimizer's step itself changed a rate.
    was_written_in_step: bool = False
    _position: int | None = None
    # Each group's rate in the last update; and as the job left it, with its value at the time.
    _used: tuple[float, ...] = ()
    _left: tuple[tuple[Any, float], ...] = ()
    _peaks: tuple[float, ...] = ()

    def __post_init__(self) -> None:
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
        if not callable(self.scaling) and self.scaling not in get_args(Rule):
            raise InputError(f"lr_scaling must be a function or one of {', '.join(get_args(Rule))}")
        if self.scaling == "auto":
            self.scaling = "gain" if isinstance(self.optimizer, torch.optim.SGD) else "sqrt"
        if self.scheduler is not None:
            options = [{k: v for k, v in group.items() if k != "params"} for group in groups]
            self._as_written = deepcopy((self.scheduler.state_dict(), options))
            # A second scheduler may have made one as it was built.
            self._first_cuts = self.with_cuts(())
        self._lr_ignores_samples = self.lr is not None and ignores_argument(self.lr)

    @property
    def decays(self) -> bool:
        """By a scheduler's kind. Of a function, or a rate set by hand, only its course can tell."""
        scheduler, kind = self.scheduler, type(self.scheduler)
        if scheduler is None:
            # Any scheduler leaves this key, also one that the script steps by itself.
            return self.lr is None and any("initial_lr" in group for group in self._groups)
        if kind is LinearLR:
            return bool(vars(scheduler)["end_factor"] < vars(scheduler)["start_factor"])
        return kind not in (LambdaLR, ConstantLR)

    @property
    def is_set_by_script(self) -> bool:
        """Before an update: its rate may come from a count that the job does not keep.

        A script that gives the job no schedule may yet write its first rate at any step.
        """
        return not self.is_given or self._is_rewritten

    @property
    def is_given(self) -> bool:
        return self.scheduler is not None or not (self.lr is None or self._lr_ignores_samples)

    @property
    def _is_rewritten(self) -> bool:
        return any(
            group["lr"] is not left or float(left) != value
            for group, (left, value) in zip(self._groups, self._left, strict=False)
        )

    @property
    def share_of_peak(self) -> float:
        """Of the group whose rate is nearest to the highest that it has had."""
        rates = zip(self._used, self._peaks, strict=False)
        return max((rate / peak for rate, peak in rates if peak > 0), default=1.0)

    @property
    def _groups(self) -> list[dict[str, Any]]:
        """An optimizer that chooses its own rate has None."""
        return [group for group in self.optimizer.param_groups if group.get("lr") is not None]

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
    def applied(self, samples_seen: int, factor: float, match: float = 1.0) -> Iterator[float]:
        """Scales the rates for one update, and gives the first group's base rate.

        They are put back afterwards, as most schedulers compute each rate from the last. One that
        the optimizer's step has written is kept. `match` is a streaming pod's.
        """
        if getattr(self.scheduler, "last_epoch", None) != self._position:
            raise CotuneError("remove scheduler.step(), as the job steps the scheduler itself")
        groups = self._groups
        if self.lr is not None:
            rate = self.lr(samples_seen)
            for group in groups:
                group["lr"] = rate
        bases = [group["lr"] for group in groups]
        before, self._used = self._used, tuple(map(float, bases))
        self.has_fallen = any(map(lt, self._used, before))
        self._peaks = tuple(map(max, zip_longest(self._used, self._peaks, fillvalue=0.0)))
        if factor != 1:
            for group in groups:
                group["lr"] = group["lr"] * factor
        given = [float(group["lr"]) for group in groups]
        try:
            with matched(self.optimizer, match) if match != 1 else nullcontext():
                yield float(bases[0]) if bases else math.nan
        finally:
            self.was_written_in_step = False
            for group, base, rate in zip(groups, bases, given, strict=True):
                if group["lr"] is not None and float(group["lr"]) != rate:
                    # Either it goes on from the scaled rate, or the next step writes it anew.
                    self.was_written_in_step = True
                    group["lr"] = group["lr"] / factor if factor not in (0, 1) else group["lr"]
                elif factor != 1:
                    group["lr"] = base
            self._leave_rates()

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
        for group, options in zip(self.optimizer.param_groups, groups, strict=True):
            group.update(options)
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
        """Call it once the schedule has been put elsewhere, as by a restore."""
        self._position, self._used = getattr(self.scheduler, "last_epoch", None), ()
        self._leave_rates()

    def _leave_rates(self) -> None:
        for group in self._groups:
            if type(group["lr"]) is float:
                group["lr"] *= 1.0  # A new object, so that writing the same value shows too.
        self._left = tuple((group["lr"], float(group["lr"])) for group in self._groups)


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
