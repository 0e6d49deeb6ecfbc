"""Which codec each tensor of a chunk gets at a rung."""

from collections.abc import Iterable
from itertools import accumulate, groupby, pairwise
from math import prod
from typing import NamedTuple

from cotune.codecs.codec import Codec
from cotune.codecs.factored import Factored, Layout
from cotune.codecs.floating import BFloat16, Float32
from cotune.codecs.rotated import Rotated
from cotune.core.gradients import Shapes

VECTOR_BITS = 2
# Factors that would take this many bits a value save too little for what they lose.
MOST_FACTORED_BITS = 1
# Coding time grows with the rank, and by here it nears that of a forward pass.
LARGEST_RANK = 256
SMALLEST_RANK = 2


class Part(NamedTuple):
    """Neighbouring tensors that share a codec, and so its padding."""

    shapes: Shapes
    codec: Codec


def parts(bits: float, shapes: Shapes) -> list[Part]:
    if not bits > 0:
        raise ValueError(f"bits must be above 0, not {bits}")
    found = []
    for layout, group in groupby(shapes, lambda shape: layout_for(bits, shape)):
        alike = tuple(group)
        if layout is None:
            found.append(Part(alike, flat_codec(bits, sum(map(prod, alike)))))
        else:
            found += [Part((shape,), Factored(layout)) for shape in alike]
    return found


def flat_codec(bits: float, count: int) -> Codec:
    """For values that are not factored. A number of bits between two rungs gets the lower."""
    if bits >= 16:
        return Float32(count) if bits >= 32 else BFloat16(count)
    return Rotated(count, next((rung for rung in (8, 4, 2, 1) if rung <= bits), VECTOR_BITS))


def layout_for(bits: float, shape: tuple[int, ...]) -> Layout | None:
    """The factors that spend `bits` a value on a tensor, or None if it is not worth factoring."""
    if len(shape) != 2 or bits >= MOST_FACTORED_BITS:
        return None
    rows, columns = shape
    # Coarser factors learn a little faster for their bytes, but their higher rank costs time.
    factor_bits = 4 if bits >= 1 / 4 else 3 if bits >= 1 / 8 else 2
    rank = round(bits * rows * columns / (factor_bits * (rows + columns)))
    layout = Layout(rows, columns, min(max(rank, SMALLEST_RANK), LARGEST_RANK), factor_bits)
    return layout if 8 * layout.size < MOST_FACTORED_BITS * rows * columns else None


def spans(sizes: Iterable[int]) -> list[slice]:
    """Where things of these sizes lie, end to end."""
    return [slice(*ends) for ends in pairwise(accumulate(sizes, initial=0))]
