"""Nodes refuse those from before the last release, and wait while the store may have to go back."""

import asyncio
from unittest.mock import AsyncMock

import msgspec
import pytest

from cotune.cluster import calls, node, upgrading
from cotune.cluster.calls import NodeReport, Unreachable
from cotune.cluster.model import Node
from cotune.cluster.places import Place
from cotune.cluster.store.peers import Peers
from cotune.storage.checkpoints.hedging import finish
from rigs.cluster import Rig
from tests.cluster.store.helping import in_process, synchronous, until


@pytest.mark.parametrize("is_of_today", [True, False], ids=["refused", "not upgraded"])
@synchronous
async def test_it_leads_only_once_the_stores_move_has_begun(tmp_path, monkeypatch, is_of_today):
    cluster, replica, led, asked = Rig(tmp_path, "store").cluster, Node("controller", 0), [], []
    members = cluster.store_members
    refused = NodeReport(state="failing", stores=members, is_unmoved=True)
    waiting = refused if is_of_today else Unreachable("it runs 0.4.0", is_too_old=True)
    answers = [Unreachable("it is starting"), waiting, waiting, waiting]

    async def reports(_, nodes, *__):
        asked.append(bool(led))
        answer = answers.pop(0) if answers else NodeReport(state="serving", stores=members)
        return [answer for _ in nodes]

    monkeypatch.setattr(upgrading, "gather_reports", reports)
    monkeypatch.setattr(node.LedgerSupervisor, "run", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(node, "_replica", lambda *_: led.append(1) or asyncio.Event().wait())
    cluster.disk(replica).mkdir(parents=True, exist_ok=True)
    (cluster.disk(replica) / "promised").write_text("1")
    for is_done in lambda: len(asked) > 1 or led, lambda: led:  # It is restarted in between.
        task = asyncio.create_task(node._supervise(cluster, replica, Place(cluster, replica)))
        await until(is_done)
        await finish(task)
    assert asked == [False] * 5


@synchronous
async def test_store_nodes_that_have_refused_are_waited_for_through_a_restart(
    tmp_path, monkeypatch
):
    cluster, replica = Rig(tmp_path, "store").cluster, Node("controller", 0)
    refused = NodeReport(state="failing", stores=cluster.store_members, is_unmoved=True)
    answers = [[refused], [Unreachable("")], [NodeReport(state="serving", stores=refused.stores)]]
    monkeypatch.setattr(upgrading, "gather_reports", reports := AsyncMock(side_effect=answers))
    monkeypatch.setattr(upgrading, "_STORES_AWAITED_S", 0)
    cluster.disk(replica).mkdir(parents=True, exist_ok=True)
    (cluster.disk(replica) / "promised").write_text("1")
    await upgrading.Upgrade(cluster, replica).await_store()
    assert reports.await_count == 3


@pytest.mark.parametrize("fields", [{}, {"is_unmoved": False}], ids=["0.5.0", "0.5.1"])
@synchronous
async def test_a_supervisor_from_before_the_last_release_is_named(tmp_path, monkeypatch, fields):
    reply = {"format": 1, "release": "0.5.0", "body": {"state": "serving"} | fields}
    monkeypatch.setattr(calls, "ask", AsyncMock(return_value=msgspec.msgpack.encode(reply)))
    [report] = await calls.gather_reports(Rig(tmp_path, "store").cluster, [Node("store", 0)])
    assert report == NodeReport(state="serving") if fields else "cotune 0.5.0," in report.why
    assert not report.can_be_excused


@synchronous
async def test_a_store_node_from_before_the_last_release_is_no_peer(tmp_path, monkeypatch):
    def standing(peers):
        is_old = peers.membership.own.number == 2
        return msgspec.structs.replace(real.fget(peers), fails_writes=None if is_old else False)

    real = Peers.standing
    monkeypatch.setattr(Peers, "standing", property(standing))
    async with in_process(Rig(tmp_path, "store").cluster) as nodes:
        await until(lambda: nodes[2]._peers.in_touch.keys() == {0, 1})
        await until(lambda: nodes[0]._peers.absent == {2})
