"""Real etcd members under their supervisors, with a leader that keeps writing."""

import asyncio
import contextlib
import shutil

import pytest
from aetcd import rpc

from cotune.cluster import admin, health
from cotune.cluster.backup import back_up, restore
from cotune.cluster.copies import LedgerCopies, revision_of
from cotune.core.errors import CotuneError, InputError
from cotune.storage.ledger import Ledger, LedgerUnavailable
from cotune.storage.ledger.members import Members, Point
from rigs.cluster import Rig, eventually
from rigs.scribe import lost_writes, saved_writes
from rigs.soak import soak_ledger


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("replicas"), "controller") as rig:
        yield rig


async def read(rig, timeout=60):
    ledger = Ledger(rig.cluster.ledger)
    try:
        return await ledger.read("log/", timeout)
    finally:
        await ledger.close()


@contextlib.asynccontextmanager
async def members_of(rig):
    members = Members(rig.cluster.ledger)
    try:
        yield members
    finally:
        await members.close()


def test_a_write_survives_on_the_one_good_disk_that_has_it(rig):
    soak, writes = asyncio.run(soak_ledger(rig, ["lagging"], seed=1))
    assert soak.faults["kill"] == 3
    assert soak.faults["wipe"] + soak.faults["roll_back"] == 1
    assert writes > 0


def test_a_members_database_alone_has_each_revision_that_it_reports(rig, tmp_path):
    """etcd promises that only of its log, which a cold restart does not read."""

    async def run():
        await rig.start()
        async with members_of(rig) as members:
            for member, process in 3 * list(zip(members.all, rig.processes, strict=True)):
                put = await members.ask(lambda it: it.kv.Put(rpc.PutRequest(key=b"probe")))
                await member.hold(point := Point.of(put))
                process.pause()
                copy = shutil.copy(LedgerCopies(process.disk).database, tmp_path / "db")
                process.resume()
                assert await revision_of(copy, rig.cluster.file.etcd) >= point.revision

    asyncio.run(run())


def test_etcd_has_no_quota_and_an_earlier_ones_alarm_ends_at_a_restart(rig):
    """Under that alarm no leader can be elected, so none could delete anything."""

    async def run():
        await rig.start()
        async with members_of(rig) as members:
            alarm = rpc.AlarmRequest(action="ACTIVATE", memberID=1, alarm="NOSPACE")
            await members.ask(lambda it: it.maintenance.Alarm(alarm))
        for process in rig.processes:
            process.kill()
        before = saved_writes(rig.cluster.folder)
        await rig.start()
        await eventually(lambda: asyncio.sleep(0, saved_writes(rig.cluster.folder) != before))

    asyncio.run(run())
    assert "--quota-backend-bytes=-1" in rig[0].family[-1].cmdline()


def test_safety_waits_for_a_missing_replica_until_the_operator_overrides(rig):
    async def waiting():
        now = await health(rig.cluster)
        return now.overridable and now

    async def run():
        await rig.start()
        rig[1].kill()
        rig[2].kill()
        with pytest.raises(CotuneError, match="fewer than a majority"):
            await admin.override(rig.cluster, rig.nodes[1:])
        rig[1].start()
        now = await eventually(waiting)
        assert now.waiting_for == ("controller:2",)
        assert "controller:2 may hold the only good copy" in now.nodes[1].detail
        with pytest.raises(LedgerUnavailable):
            await read(rig, timeout=1)
        with pytest.raises(InputError, match="controller:1 answers"):
            await admin.override(rig.cluster, [rig.nodes[1]])
        await admin.override(rig.cluster, [rig.nodes[2]])
        await rig.settle()
        assert not lost_writes(saved_writes(rig.cluster.folder), await read(rig))

    asyncio.run(run())


def test_a_backup_brings_back_a_ledger_whose_disks_are_all_lost(rig, tmp_path):
    async def run():
        if not rig[0].running:
            await rig.start()
        before = await read(rig)
        await back_up(rig.cluster, backup := tmp_path / "backup")
        for process in rig.processes:
            process.kill()
        with pytest.raises(InputError, match="still has a ledger"):
            await restore(rig.cluster, rig.nodes, backup, discard=False)
        rig[0].wipe()
        rig[1].wipe()
        damaged = LedgerCopies(rig[2].disk).database
        damaged.write_bytes(bytes(damaged.stat().st_size))
        (cut := tmp_path / "cut").write_bytes(backup.read_bytes()[:-1])
        with pytest.raises(InputError, match="is damaged"):
            await restore(rig.cluster, rig.nodes, cut, discard=False)
        await restore(rig.cluster, rig.nodes, backup, discard=False)
        await rig.start()
        assert (await read(rig)).items() >= before.items()

    asyncio.run(run())
