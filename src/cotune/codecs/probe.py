"""Estimates what every rung would lose of a gradient, from a small sample of it.

An error is that of one payload with no residual: squared, over the gradient's squared norm.
"""

from collections.abc import Iterable
from itertools import accumulate
from math import prod

import numpy as np

from cotune.codecs.chunks import split
from cotune.codecs.codec import Into
from cotune.codecs.parts import flat_codec, layout_for
from cotune.core.gradients import Floats, Shapes

SAMPLE_VALUES = 4096
SAMPLE_SHAPE = (256, 128)
# The share of a Gaussian factor's energy that is left after rounding it, by bits.
KEPT_BY_ROUNDING = {2: 0.881, 3: 0.963, 4: 0.988}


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
        layout = layout_for(bits, piece.shape)
        if layout is None:
            return _coding_error(sample, bits, step)
        return 1 - KEPT_BY_ROUNDING[layout.factor_bits] ** 2 * (1 - spectrum.beyond(layout.rank))

    return tuple((bits, error(bits)) for bits in rungs)


def _piece_at(gradient: Floats, shapes: Shapes, position: int) -> Floats:
    """The vector or matrix, as the codecs see it, that holds a position."""
    pieces = [shape for chunk in split(shapes) for shape in chunk.shapes]
    ends = zip(pieces, accumulate(map(prod, pieces)), strict=True)
    shape, stop = next((shape, stop) for shape, stop in ends if position < stop)
    return gradient[stop - prod(shape) : stop].reshape(shape)


def _submatrix(piece: Floats, random: np.random.Generator) -> Floats:
    matrix = np.atleast_2d(piece)
    sides = zip(matrix.shape, SAMPLE_SHAPE, strict=True)
    picks = (random.choice(side, min(side, most), replace=False) for side, most in sides)
    return np.asarray(matrix[np.ix_(*picks)])


class _Spectrum:
    """How much of a matrix lies in its strongest directions, as far as a submatrix tells.

    Directions come from half of the sampled rows and are judged on the others, since in so small
    a sample they would otherwise seem to hold much of what is only noise.
    """

    def __init__(self, submatrix: Floats, shape: tuple[int, ...]) -> None:
        fitted, judged = np.array_split(submatrix.astype(np.float64), 2)
        _, directions = np.linalg.eigh(fitted.T @ fitted)
        weakest_first = np.cumsum(np.square(judged @ directions).sum(axis=0))
        self._tails = weakest_first[::-1] / (weakest_first[-1] or 1)
        self._shape = shape

    def beyond(self, rank: int) -> float:
        """The share of the energy outside the strongest `rank` directions."""
        columns = len(self._tails)
        seen = min(rank, columns // 2)
        # Any direction also takes its even share of the rest: more in the sample than in the whole.
        even_shares = prod(1 - rank / side for side in self._shape) / (1 - seen / columns)
        return min(1.0, float(self._tails[seen]) * even_shares)


def _coding_error(sample: Floats, bits: float, step: int) -> float:
    rung = flat_codec(bits, len(sample))
    error = sample.copy()
    rung.decode(rung.encode(sample, step), error, Into.SUBTRACT)
    return _energy(error) / _energy(sample)


def _energy(values: Floats) -> float:
    return float(np.square(values, dtype=np.float64).sum())
