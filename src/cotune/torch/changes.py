"""The arithmetic of local steps: what a pod sends of its weights, and what it makes of the mean.

The mean arrives some steps after the changes were sent. The agreed weights move by all of it, and a
pod's own move toward where the mean of all pods then was. journal/local-steps.md has the numbers.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import torch

from cotune.torch.gradients import Gradients

# A pod that was given no micro-batch must still be able to tell what it sent.
_LEAST_FACTOR = 2.0**-20


def pull_share(lateness: float) -> float:
    """For a mean that arrives after this share of a round's steps.

    In steep directions those steps have undone the pod's distance already, and giving it up again
    swings the pod to the other side. Only the steps that are left can damp that before it sends.
    """
    return 1 - lateness / 2


class Changes:
    """Make it while all pods hold the same weights. The exchange sums `gradient` into `result`."""

    def __init__(self, gradients: Gradients) -> None:
        self._weights = gradients.parameters
        # The same in every pod, to the bit.
        self._agreed = [weight.detach().clone() for weight in self._weights]
        self.shapes, self._factor = gradients.shapes, 1.0
        self.gradient, self._sent = gradients.allocate()
        self.result, self._summed = gradients.allocate()

    @torch.no_grad()
    def send(self, factor: float) -> None:
        """`factor` is how much each of this pod's workers counts in the mean."""
        self._factor = max(factor, _LEAST_FACTOR)
        for weight, agreed, sent in zip(self._weights, self._agreed, self._sent, strict=True):
            torch.sub(weight, agreed, out=sent)
            if factor != 1:
                sent.mul_(self._factor)

    @torch.no_grad()
    def pull(self, workers: int, share: float) -> None:
        """Once `result` is there: give up this share of the pod's distance from the mean.

        The rest stays in the weights to be sent again, and so does what the codec left out of it.
        """
        for weight, sent, summed in zip(self._weights, self._sent, self._summed, strict=True):
            sent.sub_(summed, alpha=self._factor / workers)
            weight.sub_(sent, alpha=share / self._factor)

    @torch.no_grad()
    def agree(self, workers: int) -> None:
        for agreed, summed in zip(self._agreed, self._summed, strict=True):
            agreed.add_(summed.div_(workers))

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
