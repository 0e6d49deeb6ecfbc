"""What it takes to undo one step of an optimizer that holds only tensors and numbers."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import deepcopy
from itertools import chain
from operator import attrgetter
from typing import Any, TypeAlias

import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.torch.tensors.flat import Backup
from cotune.torch.update.several import BY_PLACE

# Copies a parameter's state of some name, as that was, from memory which still holds it.
Earlier: TypeAlias = Callable[[Tensor, str], Tensor]

_CONSTANTS = frozenset((type(None), bool, int, float, str))
_LAYOUT = attrgetter("layout")


def is_simple(optimizer: Optimizer) -> bool:
    """Whether an `Undo` would have all that its `state_dict` does, if that is PyTorch's."""
    if optimizer._optimizer_state_dict_pre_hooks or optimizer._optimizer_state_dict_post_hooks:
        return False
    held = simple_state(optimizer)
    return held is not None and {torch.strided}.issuperset(map(_LAYOUT, held))


def simple_state(optimizer: Optimizer) -> list[Tensor] | None:
    """The tensors of its state, if that holds only those and constants."""
    states = optimizer.state.values()
    if not {dict}.issuperset(map(type, states)):
        return None
    values = [*chain.from_iterable(map(dict.values, states))]
    if (kinds := set(map(type, values))) <= {Tensor}:
        return values
    return [it for it in values if type(it) is Tensor] if kinds - _CONSTANTS <= {Tensor} else None


class Undo:
    """It has the options as they are now. Call `copy_state` before that changes."""

    def __init__(self, optimizer: Optimizer, backup: Backup) -> None:
        self._optimizer, self._backup = optimizer, backup
        self._groups = [_copied(group) for group in optimizer.param_groups]
        self._state: tuple[list[Tensor], list[dict[str, Any]], list[Tensor] | Earlier] | None = None

    def copy_state(self, earlier: Earlier | None = None) -> None:
        if self._state is None:
            states = [*map(dict, self._optimizer.state.values())]
            held = () if earlier else chain.from_iterable(map(dict.values, states))
            copies = self._backup.take([each for each in held if type(each) is Tensor])
            self._state = [*self._optimizer.state], states, earlier or copies

    @contextmanager
    def shown(self) -> Iterator[None]:
        """In here, the optimizer stands as it did."""
        optimizer = self._optimizer
        present = optimizer.param_groups, optimizer.state
        optimizer.param_groups = self._groups
        if self._state:
            parameters, states, copies = self._state
            left = iter(() if callable(copies) else copies)
            earlier = copies if callable(copies) else lambda *_: next(left)
            old = (
                {k: earlier(parameter, k) if type(v) is Tensor else v for k, v in state.items()}
                for parameter, state in zip(parameters, states, strict=True)
            )
            optimizer.state = dict(zip(parameters, old, strict=True))  # type: ignore[assignment]
        try:
            yield
        finally:
            optimizer.param_groups, optimizer.state = present


def _copied(group: dict[str, Any]) -> dict[str, Any]:
    copy = dict(group)
    for key, value in group.items():
        parts = value if type(value) is tuple else (value,)
        if key not in BY_PLACE and not _CONSTANTS.issuperset(map(type, parts)):
            copy[key] = deepcopy(value)
    return copy
