"""An S3 service's answer proves no more than it says."""

import pytest
from aiohttp import web

from cotune.storage.checkpoints import StoreError, StoreFull
from tests.storage.test_store import DATA, error, names, run, set_moods

CUT_SHORT = [
    "",
    "<ListBucketResult><Name>bucket</Name><Contents><Key>mine/checkpo",
    "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    "<Error><Code>InternalError</Code></Error>",
]


@pytest.mark.parametrize("text", CUT_SHORT)
def test_a_listing_that_is_cut_short_is_not_an_empty_one(text):
    async def test(store, endpoints):
        await store().put(1, 10, DATA)
        for endpoint in endpoints[1:]:
            endpoint._list = lambda *_: web.Response(text=text)
        assert set((await store().contents()).snapshots) == {(1, 10)}
        endpoints[0]._list = endpoints[1]._list
        with pytest.raises(StoreError, match="not whole"):
            await store(patience=0).contents()

    run(test)


def test_one_full_endpoint_is_not_a_full_store():
    async def test(store, endpoints):
        set_moods(endpoints, "full", "truncating", "truncating")
        with pytest.raises(StoreError) as raised:
            await store(patience=0).put(1, 10, DATA)
        assert not isinstance(raised.value, StoreFull)

    run(test)


def test_a_quota_of_requests_is_not_a_full_store():
    async def throttle(*_):
        return error(429, "RequestQuotaExceeded")

    async def test(store, endpoints):
        for endpoint in endpoints:
            endpoint._answer = throttle
        with pytest.raises(StoreError) as raised:
            await store(patience=0).put(1, 10, DATA)
        assert not isinstance(raised.value, StoreFull)

    run(test)


def test_a_worker_whose_upload_failed_leaves_what_others_have_since_saved_there():
    async def test(store, endpoints):
        saved, failed = [await store().put(1, step, DATA) for step in (10, 11)]
        await store().put_record((10, 3), b"record")
        for step in 10, 11:
            await store().discard((1, step))
        assert names(saved, failed) & set(endpoints[0].objects) == names(saved)

    run(test)
