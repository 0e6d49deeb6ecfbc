"""Tells whether a launch could still load the model. It could not once an adapter is merged."""

from collections.abc import Callable, Mapping, Sequence
from itertools import chain
from typing import Any

from torch import Tensor, nn

from cotune.torch.tensors.memory import places_among

_LOST = (
    "its model has lost the parameter {}, as by merging an adapter, so no launch could load it. "
    "Do that after the loop, or call `step_done()` first"
)


class ModelForm:
    """A further parameter loses nothing that was trained, so a script may add one."""

    def __init__(
        self,
        saved: Callable[[], Mapping[str, Any]],
        weights: Sequence[Tensor],
        model: nn.Module | None,
    ) -> None:
        self._saved, self._weights, self._model = saved, weights, model
        # As the last committed step began, and as the last step of all did.
        self._shapes: dict[str, tuple[int, ...]] | None = None
        self._latest: dict[str, tuple[int, ...]] | None = None
        # The modules' own tables, and what they held. To walk the model at each step costs more.
        self._tables: list[dict[str, Any]] = []
        self._outline: object = None

    def note(self, is_ending: bool) -> None:
        """As a step begins. A form that trains on must be saved, or all later steps are lost."""
        if self._shapes is not None and (is_ending or self._outline == self._read_outline()):
            return
        state = self._saved()
        keys = places_among(self._weights, state)
        self._latest = {_unpruned(key): tuple(state[key].shape) for key in keys}
        self._shapes = self._latest if self._shapes is None else self._shapes
        modules = self._model.modules() if self._model is not None else ()
        tables = (table for it in modules for table in (it._parameters, it._modules))
        self._tables = [it for it in tables if isinstance(it, dict) and it]  # Not TorchScript's.
        self._outline = self._read_outline()

    def commit(self) -> None:
        self._shapes = self._latest

    def _read_outline(self) -> object:
        held = chain.from_iterable(map(dict.values, self._tables))
        return [*map(id, held)], [it.shape for it in self._weights]

    @property
    def _loads_itself(self) -> bool:
        """The script's own `load_state_dict` may take any form that has all that was trained."""
        if self._model is None:
            return False
        if str(getattr(self._model.load_state_dict, "__module__", "")).startswith("torch."):
            return False
        trained = {id(it) for it in self._weights if it.requires_grad}
        return trained <= {*map(id, self._model.parameters())}

    def objection(self, state: Mapping[str, Any] | None = None) -> str | None:
        """To that state dict, or else to the one that a save would hold."""
        if not self._shapes or (state is None and self._loads_itself):
            return None
        state = self._saved() if state is None else state
        now = {
            _unpruned(key): tuple(it.shape) for key, it in state.items() if isinstance(it, Tensor)
        }
        lost = (name for name, shape in self._shapes.items() if now.get(name) != shape)
        return next(map(_LOST.format, lost), None)


def _unpruned(key: str) -> str:
    """A load follows PyTorch's pruning, which renames a parameter."""
    return key.removesuffix("_orig")
