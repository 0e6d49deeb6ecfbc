"""What no grant pays for keeps to the `store_cap` of the links at both of its ends."""

import os
import time

import pytest
from msgspec.structs import replace

from cotune.cluster import create_cluster, find_cluster
from cotune.storage.checkpoints import Store, hedging
from tests.cluster.store.helping import in_process, store_of, synchronous, until
from tests.cluster.store.test_placing import TWO_PODS, Counting

CAP = 1e6


def capped(folder, stores, pod):
    hosts = [f"127.0.0.{2 + number}" for number in range(len(stores))]
    create_cluster(folder, stores=hosts, store_pods=stores)
    file = folder / "cluster.toml"
    tables = (file.read_text() + '\n[[pods]]\nspine = "100 Gb/s"\n').split("[[pods]]")
    tables[pod + 1] = '\nstore_cap = "8 Mb/s"' + tables[pod + 1]
    file.write_text("[[pods]]".join(tables))
    return find_cluster(folder)


async def serving(nodes):
    await until(lambda: all(len(it._peers.in_touch) == len(nodes) - 1 for it in nodes.values()))


@synchronous
async def test_a_worker_does_not_race_a_copy_that_a_cap_holds_back(tmp_path, monkeypatch):
    monkeypatch.setattr(hedging, "REVIEW_S", 0.6)
    async with in_process(cluster := capped(tmp_path, TWO_PODS, 0)) as nodes:
        await serving(nodes)
        await store_of(cluster, pacer=(grant := Counting()), pod=1).put(1, 1, os.urandom(2_500_000))
        assert not grant.spent


@pytest.mark.parametrize("pod", [0, 1])
@synchronous
async def test_a_worker_whose_pod_has_lost_its_nodes_keeps_to_their_cap(tmp_path, pod):
    async with in_process(cluster := capped(tmp_path, TWO_PODS, pod), (0, 1)) as nodes:
        await serving(nodes)
        for node in nodes.values():
            node._membership.override([2, 3])
        began, data = time.monotonic(), os.urandom(300_000)
        await store_of(cluster, pacer=Counting(), pod=1).put(1, 1, data)
        assert len(data) / (time.monotonic() - began) < CAP


@pytest.mark.parametrize("where", [{"pod": 1}, {}])
@synchronous
async def test_a_download_keeps_to_the_cap_of_a_pod_with_no_node(tmp_path, where):
    async with in_process(cluster := capped(tmp_path, (0, 0, 0), 1)) as nodes:
        await serving(nodes)
        shard = await store_of(cluster, pod=0).put(1, 1, data := os.urandom(500_000))
        began = time.monotonic()
        assert await store_of(cluster, **where).get(shard) == data
        assert len(data) / (time.monotonic() - began) < CAP


@synchronous
async def test_so_does_the_upload_of_a_fork_on_a_host_of_unknown_pod(tmp_path):
    async with in_process(cluster := capped(tmp_path, (0, 0, 0), 1)) as nodes:
        await serving(nodes)
        began = time.monotonic()
        await store_of(cluster).put(1, 1, data := os.urandom(300_000))
        assert len(data) / (time.monotonic() - began) < CAP


@pytest.mark.parametrize("way", ["up", "down"])
@synchronous
async def test_so_does_a_ticket_from_before_its_pod_had_nodes(tmp_path, way):
    async with in_process(cluster := capped(tmp_path, TWO_PODS, 1), (0, 1)) as nodes:
        await serving(nodes)
        for node in nodes.values():
            node._membership.override([2, 3])
        shard = await store_of(cluster, pod=0).put(1, 1, data := os.urandom(500_000))
        access = cluster.ticket("job").store
        old = replace(access, endpoints=access.endpoints[:2], pod=0, pods=())
        store, began = Store(old, Counting(), pod=1), time.monotonic()
        await (store.put(1, 2, data) if way == "up" else store.get(shard))
        assert len(data) / (time.monotonic() - began) < CAP
