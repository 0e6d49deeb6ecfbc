"""What the pacer has let through must not pile up behind a cut link, and leave in one burst."""

import asyncio
import socket
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints.bucket import Bucket
from cotune.transport import tcp
from cotune.transport.certificates import context, issue


@pytest.mark.parametrize("piece", [3 << 10, 16 << 10])
def test_an_upload_leaves_by_the_quantum_and_stops_if_nobody_reads(piece, trusted):
    class Pacer:
        quantum, spent, largest = piece, 0, 0

        async def spend(self, size):
            self.spent, self.largest = self.spent + size, max(self.largest, size)
            await asyncio.sleep(0)

    async def upload(listener):
        serving = context(issue(b"secret", None), True)
        access = StoreAccess(endpoints=(), bucket="b", region="", key_id="a", secret="b")
        bucket = Bucket(access, f"https://127.0.0.1:{listener.getsockname()[1]}", pacer, 0)
        put = asyncio.ensure_future(bucket.put("shard", bytes(4 << 20)))
        with await asyncio.to_thread(lambda: serving.wrap_socket(listener.accept()[0], True)):
            while pacer.spent <= piece:
                await asyncio.sleep(0.01)
            await asyncio.sleep(0.3)
            put.cancel()

    pacer = Pacer()
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        asyncio.run(upload(listener))
    assert pacer.largest < 1.01 * piece
    assert pacer.spent <= 2 * piece + (12 << 10)


def test_an_upload_goes_to_a_name_of_two_addresses_whose_first_answers_late():
    class Pacer:
        quantum = 16 << 10

        async def spend(self, size):
            pass

    async def take(request):
        taken.append(await request.read())
        return web.Response()

    async def upload():
        loop = asyncio.get_running_loop()
        resolve, connect = loop.getaddrinfo, loop.sock_connect

        async def twice(_, *args, **options):
            return 2 * await resolve("127.0.0.1", *args, **options)

        async def queued(*args):
            await asyncio.sleep(0.4)  # By then a second socket is calling too.
            await connect(*args)

        async with RawTestServer(take) as server:
            loop.getaddrinfo, loop.sock_connect = twice, queued
            access = StoreAccess(endpoints=(), bucket="b", region="", key_id="a", secret="b")
            await Bucket(access, f"http://localhost:{server.port}", Pacer(), 0).put("shard", b"x")

    taken = []
    asyncio.run(upload())
    assert taken == [b"x"]


def test_an_upload_pays_for_what_the_kernel_sends_again(monkeypatch):
    class Pacer:
        quantum, spent = 16 << 10, 0

        async def spend(self, size):
            self.spent += size

    async def take(request):
        await request.read()
        return web.Response()

    async def upload(resent):
        counts = mock.Mock(resent_bytes=resent)
        monkeypatch.setattr(tcp, "info", lambda _: counts)
        async with RawTestServer(take) as server:
            access = StoreAccess(endpoints=(), bucket="b", region="", key_id="a", secret="b")
            url, pacer = f"http://127.0.0.1:{server.port}", Pacer()
            await Bucket(access, url, pacer, 0).put("shard", bytes(100_000))
        return pacer.spent

    assert asyncio.run(upload(7000)) - asyncio.run(upload(0)) == 7000
