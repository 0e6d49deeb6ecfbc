"""One matrix as the product of two thin factors, each entry of which is sent in a few bits.

Each pod factors its own matrix, so one payload makes a round. Rows and columns are first divided
by scales that follow earlier results. That gives faint ones a turn, as Adam will magnify them, and
it costs no bytes, since every pod holds those results. journal/low-rank.md has the measurements.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from ml_dtypes import bfloat16

from cotune.codecs.codec import Bytes, Codec, Into
from cotune.codecs.product import exact_product
from cotune.codecs.reference import SMALLEST_MEAN, STEPS_PER_MEAN
from cotune.core.gradients import Floats

FACTOR_BITS = 2
WEIGHT_BYTES = 2
# Scales forget over about 1 / (1 - SCALE_DECAY) steps.
SCALE_DECAY = 0.9
# A row that was never sent counts as having this share of the mean energy.
SMALLEST_ENERGY = 1e-3
# Directions weaker than this, in energy relative to the strongest, are rounding error.
FAINTEST_DIRECTION = 1e-12
PASSES = 4


class Factors(NamedTuple):
    """The matrix `left.T @ right`."""

    left: Floats
    right: Floats


def payload_size(rows: int, columns: int, rank: int) -> int:
    return WEIGHT_BYTES * rank + FACTOR_BITS * -(-rank * (rows + columns) // 8)


class Factored(Codec):
    """The payload is a weight for each pair of factor rows, and then the codes' bit planes."""

    feedback = True

    def __init__(self, rows: int, columns: int, rank: int) -> None:
        self._shape, self._rank = (rows, columns), rank
        self.size = payload_size(rows, columns, rank)
        self._energies = [np.zeros(side) for side in self._shape]
        self._scales = [np.ones(side, np.float32) for side in self._shape]
        # The last result's levels, where the next search starts.
        self._start: Floats = np.zeros((rank, rows + columns), np.float32)
        self._pending: tuple[Factors, Bytes] | None = None

    @np.errstate(all="ignore")
    def encode(self, values: Floats, seed: int) -> Bytes:
        """Two rounds of subspace iteration; the scales go on the factors, which are far smaller."""
        matrix, (row_scales, column_scales) = values.reshape(self._shape), self._scales

        def to_left(right: Floats) -> Floats:
            return (right / column_scales) @ matrix.T / row_scales

        def to_right(left: Floats) -> Floats:
            return (left / row_scales) @ matrix / column_scales

        start = (
            self._start + np.random.default_rng(seed).random(self._start.shape, np.float32) - 0.5
        )
        try:
            left, right = np.split(start, self._shape[:1], axis=1)
            if PASSES == 4:
                left = _orthonormal(to_left(right))
            if PASSES >= 3:
                right = to_right(left)
            left_levels, _ = _rounded(_orthonormal(to_left(_orthonormal(right))))
            # Least squares for the left factor as rounded, so that the right makes up for it.
            inverse = np.linalg.pinv(left_levels @ left_levels.T, 1e-4, hermitian=True)
            right_levels, weights = _rounded(inverse @ to_right(left_levels))
        except FloatingPointError:
            return _pack(np.full(self._rank, np.nan, np.float32), np.ones_like(start))
        return _pack(weights, np.hstack([left_levels, right_levels]))

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        exact_product(*self._factors([payload]), out, into)

    def add_up(self, payloads: Sequence[Bytes], out: Floats) -> None:
        exact_product(*self._factors(payloads), out, Into.REPLACE)

    def deliver(self, payloads: Sequence[Bytes], out: Floats) -> None:
        factors = self._factors(payloads)
        exact_product(*factors, out, Into.REPLACE)
        self._pending = factors, payloads[0].copy()

    def advance(self) -> None:
        if self._pending is None:
            return
        (factors, payload), self._pending = self._pending, None
        self._start = self._levels(payload).astype(np.float32)
        squares = [np.square(factor) for factor in factors]
        for side, energies in enumerate(self._energies):
            partners = squares[1 - side].sum(axis=1, keepdims=True)
            top = partners.max()
            energies *= SCALE_DECAY
            if top > 0:
                energies += np.float64(top) * (squares[side] * (partners / top)).sum(axis=0)
            if mean := energies.mean():
                self._scales[side] = np.sqrt(energies / mean + SMALLEST_ENERGY).astype(np.float32)

    def _levels(self, payload: Bytes) -> Floats:
        planes = payload[WEIGHT_BYTES * self._rank :].reshape(FACTOR_BITS, -1)
        codes, *lower = np.unpackbits(planes, axis=1, count=self._rank * sum(self._shape))
        for plane in lower:
            codes = codes + codes + plane
        return (codes - np.float32((2**FACTOR_BITS - 1) / 2)).reshape(self._rank, -1)

    @np.errstate(invalid="ignore", over="ignore")
    def _factors(self, payloads: Sequence[Bytes]) -> Factors:
        """Of the payloads' sum. Each side takes the root of the weight, which balances the two."""
        both = np.vstack([self._levels(payload) for payload in payloads])
        weights = np.concatenate([payload[: WEIGHT_BYTES * self._rank] for payload in payloads])
        both *= np.sqrt(weights.view(bfloat16).astype(np.float32))[:, None]
        both *= np.concatenate(self._scales)
        return Factors(*np.split(both, self._shape[:1], axis=1))


def _pack(weights: Floats, levels: Floats) -> Bytes:
    codes = (levels.ravel() + 2 ** (FACTOR_BITS - 1)).astype(np.uint8)
    planes = [np.packbits(codes & 1 << bit) for bit in reversed(range(FACTOR_BITS))]
    return np.concatenate([weights.astype(bfloat16).view(np.uint8), *planes])


def _orthonormal(factor: Floats) -> Floats:
    """The same span, along its principal axes. It is much quicker than QR for thin factors."""
    wide = factor.astype(np.float64)
    gram = wide @ wide.T
    if not np.isfinite(gram).all():
        raise FloatingPointError
    energies, axes = np.linalg.eigh(gram)
    kept = energies > max(FAINTEST_DIRECTION * energies[-1], SMALLEST_MEAN**2)
    return (axes * np.where(kept, energies**-0.5, 0)).T.astype(np.float32) @ factor


def _rounded(factor: Floats) -> tuple[Floats, Floats]:
    """Each row as levels of ±1/2, ±3/2 and so on, and the weight that brings them nearest to it."""
    magnitudes = np.abs(factor)
    steps = (STEPS_PER_MEAN | {3: 1.3616})[FACTOR_BITS] / (
        magnitudes.mean(axis=1, keepdims=True) + 1e-37
    )
    levels = np.fmin(np.floor(magnitudes * steps), 2 ** (FACTOR_BITS - 1) - 1) + 0.5
    weights = np.vecdot(levels, magnitudes) / np.vecdot(levels, levels)
    return np.copysign(levels, factor), weights
