"""Pools the pods' second moments, a little at a time.

A table's rare row is seen by few pods, and Adam takes a full step on the little that each has seen.
On three pods or more that costs several percent of the loss. journal/streaming.md has the figures.
"""

import math
import struct
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate

import numpy as np
import torch
from torch import Tensor

from cotune.torch.methods.weights import is_dense

# Two pods do as well without.
LEAST_PODS = 3
# Of a streamed step's bits. At one bit, every value has its turn in 64 steps.
SHARE = 1 / 8
# As Adam, Adagrad and RMSprop name them.
_KEYS = "exp_avg_sq", "sum", "square_avg"
# A value goes as its nearest power of two, which is an fp32 exponent.
_FRACTION_BITS, _UNKNOWN = 23, 255
_START = struct.Struct("<Q")


class Moments:
    def __init__(self, parameters: Sequence[Tensor], optimizer: torch.optim.Optimizer) -> None:
        self._parameters, self._optimizer = parameters, optimizer
        self._starts = [0, *accumulate(parameter.numel() for parameter in parameters)]

    def exist(self) -> bool:
        return any(key in state for state in self._optimizer.state.values() for key in _KEYS)

    def part(self, bits: float, step: int, shard: int, shards: int) -> bytes:
        """The values whose turn it is. All shards' take `bits` for each of the model's."""
        parts = shards * math.ceil(8 / bits)
        turn = (step * shards + shard) % parts
        start, stop = (self._starts[-1] * edge // parts for edge in (turn, turn + 1))
        codes = np.full(stop - start, _UNKNOWN, np.uint8)
        for span, moment in self._between(start, stop):
            rounded = moment.float().numpy().view(np.uint32) + (1 << _FRACTION_BITS - 1)
            codes[span] = np.minimum(rounded >> _FRACTION_BITS, _UNKNOWN)
        return _START.pack(start) + codes.tobytes()

    def take(self, part: bytes | memoryview, share: float) -> None:
        """Moves toward another pod's, by its share of the batch."""
        (start,), codes = _START.unpack_from(part), np.frombuffer(part, np.uint8)[_START.size :]
        for span, moment in self._between(start, start + len(codes)):
            theirs = (codes[span].astype(np.uint32) << _FRACTION_BITS).view(np.float32)
            # In numpy, which fuses nothing: a pod's workers must get the same bits.
            ours = moment.float().numpy()
            theirs = np.where(codes[span] == _UNKNOWN, ours, theirs)
            moment.copy_(torch.from_numpy(ours + np.float32(share) * (theirs - ours)))

    def _between(self, start: int, stop: int) -> Iterator[tuple[slice, Tensor]]:
        """Flat views of the moments, each with its place counted from `start`."""
        for index in range(bisect_right(self._starts, start) - 1, len(self._parameters)):
            parameter, first = self._parameters[index], self._starts[index]
            if first >= stop:
                return
            state = self._optimizer.state.get(parameter, {})
            moment = next((state[key] for key in _KEYS if key in state), None)
            # Centred RMSprop takes the root of its moment less a square, which must stay smaller.
            if _is_like(moment, parameter) and "grad_avg" not in state:
                assert moment is not None
                low, high = max(start, first), min(stop, self._starts[index + 1])
                flat = moment.detach().as_strided((moment.numel(),), (1,))
                yield slice(low - start, high - start), flat[low - first : high - first]


def _is_like(moment: object, parameter: Tensor) -> bool:
    return (
        isinstance(moment, Tensor)
        and moment.is_floating_point()
        and (moment.shape, moment.layout) == (parameter.shape, torch.strided)
        and is_dense(moment)
    )
