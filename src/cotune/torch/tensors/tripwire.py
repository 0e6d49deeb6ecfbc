"""Stands as `.grad` wherever a use of that could not act as it does in PyTorch."""

from collections.abc import Iterable
from typing import Any, ClassVar

import torch
from torch import Tensor

from cotune.core.errors import CotuneError

TWO_GRADIENTS = (
    "a parameter got two gradients in one micro-batch: add the losses and call backward() once, "
    "use torch.autograd.grad for any other pass, and checkpoint with use_reentrant=False"
)


class _Wire(Tensor):
    why: ClassVar[str]

    # The compiler reads its shape and type.
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    @classmethod
    def __torch_dispatch__(cls, *_: Any, **__: Any) -> Any:
        raise CotuneError(cls.why if torch._C._current_graph_task_id() < 0 else TWO_GRADIENTS)


class NotYet(_Wire):
    why = (
        "the gradients have not been exchanged yet: clip, read or drop them, and step the "
        "optimizers, inside `with step.update()`"
    )


class Unsummed(_Wire):
    why = (
        "a parameter that is not in the optimizer has a gradient, which the job does not sum: "
        "freeze it with requires_grad_(False), or clip and read only the optimizer's parameters"
    )


class Tripwires:
    def __init__(self, kind: type[_Wire]) -> None:
        self._kind = kind
        # Both by the parameter's `id`.
        self._wires: dict[int, Tensor] = {}
        self._set: dict[int, Tensor] = {}

    def set(self, parameters: Iterable[Tensor]) -> None:
        for each in parameters:
            if (wire := self._wires.get(id(each))) is None:
                wire = Tensor._make_wrapper_subclass(self._kind, each.shape, dtype=each.dtype)
                self._wires[id(each)] = wire
            each.grad, self._set[id(each)] = wire, each

    def clear(self, expects_all: bool = False) -> None:
        """A wire that is gone stood for a gradient which the script has tried to take back."""
        wired = [each for key, each in self._set.items() if each.grad is self._wires[key]]
        for each in wired:
            each.grad = None
        is_cut, self._set = len(wired) < len(self._set), {}
        if expects_all and is_cut:
            raise CotuneError(self._kind.why)
