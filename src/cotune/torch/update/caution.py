"""What a run shows of how much coding noise it can bear. journal/default-bound.md has the cases."""

import math
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.torch.checkpoint.state import Progress
from cotune.torch.tensors.memory import local
from cotune.torch.update.several import members
from cotune.torch.update.watch import uncompiled

_SAMPLED_VALUES = 256
# A gradient is edited if a multiple of the one given leaves over this share of its energy.
_EDITED_SHARE = 0.05
# From so many times the first loss, even the finest grid adds too much.
_EXACT_RATIO = 256


def noise_share(progress: Progress) -> float:
    """Of the usual. Noise grows with the loss, and what a hump leaves behind outlasts the hump.

    So from twice the first loss, each doubling quarters it.
    """
    if (first := progress.first_loss) is None:
        return 1.0
    rise = progress.loss_sum / progress.loss_weight - first
    ratio = 1 + max(rise, 0.0) / (abs(first) or math.ulp(0))
    return 0.25 ** int(math.log2(ratio)) if ratio < _EXACT_RATIO else 0.0


class GradientEdits:
    """Sees a script do more to a gradient than scale or mask it, as a preconditioner does."""

    def __init__(self) -> None:
        self.are_seen = False
        self._given: dict[Tensor, Tensor] = {}

    def sample(self, weights: Sequence[Tensor]) -> None:
        self._given = {each: _sample(each.grad) for each in weights if each.grad is not None}

    @contextmanager
    def until_stepped(self, optimizer: Optimizer) -> Iterator[None]:
        """Compares as each optimizer steps, for the script may then clear its gradients."""

        def compare(member: Optimizer, *_: object) -> None:
            self.compare([each for group in member.param_groups for each in group["params"]])

        with ExitStack() as hooks:
            for member in members(optimizer) if self._given else ():
                hooks.enter_context(uncompiled())
                hooks.enter_context(member.register_step_pre_hook(compare))
            yield
        self._given = {}

    def compare(self, weights: Sequence[Tensor]) -> None:
        for weight in weights if self._given else ():
            if (given := self._given.pop(weight, None)) is not None and weight.grad is not None:
                self.are_seen |= _is_edited(given, _sample(weight.grad))


def _sample(gradient: Tensor) -> Tensor:
    values = local(gradient).detach().to_dense().flatten()
    # An odd stride meets all columns of most matrices.
    return values[:: len(values) // _SAMPLED_VALUES | 1].to(torch.float64, copy=True)


def _is_edited(given: Tensor, now: Tensor) -> bool:
    given = given * (now != 0)
    return bool((given @ now) ** 2 < (1 - _EDITED_SHARE) * (given @ given) * (now @ now))
