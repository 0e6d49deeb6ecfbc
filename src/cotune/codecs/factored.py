"""One matrix as the product of two thin factors, each entry of which is sent in a few bits.

Each pod factors its own matrix, so one payload makes a round. Rows and columns are first divided
by scales that follow earlier results. That gives faint ones a turn, as Adam will magnify them, and
it costs no bytes, since every pod holds those results. journal/low-rank.md has the measurements.
"""

from collections.abc import Sequence
from math import ceil
from typing import NamedTuple

import numpy as np
from ml_dtypes import bfloat16
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes, Codec, Into
from cotune.codecs.product import exact_product
from cotune.codecs.reference import SMALLEST_MEAN, STEPS_PER_MEAN
from cotune.core.gradients import Floats

WEIGHT_BYTES = 2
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


class _Memory(NamedTuple):
    """What earlier results left behind. The first two hold the rows and then the columns."""

    energies: NDArray[np.float64]
    scales: Floats
    # A left factor of the last result, where the next search starts.
    start: Floats


class Factored(Codec):
    """The matrix is `left.T @ right`, so each factor has `rank` rows."""

    feedback = True

    def __init__(self, layout: Layout) -> None:
        self._layout, self.size = layout, layout.size
        rows, columns, rank, _ = layout
        start = np.zeros((rank, rows), np.float32)
        self._memory = _Memory(np.zeros(rows + columns), np.ones(rows + columns, np.float32), start)
        self._next_memory = self._memory

    @np.errstate(all="ignore")
    def encode(self, values: Floats, seed: int) -> Bytes:
        """Subspace iteration in three passes; the scales go on the far smaller factors."""
        rows, columns, rank, bits = self._layout
        matrix = values.reshape(rows, columns)
        row_scales, column_scales = self._sides(self._memory.scales)
        # Without the noise, a start that has lost a direction would never regain it.
        left = self._memory.start + np.random.default_rng(seed).random((rank, rows), np.float32)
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
        _, factors = self._unpack([payload])
        exact_product(*self._sides(factors), out, into)

    def add_up(self, payloads: Sequence[Bytes], out: Floats) -> None:
        _, factors = self._unpack(payloads)
        exact_product(*self._sides(factors), out, Into.REPLACE)

    def follow(self, payloads: Sequence[Bytes]) -> None:
        if not payloads:
            self._next_memory = self._memory
            return
        levels, factors = self._unpack(payloads)
        start = levels[: self._layout.rank, : self._layout.rows].copy()
        self._next_memory = _Memory(*self._followed_scales(factors), start)

    def advance(self) -> None:
        self._memory = self._next_memory

    def _sides(self, both: Floats) -> tuple[Floats, Floats]:
        return both[..., : self._layout.rows], both[..., self._layout.rows :]

    @np.errstate(all="ignore")
    def _followed_scales(self, factors: Floats) -> tuple[NDArray[np.float64], Floats]:
        """All pods must agree on these to the bit, so nothing here goes through BLAS."""
        left, right = (np.square(side, dtype=np.float64) for side in self._sides(factors))
        lengths = left.sum(axis=1, keepdims=True), right.sum(axis=1, keepdims=True)
        latest = [(left * lengths[1]).sum(axis=0), (right * lengths[0]).sum(axis=0)]
        energies = SCALE_DECAY * self._memory.energies + np.concatenate(latest)
        if not energies.any():
            return energies, self._memory.scales
        # The root of a row's size. The size itself would let loud rows grow on their own errors.
        sides = np.split(energies, [self._layout.rows])
        shares = np.concatenate([side / side.mean() for side in sides])
        return energies, np.sqrt(np.sqrt(shares + SMALLEST_ENERGY)).astype(np.float32)

    def _pack(self, weights: NDArray[np.floating], levels: NDArray[np.floating]) -> Bytes:
        bits = self._layout.factor_bits
        codes = (levels.ravel() + 2 ** (bits - 1)).astype(np.uint8)
        planes = [np.packbits(codes & 1 << bit) for bit in reversed(range(bits))]
        return np.concatenate([weights.astype(bfloat16).view(np.uint8), *planes])

    @np.errstate(invalid="ignore", over="ignore")
    def _unpack(self, payloads: Sequence[Bytes]) -> tuple[Floats, Floats]:
        """The levels and the factors of the payloads' sum, with left and right side by side."""
        layout = self._layout
        weights, planes = np.split(np.stack(payloads), [WEIGHT_BYTES * layout.rank], axis=1)
        planes = planes.reshape(len(payloads), layout.factor_bits, -1).swapaxes(0, 1)
        codes, *lower_planes = np.unpackbits(planes, axis=2, count=layout.entries)
        for plane in lower_planes:
            codes = codes + codes + plane
        levels = codes.reshape(-1, layout.rows + layout.columns).astype(np.float32)
        levels -= (2**layout.factor_bits - 1) / 2
        # Each side takes the root of the weight, as `exact_product` wants the two balanced.
        roots = np.sqrt(weights.ravel().view(bfloat16).astype(np.float32))
        return levels, levels * roots[:, None] * self._memory.scales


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
