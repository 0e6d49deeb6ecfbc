"""Real Garage nodes under their supervisors."""

import asyncio
import os

import aiohttp
import msgspec
import pytest

from cotune.checkpoints import Store, StoreError
from cotune.cluster import admin, calls, health, issue_ticket
from cotune.cluster.garage import layout_file
from cotune.cluster.store_supervisor import _applied_layout
from cotune.core.errors import CotuneError
from tests.cluster.rig import Rig, eventually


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
        for attempt in (thief.get(shard), thief.put(1, 2, b"x"), thief.collect([])):
            with pytest.raises(StoreError):
                await attempt
        url = f"{theirs.store.endpoints[0]}/{theirs.store.bucket}/{shard.key}"
        async with aiohttp.ClientSession() as stranger, stranger.get(url) as response:
            assert response.status in (403, 404)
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
        assert _applied_layout(file) == kept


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


def test_a_supervisor_of_another_format_is_refused_by_name(rig, monkeypatch):
    monkeypatch.setattr(calls, "CALLS_FORMAT", 2)
    with pytest.raises(CotuneError, match=r"it runs cotune .*, of supervisor format 1"):
        asyncio.run(calls.call(rig.cluster, rig.nodes[0], calls.GetReport(), timeout=60))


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
