"""Keeps a model's buffers, such as BatchNorm's statistics, equal to rank 0's, as DDP does."""

import numpy as np
import torch
from torch import Tensor, nn

from cotune.core.errors import CotuneError
from cotune.core.gradients import Floats

# Buffers travel uncompressed in every step. Larger ones are nearly always constant masks or tables.
LARGEST_SHARED = 16_384


class Buffers:
    def __init__(self, model: nn.Module, rank: int, workers: int) -> None:
        self._model, self._rank = model, rank
        persistent = model.state_dict().keys()
        state = [(name, buffer) for name, buffer in model.named_buffers() if name in persistent]
        self._small = [name for name, buffer in state if buffer.numel() <= LARGEST_SHARED]
        self._shared = [n for n in self._small if workers > 1 and self._get(n).is_floating_point()]
        self._large = [name for name, _ in state if workers > 1 and name not in self._small]
        self.size = sum(self._get(name).numel() for name in self._shared)
        self._before: list[Tensor] = []
        self._large_before: list[tuple[int, int]] = []

    def begin(self) -> None:
        self._before = [self._get(name).clone() for name in self._small]
        self._large_before = [_identity(self._get(name)) for name in self._large]

    def offer(self) -> Floats:
        """Zeros but on rank 0, so that the sum over workers is exactly rank 0's."""
        for name, before in zip(self._large, self._large_before, strict=True):
            if _identity(self._get(name)) != before:
                raise CotuneError(
                    f"buffer {name} changes in training, and is too large to share "
                    f"(over {LARGEST_SHARED:,} values); register a cache as not persistent"
                )
        if self._rank != 0 or not self._shared:
            return np.zeros(self.size, np.float32)
        return torch.cat([self._get(n).detach().flatten().float() for n in self._shared]).numpy()

    @torch.no_grad()
    def adopt(self, values: Floats) -> None:
        start = 0
        for name in self._shared:
            buffer = self._get(name)
            buffer.copy_(torch.tensor(values[start : start + buffer.numel()]).view(buffer.shape))
            start += buffer.numel()

    @torch.no_grad()
    def undo(self) -> None:
        """A skipped step may have put NaN into running statistics."""
        for name, before in zip(self._small, self._before, strict=True):
            self._get(name).copy_(before)

    def _get(self, name: str) -> Tensor:
        # By name each time, since a module may replace its buffer rather than write to it.
        return self._model.get_buffer(name)


def _identity(buffer: Tensor) -> tuple[int, int]:
    return buffer.data_ptr(), buffer._version
