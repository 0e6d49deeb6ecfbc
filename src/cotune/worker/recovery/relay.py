"""Hands a state down a binary tree in each pod, so that it enters each pod and machine only once.

Every worker needs all of it, and a store's speed does not grow with the number of workers. A caller
gives a shard's number as its identity. It gets the shard's size and then its bytes, all sealed; or,
on the same machine, the handle of a segment that holds them.
"""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from itertools import accumulate, groupby

import xxhash
from msgspec import Struct

from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.storage.checkpoints import Pacer, is_intact
from cotune.storage.checkpoints.nodes.wire import FRAME_BYTES, Wire, frame_size
from cotune.transport import tcp
from cotune.transport.metering import Meter
from cotune.transport.segments import Handle, Segment, use_huge_pages
from cotune.transport.sockets import HANDSHAKE_TIMEOUT_S, Listener, dial
from cotune.transport.tls import Session
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Source
from cotune.worker.core.slices import is_slice
from cotune.worker.recovery.room import LARGE_BYTES, Room, SharedPages
from cotune.worker.trainer import Blob

# Few, so that the first shards are far down the tree while the store still sends the last.
_SHARDS_AT_ONCE = 6
# A source that is silent for this long may be waiting for its own, or may be gone for good.
_SILENCE_S = 120.0
_RETRY_S, _PROBE_S = 0.5, 4
_FAR = " across the spine"
# Before the rank of a caller that could open a segment.
_FOR = " for "
# Before the length and hash of what the caller has of that shard, or of an earlier one.
_AFTER = " after "

# Gives a shard in parts, so that it need not be copied.
Read = Callable[[int], Awaitable[Sequence[Blob]]]


class _Header(Struct, array_like=True):
    size: int
    segment: Handle | None = None
    # The shard begins with what the caller has, so only the rest follows.
    resumes: bool = False


class Relay:
    """Holds what it has fetched until `close`, which is due once every worker has restored."""

    def __init__(self, context: Context, room: Room | None = None) -> None:
        self._room = room or Room()
        self._placement, self._tasks = context.placement, context.tasks
        self._loop = asyncio.get_running_loop()
        self._listener: Listener | None = None
        self._started = asyncio.Event()
        # When a source last took a call but had no shard yet, as its script may be evaluating.
        self._busy_at = self._loop.time()
        self._turn = asyncio.Semaphore(_SHARDS_AT_ONCE)
        # One write over the spine at a time, or all gifts would find the same room.
        self._writing = asyncio.Lock()
        # A pod's head holds one other worker's slice at a time.
        self._passing = asyncio.Lock()
        self._fetches: dict[int, asyncio.Task[Sequence[Blob]]] = {}
        self._gifts: dict[asyncio.Task[None], socket.socket] = {}
        # By shard. Nothing writes to one once its shard has arrived.
        self._segments: dict[int, tuple[Segment, memoryview]] = {}

    def listen(self) -> Address:
        ticket, address = self._placement.ticket, Address(self._placement.host, 0)
        self._listener = Listener(address, ticket.key, self._on_caller, ticket.ports, ticket.dscp)
        return self._listener.address

    def start(
        self,
        sources: Sequence[Source | None],
        read: Read,
        stored: Sequence[Shard],
        pacer: Pacer | None,
        slices: int = 0,
        machine: Collection[int] = (),
        unkept: Collection[int] = (),
    ) -> None:
        """`read` gives a shard that has no source. `stored` is given if that is from the store.

        `machine` has the ranks that share this worker's memory. The `unkept` shards are for one
        taker, so nobody holds them once they have passed.
        """
        self._sources, self._read, self._stored, self._unkept = sources, read, stored, unkept
        self._pacer, self._meter = pacer, pacer and Meter(pacer)
        self._slices, self._machine, self._may_map = slices, machine, len(machine) > 1
        self._started.set()

    async def get(self, index: int) -> Blob:
        parts = await self._parts(index)
        if segment := self._segment_with(index, parts):
            with contextlib.suppress(OSError):
                return SharedPages.of(segment, len(parts[0]))
            return bytes(parts[0])
        return parts[0] if len(parts) == 1 else b"".join(parts)

    async def room_for(self, index: int, size: int) -> memoryview:
        """Where a shard is to arrive."""
        if index in self._unkept:
            return Room().take(size)
        is_for_all = len(self._machine) > 1 and self._keeps(index)
        if is_for_all and size >= LARGE_BYTES and not self._room.is_ready_for(size):
            with contextlib.suppress(OSError):
                await asyncio.to_thread(use_huge_pages, (segment := Segment.create(size)).bytes)
                self._segments[index] = segment, segment.bytes[:size].data
                return self._segments[index][1]
        return self._room.take(size)

    def _segment_with(self, index: int, parts: Sequence[Blob]) -> Segment | None:
        segment, room = self._segments.get(index, (None, None))
        return segment if segment and parts[0] is room else None

    def _keeps(self, index: int) -> bool:
        """No worker has room for all slices."""
        return not (is_slice(index, self._slices) or index in self._unkept)

    async def _parts(self, index: int) -> Sequence[Blob]:
        if not self._keeps(index):
            return await self._fetch(index)
        if index not in self._fetches:
            self._fetches[index] = self._tasks.start(self._fetch(index))
        # Others may be waiting for the same fetch.
        return await asyncio.shield(self._fetches[index])

    def close(self) -> None:
        if self._listener:
            self._listener.close()
        for task in (*self._fetches.values(), *self._gifts):
            task.cancel()
        for sock in self._gifts.values():  # A thread may still be sealing what may now change.
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_WR)
        self._fetches, self._gifts, self._segments = {}, {}, {}

    async def _fetch(self, index: int) -> Sequence[Blob]:
        source = self._sources[index]
        if is_slice(index, self._slices) and self._stored and not self._placement.is_far_from_store:
            source = None
        began = self._loop.time()
        while source:
            with contextlib.suppress(OSError):
                return [await self._take(source, index)]
            # Across the spine, the grant has room for only one download in each pod.
            if self._stored and not self._placement.is_far_from_store:
                break
            if self._loop.time() - max(began, self._busy_at) > self._placement.patience:
                who, patience = f"the worker at {source.relay}", self._placement.patience
                raise CotuneError(f"{who}, with shard {index}, was out of reach for {patience:g} s")
            await asyncio.sleep(_RETRY_S)
        async with self._turn:
            return await self._read(index)

    async def _take(self, source: Source, index: int) -> Blob:
        ticket, rank = self._placement.ticket, self._may_map and f"{_FOR}{self._placement.rank}"
        is_kept = source.far and self._keeps(index)
        known = self._room.arrived.get(index, memoryview(b"")) if is_kept else None
        after = f"{_AFTER}{len(known)} {await _hash([known])}" if known else ""
        identity = f"{index}{after}{_FAR if source.far else rank or ''}"
        session = await dial(source.relay, identity, ticket.key, HANDSHAKE_TIMEOUT_S, ticket.dscp)
        with session.socket:
            # A firewall may have reset only the giver's end.
            tcp.keep_alive(session.socket, _PROBE_S, _PROBE_S, max(1, int(_SILENCE_S / _PROBE_S)))
            data = await self._receive(Wire(session, LARGE_BYTES), index, known)
        if self._stored and not await is_intact(self._stored[index], data):
            raise ConnectionError("the source has another shard")
        return data

    async def _receive(self, wire: Wire, index: int, known: memoryview | None) -> memoryview:
        """`known` is what it has told the source of; None if it is to keep nothing."""
        wire.silence_s = _SILENCE_S
        try:
            header = await wire.receive(_Header)
        except TimeoutError:
            self._busy_at = self._loop.time()
            raise
        if header.segment:
            try:
                segment = Segment.open(header.segment)
                data = SharedPages.of(segment, header.size)
            except OSError:
                self._may_map = False
                raise
            if self._keeps(index):  # So that those who ask this worker map it too.
                self._segments[index] = segment, data
            return data
        rest = data = await self.room_for(index, header.size)
        if header.resumes and known:
            data[: len(known)], rest = known, data[len(known) :]
        while rest:
            rest = rest[await wire.receive(None, rest) :]
            if known is not None:
                self._room.arrived[index] = data[: len(data) - len(rest)]
        return data

    def _on_caller(self, session: Session) -> None:
        gift = self._tasks.start(self._give(session))
        gift.add_done_callback(lambda _: session.socket.close())
        self._gifts[gift] = session.socket

    async def _give(self, session: Session) -> None:
        await self._started.wait()
        number, _, rank = session.identity.removesuffix(_FAR).partition(_FOR)
        number, _, known = number.partition(_AFTER)
        if not (number.isdecimal() and int(number) < len(self._sources)):
            return
        index, is_far = int(number), session.identity.endswith(_FAR)
        passes_on = is_slice(index, self._slices) and (self._stored or self._sources[index])
        async with self._passing if passes_on and not is_far else contextlib.nullcontext():
            parts = await self._parts(index)
            segment = self._segment_with(index, parts) if rank in map(str, self._machine) else None
            size, rest = sum(map(len, parts)), await _rest(parts, known) if known else None
            parts = parts if rest is None else rest
            with contextlib.suppress(OSError):
                wire = Wire(session)
                await wire.send(
                    _Header(size, segment.handle if segment else None, rest is not None)
                )
                if is_far and self._pacer:
                    await self._send_paced(wire, session.socket, parts)
                elif not segment:
                    await _send(wire, parts)

    async def _send_paced(self, wire: Wire, sock: socket.socket, parts: Sequence[Blob]) -> None:
        pacer, meter = self._pacer, self._meter
        assert pacer and meter
        tcp.tune(sock)  # With the patience to outlast a flood.
        for pieces in _cut(parts, lambda: pacer.quantum):
            async with self._writing:
                await meter.await_room(sock)
                await pacer.spend(frame_size(sum(map(len, pieces))))
            await wire.write(memoryview(b"".join(pieces)))
        await meter.drain(sock)


async def _hash(parts: Sequence[Blob]) -> str:
    hashed = xxhash.xxh3_128()
    await asyncio.to_thread(lambda: [*map(hashed.update, parts)])
    return hashed.hexdigest()


async def _rest(parts: Sequence[Blob], known: str) -> list[memoryview] | None:
    """What follows the bytes of that length and hash; None unless it begins with those."""
    length, _, digest = known.partition(" ")
    starts = accumulate(map(len, parts), initial=0)
    cuts = [
        (memoryview(it), max(int(length) - at, 0)) for it, at in zip(parts, starts, strict=False)
    ]
    if await _hash([part[:cut] for part, cut in cuts]) != digest:
        return None
    return [part[cut:] for part, cut in cuts]


async def _send(wire: Wire, parts: Sequence[Blob]) -> None:
    """Large parts go from where they lie, and small ones are joined."""
    for is_large, run in groupby(parts, lambda part: len(part) >= FRAME_BYTES):
        for data in run if is_large else map(b"".join, _cut([*run], lambda: FRAME_BYTES)):
            await wire.write(memoryview(data))


def _cut(parts: Sequence[Blob], size: Callable[[], int]) -> Iterator[list[memoryview]]:
    """Into runs of `size` bytes, which may change from one to the next."""
    run: list[memoryview] = []
    room = size()
    for part in parts:
        rest = memoryview(part)
        while rest:
            run.append(piece := rest[:room])
            rest, room = rest[len(piece) :], room - len(piece)
            if not room:
                yield run
                run, room = [], size()
    yield run
