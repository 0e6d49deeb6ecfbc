"""Takes the step for which a script calls `optimizer.step()`, where the job has a quicker way."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from types import MethodType
from typing import Any

import torch
from torch.optim import Optimizer


class ScriptsStep:
    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._take: Callable[[], bool] = bool
        # What the optimizer itself holds as `step`, if anything; and its method either way.
        self._own: dict[str, Any] = {}
        self._stock: Any = None
        self._stand_in: Any = None

    @contextmanager
    def taken_by(self, take: Callable[[], bool]) -> Iterator[None]:
        """In here, the first call goes to `take`, unless it has a closure or that returns False."""
        held, self._take = vars(self._optimizer), take
        self._own = {"step": held["step"]} if "step" in held else {}
        if self._optimizer.step != self._stock:  # Compiled code must meet the same one each time.
            self._stock = self._optimizer.step
            self._stand_in = MethodType(self._wrapped(self._stock), self._optimizer)
        held["step"] = self._stand_in
        try:
            yield
        finally:
            self._withdraw()
            self._take = bool

    def _wrapped(self, stock: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(getattr(stock, "__func__", stock))
        def step(_: Optimizer, *arguments: Any, **named: Any) -> Any:
            is_first = not torch.compiler.is_compiling() and self._withdraw()
            if is_first and not any((*arguments, *named.values())) and self._take():
                return None
            return stock(*arguments, **named)

        return step

    def _withdraw(self) -> bool:
        held = vars(self._optimizer)
        if was_there := held.get("step") is self._stand_in:
            del held["step"]
            held |= self._own
        return was_there
