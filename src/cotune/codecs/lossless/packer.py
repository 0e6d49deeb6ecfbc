"""Writes and reads a chunk's payload. journal/lossless.md has the measurements.

Large matrices may go as factors, and each value's distance from their product. Other values go as
two planes of bytes, of which that with the exponents compresses.
"""

import math
import struct
from collections.abc import Sequence
from enum import IntEnum

import numpy as np
from numpy.typing import ArrayLike, NDArray
from xxhash import xxh3_64_digest

from cotune.codecs.bounded import format, payload
from cotune.codecs.interface import Payload
from cotune.codecs.lossless import factors
from cotune.codecs.lossless.cells import Halves, Ints
from cotune.codecs.lossless.factors import Factors, Levels
from cotune.core.gradients import Floats, Shapes

try:
    from cotune.codecs.lossless._cells import join, split
except ImportError:
    from cotune.codecs.lossless.cells import join, split

Codes = NDArray[np.int8]

# A smaller matrix would not pay for the calls that find its factors.
LEAST_GUESSED = 1 << 13
_FIRST_RANK, _MORE_RANK = 32, 6
# A grid's step is about so many half octaves under the guesses' mean error.
_FINER = 2
# The code of a row or a column that is all zeros.
_EMPTY = -128
# A matrix's rank, its guesses' exponent, and twice its grid's.
_HEAD = struct.Struct("<Bhh")
_PLACES = np.arange(8, dtype=np.uint8)


class _Section(IntEnum):
    LOW_BYTES, HIGH_BYTES, HEADS, SCALES, LEVELS, SYMBOLS, DEPTHS, RAW = range(8)


class _Writer:
    def __init__(self) -> None:
        self.sections = [bytearray() for _ in _Section]

    def add(self, section: _Section, data: bytes | NDArray[np.int8 | np.uint8]) -> None:
        self.sections[section] += data if isinstance(data, bytes) else data.ravel().data


class _Reader:
    def __init__(self, sections: Sequence[Payload]) -> None:
        if len(sections) != len(_Section):
            raise ValueError(f"it has {len(sections)} sections")
        self.rest = [memoryview(each).cast("B") for each in sections]

    def take(self, section: _Section, count: int) -> NDArray[np.uint8]:
        taken = np.frombuffer(self.rest[section], np.uint8, count)
        self.rest[section] = self.rest[section][count:]
        return taken


class Packer:
    """For one chunk. It remembers only how many directions are worth trying."""

    def __init__(self, shapes: Shapes, guesses: bool) -> None:
        self._matrices: list[tuple[slice, tuple[int, int]]] = []
        self._others, end = [slice(0, 0)], 0
        for rows, columns in format.matrices(shapes).tolist():
            start, end = end, end + rows * columns
            if guesses and rows > 1 and rows * columns >= LEAST_GUESSED:
                self._matrices.append((slice(start, end), (rows, columns)))
                self._others.append(slice(end, end))
            else:
                self._others[-1] = slice(self._others[-1].start, end)
        self._count, self._ranks = end, [_FIRST_RANK] * len(self._matrices)

    @np.errstate(all="ignore")
    def pack(self, plain: Payload) -> bytes:
        writer, values = _Writer(), np.frombuffer(plain, np.uint16)
        for place in self._others:
            writer.add(_Section.LOW_BYTES, values[place].astype(np.uint8))
            writer.add(_Section.HIGH_BYTES, (values[place] >> 8).astype(np.uint8))
        for index, (place, sides) in enumerate(self._matrices):
            rank = _write_matrix(writer, values[place].reshape(sides), self._ranks[index])
            self._ranks[index] = rank + rank // 8 + _MORE_RANK
        return payload.compress(0, xxh3_64_digest(plain), list(map(bytes, writer.sections)))

    def unpack(self, data: Payload) -> memoryview:
        """Raises `ValueError` unless they are the values that were packed."""
        _, checksum, sections = payload.expand(data, 8 * self._count)
        reader, values = _Reader(sections), np.zeros(self._count, np.uint16)
        for place in self._others:
            part = values[place]
            np.left_shift(reader.take(_Section.HIGH_BYTES, len(part)), 8, part, dtype=np.uint16)
            part |= reader.take(_Section.LOW_BYTES, len(part))
        for place, sides in self._matrices:
            _read_matrix(reader, values[place].reshape(sides))
        if xxh3_64_digest(plain := values.view(np.uint8).data) != checksum:
            raise ValueError("it does not give the values that were packed")
        return plain


def _write_matrix(writer: _Writer, values: Halves, rank: int) -> int:
    """Returns how many directions it sent."""
    are_live = [values.max(axis=axis) > 0 for axis in (1, 0)]
    if not all(map(np.all, are_live)):
        values = values[are_live[0]].compress(are_live[1], axis=1)
    if not values.size:
        writer.add(_Section.SCALES, np.full(sum(map(len, are_live)), _EMPTY, np.int8))
        return 0
    even = np.left_shift(values, 16, dtype=np.uint32).view(np.float32)
    base, scales = _sizes(np.abs(even), 1)
    for is_live, codes in zip(are_live, scales, strict=True):
        told = np.full(len(is_live), _EMPTY, np.int8)
        told[is_live] = codes
        writer.add(_Section.SCALES, told)
    even *= np.exp2(-base - scales[0].astype(np.float32))[:, None]
    even *= np.exp2(-scales[1].astype(np.float32))
    if not np.vdot(even, even) < 1e15:
        even.fill(0)
    found, unit = factors.fit(even, rank)
    guesses = found.product()
    even *= 2.0**-unit
    even -= guesses.astype(np.float32)
    error, grids = _sizes(np.abs(even, even), 2)
    head = len(found.shifts), base + unit, 2 * (base + unit) + error - _FINER
    writer.add(_Section.HEADS, _HEAD.pack(*head) + found.shifts.tobytes())
    for codes, levels in zip(grids, found[:2], strict=True):
        writer.add(_Section.SCALES, codes)
        _write_levels(writer, levels)
    parts = split(values, guesses, *_exponents(scales, grids, head[1:]))
    for section, part in zip((_Section.SYMBOLS, _Section.DEPTHS, _Section.RAW), parts, strict=True):
        writer.add(section, part)
    return len(found.shifts)


def _read_matrix(reader: _Reader, out: Halves) -> None:
    told = [reader.take(_Section.SCALES, side).view(np.int8) for side in out.shape]
    scales = [codes[codes != _EMPTY] for codes in told]
    if not all(sides := tuple(map(len, scales))):
        return
    rank, *bases = _HEAD.unpack(reader.take(_Section.HEADS, _HEAD.size).data)
    shifts = reader.take(_Section.HEADS, rank)
    grids = [reader.take(_Section.SCALES, side).view(np.int8) for side in sides]
    left, right = (_read_levels(reader, rank, side) for side in sides)
    values = out if sides == out.shape else np.empty(sides, np.uint16)
    symbols = reader.take(_Section.SYMBOLS, values.size).data
    given = Factors(left, right, shifts).product(), *_exponents(scales, grids, bases), symbols
    depths, raw = join(values, *given, reader.rest[_Section.DEPTHS], reader.rest[_Section.RAW])
    reader.take(_Section.DEPTHS, depths)
    reader.take(_Section.RAW, raw)
    if values is not out:
        out[np.outer(told[0] != _EMPTY, told[1] != _EMPTY)] = values.ravel()


def _sizes(sizes: Floats, per_octave: int) -> tuple[int, list[Codes]]:
    """The logarithms of a matrix's usual size, and of its rows' and columns' over that."""
    rows, columns = sizes.shape
    by_row = np.fmin(np.fmax(sizes @ np.full(columns, 1 / columns, np.float32), 1e-37), 1e37)
    logs = per_octave * np.log2(by_row), per_octave * np.log2((1 / rows) / by_row @ sizes)
    base = round(float(logs[0].mean()))
    codes = (np.fmin(np.fmax(np.rint(each), -127), 127) for each in (logs[0] - base, logs[1]))
    return base, [each.astype(np.int8) for each in codes]


def _exponents(scales: list[Codes], grids: list[Codes], bases: ArrayLike) -> tuple[Ints, Ints]:
    """The `rows` and `columns` of `cells`."""
    rows, columns = (np.array(each, np.int32) for each in zip(scales, grids, strict=True))
    rows[1] += 2 * rows[0]
    columns[1] += 2 * columns[0]
    return rows + np.array(bases, np.int32)[:, None], columns


def _write_levels(writer: _Writer, levels: Levels) -> None:
    """Each direction's low bits go raw, so that what is left of all of them is about alike."""
    lengths = np.log2(np.abs(levels).mean(axis=1).clip(1, 256)).astype(np.uint8)
    widest = np.frexp(np.abs(levels).max(axis=1))[1]
    lengths = np.maximum(lengths, widest - 7).astype(np.uint8)
    writer.add(_Section.HEADS, lengths)
    writer.add(_Section.LEVELS, (levels >> lengths[:, None]).astype(np.int8))
    directions, places = np.nonzero(lengths[:, None] > _PLACES)
    bits = levels.astype(np.uint8)[directions] & (1 << _PLACES)[places, None]
    writer.add(_Section.RAW, np.packbits(bits))


def _read_levels(reader: _Reader, rank: int, side: int) -> Levels:
    lengths = reader.take(_Section.HEADS, rank)[:, None]
    high = reader.take(_Section.LEVELS, rank * side).view(np.int8).reshape(rank, side)
    is_raw, bits = lengths > _PLACES, np.zeros((rank, 8, side), np.uint8)
    count = int(is_raw.sum()) * side
    raw = np.unpackbits(reader.take(_Section.RAW, math.ceil(count / 8)), count=count)
    bits[is_raw] = raw.reshape(-1, side)
    low = np.bitwise_or.reduce(bits * (1 << _PLACES)[:, None], axis=1)
    return np.asarray(high.astype(np.int16) << lengths | low)
