"""Keeps a pod's connections from one generation to the next, which saves their handshakes.

Each end sends `Ended` behind the old generation's last bytes. The end that was called then names
each port at which it listens anew. If the caller is to dial one of those, it sends `Resume`
instead, and the connection serves again once that is sent back. Either end has read the other's
`Ended` by then, so nothing of the old generation reaches the new one.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

import msgspec

from cotune.core.tickets import Address
from cotune.transport.connection import Connection
from cotune.transport.frames import BadFrame

# After this, a connection that no generation has wanted is closed.
IDLE_S = 120.0


class _Control(msgspec.Struct, array_like=True, tag=True):
    pass


class Ended(_Control):
    pass


class Listening(_Control):
    port: int


class Resume(_Control):
    port: int
    identity: str


_encode = msgspec.msgpack.Encoder().encode
_decoder = msgspec.msgpack.Decoder(Ended | Listening | Resume)


def decode(control: bytes) -> object:
    try:
        return _decoder.decode(control)
    except msgspec.DecodeError as error:
        raise BadFrame(str(error)) from None


class Idle:
    """A connection between generations. `host` is the one that it dialled, if it is the caller."""

    def __init__(
        self, pool: "IdlePool", connection: Connection, peer: int, host: str | None
    ) -> None:
        self._pool, self.connection, self.peer, self.host = pool, connection, peer, host
        self.ports: set[int] = set()
        self.asked = Resume(0, "")
        self._on_answer: Callable[[Connection | None], None] = lambda _: None
        self._timer = asyncio.get_running_loop().call_later(IDLE_S, self.close)
        connection.drop_frames()
        connection.redirect(self, lambda: None, lambda _: self.close())
        self.say(Ended())

    @property
    def identity(self) -> str:
        return self.asked.identity

    def say(self, control: _Control) -> None:
        self.connection.outbox.add_control(_encode(control))
        self.connection.flush()

    def ask(self, resume: Resume, on_answer: Callable[[Connection | None], None]) -> None:
        """On the caller. The answer is None if the connection is lost."""
        self.asked, self._on_answer = resume, on_answer
        self.say(resume)

    def answer(self) -> Connection | None:
        """On the end that was called. None if the connection has been lost since it asked."""
        if self._timer.cancelled():
            return None
        self._leave_pool()
        self.say(self.asked)
        return self.connection

    def close(self) -> None:
        if not self._timer.cancelled():
            self._leave_pool()
            self.connection.close(discard=False)
            self._on_answer(None)

    def on_control(self, control: bytes) -> None:
        match decode(control):
            case Listening(port):
                self.ports.add(port)
            case Resume() as resume if self.host is None:
                self.asked = resume
                self._pool.listeners.get(resume.port, Idle.close)(self)
            case Resume() as resume if resume == self.asked:
                self._leave_pool()
                self._on_answer(self.connection)

    def _ignore(self, *_: object) -> None:
        """The peer may not have left the old generation yet."""

    place = on_frame = on_message = _ignore

    def _leave_pool(self) -> None:
        self._timer.cancel()
        self._pool.idle[self.peer].remove(self)


class IdlePool:
    """One worker's."""

    def __init__(self) -> None:
        self.idle: dict[int, list[Idle]] = {}
        # By port.
        self.listeners: dict[int, Callable[[Idle], None]] = {}

    def add(self, connection: Connection, peer: int, host: str | None) -> None:
        self.idle.setdefault(peer, []).append(Idle(self, connection, peer, host))

    def listen(self, port: int, on_caller: Callable[[Idle], None]) -> None:
        self.listeners[port] = on_caller
        for each in self._all():
            if each.host is None:
                each.say(Listening(port))

    def find(self, peer: int, address: Address) -> Idle | None:
        for each in self.idle.get(peer, ()):
            if each.host == address.host and address.port in each.ports and not each.identity:
                return each
        return None

    def close(self) -> None:
        for each in self._all():
            each.close()

    def _all(self) -> list[Idle]:
        return [each for of_peer in self.idle.values() for each in of_peer]


IDLE_POOL: ContextVar[IdlePool | None] = ContextVar("idle_pool", default=None)


@contextlib.contextmanager
def keeping_connections() -> Iterator[None]:
    """For the meshes that this task makes inside it, and the tasks that it starts."""
    IDLE_POOL.set(pool := IdlePool())
    with contextlib.closing(pool):
        yield
    IDLE_POOL.set(None)
