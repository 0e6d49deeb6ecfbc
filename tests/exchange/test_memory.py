import numpy as np

from cotune.exchange.memory import Pool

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
