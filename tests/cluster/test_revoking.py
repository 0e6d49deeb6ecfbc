"""A ticket that is revoked, or whose secret is changed, stays ended."""

import asyncio
import contextlib
import dataclasses
import errno
import shutil
import socket

import pytest

from cotune.cluster import create_cluster, revoking
from cotune.cluster.admin import require_stopped
from cotune.cluster.calls import NodeReport, answer_calls
from cotune.cluster.files import hold_lock, make_folder
from cotune.cluster.revoking import Register, revoke_everywhere
from cotune.cluster.schema import CheckpointsTable, S3Table
from cotune.core.errors import CotuneError
from tests.controller.rig import synchronous, until
from tests.storage.test_store import run


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(revoking, "_TRADE_S", 0.2)
    cluster = create_cluster(tmp_path)
    for node in cluster.nodes:
        make_folder(cluster.disk(node))
    return cluster


@contextlib.asynccontextmanager
async def registers(cluster, nodes):
    async with contextlib.AsyncExitStack() as stack:
        yield [await start(stack, cluster, node) for node in nodes]


async def start(stack, cluster, node):
    register = Register(cluster, node)

    async def answer(request):
        register.save(request.jobs)
        known = register.is_informed
        return NodeReport(state="serving", revoked=register.jobs, knows_revoked=known)

    stack.callback((await answer_calls(cluster, node, answer)).close)
    running = asyncio.create_task(register.run())
    stack.push_async_callback(asyncio.wait, [running])
    stack.callback(running.cancel)
    return register


async def revoke_and_lose_the_replicas(cluster):
    async with registers(cluster, cluster.supervised):
        await revoke_everywhere(cluster, "leaked")
    for node in cluster.nodes_of("controller"):
        shutil.rmtree(cluster.disk(node))


def test_a_revocation_outlasts_every_replica_in_ones_own_s3_service(cluster):
    async def test(store, _):
        checkpoints = CheckpointsTable(s3=S3Table(endpoints=store.urls, bucket="bucket"))
        file = cluster.file.model_copy(update={"stores": (), "checkpoints": checkpoints})
        own = dataclasses.replace(cluster, file=file)
        (own.folder / "s3-key").write_text("id\nsecret\n")
        await revoke_and_lose_the_replicas(own)
        async with registers(own, own.supervised) as replicas:
            await until(lambda: all(each.current for each in replicas))
            assert all(each.jobs == {"leaked"} for each in replicas)

    run(test)


@synchronous
async def test_replicas_on_empty_disks_honour_no_ticket_until_the_stores_answer(cluster):
    await revoke_and_lose_the_replicas(cluster)
    async with registers(cluster, cluster.nodes_of("controller")) as replicas:
        await asyncio.sleep(1)
        assert not any(each.current for each in replicas)
        async with registers(cluster, cluster.nodes_of("store")):
            await until(lambda: all(each.current for each in replicas))
        assert all(each.jobs == {"leaked"} for each in replicas)


@synchronous
async def test_full_disks_save_a_revocation(cluster, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async with registers(cluster, cluster.supervised) as nodes:
        await until(lambda: all(each.current for each in nodes))
        monkeypatch.setattr(revoking, "write_private", full)
        for job in ("leaked", "another"):
            await revoke_everywhere(cluster, job)
    for node in cluster.supervised:
        assert Register(cluster, node).jobs == {"leaked", "another"}


@synchronous
async def test_a_stalled_node_is_not_taken_for_stopped(cluster):
    node = cluster.node("store:1")
    await require_stopped(cluster)
    with hold_lock(cluster.lock(node), "it"), pytest.raises(CotuneError, match="store:1 still"):
        await require_stopped(cluster, [node])
    with socket.create_server(tuple(cluster.table(node).supervisor)):
        with pytest.raises(CotuneError, match="store:1 may still run"):
            await require_stopped(cluster)
        await require_stopped(cluster, [node])
