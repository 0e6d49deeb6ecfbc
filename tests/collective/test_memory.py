import asyncio
import tracemalloc
import weakref

import numpy as np
import pytest

from cotune.collective.memory import Pool
from cotune.core.configuration import Stamp
from tests.collective.participants import participants

SIZE = 1 << 20


def test_memory_is_reused_only_once_every_view_of_it_is_gone():
    pool = Pool()
    values = np.frombuffer(pool.take(SIZE), np.float32)[10:]
    start, tail = values.ctypes.data - 40, values.data.cast("B")[100:]
    del values
    other = pool.take(SIZE)
    assert not np.may_share_memory(other, tail)
    del tail
    assert np.frombuffer(pool.take(SIZE), np.uint8).ctypes.data == start


def test_payloads_of_many_sizes_share_a_few_buffers():
    pool, addresses = Pool(), set()
    for size in range(1 << 20, 2 << 20, 9973):
        loan = np.frombuffer(pool.take(size), np.uint8)
        assert len(loan) == size
        addresses.add(loan.ctypes.data)
        del loan
    assert len(addresses) <= 5


@pytest.mark.parametrize("bits", [32.0, 0.25])
def test_a_closed_exchange_gives_its_memory_back_without_the_collector(bits):
    async def generation():
        async with participants([0, 0, 1, 1], ((1000, 1000),) * 2) as members:
            for step in (1, 2):
                await members.round(step, bits)
            members.begin(Stamp(1, 3, 0, 1), bits)
            await asyncio.sleep(0)
        return members

    tracemalloc.start()
    try:
        members = asyncio.run(generation())
        held = tracemalloc.take_snapshot().filter_traces(
            [tracemalloc.Filter(True, each) for each in ("*/codecs/*", "*/collective/memory.py")]
        )
    finally:
        tracemalloc.stop()
    assert sum(trace.size for trace in held.traces) < members[0].gradient.nbytes / 2


def test_a_pool_keeps_the_memory_that_rounds_use_and_lets_go_of_the_rest():
    pool = Pool()
    used, idle = (weakref.ref(pool.take(size).obj.base) for size in (1 << 20, 1 << 21))
    for _ in range(5):
        assert pool.take(1 << 20).obj.base is used()
        pool.end_round()
    assert idle() is None
