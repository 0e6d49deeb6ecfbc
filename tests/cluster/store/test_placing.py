"""Where copies go, what crosses the spine, and what happens at a slow or full node."""

import asyncio
import errno
import os
from collections import Counter
from pathlib import Path

import msgspec
import pytest

from cotune.cluster import create_cluster, status
from cotune.cluster.calls import NodeReport
from cotune.cluster.store import direct, repair, transfers
from cotune.cluster.store.caps import Route
from cotune.cluster.store.disk import Disk
from cotune.core.entries import Manifest
from cotune.storage.checkpoints import NeedsGrant, Store, StoreError, StoreFull, hedging
from cotune.storage.checkpoints.nodes import messages
from cotune.storage.checkpoints.nodes.wire import Wire
from rigs.cluster import Rig
from tests.cluster.store.helping import (
    MB,
    files_of,
    flip_a_bit,
    healed,
    in_process,
    store_of,
    synchronous,
    until,
)

TWO_PODS = (0, 0, 1, 1)


class Counting:
    quantum, floor, spent = 64 << 10, 0.0, 0

    async def spend(self, size):
        self.spent += size


@pytest.fixture
def crossed(monkeypatch):
    """The bytes that have left under a store node's pacer, each yielding to tenants."""
    write, counted = Wire.write, Counting()

    async def counting(wire, data, pacer=None):
        if isinstance(pacer, Route):
            assert wire._throttle
            counted.spent += len(data)
        await write(wire, data, pacer)

    monkeypatch.setattr(Wire, "write", counting)
    return counted


def pods_of(cluster, shard):
    return Counter(cluster.file.stores[number].pod for number in files_of(cluster, shard))


@synchronous
async def test_an_upload_stays_in_its_pod_and_the_store_takes_it_over_the_spine_once(
    tmp_path, crossed
):
    async with healed(tmp_path, pods=TWO_PODS) as (cluster, _):
        grant, data = Counting(), os.urandom(3 * MB)
        shard = await store_of(cluster, pacer=grant, pod=0).put(1, 1, data)
        assert pods_of(cluster, shard).keys() == {0, 1}
        await until(lambda: pods_of(cluster, shard).total() == 3)
        for pod in (0, 1):
            assert await store_of(cluster, pacer=grant, pod=pod).get(shard) == data
        assert (grant.spent, crossed.spent) == (0, len(data))


@pytest.mark.parametrize("lag_s", [0, 1])
@synchronous
async def test_nothing_crosses_if_each_pod_brings_its_own_copy(tmp_path, crossed, lag_s):
    async with healed(tmp_path, pods=TWO_PODS) as (cluster, _):
        data = os.urandom(3 * MB)
        saving = asyncio.create_task(store_of(cluster, pod=0).put(1, 1, data, preseed_pod=1))
        await asyncio.sleep(lag_s)
        await store_of(cluster, pod=1).preseed(1, 1, data, False)
        shard = await saving
        assert pods_of(cluster, shard).keys() == {0, 1} and not crossed.spent
        assert all(path.read_bytes() == data for path in files_of(cluster, shard).values())


def test_a_preseed_has_the_names_on_the_wire_that_nodes_of_0_5_1_know():
    described, priority = messages.Object("job", "key", "", 0, ""), min(messages.Priority)
    put = msgspec.to_builtins(messages.Put(0, described, priority, is_preseed=True))
    copy = msgspec.to_builtins(messages.Copy(0, described, priority, 1, has_preseed=True))
    assert (put["is_mirror"], put["has_mirror"], copy["has_mirror"]) == (True, False, True)


@synchronous
async def test_a_preseed_that_differs_is_no_copy(tmp_path, crossed, monkeypatch):
    monkeypatch.setattr(transfers, "PRESEED_PATIENCE_S", 0.2)
    async with healed(tmp_path, pods=TWO_PODS) as (cluster, _):
        await store_of(cluster, pod=1).preseed(1, 1, b"another", False)
        shard = await store_of(cluster, pod=0).put(1, 1, b"weights", preseed_pod=1)
        assert crossed.spent == shard.size
        assert (await store_of(cluster).contents()).keys == (shard.key,)


@synchronous
async def test_a_preseed_whose_worker_is_paused_is_not_waited_for(tmp_path, monkeypatch):
    async def paused(*_):
        monkeypatch.setattr(Wire, "write", write)
        await asyncio.sleep(3600)

    write = Wire.write
    monkeypatch.setattr(transfers, "PRESEED_PATIENCE_S", 0.2)
    async with healed(tmp_path, pods=TWO_PODS) as (cluster, _):
        monkeypatch.setattr(Wire, "write", paused)
        preseeding = asyncio.create_task(store_of(cluster, pod=1).preseed(1, 1, b"weights", False))
        await until(lambda: Wire.write is write)
        await store_of(cluster, pod=0).put(1, 1, b"weights", preseed_pod=1)
        assert not preseeding.done()


@synchronous
async def test_a_pod_with_no_store_pays_for_one_copy_up_and_one_down(tmp_path):
    async with healed(tmp_path, pods=(0, 0, 0)) as (cluster, _):
        store = store_of(cluster, pacer=(grant := Counting()), pod=1)
        shard = await store.put(1, 1, data := os.urandom(3 * MB))
        assert len(data) < grant.spent < 1.05 * len(data)
        assert await store.get(shard) == data
        assert 2 * len(data) < grant.spent < 2.1 * len(data)


@pytest.mark.parametrize(
    ("layout", "quantum", "paid"),
    [({}, 16 * MB, 0), ({}, 8 * MB, 1), ({"pods": (0, 0, 0)}, 16 * MB, 1)],
)
@synchronous
async def test_only_an_ample_grant_is_passed_over_and_only_on_one_machine(
    tmp_path, layout, quantum, paid
):
    async with healed(tmp_path, **layout) as (cluster, _):
        (grant := Counting()).quantum = quantum
        shard = await store_of(cluster, pacer=grant, pod=1).put(1, 1, os.urandom(MB))
        assert grant.spent // MB == paid and len(files_of(cluster, shard)) > 1


@synchronous
async def test_a_node_sends_only_what_is_paid_for_and_little_is_paid_ahead(tmp_path, monkeypatch):
    async def watched(wire, data, pacer=None):
        await asyncio.sleep(0.005)
        sent.append(len(data))
        ahead.append(grant.spent - sum(sent))
        await write(wire, data, pacer)

    monkeypatch.setattr(repair, "YOUNG_S", 3600)
    async with healed(tmp_path, pods=(0, 0, 0)) as (cluster, _):
        shard = await store_of(cluster).put(1, 1, data := os.urandom(MB))
        write, sent, ahead, grant = Wire.write, [], [], Counting()
        monkeypatch.setattr(Wire, "write", watched)
        store = store_of(cluster, pacer=grant, pod=1)
        assert await asyncio.gather(*(store.get(shard) for _ in range(3))) == [data] * 3
    assert min(ahead) > 0 and max(ahead) < 3 * grant.quantum


@synchronous
async def test_one_pod_acknowledges_nothing_but_reads_and_lists_all(tmp_path):
    cluster = Rig(tmp_path, "store", pods=TWO_PODS).cluster
    async with in_process(cluster, [0, 1]) as nodes:
        async with in_process(cluster, [2, 3]):
            await until(lambda: all(node._describe().healed for node in nodes.values()))
            shards = [await store_of(cluster, pod=1).put(1, n, b"weights") for n in range(8)]
        store = store_of(cluster, pod=0)
        assert set((await store.contents()).keys) == {each.key for each in shards}
        assert {await store.get(each) for each in shards} == {b"weights"}
        with pytest.raises(StoreError, match="store:2, store:3"):
            await store_of(cluster, pod=0, patience=0).put(2, 1, b"more")
        with pytest.raises(NeedsGrant):
            await store_of(cluster, pod=1, stays_in_pod=True).put(2, 1, b"more")


@synchronous
async def test_a_signal_is_left_on_two_machines_of_its_pod_which_see_to_the_rest(tmp_path):
    cluster = Rig(tmp_path, "store", pods=TWO_PODS).cluster
    store = store_of(cluster, pod=0, stays_in_pod=True)
    async with in_process(cluster, [0, 1]) as nodes:
        async with in_process(cluster, [2, 3]):
            await until(lambda: all(node._describe().healed for node in nodes.values()))
            quick = await store.put(1, 1, b"quick", crossing=(crossing := set()))
            assert not crossing and pods_of(cluster, quick).keys() == {0, 1}
        shard = await store.put(1, 2, os.urandom(MB), crossing=crossing)
        assert crossing == {shard} and pods_of(cluster, shard) == {0: 2}
        manifest = Manifest(1, 2, (shard,))
        assert await store.standing(manifest) == (True, False)
        async with in_process(cluster, [2, 3]):
            async with asyncio.timeout(120):
                while await store.standing(manifest) != (True, True):
                    await asyncio.sleep(0.1)
            assert pods_of(cluster, shard).keys() == {0, 1}
            for path in files_of(cluster, shard).values():
                flip_a_bit(path)
            with pytest.raises(StoreError):
                await store_of(cluster, pod=0, patience=0).get(shard)
            assert await store.standing(manifest) == (False, False)


@synchronous
async def test_the_only_node_outside_a_pod_may_be_lost(tmp_path):
    async with healed(tmp_path, pods=(0, 0, 1)) as (cluster, _):
        store = store_of(cluster, pod=0)
        assert pods_of(cluster, await store.put(1, 1, b"weights")).keys() == {0, 1}
    async with in_process(cluster, [0, 1]):
        shard = await store.put(1, 2, b"weights")
        assert pods_of(cluster, shard) == {0: 2}
    async with in_process(cluster):
        await until(lambda: pods_of(cluster, shard).keys() == {0, 1})


@pytest.mark.parametrize("layout", [{}, {"pods": (0, 0, 0)}, {"pods": TWO_PODS}])
@pytest.mark.parametrize("slow", ["write", "read"])
@synchronous
async def test_a_node_that_answers_but_crawls_is_left(tmp_path, monkeypatch, layout, slow):
    write, read = direct.write, direct.read

    async def slow_write(path, *rest):
        await asyncio.sleep(3600 * ("store-0" in str(path)))
        await write(path, *rest)

    async def slow_read(path, *rest):
        async for piece in read(path, *rest):
            await asyncio.sleep(3600 * ("store-0" in str(path)))
            yield piece

    monkeypatch.setattr(hedging, "REVIEW_S", 0.5)
    monkeypatch.setattr(direct, slow, {"write": slow_write, "read": slow_read}[slow])
    async with healed(tmp_path, **layout) as (cluster, _):
        store, blobs = store_of(cluster, pod=0), [bytes([n]) * MB for n in range(4)]
        shards = await asyncio.gather(*(store.put(1, 1, blob) for blob in blobs))
        assert await asyncio.gather(*map(store.get, shards)) == blobs


@pytest.fixture
def spare(monkeypatch):
    """By node, what it has room for."""
    room = {}
    of_disk = property(lambda disk: room.get(int(disk.root.parent.name[-1]), 10**12))
    monkeypatch.setattr(Disk, "spare_bytes", of_disk)
    return room


@synchronous
async def test_with_two_full_nodes_nothing_is_saved_but_records_and_deletions(tmp_path, spare):
    async with healed(tmp_path) as (cluster, nodes):
        store, spare[0] = store_of(cluster), 0
        shard = await store.put(1, 1, bytes(MB))
        assert files_of(cluster, shard).keys() == {1, 2}
        spare[1] = MB - 1
        with pytest.raises(StoreFull, match="disk is full"):
            await store.put(1, 2, bytes(MB))
        assert [it._describe().state for it in nodes.values()] == ["failing", "failing", "serving"]
        spare[1] = 0
        await Store(cluster.store_access("job")).put_record((1, 1), b"record")
        await store.empty()
        assert not files_of(cluster, shard)


@synchronous
async def test_a_third_copy_gives_way_where_room_is_short(tmp_path, spare, monkeypatch):
    monkeypatch.setattr(repair, "YOUNG_S", 0.1)
    async with healed(tmp_path) as (cluster, _):
        shards = [await store_of(cluster).put(1, step, b"weights") for step in range(20)]
        await until(lambda: {len(files_of(cluster, each)) for each in shards} == {3})
        spare |= {0: 0, 1: 0, 2: 0}
        await until(lambda: 3 not in {len(files_of(cluster, each)) for each in shards})
        await asyncio.sleep(1)
        assert {len(files_of(cluster, each)) for each in shards} == {2}


@pytest.mark.parametrize("call", ["pwrite", "fsync"])
@synchronous
async def test_a_disk_that_fails_late_acknowledges_nothing(tmp_path, monkeypatch, call):
    def failing(file, *rest):
        if "store-2" not in (path := os.readlink(f"/proc/self/fd/{file}")) and "incoming" in path:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real(file, *rest)

    async with healed(tmp_path) as (cluster, _):
        real = getattr(os, call)
        monkeypatch.setattr(os, call, failing)
        with pytest.raises(StoreFull):
            await store_of(cluster).put(1, 1, bytes(9 * MB))
        assert not list(cluster.data.glob("store-[01]/disk/data/job-*/*"))


@synchronous
async def test_a_file_and_each_name_that_leads_to_it_are_synced_before_the_answer(
    tmp_path, monkeypatch
):
    def noting(file):
        path = Path(os.readlink(f"/proc/self/fd/{file}"))
        names = set(path.iterdir()) if path.is_dir() else {os.fstat(file).st_ino}
        fsync(file)
        synced.update(names)

    fsync, synced = os.fsync, set()
    monkeypatch.setattr(os, "fsync", noting)
    async with healed(tmp_path) as (cluster, _):
        shard = await store_of(cluster).put(1, 1, bytes(MB))
        for path in files_of(cluster, shard).values():
            assert {path.stat().st_ino, path, *path.parents[:4]} <= synced


def test_status_names_a_cut_between_two_nodes_that_both_serve(tmp_path):
    cluster = create_cluster(tmp_path)
    first, second, third = cluster.nodes_of("store")
    reports = {
        first: NodeReport(state="serving", out_of_touch=(2,)),
        second: NodeReport(state="serving"),
        third: NodeReport(state="serving", out_of_touch=(0,)),
    }
    details = [status._summarise(cluster, node, reports).detail for node in reports]
    assert details == ["is out of touch with store:2", "", "is out of touch with store:0"]
