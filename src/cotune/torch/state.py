"""All that a checkpoint holds."""

from collections.abc import Mapping, Sequence
from typing import Any, Protocol

import msgspec
import torch
import xxhash
from torch import Tensor

from cotune.core.errors import InputError
from cotune.torch import snapshots


class Stateful(Protocol):
    def state_dict(self) -> Mapping[str, Any]: ...

    def load_state_dict(self, state: Any, /) -> object: ...


class Progress(msgspec.Struct):
    """The same on every worker."""

    step: int = 0
    epoch: int = 0
    # Micro-batches that all workers together have taken in this epoch.
    position: int = 0
    # These two count applied steps only: the sum of the counts, and the owner's own batches.
    samples_seen: int = 0
    batches_seen: float = 0.0
    # A moving sum of the loss, and of the weights in it.
    loss_sum: float = 0.0
    loss_weight: float = 0.0
    # In units of the global batch at accumulation 1.
    noise_scale: float | None = None
    finished: bool = False

    def pass_data(self, micro_batches: int, epoch_ends: bool) -> None:
        if epoch_ends:
            self.epoch, self.position = self.epoch + 1, 0
        else:
            self.position += micro_batches


class TrainingState:
    def __init__(self, parts: Mapping[str, Stateful], weights: Sequence[Tensor]) -> None:
        self.progress = Progress()
        self._parts, self._weights = parts, weights
        snapshots.check_storable(self.tree())

    def tree(self) -> dict[str, Any]:
        parts = {name: part.state_dict() for name, part in self._parts.items()}
        return {"progress": msgspec.to_builtins(self.progress), "parts": parts}

    def load(self, shards: Sequence[bytes]) -> None:
        tree = snapshots.unpack(shards)
        if missing := self._parts.keys() - tree["parts"].keys():
            raise InputError(f"the checkpoint has no {', '.join(sorted(missing))}")
        for name, part in self._parts.items():
            try:
                part.load_state_dict(tree["parts"][name])
            except (RuntimeError, ValueError) as error:
                raise InputError(f"the checkpoint does not fit the {name}: {error}") from None
        self.progress = msgspec.convert(tree["progress"], Progress)

    def digest(self) -> int:
        hasher = xxhash.xxh3_64()
        for weight in self._weights:
            hasher.update(weight.detach().reshape(-1).view(torch.uint8).numpy().data)
        return hasher.intdigest()
