"""Optimizers that one worker's script prepares once it trains. Several workers refuse such."""

from typing import Any

from cotune.core.errors import InputError
from cotune.torch.holding import copied


class LateOptimizers:
    def __init__(self, prepared: list[Any]) -> None:
        """`prepared` is the accelerator's own list, which grows."""
        self._prepared, self._first = prepared, len(prepared)
        # A checkpoint's states, for those that this launch has yet to prepare.
        self._awaited: list[Any] = []

    def has(self, optimizer: object) -> bool:
        return any(it.optimizer is optimizer for it in self._prepared[self._first :])

    def take_up(self, optimizer: Any) -> None:
        if self._awaited:
            optimizer.load_state_dict(self._awaited.pop(0))

    def require_all(self) -> None:
        if any(it["state"] for it in self._awaited):
            raise InputError(
                "the checkpoint has an optimizer that this launch has not prepared: prepare it "
                "while accelerator.is_catching_up too"
            )

    def state_dict(self) -> dict[str, Any]:
        return {"each": [it.state_dict() for it in self._prepared[self._first :]] + self._awaited}

    def load_state_dict(self, saved: Any, /) -> None:
        self._awaited = copied(saved["each"])
        for optimizer in self._prepared[self._first :]:
            self.take_up(optimizer)
