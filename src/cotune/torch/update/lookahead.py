"""Makes up for the bold form's delay, by keeping the weights a little ahead.

A direction that waits in a codec's residual reaches the optimizer late, and momentum makes it later
still, so the weights overshoot and oscillate. As in Nesterov's method, gradients are therefore
taken where the last update is heading. The offset is taken back before the next update, so it adds
nothing to the path that the optimizer takes. journal/lookahead.md has the measurements.

The optimizer makes the offset itself, by a step at a higher rate. So it has the last word, and any
bound that its step enforces holds.

An offset also makes steep directions less stable, and training tends to keep them at the very edge.
So it grows slowly enough for the model to adapt, and shrinks whenever the gradient turns round.
"""

from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.core.gradients import Floats
from cotune.torch.tensors.memory import local
from cotune.torch.update import native
from cotune.torch.update.optimizers import is_stock, momentum_of

# Momentum m delays a gradient by m / (1 - m) steps, and the best offset is about a quarter of that.
SHARE_OF_DELAY = 0.25
LARGEST_MOMENTUM = 0.92
GROWING_STEPS = 128
# A gradient has turned round if its cosine with the last is below this. The offset then shrinks.
REVERSAL, BACK_OFF = -0.5, 0.8
OFFSET = "offset"


class Lookahead:
    """Build it anew after a restore: a checkpoint's offset simply becomes part of its weights."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        # Only of PyTorch's own optimizers is it known that an update is proportional to the rate.
        self._is_proportional = is_stock(optimizer)
        self.state: dict[Tensor, dict[str, Tensor]] = {}
        # For the coming step, by the number of each group that has a rate: how far ahead it goes.
        self.updates: dict[int, float] = {}
        self._reach = 0.0
        self._last_sample = np.zeros(0)

    @property
    def reach(self) -> float:
        """The share of the full offset that the weights have."""
        return self._reach if self.state else 0.0

    @np.errstate(invalid="ignore")
    def watch(self, sample: Floats) -> None:
        """Takes a sketch of each step's gradient, without any codec's error."""
        last, new = self._last_sample, sample.astype(np.float64)
        # Not BLAS, as all workers must decide alike.
        if self._reach and len(last) == len(new):
            lengths = np.sqrt(np.sum(last * last) * np.sum(new * new))
            self._reach *= BACK_OFF if np.sum(last * new) < REVERSAL * lengths else 1
        self._last_sample = new

    def plan(self, is_delayed: bool) -> None:
        """Before a step, for a gradient of which part may have waited in a residual."""
        looking_ahead = self._is_proportional and is_delayed
        self._reach = min(1.0, self._reach + 1 / GROWING_STEPS) if looking_ahead else 0.0
        groups = enumerate(self._optimizer.param_groups if looking_ahead or self.state else ())
        self.updates = {
            n: self._reach and self._reach * _updates_ahead(it) for n, it in groups if it.get("lr")
        }

    def moves(self, group: int, parameter: Tensor) -> bool:
        """Whether the step gives it a new offset, or takes its old one back."""
        is_stepped = group in self.updates and parameter.grad is not None
        return is_stepped and (bool(self.updates[group]) or parameter in self.state)

    @property
    def is_ending(self) -> bool:
        """The step takes some offset back for good."""
        groups, ending = (
            self._optimizer.param_groups,
            (n for n, it in self.updates.items() if not it),
        )
        return any(self.moves(n, each) for n in ending for each in groups[n]["params"])

    def step(self) -> None:
        """The optimizer's, as planned."""
        moves, rates = [], []
        for number, updates in self.updates.items():
            group = self._optimizer.param_groups[number]
            moves += [
                Move(parameter, self.state.pop(parameter, {}).get(OFFSET), updates)
                for parameter in group["params"]
                if self.moves(number, parameter)
            ]
            if updates:
                rates.append((group, group["lr"], group["lr"] * (1 + updates)))
        for group, _, raised in rates:
            group["lr"] = raised
        try:
            if not native.step(self._optimizer):
                self._optimizer.step()
        finally:
            for group, own, raised in rates:
                if group["lr"] is raised:
                    group["lr"] = own
                else:
                    self._is_proportional = False  # Its step sets its own rate.
        for move in moves:
            offset = move.finish(self._is_proportional)
            if offset is not None:
                self.state[move.parameter] = {OFFSET: offset}


class Move:
    """One parameter through one step. Making it takes the last offset back."""

    @torch.no_grad()
    def __init__(self, parameter: Tensor, offset: Tensor | None, updates: float) -> None:
        self.parameter, self._updates = parameter, updates
        # The rows in which some weight has no gradient: where, and their weights and offsets.
        self._idle: tuple[Tensor, Tensor, Tensor, Tensor] | None = None
        if offset is None:
            self._start = local(parameter).clone()
            return
        assert parameter.grad is not None
        gradient, parameter = _in_rows(local(parameter.grad)), local(parameter)
        if len(rows := _rows_with_zeros(gradient)):
            weights, offsets = _in_rows(parameter), _in_rows(offset)
            self._idle = rows, gradient[rows] == 0, weights[rows], offsets[rows]
        self._start = offset.copy_(parameter.sub_(offset))

    @torch.no_grad()
    def finish(self, proportional: bool) -> Tensor | None:
        """The new offset. A weight with no gradient that the optimizer left alone keeps its old."""
        parameter = local(self.parameter)
        share = proportional * self._updates / (1 + self._updates)
        update = torch.sub(parameter, self._start, out=self._start)
        if self._idle is None:
            return update.mul_(share) if share else None
        rows, idle, old_weights, old_offsets = self._idle
        weights, offsets = _in_rows(parameter), _in_rows(update)
        idle &= offsets[rows] == 0
        offsets.mul_(share)
        for new, old in (weights, old_weights), (offsets, old_offsets):
            new[rows] = torch.where(idle, old, new[rows], out=old)
        return update if share or update.any() else None


def _in_rows(values: Tensor) -> Tensor:
    return values if values.ndim else values[None]


def _rows_with_zeros(values: Tensor) -> Tensor:
    """A decoded matrix nearly always has a zero by chance, and then only its row is copied."""
    if not values.numel():
        return torch.empty(0)
    live = values.bool().reshape(len(values), -1).view(torch.uint8)
    return (live.amin(1) == 0).nonzero().flatten()


def _updates_ahead(group: dict[str, Any]) -> float:
    momentum = min(momentum_of(group), LARGEST_MOMENTUM)
    return SHARE_OF_DELAY * momentum / (1 - momentum)
