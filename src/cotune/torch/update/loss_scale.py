"""Drives the owner's GradScaler from the job's verdict, so that all workers hold the same scale."""

import math

import torch
from torch import Tensor
from torch.amp.grad_scaler import GradScaler


class LossScale:
    def __init__(self, scaler: GradScaler | None) -> None:
        self.scaler = scaler if scaler is not None and scaler.is_enabled() else None
        # A trainer's losses are means already.
        self.is_given_sums = True
        # The model has weights in fp16, where a summed loss's gradient may not fit.
        self.has_fp16 = False
        # A scaler learns of an overflow only by finding it in some optimizer's gradients.
        self._messenger = torch.zeros((), requires_grad=True)
        self._messenger_optimizer = torch.optim.SGD([self._messenger]) if self.scaler else None

    @property
    def value(self) -> float:
        return self.scaler.get_scale() if self.scaler else 1.0

    @property
    def can_shrink(self) -> bool:
        """While it can, an overflow is routine and no sign of divergence."""
        return self.value > 1.0

    def divisor(self, count: float) -> float:
        """Makes a sum into about the mean, which fp16 needs. A power of two rounds nothing."""
        is_needed = (self.scaler or self.has_fp16) and self.is_given_sums and 1 < count < math.inf
        return 2.0 ** math.ceil(math.log2(count)) if is_needed else 1.0

    def adapt_to_means(self, count: float) -> None:
        """For a scale that was found for sums of so many."""
        if self.scaler:
            scale = self.value * self.divisor(count)
            self.scaler.load_state_dict(self.scaler.state_dict() | {"scale": scale})

    def scale(self, loss: Tensor) -> Tensor:
        return self.scaler.scale(loss) if self.scaler else loss

    def update(self, overflowed: bool) -> None:
        if self.scaler and self._messenger_optimizer:
            self._messenger.grad = self.scaler.scale(torch.tensor(math.inf if overflowed else 0.0))
            self.scaler.unscale_(self._messenger_optimizer)
            self.scaler.update()
