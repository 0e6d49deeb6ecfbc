"""Nodes that drain, rejoin or change their release leave the others able to work."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from cotune.cluster import Node, admin, copies, create_cluster, joining, ledger_supervisor, scaling
from cotune.cluster.calls import GetReport, NodeReport, Unreachable
from cotune.cluster.checked import decode_checked
from cotune.cluster.ledger_supervisor import LedgerSupervisor
from cotune.cluster.store import disk
from cotune.core.errors import InputError
from cotune.core.releases import RELEASE, UNNAMED
from cotune.storage.checkpoints.nodes.directory import State
from rigs.cluster import Rig
from tests.cluster.store.helping import in_process, synchronous, until

DOWN = Unreachable("is down")
OF_0_5_1 = NodeReport(state="serving", release=UNNAMED)
OF_0_6_0 = NodeReport(state="serving", machine="a", release=RELEASE)
CURRENT = NodeReport(state="serving", machine="a", release=RELEASE, releases={})


@synchronous
async def test_of_drains_that_begin_together_only_those_run_that_leave_three(tmp_path):
    async with in_process(cluster := Rig(tmp_path, "store", 4).cluster) as nodes:
        drains = (scaling.drain(cluster, f"store:{n}", False, print) for n in (1, 2, 3))
        ends = await asyncio.wait_for(asyncio.gather(*drains, return_exceptions=True), 30)
        assert sum(isinstance(each, InputError) for each in ends) == 2 and None in ends
        assert sum(each.state == State.ACTIVE for each in nodes[0]._describe().stores) == 3


@synchronous
async def test_a_learner_that_never_catches_up_gives_way(tmp_path):
    members = [SimpleNamespace(ID=7, isLearner=True, name="slow", peerURLs=["https://slow"])]
    joiner = joining.Joining(create_cluster(tmp_path), 0, Mock(), 1, patience_s=0.2)
    joiner._members = AsyncMock(return_value=members)
    joiner._is_joining = AsyncMock(return_value=True)
    joiner._remove = AsyncMock(side_effect=lambda _: members.clear())
    await asyncio.wait_for(joiner._await_other_learner(), 30)
    joiner._remove.assert_awaited_once_with(7)


@synchronous
async def test_the_store_leaves_room_for_replicas_on_its_disk_to_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "_room", lambda _: (free, 4 << 30))
    free, cluster = 1 << 30, Rig(tmp_path, "store").cluster
    for replica in cluster.nodes_of("controller"):
        cluster.disk(replica).mkdir(parents=True, exist_ok=True)
    async with in_process(cluster) as nodes:
        # Two have started, and keep a file of their log each. The third needs two.
        await until(lambda: nodes[0]._describe().spare_bytes < free - 4 * 64_000_000)


@pytest.fixture
def hears(tmp_path, monkeypatch):
    """Starts replica 0 on its disk, and lets it ask the others once."""
    cluster = create_cluster(tmp_path)

    async def start(*others):
        reports = AsyncMock(return_value=[CURRENT, *others])
        monkeypatch.setattr(ledger_supervisor, "gather_reports", reports)
        await (supervisor := LedgerSupervisor(cluster, 0))._decide()
        await supervisor._members.close()
        return supervisor

    start.cluster, start.disk = cluster, cluster.disk(Node("controller", 0))
    return start


@synchronous
async def test_a_replica_that_is_down_counts_as_it_last_ran_or_else_as_older(hears):
    assert (await hears(CURRENT, DOWN)).has_older_peer()
    assert (await hears(CURRENT, OF_0_5_1)).has_older_peer()
    assert (await hears(CURRENT, DOWN)).has_older_peer()
    assert not (await hears(CURRENT, CURRENT)).has_older_peer()
    told = await hears(CURRENT, DOWN)
    assert not told.has_older_peer()
    report = replace(await told.answer(GetReport()), release=RELEASE)
    shutil.rmtree(hears.disk)
    assert not (await hears(report, DOWN)).has_older_peer()


@pytest.mark.parametrize("last", [OF_0_5_1, CURRENT])
@synchronous
async def test_terms_go_by_how_a_replica_that_is_down_last_ran(hears, monkeypatch, last):
    report = await (await hears(CURRENT, last)).answer(GetReport())
    monkeypatch.setattr(admin, "gather_reports", AsyncMock(return_value=[report, report, DOWN]))
    [end] = await asyncio.gather(admin.require_terms_kept(hears.cluster), return_exceptions=True)
    assert end is None if last is CURRENT else isinstance(end, InputError)


@synchronous
async def test_earlier_releases_refuse_a_disk_once_every_replica_has_been_upgraded(hears):
    def formats():
        seals = hears.disk.glob("*/seal")
        return [decode_checked(each.read_bytes(), copies.Seal).format for each in seals]

    copies.LedgerCopies(hears.disk).found()
    for last in OF_0_5_1, OF_0_6_0, DOWN:
        await hears(CURRENT, last)
        assert formats() == [2]
    await hears(CURRENT, CURRENT)
    assert formats() == [3]
    (kept := copies.LedgerCopies(hears.disk)).seal(kept.draft(), 5)
    assert formats() == [3]
