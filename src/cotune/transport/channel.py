"""A stream of small messages between two ends that share a key.

Each message is signed with the session key, its direction and its number, so none can be forged,
replayed or reordered. Messages are not encrypted.
"""

import asyncio
import contextlib
import hashlib
import hmac
import logging
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import Self

from cotune.core.tickets import Address
from cotune.transport.handshake import KeyFinder, Session
from cotune.transport.sockets import HANDSHAKE_TIMEOUT_S, Listener, dial

MAX_MESSAGE_BYTES = 16 << 20
# A peer that leaves this much unread is cut off, so it cannot exhaust our memory.
MAX_BACKLOG_BYTES = 4 * MAX_MESSAGE_BYTES

_TAG_BYTES = 16
_HEADER = struct.Struct(f"!I{_TAG_BYTES}s")
# The kernel ends a connection whose other machine has answered nothing for about a minute.
_KEEPALIVE = {"TCP_KEEPIDLE": 30, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 3}

_log = logging.getLogger(__name__)


class ChannelClosed(ConnectionError):
    """The channel has ended; the message says why."""


class Channel:
    """Made by `connect` or `serve`. `identity` is the caller's, at both ends."""

    def __init__(
        self,
        session: Session,
        calling: bool,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        self.identity = session.identity
        self._reader, self._writer = reader, writer
        self._key, self._calling = session.key, calling
        self._sent = self._received = 0
        # Kept here so that a `receive` that is cancelled halfway loses nothing.
        self._header: bytes | None = None

    @classmethod
    async def open(cls, session: Session, calling: bool) -> Self:
        session.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in _KEEPALIVE.items():
            if hasattr(socket, name):
                session.socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
        return cls(session, calling, *await asyncio.open_connection(sock=session.socket))

    @property
    def closed(self) -> bool:
        return self._writer.is_closing()

    def send(self, message: bytes) -> None:
        """Never waits. On a closed channel it does nothing: `receive` reports the end."""
        if len(message) > MAX_MESSAGE_BYTES:
            raise ValueError(f"a message of {len(message)} bytes is over {MAX_MESSAGE_BYTES}")
        if self._writer.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES:
            self.abort()
        if not self.closed:
            tag = self._tag(self._calling, self._sent, message)
            self._sent += 1
            self._writer.write(_HEADER.pack(len(message), tag) + message)

    async def receive(self) -> bytes:
        """The next message, or `ChannelClosed`. Safe to cancel."""
        try:
            self._header = self._header or await self._reader.readexactly(_HEADER.size)
            size, tag = _HEADER.unpack(self._header)
            if size > MAX_MESSAGE_BYTES:
                raise ChannelClosed(f"a message of {size} bytes is over {MAX_MESSAGE_BYTES}")
            message = await self._reader.readexactly(size)
            if not hmac.compare_digest(tag, self._tag(not self._calling, self._received, message)):
                raise ChannelClosed("a message has a wrong signature")
        except (OSError, EOFError) as error:
            self.abort()
            why = "the peer hung up" if isinstance(error, EOFError) else str(error)
            raise ChannelClosed(why) from None
        self._header = None
        self._received += 1
        return message

    def close(self) -> None:
        """End the channel once what was sent has left."""
        self._writer.close()

    def abort(self) -> None:
        """End the channel now; for a peer that no longer answers."""
        self._writer.transport.abort()

    def _tag(self, from_caller: bool, number: int, message: bytes) -> bytes:
        salt = struct.pack("!?Q", from_caller, number)
        return hashlib.blake2b(message, digest_size=_TAG_BYTES, key=self._key, salt=salt).digest()


Handler = Callable[[Channel], Awaitable[None]]


class Server:
    """Runs a handler for each caller, and closes the channel when the handler returns."""

    def __init__(
        self,
        address: Address,
        key_for: KeyFinder,
        handle: Handler,
        ports: tuple[int, int] | None,
        dscp: int,
    ) -> None:
        self._handle = handle
        self._tasks: set[asyncio.Task[None]] = set()
        self._listener = Listener(address, key_for, self._start, ports, dscp)
        self.address = self._listener.address

    @property
    def refused(self) -> int:
        """Callers turned away for their credentials or protocol."""
        return self._listener.refused

    def close(self) -> None:
        """Stop listening, and cancel every handler."""
        self._listener.close()
        for task in self._tasks:
            task.cancel()

    def _start(self, session: Session) -> None:
        task = asyncio.create_task(self._run(session))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run(self, session: Session) -> None:
        try:
            with contextlib.closing(await Channel.open(session, calling=False)) as channel:
                await self._handle(channel)
        except ConnectionError:
            pass
        except Exception:
            # One caller's bad message must not end the service for the rest.
            _log.exception("dropped the channel of %r", session.identity)


async def connect(
    address: Address,
    identity: str,
    key: bytes,
    *,
    timeout: float = HANDSHAKE_TIMEOUT_S,
    dscp: int = 0,
) -> Channel:
    """One try. Raises `Refused` for a wrong key or version, and else any `OSError`."""
    return await Channel.open(await dial(address, identity, key, timeout, dscp), calling=True)


async def ask(address: Address, identity: str, key: bytes, message: bytes, dscp: int = 0) -> bytes:
    """The reply to one message, over a connection of its own. The caller bounds the wait."""
    channel = await connect(address, identity, key, dscp=dscp)
    try:
        channel.send(message)
        return await channel.receive()
    finally:
        channel.abort()


async def serve(
    address: Address,
    key_for: KeyFinder,
    handle: Handler,
    *,
    ports: tuple[int, int] | None = None,
    dscp: int = 0,
) -> Server:
    """Listen. `key_for` gives an identity's key, or None if that identity may not call."""
    return Server(address, key_for, handle, ports, dscp)
