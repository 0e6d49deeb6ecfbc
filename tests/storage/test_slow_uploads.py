"""An upload ends on silence, never on duration."""

import asyncio
import socket
from unittest.mock import AsyncMock

import pytest

from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import Store, bucket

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
            assert await asyncio.gather(putting, sip(listener)) == [None, SIZE]

    monkeypatch.setattr(bucket, "SILENCE_S", 3.0)
    asyncio.run(run())


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only silence ends an upload")
def test_an_endpoint_that_crawls_is_left_for_a_quick_one():
    async def crawl(*_):
        await asyncio.Event().wait()

    async def run():
        access = StoreAccess(endpoints=(), bucket="b", region="r", key_id="i", secret="s")
        store, quick = Store(access), AsyncMock()
        quick.byte_at.return_value = b"s"
        store._buckets = [AsyncMock(put=crawl), quick]
        async with asyncio.timeout(5):
            await store.put(1, 1, b"weights")

    asyncio.run(run())
