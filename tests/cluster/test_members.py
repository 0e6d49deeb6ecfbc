"""Every wait, majority and address goes by one saved list of the store's members."""

import asyncio
import dataclasses
import os
import shutil
from unittest.mock import AsyncMock

import pytest
import tomlkit
from msgspec.structs import replace

from cotune.cluster import Node, admin, create_cluster, find_cluster, health, scaling, status
from cotune.cluster.calls import Excuse, NodeReport, Unreachable
from cotune.cluster.jobs import operator, overview
from cotune.cluster.metrics import NodeMetrics
from cotune.cluster.revoking import revoke_everywhere
from cotune.cluster.store.membership import Membership
from cotune.controller.client import NoLeader, StoreAway
from cotune.controller.core.work import Reserve
from cotune.core.errors import CotuneError, InputError
from cotune.core.tickets import Address
from rigs.cluster import Process, Rig, eventually
from tests.cluster.store.helping import in_process, store_of, synchronous, until


def all_healed(*groups):
    return until(lambda: all(it._describe().healed for nodes in groups for it in nodes.values()))


def start(rig, cluster, nodes):
    started = [Process(cluster, node, cluster.command(node)) for node in nodes]
    rig.processes += started
    for process in started:
        process.start()
    return started


@synchronous
async def test_an_override_outlasts_restarts_and_ends_everywhere_with_a_return(tmp_path):
    cluster = Rig(tmp_path, "store").cluster
    async with in_process(cluster, [0, 1]) as nodes:
        for node in nodes.values():
            await node.answer(Excuse((2,)))
    async with in_process(cluster, [1]) as second:
        assert second[1]._peers.directory.overridden == {2}
        async with in_process(cluster, [0]) as first:
            await all_healed(first, second)
            async with in_process(cluster, [2]) as back:
                await all_healed(first, second, back)
                nodes = (first | second | back).values()
                assert not any(node._peers.directory.overridden for node in nodes)
        async with in_process(cluster, [2]):
            await store_of(cluster).put(1, 1, b"weights")


@pytest.mark.parametrize("host", ["127.0.0.0", "127.0.0.9"])
@pytest.mark.parametrize("old_disk", ["old", "wiped"])
def test_a_replacement_takes_its_place_and_the_old_machine_never_does(tmp_path, host, old_disk):
    before = create_cluster(tmp_path).store_members
    after = *before[:2], replace(before[2], address=Address(host, 7411))
    other, _ = Membership(tmp_path / "other", before, 0), Membership(tmp_path / "old", before, 2)

    def meet(node):
        for _ in "ab":
            node.learn(other.members)
            other.learn(node.members)
        assert other[2].address == after[2].address

    meet(Membership(tmp_path / "new", after, 2))
    other = Membership(tmp_path / "other", after, 0)
    meet(Membership(tmp_path / old_disk, before, 2))


@synchronous
async def test_status_passes_over_a_node_that_only_some_know_to_be_removed(tmp_path, monkeypatch):
    cluster = Rig(tmp_path, "store", 4).cluster
    tables = list(cluster.file.stores)
    tables[3] = tables[3].model_copy(update={"removed": True})
    file = cluster.file.model_copy(update={"stores": tuple(tables)})
    behind = NodeReport(state="serving", needs=(3,), out_of_touch=(3,))

    async def reports(_, nodes, *__):
        return [behind if node.kind == "store" else Unreachable("") for node in nodes]

    monkeypatch.setattr(status, "gather_reports", reports)
    assert not (await health(dataclasses.replace(cluster, file=file))).waiting_for


@pytest.mark.parametrize("replicas", [1, 2])
@synchronous
async def test_only_one_side_of_an_even_cut_adds_a_node(tmp_path, monkeypatch, replicas):
    cluster = Rig(tmp_path, "store", 4).cluster
    heard = *cluster.nodes_of("controller")[:replicas], *cluster.nodes_of("store")[:2]
    reports = dict.fromkeys(cluster.supervised, Unreachable("it is cut off"))
    reports |= dict.fromkeys(heard, NodeReport(state="serving"))
    monkeypatch.setattr(scaling, "as_it_runs", AsyncMock(return_value=(cluster, reports)))
    adding = scaling.add_store(cluster, "127.0.0.1", None, None)
    [outcome] = await asyncio.gather(adding, return_exceptions=True)
    assert isinstance(outcome, CotuneError) == (replicas == 1)


@synchronous
async def test_once_most_nodes_are_lost_and_overridden_every_command_ends(tmp_path):
    with Rig(tmp_path, "store", 5) as rig:
        cluster, lost = rig.cluster, rig.nodes[2:]
        start(rig, cluster, [*cluster.nodes_of("controller"), *rig.nodes[:2]])

        async def waits_for(nodes):
            found = await health(cluster)
            answering = sum(each.state != "unreachable" for each in found.nodes)
            return answering == 5 and found.overridable == tuple(map(str, nodes))

        await eventually(lambda: waits_for(lost))
        await admin.override(cluster, lost)
        await revoke_everywhere(cluster, "leaked")
        await admin.issue_ticket(cluster, "job")
        await eventually(lambda: waits_for([]))
        with pytest.raises(InputError, match="not overridden"):
            await scaling.drain(cluster, "store:0", False, print)
        cluster, added = await scaling.add_store(cluster, "127.0.0.1", None, None)
        start(rig, cluster, [added])
        async with asyncio.timeout(120):
            for node in lost:
                await scaling.drain(cluster, str(node), True, print)


@synchronous
async def test_replicas_and_their_host_follow_a_store_that_is_replaced_elsewhere(tmp_path):
    with Rig(tmp_path / "stores", "store", pods=(0, 0, 0)) as rig:
        await rig.start()
        shutil.copytree(rig.cluster.folder, tmp_path / "desk", ignore=shutil.ignore_patterns("st*"))
        desk, cluster = find_cluster(tmp_path / "desk"), rig.cluster
        replicas = start(rig, desk, desk.nodes_of("controller"))
        await admin.wait_until_ready(desk)
        for host in "567":
            cluster, node = await scaling.add_store(cluster, f"127.0.0.{host}", None, 1)
            start(rig, cluster, [node])
            await admin.wait_until_serving(cluster, node, 120)
        for number in range(3):
            await scaling.drain(cluster, str(Node("store", number)), False, print)
            rig[number].kill()

        async def leader_reaches_the_store():
            try:
                await operator(desk).command(Reserve("fork"))
            except (StoreAway, NoLeader):
                return False
            return True

        await eventually(leader_reaches_the_store, 60)
        assert (await overview(desk)).cluster.nodes[3].node == "store:3"
        assert all("store_moved" in each.log.read_text() for each in replicas)
        for replica in replicas:
            replica.kill()
        with pytest.raises(CotuneError, match="store:3, store:4, store:5 still run"):
            await admin.require_stopped(desk)


@synchronous
async def test_a_repeated_add_does_not_pass_over_another_pod(tmp_path):
    async with in_process(cluster := Rig(tmp_path, "store", pods=(0, 0, 0)).cluster):
        cluster, node = await scaling.add_store(cluster, "127.0.0.9", None, 0)
        with pytest.raises(InputError, match="another pod"):
            await scaling.add_store(cluster, "127.0.0.9", cluster.table(node).port, 1)


@synchronous
async def test_a_drain_succeeds_with_a_file_that_lacks_a_new_pod(tmp_path):
    cluster, said = Rig(tmp_path, "store", pods=(0, 0, 0, 1)).cluster, []
    document = tomlkit.parse((path := tmp_path / "cluster.toml").read_text())
    del document["stores"][3], document["pods"][1]
    path.write_text(tomlkit.dumps(document))
    async with in_process(cluster):
        await scaling.drain(find_cluster(tmp_path), "store:0", False, said.append)
    assert "removed = true" in said[-1]


@pytest.mark.parametrize("spoil", [os.mkdir, os.mkfifo], ids=["failing", "hung"])
@synchronous
async def test_a_store_nodes_bad_disk_stops_no_command_or_replica_on_its_host(tmp_path, spoil):
    cluster = Rig(tmp_path, "store").cluster
    (disk := cluster.disk(Node("store", 0))).mkdir(parents=True, exist_ok=True)
    spoil(disk / "members.json")
    assert len((await status.health(cluster)).nodes) == len(cluster.supervised)
    await NodeMetrics(cluster).refresh()
