"""A restart's downloads count as they cross the spine, not as they are read from buffers."""

import asyncio
import contextlib
import ssl
import statistics
import struct

import pytest
import xxhash
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cotune.core.entries import Shard
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import Store
from cotune.transport.certificates import context, issue

DATA = bytes(1_000_000)
SHARD = Shard("shard", len(DATA), xxhash.xxh3_128_hexdigest(DATA))
# Of struct tcp_info.
TCP_INFO, BYTES_ACKED = 11, struct.Struct("=120xQ")


def test_what_has_crossed_is_paid_for_before_more_is_read(trusted):
    """Three shards at once, as in a restart, from a store that sends all that it can."""
    senders, owed = {}, []

    def crossed():
        for sock in senders:
            with contextlib.suppress(OSError):
                info = sock.getsockopt(6, TCP_INFO, BYTES_ACKED.size)
                (senders[sock],) = BYTES_ACKED.unpack(info)
        return sum(senders.values())

    class Pacer:
        quantum, spent = 6000, 0

        async def spend(self, size):
            await asyncio.sleep(0.003)
            self.spent += size
            owed.append(crossed() - self.spent)

    async def serve(reader, writer):
        senders[writer.get_extra_info("socket").dup()] = 0
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(DATA), DATA))
        with contextlib.suppress(OSError, ssl.SSLError):
            await reader.read()
        writer.close()

    async def download():
        tls = context(issue(b"secret", None), True)
        async with await asyncio.start_server(serve, "127.0.0.1", ssl=tls) as server:
            url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            store = Store(
                StoreAccess(endpoints=(url,), bucket="b", region="", key_id="a", secret="b"),
                Pacer(),
            )
            assert await asyncio.gather(*(store.get(SHARD) for _ in range(3))) == [DATA] * 3

    try:
        asyncio.run(download())
    finally:
        for sock in senders:
            sock.close()
    # With only what was read counted, these were 174 kB and 229 kB.
    assert statistics.median(owed) < 16_000
    assert max(owed) < 100_000


@pytest.mark.parametrize("later_quantum", [6000, 1 << 21])
def test_on_a_small_grant_nothing_is_asked_for_before_it_is_paid(later_quantum):
    data, served = bytes(range(256)) * 1000, []

    class Pacer:
        quantum, spent = 6000, 0

        async def spend(self, size):
            self.spent += size

    async def serve(request):
        start, stop, _ = request.http_range.indices(len(data))
        served.append(stop - start)
        is_paid = sum(served) <= pacer.spent and served[-1] <= 3 * pacer.quantum
        assert is_paid or pacer.quantum > len(data)
        pacer.quantum = later_quantum
        placed = {"Content-Range": f"bytes {start}-{stop - 1}/{len(data)}"}
        return web.Response(status=206, headers=placed, body=data[start:stop])

    async def download():
        async with RawTestServer(serve) as server:
            url = f"http://127.0.0.1:{server.port}"
            access = StoreAccess(endpoints=(url,), bucket="b", region="", key_id="a", secret="b")
            shard = Shard("shard", len(data), xxhash.xxh3_128_hexdigest(data))
            return await Store(access, pacer, patience=0).get(shard)

    pacer = Pacer()
    assert asyncio.run(download()) == data
    assert sum(served) == len(data) < pacer.spent
