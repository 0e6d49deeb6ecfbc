"""The learning rates that the owner has set, times a factor for the batch size."""

import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from itertools import zip_longest
from typing import Any, Literal, TypeAlias, get_args

from torch.optim import SGD, Optimizer
from torch.optim.lr_scheduler import ConstantLR, LambdaLR, LinearLR, MultiplicativeLR

from cotune.core.errors import InputError
from cotune.core.terms import Trend
from cotune.torch.checkpoint.functions import Point
from cotune.torch.checkpoint.own_state import Stateful
from cotune.torch.update.course import Course, Cuts, rated_groups
from cotune.torch.update.optimizers import matched
from cotune.torch.update.scripts_schedulers import Passed, ScriptsSchedulers
from cotune.torch.update.several import members

Rule = Literal["auto", "sqrt", "linear", "gain", "none"]
# A rule's name, or a function of the batch over the owner's own batch.
Scaling: TypeAlias = Rule | Callable[[float], float]


def trend_of(scheduler: object) -> Trend:
    """By its kind. Its functions are never called ahead of time, as they may keep state."""
    kind = type(scheduler)
    if parts := getattr(scheduler, "_schedulers", ()):
        return "falls" if "falls" in map(trend_of, parts) else "unknown"
    if kind is LinearLR:
        ends = vars(scheduler)
        return "falls" if ends["end_factor"] < ends["start_factor"] else "holds"
    if kind in (LambdaLR, MultiplicativeLR):
        return "unknown"
    return "holds" if kind is ConstantLR else "falls"


class Rates:
    """Of a script that keeps its own schedule. A subclass may keep that for it."""

    # What such a subclass has been given.
    scheduler: Stateful | None = None
    lr: Callable[[int], float] | None = None
    # Those of the script's that make a step for every worker, as Accelerate's prepared ones do.
    by_worker: Collection[object] = ()
    # A trainer steps the script's once for each of the first launch's batches, through any resize.
    steps_as_at_first = False
    # The script's word on whether its lengths in steps follow the batch.
    is_fitted: bool | None = None
    # Its word that its functions read more than their argument.
    is_stateful = False
    # Of `lr`.
    last_call: Point | None = None

    def __init__(
        self, optimizer: Optimizer, scaling: Scaling, own_batch: int, batch_is_in_samples: bool
    ) -> None:
        """`own_batch` is a step at the owner's accumulation: in samples, or in micro-batches."""
        if not callable(scaling) and scaling not in get_args(Rule):
            raise InputError(f"lr_scaling must be a function or one of {', '.join(get_args(Rule))}")
        if scaling == "auto":
            scaling = "gain" if all(isinstance(it, SGD) for it in members(optimizer)) else "sqrt"
        self.optimizer, self.scaling = optimizer, scaling
        self.own_batch, self.batch_is_in_samples = own_batch, batch_is_in_samples
        # The last update's step itself changed a rate.
        self.was_written_in_step = False
        # The script has asked how many of its own batches have passed.
        self.is_followed = self.count_was_read = False
        # A scheduler's, for the last update.
        self.steps_due = 0
        # Each group's rate in the last update; and as the job left it, with its value at the time.
        self._used: tuple[float, ...] = ()
        self._left: tuple[tuple[Any, float], ...] = ()
        self._peaks: tuple[float, ...] = ()
        self.scripts, self.course = ScriptsSchedulers({}), Course(optimizer)
        self.given_rates = self.present

    def find_schedulers(self, objects: Mapping[str, object]) -> None:
        """Among those that the script has registered."""
        self.scripts = ScriptsSchedulers(
            {name: it for name, it in objects.items() if it is not self.scheduler}, self.by_worker
        )
        if self.scheduler is None:
            self.course = Course(self.optimizer, self.scripts.named.values())

    def follow(self, passed: Passed) -> list[int]:
        """Finds the schedulers that have moved with the batches, and gives their counts."""
        if self.scheduler is not None:
            return [passed.own_steps]
        counts = self.scripts.counts(passed)
        self.course.moving = [self.scripts.named[name] for name in counts]
        return [*counts.values()]

    @property
    def trend(self) -> Trend:
        """Of a rate that `lr` gives, or that is set by hand, only its course can tell."""
        if self.scheduler is not None:
            return trend_of(self.scheduler)
        # Any scheduler leaves this key, and the script may have others than it has registered.
        if self.lr is not None or not any("initial_lr" in group for group in self._groups):
            return "holds"
        trends = {*map(trend_of, self.scripts.named.values())}
        return "unknown" if trends and "falls" not in trends else "falls"

    @property
    def is_known_to_hold(self) -> bool:
        return self.scheduler is not None and self.trend == "holds"

    @property
    def is_set_by_script(self) -> bool:
        """Before an update: its rate may come from a count that the job does not keep."""
        return not self.is_followed and self._used not in ((), self.present)

    @property
    def is_rewritten(self) -> bool:
        return any(
            group["lr"] is not left or float(left) != value
            for group, (left, value) in zip(self._groups, self._left, strict=False)
        )

    @property
    def present(self) -> tuple[float, ...]:
        return tuple(float(group["lr"]) for group in self._groups)

    @property
    def used(self) -> tuple[float, ...]:
        """In the last update, but for the batch's factor."""
        return self._used

    def set_rates(self, samples_seen: int) -> None:
        """Before an update."""

    def advance(self, steps: int, cuts: Cuts, may_overrun: bool) -> Cuts:
        """So many of the owner's own batches have passed. Returns the cuts as those leave them."""
        # Other workers pad an epoch otherwise.
        self.steps_due = int(min(steps, self.course.steps_left)) if may_overrun else steps
        return self._step(self.course.with_cuts(cuts)) if self.steps_due else cuts

    def _step(self, cuts: Cuts) -> Cuts:
        return self.course.lasting(cuts, 0, self.steps_due)

    def note_position(self) -> None:
        """Call it once the schedule has been put elsewhere, as by a restore."""
        self._used = ()
        self._leave_rates()

    @property
    def share_of_peak(self) -> float:
        """Of the group whose rate is nearest to the highest that it has had."""
        rates = zip(self._used, self._peaks, strict=False)
        return max((rate / peak for rate, peak in rates if peak > 0), default=1.0)

    @property
    def _groups(self) -> list[dict[str, Any]]:
        return rated_groups(self.optimizer)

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
    def applied(
        self, samples_seen: int, factor: float, match: float = 1.0, instead: Sequence[float] = ()
    ) -> Iterator[float]:
        """Scales the rates for one update, and gives the first group's base rate.

        They are put back afterwards, as most schedulers compute each rate from the last. One that
        the optimizer's step has written is kept. `match` is a streaming pod's, and `instead`
        has rates to use in place of the schedule's.
        """
        self.set_rates(samples_seen)
        groups = self._groups
        bases = [group["lr"] for group in groups]
        self._used = *instead, *map(float, bases[len(instead) :])
        self._peaks = tuple(map(max, zip_longest(self._used, self._peaks, fillvalue=0.0)))
        for group, rate in zip(groups, instead, strict=False):
            group["lr"] = group["lr"] * 0 + rate
        if factor != 1:
            for group in groups:
                group["lr"] = group["lr"] * factor
        given = [float(group["lr"]) for group in groups]
        try:
            with matched(self.optimizer, match) if match != 1 else nullcontext():
                yield self._used[0] if bases else math.nan
        finally:
            self.was_written_in_step = False
            for group, base, rate in zip(groups, bases, given, strict=True):
                if group["lr"] is not None and float(group["lr"]) != rate:
                    # Either it goes on from the scaled rate, or the next step writes it anew.
                    self.was_written_in_step = True
                    group["lr"] = group["lr"] / factor if factor not in (0, 1) else group["lr"]
                elif factor != 1 or instead:
                    group["lr"] = base
            self._leave_rates()

    def _leave_rates(self) -> None:
        for group in self._groups:
            if type(group["lr"]) in (float, int):
                group["lr"] *= 1.0  # A new object, so that writing the same value shows too.
        self._left = tuple((group["lr"], float(group["lr"])) for group in self._groups)
