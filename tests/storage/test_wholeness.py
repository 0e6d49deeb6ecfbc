import asyncio

import pytest
import torch

from cotune.storage.checkpoints.wholeness import whole_shards
from cotune.torch.checkpoint import snapshots

SHARDS = 40


@pytest.mark.parametrize("missing", [None, "0", "7", "own"])
def test_a_snapshot_is_judged_in_a_few_trips_however_many_shards_it_has(missing):
    state = {"parts": {"model": {str(n): torch.zeros(n + 1) for n in range(SHARDS)}}}
    stored = {str(n): snapshots.pack(state, n, SHARDS) for n in range(SHARDS)}
    stored["own"] = snapshots.bundle(1, {0: b"its part"})
    stored.pop(missing, None)
    trips = 0

    async def read(key, start, stop):
        nonlocal trips
        before = trips
        await asyncio.sleep(0)
        trips = max(trips, before + 1)
        return stored[key][start:stop]

    found = asyncio.run(whole_shards(dict.fromkeys(stored, "hash"), read))
    sizes = {shard.key: shard.size for shard in found or ()}
    assert sizes == ({} if missing else {key: len(data) for key, data in stored.items()})
    assert trips < SHARDS / 2
