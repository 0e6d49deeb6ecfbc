"""Stops a script that clips or steps before its gradients have been exchanged."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any

import torch
from torch import Tensor

from cotune.core.errors import CotuneError


class _NotYet(Tensor):
    @classmethod
    def __torch_function__(cls, *_: Any, **__: Any) -> Any:
        raise CotuneError(
            "the gradients have not been exchanged yet: clip, read them and step the optimizers "
            "inside `with step.update()`"
        )


class Tripwire:
    """It stands as the smallest parameter's gradient."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameter = min(parameters, key=Tensor.numel)

    def set(self) -> None:
        self._parameter.grad = self._wire

    def clear(self) -> None:
        if type(self._parameter.grad) is _NotYet:
            self._parameter.grad = None

    @cached_property
    def _wire(self) -> Tensor:
        like = self._parameter
        return torch.zeros((), dtype=like.dtype).expand(like.shape).as_subclass(_NotYet)
