"""The rungs from 16 bits to 1 in plain numpy: their definition, and the fallback for `_native`.

At 16 bits each value is rounded to bfloat16, which has the range of fp32. Below that, each block of
256 values gets random signs and a Hadamard transform, which makes it about Gaussian, and is rounded
to evenly spaced levels. The block's scale is the one that makes the decoded values unbiased, as in
EDEN, and not the one with the least error.

A block is 32 rows of 8 lanes. Its payload is `bits` rows of 32-bit words, each word holding the
codes of consecutive rows of one lane, and then the scale in bfloat16.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes
from cotune.core.gradients import Floats

LANES, ROWS = 8, 32
BLOCK = LANES * ROWS
FOLDED = 4 * BLOCK
# Mean magnitude of a Gaussian over the level spacing that rounds it best, by bits.
STEPS_PER_MEAN = {1: 0.5, 2: 0.8013, 3: 1.3616, 4: 2.3803, 8: 25.905}
# Smaller blocks are sent as zero, so that decoding never meets a subnormal number.
SMALLEST_MEAN = 1e-30


def bfloat16() -> Any:
    """Importing it adds a second to every start, and the compiled rungs do without it."""
    import ml_dtypes

    return ml_dtypes.bfloat16


def block_bytes(bits: int) -> int:
    return 4 * bits * LANES + 2


def block_layout(bits: int) -> np.dtype[np.void]:
    return np.dtype([("words", "<u4", (bits, 1, LANES)), ("scale", bfloat16())])


@np.errstate(all="ignore")
def encode(values: Floats, payload: Bytes, bits: int, seed: int, /) -> None:
    if bits == 16:
        payload.view(bfloat16())[:] = np.where(np.isnan(values), np.nan, values)
    else:
        _encode_blocks(values, payload, bits, seed)


@np.errstate(all="ignore")
def decode(payload: Bytes, out: Floats, bits: int, seed: int, sign: int, /) -> None:
    """Replaces `out` if `sign` is 0, and else adds to it or subtracts from it."""
    if bits == 16:
        values = payload.view(bfloat16()).astype(np.float32)
    else:
        values = _decode_blocks(payload, bits, seed)[: len(out)]
    out[:] = out + sign * values if sign else values


@np.errstate(all="ignore")
def fold(values: Floats, out: Floats, seed: int, /) -> None:
    """Adds rows of `FOLDED` values in order: squared into `out[0]`, with signs into `out[1]`."""
    rows = np.pad(values, (0, -len(values) % FOLDED)).reshape(-1, FOLDED)
    out[0] = np.square(rows).sum(axis=0)
    out[1] = (rows * _signs(seed, rows.size // BLOCK).reshape(rows.shape)).sum(axis=0, initial=0)


def _encode_blocks(values: Floats, payload: Bytes, bits: int, seed: int) -> None:
    blocks = payload.view(block_layout(bits))
    padded = np.pad(values, (0, len(blocks) * BLOCK - len(values))).reshape(-1, ROWS, LANES)
    rotated = _hadamard(np.divide(padded * _signs(seed, len(blocks)), BLOCK))
    mean = _add_up(np.abs(rotated)) / BLOCK
    usable = (mean >= SMALLEST_MEAN) & (mean < np.inf)

    top = 2**bits - 1
    steps_per_unit = STEPS_PER_MEAN[bits] / mean
    steps: Floats = np.multiply(rotated, steps_per_unit[:, None, None])
    codes = np.floor(np.clip(steps + 2 ** (bits - 1), 0, top))
    scale = _add_up(steps * steps) / _add_up(steps * (codes - top / 2)) / steps_per_unit

    codes[~usable] = 0
    fields = codes.astype(np.uint32).reshape(len(blocks), bits, ROWS // bits, LANES)
    blocks["words"] = np.bitwise_or.reduce(fields << _shifts(bits), axis=2, keepdims=True)
    blocks["scale"] = np.where(usable, scale, np.where(np.isfinite(mean), 0, np.nan))


def _decode_blocks(payload: Bytes, bits: int, seed: int) -> Floats:
    blocks = payload.view(block_layout(bits))
    top = 2**bits - 1
    codes = (blocks["words"] >> _shifts(bits) & top).astype(np.float32).reshape(-1, ROWS, LANES)
    scale = blocks["scale"].astype(np.float32)[:, None, None]
    return np.ravel(_hadamard(codes - top / 2) * _signs(seed, len(blocks)) * scale)


def _shifts(bits: int) -> NDArray[np.uint32]:
    return np.arange(0, 32, bits, dtype=np.uint32)[:, None]


def _signs(seed: int, blocks: int) -> Floats:
    """A sign for each value, from the bits of a hash (MurmurHash3's finaliser) of its lane."""
    words = np.arange(blocks * LANES, dtype=np.uint32) * 0x9E3779B1 + seed
    words = (words ^ words >> 16) * 0x85EBCA6B
    words = (words ^ words >> 13) * 0xC2B2AE35
    words ^= words >> 16
    negative = (words.reshape(-1, 1, LANES) << _shifts(1)) >> 31
    return np.where(negative, np.float32(-1), np.float32(1))


def _hadamard(blocks: Floats) -> Floats:
    for stage in range(BLOCK.bit_length() - 1):
        pairs = blocks.reshape(-1, 2, 1 << stage)
        blocks = np.stack([pairs[:, 0] + pairs[:, 1], pairs[:, 0] - pairs[:, 1]], axis=1)
    return blocks.reshape(-1, ROWS, LANES)


def _add_up(blocks: Floats) -> Floats:
    """Each block's sum, in an order that is the same on every processor."""
    lanes = blocks[:, 0].copy()
    for row in range(1, ROWS):
        lanes += blocks[:, row]
    for half in (4, 2, 1):
        lanes = lanes[:, :half] + lanes[:, half:]
    return lanes[:, 0]
