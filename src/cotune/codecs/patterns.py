"""Where a vector or matrix is not zero, and how to tell that to a pod that knew its last pattern.

A pattern is the live rows, the live columns, and the holes where those cross. Each is sent as a
compressed bitmap, of itself or of its change. Holes outlast the steps in which their row or column
is dead, so a fixed mask is paid for once, even on a table whose rows take turns.
"""

import zlib
from functools import cached_property
from math import prod
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes
from cotune.core.gradients import Floats

Outline: TypeAlias = tuple[bytes, bytes, bytes]


class Pattern:
    """All three bitmaps are packed, and never changed."""

    def __init__(self, shape: tuple[int, int], rows: Bytes, columns: Bytes, holes: Bytes) -> None:
        self.shape, self._rows, self._columns, self._holes = shape, rows, columns, holes

    @classmethod
    def full(cls, shape: tuple[int, ...]) -> "Pattern":
        height, width = prod(shape[:-1]), shape[-1]
        rows, columns = (np.packbits(np.ones(side, bool)) for side in (height, width))
        return cls((height, width), rows, columns, np.zeros((height, len(columns)), np.uint8))

    def next_of(self, values: Floats) -> "Pattern":
        """The pattern of `values`, as the successor of this one."""
        live = np.packbits(values.reshape(self.shape) != 0, axis=1)
        rows, columns = live.any(axis=1), np.bitwise_or.reduce(live, axis=0)
        return self._next(np.packbits(rows), columns, ~live[rows] & columns)

    def outline(self, before: "Pattern") -> Outline:
        rows, columns = self._live_rows, self._columns
        return (
            _tell(self._rows, before._rows),
            _tell(columns, before._columns),
            _tell(self._holes[rows] & columns, before._holes[rows] & columns),
        )

    def next_from(self, outline: Outline) -> "Pattern":
        rows, columns = _hear(outline[0], self._rows), _hear(outline[1], self._columns)
        holes = _hear(outline[2], self._holes[_places(rows)] & columns)
        return self._next(rows, columns, holes)

    @cached_property
    def count(self) -> int:
        """Of live values."""
        return int(np.bitwise_count(self._live_bits()).sum())

    @property
    def live_shape(self) -> tuple[int, int]:
        return len(self._live_rows), int(np.bitwise_count(self._columns).sum())

    def positions(self) -> NDArray[np.intp]:
        """Of the live values, in order."""
        rows, width = self._live_rows, self.shape[1]
        places = np.flatnonzero(self._unpacked(self._live_bits()))
        if len(rows) < self.shape[0]:
            places += ((rows - np.arange(len(rows))) * width)[places // width]
        return places

    @np.errstate(invalid="ignore")
    def mask(self, values: Floats) -> None:
        """Zero all but the live values."""
        matrix, live = values.reshape(self.shape), self._live_bits()
        matrix[np.unpackbits(self._rows, count=self.shape[0]) == 0] = 0
        gapped = np.bitwise_count(live).sum(axis=1) < self.shape[1]
        rows = slice(None) if gapped.sum() == len(matrix) else self._live_rows[gapped]
        matrix[rows] *= self._unpacked(live[gapped])

    @cached_property
    def _live_rows(self) -> NDArray[np.intp]:
        return _places(self._rows)

    def _live_bits(self) -> Bytes:
        return ~self._holes[self._live_rows] & self._columns

    def _unpacked(self, bits: Bytes) -> NDArray[np.bool]:
        return np.unpackbits(bits, axis=1, count=self.shape[1]).view(bool)

    def _next(self, rows: Bytes, columns: Bytes, live_holes: Bytes) -> "Pattern":
        holes, places = self._holes.copy(), _places(rows)
        holes[places] = holes[places] & ~columns | live_holes
        return Pattern(self.shape, rows, columns, holes)


def _places(bits: Bytes) -> NDArray[np.intp]:
    return np.flatnonzero(np.unpackbits(bits).view(bool))


def _tell(bits: Bytes, before: Bytes) -> bytes:
    """Nothing if they are as before. Otherwise a first byte says whether the rest is a change."""
    if np.array_equal(bits, before):
        return b""
    return min(b"\0" + _compressed(bits), b"\1" + _compressed(bits ^ before), key=len)


def _hear(told: bytes, before: Bytes) -> Bytes:
    if not told:
        return before
    bits = np.frombuffer(zlib.decompress(told[1:], -zlib.MAX_WBITS), np.uint8).reshape(before.shape)
    return bits ^ before if told[0] else bits


def _compressed(bits: Bytes) -> bytes:
    packer = zlib.compressobj(wbits=-zlib.MAX_WBITS, strategy=zlib.Z_RLE)
    return packer.compress(bits.tobytes()) + packer.flush()
