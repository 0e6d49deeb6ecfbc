"""Guesses a matrix from two thin factors of whole numbers. A poor guess costs only bytes."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.lossless.cells import Guesses
from cotune.core.gradients import Floats

Levels = NDArray[np.int16]

# Within these, every partial sum of a product is a whole number under 2**53. So all processors
# get the same guesses, in whatever order they add.
MOST_RANK, MOST_SHIFT = 128, 15
# Of the values' energy. A guess that leaves less is as good as their last bits.
_LEAST_REST = 2e-6
# The factors have at most this share as many entries as the matrix.
_MOST_ENTRIES = 0.85
# What a direction must save to be worth its processor time, in bits for each value of the matrix.
_RANK_PRICE = 0.004


class Factors(NamedTuple):
    """Each direction has a row of `left` and of `right`, and weighs two to its shift."""

    left: Levels
    right: Levels
    shifts: NDArray[np.uint8]

    def product(self) -> Guesses:
        return np.asarray((self.left * np.exp2(self.shifts, dtype=float)[:, None]).T @ self.right)


def fit(even: Floats, rank: int) -> tuple[Factors, int]:
    """Up to `rank` directions, and the exponent of their product's unit.

    The rows and columns of `even` are all of about one size.
    """
    rows, columns = even.shape
    if rows < columns:
        turned, unit = fit(even.T, rank)
        return Factors(turned.right, turned.left, turned.shifts), unit
    share = 1 / rows + 1 / columns
    right = _directions(even, min(rank, MOST_RANK, int(_MOST_ENTRIES / share)))
    left = right @ even.T
    strengths = np.square(left).sum(axis=1).astype(float)
    energy = float(np.square(even).sum())
    rank, variance = _best_rank(strengths / even.size, energy / even.size, share)
    # Rounding an entry of either factor adds as much error as the guess of one value has.
    step = math.sqrt(12 * variance)
    weights = np.rint(np.log2(step**2 / np.sqrt(np.maximum(strengths[:rank], step**2))))
    unit = int(weights.min()) if rank else 0
    shifts = np.minimum(weights - unit, MOST_SHIFT)
    right = right[:rank] * (step * np.exp2(-unit - shifts)).astype(np.float32)[:, None]
    return Factors(_rounded(left[:rank] / step), _rounded(right), shifts.astype(np.uint8)), unit


def _directions(even: Floats, rank: int) -> Floats:
    """Orthonormal, and about in order of strength: one power iteration from sums of its rows."""
    if not rank:
        return even[:0]
    layers = len(even) // rank
    start = even[: layers * rank].reshape(layers, rank, -1).sum(axis=0)
    return _orthonormal(_orthonormal(start) @ even.T @ even)


def _orthonormal(vectors: Floats) -> Floats:
    """By Cholesky's method, which is several times quicker than `qr`."""
    wide = vectors.astype(float)
    gram = wide @ wide.T
    gram.flat[:: len(gram) + 1] = gram.diagonal() * (1 + 1e-13) + 1e-30
    try:
        return np.asarray(np.linalg.inv(np.linalg.cholesky(gram)) @ wide, np.float32)
    except np.linalg.LinAlgError:
        return vectors[:0]


def _best_rank(strengths: Guesses, energy: float, share: float) -> tuple[int, float]:
    """The one that takes the fewest bits, and the variance that its guesses leave.

    Energies are for one value, and each direction has this `share` as many entries as the matrix.
    """
    ranks = np.arange(len(strengths) + 1)
    entries, taken = share * ranks, np.cumsum([0.0, *strengths])
    variance = (np.maximum(energy - taken, 0) + _LEAST_REST * energy + 1e-30) / (1 - entries)
    sizes = np.cumsum([0.0, *np.log2(2.84 * strengths / share + 1.42 * variance[1:])])
    bits = (share * sizes + (1 - entries) * np.log2(variance)) / 2 + _RANK_PRICE * ranks
    best = int(bits.argmin())
    return best, float(variance[best])


def _rounded(values: NDArray[np.floating]) -> Levels:
    return np.asarray(np.rint(values.clip(-32767, 32767)), np.int16)
