"""A matrix product that runs on any BLAS and yet gives the same bits on all of them.

Libraries differ in the order of their sums and in whether they fuse multiplications, which changes
the rounding. So the factors are first rounded until the product needs no rounding at all: each
column becomes whole multiples of a power of two, and no longer than 2^12 of them. By the
Cauchy-Schwarz inequality every partial sum is then a whole number of at most 2^24, times a power of
two, which fp32 holds exactly.
"""

import numpy as np

from cotune.codecs.codec import Into, write
from cotune.codecs.kernels import coarsen
from cotune.core.gradients import Floats

# A block of the product is added to its place while it is still in the cache.
BLOCK_VALUES = 1 << 17


@np.errstate(invalid="ignore", over="ignore")
def exact_product(factors: Floats, rows: int, out: Floats, into: Into) -> None:
    """`left.T @ right` to about 0.1%, for factors whose rows are of like length pairwise.

    They lie side by side, and are overwritten. Their last row must be +0, which keeps a sum of
    zeros from being -0 in one order and +0 in another.
    """
    coarsen(factors, factors.shape[1])
    left, right = factors[:, :rows].T, factors[:, rows:]
    matrix = out.reshape(len(left), -1)
    if into is Into.REPLACE:
        np.matmul(left, right, out=matrix)
        return
    rows = max(1, BLOCK_VALUES // matrix.shape[1])
    for first in range(0, len(left), rows):
        write(left[first : first + rows] @ right, matrix[first : first + rows], into)
