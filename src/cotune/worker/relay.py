"""Hands a checkpoint down a binary tree in each pod, so that the store sends it once a pod.

Every worker needs all of it, and the store is much slower than a pod's own network.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from cotune.collective.plan import Plan
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.transport import Channel, Server, connect, serve
from cotune.worker.context import Context

_PIECE_BYTES = 1 << 20
# Enough to keep both ends busy, and far below a channel's limit on unsent bytes.
_PIECES_AHEAD = 4
_MORE = b""
# Few, so that the first shards are far down the tree while the store still sends the last.
_SHARDS_AT_ONCE = 3

Read = Callable[[Shard], Awaitable[bytes]]


def source_rank(plan: Plan, rank: int) -> int | None:
    """The worker that `rank` gets shards from; None if it goes to the store."""
    ranks = plan.pod(rank).ranks
    place = ranks.index(rank)
    return ranks[(place - 1) // 2] if place else None


class Relay:
    """Holds what it has fetched until `close`, which is due once every worker has restored."""

    def __init__(self, context: Context) -> None:
        self._placement, self._tasks = context.placement, context.tasks
        self._server: Server | None = None
        self._started = asyncio.Event()
        self._turn = asyncio.Semaphore(_SHARDS_AT_ONCE)
        self._fetches: dict[Shard, asyncio.Task[bytes]] = {}

    async def listen(self) -> Address:
        ticket, address = self._placement.ticket, Address(self._placement.host, 0)
        keys = {ticket.job: ticket.key}
        self._server = await serve(address, keys.get, self._give, ports=ticket.ports)
        return self._server.address

    def start(self, source: Address | None, from_store: Read) -> None:
        self._source, self._from_store = source, from_store
        self._started.set()

    async def get(self, shard: Shard) -> bytes:
        if shard not in self._fetches:
            self._fetches[shard] = self._tasks.start(self._fetch(shard))
        # Others may be waiting for the same fetch.
        return await asyncio.shield(self._fetches[shard])

    def close(self) -> None:
        if self._server:
            self._server.close()
            self._server = None
        while self._fetches:
            self._fetches.popitem()[1].cancel()

    async def _fetch(self, shard: Shard) -> bytes:
        await self._started.wait()
        async with self._turn:
            if self._source:
                with contextlib.suppress(OSError):
                    return await self._take(self._source, shard)
            return await self._from_store(shard)

    async def _take(self, source: Address, shard: Shard) -> bytes:
        """The store's client has checked the shard's hash, and each channel signs what it sends."""
        ticket = self._placement.ticket
        with contextlib.closing(await connect(source, ticket.job, ticket.key)) as channel:
            channel.send(msgspec.msgpack.encode(shard))
            pieces = []
            for start in range(0, shard.size, _PIECE_BYTES):
                pieces.append(await channel.receive())
                if start + _PIECES_AHEAD * _PIECE_BYTES < shard.size:
                    channel.send(_MORE)
            return b"".join(pieces)

    async def _give(self, channel: Channel) -> None:
        try:
            data = await self.get(msgspec.msgpack.decode(await channel.receive(), type=Shard))
        except CotuneError:
            return  # The failed fetch ends this worker, with the store's own words.
        for number, start in enumerate(range(0, len(data), _PIECE_BYTES)):
            if number >= _PIECES_AHEAD:
                await channel.receive()
            channel.send(data[start : start + _PIECE_BYTES])
