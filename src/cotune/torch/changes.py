"""The arithmetic of local steps: what a pod sends of its weights, and what it makes of the mean.

The mean arrives a round after the changes were sent. The agreed weights move by all of it, and a
pod's own move toward where the mean of all pods then was. journal/local-steps.md has the numbers.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import torch

from cotune.torch.gradients import Gradients

# The share of its distance from the mean that a pod gives up. In steep directions its own steps
# have undone that distance meanwhile, so giving up all of it would only swing it to the other side.
PULL = 0.5


class Changes:
    """Make it while all pods hold the same weights. The exchange sums `gradient` into `result`."""

    def __init__(self, gradients: Gradients) -> None:
        self._weights = gradients.parameters
        # The same in every pod, to the bit.
        self._agreed = [weight.detach().clone() for weight in self._weights]
        self.shapes = gradients.shapes
        self.gradient, self._sent = gradients.allocate()
        self.result, self._summed = gradients.allocate()

    @torch.no_grad()
    def send(self) -> None:
        for weight, agreed, sent in zip(self._weights, self._agreed, self._sent, strict=True):
            torch.sub(weight, agreed, out=sent)

    @torch.no_grad()
    def merge(self, workers: int) -> None:
        """What the codec left out stays in the weights, but for the share `PULL`."""
        tensors = zip(self._weights, self._agreed, self._sent, self._summed, strict=True)
        for weight, agreed, sent, summed in tensors:
            mean = summed.div_(workers)
            agreed.add_(mean)
            weight.add_(mean.sub_(sent), alpha=PULL)

    @torch.no_grad()
    def settle(self) -> None:
        """Take the agreed weights, and drop whatever this pod has not sent."""
        for weight, agreed in zip(self._weights, self._agreed, strict=True):
            weight.copy_(agreed)

    @contextmanager
    def agreed_weights(self) -> Iterator[None]:
        """The model holds them meanwhile."""
        own = [weight.data for weight in self._weights]
        try:
            for weight, agreed in zip(self._weights, self._agreed, strict=True):
                weight.data = agreed
            yield
        finally:
            for weight, data in zip(self._weights, own, strict=True):
                weight.data = data
