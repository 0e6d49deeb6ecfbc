"""What a ticket may do on real store nodes, and what a stranger may not."""

import asyncio
import os

import aiohttp
import pytest
from msgspec.structs import replace

from cotune.cluster import calls, create_cluster, issue_ticket
from cotune.cluster.store.migration import GetCatalog
from cotune.cluster.store.peers import GetNews
from cotune.core.errors import CotuneError
from cotune.storage.checkpoints import Store, StoreError
from cotune.storage.checkpoints.failures import Failure, Final
from cotune.storage.checkpoints.nodes import calls as node_calls
from cotune.storage.checkpoints.nodes import messages
from cotune.storage.checkpoints.nodes.messages import Done, Object, Priority
from cotune.transport import Refused, connect
from cotune.transport.certificates import context
from rigs.cluster import Rig
from tests.cluster.store.helping import MB, files_of, store_of, synchronous


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("access"), "store") as rig:
        asyncio.run(rig.start())
        yield rig.cluster


async def ask_as(cluster, job, request):
    caller = node_calls.Caller(f"job:{job}", cluster.credentials(f"job:{job}"), 0)
    return await caller.ask(cluster.store_members[0], request, Done)


@pytest.mark.parametrize("size", [0, 1, 4095, 4096, 4 * MB, 4 * MB + 1, 9_000_001])
@synchronous
async def test_an_object_is_on_two_disks_and_comes_back_whole_or_in_any_range(cluster, size):
    store, data = store_of(cluster, patience=0), os.urandom(size)
    shard = await store.put(1, size, data)
    assert [path.read_bytes() for path in files_of(cluster, shard).values()][:2] == [data] * 2
    assert await store.get(shard) == data
    for start, stop in (0, 8), (size // 3, size // 2 + 1), (max(size - 1, 0), size + 9):
        assert await store._read(shard.key, start, stop) == data[start:stop]


@synchronous
async def test_a_ticket_acts_on_its_own_job_alone(cluster):
    mine, theirs = [await issue_ticket(cluster, job) for job in ("mine", "their job/ü")]
    assert await issue_ticket(cluster, "mine") == mine
    shard = await Store(theirs.store).put(1, 1, b"weights")
    thief = Store(replace(mine.store, bucket=theirs.store.bucket), patience=0)
    for attempt in (thief.get(shard), thief.put(1, 2, b"x"), thief.empty()):
        with pytest.raises(StoreError, match="only its own"):
            await attempt
    [described], *_ = await Store(theirs.store)._backend._objects("")
    for request in (
        messages.Delete(0, [described]),
        messages.Copy(0, described, Priority.UPLOAD, 1),
        GetNews(0, (), 0, 0),
        GetCatalog(0),
    ):
        with pytest.raises(Final, match="only its own"):
            await ask_as(cluster, "mine", request)
    # Nor does a deletion under the same key and stamp reach another job's object.
    await ask_as(
        cluster, "mine", messages.Delete(0, [replace(described, bucket=mine.store.bucket)])
    )
    assert len(files_of(cluster, shard)) >= 2
    assert await Store(theirs.store).get(shard) == b"weights"
    with pytest.raises(Refused):
        await connect(cluster.store_members[0].address, "supervisor:store:0", mine.credentials)


@synchronous
async def test_another_clusters_ticket_is_refused(cluster, tmp_path):
    foreign = create_cluster(tmp_path).ticket("job").store
    stranger = Store(replace(foreign, endpoints=cluster.ticket("job").store.endpoints), patience=0)
    with pytest.raises(StoreError, match="issue the ticket again"):
        await stranger.contents()


@pytest.mark.parametrize("key", ["", "a~b", "a+b", "x" * 181, "line\n"])
@synchronous
async def test_a_key_that_no_file_could_be_named_after_is_refused(cluster, key):
    described = Object(cluster.store_name("odd"), key, "0" * 16, 0, "0" * 32)
    with pytest.raises(Failure):
        await ask_as(cluster, "odd", messages.Put(0, described, Priority.UPLOAD))
    assert not (await store_of(cluster, "odd").contents()).keys


@synchronous
async def test_the_s3_port_serves_a_job_its_own_bucket_and_nobody_else(cluster):
    access, other = (cluster.ticket(job).store for job in ("tools", "other"))
    shard = await Store(access).put(1, 1, data := os.urandom(5 * MB))
    tls = context(access.credentials, False)
    async with aiohttp.ClientSession() as session:
        for bucket in (f"{endpoint}/{access.bucket}" for endpoint in access.endpoints):
            assert await (await session.get(f"{bucket}/{shard.key}", ssl=tls)).read() == data
            for body in (b"", b"hello"):
                assert (await session.put(f"{bucket}/note", data=body, ssl=tls)).status == 200
                assert await (await session.get(f"{bucket}/note", ssl=tls)).read() == body
            listed = await (await session.get(f"{bucket}?list-type=2", ssl=tls)).text()
            assert f"<Key>{shard.key}</Key>" in listed and "<Key>note</Key>" in listed
            assert (await session.delete(f"{bucket}/note", ssl=tls)).status == 204
            assert (await session.get(f"{bucket}/note", ssl=tls)).status == 404
        url = f"{bucket}/{shard.key}"
        assert (await session.get(url, ssl=context(other.credentials, False))).status == 403
        for each in (url, url.replace("https", "http")):
            with pytest.raises(aiohttp.ClientError):
                await session.get(each, ssl=False)


@synchronous
async def test_connections_are_used_again(cluster, monkeypatch):
    async def counted(*arguments):
        dials.append(arguments[0])
        return await dial(*arguments)

    dial, dials = node_calls.dial, []
    monkeypatch.setattr(node_calls, "dial", counted)
    for number in range(20):
        await Store(cluster.store_access(f"job-{number}")).contents()
    assert len(dials) < 10


def test_a_supervisor_of_another_format_is_refused_by_name(cluster, monkeypatch):
    monkeypatch.setattr(calls, "CALLS_FORMAT", 2)
    with pytest.raises(CotuneError, match=r"it runs cotune .*, of supervisor format 1"):
        asyncio.run(calls.call(cluster, cluster.node("store:0"), calls.GetReport(), timeout=60))
