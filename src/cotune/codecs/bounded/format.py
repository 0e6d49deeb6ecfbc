"""What a payload's numbers mean. Any change here needs a new tag in payload.py.

A chunk becomes several streams of one-byte symbols, each of which has like statistics throughout.
Each tensor in turn adds to them, in the order that `decoding.py` reads. A value decodes as

    row scale * column scale * (product of the factors + grid * (level - dither, shrunk a little))

A value's *mark* is nearly always 0. `HOLE` means that the value is zero, and each mark above that
halves the value's grid once more.
"""

from math import prod
from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cotune.codecs.codec import Bytes
from cotune.core.gradients import Floats, Shapes

Ints: TypeAlias = NDArray[np.int64]
Flags: TypeAlias = NDArray[np.bool]

# A symbol goes to the stream of its *class*, by the size that it is expected to have.
CLASS_EDGES = np.array([0.006, 0.03, 0.09, 0.2, 0.38, 0.7, 1.3, 2.4, 4.5, 10, 24], np.float32)
CLASSES = len(CLASS_EDGES) + 1
# The other streams, and then a class whose symbols are all zero and are not sent.
HEADS, MARKS, ESCAPED, UNSENT = range(CLASSES, CLASSES + 4)
STREAMS = UNSENT

# Flags in the first byte of a tensor's head. A tensor of zeros has none.
LIVE, DITHERED, FEW_ROWS, FEW_COLUMNS, MARKED = 1, 2, 4, 8, 16
# A value beyond the largest level has the symbol `ESCAPE`, and goes in fp32.
LARGEST_LEVEL, ESCAPE = 127, 255
HOLE, MOST_HALVINGS = 1, 40
# The factors say little about a value that is much smaller than its neighbours.
MOST_PREDICTED_HALVINGS = 2
# A tensor with fewer rows or columns than this is one row, and has no scales for its columns.
NARROW = 8
LARGEST_RANK = 64
# A *spread* is the mean size of what is rounded, in half octaves. At this one it equals the grid.
UNIT_SPREAD, SPREADS = 20, 32


def matrices(shapes: Shapes) -> Ints:
    """The rows and columns as which each tensor is coded."""
    sides = [(shape[0], prod(shape[1:])) if shape else (1, 1) for shape in shapes if prod(shape)]
    return np.array([each if min(each) >= NARROW else (1, prod(each)) for each in sides], np.int64)


def class_of(mean_symbol: ArrayLike) -> Bytes:
    return np.asarray(np.searchsorted(CLASS_EDGES, np.asarray(mean_symbol)), np.uint8)


def scale_of(half_octaves: Ints) -> Floats:
    odd = np.where(half_octaves & 1, np.sqrt(np.float32(2)), np.float32(1))
    return np.asarray(np.ldexp(odd, (half_octaves >> 1).clip(-126, 126)), np.float32)


def _contexts() -> Bytes:
    """The class for each spread and each eighth of the dither's size.

    A dither that nearly reaches the next level makes that level likely, however small the value.
    Only operations that IEEE 754 defines to the bit are used.
    """
    size = scale_of(np.arange(SPREADS) - UNIT_SPREAD).astype(np.float64)[:, None]
    tail = 1 + (7.5 - np.arange(8)) / 16 / (16 * size)
    for _ in range(4):
        tail = tail * tail
    return class_of(0.5 / tail + 2 * size * size * size / (size * size + 0.15)).ravel()


CONTEXTS = _contexts()


def short_float(code: int) -> np.float32:
    """A positive number in two bytes, as in bfloat16."""
    return np.uint32((code & 0x7FFF) << 16).view(np.float32)


def random_bytes(seed: int, rows: Ints, columns: int) -> Bytes:
    """A byte for each value of these rows: MurmurHash3's finaliser, of the value's place."""
    width = -(-columns // 4)
    words = (rows[:, None] * width + np.arange(width)).astype(np.uint32) * 0x9E3779B1 + seed
    words = (words ^ words >> 16) * 0x85EBCA6B
    words = (words ^ words >> 13) * 0xC2B2AE35
    return np.asarray(words ^ words >> 16, "<u4").view(np.uint8)[:, :columns]


def tensor_seed(seed: int, index: int) -> int:
    return (seed + 0x632BE5AB * index) & 0xFFFFFFFF


def dither_of(random: Bytes) -> tuple[Floats, Floats]:
    """Its size, which is under a half, and its sign."""
    size = ((random & 127).astype(np.float32) + np.float32(0.5)) / np.float32(256)
    return size, np.where(random & 128, np.float32(-1), np.float32(1))


def symbols_of(levels: ArrayLike) -> Bytes:
    """The levels 0, 1, -1, 2 and so on are the symbols 0, 1, 2, 3."""
    whole = np.asarray(levels, np.int16)
    return np.where(whole > 0, 2 * whole - 1, -2 * whole).astype(np.uint8)


def levels_of(symbols: Bytes) -> Ints:
    whole = symbols.astype(np.int64)
    return np.where(whole & 1, whole + 1 >> 1, -(whole >> 1))


def product_bound(weights: Ints, left: Ints, right: Ints) -> int:
    """The square of a bound on every partial sum of the factors' product, by Cauchy-Schwarz."""
    return int((weights @ left**2).max()) * int((weights @ right**2).max())


# Up to here fp32 holds each partial sum exactly, so their order and any fusing change nothing.
EXACT_PRODUCT = 1 << 48
