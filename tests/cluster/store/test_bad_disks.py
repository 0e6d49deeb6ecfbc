"""A full, dead or hung disk costs no more than a killed node, and its node says so."""

import asyncio
import errno
import os
import threading

import pytest

from cotune.cluster import create_cluster
from cotune.cluster.store import health, turns
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.node import StoreNode
from cotune.cluster.store.turns import Turns
from cotune.core.entries import Manifest
from cotune.storage.checkpoints import StoreError
from cotune.storage.checkpoints.failures import Failure
from cotune.storage.checkpoints.nodes.messages import Priority
from cotune.transport.revocations import Revocations
from tests.cluster.store.helping import MB, files_of, healed, store_of, synchronous, until


@pytest.fixture
def afflict(monkeypatch):
    def afflict(place, calls, harm):
        """Runs `harm` before each of these calls on a file there."""
        for name in calls:

            def call(file, *rest, real=getattr(os, name)):  # noqa: B008
                if place in os.readlink(f"/proc/self/fd/{file}"):
                    harm()
                return real(file, *rest)

            monkeypatch.setattr(os, name, call)

    return afflict


def failing(*numbers):
    """It raises for as long as its `numbers` has one."""

    def harm():
        for number in harm.numbers:
            raise OSError(number, os.strerror(number))

    harm.numbers = numbers
    return harm


@synchronous
async def test_a_lone_node_with_room_for_less_than_a_shard_is_done_without(tmp_path, monkeypatch):
    room = property(lambda disk: 9 * MB if "/store-2/" in str(disk.root) else 10**12)
    monkeypatch.setattr(Disk, "spare_bytes", room)
    async with healed(tmp_path, pods=(0, 0, 1)) as (cluster, nodes):
        store = store_of(cluster, pod=0, patience=0)
        assert 2 in files_of(cluster, await store.put(1, 1, bytes(MB)))
        shard = await store.put(1, 2, bytes(10 * MB))
        assert files_of(cluster, shard).keys() == {0, 1}
        assert await store.standing(Manifest(1, 2, (shard,))) == (True, True)
        assert "disk is full" in nodes[2]._describe().detail
        assert not nodes[2]._peers.directory.safe_pair(cluster.store_members[:2])


@pytest.mark.parametrize("pods", [(0, 0, 1), (0, 0, 1, 1)])
@synchronous
async def test_a_dead_disk_is_named_and_its_copies_are_made_again(tmp_path, afflict, pods):
    async with healed(tmp_path, pods=pods) as (cluster, nodes):
        store = store_of(cluster, pod=0, patience=0)
        shards = [await store.put(1, step, b"weights") for step in range(8)]
        afflict("/store-2/", ["pwrite", "fsync"], harm := failing(errno.EROFS))
        shards += [await store.put(2, step, b"weights") for step in range(8)]
        await until(lambda: 2 in nodes[0]._peers.directory.covered)
        report = nodes[2]._describe()
        assert report.state == "failing" and "Read-only" in report.detail
        assert report.spare_bytes is None
        for shard in shards:
            others = files_of(cluster, shard).keys() - {2}
            assert len(others) > 1 and (3 in others or 3 not in nodes)
        harm.numbers = ()
        await until(lambda: 2 in nodes[0]._peers.in_touch)


def test_a_disk_that_cannot_say_its_room_does_not_report_none_left(tmp_path, monkeypatch):
    node = StoreNode(create_cluster(tmp_path), 0, Revocations())
    monkeypatch.setattr(os, "statvfs", lambda _: failing(errno.EIO)())
    assert node._describe().spare_bytes is None


@synchronous
async def test_a_hung_disk_is_named_and_keeps_no_caller_waiting(tmp_path, afflict, monkeypatch):
    async with healed(tmp_path, pods=(0, 0, 1)) as (cluster, nodes):
        shard = await store_of(cluster, pod=0).put(1, 1, data := os.urandom(MB))
        afflict("/store-2/", ["pwrite"], (thawed := threading.Event()).wait)
        try:
            near = store_of(cluster, pod=1)
            preseeds = asyncio.gather(
                *(store_of(cluster, pod=1).preseed(1, n, data, False) for n in range(2, 10))
            )
            await until(lambda: nodes[2]._transfers.turns.queued)
            async with asyncio.timeout(120):
                monkeypatch.setattr(health, "_HUNG_AFTER", 10**6)
                assert await near.get(shard) == data
                monkeypatch.setattr(health, "_HUNG_AFTER", 1)
                await preseeds
                saved = await near.put(2, 1, data)
            assert files_of(cluster, saved).keys() == {0, 1}
            assert "its disk hangs" in nodes[2]._describe().detail
        finally:
            thawed.set()


@synchronous
async def test_a_queue_that_stands_still_is_no_excuse(monkeypatch):
    monkeypatch.setattr(turns, "SLOTS", 1)
    place, queue = (Priority.UPLOAD, "job", MB), Turns()
    with queue.enter(*place) as first, queue.enter(*place) as second:
        await first.take()
        waiting = asyncio.create_task(second.take())
        await asyncio.sleep(0)
        for patience_s in 3600, 0:
            monkeypatch.setattr(turns, "_STALLED_S", patience_s, raising=False)
            assert second.is_queued == bool(patience_s)
        waiting.cancel()


@synchronous
async def test_a_file_system_may_lack_fallocate_and_report_damage_its_own_way(tmp_path, afflict):
    afflict("incoming", ["posix_fallocate"], failing(errno.EOPNOTSUPP))
    async with healed(tmp_path) as (cluster, nodes):
        shard = await (store := store_of(cluster, patience=0)).put(1, 1, b"weights")
        afflict("job-", ["preadv"], failing(errno.EUCLEAN))
        with pytest.raises(StoreError):
            await store.get(shard)
        assert sum(len(node._disk.damaged) for node in nodes.values()) > 1


@synchronous
async def test_a_deletion_is_confirmed_only_once_it_is_synced(tmp_path, afflict):
    (disk := Disk(tmp_path)).load()
    first, second = {b"a" * 24: 1}, {b"b" * 24: 2}
    afflict("deleted", ["fsync"], harm := failing(errno.EIO))
    for _ in "ab":
        with pytest.raises(Failure, match="cannot save the deletion"):
            await disk.delete(first)
    harm.numbers = ()
    os.truncate(tmp_path / "deleted", 5)
    for tombstones in first, second:
        await disk.delete(tombstones)
    (again := Disk(tmp_path)).load()
    assert again.deleted == first | second
