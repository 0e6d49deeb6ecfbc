"""A gradient's norm and sketch in plain numpy: their definition, and the fallback for `_fold`."""

import numpy as np

from cotune.core.gradients import Floats, Values

LANES, ROWS = 8, 32
BLOCK = LANES * ROWS
FOLDED = 4 * BLOCK


@np.errstate(all="ignore")
def fold(values: Values, out: Floats, seed: int, /) -> None:
    """Adds rows of `FOLDED` values in order: squared into `out[0]`, with signs into `out[1]`."""
    if values.itemsize == 2:  # bfloat16
        values = (values.astype(np.uint32) << np.uint32(16)).view(np.float32)
    rows = np.pad(values, (0, -len(values) % FOLDED)).reshape(-1, FOLDED)
    out[0] = np.square(rows).sum(axis=0)
    out[1] = (rows * _signs(seed, rows.size // BLOCK).reshape(rows.shape)).sum(axis=0, initial=0)


def _signs(seed: int, blocks: int) -> Floats:
    """A sign for each value, from the bits of a hash (MurmurHash3's finaliser) of its lane."""
    words = np.arange(blocks * LANES, dtype=np.uint32) * 0x9E3779B1 + seed
    words = (words ^ words >> 16) * 0x85EBCA6B
    words = (words ^ words >> 13) * 0xC2B2AE35
    words ^= words >> 16
    negative = (words.reshape(-1, 1, LANES) << np.arange(ROWS, dtype=np.uint32)[:, None]) >> 31
    return np.where(negative, np.float32(-1), np.float32(1))
