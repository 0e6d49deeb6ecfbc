import numpy as np

from cotune.collective.memory import Pool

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
