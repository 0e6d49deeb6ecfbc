"""The S3 port does what a request says, or nothing."""

import asyncio
import base64
import contextlib
import os
import ssl
from collections import Counter

import aiohttp
import pytest
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from cotune.cluster.store import s3_port, s3_requests
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.node import StoreNode
from cotune.cluster.store.transfers import Transfers
from cotune.storage.checkpoints.backend import Upload
from cotune.storage.checkpoints.failures import Failure, Final
from cotune.storage.checkpoints.hedging import Progress
from cotune.storage.checkpoints.nodes.messages import List, Object, Priority, Put
from cotune.transport.certificates import context, showing
from rigs.cluster import Rig
from tests.cluster.store.helping import (
    MB,
    files_of,
    flip_a_bit,
    healed,
    in_process,
    s3,
    store_of,
    synchronous,
    until,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("s3"), "store") as rig:
        asyncio.run(rig.start())
        yield rig.cluster


@contextlib.asynccontextmanager
async def half_a_put(cluster, job, key):
    access, address = cluster.ticket(job).store, cluster.file.stores[0].address
    reader, writer = await asyncio.open_connection(*address, ssl=context(access.credentials, False))
    writer.write(f"PUT /{access.bucket}/{key} HTTP/1.1\r\nHost: a\r\n".encode())
    writer.write(b"Content-Length: 4\r\n\r\nab")
    try:
        yield reader
    finally:
        writer.transport.abort()


@pytest.mark.parametrize("host", [None, "elsewhere.example"])
@synchronous
async def test_its_certificate_passes_the_strictest_check_at_its_own_host_alone(cluster, host):
    credentials, address = cluster.ticket("job").credentials, cluster.file.stores[0].address
    tls = showing(credentials, listening=False)
    tls.load_verify_locations(cadata=credentials.authority)
    tls.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13 on.
    with pytest.raises(ssl.SSLCertVerificationError) if host else contextlib.nullcontext():
        _, writer = await asyncio.open_connection(*address, ssl=tls, server_hostname=host)
        writer.transport.abort()


def test_boto3_can_list_get_put_and_delete_and_is_refused_all_else(cluster, tmp_path):
    boto3 = pytest.importorskip("boto3")
    from botocore.config import Config
    from botocore.exceptions import ClientError

    access, data = cluster.ticket("boto").store, os.urandom(3 * MB)
    (pem := tmp_path / "pem").write_text("\n".join(access.credentials[1:]))
    (authority := tmp_path / "authority").write_text(access.credentials.authority)
    config = Config(client_cert=str(pem), s3={"addressing_style": "path"}, proxies={})
    client = boto3.Session("id", "secret", region_name="cotune").client(
        "s3", endpoint_url=access.endpoints[0], verify=str(authority), config=config
    )
    with contextlib.closing(client):
        bucket, keys = {"Bucket": access.bucket}, ["a/1", "a/2", "b"]
        for key in keys:
            client.put_object(**bucket, Key=key, Body=data)
        for operation, more in {
            "put_object_tagging": {"Tagging": {"TagSet": [{"Key": "keep", "Value": "yes"}]}},
            "put_object_acl": {"ACL": "private"},
            "copy_object": {"CopySource": f"{access.bucket}/a/1"},
            "upload_part": {"UploadId": "1", "PartNumber": 1, "Body": b"part"},
            "abort_multipart_upload": {"UploadId": "1"},
            "delete_object_tagging": {},
            "get_object_tagging": {},
            "delete_object": {"VersionId": "1"},
            "put_object": {"Body": b"other", "IfNoneMatch": "*"},
            "get_object": {"Range": "bytes=1-2"},
        }.items():
            with pytest.raises(ClientError, match="NotImplemented"):
                getattr(client, operation)(**bucket, Key="b", **more)
            assert client.get_object(**bucket, Key="b")["Body"].read() == data
        for kind in "list_objects", "list_objects_v2":
            pages = client.get_paginator(kind).paginate(**bucket, PaginationConfig={"PageSize": 2})
            assert [[it["Key"] for it in page["Contents"]] for page in pages] == [keys[:2], ["b"]]
        client.delete_object(**bucket, Key="b")
        listed = client.list_objects_v2(**bucket, Delimiter="/")
        assert listed["CommonPrefixes"] == [{"Prefix": "a/"}] and "Contents" not in listed


CHUNKED = {"Content-Encoding": "aws-chunked", "x-amz-decoded-content-length": "3"}


@pytest.mark.parametrize(
    ("body", "headers"),
    [
        (b"new", {"Content-MD5": base64.b64encode(bytes(16)).decode()}),
        (b"new", {"x-amz-content-sha256": "0" * 64}),
        (b"new", {"x-amz-checksum-crc32": "AAAAAA=="}),
        (b"3\r\nnew\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", CHUNKED),
        (b"3\r\nnew\r\n0\r\n\r\n", CHUNKED | {"x-amz-trailer": "x-amz-checksum-crc32"}),
        (b"2\r\nne\r\n0\r\n\r\n", CHUNKED),
        (b"4\r\nnews\r\n0\r\n\r\n", CHUNKED),
        (b"3\r\nnew\r\n", CHUNKED),
    ],
)
@synchronous
async def test_a_body_that_is_unlike_its_headers_changes_nothing(cluster, body, headers):
    assert (await s3(cluster, "PUT", "note", b"old"))[0] == 200
    assert (await s3(cluster, "PUT", "note", body, headers=headers))[0] == 400
    assert await s3(cluster, "GET", "note") == (200, b"old")


@synchronous
async def test_on_neither_port_can_a_ticket_rewrite_a_shard_or_file_a_record(cluster):
    shard = await (store := store_of(cluster)).put(1, 1, b"weights")
    digest = xxh3_128_hexdigest(b"other")
    for key in shard.key, "checkpoints-v1/records/9/9/abc", f"checkpoints-v1/records/9/9/{digest}":
        assert (await s3(cluster, "PUT", key, b"other"))[0] == 403
        with pytest.raises(Final):
            await store._backend.put(Upload(key, b"other", digest))
    assert (await s3(cluster, "PUT", shard.key, b"weights"))[0] == 200
    assert (await store.contents()).keys == (shard.key,) and await store.get(shard) == b"weights"


@synchronous
async def test_an_object_that_is_read_in_parts_is_checked_too(tmp_path, monkeypatch):
    monkeypatch.setattr(s3_port, "MAX_BYTES", MB)
    async with healed(tmp_path) as (cluster, _):
        data = os.urandom(2 * MB + 1)
        first, second = [await store_of(cluster).put(1, step, data) for step in (1, 2)]
        await until(lambda: all(len(files_of(cluster, it)) == 3 for it in (first, second)))
        for shard in first, second:
            asked = min(cluster.store_members, key=lambda each: each.rank(shard.key))
            flip_a_bit(files_of(cluster, shard)[asked.number])
        assert await s3(cluster, "GET", first.key) == (200, data)
        # As if the bit had flipped just after its node's own check.
        monkeypatch.setattr(Disk, "verify", lambda *_: asyncio.sleep(0, True))
        with pytest.raises(aiohttp.ClientError):
            await s3(cluster, "GET", second.key)


@synchronous
async def test_a_node_that_has_missed_a_change_brings_no_old_bytes_back(tmp_path):
    async def deaf(_):
        raise Failure("it has not heard")

    async with healed(tmp_path) as (cluster, nodes):
        for key in "gone", "new":
            await s3(cluster, "PUT", key, b"old")
        await until(lambda: len(nodes[0]._disk.held) == 2)
        for node in nodes.values():
            node._peers.news = lambda asked, news=node._peers.news: replace(news(asked), deleted={})
        nodes[0]._disk.delete = lambda ids: deaf(ids) if ids else asyncio.sleep(0)
        assert (await s3(cluster, "DELETE", "gone"))[0] == 204
        assert (await s3(cluster, "PUT", "new", b"new"))[0] == 200
        assert (await s3(cluster, "GET", "gone"))[0] == 404
        assert b"gone" not in (await s3(cluster, "GET", ""))[1]
        assert await s3(cluster, "GET", "new") == (200, b"new")


@synchronous
async def test_one_pod_alone_confirms_no_delete_however_often_it_is_asked(tmp_path):
    async with healed(tmp_path, pods=(0, 0, 1, 1)) as (cluster, _):
        await s3(cluster, "PUT", "note", b"old")
    async with in_process(cluster, [0, 1]) as nodes:
        async with in_process(cluster, [2, 3]):
            await until(lambda: all(node._describe().healed for node in nodes.values()))
        assert [(await s3(cluster, "DELETE", "note"))[0] for _ in "ab"] == [503, 503]


@synchronous
async def test_stalled_puts_hold_up_no_other_job_and_end_with_their_ticket(tmp_path, monkeypatch):
    monkeypatch.setattr(s3_requests, "SILENCE_S", 3600)
    async with healed(tmp_path) as (cluster, nodes), asyncio.timeout(60):
        async with half_a_put(cluster, "one", "a") as answer, half_a_put(cluster, "one", "b"):
            await s3(cluster, "PUT", "note", b"hello")
            assert await s3(cluster, "GET", "note") == (200, b"hello")
            nodes[0]._revocations.add(["one"])
            with contextlib.suppress(ConnectionError):
                assert not await answer.read()
        monkeypatch.setattr(s3_requests, "SILENCE_S", 0.1)
        async with half_a_put(cluster, "two", "a") as answer:
            assert b"400" in await answer.readuntil(b"RequestTimeout")


@synchronous
async def test_a_delete_that_is_refused_for_doubt_deletes_nothing(tmp_path):
    async with in_process(cluster := Rig(tmp_path, "store").cluster, [0, 1]):
        shard = await store_of(cluster).put(1, 1, b"weights")
        assert (await s3(cluster, "DELETE", shard.key))[0] == 503
        assert len(files_of(cluster, shard)) == 2


@synchronous
async def test_the_same_bytes_put_again_outrank_a_failed_put_that_turns_up_later(cluster):
    await s3(cluster, "PUT", "again", b"mine")
    [first] = await (nodes := store_of(cluster)._backend).current("again")
    await s3(cluster, "PUT", "again", b"mine")
    between = f"{int(first.stamp, 16) + 1:016x}"
    await nodes.put(Upload("again", b"failed", xxh3_128_hexdigest(b"failed"), stamp=between))
    assert await s3(cluster, "GET", "again") == (200, b"mine")


@synchronous
async def test_a_key_that_is_put_again_on_other_nodes_is_never_absent(tmp_path, monkeypatch):
    async with healed(tmp_path, count=4) as (cluster, nodes):
        backend, lists = store_of(cluster)._backend, StoreNode._serve
        members, digest = cluster.store_members, xxh3_128_hexdigest(b"notes")
        versions = [
            Object(backend._bucket, "notes", f"{number:016x}", 5, digest) for number in (1, 2, 3)
        ]

        async def put(version):
            for number in ((0, 1), (2, 3))[version % 2]:
                request = Put(number, versions[version], Priority.UPLOAD)
                await backend.send(members[number], request, b"notes", Progress())
            for node in nodes.values() if version else ():
                await node._disk.delete({versions[version - 1].id: 1})

        asked, puts = Counter(), {}

        async def overtaken(node, wire, caller, request, activity):
            """Each of two listings reaches the new holders before a put, and the old after it."""
            if not isinstance(request, List):
                return await lists(node, wire, caller, request, activity)
            number, held = node._number, asked[node._number]
            if held < 2 and number // 2 == held:
                await until(lambda: all(asked[it] > held for it in nodes if it // 2 != held))
                puts[held] = puts.get(held) or asyncio.create_task(put(held + 1))
                await puts[held]
            asked[number] += 1
            return await lists(node, wire, caller, request, activity)

        monkeypatch.setattr(Transfers, "copy", lambda *_: asyncio.Event().wait())
        await put(0)
        monkeypatch.setattr(StoreNode, "_serve", overtaken)
        assert await s3(cluster, "GET", "notes") == (200, b"notes")
        assert len(puts) == 2
