"""Catching up, against a stand-in for Garage's admin API."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from cotune.cluster import create_cluster, healing
from cotune.cluster.garage import Garage, GarageError
from cotune.cluster.store_supervisor import StoreSupervisor


class BusyPeers:
    """Their comparisons never end. This node lacks a row until it has asked a few times."""

    stretched = float

    def __init__(self):
        self.counts_asked = self.comparisons_queued = 0

    async def call(self, operation, body=None, *, node):
        answer = None
        if operation == "GetNodeStatistics":
            self.counts_asked += node == "self"
            rows = 1 if node == "self" and self.counts_asked < 3 else 2
            answer = {"freeform": "".join(f"  {table}  {rows} \n" for table in healing._TABLES)}
        elif operation == "ListWorkers":
            answer = [{"id": 1, "name": "object sync", "queueLength": 200}]
        elif operation == "LaunchRepairOperation":
            self.comparisons_queued += 1
        return {"error": {}, "success": {node: answer}}


def test_a_node_stops_waiting_once_it_lacks_no_row_and_queues_nothing_on_a_busy_peer():
    garage = BusyPeers()
    asyncio.run(asyncio.wait_for(healing._fetch_rows(garage, ["peer"], healing._TABLES), 60))
    assert (garage.counts_asked, garage.comparisons_queued) == (3, 0)


class RestartedPeers:
    """The first message to each is lost. One that answers again gets whatever is written."""

    stretched = float

    def __init__(self):
        self.tried, self.reached, self.have_the_key = set(), set(), set()

    async def buckets(self):
        return [{"id": "new", "localAliases": []}] if self.have_the_key else None

    async def call(self, operation, body=None, *, node="self"):
        if operation == "ImportKey":
            self.have_the_key = set(self.reached)
        elif operation == "CreateBucket":
            return {"id": "new"}
        elif node not in self.tried:
            self.tried.add(node)
            return {"error": {node: "connection reset"}, "success": {}}
        self.reached.add(node)
        return {"error": {}, "success": {node: None}}


def test_a_new_jobs_key_is_made_only_once_every_connected_node_has_answered(tmp_path, monkeypatch):
    monkeypatch.setattr("cotune.cluster.buckets._buckets_of", lambda garage, _: garage.buckets())
    monkeypatch.setattr("cotune.cluster.store_supervisor._REACHING_S", 60)
    monkeypatch.setattr("cotune.cluster.store_supervisor.fetch_jobs", AsyncMock())
    supervisor, garage = StoreSupervisor(create_cluster(tmp_path), 0, Mock()), RestartedPeers()
    supervisor._serving, supervisor._connected = garage, {0, 1, 2}
    supervisor._require_all_to_know_jobs = AsyncMock()
    asyncio.run(supervisor._admit("new"))
    assert garage.have_the_key == set(supervisor._ids)


def test_a_node_that_lags_unnoticed_heals_again_but_not_for_rows_on_their_way(
    tmp_path, monkeypatch
):
    lacking = AsyncMock(side_effect=[False, True, False, GarageError("frozen"), True, True])
    supervisor, heals = StoreSupervisor(create_cluster(tmp_path), 0, Mock()), []

    async def heal(*_):
        heals.append((lacking.await_count, supervisor._describe().healed))
        if len(heals) == 2:
            raise EOFError
        return []

    for name, value in {"lacks_rows": lacking, "heal": heal, "_COUNT_S": 0, "_CALM_S": 0}.items():
        monkeypatch.setattr(f"cotune.cluster.store_supervisor.{name}", value)
    supervisor._connected = {0, 1, 2}
    with pytest.raises(EOFError):
        asyncio.run(asyncio.wait_for(supervisor._serve(Mock()), 60))
    assert heals == [(0, False), (6, False)]


def test_a_busy_machine_launches_no_repair_twice(monkeypatch):
    async def call(operation, body=None, *, node):
        await asyncio.sleep(0.05)
        return {"error": {}, "success": {node: None}}

    monkeypatch.setattr(healing, "_TIMEOUTS_S", (0.001, 60))
    for node, lag_s in [("self", 0.0), ("peer", 15.0)]:
        garage = Garage(Mock(), Mock())
        garage.call, garage._lag_s = AsyncMock(side_effect=call), lag_s
        asyncio.run(healing._on(garage, node, "LaunchRepairOperation"))
        garage.call.assert_awaited_once()
