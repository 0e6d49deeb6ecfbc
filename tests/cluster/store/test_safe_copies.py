"""Which copies are enough, and which may go, depends on no guess about a node."""

import asyncio

import pytest

from cotune.cluster import find_cluster, scaling
from cotune.cluster.store import repair
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.peers import Standing
from cotune.cluster.store.repair import need_of
from cotune.core.errors import InputError
from cotune.core.tickets import ELSEWHERE, Address
from cotune.storage.checkpoints.nodes.directory import Directory, Member
from rigs.cluster import Rig
from tests.cluster.store.helping import (
    MB,
    files_of,
    healed,
    in_process,
    store_of,
    synchronous,
    until,
)

PODS = 0, 0, 1, 1, ELSEWHERE, ELSEWHERE
MEMBERS = tuple(Member(n, Address(f"host-{n}", 1), pod) for n, pod in enumerate(PODS))


@pytest.mark.parametrize(
    ("holders", "kind", "nodes"),
    [
        ([0, 1, 4], "second copy", [2, 3]),
        ([4, 5], "second copy", [0, 1, 2, 3]),
        ([0, 1, 2, 4], "one fewer", [0, 1, 4]),
    ],
)
def test_repair_takes_a_node_of_unknown_pod_for_no_second_pod(holders, kind, nodes):
    standings = dict.fromkeys(range(len(PODS)), Standing(spare_bytes=10**12))
    need = need_of([MEMBERS[n] for n in holders], MB, Directory(MEMBERS), standings)
    assert need == (kind, [MEMBERS[n] for n in nodes])


@synchronous
async def test_a_node_of_unknown_pod_is_not_added_and_acknowledges_nothing(tmp_path):
    cluster = Rig(tmp_path, "store", pods=PODS[:4]).cluster
    async with in_process(cluster):
        with pytest.raises(InputError, match="give --pod"):
            await scaling.add_store(cluster, "127.0.0.9", None, None)
        await scaling.add_store(cluster, "127.0.0.9", None, 0)
    start, _, end = (path := tmp_path / "cluster.toml").read_text().rpartition("pod = 0\n")
    path.write_text(start + end)
    async with in_process(cluster := find_cluster(tmp_path)) as nodes:
        assert cluster.store_members[4].pod == ELSEWHERE
        await until(lambda: all(node._describe().healed for node in nodes.values()))
        for step in range(24):
            shard = await store_of(cluster, pod=PODS[step % 6], patience=0).put(1, step, b"weights")
            assert {PODS[number] for number in files_of(cluster, shard)} >= {0, 1}


@pytest.mark.parametrize("pods", [(0, 0, 1), (0, 0, 0)])
@synchronous
async def test_a_node_drops_no_copy_that_it_would_be_sent_again(tmp_path, monkeypatch, pods):
    def spare(disk):
        return room - disk.held_bytes if "/store-2/" in str(disk.root) else 10**12

    room = 0
    monkeypatch.setattr(Disk, "spare_bytes", property(spare))
    monkeypatch.setattr(repair, "YOUNG_S", 0.1)
    async with healed(tmp_path, pods=pods) as (cluster, nodes):
        await store_of(cluster, pod=0).put(1, 1, bytes(200_000))
        room, disk = 8_100_000, nodes[2]._disk
        await until(lambda: disk.changes or not pods[2])
        await asyncio.sleep(3)
        assert len(disk.held) == pods[2] and not disk._given_up
