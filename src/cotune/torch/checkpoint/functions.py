"""The functions of a schedule, which no checkpoint can hold. They are known by their values."""

import math
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from numbers import Real
from types import FunctionType, MethodType
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.optim.lr_scheduler import LambdaLR

_STOCK = "transformers.optimization"


class Point(NamedTuple):
    """A function's last call, and what its first had given: NaN if that is unknown."""

    argument: Any
    value: float
    first: float


class Noted:
    """Stands in for a function whose value its scheduler's state does not show."""

    # A scheduler saves what is in `__dict__`, which so stays empty.
    __slots__ = "__dict__", "call", "last"

    def __init__(self, call: Callable[..., Any]) -> None:
        self.call, self.last = call, ""

    def __call__(self, *given: Any, **named: Any) -> Any:
        value = self.call(*given, **named)
        if len(given) == 1 and not named and all(isinstance(it, Real) for it in (*given, value)):
            self.last = f"{given[0]} {value}"
        return value


class Function(NamedTuple):
    """One of a scheduler's, for the parameter group `number`."""

    call: Callable[[int], Any]
    number: int
    # The scheduler that calls it, and that one's name among a recipe's facts.
    scheduler: Any
    path: str

    @property
    def arguments(self) -> str | None:
        """Of one of Hugging Face's stock schedules, which these describe in full."""
        if isinstance(self.call, partial) and getattr(self.call.func, "__module__", "") == _STOCK:
            given = self.call.keywords
            if not any(map(callable, given.values())):
                return as_text(sorted(given.items()))
        return "[]" if getattr(self.call, "__module__", None) == _STOCK else None

    @property
    def name(self) -> str:
        return f"{self.path}'s function {self.number}"

    def noted(self) -> Noted | None:
        """From the first call on, unless the scheduler's rate shows the function's value."""
        calls, at = self.scheduler.lr_lambdas, self.number
        if type(self.scheduler) is LambdaLR or not isinstance(calls, list):
            return None
        calls[at] = noted = calls[at] if isinstance(calls[at], Noted) else Noted(self.call)
        return noted

    def last_call(self, facts: Mapping[str, str]) -> Point | None:
        """As it was noted, or by the scheduler's saved state."""
        if last := facts.get(self.name):
            argument, value = last.split()
            return Point((int if argument.isdecimal() else float)(argument), float(value), math.nan)
        names = [f"{self.path}'s {name}" for name in ("last_epoch", "base_lrs", "_last_lr")]
        if type(self.scheduler) is not LambdaLR or not all(name in facts for name in names):
            return None
        step, bases, rates = (facts[name].strip("[]").split(", ") for name in names)
        if self.number >= len(bases) or float(step[0]) <= 0 or not float(bases[self.number]):
            return None
        base, first = float(bases[self.number]), float(self.scheduler._last_lr[self.number])
        return Point(int(step[0]), float(rates[self.number]) / base, first / base)


def functions_of(path: str, scheduler: Any) -> Iterator[Function]:
    """A scheduler's state does hold any other callable's attributes."""
    for number, inner in enumerate(getattr(scheduler, "_schedulers", ())):
        yield from functions_of(f"{path}'s _schedulers {number}", inner)
    for number, call in enumerate(getattr(scheduler, "lr_lambdas", ())):
        own = call.call if isinstance(call, Noted) else call
        if isinstance(own, FunctionType | MethodType | partial):
            yield Function(own, number, scheduler, path)


def is_close(one: float, other: float) -> bool:
    return math.isclose(one, other, rel_tol=1e-6, abs_tol=1e-15)  # A rate may be a float32 tensor.


def as_text(value: object) -> str:
    match value:
        case Tensor() | np.ndarray() | np.generic():
            return as_text(value.tolist())
        case float() | int() if not isinstance(value, bool):
            return f"{value:.12g}"  # Machines may differ in the last digits.
        case list() | tuple():
            return f"[{', '.join(map(as_text, value))}]"
        case set() | frozenset():
            return as_text(sorted(map(as_text, value)))
        case Mapping():
            return as_text(list(value.items()))
    return str(value)
