"""The rungs below 1 bit: matrices go as thin factors, and what is too small for that in 2 bits."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from math import prod
from typing import NamedTuple

import numpy as np

from cotune.codecs.codec import Bytes, Codec, Into
from cotune.codecs.factored import Factored, Layout
from cotune.codecs.rotated import Rotated
from cotune.core.gradients import Floats, Shapes

VECTOR_BITS = 2
# Factors that would take this many bits a value save too little for what they lose.
MOST_FACTORED_BITS = 1
# Coding time grows with the rank, and by here it nears that of a forward pass.
LARGEST_RANK = 256
SMALLEST_RANK = 2


def layout_for(bits: float, shape: tuple[int, ...]) -> Layout | None:
    """The factors that spend `bits` a value on a tensor, or None if it is not worth factoring."""
    if len(shape) != 2:
        return None
    rows, columns = shape
    # Coarser factors learn a little faster for their bytes, but their higher rank costs time.
    factor_bits = 4 if bits >= 1 / 4 else 3 if bits >= 1 / 8 else 2
    rank = round(bits * rows * columns / (factor_bits * (rows + columns)))
    layout = Layout(rows, columns, min(max(rank, SMALLEST_RANK), LARGEST_RANK), factor_bits)
    return layout if 8 * layout.size < MOST_FACTORED_BITS * rows * columns else None


class _Part(NamedTuple):
    codec: Codec
    values: slice
    payload: slice


class LowRank(Codec):
    """The payload is that of each part, end to end."""

    feedback = True

    def __init__(self, shapes: Shapes, bits: float) -> None:
        self._parts: list[_Part] = []
        start = self.size = 0
        for count, codec in _codecs(shapes, bits):
            stop, end = start + count, self.size + codec.size
            self._parts.append(_Part(codec, slice(start, stop), slice(self.size, end)))
            start, self.size = stop, end

    def encode(self, values: Floats, seed: int) -> Bytes:
        return np.concatenate(
            [part.codec.encode(values[part.values], seed) for part in self._parts]
        )

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        for codec, values, span in self._parts:
            codec.decode(payload[span], out[values], into)

    def add_up(self, payloads: Sequence[Bytes], out: Floats) -> None:
        for codec, values, span in self._parts:
            codec.add_up([payload[span] for payload in payloads], out[values])

    def deliver(self, payloads: Sequence[Bytes], out: Floats) -> None:
        for codec, values, span in self._parts:
            codec.deliver([payload[span] for payload in payloads], out[values])

    def advance(self) -> None:
        for part in self._parts:
            part.codec.advance()


def _codecs(shapes: Shapes, bits: float) -> Iterator[tuple[int, Codec]]:
    """Neighbouring small tensors share a codec, and so its padding."""
    for layout, alike in groupby(shapes, lambda shape: layout_for(bits, shape)):
        if layout is None:
            count = sum(map(prod, alike))
            yield count, Rotated(count, VECTOR_BITS)
        else:
            yield from ((prod(shape), Factored(layout)) for shape in alike)
