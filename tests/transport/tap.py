"""A relay that records what passes it, and can flip one bit of it."""

import asyncio
import contextlib

from cotune.core.tickets import Address


class Tap:
    def __init__(self):
        # What callers sent, and what they were sent.
        self.streams = bytearray(), bytearray()
        # A direction, and the place of a byte in each connection.
        self.flip = None
        self._servers = []

    @property
    def seen(self):
        return b"".join(self.streams)

    async def before(self, address):
        async def serve(near_reader, near_writer):
            ended = contextlib.suppress(OSError, asyncio.CancelledError)
            with contextlib.closing(near_writer), ended:
                far_reader, far_writer = await asyncio.open_connection(*address)
                await asyncio.gather(
                    self._carry(0, near_reader, far_writer), self._carry(1, far_reader, near_writer)
                )

        self._servers.append(await asyncio.start_server(serve, "127.0.0.1"))
        return Address(*self._servers[-1].sockets[0].getsockname())

    async def _carry(self, way, reader, writer):
        passed = 0
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := bytearray(await reader.read(1 << 16)):
                if self.flip and self.flip[0] == way and 0 <= self.flip[1] - passed < len(data):
                    data[self.flip[1] - passed] ^= 1
                passed += len(data)
                self.streams[way].extend(data)
                writer.write(data)
