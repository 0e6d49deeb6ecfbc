"""The leader deletes and confirms only on proof, with real store nodes."""

import contextlib
import os

import pytest
from msgspec.structs import replace

from cotune.cluster.calls import Excuse
from cotune.controller.collector import Collector, Listeners, Stores
from cotune.controller.core.work import Collect
from cotune.core.entries import Ending, Manifest
from cotune.core.releases import UNNAMED
from cotune.storage.checkpoints import Store, StoreError
from cotune.storage.checkpoints.nodes import messages
from cotune.storage.checkpoints.nodes.messages import List
from cotune.transport import tls
from rigs.cluster import Rig
from tests.cluster.store.helping import (
    files_of,
    flip_a_bit,
    healed,
    in_process,
    store_of,
    synchronous,
    until,
)
from tests.storage.test_store import record_of


def collector_of(cluster, **listeners):
    quiet = dict.fromkeys(Listeners._fields, lambda *_: None)
    return Collector(Stores(cluster.store_access, b"key"), Listeners(**quiet | listeners))


def finished(*kept):
    record = record_of(*kept)
    return replace(record, entry=replace(record.entry, kind="finish", ending=Ending("finished")))


async def saved(cluster, *steps):
    store = store_of(cluster)
    return [Manifest(1, it, (await store.put(1, it, os.urandom(5000)),)) for it in steps]


async def all_healed(*groups):
    await until(lambda: all(it._describe().healed for nodes in groups for it in nodes.values()))


@pytest.mark.parametrize("is_known", [True, False], ids=["known", "unnoticed"])
@synchronous
async def test_a_sound_checkpoint_stays_while_the_one_that_replaces_it_is_damaged(
    tmp_path, is_known
):
    async with healed(tmp_path) as (cluster, _):
        sound, last = await saved(cluster, 1, 2)
        await until(lambda: len(files_of(cluster, last.shards[0])) == 3)
        for path in files_of(cluster, last.shards[0]).values():
            flip_a_bit(path)
        if is_known:
            with pytest.raises(StoreError):
                await store_of(cluster, patience=0).get(last.shards[0])
        record = (record_of if is_known else finished)(replace(last, own_step=2))
        await collector_of(cluster)._collect(Collect("job", record))
        assert await store_of(cluster, patience=0).get(sound.shards[0])


@synchronous
async def test_it_goes_once_that_one_is_whole(tmp_path):
    async with healed(tmp_path) as (cluster, _):
        _, last = await saved(cluster, 1, 2)
        await collector_of(cluster)._collect(Collect("job", finished(last)))
        assert set((await store_of(cluster).contents()).snapshots) == {last.position}


@synchronous
async def test_a_cancel_that_only_one_pod_holds_is_not_confirmed_at_a_second_try(tmp_path):
    cluster = Rig(tmp_path, "store", pods=(0, 0, 1, 1)).cluster
    async with in_process(cluster, [0, 1]) as near:
        async with in_process(cluster, [2, 3]) as far:
            await all_healed(near, far)
            record = record_of(*await saved(cluster, 1))
            await collector_of(cluster).file("job", record)
        for _ in range(2):
            with pytest.raises(StoreError):
                await collector_of(cluster).file("job", replace(record, cancelled=True))


@synchronous
async def test_a_deleted_name_is_not_free_while_a_silent_node_may_hold_a_snapshot(tmp_path):
    cluster, emptied = Rig(tmp_path, "store").cluster, []
    collector = collector_of(cluster, emptied=emptied.append)
    async with in_process(cluster, [0, 1]) as staying:
        async with in_process(cluster, [2]) as leaving:
            await all_healed(staying, leaving)
            [checkpoint] = await saved(cluster, 1)
        await collector._collect(Collect("job", None))
        assert not emptied and set(files_of(cluster, checkpoint.shards[0])) <= {2}
        async with in_process(cluster, [2]) as back:
            await all_healed(staying, back)
            await collector._collect(Collect("job", None))
    assert emptied == ["job"]


@synchronous
async def test_an_override_frees_it(tmp_path):
    cluster, emptied = Rig(tmp_path, "store").cluster, []
    async with in_process(cluster, [0, 1]) as staying:
        for node in staying.values():
            await node.answer(Excuse((2,)))
        await all_healed(staying)
        await saved(cluster, 1)
        await collector_of(cluster, emptied=emptied.append)._collect(Collect("job", None))
    assert emptied == ["job"]


@pytest.mark.parametrize("release", ["0.5.0", "0.5.1"])
@synchronous
async def test_a_node_deletes_for_the_previous_release_and_refuses_an_older_one(
    tmp_path, monkeypatch, release
):
    # Neither names its release, and their deletions are alike to the byte.
    monkeypatch.setattr(tls, "RELEASE", UNNAMED)
    async with healed(tmp_path) as (cluster, _):
        [checkpoint] = await saved(cluster, 1)
        if release == "0.5.0":
            monkeypatch.setattr(messages, "List", lambda *fields: List(*fields[:4]))
        leader, keys = Store(cluster.store_access("job"), patience=0), [checkpoint.shards[0].key]
        refusal = pytest.raises(StoreError, match=r"runs cotune 0\.5\.0")
        with refusal if release == "0.5.0" else contextlib.nullcontext():
            await leader.delete(keys)
        assert list((await leader.contents()).keys) == keys * (release == "0.5.0")
