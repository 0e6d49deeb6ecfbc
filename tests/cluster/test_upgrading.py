"""A newly upgraded replica writes nothing while the store may yet have to go back."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from cotune.cluster import node, upgrading
from cotune.cluster.calls import NodeReport, Unreachable
from cotune.cluster.model import Node
from cotune.cluster.places import Place
from cotune.storage.checkpoints.hedging import finish
from rigs.cluster import Rig
from tests.cluster.store.helping import synchronous, until


@pytest.mark.parametrize("is_of_today", [True, False], ids=["refused", "not upgraded"])
@synchronous
async def test_it_leads_only_once_the_stores_move_has_begun(tmp_path, monkeypatch, is_of_today):
    cluster, replica, led, asked = Rig(tmp_path, "store").cluster, Node("controller", 0), [], []
    members = cluster.store_members
    waiting = NodeReport(state="failing", stores=members * is_of_today, is_unmoved=is_of_today)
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
