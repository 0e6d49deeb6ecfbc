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

# Flags in the first byte of a bitmap as it is told.
_CHANGE, _LISTED = 1, 2
# So few bytes that are not zero are listed, which is no longer than deflating, and far quicker.
_MOST_LISTED_SHARE = 1 / 4096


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
        (height, width), is_live = self.shape, values != 0
        # Packing by rows is ten times as slow, and so is asking each whether any is live.
        live = np.packbits(is_live.reshape(self.shape), axis=1 if width % 8 else None)
        live, rows = live.reshape(height, -1), np.zeros(height, bool)
        rows[np.flatnonzero(live.ravel() != 0) // live.shape[1]] = True
        live = live[rows]
        columns = np.bitwise_or.reduce(live, axis=0)
        return self._next(np.packbits(rows), columns, ~live & columns)

    def outline(self, before: "Pattern") -> Outline:
        rows, columns = self._live_rows, self._columns
        return (
            _tell(self._rows, before._rows),
            _tell(columns, before._columns),
            _tell(self._holes[rows] & columns, before._holes[rows] & columns),
        )

    def next_from(self, outline: Outline) -> "Pattern":
        try:
            rows, columns = _hear(outline[0], self._rows), _hear(outline[1], self._columns)
            holes = _hear(outline[2], self._holes[_places(rows)] & columns)
        except (IndexError, zlib.error) as error:
            raise ValueError(f"a pattern of zeros is malformed: {error}") from None
        return self._next(rows, columns, holes)

    @cached_property
    def count(self) -> int:
        """Of live values."""
        return int(np.bitwise_count(self._live_bits()).sum())

    def take(self, values: Floats) -> Floats:
        """The live ones, in order."""
        return self._in_runs(values).take(self._runs, axis=0).ravel()

    def put(self, live: Floats, out: Floats) -> None:
        self._in_runs(out)[self._runs] = self._in_runs(live)

    def _in_runs(self, values: Floats) -> Floats:
        return values.reshape(-1, self._run) if self._run > 1 else values

    @cached_property
    def _run(self) -> int:
        """A table's rows are live as wholes, and are moved so."""
        return self.shape[1] if self.count == len(self._live_rows) * self.shape[1] else 1

    @cached_property
    def _runs(self) -> NDArray[np.intp]:
        return self._live_rows if self._run == self.shape[1] else self._positions()

    def _positions(self) -> NDArray[np.intp]:
        """Of the live values, in order."""
        rows, width = self._live_rows, self.shape[1]
        places = np.flatnonzero(self._unpacked(self._live_bits()))
        if len(rows) < self.shape[0]:
            places += ((rows - np.arange(len(rows))) * width)[places // width]
        return places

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
    """Nothing if they are as before, and else they or their change, whichever is shorter."""
    change = bits ^ before
    if not change.any():
        return b""
    for flags, told in (0, bits), (_CHANGE, change):
        if np.count_nonzero(told) <= _MOST_LISTED_SHARE * told.size:
            places = np.flatnonzero(told != 0).astype("<u4")
            listed = told.ravel()[places].tobytes(), places.tobytes()
            return b"".join([bytes([flags | _LISTED]), *listed])
    return min(b"\0" + _compressed(bits), bytes([_CHANGE]) + _compressed(change), key=len)


def _hear(told: bytes, before: Bytes) -> Bytes:
    if not told:
        return before
    if told[0] & _LISTED:
        count, bits = len(told) // 5, np.zeros(before.size, np.uint8)
        bits[np.frombuffer(told[1 + count :], "<u4")] = np.frombuffer(told, np.uint8, count, 1)
    else:
        inflated = zlib.decompressobj(-zlib.MAX_WBITS).decompress(told[1:], before.size + 1)
        bits = np.frombuffer(inflated, np.uint8)
    heard = bits.reshape(before.shape)
    return heard ^ before if told[0] & _CHANGE else heard


def _compressed(bits: Bytes) -> bytes:
    packer = zlib.compressobj(wbits=-zlib.MAX_WBITS, strategy=zlib.Z_RLE)
    return packer.compress(bits.tobytes()) + packer.flush()
