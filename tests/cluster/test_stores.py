"""Real Garage nodes under their supervisors."""

import asyncio
import contextlib
import os
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from prometheus_client import CollectorRegistry

from cotune.cluster import admin, calls, health, issue_ticket
from cotune.cluster.blocks import Blocks
from cotune.cluster.buckets import make_bucket
from cotune.cluster.garage import Garage, layout_file
from cotune.cluster.layout import applied_layout
from cotune.cluster.metrics import NodeMetrics
from cotune.core.errors import CotuneError
from cotune.storage.checkpoints import Store, StoreError, StoreRefused, bucket
from cotune.storage.checkpoints import store as store_module
from cotune.storage.checkpoints.failures import Full
from cotune.storage.checkpoints.witnesses import BLOCK_BYTES, Witnesses, block_name
from cotune.transport import ChannelClosed, connect
from rigs.cluster import Rig, eventually


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("stores"), "store") as rig:
        asyncio.run(rig.start())
        yield rig


def copies_on(process, data):
    files = (path for path in (process.disk / "data").rglob("*") if path.is_file())
    return [path for path in files if path.read_bytes() == data]


def test_a_ticket_acts_on_its_own_job_alone(rig):
    async def run():
        mine, theirs = [await issue_ticket(rig.cluster, job) for job in ("mine", "their job/ü")]
        assert await issue_ticket(rig.cluster, "mine") == mine
        shard = await Store(theirs.store).put(1, 1, b"weights")
        thief = Store(msgspec.structs.replace(mine.store, bucket=theirs.store.bucket), patience=0)
        for attempt in (thief.get(shard), thief.put(1, 2, b"x"), thief.empty()):
            with pytest.raises(StoreError):
                await attempt
        url = f"{theirs.store.endpoints[0]}/{theirs.store.bucket}/{shard.key}"
        async with aiohttp.ClientSession() as stranger:
            for each in (url, url.replace("https", "http")):
                with pytest.raises(aiohttp.ClientError):
                    await stranger.get(each, ssl=False)
        assert await Store(theirs.store).get(shard) == b"weights"

    asyncio.run(run())


def test_only_a_whole_layout_that_is_in_force_is_kept(rig, tmp_path):
    applied = (rig[0].disk / "layout").read_bytes()
    staged = msgspec.msgpack.decode(applied[6:]) | {"versions": [{"version": 0}]}
    file = tmp_path / "layout"
    for content, kept in [
        (applied, applied),
        (applied[:-5], b""),
        (b"", b""),
        (applied[:6] + msgspec.msgpack.encode(staged), b""),
    ]:
        file.write_bytes(content)
        assert applied_layout(file) == kept


def test_a_corrupt_copy_is_passed_over(rig):
    async def run():
        access, data = (await issue_ticket(rig.cluster, "mine")).store, os.urandom(50_000)
        shard = await Store(access).put(1, 1, data)
        await eventually(lambda: asyncio.sleep(0, all(copies_on(each, data) for each in rig)))
        for process in rig.processes[:2]:
            copies_on(process, data)[0].write_bytes(bytes(len(data)))
        through_first = msgspec.structs.replace(access, endpoints=access.endpoints[:1])
        assert await Store(through_first).get(shard) == data

    asyncio.run(run())


def block_file(process, data):
    name = block_name(data).hex()
    return process.disk / "data" / name[:2] / name[2:4] / name


def cut_short(processes, data, left=b""):
    """As a full disk leaves a block. Garage acknowledges it, and never writes over it."""
    for path in (block_file(process, data) for process in processes):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(left)


def through_third(access):
    store = Store(msgspec.structs.replace(access, endpoints=access.endpoints[2:]), patience=0)
    store._witnesses = Witnesses(access, None, 0)
    return store


@pytest.mark.parametrize("start, left", [(0, BLOCK_BYTES), (BLOCK_BYTES, 0)])
def test_a_shard_is_saved_only_once_it_lies_whole_on_two_disks(rig, start, left):
    """One of its blocks is zeros on two disks, or has been left empty by a full one."""

    async def run():
        access = (await issue_ticket(rig.cluster, "mine")).store
        store = through_third(access)

        async def refused_as_full():
            """A node's own repairs may remove the damage before or after the block comes."""
            block = (data := os.urandom(8_050_000))[start : start + BLOCK_BYTES]
            cut_short(rig.processes[:2], block, bytes(left))
            try:
                await store.put(2, 1, data)
            except StoreError as error:
                assert "fewer than two disks hold it whole" in str(error)
                return "disk is full" in str(error) and data
            assert sum(bool(copies_on(each, block)) for each in rig) >= 2

        data = await eventually(refused_as_full, timeout=300)
        assert await Store(access).get(await store.put(2, 1, data)) == data

    asyncio.run(run())


def test_a_block_that_one_disk_has_cut_short_is_saved_and_then_mended(rig):
    async def run():
        access, data = (await issue_ticket(rig.cluster, "mine")).store, os.urandom(50_000)
        cut_short(rig.processes[:1], data)
        await through_third(access).put(2, 2, data)
        await eventually(lambda: asyncio.sleep(0, all(copies_on(each, data) for each in rig)))

    asyncio.run(run())


def test_a_job_may_ask_a_supervisor_about_blocks_and_nothing_else(rig):
    async def run():
        address, identity = rig.cluster.table(rig.nodes[0]).supervisor, "job:mine"
        channel = await connect(address, identity, rig.cluster.credentials(identity))
        channel.send(calls._seal(calls.Excuse((1,))))
        with pytest.raises(ChannelClosed):
            await channel.receive()

    asyncio.run(run())


def test_a_wrong_clock_stops_nothing(rig, monkeypatch):
    async def run():
        access, data = (await issue_ticket(rig.cluster, "late")).store, os.urandom(9_000_000)
        monkeypatch.setattr(bucket, "time", SimpleNamespace(time=lambda: time.time() - 3 * 86400))
        shard = await Store(access, patience=0).put(1, 1, data)
        assert await Store(access, patience=0).get(shard) == data
        await Store(access, patience=0).empty()
        with pytest.raises(StoreError, match="404"):
            await Store(access, patience=0).get(shard)

    asyncio.run(run())


def test_a_lost_block_fails_a_read_soon_and_shows_in_status_and_metrics(rig, monkeypatch):
    async def first_node():
        return (await rig.reports())[0]

    async def lacks(count, of=""):
        report = await first_node()
        return report.missing_blocks == count and of in report.detail

    async def run():
        access, data = (await issue_ticket(rig.cluster, "unlucky")).store, os.urandom(8_050_000)
        shard, tail = await Store(access).put(1, 7, data), data[BLOCK_BYTES:]
        await eventually(lambda: asyncio.sleep(0, all(block_file(n, tail).exists() for n in rig)))
        cut_short(rig.processes, tail)
        with pytest.raises(Full):
            await Witnesses(access, None, 0).prove([block_name(tail)])
        with pytest.raises(StoreRefused, match=r"cotune fork.*has all of its blocks"):
            await asyncio.wait_for(Store(access, patience=1800).get(shard), 60)

        # Until its next audit, it may still name a block that an earlier test cut short.
        await eventually(lambda: lacks(1, shard.key))
        line = next(line for line in (await health(rig.cluster)).lines() if "store:0" in line)
        assert "cannot finish healing" in line
        assert f"{shard.key} of job unlucky" in line
        metrics, registry = NodeMetrics(rig.cluster), CollectorRegistry()
        registry.register(metrics)
        await metrics.refresh()
        for name, value in {
            "store_missing_blocks": 1,
            "store_healed": 0,
            "node_serving": 1,
        }.items():
            assert registry.get_sample_value(f"cotune_{name}", {"node": "store:0"}) == value
        assert registry.get_sample_value("cotune_node_serving", {"node": "controller:0"}) == 0

        await Store(access).empty()
        with pytest.raises(StoreRefused, match=r"cotune fork.*404 Key not found"):
            await Store(access).get(shard)
        await eventually(lambda: lacks(0))

    monkeypatch.setattr(store_module, "GRACE_S", 0.2)
    asyncio.run(run())


def test_a_sweep_finds_blocks_that_were_cut_short_before_anybody_asked(tmp_path):
    node = SimpleNamespace(disk=tmp_path)
    cut_short([node], b"whole")
    cut_short([node], b"cut")
    block_file(node, b"whole").write_bytes(b"whole")
    blocks = Blocks(tmp_path / "data")
    assert (blocks.sweep(), blocks.sweep()) == ([block_name(b"cut").hex()], [])
    assert [blocks.vouch(block_name(data)) for data in (b"whole", b"cut")] == ["whole", "absent"]


def test_a_supervisor_of_another_format_is_refused_by_name(rig, monkeypatch):
    monkeypatch.setattr(calls, "CALLS_FORMAT", 2)
    with pytest.raises(CotuneError, match=r"it runs cotune .*, of supervisor format 1"):
        asyncio.run(calls.call(rig.cluster, rig.nodes[0], calls.GetReport(), timeout=60))


def test_a_node_that_has_just_restarted_knows_a_new_job(rig):
    async def run():
        rig[2].kill()
        await rig.start()
        access = (await issue_ticket(rig.cluster, "fresh")).store
        through_third = Store(
            msgspec.structs.replace(access, endpoints=access.endpoints[2:]), patience=0
        )
        assert await through_third.get(await through_third.put(1, 1, b"weights")) == b"weights"

    asyncio.run(run())


def test_every_node_takes_a_ticket_as_soon_as_it_is_issued(rig):
    async def run():
        await rig.start()
        for number in range(12):
            access = (await issue_ticket(rig.cluster, f"at-once-{number}")).store
            alone = (
                msgspec.structs.replace(access, endpoints=(each,)) for each in access.endpoints
            )
            await asyncio.gather(*(Store(each, patience=0).put(1, 1, b"x") for each in alone))

    asyncio.run(run())


@contextlib.asynccontextmanager
async def garage_of(rig, number):
    child = rig[number].family[1]
    async with aiohttp.ClientSession(
        connector=aiohttp.UnixConnector(f"/proc/{child.pid}/cwd/admin.sock"),
        headers={"Authorization": f"Bearer {rig.cluster.key('garage-admin').hex()}"},
    ) as session:
        yield Garage(child, session)


class Interrupted:
    """An issuer's Garage, which stands still after some calls until it is told to go on."""

    def __init__(self, garage, calls):
        self.garage, self.calls = garage, calls
        self.stopped, self.going_on = asyncio.Event(), asyncio.Event()

    async def call(self, *words, **query):
        if not self.calls:
            self.stopped.set()
            await self.going_on.wait()
        self.calls -= 1
        return await self.garage.call(*words, **query)


@pytest.mark.parametrize("calls", range(6))
def test_an_issuer_that_stalls_at_any_call_neither_blocks_a_job_nor_hides_its_data(rig, calls):
    async def run():
        job = f"stalled-{calls}"
        async with garage_of(rig, 1) as garage:
            slow = Interrupted(garage, calls)
            first = asyncio.create_task(make_bucket(slow, rig.cluster.garage_access(job), job))
            await slow.stopped.wait()
            store = Store((await issue_ticket(rig.cluster, job)).store, patience=0)
            shard = await store.put(1, 1, b"weights")
            slow.going_on.set()
            (error,) = await asyncio.gather(first, return_exceptions=True)
        assert error is None or "ImportKey" in str(error)
        await issue_ticket(rig.cluster, job)
        assert await store.get(shard) == b"weights"

    asyncio.run(run())


def test_two_issuers_at_once_leave_a_ticket_that_works(rig):
    async def run():
        async with garage_of(rig, 1) as one, garage_of(rig, 2) as other:
            for job in ("both-0", "both-1", "both-2"):
                making = (make_bucket(g, rig.cluster.garage_access(job), job) for g in (one, other))
                await asyncio.gather(*making, return_exceptions=True)
                await Store((await issue_ticket(rig.cluster, job)).store, patience=0).check()

    asyncio.run(run())


def test_a_bucket_that_is_named_but_not_open_to_its_key_is_found_again(rig):
    """As when Garage dies in a call that is to do both. It then lists no bucket for the key."""

    async def run():
        store = Store((await issue_ticket(rig.cluster, "half")).store, patience=0)
        shard, key = await store.put(1, 1, b"weights"), rig.cluster.garage_access("half").key_id
        async with garage_of(rig, 0) as garage:
            (made,) = (await garage.call("GetKeyInfo", id=key))["buckets"]
            pair = {"bucketId": made["id"], "accessKeyId": key}
            await garage.call("DenyBucketKey", pair | {"permissions": made["permissions"]})
        await issue_ticket(rig.cluster, "half", timeout=30)
        assert await store.get(shard) == b"weights"

    asyncio.run(run())


def test_a_wiped_node_catches_up_before_it_serves(rig):
    async def waits_for_the_third_alone():
        return (await health(rig.cluster)).waiting_for == ("store:2",)

    async def run():
        access, data = (await issue_ticket(rig.cluster, "mine")).store, os.urandom(50_000)
        rig[2].kill()
        shard = await Store(access).put(1, 2, data)
        rig[0].kill()
        rig[0].wipe()
        # As a power cut leaves it. This node's Garage is restarted too, and must not need the file.
        layout_file(rig.cluster, 1).write_bytes(b"")
        rig[1].family[1].kill()
        await rig.start([0])
        assert copies_on(rig[0], data)

        await eventually(waits_for_the_third_alone)
        with pytest.raises(CotuneError, match="has not yet caught up"):
            await issue_ticket(rig.cluster, "new", timeout=0)
        await admin.override(rig.cluster, [rig.nodes[2]])
        await issue_ticket(rig.cluster, "new")
        assert await Store(access).get(shard) == data

    asyncio.run(run())


def test_a_node_starts_with_the_empty_marker_that_a_power_cut_leaves(rig):
    rig[0].kill()
    (rig[0].disk / "data" / "garage-marker").write_bytes(b"")
    asyncio.run(rig.start())
    assert asyncio.run(rig.reports())[0].healed
