"""A worker's part of the copy that its job can go back to."""

import asyncio
import errno
import os
import threading
from tempfile import TemporaryFile

import pytest

from cotune.worker.core.round_messages import Held
from cotune.worker.recovery import holdings

LARGE, SMALL = os.urandom(200), os.urandom(50)


@pytest.fixture
def held(monkeypatch):
    monkeypatch.setattr(holdings, "_COPY_IN_MEMORY_BYTES", 100)
    yield (held := holdings.Holdings(stash=None))
    held.drop_copy()


async def copy(held, *shards):
    for index, shard in enumerate(shards):
        await held.add_to_copy(Held((1, 7)), index, shard)


def test_the_loop_runs_while_a_slow_disk_takes_a_copy(held, monkeypatch):
    served = threading.Event()

    def slow_file():
        assert served.wait(10)
        return TemporaryFile()

    async def beside_other_work():
        asyncio.get_running_loop().call_soon(served.set)
        await copy(held, LARGE, SMALL)

    monkeypatch.setattr(holdings, "TemporaryFile", slow_file)
    asyncio.run(beside_other_work())
    assert held.copy.shards == (0, 1)
    assert list(map(held.read_copy, (0, 1, 0))) == [LARGE, SMALL, LARGE]


def test_a_copy_that_does_not_fit_is_dropped(held, monkeypatch, caplog):
    def full_disk():
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(holdings, "TemporaryFile", full_disk)
    asyncio.run(copy(held, SMALL, LARGE))
    assert held.copy is None and "does not fit" in caplog.text
