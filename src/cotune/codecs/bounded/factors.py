"""Finds a matrix's strongest directions and rounds them to whole numbers, in plain numpy."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cotune.codecs.bounded import format
from cotune.codecs.bounded.format import Ints
from cotune.core.gradients import Floats

# Keeps least squares solvable when rounding has made two directions alike.
RIDGE = 1e-4
LARGEST_WEIGHT = 255


class Factors(NamedTuple):
    """The product is `short_float(unit) * left.T @ diag(weights) @ right`."""

    unit: int
    weights: Ints
    left: Ints
    right: Ints


def short_code(number: ArrayLike) -> int:
    return int(np.asarray(number, np.float32).view(np.uint32)) >> 16


def directions(even: Floats, rank: int) -> tuple[Floats, Floats]:
    """Orthonormal left vectors, about in order of strength, and those strengths.

    It is subspace iteration from sums of the matrix's own columns, so it keeps no state.
    """
    if not rank:
        return np.empty((0, len(even)), np.float32), np.empty(0, np.float32)
    period = -(-rank // 16) * 16
    start = np.stack([even[:, first::period].sum(axis=1) for first in range(rank)], axis=1)
    left = even @ np.linalg.qr(even.T @ np.linalg.qr(start).Q).Q
    return np.linalg.qr(left).Q.T, np.square(left).sum(axis=0)


def fit(even: Floats, found: Floats, strengths: Floats, grid: float) -> Factors | None:
    """Rounding any entry of either factor moves the product by at most about half of `grid`."""
    if not len(found):
        return None
    top = format.LARGEST_LEVEL
    steps = np.minimum(grid / np.sqrt(strengths), 1.5 / np.sqrt(len(even)))
    left = np.rint(found / np.maximum(steps, np.abs(found).max(axis=1) / top)[:, None])
    # Least squares for the left factor as rounded, so that the right makes up for the rounding.
    gram = left @ left.T
    lengths = np.diag(gram)
    right = np.linalg.solve(gram + RIDGE * np.diag(lengths), left.astype(np.float32) @ even)
    steps = np.maximum(grid / np.sqrt(lengths), np.abs(right).max(axis=1) / top)
    # The unit is as fine as leaves the product exact, with some room for rounding.
    reach = np.sqrt((steps @ left**2).max() * (1 / steps @ right**2).max())
    unit = short_code(max(steps.max() / LARGEST_WEIGHT, reach / 2**22))
    weights = np.ceil(steps / format.short_float(unit)).clip(1, LARGEST_WEIGHT)
    right = np.rint(right / (weights * format.short_float(unit))[:, None]).clip(-top, top)
    fitted = Factors(unit, *(each.astype(np.int64) for each in (weights, left, right)))
    return fitted if format.product_bound(*fitted[1:]) <= format.EXACT_PRODUCT else None
