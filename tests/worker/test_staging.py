"""A snapshot is copied once, into memory that the next one uses again."""

import asyncio
import random

import numpy as np

from cotune.worker.recovery.staging import Staging


def test_each_snapshot_is_a_true_copy_in_the_same_memory():
    async def snapshot(seed):
        sizes = [3], [700_001, 0, 5, 900_000], [2_000_003]
        shards = [[bytearray(random.Random(seed + n).randbytes(n)) for n in its] for its in sizes]
        expected = [*map(b"".join, shards)]
        await staging.begin(2_000_000)
        copies = await staging.copy(*shards)
        for parts in shards:
            parts[0][0] ^= 1
        assert copies == expected
        return copies[1:]

    async def main():
        return [await snapshot(seed) for seed in range(3)]

    staging = Staging()
    # The first is larger than was foreseen.
    _, second, third = asyncio.run(main())
    assert all(map(np.shares_memory, second, third))
