"""A transfer ends on silence, never on duration, and a download goes on where it is quicker."""

import asyncio
import contextlib
import itertools
import socket
from unittest.mock import AsyncMock, Mock, PropertyMock

import pytest

from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import Store, bucket, contest
from cotune.storage.checkpoints.failures import Failure
from rigs.cluster import eventually
from tests.storage import test_store

SIZE, SIP = 1 << 20, 8 << 10


def test_an_upload_goes_on_while_its_last_piece_trickles_out(monkeypatch):
    async def sip(listener):
        loop, taken = asyncio.get_running_loop(), 0
        with (await loop.sock_accept(listener))[0] as caller:
            while taken < SIZE and (piece := await loop.sock_recv(caller, SIP)):
                taken += piece.count(0)
                await asyncio.sleep(0.04)
            await loop.sock_sendall(caller, b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        return taken

    async def run():
        with socket.socket() as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SIP)
            listener.bind(("127.0.0.1", 0))
            listener.listen()
            listener.setblocking(False)
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            access = StoreAccess(endpoints=(url,), bucket="b", region="r", key_id="i", secret="s")
            putting = bucket.Bucket(access, url, None, 0).put("key", bytes(SIZE))
            assert await asyncio.gather(putting, sip(listener)) == ["", SIZE]

    monkeypatch.setattr(bucket, "SILENCE_S", 3.0)
    asyncio.run(run())


@pytest.fixture
def quick_trials(monkeypatch):
    monkeypatch.setattr(contest, "FIRST_TRIAL_S", 0.01)
    monkeypatch.setattr(bucket, "SILENCE_S", 3600.0)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only silence ends an upload")
def test_an_upload_that_crawls_is_left_for_a_quick_one(quick_trials):
    async def crawl(*_):
        await asyncio.Event().wait()

    async def run():
        access = StoreAccess(endpoints=(), bucket="b", region="r", key_id="i", secret="s")
        store, quick = Store(access), AsyncMock()
        quick.byte_at.return_value = b"s"
        store._buckets = [AsyncMock(put=crawl, paced_s=0.0), quick]
        async with asyncio.timeout(5):
            await store.put(1, 1, b"weights")

    asyncio.run(run())


def test_a_download_that_crawls_is_left_for_a_quick_one(quick_trials):
    async def run(store, _):
        # Nothing answers there.
        with socket.create_server(("127.0.0.1", 0)) as listener:
            data, url = bytes(SIZE), f"http://127.0.0.1:{listener.getsockname()[1]}"
            writer, reader = store(), store()
            reader._buckets[0].endpoint = url
            async with asyncio.timeout(120):
                assert await reader.get(await writer.put(1, 1, data)) == data
        assert reader._buckets[-1].endpoint == url

    test_store.run(run)


def outcome(first_moved, other_moved, other_fails=False, is_paced=False):
    """The first endpoint ends only once three trials have begun, or could have."""
    first, other, trials = Mock(paced_s=0.0), Mock(), []
    if is_paced:
        type(first).paced_s = PropertyMock(side_effect=itertools.count(step=60))

    async def transfer(endpoint, progress):
        progress.moved = lambda: first_moved if endpoint is first else other_moved
        if endpoint is other:
            trials.append(asyncio.current_task())
            await asyncio.sleep(0 if other_moved > first_moved else 3600)
            if other_fails:
                raise Failure("it is full")
            return "other"
        with contextlib.suppress(TimeoutError):
            await eventually(lambda: asyncio.sleep(0, len(trials) > 2), 1 if is_idle else 120)
        return "first"

    is_idle = is_paced or first_moved == SIZE
    _, winner = asyncio.run(contest.quickest(first, [other], SIZE, transfer))
    assert all(trial.done() for trial in trials)
    return winner, bool(trials)


def test_a_slow_transfer_goes_on_if_no_other_endpoint_does_better(quick_trials):
    assert outcome(1000, 2000) == ("other", True)
    assert outcome(1000, 500) == ("first", True)
    assert outcome(1000, 2000, other_fails=True) == ("first", True)


def test_a_transfer_that_waits_for_its_grant_or_the_disks_is_not_sent_twice(quick_trials):
    assert outcome(1000, 2000, is_paced=True) == ("first", False)
    assert outcome(SIZE, 2000) == ("first", False)
