"""Tells each bfloat16 by its distance from a guess. _cells.c gives the same bytes, faster.

A value has a grid whose step is a power of two, and no finer than the guess's last bit. Its symbol
counts the cells from the guess's to its own. Its other bits are as good as random, and go raw. In
the two cells beside zero it also has a depth, which counts the octaves that it lies below the step.

`rows` and `columns` hold two numbers for each: the exponent that scales its guesses, and its part
of twice the step's exponent.
"""

import numpy as np
from numpy.typing import NDArray

Halves = NDArray[np.uint16]
Ints = NDArray[np.int32]
Guesses = NDArray[np.float64]

ZERO, ESCAPE, MIDDLE, NEGATIVE_ZERO = 0, 1, 128, 255
FARTHEST = 126
# A value is its eight-bit mantissa, times two to its exponent's field less this.
BIAS = 134
_PLACES = np.arange(16, dtype=np.uint8)


def split(
    values: Halves, guesses: Guesses, rows: Ints, columns: Ints, /
) -> tuple[bytes, bytes, bytes]:
    """A matrix's symbols, depths and raw bits."""
    step, guessed = _grid(guesses, rows, columns)
    words = values.ravel().astype(np.int32)
    field, mantissa = words >> 7 & 255, words & 127 | 128
    shift = step + BIAS - field
    distance = (2 * mantissa >> (shift + 1).clip(0, 9) ^ -(words >> 15)) - guessed
    fits = (field % 255 > 0) & (shift >= -1) & (shift < 264) & (abs(distance) <= FARTHEST)
    cases = [words == 0, words == 1 << 15, fits]
    symbols = np.select(cases, [ZERO, NEGATIVE_ZERO, distance + MIDDLE], ESCAPE)
    lengths = np.select(cases, [0, 0, shift.clip(0, 7)], 16)
    bits = np.unpackbits(values.ravel().view(np.uint8), bitorder="little").reshape(-1, 16)
    raw = np.packbits(bits[_lowest(lengths)], bitorder="little")
    depths = shift[fits & (shift >= 8)] - 8
    return symbols.astype(np.uint8).tobytes(), depths.astype(np.uint8).tobytes(), raw.tobytes()


def join(
    out: Halves,
    guesses: Guesses,
    rows: Ints,
    columns: Ints,
    symbols: memoryview,
    depths: memoryview,
    raw: memoryview,
    /,
) -> tuple[int, int]:
    """Returns the bytes that it used of `depths` and of `raw`."""
    step, guessed = _grid(guesses, rows, columns)
    told = np.frombuffer(symbols, np.uint8).reshape(step.shape)
    fits, cell = (told > ESCAPE) & (told < NEGATIVE_ZERO), guessed + told - MIDDLE
    size = np.maximum(cell, ~cell)
    shift, is_deep = 8 - np.frexp(size)[1], fits & (size == 0)
    lengths = np.where(fits, shift.clip(0, 7), 16 * (told == ESCAPE))
    deep, count = int(is_deep.sum()), int(lengths.sum())
    if deep > len(depths) or count > 8 * len(raw):
        raise ValueError("it ends too soon")
    bits = np.zeros((len(told), 16), np.uint8)
    bits[_lowest(lengths)] = np.unpackbits(np.frombuffer(raw, np.uint8), None, count, "little")
    low = np.packbits(bits, bitorder="little").view(np.uint16)
    mantissa = (size << shift + 1 >> 1 | low) & 127
    shift[is_deep] += np.frombuffer(depths, np.uint8)[:deep]
    words = (cell < 0) << 15 | (step + BIAS - shift & 255) << 7 | mantissa
    out[:] = np.where(fits, words, low | (told == NEGATIVE_ZERO) << 15).reshape(out.shape)
    return deep, -(-count // 8)


def _grid(guesses: Guesses, rows: Ints, columns: Ints) -> tuple[Ints, Ints]:
    """For each value, its step's exponent and its guess's cell. Cells below zero count from -1."""
    scale, twice = (np.add.outer(rows[at], columns[at]).ravel() for at in range(2))
    fraction, exponent = np.frexp(guesses.ravel())
    last_bit = np.where(fraction != 0, exponent - 8, -1030) + scale
    step = np.maximum(twice >> 1, last_bit)
    size = (256 * abs(fraction)).astype(np.int32) >> np.minimum(step - last_bit, 8)
    return step, np.where(fraction < 0, ~size, size)


def _lowest(lengths: Ints) -> NDArray[np.bool_]:
    return lengths.astype(np.uint8)[:, None] > _PLACES
