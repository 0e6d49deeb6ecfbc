"""One matrix as the product of two thin factors, each entry of which is sent in a few bits.

Each pod factors its own matrix, so one payload makes a round. Rows and columns are first divided
by scales that follow earlier results. That gives faint ones a turn, as Adam will magnify them, and
it costs no bytes, since every pod holds those results. journal/low-rank.md has the measurements.
"""

from collections.abc import Sequence
from math import ceil
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes, Codec, Into
from cotune.codecs.kernels import energies, unpack
from cotune.codecs.product import exact_product
from cotune.codecs.reference import SMALLEST_MEAN, STEPS_PER_MEAN, bfloat16
from cotune.codecs.thin import WEIGHT_BYTES, levels
from cotune.core.gradients import Floats

# Scales forget over about 1 / (1 - SCALE_DECAY) steps.
SCALE_DECAY = 0.9
# A row that was never sent counts as having this share of the mean energy.
SMALLEST_ENERGY = 1e-3
# Directions weaker than this, in energy relative to the strongest, are rounding error.
FAINTEST_DIRECTION = 1e-12
# Keeps least squares solvable when rounding has made two of a factor's rows alike.
RIDGE = 1e-4
# A product leaves more error than it removes if under half of it is in the matrix.
LEAST_TRUE_SHARE = 0.6


class Layout(NamedTuple):
    """A payload is a weight for each pair of factor rows, and then the codes' bit planes."""

    rows: int
    columns: int
    rank: int
    factor_bits: int

    @property
    def entries(self) -> int:
        return self.rank * (self.rows + self.columns)

    @property
    def size(self) -> int:
        return WEIGHT_BYTES * self.rank + self.factor_bits * ceil(self.entries / 8)


class Factored(Codec):
    """The matrix is `left.T @ right`, so each factor has `rank` rows."""

    feedback = True

    def __init__(self, layout: Layout) -> None:
        self._layout, self.size = layout, layout.size
        # What earlier results left behind: of the rows and then the columns; and where to start.
        self._energies = np.zeros(layout.rows + layout.columns)
        self._scales = np.ones(len(self._energies), np.float32)
        self._last_payload: Bytes | None = None
        # A payload and the energies of a round that is yet to be applied.
        self._latest: tuple[Bytes, NDArray[np.float64]] | None = None

    @np.errstate(all="ignore")
    def encode(self, values: Floats, seed: int) -> Bytes:
        """Subspace iteration in three passes; the scales go on the far smaller factors."""
        rows, columns, rank, bits = self._layout
        matrix = values.reshape(rows, columns)
        row_scales, column_scales = self._scales[:rows], self._scales[rows:]
        # Without the noise, a start that has lost a direction would never regain it.
        left = np.random.default_rng(seed).random((rank, rows), np.float32)
        if self._last_payload is not None:
            left += levels(self._last_payload, rank, rows + columns, bits)[:, :rows]
        try:
            right = _orthonormal((left - 0.5) / row_scales @ matrix / column_scales)
            left = _orthonormal(right / column_scales @ matrix.T / row_scales)
        except FloatingPointError:
            return self._pack(np.full(rank, np.nan), np.zeros((rank, rows + columns)))
        left, _ = _rounded(left, bits)
        # Least squares for the left factor as rounded, so that the right makes up for the rounding.
        solver = np.linalg.inv(left @ left.T + RIDGE * rows * np.eye(rank)).astype(np.float32)
        sent_left = left * row_scales
        fitted, met = np.split(np.vstack([solver @ left / row_scales, sent_left]) @ matrix, 2)
        right, weights = _rounded(fitted / column_scales, bits)
        weights *= _safe_share(sent_left, right * column_scales * weights[:, None], met)
        return self._pack(weights, np.hstack([left, right]))

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        exact_product(self._unpack([payload]), self._layout.rows, out, into)

    def add_up(self, payloads: Sequence[Bytes], out: Floats) -> None:
        exact_product(self._unpack(payloads), self._layout.rows, out, Into.REPLACE)

    def follow(self, payloads: Sequence[Bytes]) -> None:
        self._latest = None
        if payloads:
            latest = np.empty_like(self._energies)
            energies(self._unpack(payloads), self._layout.rows, latest)
            self._latest = payloads[0].copy(), latest

    @np.errstate(all="ignore")
    def advance(self) -> None:
        """All pods must agree on the scales to the bit, so nothing here goes through BLAS."""
        if self._latest is None:
            return
        (self._last_payload, latest), self._latest = self._latest, None
        self._energies = SCALE_DECAY * self._energies + latest
        if self._energies.any():
            sides = np.split(self._energies, [self._layout.rows])
            shares = np.concatenate([side / side.mean() for side in sides])
            # The root of a row's size. The size itself would let loud rows grow on their errors.
            self._scales = np.sqrt(np.sqrt(shares + SMALLEST_ENERGY)).astype(np.float32)

    def _pack(self, weights: NDArray[np.floating], levels: NDArray[np.floating]) -> Bytes:
        bits = self._layout.factor_bits
        codes = (levels.ravel() + 2 ** (bits - 1)).astype(np.uint8)
        planes = [np.packbits(codes & 1 << bit) for bit in reversed(range(bits))]
        return np.concatenate([weights.astype(bfloat16()).view(np.uint8), *planes])

    def _unpack(self, payloads: Sequence[Bytes]) -> Floats:
        """The factors of the payloads' sum, side by side, and then a row of zeros."""
        rank, bits = self._layout.rank, self._layout.factor_bits
        factors = np.empty((len(payloads) * rank + 1, len(self._scales)), np.float32)
        for index, payload in enumerate(payloads):
            unpack(payload, self._scales, factors[index * rank :][:rank], bits)
        factors[-1] = 0
        return factors


def _orthonormal(factor: NDArray[np.floating]) -> Floats:
    """The same span, along its principal axes. It is much quicker than QR for thin factors."""
    wide = factor.astype(np.float64)
    gram = wide @ wide.T
    if not np.isfinite(gram).all():
        raise FloatingPointError
    energies, axes = np.linalg.eigh(gram)
    kept = energies > max(FAINTEST_DIRECTION * energies[-1], SMALLEST_MEAN**2)
    turn = (axes * np.where(kept, energies**-0.5, 0)).T.astype(np.float32)
    return np.asarray(turn @ factor, np.float32)


def _safe_share(left: Floats, right: Floats, left_times_matrix: Floats) -> float:
    """How much of the product to send. It was fitted under scales, so without them it can be
    further from the matrix than zero is, and error feedback would then grow without bound.
    """
    wide = right.astype(np.float64)
    shared, energy = np.vdot(left_times_matrix, wide), np.vdot(left @ left.T, wide @ wide.T)
    return max(0.0, float(shared / energy)) if shared < LEAST_TRUE_SHARE * energy else 1.0


def _rounded(factor: NDArray[np.floating], bits: int) -> tuple[Floats, Floats]:
    """Each row as levels of ±1/2, ±3/2 and so on, and the weight that brings them nearest to it."""
    magnitudes = np.abs(factor)
    steps_per_unit = STEPS_PER_MEAN[bits] / (magnitudes.mean(axis=1, keepdims=True) + SMALLEST_MEAN)
    levels = np.floor(magnitudes * steps_per_unit).clip(0, 2 ** (bits - 1) - 1) + 0.5
    weights = np.vecdot(levels, magnitudes) / np.vecdot(levels, levels)
    return np.copysign(levels, factor), weights
