"""Store nodes are added and drained under a job that keeps its first ticket."""

import asyncio
import itertools
import os
import random
import shutil

import pytest
from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.cluster import Node, create_cluster, find_cluster, health, scaling
from cotune.core.errors import InputError
from rigs.cluster import Process, Rig
from tests.cluster.commands import run_command
from tests.cluster.store.helping import files_of, store_of, synchronous, until


async def keep_saving(store, saved):
    for step in itertools.count():
        data = random.Random(step).randbytes(300_000)
        saved[await store.put(1, step, data)] = data
        await asyncio.sleep(0.1)


@synchronous
async def test_one_command_adds_a_node_and_one_drains_another(tmp_path):
    cluster, saved = create_cluster(tmp_path), {}
    await run_command(cluster, "up", "--detach")
    try:
        saving = asyncio.create_task(keep_saving(store := store_of(cluster), saved))
        with pytest.raises(InputError, match="3 store nodes must stay"):
            await scaling.drain(cluster, "store:0", False, print)
        await run_command(cluster, "add-store")
        grown = find_cluster(tmp_path)
        await until(lambda: any(3 in files_of(grown, shard) for shard in saved))
        await run_command(cluster, "drain", "store:0")
        assert not any(0 in files_of(grown, shard) for shard in saved)
        assert not saving.done() and saving.cancel()
        await run_command(cluster, "down")
        shutil.rmtree(cluster.disk(Node("store", 1)))
        await run_command(cluster, "up", "--detach")
        nodes = [each.node for each in (await health(cluster)).nodes[3:]]
        assert nodes == ["store:1", "store:2", "store:3"]
        assert {shard: await store.get(shard) for shard in saved} == saved
    finally:
        CliRunner().invoke(app, ["down", "--cluster", str(tmp_path)])


@synchronous
async def test_a_lost_node_is_replaced_by_one_that_only_its_own_file_names(tmp_path):
    with Rig(tmp_path / "old", "store") as rig:
        await rig.start()
        store = store_of(rig.cluster)
        saved = {await store.put(1, n, data): data for n in range(9) if (data := os.urandom(99))}
        rig[0].kill()
        shutil.copytree(tmp_path / "old", tmp_path / "new", ignore=lambda *_: ["nodes"])
        cluster, node = await scaling.add_store(
            find_cluster(tmp_path / "new"), "127.0.0.1", None, None
        )
        rig.processes.append(Process(cluster, node, cluster.command(node)))
        rig[3].start()
        await scaling.drain(cluster, "store:0", True, print)
        rig[1].kill()
        rig[2].kill()
        rig[2].start()
        assert {shard: await store.get(shard) for shard in saved} == saved
        assert "store:3" in [each.node for each in (await health(rig.cluster)).nodes]


@synchronous
async def test_two_nodes_that_drain_at_once_leave_nothing_to_each_other(tmp_path):
    with Rig(tmp_path, "store", count=5) as rig:
        await rig.start()
        store = store_of(rig.cluster)
        shards = [await store.put(1, step, os.urandom(99)) for step in range(100)]
        await asyncio.gather(
            *(scaling.drain(rig.cluster, f"store:{n}", False, print) for n in "01")
        )
        for shard in shards:
            assert len(holders := files_of(rig.cluster, shard).keys()) > 1 and holders <= {2, 3, 4}


@pytest.mark.parametrize(
    ("host", "port", "pod", "why"),
    [
        ("127.0.0.1:7", None, None, "--host"),
        ("127.0.0.1", 70_000, None, "--port"),
        ("127.0.0.1", None, 9, "pods are 0 to 1"),
    ],
)
@synchronous
async def test_a_bad_node_leaves_the_file_as_it_was(tmp_path, monkeypatch, host, port, pod, why):
    cluster = create_cluster(tmp_path)
    before = (tmp_path / "cluster.toml").read_text()
    monkeypatch.setattr(scaling, "_running", lambda _: asyncio.sleep(0, cluster))
    with pytest.raises(InputError, match=why):
        await scaling.add_store(cluster, host, port, pod)
    assert (tmp_path / "cluster.toml").read_text() == before
