"""The checkpoint client against small S3 servers that misbehave on demand."""

import asyncio
import base64
import contextlib
import dataclasses
import hashlib
import re
import time
from datetime import datetime
from email.utils import formatdate

import pytest
import torch
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cotune.cluster import create_cluster, issue_ticket
from cotune.cluster.model import S3Key
from cotune.cluster.schema import CheckpointsTable, S3Table
from cotune.controller import collector
from cotune.controller.core.records import JobRecord
from cotune.controller.core.work import Collect
from cotune.core.configuration import Configuration
from cotune.core.entries import Entry, Manifest
from cotune.core.errors import InputError
from cotune.core.messages import MAX_TEXT
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import Store, StoreError, StoreFull, StoreRefused, bucket
from cotune.storage.checkpoints import store as store_module
from cotune.torch.checkpoint import snapshots
from rigs.cluster import eventually
from tests.controller.core.world import OPEN, SAFE, WHY

MUST_BE_SIGNED = re.compile("host|content-type|content-md5|x-amz-", re.IGNORECASE)
DATA = bytes(range(256)) * 400


def error(status, code, message=""):
    text = f"<Code>{code}</Code><Message>{message}</Message><Resource>/big-quota</Resource>"
    return web.Response(status=status, text=text)


class Endpoint:
    def __init__(self, objects):
        self.objects, self.mood, self.requests = objects, "well", 0
        self.ahead_s, self.heard = 0, ""

    async def __call__(self, request):
        self.requests += 1
        # Errors quote URLs, so none may be signed.
        assert "signature" not in request.raw_path.lower()
        covered = re.search("SignedHeaders=(.*?),", request.headers["Authorization"])[1].split(";")
        needed = {name.lower() for name in request.headers if MUST_BE_SIGNED.match(name)}
        if not needed <= set(covered) or covered != sorted(covered):
            return error(403, "AccessDenied", "there were headers present that were not signed")
        self.heard += f"{request.raw_path} {request.headers}"
        key, now = request.path.removeprefix("/bucket/"), time.time() + self.ahead_s
        signed = datetime.fromisoformat(request.headers["x-amz-date"]).timestamp()
        response = error(403, "RequestTimeTooSkewed")
        if abs(signed - now) < 900:
            response = await self._answer(request, key)
        response.headers["Date"] = formatdate(now, usegmt=True)
        return response

    async def _answer(self, request, key):
        if self.mood == "forbidding":
            return error(403, "AccessDenied", "no access to the bucket big-quota")
        if self.mood == "frozen":
            await asyncio.sleep(60)
        if self.mood == "full":
            return web.Response(status=500, text="<Message>No space left on device</Message>")
        if request.method == "PUT":
            data = await request.content.read()
            if base64.b64decode(request.headers["Content-MD5"]) != hashlib.md5(data).digest():
                return error(400, "BadDigest")
            self.objects[key] = data[:-1] if self.mood == "truncating" else data
            return web.Response()
        if "list-type" in request.query:
            return self._list(request.query["prefix"], request.query.get("continuation-token", ""))
        if "delete" in request.query:
            return self._delete(re.findall("<Key>(.*?)</Key>", await request.text()))
        if self.mood == "unhealed" or key not in self.objects:
            return web.Response(status=404)
        data = self.objects[key][:-1] + b"!" if self.mood == "corrupt" else self.objects[key]
        if "Range" not in request.headers:
            return web.Response(body=data)
        start, stop, _ = request.http_range.indices(len(data))
        placed = {"Content-Range": f"bytes {start}-{stop - 1}/{len(data)}"}
        return web.Response(status=206, headers=placed, body=data[start:stop])

    def _list(self, prefix, after):
        keys = sorted(key for key in self.objects if key.startswith(prefix) and key > after)
        items = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys[:3])
        if keys[3:]:
            items += f"<NextContinuationToken>{keys[2]}</NextContinuationToken>"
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

            store.urls = urls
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


@pytest.mark.parametrize("data", [DATA, DATA * 300], ids=["small", "large"])
def test_a_final_refusal_is_not_waited_out_nor_taken_for_a_full_disk(data, monkeypatch):
    async def test(store, endpoints):
        set_moods(endpoints, "forbidding", "forbidding", "forbidding")
        with pytest.raises(StoreRefused, match="403 no access") as raised:
            await asyncio.wait_for(store(patience=1800).put(1, 10, data), 60)
        assert "Signature" not in str(raised.value)

    monkeypatch.setattr(store_module, "GRACE_S", 0.2)
    run(test)


@pytest.mark.parametrize("mood", ["well", "corrupt", "forbidding"])
def test_only_a_checkpoint_with_no_whole_copy_is_told_to_fork(mood, monkeypatch):
    async def test(store, endpoints):
        shard = await store().put(1, 10, DATA)
        if mood == "well":
            endpoints[0].objects.clear()
        set_moods(endpoints, mood, mood, mood)
        with pytest.raises(StoreRefused, match=shard.key) as raised:
            await store().get(shard)
        heard = f"rank 10000 failed: {raised.typename}: {raised.value}"[:MAX_TEXT]
        assert bool(re.search("no whole copy.*cotune fork.* lists", heard)) == (
            mood != "forbidding"
        )

    monkeypatch.setattr(store_module, "GRACE_S", 0.2)
    run(test)


def test_a_shard_that_stays_missing_is_not_waited_out(monkeypatch):
    async def test(store, endpoints):
        shard = await store().put(1, 10, DATA)
        endpoints[0].objects.clear()
        with pytest.raises(StoreRefused, match=f"cannot read {shard.key}"):
            await asyncio.wait_for(store(patience=1800).get(shard), 60)

    monkeypatch.setattr(store_module, "GRACE_S", 0.2)
    run(test)


@pytest.mark.parametrize("ahead_s", [-7200, 7200, 400 * 86400])
def test_a_wrong_clock_stops_nothing(ahead_s):
    async def test(store, endpoints):
        for endpoint in endpoints:
            endpoint.ahead_s = ahead_s
        shard = await store(patience=0).put(1, 10, DATA)
        assert await store(patience=0).get(shard) == DATA
        await store(patience=0).empty()
        assert not endpoints[0].objects

    run(test)


def test_the_environment_has_no_say(monkeypatch):
    async def test(store, endpoints):
        stranger = Endpoint({})
        async with RawTestServer(stranger) as server:
            for name in ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "http_proxy", "ALL_PROXY"):
                monkeypatch.setenv(name, f"http://127.0.0.1:{server.port}")
            for name in ("AWS_SESSION_TOKEN", "AWS_ACCESS_KEY_ID", "AWS_REGION"):
                monkeypatch.setenv(name, "the-users-own")
            for name in ("no_proxy", "NO_PROXY"):
                monkeypatch.delenv(name, raising=False)
            assert await store().get(await store().put(1, 10, DATA)) == DATA
            await store().empty()
        assert not stranger.requests
        assert not any("the-users-own" in endpoint.heard for endpoint in endpoints)

    run(test)


def test_a_ticket_is_issued_only_for_a_key_that_works(tmp_path):
    async def test(store, endpoints):
        s3 = S3Table(endpoints=store.urls, bucket="bucket")
        cluster = create_cluster(tmp_path)
        file = cluster.file.model_copy(update={"checkpoints": CheckpointsTable(s3=s3)})
        cluster = dataclasses.replace(cluster, file=file)
        await issue_ticket(cluster, "job", S3Key("id", "secret"))
        assert not endpoints[0].objects
        set_moods(endpoints, "forbidding", "forbidding", "forbidding")
        with pytest.raises(InputError, match=r"the S3 key id failed: .* 403"):
            await issue_ticket(cluster, "job", S3Key("id", "secret"))

    run(test)


def record_of(*kept, generation=None, number=9):
    generation = generation or kept[-1].generation
    configuration = Configuration("job", generation, 1, 1, SAFE, OPEN, WHY)
    return JobRecord(entry=Entry(number, "checkpoint", configuration, kept[-1]), checkpoints=kept)


def shards_in(endpoint):
    return {key for key in endpoint.objects if "/records/" not in key}


def collector_of(store, **listeners):
    quiet = dict.fromkeys(collector.Listeners._fields, lambda *_: None)
    access = store()._backend.buckets[0]._access
    return collector.Collector(
        collector.Stores(lambda _: access, b"key"), collector.Listeners(**quiet | listeners)
    )


async def collect(store, record):
    """Returns what was found."""
    found = []
    await collector_of(store, surveyed=lambda _, it: found.append(it))._collect(
        Collect("job", record)
    )
    return found[0] if found else None


def test_a_collection_that_failed_is_tried_again(monkeypatch):
    async def test(store, endpoints):
        _, kept = [await store().put(1, step, DATA) for step in (1, 2)]
        set_moods(endpoints, "forbidding", "forbidding", "forbidding")
        working = collector_of(store, failed=lambda _: set_moods(endpoints, "well", "well", "well"))
        working.add(Collect("job", record_of(Manifest(1, 2, (kept,)))))
        running = asyncio.create_task(working.run())
        await eventually(lambda: asyncio.sleep(0, shards_in(endpoints[0]) == names(kept)), 60)
        running.cancel()

    monkeypatch.setattr(collector, "_RETRY_S", 0.1)
    run(test)


def test_a_full_disk_is_named():
    async def test(store, endpoints):
        set_moods(endpoints, "full", "full", "full")
        with pytest.raises(StoreFull, match="disk is full"):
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
        spent, quantum = 0, 16 << 10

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
        assert sum(endpoint.requests for endpoint in endpoints) == 4
        await client.get(shard)
        assert pacer.spent >= 2 * len(DATA)

    monkeypatch.setattr(bucket, "SILENCE_S", 1.0)
    run(test)


def test_collection_spares_what_is_kept_and_what_may_yet_be_acknowledged():
    async def test(store, endpoints):
        mine, objects = store(), endpoints[0].objects
        theirs = await store("theirs/").put(1, 1, DATA)
        first = Manifest(1, 9, (await mine.put(1, 9, DATA),))
        await collect(store, record_of(first, number=2))
        kept, abandoned, newest, uploading = [
            await mine.put(generation, step, DATA)
            for generation, step in [(1, 10), (1, 30), (2, 20), (2, 100)]
        ]
        manifests = Manifest(1, 10, (kept,)), Manifest(2, 20, (newest,))
        await collect(store, record_of(*manifests))
        assert set(objects).isdisjoint(names(*first.shards, abandoned))
        assert shards_in(endpoints[0]) == names(theirs, kept, newest, uploading)
        await collect(store, record_of(*manifests, generation=3, number=10))
        assert shards_in(endpoints[0]) == names(theirs, kept, newest)
        assert list((await mine.contents()).records) == [(20, 10)]
        await collect(store, None)
        assert set(objects) == names(theirs)

    run(test)


def test_a_ledger_that_is_behind_the_store_is_told_and_deletes_nothing():
    async def test(store, endpoints):
        early, last = [Manifest(1, step, (await store().put(1, step, DATA),)) for step in (5, 90)]
        await collect(store, filed := record_of(early, last))
        before = dict(endpoints[0].objects)
        for stale in (JobRecord(), record_of(early, generation=7, number=50)):
            assert (await collect(store, stale)).record == filed
        assert endpoints[0].objects == before

    run(test)


def test_a_record_that_the_cluster_did_not_seal_for_this_job_is_passed_over():
    async def test(store, endpoints):
        await collect(store, filed := record_of(Manifest(1, 5, (await store().put(1, 5, DATA),))))
        for key, job, step in (b"another", "job", 70), (b"key", "another", 80):
            forged = record_of(Manifest(1, step, ()))
            await store().put_record(
                forged.edition, collector.Stores(None, key).sealed(job, forged)
            )
        assert (await collect(store, JobRecord())).record == filed

    run(test)


def test_only_a_whole_snapshot_is_offered_and_never_as_acknowledged():
    state = {"parts": {"model": {"a": torch.ones(3), "b": torch.zeros(2)}}}
    shards = [
        *(snapshots.pack(state, index, 2) for index in (0, 1)),
        snapshots.bundle(1, {0: b"own"}),
    ]

    async def test(store, endpoints):
        async def upload(step, parts):
            return Manifest(1, step, tuple([await store().put(1, step, part) for part in parts]))

        await collect(store, record_of(await upload(5, shards)))
        whole = await upload(10, shards)
        for missing in range(3):
            await upload(20 + missing, shards[:missing] + shards[missing + 1 :])
        await upload(30, [DATA])
        findings = await collector_of(store).survey("job", JobRecord())
        assert findings.strays == (whole,)
        record = findings.merged(JobRecord())
        newest, stray = (findings.locate("job", record, step) for step in (None, 10))
        assert (newest.step, newest.acknowledged, stray.acknowledged) == (5, True, False)
        assert findings.refusal(record) is None

        keys = [shard.key for shard in whole.shards]
        del endpoints[0].objects[keys[0]]
        assert await store(patience=0).describe(whole.position, keys) is None
        set_moods(endpoints, "forbidding", "forbidding", "forbidding")
        with pytest.raises(StoreError):
            await store(patience=0).describe(whole.position, keys)

    run(test)


def test_snapshots_that_no_record_names_are_never_collected():
    async def test(store, endpoints):
        early, unknown = [await store().put(1, step, DATA) for step in (5, 90)]
        await collect(store, record_of(Manifest(1, 5, (early,))))
        await collect(store, record_of(Manifest(2, 200, (await store().put(2, 200, DATA),))))
        assert names(unknown) <= shards_in(endpoints[0])
        assert not names(early) & shards_in(endpoints[0])

    run(test)
