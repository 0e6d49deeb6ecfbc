"""Where each value of a model lies among the blocks, and each block among the shards.

Tensors lie end to end, except that a large one shares no block with another. So its rows straddle
few, and factors can take its blocks' place. Runs of blocks are dealt to the shards in turn, which
makes each shard a fair sample of the model.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.core.gradients import Floats

BLOCK, RUN = 128, 64
LARGE_TENSOR = 8 * BLOCK
SHARD_VALUES, MOST_SHARDS = 2**21, 16


def shard_count(values: int) -> int:
    return max(1, min(MOST_SHARDS, -(-values // SHARD_VALUES)))


class Shard(NamedTuple):
    # For each tensor: its start and stop among the blocks' values, its start in a flat gradient,
    # and the addresses of its own and agreed values.
    table: NDArray[np.int64]
    number: int
    shards: int
    blocks: int
    # These keep the addresses alive.
    own: Sequence[Floats]
    agreed: Sequence[Floats]


def lay_out(own: Sequence[Floats], agreed: Sequence[Floats]) -> list[Shard]:
    rows, start, stop, values = [], 0, 0, 0
    for mine, ours in zip(own, agreed, strict=True):
        if not (is_flat(mine, mine.size) and is_flat(ours, mine.size)):
            raise ValueError("own and agreed weights must be flat fp32 arrays of the same sizes")
        if not (mine.flags.writeable and ours.flags.writeable):
            raise ValueError("own and agreed weights must be writeable")
        start = stop + (-stop % BLOCK if max(mine.size, stop - start) >= LARGE_TENSOR else 0)
        stop = start + mine.size
        rows.append((start, stop, values, mine.ctypes.data, ours.ctypes.data))
        values += mine.size
    table, shards = np.array(rows, np.int64).reshape(-1, 5), shard_count(values)
    turns, rest = divmod(-(-stop // BLOCK), shards * RUN)
    sizes = [turns * RUN + min(max(rest - number * RUN, 0), RUN) for number in range(shards)]
    arrays = tuple(own), tuple(agreed)
    return [Shard(table, number, shards, size, *arrays) for number, size in enumerate(sizes)]


def is_flat(array: Floats, size: int) -> bool:
    return array.dtype == np.float32 and array.shape == (size,) and array.flags.c_contiguous
