"""The checkpoint client against small S3 servers that misbehave on demand."""

import asyncio
import contextlib
import re

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cotune.checkpoints import Store, StoreError, bucket
from cotune.core.entries import Manifest
from cotune.core.tickets import StoreAccess

DATA = bytes(range(256)) * 400


class Endpoint:
    def __init__(self, objects):
        self.objects, self.mood, self.requests = objects, "well", 0

    async def __call__(self, request):
        self.requests += 1
        key = request.path.removeprefix("/bucket/")
        if self.mood == "frozen":
            await asyncio.sleep(60)
        if self.mood == "full":
            return web.Response(status=500, text="<Message>No space left on device</Message>")
        if request.method == "PUT":
            data = await request.read()
            self.objects[key] = data[:-1] if self.mood == "truncating" else data
            return web.Response()
        if "list-type" in request.query:
            return self._list(request.query["prefix"])
        if "delete" in request.query:
            return self._delete(re.findall("<Key>(.*?)</Key>", await request.text()))
        if self.mood == "unhealed" or key not in self.objects:
            return web.Response(status=404)
        data = self.objects[key][:-1] + b"!" if self.mood == "corrupt" else self.objects[key]
        return web.Response(body=data[request.http_range])

    def _list(self, prefix):
        facts = "<Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified>"
        keys = [key for key in self.objects if key.startswith(prefix)]
        items = "".join(f"<Contents><Key>{key}</Key>{facts}</Contents>" for key in keys)
        return web.Response(text=f"<ListBucketResult>{items}</ListBucketResult>")

    def _delete(self, keys):
        for key in keys:
            del self.objects[key]
        items = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return web.Response(text=f"<DeleteResult>{items}</DeleteResult>")


def run(test):
    async def with_endpoints():
        objects = {}
        endpoints = [Endpoint(objects) for _ in range(3)]
        async with contextlib.AsyncExitStack() as stack:
            servers = [await stack.enter_async_context(RawTestServer(each)) for each in endpoints]
            urls = tuple(f"http://127.0.0.1:{server.port}" for server in servers)

            def store(prefix="mine/", **options):
                keys = {"region": "here", "key_id": "id", "secret": "secret"}
                access = StoreAccess(endpoints=urls, bucket="bucket", prefix=prefix, **keys)
                return Store(access, **options)

            await test(store, endpoints)

    asyncio.run(with_endpoints())


def names(*shards):
    return {shard.key + suffix for shard in shards for suffix in ("", ".synced")}


def set_moods(endpoints, *moods):
    for endpoint, mood in zip(endpoints, moods, strict=True):
        endpoint.mood, endpoint.requests = mood, 0


@pytest.mark.parametrize("mood", ["corrupt", "unhealed", "frozen"])
def test_a_bad_copy_is_passed_over(mood, monkeypatch):
    async def test(store, endpoints):
        client = store()
        shard = await client.put(1, 10, DATA)
        moods = [mood if endpoint.requests else "well" for endpoint in endpoints]
        set_moods(endpoints, *moods)
        assert await client.get(shard) == DATA
        assert endpoints[moods.index(mood)].requests

    monkeypatch.setattr(bucket, "SILENCE_S", 1.0)
    run(test)


def test_a_missing_shard_is_waited_for():
    async def test(store, endpoints):
        shard = await store().put(1, 10, DATA)
        set_moods(endpoints, "unhealed", "unhealed", "corrupt")
        reading = asyncio.create_task(store().get(shard))
        while endpoints[0].requests < 2:
            await asyncio.sleep(0.01)
        endpoints[0].mood = "well"
        assert await reading == DATA

    run(test)


def test_corrupt_bytes_are_never_returned():
    async def test(store, endpoints):
        shard = await store().put(1, 10, DATA)
        set_moods(endpoints, "corrupt", "corrupt", "corrupt")
        with pytest.raises(StoreError, match="its copy is corrupt"):
            await store().get(shard)

    run(test)


def test_an_error_never_shows_a_signed_url(monkeypatch):
    async def time_out(self, key, data):
        raise aiohttp.ConnectionTimeoutError(f"timeout to host {await self._url('PUT', key)}")

    async def test(store, endpoints):
        with pytest.raises(StoreError, match="timeout to host http") as raised:
            await store(patience=0).put(1, 10, DATA)
        assert "Signature" not in str(raised.value)

    monkeypatch.setattr(bucket.Bucket, "put", time_out)
    run(test)


def test_a_full_disk_is_named():
    async def test(store, endpoints):
        set_moods(endpoints, "full", "full", "full")
        with pytest.raises(StoreError, match="disk is full"):
            await store().put(1, 10, DATA)

    run(test)


def test_a_shard_that_the_store_cut_short_is_not_saved():
    async def test(store, endpoints):
        set_moods(endpoints, "truncating", "truncating", "truncating")
        with pytest.raises(StoreError, match="could not read back what it acknowledged"):
            await store(patience=0).put(1, 10, DATA)

    run(test)


def test_the_pacer_sees_every_byte_and_its_wait_is_not_silence(monkeypatch):
    class Pacer:
        spent = 0

        async def spend(self, size):
            assert size <= 16 << 10
            if self.spent < len(DATA) / 2 <= self.spent + size:
                await asyncio.sleep(1.5)
            self.spent += size

    async def test(store, endpoints):
        pacer = Pacer()
        client = store(pacer=pacer)
        shard = await client.put(1, 10, DATA)
        assert pacer.spent >= len(DATA)
        assert sum(endpoint.requests for endpoint in endpoints) == 3
        await client.get(shard)
        assert pacer.spent >= 2 * len(DATA)

    monkeypatch.setattr(bucket, "SILENCE_S", 1.0)
    run(test)


def test_collection_deletes_only_what_is_older_than_all_that_is_kept():
    async def test(store, endpoints):
        mine, objects = store(), endpoints[0].objects
        theirs = await store("theirs/").put(1, 1, DATA)
        old, kept, abandoned, newest, uploading = [
            await mine.put(generation, step, DATA)
            for generation, step in [(1, 9), (1, 10), (1, 30), (2, 20), (2, 100)]
        ]
        await mine.collect([Manifest(2, 20, (newest,)), Manifest(1, 10, (kept,))])
        assert old.key not in objects
        assert set(objects) == names(theirs, kept, abandoned, newest, uploading)
        await mine.collect([])
        assert set(objects) == names(theirs)

    run(test)
