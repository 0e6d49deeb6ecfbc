"""What a run shows of how much coding noise it can bear. journal/default-bound.md has the cases."""

import math
from collections import deque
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
# Or if tensors' multiples differ by this factor. A coder follows only the whole norm's swings.
_UNEVEN_SCALING = 1.5
# A streaming pod would magnify a smaller term too. Any counts that leaves this share, or more than
# so many roundings would.
_ADDED_SHARE, _ROUNDINGS = 1e-8, 2
# A script's factor, or the norm that it leaves, is steady if this near to one of so many last.
_ALIKE, _SCALINGS = 0.005, 4
# Over about so many steps, it may be neither in this share.
_ODD_STEPS, _ODD_SHARE = 32, 1 / 8
# From so many times the first loss, even the finest grid adds too much.
_EXACT_RATIO = 256
# At this churn the grid would be the finest, and so could not go on shrinking.
_EXACT_CHURN = 16
# Feedback cancels little while weights change fast, so the churn counts as it soon will be.
_FORESEEN_STEPS = 100
# Adam's first step follows each value's sign alone, and no loss has yet shown how long it is.
_FIRST_SHARE, _FIRST_BITS = 1 / 256, 8
# A sound run's gradient can grow so much. Beyond that, its square follows the loss.
_USUAL_GROWTH, _NORM_STEPS = 2.0, 20
# A residual has about 1% of a batch's noise, and so a sixth of one's that is so many times shorter.
_SHORT = 16


def note_step(progress: Progress, loss: float, norm: float) -> None:
    if progress.first_loss is None:
        progress.first_loss, progress.first_norm, progress.norm = loss, norm, norm
    progress.norm += (norm - progress.norm) / _NORM_STEPS


def noise_share(progress: Progress) -> float:
    """Of the usual. Noise grows with the loss, and what a hump leaves behind outlasts the hump.

    So from twice the first loss, each doubling quarters it.
    """
    if (first := progress.first_loss) is None:
        return _FIRST_SHARE
    rise = progress.loss_sum / progress.loss_weight - first
    ratio = 1 + max(rise, 0.0) / (abs(first) or math.ulp(0))
    if rise > 0 and progress.first_norm:  # A constant in the loss would hide how far it has risen.
        growth = progress.norm / progress.first_norm / _USUAL_GROWTH
        ratio = max(ratio, growth * growth)
    return _share(ratio)


def pinned_share(progress: Progress, bits: float) -> float:
    """A pin is to send about its `bits` in all, so it cannot give way to every spike."""
    return _FIRST_SHARE if progress.first_loss is None and bits > _FIRST_BITS else 1.0


def churn_share(told: float, untold: float) -> float:
    """Each doubling quarters it, so a run of any length gathers the noise of a churn of 3."""
    churn = told + untold
    return _share(max(churn + _FORESEEN_STEPS * untold, 1)) if churn < _EXACT_CHURN else 0.0


def _share(ratio: float) -> float:
    return 0.25 ** int(math.log2(ratio)) if ratio < _EXACT_RATIO else 0.0


def runs_short(coming: int | None, samples: int, micro_batches: int) -> bool:
    """Given the samples of the `coming` micro-batch, and those of the step before it."""
    return coming is not None and coming * max(_SHORT, 2 * micro_batches) <= samples


class GradientEdits:
    """Sees a script do more to the gradient than mask it, or scale it as a whole."""

    def __init__(self) -> None:
        self.has_turned = self.has_added = self._is_uneven = False
        # Of the weights that no optimizer has yet been given a gradient for.
        self._unstepped: dict[Tensor, Tensor] = {}
        self._given: dict[Tensor, Tensor] = {}
        self._multiples: list[float] = []
        # Of the last steps, the script's factors and the norms that those left.
        self._scalings: deque[tuple[float, float]] = deque(maxlen=_SCALINGS)
        self._odd_share = 0.0
        # The sampled places that the script last zeroed, and whether it has now kept one of them.
        self._zeroed: dict[Tensor, Tensor] = {}
        self._mask_has_moved = False

    @property
    def are_seen(self) -> bool:
        return self.has_turned or self._is_uneven

    @property
    def are_odd(self) -> bool:
        return self._odd_share > _ODD_SHARE

    def clips_otherwise(self, norm: float) -> bool:
        """After a step that showed the script that `norm`. Whether its mask too often moves, or its
        factor is neither steady nor a clip's of the norm. Those depend on more than pods share."""
        if self._multiples:
            now = (factor := min(self._multiples)), factor * norm
            known = (zip(now, each, strict=True) for each in ((1.0, math.nan), *self._scalings))
            is_odd = not any(math.isclose(*it, rel_tol=_ALIKE) for each in known for it in each)
            self._odd_share += ((is_odd or self._mask_has_moved) - self._odd_share) / _ODD_STEPS
            self._scalings.append(now)
            self._multiples, self._mask_has_moved = [], False
        return self.are_odd

    def sample(self, weights: Sequence[Tensor]) -> None:
        self._given = {each: sample_of(each.grad) for each in weights if each.grad is not None}
        self._unstepped = {each: sample_of(each) for each in self._given}
        self._multiples = []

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
        # A step that is written by hand may do anything with the gradient.
        self.has_turned |= any(not old.equal(sample_of(it)) for it, old in self._unstepped.items())
        self._given, self._unstepped = {}, {}

    def compare(self, weights: Sequence[Tensor]) -> None:
        for weight in weights if self._given else ():
            if (given := self._given.pop(weight, None)) is not None and weight.grad is not None:
                self._judge(weight, given, sample_of(weight.grad))
                del self._unstepped[weight]
        if multiples := self._multiples:
            self._is_uneven |= max(multiples) > _UNEVEN_SCALING * min(multiples)
            self._multiples = [min(multiples), max(multiples)]

    def _judge(self, weight: Tensor, whole: Tensor, now: Tensor) -> None:
        given = whole * (now != 0)
        if (zeroed := self._zeroed.pop(weight, None)) is not None:
            self._mask_has_moved |= bool(now[zeroed].any())
        if (energy := float(given @ given)) < (1 - _EDITED_SHARE) * float(whole @ whole):
            self._zeroed[weight] = given != whole
        multiple = float(given @ now) / energy if energy else 0.0
        rest, rounding = now - multiple * given, torch.finfo(weight.dtype)
        least = max(_ADDED_SHARE, (_ROUNDINGS * rounding.eps) ** 2) * float(now @ now)
        self.has_added |= float(rest @ rest) > least + len(now) * rounding.tiny**2
        if energy:
            self.has_turned |= multiple**2 * energy < (1 - _EDITED_SHARE) * float(now @ now)
            self._multiples.append(abs(multiple))


def sample_of(tensor: Tensor) -> Tensor:
    values = local(tensor).detach().to_dense().flatten()
    # An odd stride meets all columns of most matrices.
    return values[:: len(values) // _SAMPLED_VALUES | 1].to(torch.float64, copy=True)
