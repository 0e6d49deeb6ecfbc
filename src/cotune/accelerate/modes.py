"""Which modules are in training mode. A relaunch may skip the code that has set that."""

from typing import Any

from torch import nn


class Modes:
    def __init__(self, model: nn.Module) -> None:
        self._modules = list(model.modules())
        self._first = self._now()
        # Empty for a checkpoint of 0.5.0, or of a script that began in other modes.
        self._noted = b""

    def note(self) -> None:
        """Not as a save comes, which may be in the middle of an evaluation."""
        self._noted = self._now()

    def take_up(self) -> None:
        for module, trains in zip(self._modules, self._noted, strict=False):
            module.training = bool(trains)

    def _now(self) -> bytes:
        return bytes(it.training for it in self._modules)

    def state_dict(self) -> dict[str, bytes]:
        return {"first": self._first, "noted": self._noted}

    def load_state_dict(self, saved: Any, /) -> None:
        self._noted = saved["noted"] if saved and saved["first"] == self._first else b""
