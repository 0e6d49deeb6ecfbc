"""Tells whether a launch could still load the model. It could not once an adapter is merged."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

from torch import Tensor

from cotune.torch.tensors.memory import places_among

_LOST = (
    "its model has lost the parameter {}, as by merging an adapter, so no launch could load it. "
    "Do that after the loop, or call `step_done()` first"
)


class ModelForm:
    """A further parameter loses nothing that was trained, so a script may add one."""

    def __init__(self, saved: Callable[[], Mapping[str, Any]], weights: Sequence[Tensor]) -> None:
        self._saved, self._weights = saved, weights
        self._shapes: dict[str, tuple[int, ...]] | None = None

    def note(self) -> None:
        """As a step begins. A relaunch builds the model of this launch's first."""
        if self._shapes is None:
            state = self._saved()
            keys = places_among(self._weights, state)
            self._shapes = {_unpruned(key): tuple(state[key].shape) for key in keys}

    def objection(self, state: Mapping[str, Any] | None = None) -> str | None:
        """To that state dict, or else to the one that a save would hold."""
        if not self._shapes:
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
