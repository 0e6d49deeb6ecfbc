"""A store node that is hung, full or damaged says so, and holds up no other."""

import asyncio
import contextlib
import os
import signal
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from cotune.cluster import (
    create_cluster,
    garage,
    healing,
    issue_ticket,
    room,
    status,
    store_supervisor,
)
from cotune.cluster.blocks import Blocks
from cotune.cluster.calls import NodeReport
from cotune.cluster.gate import Gate
from cotune.cluster.store_supervisor import StoreSupervisor
from cotune.storage.checkpoints import Store
from cotune.storage.checkpoints.bucket import Bucket
from cotune.storage.checkpoints.contents import SYNCED
from cotune.storage.checkpoints.failures import Missing
from cotune.storage.checkpoints.witnesses import BLOCK_FOLDER, LIST_FOLDER, block_name
from rigs.cluster import Rig, eventually, is_alive
from tests.cluster.test_stores import block_file, cut_short, garage_of

MB = 1 << 20


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("faults"), "store") as rig:
        asyncio.run(rig.start())
        yield rig


def test_a_garage_that_hangs_is_replaced(rig):
    async def run():
        (hung := rig[2].family[1]).send_signal(signal.SIGSTOP)
        await eventually(lambda: asyncio.sleep(0, not is_alive(hung)))
        await rig.settle()

    asyncio.run(run())


def test_a_stall_stops_no_ticket_while_another_node_is_down(rig):
    async def run():
        await issue_ticket(rig.cluster, "before a stall")
        rig[2].kill()
        (hung := rig[1].family[1]).send_signal(signal.SIGSTOP)
        await eventually(lambda: asyncio.sleep(0, not is_alive(hung)))
        try:
            await issue_ticket(rig.cluster, "after a stall")
        finally:
            await rig.start()

    asyncio.run(run())


def test_a_node_that_has_caught_up_keeps_the_garage_that_its_peers_are_using(rig):
    async def garages():
        return [each for each in rig[2].family if is_alive(each) and each.name() == "garage"]

    async def run():
        rig[2].kill()
        rig[2].start()
        first = await eventually(garages)
        await rig.settle()
        assert await garages() == first

    asyncio.run(run())


def test_a_frozen_machine_is_not_waited_for(rig):
    async def is_dropped_by(number):
        with contextlib.suppress(garage.GarageError, IndexError):
            async with garage_of(rig, number) as own:
                return await own.reached() == {garage.node_id(rig.cluster, n) for n in (0, 1)}

    async def run():
        access = (await issue_ticket(rig.cluster, "hurried")).store
        store = Store(msgspec.structs.replace(access, endpoints=access.endpoints[:2]))
        rig[2].pause()
        try:
            # By itself, Garage needs four pings, 15 s apart.
            async with asyncio.timeout(45):
                for number in (0, 1):
                    await eventually(partial(is_dropped_by, number))
                await store.put(1, 1, b"weights")
        finally:
            rig[2].resume()
            await rig.settle()

    asyncio.run(run())


@pytest.mark.xfail(reason="the first request waits until the others have dropped it")
def test_a_frozen_machine_holds_up_no_upload(rig):
    async def run():
        access = (await issue_ticket(rig.cluster, "hurried")).store
        store = Store(msgspec.structs.replace(access, endpoints=access.endpoints[:1]))
        # Garage asks one peer first, and which one is its own choice.
        for peer in rig.processes[1:]:
            peer.pause()
            try:
                # Less than Garage's own timeout.
                await asyncio.wait_for(store.put(1, 1, b"weights"), 9)
            finally:
                peer.resume()
                await rig.settle()

    asyncio.run(run())


def test_a_ticket_reads_no_block_of_another_job(rig):
    async def run():
        mine, theirs = [(await issue_ticket(rig.cluster, job)).store for job in ("spy", "victim")]
        shard = await Store(theirs).put(1, 1, data := os.urandom(50_000))
        await eventually(lambda: asyncio.sleep(0, block_file(rig[0], data).exists()))
        own, spy = (Bucket(each, each.endpoints[0], None, 0) for each in (theirs, mine))
        await spy.put(shard.key + SYNCED, block_name(data))
        block, listing = BLOCK_FOLDER + block_name(data).hex(), LIST_FOLDER + shard.key
        assert (await own.get(block, 0), await own.get(listing, 0)) == (data, block_name(data))
        for key in (block, listing):
            with pytest.raises(Missing):
                await spy.get(key, 0)

    asyncio.run(run())


def test_a_node_that_reaches_no_other_does_not_read_serving(rig):
    async def waits():
        return getattr((await rig.reports())[2], "state", "") == "waiting"

    async def run():
        await rig.start()
        rig[0].kill()
        rig[1].kill()
        await eventually(waits, timeout=30)

    asyncio.run(run())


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


@pytest.fixture
def disk(monkeypatch):
    usage = SimpleNamespace(total=40 * MB, free=30 * MB)
    monkeypatch.setattr(room, "shutil", Mock(disk_usage=lambda _: usage))
    return usage


def test_an_upload_is_refused_while_there_is_still_room_to_delete(tmp_path, disk):
    kept = room.Room(tmp_path, tmp_path)
    gate = Gate(Mock(), Mock(), Mock(), Mock(), kept, lambda: True)
    assert gate._refusal("job:a", b"PUT /", 29 * MB) is None
    assert gate._refusal("job:a", b"PUT /", 29 * MB + 1).startswith(b"HTTP/1.1 507")
    kept.of_peers = {1: 0, 2: 0}
    assert gate._refusal("job:a", b"PUT /", MB).startswith(b"HTTP/1.1 507")
    assert gate._refusal("keeper:a", b"PUT /", 1000) is None
    assert gate._refusal("job:a", b"POST /", 1000) is None


def test_a_disk_that_fills_anyway_gets_its_reserve(tmp_path, disk):
    room.Room(tmp_path, tmp_path).tend()
    assert (tmp_path / "reserve").stat().st_size == MB
    disk.free = 0
    room.Room(tmp_path, tmp_path).tend()
    assert not (tmp_path / "reserve").exists()


def test_deleted_blocks_are_freed_without_the_third_node_unless_they_are_in_use_again(tmp_path):
    node, blocks = SimpleNamespace(disk=tmp_path), Blocks(tmp_path / "data")
    deleted = {b"deleted": [True], b"shared": [True, False], b"new": [], b"uploaded": [True]}
    contents = {block_name(data).hex(): data for data in deleted}
    for data in deleted:
        cut_short([node], data, left=data)

    async def call(operation, body=None, *, node):
        answer = [{"blockHash": name, "refcount": 0} for name in contents]
        if operation == "GetBlockInfo":
            if (data := contents[body["blockHash"]]) == b"uploaded":
                blocks.vouch(block_name(data))
            answer = {"versions": [{"refDeleted": each} for each in deleted[data]]}
        return {"error": {}, "success": {node: answer}}

    asyncio.run(healing.free_deleted(Mock(call=call, stretched=float), blocks))
    assert [data for data in deleted if not block_file(node, data).exists()] == [b"deleted"]


def test_an_audit_compares_rows_and_blocks_even_if_nothing_seems_amiss(tmp_path, monkeypatch):
    monkeypatch.setattr(store_supervisor, "heal", AsyncMock(return_value=["a shard"]))
    supervisor = StoreSupervisor(create_cluster(tmp_path), 0, Mock())
    supervisor._connected = {0, 1, 2}
    asyncio.run(supervisor._audit(Mock()))
    assert supervisor._describe().missing_blocks == 1


def test_a_node_that_missed_a_jobs_bucket_makes_no_second(tmp_path, monkeypatch):
    known = []
    stand_ins = {
        "named_bucket": AsyncMock(side_effect=lambda *_: "".join(known)),
        "has_key": AsyncMock(side_effect=lambda *_: bool(known)),
        "fetch_jobs": AsyncMock(side_effect=lambda *_: known.append("the first")),
        "reach": AsyncMock(),
        "make_bucket": AsyncMock(),
    }
    for name, value in stand_ins.items():
        monkeypatch.setattr(store_supervisor, name, value)
    supervisor = StoreSupervisor(create_cluster(tmp_path), 0, Mock())
    supervisor._serving, supervisor._connected = Mock(), {0, 1}
    supervisor._require_all_to_know_jobs = AsyncMock()
    asyncio.run(supervisor._admit("job"))
    stand_ins["make_bucket"].assert_not_awaited()


def test_a_garage_that_never_answers_is_killed(monkeypatch):
    monkeypatch.setattr(garage, "_TICK_S", 0.001)
    mute = garage.Garage(Mock(), Mock(get=Mock(side_effect=ConnectionRefusedError)))
    with pytest.raises(garage.Hung):
        asyncio.run(asyncio.wait_for(mute.kill_when_hung(1), 60))
    mute.child.kill.assert_called_once()
