"""A streaming worker's gradient and its pod's sum, in bfloat16, in the memory of one in fp32.

journal/large-step.md says what that gains.
"""

from itertools import accumulate, pairwise
from math import prod

import numpy as np
import torch
from numpy.typing import NDArray

from cotune.collective.interface import Paired
from cotune.core.gradients import Floats, Shapes

# With fewer values, moving a byte less for each gains no time.
LEAST_SQUEEZED = 1 << 23
_WIDENED_AT_ONCE = 1 << 16


class Bf16Buffers:
    def __init__(self, shapes: Shapes) -> None:
        *ends, size = accumulate(map(prod, shapes), initial=0)
        pairs = -(-size // 2)
        memory = np.zeros(2 * pairs, np.float32)
        self.whole: Floats = memory[:size]
        # A pair that two tensors share counts for the later one.
        edges = pairwise([*(end // 2 for end in ends), pairs])
        lengths = tuple((stop - start,) for start, stop in edges)
        self.paired = Paired(lengths, memory[:pairs], memory[pairs:], size < LEAST_SQUEEZED)
        halves = torch.from_numpy(memory).view(torch.bfloat16).view(2, -1)
        self.own, self._summed, self._padding = halves[0, :size], halves[1, :size], halves[0, size:]

    def begin(self) -> None:
        self._padding.zero_()

    def take(self, indices: NDArray[np.int64], /) -> Floats:
        """These values of `own`."""
        return self.own[torch.from_numpy(indices)].float().numpy()

    def widen(self) -> None:
        """Fills `whole` with the sum. Each stretch overwrites only what has been read."""
        whole, start = torch.from_numpy(self.whole), 0
        while len(whole) - start > _WIDENED_AT_ONCE:
            stop = (start + len(whole)) // 2
            whole[start:stop] = self._summed[start:stop]
            start = stop
        whole[start:] = self._summed[start:].float()
