"""A matrix product that runs on any BLAS and yet gives the same bits on all of them.

Libraries differ in the order of their sums and in whether they fuse multiplications, which changes
the rounding. So the factors are first rounded until the product needs no rounding at all: each
column becomes whole multiples of a power of two, and no longer than 2^12 of them. By the
Cauchy-Schwarz inequality every partial sum is then a whole number of at most 2^24, times a power of
two, which fp32 holds exactly.
"""

import numpy as np

from cotune.codecs.codec import Into, write
from cotune.core.gradients import Floats

# One bit under 12 leaves room for rounding to lengthen a column.
COLUMN_BITS = 11
# Two of these multiply to a normal number.
SMALLEST_EXPONENT = -63
# A block of the product is added to its place while it is still in the cache.
BLOCK_VALUES = 1 << 17


@np.errstate(invalid="ignore", over="ignore")
def exact_product(left: Floats, right: Floats, out: Floats, into: Into) -> None:
    """`left.T @ right` to about 0.1%, for factors whose rows are of like length pairwise."""
    left, right = _coarsened(left).T, _coarsened(right)
    matrix = out.reshape(len(left), -1)
    if into is Into.REPLACE:
        np.matmul(left, right, out=matrix)
        return
    rows = max(1, BLOCK_VALUES // matrix.shape[1])
    for first in range(0, len(left), rows):
        write(left[first : first + rows] @ right, matrix[first : first + rows], into)


def _coarsened(factor: Floats) -> Floats:
    lengths = np.sqrt(np.square(factor).sum(axis=0))
    exponents = np.maximum(np.frexp(lengths)[1] - COLUMN_BITS, SMALLEST_EXPONENT)
    units = np.ldexp(np.float32(1), exponents)
    # A last row of +0 keeps a sum of zeros from being -0 in one order and +0 in another.
    coarse = np.zeros((len(factor) + 1, factor.shape[1]), np.float32)
    np.multiply(np.rint(factor / units), units, out=coarse[:-1])
    return coarse
