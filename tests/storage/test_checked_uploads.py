"""Uploads to a real MinIO, through a proxy that damages them or loses their checksums."""

import asyncio
import contextlib
import functools
import io
import os
import secrets
import time

import aiohttp
import pytest
import yarl
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cotune.core.entries import Manifest
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import Store, StoreError, multipart
from cotune.storage.checkpoints.bucket import Bucket
from cotune.storage.checkpoints.failures import Missing
from cotune.storage.checkpoints.signing import signed_headers
from rigs import minio
from tests.storage.test_store import collect, error, names, record_of

# The least that S3 allows. Here it is also the most that one request may have.
PART = 5 << 20
SIZES = {"tiny": 2000, "whole": 1 << 20, "in-parts": 2 * PART + 2000}
sizes = pytest.mark.parametrize("size", SIZES.values(), ids=SIZES)


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with minio.running(tmp_path_factory.mktemp("minio")) as access:
        yield access


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(multipart, "LARGEST_PUT_BYTES", PART)
    monkeypatch.setattr(multipart, "PART_BYTES", PART)


def flipped(data):
    return bytes([data[0] ^ 1]) + bytes(data[1:])


class Proxy:
    """To its callers it is somebody's own S3 service."""

    def __init__(self, service):
        self._service, self.flips, self.drops_checksums = service, 0, False
        self.uploads, self.bytes_up, self.bytes_down = set(), 0, 0
        # It may answer a request in the service's place.
        self.interferes = lambda _: None

    def store(self, pacer=None, patience=0):
        keys = {"bucket": self._service.bucket, "region": "", "key_id": "id", "secret": "secret"}
        access = StoreAccess(endpoints=(self.url,), prefix=f"{secrets.token_hex(4)}/", **keys)
        return Store(access, pacer, patience=patience)

    async def open_uploads(self):
        """Those whose parts still take room."""
        bucket, found = Bucket(self._service, self._service.endpoints[0], None, 0), []
        for key, upload in self.uploads:
            with contextlib.suppress(Missing):
                found.append(await bucket.ask("GET", key, {"uploadId": upload}))
        return [each for each in found if "<Part>" in each]

    async def __call__(self, request):
        body = await request.content.read()
        self.bytes_up += len(body)
        if len(body) > PART:
            return error(400, "EntityTooLarge")
        if (answer := self.interferes(request)) is not None:
            return answer
        if "uploadId" in request.query:
            self.uploads.add((request.path.split("/", 2)[2], request.query["uploadId"]))
        if self.flips and len(body) >= SIZES["tiny"]:
            body, self.flips = flipped(body), self.flips - 1
        passed = ["Range", "Content-Type"]
        passed += [] if self.drops_checksums and request.method == "PUT" else ["Content-MD5"]
        headers = {name: request.headers[name] for name in passed if name in request.headers}
        return await self._pass_on(request, headers, body)

    async def _pass_on(self, request, headers, body):
        service, method = self._service, request.method
        url = yarl.URL(service.endpoints[0] + request.raw_path, encoded=True)
        headers = signed_headers(service, method, url, headers, time.time())
        data = io.BytesIO(body) if body else None
        async with aiohttp.request(method, url, headers=headers, data=data) as reply:
            kept = {
                k: v for k, v in reply.headers.items() if k.lower() in ("etag", "content-range")
            }
            self.bytes_down += len(answer := await reply.read())
            return web.Response(status=reply.status, headers=kept, body=answer)


@contextlib.asynccontextmanager
async def proxied(service):
    async with RawTestServer(proxy := Proxy(service)) as server:
        proxy.url = f"http://127.0.0.1:{server.port}"
        yield proxy


def in_a_loop(test):
    return functools.wraps(test)(lambda **arguments: asyncio.run(test(**arguments)))


@sizes
@pytest.mark.parametrize("drops_checksums", [False, True], ids=["checked", "unchecked"])
@in_a_loop
async def test_a_flipped_bit_is_never_acknowledged(service, size, drops_checksums):
    async with proxied(service) as proxy:
        proxy.drops_checksums, proxy.flips, data = drops_checksums, 1000, os.urandom(size)
        with pytest.raises(StoreError, match="read back" if drops_checksums else "damaged"):
            await proxy.store().put(1, 1, data)
        assert await proxy.open_uploads() == []
        store, proxy.flips = proxy.store(patience=60), 1
        assert await store.get(await store.put(1, 1, data)) == data
        assert proxy.flips == 0


@in_a_loop
async def test_parts_are_paced_and_not_read_back(service):
    class Pacer:
        quantum, spent = 256 << 10, 0

        async def spend(self, size):
            assert size <= self.quantum
            self.spent += size

    async with proxied(service) as proxy:
        store, data = proxy.store(pacer := Pacer()), os.urandom(SIZES["in-parts"])
        shard = await store.put(1, 1, data)
        assert len(data) <= proxy.bytes_up <= pacer.spent < 1.01 * len(data)
        assert proxy.bytes_down < 10_000
        assert set((await store.contents()).keys) == names(shard)


@in_a_loop
async def test_a_fork_copies_a_large_shard(service):
    async with proxied(service) as proxy:
        source, fork, data = proxy.store(), proxy.store(), os.urandom(SIZES["in-parts"])
        manifest = Manifest(1, 5, (await source.put(1, 5, data),))
        proxy.flips = 1
        [copy] = (await fork.copy_from(source, manifest, 0)).shards
        assert await fork.get(copy) == data and proxy.flips == 0


@in_a_loop
async def test_an_error_after_status_200_is_an_error(service):
    def fails_to_join(request):
        if request.method == "POST" and "uploadId" in request.query:
            return error(200, "InternalError")

    async with proxied(service) as proxy:
        proxy.interferes = fails_to_join
        with pytest.raises(StoreError, match="could not join the parts: InternalError"):
            await proxy.store().put(1, 1, os.urandom(SIZES["in-parts"]))
        assert proxy.uploads and await proxy.open_uploads() == []


@pytest.mark.parametrize("fate", ["cancelled", "passed", "acknowledged", "deleted"])
@in_a_loop
async def test_an_abandoned_upload_is_aborted(service, fate):
    """But for the first fate, its worker is cut off and leaves it to the collector."""

    def interrupts(request):
        if request.query.get("partNumber") == "2":
            uploading.cancel()
        if uploading.cancelling() and (fate != "cancelled" or request.method == "PUT"):
            return error(503, "Away")

    async with proxied(service) as proxy:
        store, proxy.interferes = proxy.store(), interrupts
        uploading = asyncio.create_task(store.put(1, 5, os.urandom(SIZES["in-parts"])))
        await asyncio.wait([uploading])
        proxy.interferes, kept = lambda _: None, ()
        if fate != "cancelled":
            assert len(await proxy.open_uploads()) == 1
            for step in {"passed": (4, 6, 7), "acknowledged": (4, 5), "deleted": (4,)}[fate]:
                kept = (await store.put(1, step, b"weights"),)
                await collect(lambda: store, record_of(Manifest(1, step, kept), number=step))
                assert len(await proxy.open_uploads()) == (step < 5)
        if fate == "deleted":
            await collect(lambda: store, None)
        assert proxy.uploads and await proxy.open_uploads() == []
        assert not any(key.endswith(".upload") for key in (await store.contents()).keys)
