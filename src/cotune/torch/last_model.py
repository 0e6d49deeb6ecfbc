"""A copy of the model as the last commit left it, for a script that goes on to merge or cast it."""

from typing import Any

from torch import Tensor, nn

from cotune.torch.boundary import StepBoundary
from cotune.torch.checkpoint.compiled import uncompiled
from cotune.torch.holding import Holding
from cotune.torch.learner import Learner
from cotune.torch.tensors.memory import are_equal, dense_bytes


class LastModel:
    """Unlike the copy of `step_done`, it lacks the script's work for that step.

    So it serves only where that work is seen to leave the model alone. All other state is saved
    as the script leaves it.
    """

    def __init__(
        self, model: nn.Module, learner: Learner[Any], boundary: StepBoundary, holding: Holding
    ) -> None:
        self._model, self._learner = model, learner
        self._boundary, self._holding = boundary, holding
        self._weights = [*model.parameters()]
        self.forget()

    def forget(self) -> None:
        self.is_held = False
        self._types: list[object] = []
        self._buffers: dict[str, Tensor] = {}

    def hold(self) -> None:
        buffers = dict(self._model.named_buffers())
        has_room = self._boundary.has_room(dense_bytes([*self._weights, *buffers.values()]))
        if has_room and not (self._boundary.has_seen_write or self._holding.untrained.moves):
            self._holding.hold_model()
            self._types, self.is_held = [it.dtype for it in self._weights], True
            self._buffers = {name: it.clone() for name, it in buffers.items() if not it.is_sparse}

    def serves(self) -> bool:
        """In place of the model as it is now."""
        if not self.is_held:
            return False
        is_cast = self._types != [it.dtype for it in self._weights]
        if not (is_cast or self._boundary.form.objection(uncompiled(self._model.state_dict()))):
            return False
        self._learner.buffers.catch_up()
        pairs = ((it, self._buffers.get(name)) for name, it in self._model.named_buffers())
        return all(old is None or are_equal(it, old.to(it.dtype)) for it, old in pairs)
