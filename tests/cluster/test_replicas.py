"""Real etcd members under their supervisors, with a leader that keeps writing."""

import asyncio

import pytest

from cotune.cluster import admin, health
from cotune.cluster.backup import back_up, restore
from cotune.cluster.copies import LedgerCopies
from cotune.core.errors import CotuneError, InputError
from cotune.storage.ledger import Ledger, LedgerUnavailable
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


def test_a_write_survives_on_the_one_good_disk_that_has_it(rig):
    soak, writes = asyncio.run(soak_ledger(rig, ["lagging"], seed=1))
    assert soak.faults["kill"] == 3
    assert soak.faults["wipe"] + soak.faults["roll_back"] == 1
    assert writes > 0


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
