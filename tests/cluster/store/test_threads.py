"""Large records are sealed and opened by other threads, where a machine has the cores."""

import asyncio
import contextlib
import os
import socket
import threading
import time
from unittest import mock

import pytest

from cotune.cluster.store import direct, repair
from cotune.storage.checkpoints import StoreError, hedging
from cotune.storage.checkpoints.hedging import finish
from cotune.storage.checkpoints.nodes import messages, wire
from cotune.transport.sealing import Sealer
from tests.cluster.store.helping import (
    MB,
    files_of,
    flip_a_bit,
    healed,
    store_of,
    synchronous,
    until,
)


@pytest.fixture
def sealers(monkeypatch):
    """The threads that have sealed anything. Heartbeats come between all the records."""
    seal, found = Sealer.seal, set()

    def noting(sealer, pieces):
        found.add(threading.get_ident())
        return seal(sealer, pieces)

    monkeypatch.setattr(wire, "_THREADS", 4)
    monkeypatch.setattr(messages, "HEARTBEAT_S", 0.001)
    monkeypatch.setattr(Sealer, "seal", noting)
    return found


@pytest.fixture
def shortcuts(monkeypatch, sealers):
    """What disks' threads have moved themselves, by the method."""
    moved = {"offer": [], "take": []}

    def counting(method):
        def counted(wire, data):
            moved[method.__name__].append(count := method(wire, data))
            return count

        return counted

    for name in moved:
        monkeypatch.setattr(wire.Wire, name, counting(getattr(wire.Wire, name)))
    monkeypatch.setattr(wire, "_THREAD_WAIT_S", 1)
    monkeypatch.setattr(direct, "_RUN_S", 60)
    monkeypatch.setattr(repair, "YOUNG_S", 3600)
    monkeypatch.setattr(hedging, "REVIEW_S", 3600)
    return moved


@pytest.mark.parametrize("wait_s", [0, 1])
@synchronous
async def test_bytes_arrive_whole_whoever_finishes_a_record(tmp_path, monkeypatch, sealers, wait_s):
    monkeypatch.setattr(wire, "_THREAD_WAIT_S", wait_s)
    async with healed(tmp_path) as (cluster, _):
        store, blobs = (
            store_of(cluster, patience=0),
            [os.urandom(n * 5 * MB + n) for n in (1, 2, 3)],
        )
        shards = await asyncio.gather(*(store.put(1, 1, each) for each in blobs))
        assert await asyncio.gather(*map(store.get, shards)) == blobs
    assert sealers - {threading.get_ident()}


@synchronous
async def test_a_cancelled_download_writes_no_more(tmp_path, sealers):
    async with healed(tmp_path) as (cluster, _):
        store, data = store_of(cluster), b"\1" * (32 * MB)
        shard, room = await store.put(1, 1, data), bytearray(len(data))
        download = asyncio.create_task(store.get_into(shard, memoryview(room)))
        while not room[0]:
            await asyncio.sleep(0)
        await finish(download)
        room[:] = bytes(len(room))
        assert download.cancelled() and await store.get(shard) == data
        assert room.count(0) == len(room)


@synchronous
async def test_a_frame_that_a_thread_has_begun_to_take_is_received_whole(monkeypatch):
    monkeypatch.setattr(wire, "_THREADS", 4)
    key, data, room = os.urandom(32), os.urandom(MB), memoryview(bytearray(MB))
    sealed = bytes(Sealer(key).seal([wire._HEADER.pack(True, MB), data]))
    with socket.create_server(("127.0.0.1", 0)) as server:
        for cut in 10, 1000:  # In its header, and in its data.
            with socket.create_connection(server.getsockname()) as sender:
                session = mock.Mock(socket=server.accept()[0], sending_key=key, receiving_key=key)
                with contextlib.closing(wire.Wire(session)) as reader:
                    room[:] = bytes(MB)
                    sender.sendall(sealed[:cut])
                    assert await direct.on_disk(reader.take, room) == 0
                    rest = asyncio.to_thread(sender.sendall, sealed[cut:])
                    assert await asyncio.gather(reader.receive(None, room), rest) == [MB, None]
                    assert room == data


@synchronous
async def test_a_disks_thread_sends_only_what_is_paid_for(tmp_path, shortcuts):
    class Grant:
        quantum, floor, spent = 3 * MB, 0.0, 0

        async def spend(self, size):
            if self.spent + size > 10 * MB:
                await is_raised.wait()
            self.spent += size

    async with healed(tmp_path) as (cluster, _):
        shard, is_raised = await store_of(cluster).put(1, 1, b"\1" * (32 * MB)), asyncio.Event()
        store, room = store_of(cluster, pacer=Grant(), pod=0), bytearray(shard.size)
        download = asyncio.create_task(store.get_into(shard, memoryview(room)))
        await until(lambda: room[9 * MB - 1])
        await asyncio.sleep(0.3)
        assert room.count(1) == 9 * MB
        is_raised.set()
        await download
        assert room.count(1) == shard.size and sum(shortcuts["offer"])


@synchronous
async def test_a_disks_thread_keeps_back_the_end_of_a_corrupt_copy(tmp_path, shortcuts):
    async with healed(tmp_path) as (cluster, nodes):
        shard = await (store := store_of(cluster, patience=0)).put(1, 1, b"\1" * (12 * MB))
        for path in files_of(cluster, shard).values():
            flip_a_bit(path)
        with pytest.raises(StoreError, match="corrupt"):
            await store.get_into(shard, memoryview(room := bytearray(shard.size)))
        assert sum(shortcuts["offer"]) and not room[-1]
        assert sum(len(node._disk.damaged) for node in nodes.values()) == 2


@synchronous
async def test_a_caller_that_hangs_up_costs_no_copy(tmp_path, shortcuts):
    async with healed(tmp_path) as (cluster, nodes):
        shard = await (store := store_of(cluster)).put(1, 1, b"\1" * (64 * MB))
        download = asyncio.create_task(store.get(shard))
        while not sum(shortcuts["offer"]):
            await asyncio.sleep(0)
        await finish(download)
        await until(lambda: not direct._sharers)
        assert download.cancelled() and sum(len(it._disk.held) for it in nodes.values()) == 2


@synchronous
async def test_a_disks_thread_stops_taking_what_has_been_deleted(tmp_path, monkeypatch, shortcuts):
    def deleting(*arguments):
        for node in nodes.values():
            node._disk.deleted |= dict.fromkeys(node._disk.arriving, int(time.time()))
        return write(*arguments)

    write = os.pwrite
    async with healed(tmp_path) as (cluster, nodes):
        monkeypatch.setattr(os, "pwrite", deleting)
        with pytest.raises(StoreError, match="deleted meanwhile"):
            await store_of(cluster, patience=0).put(1, 1, bytes(32 * MB))
    assert 0 < sum(shortcuts["take"]) <= len(nodes) * wire.FRAME_BYTES
