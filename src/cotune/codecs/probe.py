"""Estimates what every rung would lose of a gradient, from a small sample of it.

An error is that of one payload with no residual: squared, over the gradient's squared norm.
"""

from collections.abc import Iterable
from itertools import accumulate
from math import prod

import numpy as np

from cotune.codecs.chunks import split
from cotune.codecs.codec import Into
from cotune.codecs.ladder import codec
from cotune.codecs.lowrank import VECTOR_BITS, rank_for
from cotune.core.gradients import Floats, Shapes

SAMPLE_VALUES = 4096
SAMPLE_SIDE = 128
# Of what its directions hold, a low-rank payload keeps this much after rounding both factors.
KEPT_BY_ROUNDING = 0.88**2


def probe(
    gradient: Floats, shapes: Shapes, rungs: Iterable[float], step: int
) -> tuple[tuple[float, float], ...]:
    """(bits, error) for each rung, or nothing if the sample is zero or not finite."""
    random = np.random.default_rng(step)
    sample = gradient[random.integers(len(gradient), size=SAMPLE_VALUES)]
    piece = _piece_at(gradient, shapes, int(random.integers(len(gradient))))
    corner = _submatrix(piece, random)
    if not all(np.isfinite(values).all() and values.any() for values in (sample, corner)):
        return ()
    spectrum = _Spectrum(corner, piece.shape)

    def error(bits: float) -> float:
        rank = rank_for(bits, piece.shape) if bits < 1 else None
        if rank is None:
            return _coding_error(sample, bits if bits >= 1 else VECTOR_BITS, step)
        return 1 - KEPT_BY_ROUNDING * (1 - spectrum.beyond(rank))

    return tuple((bits, error(bits)) for bits in rungs)


def _piece_at(gradient: Floats, shapes: Shapes, position: int) -> Floats:
    """The vector or matrix, as the codecs see it, that holds a position."""
    pieces = [shape for chunk in split(shapes) for shape in chunk.shapes]
    ends = zip(pieces, accumulate(map(prod, pieces)), strict=True)
    shape, stop = next((shape, stop) for shape, stop in ends if position < stop)
    return gradient[stop - prod(shape) : stop].reshape(shape)


def _submatrix(piece: Floats, random: np.random.Generator) -> Floats:
    matrix = np.atleast_2d(piece)
    picks = (random.choice(side, min(side, SAMPLE_SIDE), replace=False) for side in matrix.shape)
    return matrix[np.ix_(*picks)]


class _Spectrum:
    """A matrix's singular values, as far as those of a submatrix tell."""

    def __init__(self, submatrix: Floats, shape: tuple[int, ...]) -> None:
        wide = submatrix.astype(np.float64)
        energies = np.linalg.eigvalsh(wide @ wide.T).clip(0)
        self._tails = np.cumsum(energies)[::-1] / energies.sum()
        self._sampled, self._shape = submatrix.shape, shape

    def beyond(self, rank: int) -> float:
        """The share of the energy outside the strongest `rank` directions."""
        seen = min(rank, min(self._sampled) // 2)
        # Each direction also soaks up one row's and one column's worth of the rest, which is a
        # larger share of the submatrix than of the matrix.
        left = prod(1 - rank / side for side in self._shape)
        left_here = prod(1 - seen / side for side in self._sampled)
        return min(1.0, float(self._tails[seen]) * left / left_here)


def _coding_error(sample: Floats, bits: float, step: int) -> float:
    rung = codec(bits, (sample.shape,))
    error = sample.copy()
    rung.decode(rung.encode(sample, step), error, Into.SUBTRACT)
    return _energy(error) / _energy(sample)


def _energy(values: Floats) -> float:
    return float(np.square(values, dtype=np.float64).sum())
