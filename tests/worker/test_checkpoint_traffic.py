"""Who uploads a checkpoint, and how it comes back."""

import asyncio
import random
from collections import Counter

import pytest
from xxhash import xxh3_128_hexdigest

from cotune.collective.plan import Plan
from cotune.core.entries import Shard
from cotune.worker.context import Context
from cotune.worker.relay import Relay, source_rank
from cotune.worker.shards import uploaders
from cotune.worker.tasks import Tasks
from tests.worker.test_alone import places

PODS = [0] * 7 + [1] * 3
CONTENTS = [random.Random(size).randbytes(size) for size in (0, 1, 70_000, 5_000_001)]
STORED = {
    Shard(f"shard {len(data)}", len(data), xxh3_128_hexdigest(data)): data for data in CONTENTS
}


@pytest.mark.parametrize(
    ("store_pod", "ranks"), [(None, list(range(10))), (1, [7, 8, 9]), (2, [0, 7])]
)
def test_only_gateways_upload_over_the_spine(store_pod, ranks):
    assert uploaders(Plan(PODS, 1000), store_pod) == ranks


def restore_all(gone=(), corrupt=()):
    """Counts each rank's reads from the store."""
    reads = Counter()

    async def main():
        plan, tasks = Plan(PODS, 1000), Tasks()
        relays = [Relay(Context(place, None, None, tasks, None)) for place in places(PODS)]
        addresses = {rank: relay.listen() for rank, relay in enumerate(relays)}
        for rank, relay in enumerate(relays):

            async def from_store(shard, rank=rank):
                reads[rank] += 1
                return STORED[shard][::-1] if rank in corrupt else STORED[shard]

            relay.start(STORED, addresses.get(source_rank(plan, rank)), from_store)
        for rank in gone:
            relays[rank].close()
        left = [relay for rank, relay in enumerate(relays) if rank not in (*gone, *corrupt)]
        fetched = await asyncio.gather(*(relay.get(shard) for relay in left for shard in STORED))
        for relay in relays:
            relay.close()
        return fetched == list(STORED.values()) * len(left)

    assert asyncio.run(main())
    return reads


def test_the_store_sends_a_checkpoint_once_a_pod():
    assert restore_all() == {0: len(STORED), 7: len(STORED)}


def test_a_worker_whose_source_is_gone_goes_to_the_store():
    assert set(restore_all(gone=[1])) == {0, 3, 4, 7}


def test_a_damaged_copy_from_a_peer_is_passed_over():
    assert set(restore_all(corrupt=[7])) == {0, 7, 8, 9}
