"""Sees whether a step of unknown code does more to the weights than move and decay them.

Only such moves can be averaged over pods. A clamp, a mask or a norm would hold for each pod's own
weights, but not for those that land. journal/unknown-optimizers.md has the options.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from typing import Any

import torch
from torch import Tensor
from torch.multiprocessing.reductions import StorageWeakRef
from torch.optim import Optimizer
from torch.utils._mode_utils import no_dispatch
from torch.utils._python_dispatch import TorchDispatchMode

from cotune.torch.tensors.memory import digest, storage

# As ATen names them, without the marks of being in place or for a list.
_MOVES = {"add", "sub", "addcdiv", "addcmul", "addmm", "index_add"}
_MOVES |= {"fused_adagrad", "fused_adam", "fused_adamw", "fused_sgd"}
_SCALINGS = {"mul", "div"}
# Of the weights or of what is made of them, these can give a bound that is then added as a move.
_BOUNDS = {"clamp", "clamp_min", "clamp_max", "maximum", "minimum", "hardtanh", "relu", "threshold"}
_BOUNDS |= {"where", "masked_fill", "softshrink", "hardshrink", "round", "renorm", "tril", "triu"}
# Watching costs up to 1 ms a tensor, and hashing a few passes.
# The interval is a prime, so as to meet what is periodic.
_FIRST_STEPS, _INTERVAL = 10, 17


def is_watched(step: int) -> bool:
    """Under a sum. By the number, as watched code runs uncompiled, and all need the same bits."""
    return step <= _FIRST_STEPS or step % _INTERVAL == 0


def uncompiled() -> AbstractContextManager[object]:
    # Before PyTorch 2.6, compiled code gives way to a mode by itself.
    return getattr(torch.compiler, "set_stance", nullcontext)("force_eager")


class Watch(TorchDispatchMode):
    """It also finds writes that go round PyTorch, as through numpy."""

    def __init__(self, weights: Sequence[Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._weights, self._memory = weights, _memory_of(weights)
        self._seen: set[str] = set()
        self._blindness, self._is_blind = ExitStack(), False
        # The memory of what has been made of the weights, value by value. These keep it unique.
        self._derived: dict[int, StorageWeakRef] = {}
        # By memory and weight, as of the last write that was seen.
        self._digests: dict[int, dict[Tensor, int]] = {}
        for weight in weights:
            self._digests.setdefault(_memory(weight), {})[weight] = digest(weight)

    @contextmanager
    def over_step(self, trusted: Iterable[Optimizer] = ()) -> Iterator[None]:
        """The steps of the `trusted` only move weights that are plain, so those go unwatched."""
        with uncompiled(), self, ExitStack() as hooks, self._blindness:
            for optimizer in trusted:
                hooks.enter_context(optimizer.register_step_pre_hook(self._look_away))
                hooks.enter_context(optimizer.register_step_post_hook(self._look_back))
            yield
        self._rehash(self._weights, expects_change=False)

    @contextmanager
    def trusting(self) -> Iterator[None]:
        """Around such a step that calls no hooks."""
        self._look_away(None, (), {})
        yield
        self._look_back()

    def _look_away(self, _: object, arguments: Sequence[Any], named: Mapping[str, Any]) -> None:
        if not any((*arguments[1:], *named.values())):  # A closure is the script's code.
            self._blindness.enter_context(no_dispatch())
            self._is_blind = True
            self._rehash(self._weights, expects_change=False)

    def _look_back(self, *_: object) -> None:
        if self._is_blind:
            self._rehash(self._weights, expects_change=True)
            self._is_blind = False
            self._blindness.close()

    @property
    def saw_only_moves(self) -> bool:
        """A step that both measures the weights and scales them may be holding their norm."""
        is_replaced = _memory_of(self._weights) != self._memory
        if self._is_blind:  # A trusted step has raised, and nothing since was seen.
            return False
        return not (is_replaced or "write" in self._seen or {"read", "scale"} <= self._seen)

    @property
    def saw_decay(self) -> bool:
        """The step scales the weights, or adds a multiple of them to something."""
        return not self._seen.isdisjoint({"scale", "decay"})

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        inputs = [*_tensors((*args, *kwargs.values()))]
        memory = _memory_of(inputs)
        has_weights = not self._memory.isdisjoint(memory)
        if func.is_view or (not has_weights and memory.isdisjoint(self._derived)):
            return func(*args, **kwargs)
        schema = func._schema
        name = schema.name.partition("::")[2].removeprefix("_foreach").strip("_")
        given = dict(zip((each.name for each in schema.arguments), args, strict=False)) | kwargs
        written = [*_tensors(given.get(each.name) for each in schema.arguments if each.is_write)]
        if name in _BOUNDS:
            self._seen.add("write")
        elif has_weights:
            self._seen.add(self._kind(name, args, self._are_weights(written)))
        self._rehash(written, expects_change=False)
        result = func(*args, **kwargs)
        self._rehash(written, expects_change=True)
        if not name.endswith("_like"):
            sizes = {each.numel() for each in inputs if each.numel() > 1}
            for each in _tensors((result, written)):
                if each.numel() in sizes and _memory(each) not in self._memory:
                    self._derived[_memory(each)] = StorageWeakRef(storage(each))  # type: ignore[no-untyped-call]
        return result

    def _kind(self, name: str, args: Any, is_written: bool) -> str:
        is_in_place = is_written and self._are_weights(args[:1])
        if name.endswith("_like"):
            return "move"
        if name in _MOVES and is_in_place == is_written:
            return "decay" if self._are_weights(args[is_in_place:]) else "move"
        if name in _SCALINGS and not any(each.numel() > 1 for each in _tensors(args[1:])):
            return "scale" if is_in_place else "write" if is_written else "decay"
        others = (each for each in _tensors(args) if _memory(each) not in self._memory)
        is_masking = name == "mul" and any(each.numel() > 1 for each in others)
        return "write" if is_written or is_masking else "read"

    def _rehash(self, tensors: Iterable[Tensor], expects_change: bool) -> None:
        for tensor in tensors:
            digests = self._digests.get(_memory(tensor), {})
            for weight in (tensor,) if tensor in digests else digests:
                before, digests[weight] = digests[weight], digest(weight)
                if before != digests[weight] and not expects_change:
                    self._seen.add("write")

    def _are_weights(self, values: Iterable[object]) -> bool:
        return not self._memory.isdisjoint(_memory_of(values))


def _tensors(values: Iterable[object]) -> Iterable[Tensor]:
    for value in values:
        if isinstance(value, list | tuple):
            yield from _tensors(value)
        elif isinstance(value, Tensor) and value.layout == torch.strided:
            yield value


def _memory(tensor: Tensor) -> int:
    return int(storage(tensor)._cdata)


def _memory_of(values: Iterable[object]) -> set[int]:
    return set(map(_memory, _tensors(values)))
