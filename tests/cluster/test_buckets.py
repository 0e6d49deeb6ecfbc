"""However two store nodes stall as they admit one job, its name leads to one bucket for good."""

import asyncio
import random
from unittest.mock import AsyncMock, Mock

import pytest

from cotune.cluster import create_cluster, store_supervisor
from cotune.cluster.garage import GarageError
from cotune.cluster.store_supervisor import StoreSupervisor
from cotune.core.errors import CotuneError
from tests.controller.rig import synchronous


class Tables:
    """Garage's rows of one key. A call can stall anywhere, even between its check and its write."""

    def __init__(self, seed):
        self.chance, self.has_key, self.opened, self.named = random.Random(seed), False, set(), []

    async def stall(self):
        for _ in range(self.chance.choice([0, 1, 5, 100])):
            await asyncio.sleep(0)

    async def call(self, operation, body=None, **query):
        await self.stall()
        name = self.named[-1] if self.named else None
        match operation:
            case "GetKeyInfo" if not self.has_key:
                raise GarageError("no such key", 404)
            case "GetKeyInfo":
                listed = [{"id": b, "localAliases": ["job"] * (b == name)} for b in self.opened]
                return {"buckets": listed}
            case "ImportKey":
                self.has_key = True
            case "CreateBucket":
                return {"id": self.chance.randbytes(8).hex()}
            case "GetBucketInfo":
                return {"id": query["search"]}
            case "AllowBucketKey":
                self.opened.add(body["bucketId"])
            case "AddBucketAlias":
                if name not in (None, body["bucketId"]):
                    raise GarageError(f"points to different bucket: {name}")
                await self.stall()
                self.named.append(body["bucketId"])


@pytest.fixture
def supervisors(tmp_path, monkeypatch):
    cluster = create_cluster(tmp_path)
    supervisors = [StoreSupervisor(cluster, number, Mock()) for number in range(3)]

    async def reports(_, nodes):
        return [supervisors[node.number]._describe() for node in nodes]

    monkeypatch.setattr(store_supervisor, "gather_reports", reports)
    monkeypatch.setattr(store_supervisor, "_POLL_S", 0)
    for name in ("reach", "fetch_jobs", "learn_jobs"):
        monkeypatch.setattr(store_supervisor, name, AsyncMock())
    for each in supervisors:
        each._connected = each._jobs_from = {0, 1, 2}
    return supervisors


@synchronous
async def test_nodes_that_admit_one_job_at_once_name_one_bucket(supervisors):
    async def admit(supervisor, tables):
        supervisor._serving = tables
        while True:
            try:
                return await supervisor.answer(store_supervisor.Admit("job"))
            except CotuneError:
                await asyncio.sleep(0)

    contested = 0
    for seed in range(30):
        tables = Tables(seed)
        await asyncio.wait_for(asyncio.gather(*(admit(each, tables) for each in supervisors)), 60)
        assert len(set(tables.named)) == 1, seed
        contested += len(tables.opened) > 1
    assert contested
