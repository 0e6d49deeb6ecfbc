"""The course of the rates under schedulers, which can be run again for another batch."""

import math
import warnings
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from copy import deepcopy
from itertools import zip_longest
from typing import Any, NamedTuple

from torch.optim import Optimizer
from torch.optim.lr_scheduler import (
    ChainedScheduler,
    CosineAnnealingLR,
    LRScheduler,
    MultiplicativeLR,
    OneCycleLR,
    SequentialLR,
)

from cotune.torch.update.several import swap_options

# By group, the factor by which all but the schedulers have changed its rate. Empty stands for all
# 1, and NaN for unknown.
Cuts = tuple[float, ...]


class _Left(NamedTuple):
    """By a scheduler's last step, in one group."""

    rate: float
    floor: float


class Course:
    def __init__(self, optimizer: Optimizer, schedulers: Iterable[LRScheduler] = ()) -> None:
        self._optimizer = optimizer
        # Those that move with the batches. What any other does to a rate is a cut.
        self.moving = list(schedulers)
        self._states = {each: deepcopy(each.state_dict()) for each in self.moving}
        self._options = deepcopy(swap_options(optimizer)) if self.moving else ()
        self._first_rates = self._rates()
        self._first_left = {each: self._left_by(each) for each in self.moving}

    def with_cuts(self, cuts: Cuts) -> Cuts:
        """Adds any that were made since the schedulers' last step."""
        return _with_cuts(cuts, self._rates(), [*map(self._left_by, self.moving)])

    def lasting(self, cuts: Cuts, made: int, due: int) -> Cuts:
        """What is left of them by the steps that were just `made`, or are `due`."""
        is_anew = any(_begins_anew(each, made, due) for each in self.moving)
        return self._first_cuts if is_anew else cuts

    @property
    def steps_left(self) -> float:
        """A step past these is an error."""
        return min(map(steps_left, self.moving), default=math.inf)

    def replay(self, counts: Sequence[int], cuts: Cuts) -> Cuts:
        """Drops a checkpoint's schedulers for the script's own, each after its count of steps.

        Returns the cuts, with any that was made since their last step.
        """
        groups = rated_groups(self._optimizer)
        cuts, rates = self.with_cuts(cuts), deepcopy([group["lr"] for group in groups])
        self.restart(self.moving)
        swap_options(self._optimizer, deepcopy(self._options))
        pairs = zip_longest(cuts, self._first_cuts, fillvalue=1.0)
        later = [cut / (first or 1) for cut, first in pairs]
        self._step(count - 1 for count in counts)
        # Before the last step, as a scheduler that ignores the last rate has undone them.
        floors = {at: it.floor for each in self.moving for at, it in self._left_by(each).items()}
        for at, (group, cut, rate) in enumerate(zip(groups, later, rates, strict=False)):
            is_known = 0 < cut < math.inf
            group["lr"] = group["lr"] * cut + floors.get(at, 0.0) * (1 - cut) if is_known else rate
        self._step(min(count, 1) for count in counts)
        return cuts

    def restart(self, schedulers: Iterable[LRScheduler]) -> None:
        """As the script has built them."""
        for each in schedulers:
            each.load_state_dict(deepcopy(self._states[each]))

    def _step(self, counts: Iterable[int]) -> None:
        with warnings.catch_warnings(action="ignore"):  # That the optimizer has not stepped.
            for each, count in zip(self.moving, counts, strict=True):
                for _ in range(int(min(count, steps_left(each)))):
                    each.step()

    @property
    def _first_cuts(self) -> Cuts:
        """A second scheduler may have made one as it was built."""
        return _with_cuts((), self._first_rates, [self._first_left[it] for it in self.moving])

    def _rates(self) -> list[float]:
        return [float(group["lr"]) for group in rated_groups(self._optimizer) if self.moving]

    def _left_by(self, scheduler: LRScheduler) -> dict[int, _Left]:
        """By the place of each of its groups among all."""
        places = {id(group): at for at, group in enumerate(rated_groups(self._optimizer))}
        groups = getattr(scheduler, "optimizer", self._optimizer).param_groups
        pairs = zip(map(id, groups), getattr(scheduler, "_last_lr", ()), strict=False)
        floor = _floor(scheduler)
        return {places[its]: _Left(float(rate), floor) for its, rate in pairs if its in places}


def rated_groups(optimizer: Optimizer) -> list[dict[str, Any]]:
    """An optimizer that chooses its own rate has None."""
    return [group for group in optimizer.param_groups if group.get("lr") is not None]


def _with_cuts(cuts: Cuts, rates: Sequence[float], left: Sequence[Mapping[int, _Left]]) -> Cuts:
    new = [_cut(rate, [its[at] for its in left if at in its]) for at, rate in enumerate(rates)]
    if all(cut == 1 for cut in new):
        return cuts
    return tuple(map(math.prod, zip_longest(cuts, new, fillvalue=1.0)))


def _cut(rate: float, left: Sequence[_Left]) -> float:
    if not left or any(rate == each.rate for each in left):
        return 1.0
    then, floor = left[-1]
    return (rate - floor) / (then - floor) if then != floor else math.nan


def _phase(scheduler: SequentialLR, ahead: int = 0) -> int:
    return bisect_right(scheduler._milestones, scheduler.last_epoch + ahead)


def steps_left(scheduler: object) -> float:
    if isinstance(scheduler, SequentialLR):
        to_last = max(max(scheduler._milestones, default=0) - scheduler.last_epoch, 0)
        return to_last + steps_left(scheduler._schedulers[-1])
    if type(scheduler) is ChainedScheduler:
        return min(map(steps_left, scheduler._schedulers))
    if isinstance(scheduler, OneCycleLR):
        return max(scheduler.total_steps - scheduler.last_epoch, 0)
    return math.inf


def _floor(scheduler: object) -> float:
    """A cosine scales only the rate's height above this, so that is what a cut is a factor of."""
    if isinstance(scheduler, SequentialLR):
        return _floor(scheduler._schedulers[_phase(scheduler)])
    return scheduler.eta_min if isinstance(scheduler, CosineAnnealingLR) else 0.0


def _begins_anew(scheduler: object, made: int, due: int) -> bool:
    """A sequence's next phase sets the rate, unless it can only multiply it."""
    if isinstance(scheduler, ChainedScheduler):
        return any(_begins_anew(each, made, due) for each in scheduler._schedulers)
    if not isinstance(scheduler, SequentialLR):
        return False
    first, last, phases = _phase(scheduler, -made), _phase(scheduler, due), scheduler._schedulers
    begun = (not isinstance(each, MultiplicativeLR) for each in phases[first + 1 : last + 1])
    return any(begun) or _begins_anew(phases[last], made, due)
