"""What store nodes do with nobody asking, and whatever their clocks say."""

import asyncio
import os
import time

import pytest

from cotune.cluster.store import direct, repair
from tests.cluster.store.helping import files_of, flip_a_bit, healed, store_of, synchronous, until


@pytest.mark.parametrize("harm", [flip_a_bit, lambda path: os.truncate(path, 7)])
@synchronous
async def test_a_bad_copy_is_replaced_before_anybody_reads_it(tmp_path, monkeypatch, harm):
    monkeypatch.setattr(repair, "SCRUB_PAUSE_S", 0.1)
    async with healed(tmp_path) as (cluster, _):
        shard = await store_of(cluster).put(1, 1, data := os.urandom(50_000))
        await until(lambda: len(files_of(cluster, shard)) == 3)
        harm(path := files_of(cluster, shard)[0])
        await until(lambda: path.exists() and path.read_bytes() == data)


@pytest.mark.parametrize("days", [-3, 3])
@synchronous
async def test_a_clock_that_jumps_deletes_nothing_that_was_written_again(
    tmp_path, monkeypatch, days
):
    async with healed(tmp_path) as (cluster, _):
        store, real = store_of(cluster), time.time
        gone, again = [await store.put(1, step, b"weights") for step in (1, 2)]
        await store.empty()
        monkeypatch.setattr(time, "time", lambda: real() + days * 86_400)
        assert await store.put(1, 2, b"weights") == again
        await until(lambda: len(files_of(cluster, again)) == 3 and not files_of(cluster, gone))
        assert (await store.contents()).keys == (again.key,)
        assert await store.get(again) == b"weights"


@synchronous
async def test_a_copy_of_what_has_been_deleted_is_not_sent_to_its_end(tmp_path, monkeypatch):
    write, size, received, going_on = direct.write, 8 << 20, [], asyncio.Event()

    async def held_write(path, described, source, turn, _):
        async def counted(room):
            received.append(count := await source(room))
            await going_on.wait()
            return count

        is_third = sum(described.id in node._disk.held for node in nodes.values()) == 2
        await write(path, described, counted if is_third else source, turn)

    monkeypatch.setattr(direct, "write", held_write)
    async with healed(tmp_path) as (cluster, nodes):
        await (store := store_of(cluster)).put(1, 1, os.urandom(size))
        await until(lambda: received)
        await store.empty()
        await until(lambda: all(node._disk.deleted for node in nodes.values()))
        going_on.set()
        await asyncio.sleep(1)
        assert sum(received) < size
