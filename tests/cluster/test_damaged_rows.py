"""A damaged row in a store's database costs no shard."""

import asyncio
import mmap
import os
import random
import re
from functools import partial
from unittest.mock import Mock

import pytest

from cotune.cluster import garage, healing, issue_ticket, rows
from cotune.cluster.calls import Excuse, call
from cotune.cluster.rows import damage_in
from cotune.cluster.tasks import race
from cotune.controller import collector
from cotune.controller.core.records import JobRecord
from cotune.core.entries import Manifest
from cotune.storage.checkpoints import Store
from cotune.storage.checkpoints.bucket import Bucket
from cotune.storage.checkpoints.contents import SYNCED, TWIN
from cotune.storage.checkpoints.witnesses import block_name, block_names
from rigs.cluster import Rig, eventually
from tests.cluster.test_stores import garage_of
from tests.released.commands import unpack

# How a time in milliseconds begins, if it is decades ahead, or past any date.
LATE, TIMELESS = b"\0\0\3", b"\1\0\1"


def started(folder):
    with Rig(folder, "store") as rig:
        asyncio.run(rig.start())
        yield rig


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    yield from started(tmp_path_factory.mktemp("rows"))


@pytest.fixture
def sound(tmp_path):
    yield from started(tmp_path)


def database_of(rig, process):
    return garage.database_file(rig.cluster, process.node.number)


async def damage(rig, processes, row, change, running=False):
    files = [database_of(rig, each) for each in processes]
    await eventually(lambda: asyncio.sleep(0, all(row.search(f.read_bytes()) for f in files)))
    for process in processes:
        process.kill()
    if running:  # It is then level with the others, so no write is under way.
        await rig.start()
    for file in files:
        with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as pages:
            for found in list(row.finditer(bytes(pages))):
                pages[found.start() : found.end()] = change(found)


@pytest.mark.parametrize(("is_listed", "block"), [(True, 0), (False, 0), (False, 1)])
def test_a_shard_is_read_though_its_row_is_damaged_on_every_node(rig, is_listed, block):
    """The object's row names the first block, and its version's row names them all."""

    async def run():
        access, data = (await issue_ticket(rig.cluster, "damaged")).store, os.urandom(8_050_000)
        shard, name = await Store(access).put(1, 1, data), block_names(data)[block]
        if not is_listed:
            await Store(access).delete([shard.key + SYNCED, shard.key + TWIN])
        before = rb"\xa4hash" if block else rb"FirstBlock.{20,300}?"
        row = re.compile(rb"(%b\xc4\x20)%b" % (before, re.escape(name)), re.S)
        bad = name[:-1] + bytes([name[-1] ^ 1]) if block else bytes(32)
        await damage(rig, rig.processes, row, lambda found: found[1] + bad)
        await rig.start()
        assert await Store(access, patience=0).get(shard) == data

    asyncio.run(run())


def test_a_read_saves_a_shard_that_one_bit_has_marked_as_deleted(rig):
    async def run():
        access, data = (await issue_ticket(rig.cluster, "marked")).store, os.urandom(8_050_000)
        shard, name = await Store(access).put(1, 1, data), re.escape(block_names(data)[0])
        row = re.compile(rb"\xa7deleted\xc2(\xa6blocks.{20,80}?%b)" % name, re.S)
        await damage(rig, rig.processes, row, lambda found: b"\xa7deleted\xc3" + found[1])
        await rig.start()
        assert await Store(access).get(shard) == data
        assert await Bucket(access, access.endpoints[0], None, 0).get(shard.key, 0) == data

    asyncio.run(run())


async def with_its_time_raised(rig, job, leading, running=False, nodes=1, is_old=False):
    """A shard whose time, in milliseconds, begins with these bytes on the first nodes."""
    access, data = (await issue_ticket(rig.cluster, job)).store, os.urandom(50_000)
    shard, name = await Store(access).put(1, 1, data), block_name(data)
    if is_old:
        await Store(access).delete([shard.key + TWIN])
    time = rb"(%b\xa8versions.{20,60}?\xa9timestamp\xcf)\0\0\x01(.{5}\xa5state.{9,40}?FirstBlock)"
    row = re.compile(time % re.escape(shard.key.encode()), re.S)
    damaged = rig.processes[:nodes]
    await damage(rig, damaged, row, lambda found: found[1] + leading + found[2], running)
    return Bucket(access, access.endpoints[0], None, 0), shard, name.hex()


async def is_in_use(rig, block):
    async with garage_of(rig, 1) as own:
        return not all(use["refDeleted"] for use in await healing.uses_of(own, block))


async def is_let_go(rig, bucket, block):
    await bucket.names("")
    return not await is_in_use(rig, block)


async def lead(rig, job, shard, until):
    leaders = collector.Collector(collector.Stores(rig.cluster.store_access, b"key"), Mock())
    await leaders.survey(job, JobRecord(checkpoints=(Manifest(1, 1, (shard,)),)))
    await race(leaders.run(), eventually(until))


def test_the_leader_saves_a_shard_whose_blocks_a_listing_has_let_go(rig, monkeypatch):
    async def run():
        bucket, shard, name = await with_its_time_raised(rig, "late", LATE, True, is_old=True)
        await eventually(partial(is_let_go, rig, bucket, name))
        await lead(rig, "late", shard, partial(is_in_use, rig, name))

    monkeypatch.setattr(collector, "_SPREADING_S", 0.1)
    asyncio.run(run())


@pytest.mark.parametrize("dropped", ["", TWIN])
def test_either_of_a_shard_and_its_twin_keeps_the_blocks_and_restores_the_other(
    rig, monkeypatch, dropped
):
    """A late try at an upload can make Garage drop one. Earlier releases wrote no twin."""

    async def run():
        access, data = (await issue_ticket(rig.cluster, f"twin{dropped}")).store, os.urandom(50_000)
        bucket, block = Bucket(access, access.endpoints[0], None, 0), block_name(data).hex()
        shard = await Store(access).put(1, 1, data)
        await bucket.delete((key := shard.key + dropped,))
        await eventually(partial(lose_a_use, rig, bucket, block))
        assert await is_in_use(rig, block)

        async def is_back():
            return key in await bucket.names("")

        await lead(rig, f"twin{dropped}", shard, is_back)
        assert await bucket.get(key, 0) == data

    monkeypatch.setattr(collector, "_SPREADING_S", 0.1)
    asyncio.run(run())


def test_a_shard_that_is_deleted_lets_its_blocks_go(rig):
    async def run():
        access, data = (await issue_ticket(rig.cluster, "deleted")).store, os.urandom(50_000)
        await Store(access).put(1, 1, data)
        await Store(access).discard((1, 1))
        bucket = Bucket(access, access.endpoints[0], None, 0)
        await eventually(partial(is_let_go, rig, bucket, block_name(data).hex()))

    asyncio.run(run())


async def lose_a_use(rig, bucket, block):
    await bucket.names("")
    async with garage_of(rig, 1) as own:
        return any(use["refDeleted"] for use in await healing.uses_of(own, block))


def test_a_row_that_is_damaged_while_its_node_runs_lets_no_block_go(rig):
    async def run():
        bucket, shard, name = await with_its_time_raised(rig, "unled", LATE, running=True)
        await eventually(partial(lose_a_use, rig, bucket, name))
        assert await is_in_use(rig, name)
        assert block_name(await Store(rig.cluster.store_access("unled")).get(shard)).hex() == name

    asyncio.run(run())


def test_a_node_does_not_start_on_a_damaged_row(sound):
    async def run():
        bucket, shard, name = await with_its_time_raised(sound, "job", LATE)
        await sound.start()
        assert shard.key in await bucket.names("")
        assert block_name(await bucket.get(shard.key, 0)).hex() == name
        sound[0].kill()
        assert not damage_in(database_of(sound, sound[0]))

    asyncio.run(run())


def test_a_damaged_database_is_kept_while_another_node_is_away(sound):
    async def is_waiting():
        return "is damaged" in getattr((await sound.reports())[0], "detail", "")

    async def run():
        _, shard, _ = await with_its_time_raised(sound, "job", LATE)
        sound[2].kill()
        sound[0].start()
        await eventually(is_waiting)
        await call(sound.cluster, sound[0].node, Excuse((2,)), 60)
        await sound.settle()
        assert not list(sound[0].disk.rglob("*.damaged"))
        assert await Store(sound.cluster.store_access("job")).get(shard)

    asyncio.run(run())


def test_a_time_that_is_damaged_past_any_date_on_every_node_stops_no_listing(sound):
    async def run():
        bucket, shard, name = await with_its_time_raised(sound, "job", TIMELESS, nodes=3)
        await sound.start()
        assert shard.key in await bucket.names("")
        assert block_name(await bucket.get(shard.key, 0)).hex() == name

    asyncio.run(run())


@pytest.fixture
def file(tmp_path):
    unpack("release-0.3.0.tar.xz", tmp_path)
    return next(tmp_path.glob("cluster/nodes/store-0/**/data.mdb"))


def test_an_impossible_time_that_garage_has_hashed_is_put_back_with_its_hash(file):
    with file.open("rb") as opened:
        _, row = next(rows._Trees(opened.fileno()).items(b"object:table"))
    whole, bad = file.read_bytes(), row.replace(b"timestamp\xcf\0", b"timestamp\xcf\1")
    file.write_bytes(whole.replace(row, bad).replace(block_name(row), block_name(bad)))
    assert file.read_bytes() != whole and not damage_in(file)
    rows.mend_times(file)
    assert file.read_bytes() == whole


def test_any_flipped_bit_of_a_row_is_found_and_none_elsewhere_raises(file):
    whole, draw = file.read_bytes(), random.Random(0)
    assert not damage_in(file)

    def with_flips(places):
        data, bit = bytearray(whole), 1 << draw.randrange(8)
        for place in places:
            data[place] ^= bit
        file.write_bytes(data)
        found = damage_in(file)
        rows.mend_times(file)
        return found

    # Pages that are no longer used hold copies of rows too.
    starts = [found.start() for found in re.finditer(b"\xa9timestamp", whole)]
    assert all(with_flips(start + offset for start in starts) for offset in range(40))
    for _ in range(500):
        with_flips([draw.randrange(0, len(whole), 4096) + draw.randrange(160)])
