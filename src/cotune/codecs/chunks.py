"""Cuts a flat gradient into the chunks that are coded and sent one by one."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from math import ceil, prod

from msgspec import Struct

from cotune.core.gradients import Shapes

TARGET_VALUES = 1 << 18
# A larger model gets larger chunks, as each costs every worker about 0.2 ms of Python and sockets.
ENOUGH_CHUNKS = 256
# Plain floats may be cut anywhere. A smaller chunk of them costs more in Python than in bytes.
MOST_FLOATS = 1 << 20
# Work on fewer values takes less time than handing it to another thread.
LEAST_CODED, LEAST_ADDED = 1 << 16, 1 << 19
# Factors get more from their bytes the larger a matrix is, so one is cut only above this size.
LARGEST_MATRIX_VALUES = 1 << 22
# A tensor whose last two sides are both this long is a stack of matrices, such as experts.
LEAST_STACKED_SIDE = 64


class Chunk(Struct, frozen=True):
    """The values `[start, stop)` of the flat gradient: whole tensors, or a block of one's rows."""

    start: int
    stop: int
    shapes: Shapes
    # The chunk is final once this many tensors are.
    tensors: int
    # The `typical_size` of the whole model. A smaller tensor gets a finer grid.
    typical: int = 0


def typical_size(shapes: Shapes) -> int:
    """The size of the tensor that holds the model's middle value, with tensors in order of size."""
    sizes = sorted(prod(each) for shape in shapes for each in _unstacked(shape))
    return sizes[bisect_left(list(accumulate(sizes)), sum(sizes) / 2)] if sizes else 0


def chunk_target(values: int) -> int:
    """A power of two, as most tensors' sizes are, so that they fill chunks evenly."""
    share = max(TARGET_VALUES, values // ENOUGH_CHUNKS)
    return min(1 << share.bit_length() - 1, LARGEST_MATRIX_VALUES)


def split(shapes: Shapes, target_values: int = 0) -> tuple[Chunk, ...]:
    """Chunks of about `target_values` that cover the gradient in order, the same for every rung."""
    target_values = target_values or chunk_target(sum(map(prod, shapes)))
    chunks: list[Chunk] = []
    start = stop = tensors = largest = 0
    typical = typical_size(shapes)
    gathered: list[tuple[int, ...]] = []
    for index, shape in enumerate(shapes):
        for piece in (it for each in _unstacked(shape) for it in _pieces(each, target_values)):
            size = prod(piece)
            filled = stop - start + size
            # Biases and norms ride along with a large neighbour, which saves them a frame.
            riders = filled - max(largest, size)
            if filled > target_values and riders > target_values // 16:
                chunks.append(Chunk(start, stop, tuple(gathered), tensors, typical))
                start, largest, gathered = stop, 0, []
            gathered.append(piece)
            stop, largest, tensors = stop + size, max(largest, size), index + 1
    if gathered:
        chunks.append(Chunk(start, stop, tuple(gathered), tensors, typical))
    return tuple(chunks)


def split_evenly(shapes: Shapes, most: int = MOST_FLOATS) -> tuple[Chunk, ...]:
    """For plain floats: chunks that are all equal to within a row."""
    total = sum(map(prod, shapes))
    count = ceil(total / most)
    chunks: list[Chunk] = []
    start = stop = 0
    gathered: list[tuple[int, ...]] = []
    for index, shape in enumerate(shapes):
        for rows, *columns in _pieces(shape, most):
            row = prod(columns)
            while rows:
                end = total * (len(chunks) + 1) // count
                taken = min(rows, max(1, ceil((end - stop) / row)))
                gathered.append((taken, *columns))
                rows, stop = rows - taken, stop + taken * row
                if stop >= end:
                    chunks.append(Chunk(start, stop, tuple(gathered), index + 1))
                    start, gathered = stop, []
    return tuple(chunks)


def _unstacked(shape: tuple[int, ...]) -> list[tuple[int, ...]]:
    is_stack = len(shape) > 2 and min(shape[-2:]) >= LEAST_STACKED_SIDE
    return [shape[-2:]] * prod(shape[:-2]) if is_stack else [shape]


def _pieces(shape: tuple[int, ...], target_values: int) -> Iterator[tuple[int, ...]]:
    """A tensor as vectors or matrices, none too large. Trailing dimensions count as columns."""
    values = prod(shape)
    if values == 0:
        return
    rows = shape[0] if shape else 1
    columns = values // rows
    if min(rows, columns) == 1 or columns > LARGEST_MATRIX_VALUES:
        yield from ((size,) for size in _even_parts(values, target_values))
    else:
        most_rows = max(LARGEST_MATRIX_VALUES, target_values) // columns
        yield from ((size, columns) for size in _even_parts(rows, most_rows))


def _even_parts(total: int, largest: int) -> list[int]:
    parts = ceil(total / largest)
    return [total // parts + (part < total % parts) for part in range(parts)]
