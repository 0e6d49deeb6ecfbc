"""Keeps what a script can change, so that the job can put it back."""

from collections.abc import Collection
from itertools import starmap
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

from cotune.torch.holding import copied, is_same
from cotune.torch.pass_writes import put_back
from cotune.torch.tensors.memory import are_equal

KINDS = "model", "optimizer", "objects"


class StateCopy:
    """Of a model's weights and buffers, its optimizers, and the script's objects."""

    def __init__(
        self, model: nn.Module, optimizers: Collection[Optimizer], objects: Collection[Any]
    ) -> None:
        self._model, self._optimizers = model, optimizers
        self._weights: dict[Tensor, Tensor] = {it: it.detach().clone() for it in model.parameters()}
        self._buffers = {name: it.detach().clone() for name, it in model.named_buffers()}
        self._options = [copied(_options(group)) for group in self._groups()]
        self._states = [(it, copied(it.state_dict())) for it in (*optimizers, *objects)]

    def changes(self) -> set[str]:
        """Of the `KINDS`."""
        is_kept = all(starmap(are_equal, self._weights.items()))
        found = set() if is_kept and all(starmap(is_same, self._buffer_pairs())) else {"model"}
        for each, old in self._states:
            if not is_same(old, each.state_dict()):
                found.add("optimizer" if each in self._optimizers else "objects")
        return found

    def drop_unchanged(self) -> None:
        """Of the weights and states. The job may then move those, as when pods settle."""
        self._weights = {it: old for it, old in self._weights.items() if not are_equal(it, old)}
        self._states = [(it, old) for it, old in self._states if not is_same(old, it.state_dict())]

    def put_back(self) -> None:
        put_back(self._weights)
        put_back(dict(self._buffer_pairs()))
        # In place, as a load would replace the groups, which the script may hold.
        for group, options in zip(self._groups(), self._options, strict=True):
            group.update(options)
        for each, state in self._states:
            if not is_same(state, each.state_dict()):
                each.load_state_dict(state)

    def _buffer_pairs(self) -> list[tuple[Tensor, Tensor]]:
        pairs = ((it, self._buffers.get(name)) for name, it in self._model.named_buffers())
        return [(it, old) for it, old in pairs if old is not None and old.shape == it.shape]

    def _groups(self) -> list[dict[str, Any]]:
        return [group for it in self._optimizers for group in it.param_groups]


def _options(group: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in group.items() if name != "params"}
