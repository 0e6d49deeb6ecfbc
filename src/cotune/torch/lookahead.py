"""Makes up for the delay of error feedback, by keeping the weights a little ahead.

A direction that waits in a codec's residual reaches the optimizer late, and momentum makes it later
still, so the weights overshoot and oscillate. As in Nesterov's method, gradients are therefore
taken where the last update is leading. The lead is taken back before the next update, so it adds
nothing to the path that the optimizer takes. journal/lookahead.md has the measurements.
"""

from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.codecs.rotated import MOST_BITS_WITH_FEEDBACK

# Momentum m delays a gradient by m / (1 - m) steps, and the best lead is about a quarter of that.
SHARE_OF_DELAY = 0.25
LARGEST_MOMENTUM = 0.92


class Lookahead:
    """Build it anew after a restore: a checkpoint's lead simply becomes part of its weights."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._leads: dict[Tensor, Tensor] = {}

    def step(self, bits: float) -> None:
        """The optimizer's step, for a gradient that was summed at `bits`."""
        with torch.no_grad():
            for parameter, lead in self._leads.items():
                parameter.sub_(lead)
                lead.copy_(parameter)
            led = dict(self._led_parameters()) if bits <= MOST_BITS_WITH_FEEDBACK else {}
            before = {p: self._leads[p] if p in self._leads else p.clone() for p in led}
        self._optimizer.step()
        with torch.no_grad():
            for parameter, updates in led.items():
                lead = torch.sub(parameter, before[parameter], out=before[parameter]).mul_(updates)
                parameter.add_(lead)
        self._leads = before

    def _led_parameters(self) -> Iterator[tuple[Tensor, float]]:
        """Each parameter that is about to move with momentum, and how many updates to lead by."""
        for group in self._optimizer.param_groups:
            if momentum := min(_momentum(group), LARGEST_MOMENTUM):
                updates = SHARE_OF_DELAY * momentum / (1 - momentum)
                yield from ((p, updates) for p in group["params"] if p.grad is not None)


def _momentum(group: dict[str, Any]) -> float:
    return float((group["betas"][0] if "betas" in group else group.get("momentum")) or 0)
