"""Hands a checkpoint down a binary tree in each pod, so that the store sends it once a pod.

Every worker needs all of it, and a store's speed does not grow with the number of workers. A caller
gives a shard's key as its identity, and gets the bare bytes, which it checks against the manifest.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable

from cotune.collective.core.plan import Plan
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.storage.checkpoints import is_intact
from cotune.transport.handshake import Session
from cotune.transport.sockets import HANDSHAKE_TIMEOUT_S, Listener, dial
from cotune.worker.context import Context

# Few, so that the first shards are far down the tree while the store still sends the last.
_SHARDS_AT_ONCE = 3
# A source that is silent for this long may be waiting for the store, or may be gone for good.
_SILENCE_S = 120.0
_RETRY_S = 0.5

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
        self._loop = asyncio.get_running_loop()
        self._listener: Listener | None = None
        self._started = asyncio.Event()
        self._turn = asyncio.Semaphore(_SHARDS_AT_ONCE)
        self._fetches: dict[Shard, asyncio.Task[bytes]] = {}
        self._gifts: list[asyncio.Task[None]] = []

    def listen(self) -> Address:
        ticket, address = self._placement.ticket, Address(self._placement.host, 0)
        self._listener = Listener(address, lambda _: ticket.key, self._on_caller, ticket.ports)
        return self._listener.address

    def start(self, shards: Iterable[Shard], source: Address | None, from_store: Read) -> None:
        self._shards = {shard.key: shard for shard in shards}
        self._source, self._from_store = source, from_store
        self._started.set()

    async def get(self, shard: Shard) -> bytes:
        if shard not in self._fetches:
            self._fetches[shard] = self._tasks.start(self._fetch(shard))
        # Others may be waiting for the same fetch.
        return await asyncio.shield(self._fetches[shard])

    def close(self) -> None:
        if self._listener:
            self._listener.close()
        for task in (*self._fetches.values(), *self._gifts):
            task.cancel()
        self._fetches, self._gifts = {}, []

    async def _fetch(self, shard: Shard) -> bytes:
        async with self._turn:
            deadline = self._loop.time() + self._placement.patience
            while self._source:
                with contextlib.suppress(OSError):
                    data = await self._take(self._source, shard)
                    if await is_intact(shard, data):
                        return data
                # Across the spine, the grant has room for only one download in each pod.
                if not self._placement.is_far_from_store:
                    break
                if self._loop.time() > deadline:
                    raise CotuneError(f"the worker at {self._source} did not hand on {shard.key}")
                await asyncio.sleep(_RETRY_S)
            return await self._from_store(shard)

    async def _take(self, source: Address, shard: Shard) -> bytes:
        session = await dial(source, shard.key, self._placement.ticket.key, HANDSHAKE_TIMEOUT_S)
        data = bytearray(shard.size)
        rest = memoryview(data)
        with session.socket:
            while rest:
                async with asyncio.timeout(_SILENCE_S):
                    count = await self._loop.sock_recv_into(session.socket, rest)
                if not count:
                    raise ConnectionResetError("the source hung up")
                rest = rest[count:]
        return bytes(data)

    def _on_caller(self, session: Session) -> None:
        gift = self._tasks.start(self._give(session))
        gift.add_done_callback(lambda _: session.socket.close())
        self._gifts.append(gift)

    async def _give(self, session: Session) -> None:
        await self._started.wait()
        if shard := self._shards.get(session.identity):
            data = await self.get(shard)
            with contextlib.suppress(OSError):
                await self._loop.sock_sendall(session.socket, data)
