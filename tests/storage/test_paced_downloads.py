"""A restart's downloads count as they cross the spine, not as they are read from buffers."""

import asyncio
import contextlib
import ssl
import statistics
import struct

import xxhash

from cotune.core.entries import Shard
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import Store
from cotune.transport.certificates import context, issue

DATA = bytes(1_000_000)
SHARD = Shard("shard", len(DATA), xxhash.xxh3_128_hexdigest(DATA))
# Of struct tcp_info.
TCP_INFO, BYTES_ACKED = 11, struct.Struct("=120xQ")


def test_what_has_crossed_is_paid_for_before_more_is_read():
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
            key = issue(b"secret", "job:a")
            store = Store(
                StoreAccess(endpoints=(url,), bucket="b", region="", credentials=key), Pacer()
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
