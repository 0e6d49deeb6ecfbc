"""What a script prepares or registers once it trains. A relaunch does so again as it catches up."""

from typing import Any

from cotune.core.errors import InputError
from cotune.torch.holding import copied

_KINDS = "_models", "_optimizers", "_schedulers", "_custom_objects"


class LateParts:
    def __init__(self, accelerator: Any) -> None:
        # The accelerator's own lists, which grow.
        self._lists = [(its := getattr(accelerator, kind), len(its)) for kind in _KINDS]
        self._jobs = {it for model in accelerator._models for it in model.parameters()}
        # A checkpoint's, until this launch has all the parts for it.
        self._awaited: Any = None

    def has(self, optimizer: object) -> bool:
        return any(it.optimizer is optimizer for it in self._late()[1])

    def require_all(self) -> None:
        if self._awaited:
            raise InputError(
                "the checkpoint holds other objects than this launch has prepared in its loop: "
                "prepare those while accelerator.is_catching_up too"
            )

    def state_dict(self) -> Any:
        parts, weights = self._saved()
        return self._awaited or {"parts": [it.state_dict() for it in parts], "weights": weights}

    def load_state_dict(self, saved: Any, /) -> None:
        parts, weights = self._saved()
        fits = (len(parts), len(weights)) == (len(saved["parts"]), len(saved["weights"]))
        self._awaited = None if fits or not saved["parts"] else saved
        if fits:
            for part, state in zip(parts, saved["parts"], strict=True):
                part.load_state_dict(copied(state))
            for weight, value in zip(weights, saved["weights"], strict=True):
                weight.copy_(value)

    def _late(self) -> list[list[Any]]:
        return [its[first:] for its, first in self._lists]

    def _saved(self) -> tuple[list[Any], list[Any]]:
        """Without a model that only evaluates; and the trained weights that no model holds."""
        models, optimizers, schedulers, objects = self._late()
        groups = (group for it in optimizers for group in it.param_groups)
        new = {it: None for group in groups for it in group["params"] if it not in self._jobs}
        models = [it for it in models if not new.keys().isdisjoint(it.parameters())]
        held = {it for model in models for it in model.parameters()}
        loose = [it.detach() for it in new if it not in held]
        return models + optimizers + schedulers + objects, loose
