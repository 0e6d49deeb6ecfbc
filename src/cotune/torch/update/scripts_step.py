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
        self._decline: Callable[[], object] = bool
        # What the optimizer itself holds as `step`, if anything; and its method either way.
        self._own: dict[str, Any] = {}
        self._stock: Any = None
        self._stand_in: Any = None

    @contextmanager
    def taken_by(
        self, take: Callable[[], bool], decline: Callable[[], object] = bool
    ) -> Iterator[None]:
        """In here, the first call goes to `take`, and on to PyTorch if that returns False.

        If it has a closure, or none comes, `decline` is called instead.
        """
        held, self._take, self._decline = vars(self._optimizer), take, decline
        self._own = {"step": held["step"]} if "step" in held else {}
        if self._optimizer.step != self._stock:  # Compiled code must meet the same one each time.
            self._stock = self._optimizer.step
            self._stand_in = MethodType(self._wrapped(self._stock), self._optimizer)
        held["step"] = self._stand_in
        try:
            yield
            self._decline()
        finally:
            self._withdraw()
            self._take = self._decline = bool

    def _wrapped(self, stock: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(getattr(stock, "__func__", stock))
        def step(_: Optimizer, *arguments: Any, **named: Any) -> Any:
            if not torch.compiler.is_compiling() and self._withdraw():
                decline, self._decline = self._decline, bool
                if any((*arguments, *named.values())):
                    decline()
                elif self._take():
                    return None
            return stock(*arguments, **named)

        return step

    def _withdraw(self) -> bool:
        held = vars(self._optimizer)
        if was_there := held.get("step") is self._stand_in:
            del held["step"]
            held |= self._own
        return was_there
