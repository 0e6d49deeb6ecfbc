"""The passes over thin factors in plain numpy: their definition, and the fallback for `_thin`.

A matrix's two factors lie side by side, so that they have a column for each of its rows and then
for each of its columns.
"""

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes
from cotune.codecs.reference import bfloat16
from cotune.core.gradients import Floats

WEIGHT_BYTES = 2
# One bit under 12 leaves room for rounding to lengthen a column.
COLUMN_BITS = 11
# Two of these multiply to a normal number.
SMALLEST_EXPONENT = -63


def levels(payload: Bytes, rank: int, width: int, bits: int) -> Floats:
    planes = payload[WEIGHT_BYTES * rank :].reshape(bits, -1)
    codes, *lower_planes = np.unpackbits(planes, axis=1, count=rank * width)
    for plane in lower_planes:
        codes = codes + codes + plane
    return np.asarray(codes.reshape(rank, width) - np.float32((2**bits - 1) / 2), np.float32)


@np.errstate(all="ignore")
def unpack(payload: Bytes, scales: Floats, out: Floats, bits: int, /) -> None:
    """Each side takes the root of the weight, as `exact_product` wants the two balanced."""
    roots = np.sqrt(payload[: WEIGHT_BYTES * len(out)].view(bfloat16()).astype(np.float32))
    out[:] = levels(payload, len(out), len(scales), bits) * roots[:, None] * scales


@np.errstate(all="ignore")
def coarsen(factors: Floats, width: int, /) -> None:
    """Rounds in place, as `product` describes."""
    lengths = np.sqrt(np.square(factors).sum(axis=0))
    exponents = np.maximum(np.frexp(lengths)[1] - COLUMN_BITS, SMALLEST_EXPONENT)
    units = np.ldexp(np.float32(1), exponents)
    np.multiply(np.rint(factors / units), units, out=factors)


@np.errstate(all="ignore")
def energies(factors: Floats, rows: int, out: NDArray[np.float64], /) -> None:
    """Of each row and column of the product, if its terms are orthogonal. Sums go in order."""
    squares = np.square(factors, dtype=np.float64)
    left, right = squares[:, :rows], squares[:, rows:]
    lengths = left.cumsum(axis=1)[:, -1:], right.cumsum(axis=1)[:, -1:]
    out[:] = np.hstack([left * lengths[1], right * lengths[0]]).sum(axis=0)
