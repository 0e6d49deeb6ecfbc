"""One worker's links to its peers in one generation, kept up for as long as that lasts."""

import asyncio
import logging
import time
from collections.abc import Collection, Mapping
from functools import partial
from math import inf
from typing import Protocol

import numpy as np
from xxhash import xxh32_intdigest

from cotune.core.backoff import pauses
from cotune.core.configuration import Stamp
from cotune.core.labels import Label
from cotune.core.tickets import Address, Ticket
from cotune.transport.connection import Connection
from cotune.transport.frames import Frame, Outbox, Reader
from cotune.transport.idle import IDLE_POOL, Ended, Idle, IdlePool, Resume, decode
from cotune.transport.pacer import Pacer
from cotune.transport.sockets import Listener, dial
from cotune.transport.tls import Session

# An idle link carries a heartbeat every second tick. Heartbeats come from the event loop, so
# neither a long computation nor a low grant makes a peer silent. Silence is counted in ticks and
# not by the clock, so a worker that was itself paused blames nobody.
TICK_S = 1.0
QUIET_TICKS, SILENT_TICKS = 4, 7
# An outage may last so many round trips longer, as each lost packet costs two or three.
ROUND_TRIPS, MOST_SPARE_S = 20, 30.0

_OUTAGE_S, _DIAL_TIMEOUT_S = 1.0, 5.0
_FIRST_REDIAL_S, _LAST_REDIAL_S = 0.02, 1.0
_SCRATCH_BYTES = 1 << 16

_log = logging.getLogger(__name__)


class MeshEvents(Protocol):
    def place(self, stamp: Stamp, label: Label, size: int) -> memoryview | None: ...

    def on_frame(self, peer: int, stamp: Stamp, label: Label, payload: memoryview) -> None: ...

    def on_message(self, peer: int, message: bytes) -> None: ...

    def on_link(self, peer: int) -> None:
        """A connection has been made, or made again."""

    def on_quiet(self, peer: int) -> None:
        """Its heartbeats are overdue, though the connection stands."""

    def on_outage(self, peer: int, round_trip_s: float | None) -> None:
        """Not even its machine answers, as it last did in that time. None: it does again."""

    def on_break(self, peer: int, why: str) -> None:
        """A connection has ended, and anything sent over it may be lost."""


class Link:
    """One peer. While there is no connection, frames wait and messages are dropped."""

    def __init__(
        self,
        peer: int,
        seed: int,
        scratch: memoryview,
        pacer: Pacer | None,
        events: MeshEvents,
        helped: bool,
        pool: IdlePool | None,
        used: set["Link"],
    ) -> None:
        self.peer, self.pacer, self._helped = peer, pacer, helped
        self.connection: Connection | None = None
        self.down, self.drained = asyncio.Event(), asyncio.Event()
        self._seed, self._scratch, self._events = seed, scratch, events
        self._outbox = Outbox(seed, checked=not pacer)
        # One that crosses the spine is closed, as its kernel may hold bytes of a grant that ends.
        self._silent_ticks, self._pool = 0, None if pacer else pool
        # The peer's, if this end is the one that calls.
        self.host: str | None = None
        self.resuming: Idle | None = None
        self._used, self._is_out = used, False
        self.drained.set()
        # With these, a link is its reader's `Sink`.
        self.on_frame = partial(events.on_frame, peer)
        self.on_message = partial(events.on_message, peer)

    def attach(self, session: Session) -> None:
        self._break(self.connection, "the peer called again")
        reader = Reader(self._seed, self, checked=not self.pacer)
        self._use(
            Connection(session, self._outbox, reader, self._scratch, self.pacer, self._helped)
        )

    def resume(self, connection: Connection) -> None:
        """Takes over an earlier generation's connection."""
        self._break(self.connection, "the peer called again")
        connection.outbox.add_frames_of(self._outbox)
        self._use(connection)

    def _use(self, connection: Connection) -> None:
        self.connection, self._outbox = connection, connection.outbox
        connection.redirect(self, self.drained.set, partial(self._break, connection))
        self._silent_ticks, self._is_out = 0, False
        self.down.clear()
        self._events.on_link(self.peer)
        connection.flush()

    def place(self, stamp: Stamp, label: Label, size: int) -> memoryview | None:
        self._used.add(self)
        return self._events.place(stamp, label, size)

    def send_message(self, message: bytes, can_wait: bool = False) -> None:
        if self.connection:
            self._outbox.add_message(message, can_wait and bool(self.pacer))
            self.connection.flush()

    def send_frame(self, frame: Frame) -> None:
        self._used.add(self)
        self._outbox.add_frame(frame)
        self.drained.clear()
        if self.connection:
            self.connection.flush()

    def forget(self, stamp: Stamp) -> None:
        """End an attempt: touch its memory no more."""
        self._outbox.drop_frames()
        if not self._outbox.frame_bytes:
            self.drained.set()
        if self.connection:
            self.connection.release_memory()
            self.connection.reader.abandon(stamp)

    def tick(self) -> None:
        if (connection := self.connection) is None:
            return
        connection.catch_up()
        self._silent_ticks = 0 if connection.heard else self._silent_ticks + 1
        idle = not connection.spoke and not len(self._outbox)
        connection.heard = connection.spoke = False
        if self._is_out != (self._silent_ticks > 0 and connection.is_unanswered(_OUTAGE_S)):
            self._is_out = not self._is_out
            self._events.on_outage(self.peer, connection.round_trip_s if self._is_out else None)
        if self._silent_ticks == QUIET_TICKS:
            self._events.on_quiet(self.peer)
        if self._silent_ticks >= SILENT_TICKS + (self._is_out and _spare_ticks(connection)):
            self._break(connection, f"the peer was silent for {self._silent_ticks * TICK_S:g} s")
        elif idle:
            self._outbox.add_heartbeat()
            connection.flush()

    def on_control(self, control: bytes) -> None:
        if isinstance(decode(control), Ended):
            self._break(self.connection, "the peer left the generation", is_sound=True)

    def close(self) -> None:
        if self.resuming:
            self.resuming.close()
        if self.connection and self._pool:
            self._pool.add(self.connection, self.peer, self.host)
        elif self.connection:
            # Last messages may still leave, but not the bulk of an attempt under a grant now gone.
            self.connection.close(discard=not self.drained.is_set())
        self.connection = None

    def _break(self, connection: Connection | None, why: str, is_sound: bool = False) -> None:
        if connection is None or connection is not self.connection:
            return
        if is_sound and self._pool:
            self._pool.add(connection, self.peer, self.host)
        else:
            connection.close(discard=True)
        self.connection, self._outbox = None, Outbox(self._seed, checked=not self.pacer)
        self.down.set()
        self.drained.set()
        self._events.on_break(self.peer, why)


class Mesh:
    """Listens from the start. After `join` it calls the peers of lower rank; the others call it."""

    def __init__(
        self, ticket: Ticket, rank: int, host: str, events: MeshEvents, helped: bool = False
    ) -> None:
        self._ticket, self._rank, self._events, self._helped = ticket, rank, events, helped
        # Ties every checksum to the job.
        self.seed = xxh32_intdigest(ticket.job.encode())
        self.links: dict[int, Link] = {}
        # Those that cross the spine.
        self.far: list[Link] = []
        # Those that have carried a frame since the last `forget`.
        self._used: set[Link] = set()
        self._callers: dict[str, Link] | None = None
        # Peers that heard of the generation before this worker did.
        self._early: list[Session | Idle] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._listener = Listener(
            Address(host, 0), ticket.key, self._on_session, ticket.ports, ticket.dscp
        )
        self.address, self._pool = self._listener.address, IDLE_POOL.get()
        if self._pool:
            self._pool.listen(self.address.port, self._on_session)

    def join(
        self,
        generation: int,
        pacers: Mapping[int, Pacer | None],
        addresses: Mapping[int, Address],
    ) -> None:
        """`pacers` names every peer, with a pacer if it is across the spine."""
        scratch = np.empty(_SCRATCH_BYTES, np.uint8).data
        self._callers = {}
        for peer, pacer in pacers.items():
            link = self.links[peer] = Link(
                peer, self.seed, scratch, pacer, self._events, self._helped, self._pool, self._used
            )
            caller, callee = max(peer, self._rank), min(peer, self._rank)
            identity = f"generation {generation}, rank {caller} to {callee}"
            if peer == caller:
                self._callers[identity] = link
            else:
                self._tasks.append(asyncio.create_task(self._call(link, addresses[peer], identity)))
        self.far = [link for link in self.links.values() if link.pacer]
        self._tasks.append(asyncio.create_task(self._watch(self.links.values())))

    def forget(self, stamp: Stamp) -> None:
        while self._used:
            self._used.pop().forget(stamp)

    def close(self) -> None:
        self._listener.close()
        if self._pool:
            self._pool.listeners.pop(self.address.port)
            self._pool = None
        for task in self._tasks:
            task.cancel()
        for link in self.links.values():
            link.close()
        for session in self._early:
            _hang_up(session)

    def _on_session(self, session: Session | Idle) -> None:
        if self._callers is None:
            self._early.append(session)
        elif not (link := self._callers.get(session.identity)):
            _hang_up(session)
        elif isinstance(session, Session):
            link.attach(session)
        elif connection := session.answer():
            link.resume(connection)

    async def _call(self, link: Link, address: Address, identity: str) -> None:
        link.host = address.host
        if self._pool and (idle := self._pool.find(link.peer, address)):
            await _resume(link, idle, Resume(address.port, identity))
        while True:
            if not link.connection:
                link.attach(await self._reach(link.peer, address, identity))
            # A peer that answers and then hangs up is called no faster than one that is away.
            next_call = time.monotonic() + _LAST_REDIAL_S
            await link.down.wait()
            await asyncio.sleep(next_call - time.monotonic())

    async def _reach(self, peer: int, address: Address, identity: str) -> Session:
        ticket, waits = self._ticket, pauses(_FIRST_REDIAL_S, _LAST_REDIAL_S)
        warn_at = time.monotonic() + SILENT_TICKS * TICK_S
        while True:
            try:
                session = await dial(address, identity, ticket.key, _DIAL_TIMEOUT_S, ticket.dscp)
            except OSError as error:
                if time.monotonic() > warn_at:
                    warn_at = inf
                    text = "rank %d cannot reach rank %d at %s, and keeps trying: %r"
                    _log.warning(text, self._rank, peer, address, error)
            else:
                return session
            await asyncio.sleep(next(waits))

    async def _watch(self, links: Collection[Link]) -> None:
        while self._early:
            self._on_session(self._early.pop(0))
        while links:
            await asyncio.sleep(TICK_S)
            for link in links:
                link.tick()


def _spare_ticks(connection: Connection) -> int:
    """A long round trip shows a flooded queue, through which a new handshake would hardly pass."""
    return int(min(ROUND_TRIPS * connection.round_trip_s, MOST_SPARE_S) / TICK_S)


async def _resume(link: Link, idle: Idle, resume: Resume) -> None:
    answered = asyncio.Event()

    def on_answer(connection: Connection | None) -> None:
        answered.set()
        if connection:  # At once, as the peer's first messages may have come in the same read.
            link.resume(connection)

    timer = asyncio.get_running_loop().call_later(_DIAL_TIMEOUT_S, idle.close)
    link.resuming = idle
    idle.ask(resume, on_answer)
    await answered.wait()
    timer.cancel()


def _hang_up(caller: Session | Idle) -> None:
    (caller.socket if isinstance(caller, Session) else caller).close()
