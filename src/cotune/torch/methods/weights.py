"""A streaming worker's two sets of weights, and which of them its model holds.

The parameters' first memory keeps the agreed weights, so between steps the script sees one model
on every rank, even through views that it took long ago. For a step, each parameter is pointed at
the pod's own.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, pairwise

import numpy as np
import torch
from torch import Tensor
from xxhash import xxh3_64

from cotune.collective import cores
from cotune.core.gradients import Floats
from cotune.torch.contents import raw

# Each tensor starts a cache line, as PyTorch's own do.
_ALIGNMENT = 16
# So many of a tensor's values show whether it is being updated.
_GLANCE = 256
# A mask of this size did no harm at a decay of 0.1. Ten times it raised the loss by 0.8%.
_LARGEST = 1e4


class PodWeights:
    """Make it while all pods hold the same weights. `own` and `agreed` are flat, by tensor."""

    def __init__(self, parameters: Sequence[Tensor], frozen: Sequence[Tensor] = ()) -> None:
        self._frozen = frozen
        sizes = [parameter.numel() for parameter in parameters]
        starts = [0, *accumulate(size + -size % _ALIGNMENT for size in sizes)]
        self._memory = memory = torch.zeros(starts[-1]).numpy()
        self.own: list[Floats] = [
            memory[at:][:size] for at, size in zip(starts, sizes, strict=False)
        ]
        self.agreed: list[Floats] = []
        # Each parameter with its own and agreed values. Those not in dense fp32 are copied instead.
        self._pointed: list[tuple[Tensor, Tensor, Tensor]] = []
        self._copied: list[tuple[Tensor, Tensor, Tensor]] = []
        for parameter, own in zip(parameters, self.own, strict=True):
            is_plain = parameter.dtype == torch.float32 and is_dense(parameter)
            agreed = parameter.data if is_plain else _contiguous_floats(parameter)
            laid_out = torch.from_numpy(own).as_strided(agreed.shape, agreed.stride())
            self.agreed.append(agreed.as_strided(own.shape, (1,)).numpy())
            (self._pointed if is_plain else self._copied).append((parameter, laid_out, agreed))
            np.copyto(own, self.agreed[-1])
        self.holds_own = False

    def own_digest(self) -> int:
        return cores.digest([self._memory.view(np.uint8).data])

    def glance(self) -> int:
        """A hash of a little of each tensor that a step must leave alone, as all pods share it."""
        seen = xxh3_64()
        for agreed in self.agreed:
            seen.update(agreed[:_GLANCE].data)
        for parameter in self._frozen:
            seen.update(raw(parameter.data.reshape(-1)[:_GLANCE]))
        return seen.intdigest()

    def hidden(self) -> list[Tensor]:
        """All that the model does not hold whole between steps."""
        return [*map(torch.from_numpy, self.own), *(agreed for _, _, agreed in self._copied)]

    def use_own(self) -> None:
        if not self.holds_own:
            self.holds_own = True
            for parameter, own, _ in self._pointed:
                parameter.data = own
            for parameter, own, _ in self._copied:
                parameter.data.copy_(own)

    def take_update(self) -> None:
        """After the optimizer's step, which may have replaced a parameter's memory."""
        self.take_back()
        for parameter, own, _ in self._copied:
            # By the difference, or each landing would be rounded to the parameter's type.
            own.add_(parameter.data.float().sub_(own.to(parameter.dtype)))

    def take_back(self) -> None:
        """A script may try other weights in a parameter's memory, and then assign its backup."""
        for parameter, own, agreed in self._pointed:
            held = own if self.holds_own else agreed
            if parameter.data_ptr() != held.data_ptr():
                parameter.data = held.copy_(parameter.data)

    def show_agreed(self) -> None:
        self.holds_own = False
        for parameter, _, agreed in self._pointed:
            parameter.data = agreed
        for parameter, _, agreed in self._copied:
            parameter.data.copy_(agreed)

    @contextmanager
    def holding_own(self) -> Iterator[None]:
        held_own = self.holds_own
        self.use_own()
        try:
            yield
        finally:
            if not held_own:
                self.show_agreed()


def share_memory(parameters: Sequence[Tensor]) -> bool:
    """Such parameters would come untied in the pod's own weights."""
    spans = sorted((each.data_ptr(), each.nbytes) for each in parameters if each.numel())
    return any(start + size > following for (start, size), (following, _) in pairwise(spans))


def have_extremes(parameters: Sequence[Tensor]) -> bool:
    """Such as a mask of -1e9. The error in coding its decay would swamp the rest of its block."""
    filled = (each.data for each in parameters if each.numel())
    return not all(torch.linalg.vector_norm(each, torch.inf) <= _LARGEST for each in filled)


def is_dense(tensor: Tensor) -> bool:
    return tensor.stride() == torch.empty_like(tensor, device="meta").stride()


def _contiguous_floats(tensor: Tensor) -> Tensor:
    return torch.empty(tensor.shape).copy_(tensor.data)
