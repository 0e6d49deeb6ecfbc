"""Real store nodes are stopped, and come back on old, empty or damaged disks."""

import asyncio
import os

import pytest
from prometheus_client import CollectorRegistry

from cotune.cluster import admin, health, issue_ticket
from cotune.cluster.metrics import NodeMetrics
from cotune.storage.checkpoints import NoCopy, StoreError
from cotune.storage.checkpoints import store as store_module
from cotune.storage.checkpoints.nodes import calls
from cotune.storage.checkpoints.nodes.messages import GetDirectory, Listing
from rigs.cluster import Rig, eventually
from tests.cluster.store.helping import files_of, flip_a_bit, store_of, synchronous, until


@pytest.fixture
def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "GRACE_S", 0.2)
    with Rig(tmp_path, "store") as rig:
        asyncio.run(rig.start())
        yield rig


async def report_of(rig, number, holds):
    async def probe():
        report = (await rig.reports())[number]
        return hasattr(report, "state") and holds(report) and report

    return await eventually(probe)


@synchronous
async def test_every_disk_may_be_wiped_in_turn_once_the_last_one_serves(rig):
    store = store_of(rig.cluster)
    saved = {await store.put(1, n, data): data for n in range(9) if (data := os.urandom(99_999))}
    for process in rig.processes:
        process.kill()
        process.wipe()
        process.start()
        await report_of(rig, process.node.number, lambda it: it.state == "serving")
    assert {shard: await store.get(shard) for shard in saved} == saved


@synchronous
async def test_an_empty_disk_makes_nothing_look_lost_while_the_other_holder_is_away(rig):
    store, hasty = store_of(rig.cluster), store_of(rig.cluster, patience=2)
    rig[2].kill()
    shard = await store.put(1, 1, b"weights")
    rig[1].kill()
    rig[0].kill()
    rig[0].wipe()
    await rig.start([0, 2])
    for attempt in hasty.get(shard), hasty.contents(), issue_ticket(rig.cluster, "new", timeout=0):
        with pytest.raises(StoreError, match="store:1") as failure:
            await attempt
        assert not isinstance(failure.value, NoCopy)
    assert (await health(rig.cluster)).waiting_for == ("store:1",)
    assert await hasty.get(await hasty.put(1, 2, b"others")) == b"others"
    await rig.start()
    assert await store.get(shard) == b"weights"
    assert shard.key in (await store.contents()).keys


@synchronous
async def test_an_override_ends_the_wait_for_a_node_that_never_came_back(rig):
    for process in rig.processes:
        process.kill()
    await rig.start([0, 1])
    assert (await health(rig.cluster)).overridable == ("store:2",)
    await admin.override(rig.cluster, [rig.nodes[2]])
    await issue_ticket(rig.cluster, "new")


@synchronous
async def test_nothing_waits_for_a_node_whose_objects_have_been_copied_again(rig):
    store = store_of(rig.cluster)
    shards = [await store.put(1, step, b"weights") for step in range(9)]
    rig[2].kill()
    await until(lambda: all({0, 1} <= files_of(rig.cluster, each).keys() for each in shards))

    async def is_covered():
        access = rig.cluster.store_access("job")
        caller, node = calls.Caller(access.identity, access.credentials, 0), members[1]
        return (await caller.ask(node, GetDirectory(), Listing)).directory.covered

    members = rig.cluster.store_members
    await eventually(is_covered)
    rig[0].kill()
    rig[0].wipe()
    await rig.start([0])
    assert set((await store.contents()).keys) == {each.key for each in shards}
    await report_of(rig, 0, lambda it: it.healed)


@synchronous
async def test_an_old_disk_brings_back_nothing_deleted_and_deletes_nothing_written_since(rig):
    store = store_of(rig.cluster)
    gone, again = [await store.put(1, step, b"weights") for step in (1, 2)]
    await until(lambda: all(len(files_of(rig.cluster, each)) == 3 for each in (gone, again)))
    rig[0].save_disk()
    rig[1].kill()
    await store.empty()
    assert files_of(rig.cluster, gone).keys() == {1}
    assert await store.put(1, 2, b"weights") == again
    for process in rig.processes:
        process.kill()
    rig[0].roll_back()
    await rig.start()
    assert (await store.contents()).keys == (again.key,)
    assert not files_of(rig.cluster, gone)
    assert await store.get(again) == b"weights"


@pytest.mark.parametrize("harm", [flip_a_bit, os.unlink, lambda path: os.truncate(path, 7)])
@synchronous
async def test_two_bad_copies_are_passed_over_and_replaced(rig, harm):
    store, data = store_of(rig.cluster), os.urandom(5_000_000)
    shard = await store.put(1, 1, data)
    await until(lambda: len(files_of(rig.cluster, shard)) == 3)
    files = files_of(rig.cluster, shard)
    for node in sorted(rig.cluster.store_members, key=lambda each: each.rank(shard.key))[:2]:
        harm(files[node.number])
    assert await store.get(shard) == data
    await until(lambda: all(it.exists() and it.read_bytes() == data for it in files.values()))
    await until(lambda: not list(rig.cluster.data.rglob("*.damaged")))


@synchronous
async def test_an_object_with_no_whole_copy_fails_a_read_and_shows_until_it_is_deleted(rig):
    store = store_of(rig.cluster, patience=1800)
    shard = await store.put(1, 7, os.urandom(50_000))
    await until(lambda: len(files_of(rig.cluster, shard)) == 3)
    # A node that runs may mend one file from the next, or from a copy that is still on its way.
    for process in rig.processes:
        process.kill()
    for path in files_of(rig.cluster, shard).values():
        flip_a_bit(path)
    for process in rig.processes:
        process.start()
    for number in range(3):
        await report_of(rig, number, lambda it: it.state == "serving")
    with pytest.raises(NoCopy, match="cotune fork"):
        await store.get(shard)
    report = await report_of(rig, 0, lambda it: it.missing_blocks == 1)
    assert "cannot finish healing" in report.detail and shard.key in report.detail
    metrics, registry = NodeMetrics(rig.cluster), CollectorRegistry()
    registry.register(metrics)
    await metrics.refresh()
    for name, value in {"store_missing_blocks": 1, "store_healed": 0, "node_serving": 1}.items():
        assert registry.get_sample_value(f"cotune_{name}", {"node": "store:0"}) == value
    assert registry.get_sample_value("cotune_node_serving", {"node": "controller:0"}) == 0
    await store.empty()
    await report_of(rig, 0, lambda it: it.healed)


@synchronous
async def test_a_frozen_machine_holds_up_nothing(rig, monkeypatch):
    """No timeout is left to end a wait for it."""
    monkeypatch.setattr(calls, "SILENCE_S", 3600)
    store = store_of(rig.cluster)
    shards = [await store.put(1, step, b"weights") for step in range(6)]
    for process in rig.processes:
        process.pause()
        shards += await asyncio.gather(*(store.put(2, n, os.urandom(9)) for n in range(6)))
        await asyncio.gather(*map(store.get, shards))
        assert set((await store.contents()).keys) == {each.key for each in shards}
        await store.delete([shards.pop().key])
        process.resume()
        await rig.settle()


@synchronous
async def test_a_node_that_reaches_no_other_does_not_read_serving(rig):
    rig[0].kill()
    await report_of(rig, 2, lambda it: it.out_of_touch == (0,))
    rig[1].kill()
    await report_of(rig, 2, lambda it: it.state == "waiting")
