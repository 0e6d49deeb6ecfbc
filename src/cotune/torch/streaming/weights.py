"""A streaming worker's two sets of weights, and which of them its model holds.

Both are in memory that nothing else can see, and are copied into the parameters in turn. So a view
that the script takes is right at any time, and it may move a parameter's memory as it likes.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, pairwise

import torch
from torch import Tensor

from cotune.collective import cores
from cotune.core.gradients import Floats
from cotune.torch.tensors.memory import address, raw, to_array

# Each tensor starts a cache line, as PyTorch's own do.
_ALIGNMENT = 16
# A mask of this size did no harm at a decay of 0.1. Ten times it raised the loss by 0.8%.
_LARGEST = 1e4


class Copy:
    """Of all parameters, in fp32: `whole`, and views of it by tensor."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        sizes = [parameter.numel() for parameter in parameters]
        starts = [0, *accumulate(size + -size % _ALIGNMENT for size in sizes)]
        self.whole = torch.zeros(starts[-1])
        flat = [self.whole[at:][:size] for at, size in zip(starts, sizes, strict=False)]
        self.flat: list[Floats] = [to_array(each) for each in flat]
        self.shaped = [each.view(like.shape) for each, like in zip(flat, parameters, strict=True)]


class PodWeights:
    """Make it while all pods hold the same weights."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        self.own, self.agreed = Copy(parameters), Copy(parameters)
        # The own weights before the last update, so that an aborted step's can be taken back.
        self._before = Copy(parameters)
        self.start_over()

    def start_over(self) -> None:
        """From what the model holds."""
        torch._foreach_copy_(self.agreed.shaped, self._held())
        self.own.whole.copy_(self.agreed.whole)
        self.holds_own = self._may_be_written = self.is_updated = False

    def own_digest(self) -> int:
        return cores.digest([raw(self.own.whole)])

    def held_whole(self) -> Tensor:
        """What the model holds, laid out as a `Copy`."""
        copy = Copy(self._parameters)
        torch._foreach_copy_(copy.shaped, self._held())
        return copy.whole

    def hidden(self, with_update: bool = True) -> list[Tensor]:
        """All that the model does not hold whole between steps."""
        pairs = zip(self._parameters, self.agreed.shaped, strict=True)
        rounded = [agreed for parameter, agreed in pairs if parameter.dtype != torch.float32]
        if not with_update:
            return [*self.committed.shaped, *rounded]
        return [*self.own.shaped, *rounded, *(self._before.shaped if self.is_updated else ())]

    @property
    def committed(self) -> Copy:
        """The own weights, without the update of a step that has not landed."""
        return self._before if self.is_updated else self.own

    def use_own(self) -> None:
        if not self.holds_own:
            self.holds_own = self._may_be_written = True
            torch._foreach_copy_(self._held(), self.own.shaped)

    def keep_writes(self) -> None:
        """Whatever the script has done to the own weights in a step that makes no update."""
        if self._may_be_written:
            self._may_be_written = False
            self._follow(self.own, self.own)

    def begin_update(self) -> None:
        self._follow(self.own, self._before)

    def take_update(self, stretch: float) -> None:
        """After the optimizer's step, which is to count as `stretch` times as long."""
        self._follow(self._before, self.own, stretch)
        self._may_be_written, self.is_updated = False, True

    def show_agreed(self) -> None:
        self.holds_own = self._may_be_written = False
        torch._foreach_copy_(self._held(), self.agreed.shaped)

    @contextmanager
    def own_as(self, whole: Tensor) -> Iterator[None]:
        """For the coder, which knows the own weights by their address."""
        kept = None if whole is self.own.whole else self.own.whole.clone()
        self.own.whole.copy_(whole)
        try:
            yield
        finally:
            if kept is not None:
                self.own.whole.copy_(kept)

    def _follow(self, start: Copy, end: Copy, stretch: float = 1.0) -> None:
        """Sets `end` by how the model has moved from `start`."""
        for held, old, new in zip(self._held(), start.shaped, end.shaped, strict=True):
            if held.dtype != torch.float32:
                # By the difference, or each landing would be rounded to the parameter's type.
                torch.add(old, held.float().sub_(old.to(held.dtype)), alpha=stretch, out=new)
            elif stretch == 1:
                new.copy_(held)
            else:
                torch.lerp(old, held, stretch, out=new)

    def _held(self) -> list[Tensor]:
        return [parameter.data for parameter in self._parameters]


def share_memory(parameters: Sequence[Tensor]) -> bool:
    """Such parameters would come untied in the pod's own weights."""
    spans = sorted((address(each), each.nbytes) for each in parameters if each.numel())
    return any(start + size > following for (start, size), (following, _) in pairwise(spans))


def have_extremes(parameters: Sequence[Tensor]) -> bool:
    """Such as a mask of -1e9. The error in coding its decay would swamp the rest of its block."""
    filled = (each.data for each in parameters if each.numel())
    return not all(torch.linalg.vector_norm(each, torch.inf) <= _LARGEST for each in filled)
