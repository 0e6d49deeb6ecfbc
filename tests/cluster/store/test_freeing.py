"""No room is taken for good, or twice."""

import os
from unittest.mock import Mock

from cotune.controller.collector import Collector, Stores
from cotune.core.entries import Manifest
from cotune.storage.checkpoints import Store
from cotune.storage.checkpoints.backend import Upload, digest_of
from rigs.cluster import Rig
from tests.cluster.store.helping import in_process, synchronous, until


@synchronous
async def test_emptying_a_job_frees_what_its_ticket_put_under_keys_of_its_own(tmp_path):
    async with in_process(cluster := Rig(tmp_path, "store").cluster) as nodes:
        hog, other = (Store(cluster.store_access(name)) for name in ("hog", "other"))
        for store in hog, other:
            await store._put(Upload("samples/0", b"sample", await digest_of(b"sample")))
        await hog.put(1, 1, b"weights")
        await hog.empty(await hog.contents())
        await hog.require_empty()

        def buckets():
            return {it.bucket for node in nodes.values() for it in node._disk.held.values()}

        await until(lambda: cluster.store_name("hog") not in buckets())
        assert buckets() == {cluster.store_name("other")}


@synchronous
async def test_a_repeated_fork_takes_no_room_for_the_shards_that_it_has(tmp_path):
    async with in_process(cluster := Rig(tmp_path, "store").cluster):
        source, fork = (Store(cluster.store_access(name)) for name in ("source", "fork"))
        data = [os.urandom(10_000) for _ in range(3)]
        shards = tuple([await source.put(1, 5, each) for each in data])
        await fork.copy_from(source, Manifest(1, 5, shards[:2]), 0)
        copy = await fork.copy_from(source, Manifest(1, 5, shards), 0)
        assert [await fork.get(shard) for shard in copy.shards] == data
        for node in cluster.nodes_of("store"):
            files = (cluster.disk(node) / "data" / cluster.store_name("fork")).glob("*")
            assert len({path.stat().st_ino for path in files}) <= len(data)
        assert set((await fork.contents()).keys) == {shard.key for shard in copy.shards}


@synchronous
async def test_the_leader_sees_objects_under_a_name_that_was_never_launched(tmp_path):
    async with in_process(cluster := Rig(tmp_path, "store").cluster):
        upload = Upload("samples/0", b"sample", await digest_of(b"sample"))
        await Store(cluster.store_access("hog"))._put(upload)
        collector = Collector(Stores(cluster.store_access, b"key"), Mock())
        assert (await collector.glance("hog")).has_own_objects
        assert not (await collector.glance("typo")).has_own_objects
