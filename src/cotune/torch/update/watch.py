"""Sees whether a step of unknown code does more to the weights than move and decay them.

Only such moves can be averaged over pods. A clamp, a mask or a norm would hold for each pod's own
weights, but not for those that land. journal/unknown-optimizers.md has the options.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from typing import Any

import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode

# As ATen names them, without the marks of being in place or for a list.
_MOVES = {"add", "sub", "addcdiv", "addcmul", "addmm", "index_add"}
_MOVES |= {"fused_adagrad", "fused_adam", "fused_adamw", "fused_sgd"}
_SCALINGS = {"mul", "div"}
# Watching costs up to 1 ms a tensor. The interval is a prime, so as to meet what is periodic.
_FIRST_STEPS, _INTERVAL = 10, 17


def is_watched(step: int) -> bool:
    """By the number alone, as watched code runs uncompiled, and workers must get the same bits."""
    return step <= _FIRST_STEPS or step % _INTERVAL == 0


class Watch(TorchDispatchMode):
    def __init__(self, weights: Sequence[Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._weights, self._memory = weights, _memory_of(weights)
        self._seen: set[str] = set()

    @contextmanager
    def over_step(self) -> Iterator[None]:
        # Before PyTorch 2.6, compiled code gives way to a mode by itself.
        eager = getattr(torch.compiler, "set_stance", nullcontext)
        with eager("force_eager"), self:
            yield

    @property
    def saw_only_moves(self) -> bool:
        """A step that both measures the weights and scales them may be holding their norm."""
        is_replaced = _memory_of(self._weights) != self._memory
        return not (is_replaced or "write" in self._seen or {"read", "scale"} <= self._seen)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if not func.is_view and self._are_weights((*args, *kwargs.values())):
            self._seen.add(self._kind(func._schema, args, kwargs))
        return func(*args, **kwargs)

    def _kind(self, schema: Any, args: Any, kwargs: Any) -> str:
        name = schema.name.partition("::")[2].removeprefix("_foreach").strip("_")
        given = dict(zip((each.name for each in schema.arguments), args, strict=False)) | kwargs
        written = [given.get(each.name) for each in schema.arguments if each.is_write]
        is_written = self._are_weights(written)
        is_in_place = is_written and self._are_weights(args[:1])
        if (name in _MOVES and is_in_place == is_written) or name.endswith("_like"):
            return "move"
        if name in _SCALINGS and not any(each.numel() > 1 for each in _tensors(args[1:])):
            return "scale" if is_in_place else "write" if is_written else "move"
        return "write" if is_written else "read"

    def _are_weights(self, values: Iterable[object]) -> bool:
        return not self._memory.isdisjoint(_memory_of(values))


def _tensors(values: Iterable[object]) -> Iterable[Tensor]:
    for value in values:
        if isinstance(value, list | tuple):
            yield from _tensors(value)
        elif isinstance(value, Tensor) and value.layout == torch.strided:
            yield value


def _memory_of(values: Iterable[object]) -> set[int]:
    return {tensor.untyped_storage()._cdata for tensor in _tensors(values)}
