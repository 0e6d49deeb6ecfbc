"""Seeded delays, partitions and resets, and stand-ins for `transport.connect` and `serve`."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Hashable
from random import Random
from typing import Any, Protocol

from cotune.core.tickets import Address
from cotune.transport import ChannelClosed
from cotune.transport.sockets import HANDSHAKE_TIMEOUT_S, Reply
from rigs.explorer.loop import CURRENT, Process, VirtualLoop

CONTROLLER, STORE = "controller", "store"
SPARE_PORTS_APART = 1000
Blocks = Callable[[Hashable, Hashable], bool]


class Connection(Protocol):
    @property
    def is_open(self) -> bool: ...

    def on_cut(self) -> None: ...

    def reset(self) -> None: ...


class Network:
    def __init__(self, loop: VirtualLoop, random: Random) -> None:
        self.loop, self.random = loop, random
        self.latency = random.choice([0.001, 0.01, 0.05])
        self.straggle = random.choice([0, 0.02, 0.2])
        self.duplicate = random.choice([0, 0.02, 0.2])
        self._cuts: list[Blocks] = []
        # Apart, so that a pinned seed keeps its schedule however often a process is probed.
        self._for_probes = Random(hash(random.getstate()[1]))
        self._rejecting: list[Blocks] = []
        self._waiting: list[tuple[Any, ...]] = []
        self._servers: dict[Address, Server] = {}
        self.connections: list[Connection] = []
        # Hashes then pass between more workers than votes do.
        self.has_twins = False

    def delay(self, random: Random | None = None) -> float:
        random = random or self.random
        scale = 30 if random.random() < self.straggle else 1
        return random.random() * self.latency * scale

    def cut(self, blocks: Blocks, rejects: bool = False) -> None:
        """`blocks(source, target)` says which nodes cannot send to which, until `heal`.

        A firewall that `rejects` resets workers' channels, and refuses calls at their doors.
        """
        self._rejecting += [blocks] * rejects
        were_open = [each for each in self.connections if each.is_open]
        self._cuts.append(blocks)
        for each in were_open:
            if not each.is_open:
                each.on_cut()

    def heal(self, blocks: Blocks) -> None:
        self._cuts.remove(blocks)
        self._rejecting = [each for each in self._rejecting if each is not blocks]
        waiting, self._waiting = self._waiting, []
        for journey in waiting:
            self.carry(*journey)

    @property
    def is_cut(self) -> bool:
        return bool(self._cuts)

    def is_open(self, source: Hashable, target: Hashable) -> bool:
        return source == target or not any(blocks(source, target) for blocks in self._cuts)

    def rejects(self, source: Hashable, target: Hashable) -> bool:
        return source != target and any(blocks(source, target) for blocks in self._rejecting)

    def is_open_both_ways(self, one: Hashable, other: Hashable) -> bool:
        return self.is_open(one, other) and self.is_open(other, one)

    def carry(
        self, source: Hashable, target: Process, callback: Callable[..., object], *args: Any
    ) -> None:
        """From a node to a process, in no order. A partition holds it up, as TCP would."""
        target.after(self.delay(), self._arrive, source, target, callback, args)

    def scatter(
        self, source: Hashable, target: Process, callback: Callable[..., object], *args: Any
    ) -> None:
        """The same, and now and then twice."""
        self.carry(source, target, callback, *args)
        if self.random.random() < self.duplicate:
            self.carry(source, target, callback, *args)

    def _arrive(
        self,
        source: Hashable,
        target: Process,
        callback: Callable[..., object],
        args: tuple[Any, ...],
    ) -> None:
        if self.is_open(source, target.node):
            callback(*args)
        else:
            self._waiting.append((source, target, callback, *args))

    async def serve(
        self,
        address: Address,
        key: bytes,
        handle: Callable[[Channel], Awaitable[None]],
        **_: object,
    ) -> Server:
        address = address if address.port else Address(address.host, self._free_port(address.host))
        self._servers[address] = Server(address, handle)
        return self._servers[address]

    def _free_port(self, host: str) -> int:
        """The lowest on the lead's host are those of rank 0."""
        return len(self._servers) + 100 * (host == "lead")

    async def connect(self, address: Address, identity: str, key: bytes, **_: object) -> Channel:
        await asyncio.sleep(self.delay())
        caller = CURRENT.get()
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            while self._is_silent(caller, address):
                await asyncio.sleep(0.25)
        server = self._servers.get(address)
        if server is None or server.closed or not server.process.alive:
            raise ConnectionRefusedError
        if self.rejects(caller.node, server.process.node):
            raise ConnectionRefusedError
        ours, theirs = Channel(self, caller), Channel(self, server.process)
        ours.other, theirs.other = theirs, ours
        self.connections.append(ours)
        server.process.after(0, server.accept, theirs)
        return ours

    async def probe(
        self, address: Address, timeout: float, dscp: int = 0, of_process: bool = False
    ) -> Reply:
        """A paused process's kernel answers too."""
        server, deadline = self._servers[address], self.loop.time() + timeout
        nodes = CURRENT.get().node, server.process.node

        def is_paused() -> bool:
            return server.process.alive and not server.process.running

        await asyncio.sleep(self.delay(self._for_probes if of_process else None))
        if self.rejects(*nodes):
            return "vacant"
        while not self.is_open_both_ways(*nodes) or (of_process and is_paused()):
            if self.loop.time() >= deadline:
                return "silent"
            await asyncio.sleep(1.0 if of_process else timeout / 4)
        return "listening" if server.process.alive and not server.closed else "vacant"

    def _is_silent(self, caller: Process, address: Address) -> bool:
        """A machine that is cut off refuses nothing, on any port."""
        server = self._servers.get(address)
        first = self._servers.get(Address(address.host, address.port % SPARE_PORTS_APART))
        if not (host := server or first):
            return False
        nodes = caller.node, host.process.node
        if self.rejects(*nodes):
            return False
        is_paused = server and server.process.alive and not server.process.running
        return bool(is_paused) or not self.is_open_both_ways(*nodes)


class Server:
    def __init__(self, address: Address, handle: Callable[[Channel], Awaitable[None]]) -> None:
        self.address, self._handle = address, handle
        self.process = CURRENT.get()
        self.closed = False
        self._tasks: list[asyncio.Task[None]] = []

    def answer_while_busy(self) -> None:
        """No simulated script holds the interpreter's lock."""

    def accept(self, channel: Channel) -> None:
        if self.closed:
            channel.abort()
        else:
            self._tasks.append(asyncio.create_task(self._run(channel)))

    async def _run(self, channel: Channel) -> None:
        try:
            await self._handle(channel)
        except ConnectionError:
            pass
        except Exception as error:
            self.process.after(0, _raise, error)
        finally:
            channel.close()

    def close(self) -> None:
        self.closed = True
        for task in self._tasks:
            task.cancel()


def _raise(error: Exception) -> None:
    raise error


class Channel:
    """One end of an ordered stream. None in a queue marks its end."""

    other: Channel

    def __init__(self, network: Network, process: Process) -> None:
        self._network, self._process = network, process
        self._closed = False
        self._in_flight: deque[object] = deque()
        self._received: asyncio.Queue[object] = asyncio.Queue()
        self._cut_at = self._sent_at = network.loop.time()
        self.last_word, self._is_reset, self.was_closed_by_peer = b"", False, False
        self._said, self._has_delivered = b"", False
        process.on_death.append(self._end)

    @property
    def is_open(self) -> bool:
        return self._network.is_open_both_ways(self._process.node, self.other._process.node)

    def on_cut(self) -> None:
        self._cut_at = self.other._cut_at = self._network.loop.time()
        ends = self._process.node, self.other._process.node
        if self._network.rejects(*ends) or self._network.rejects(*reversed(ends)):
            for end in self, self.other:
                end._in_flight.clear()
                end._is_reset = True
                end._process.after(self._network.delay(), end.abort)

    def await_news(self, is_so: bool) -> None:
        """Here a reset always reaches both ends."""

    def is_unanswered(self, seconds: float) -> bool:
        now = self._network.loop.time()
        is_owed = self._cut_at < self._sent_at and now - self._cut_at >= seconds
        return is_owed and not self.is_open

    def send(self, message: object) -> None:
        if not self._closed:
            self._sent_at = self._network.loop.time()
            self._in_flight.append(message)
            self._network.carry(self._process.node, self.other._process, self._deliver)

    def _deliver(self) -> None:
        if self._in_flight:
            # A last word comes in one packet with the end, and never as the first.
            if self._in_flight[0] is None and self._said and self._has_delivered:
                self.other._received.put_nowait(self._said)
            self.other._received.put_nowait(self._in_flight.popleft())
            self._has_delivered = True

    async def receive(self) -> object:
        message = await self._received.get()
        if message is None:
            self.was_closed_by_peer = not (self._closed or self._is_reset)
            self.close()
            raise ChannelClosed("the peer hung up")
        return message

    def close(self) -> None:
        self._said = b"" if self._is_reset else self.last_word
        self._end()

    def _end(self) -> None:
        self.send(None)
        self._closed = True
        self._received.put_nowait(None)

    def abort(self) -> None:
        self._in_flight.clear()
        self._closed = False
        self.close()

    def reset(self) -> None:
        self._is_reset = self.other._is_reset = True
        self.abort()
        self.other._in_flight.clear()
