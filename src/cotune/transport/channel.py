"""A stream of small messages, over TLS."""

import asyncio
import contextlib
import logging
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import Self

from cotune.core.tickets import Address
from cotune.transport import tcp
from cotune.transport.certificates import Key
from cotune.transport.control_traffic import CONTROL_TRAFFIC
from cotune.transport.sockets import HANDSHAKE_TIMEOUT_S, Listener, anybody, dial
from cotune.transport.tls import Admits, Session

MAX_MESSAGE_BYTES = 16 << 20
# A peer that leaves this much unread is cut off, so it cannot exhaust our memory.
MAX_BACKLOG_BYTES = 4 * MAX_MESSAGE_BYTES

_HEADER = struct.Struct("!I")
# OpenSSL's buffer keeps the size of the most that it was ever given at once.
_READ_BYTES = 1 << 12
# The kernel ends a connection whose other machine has answered nothing for about a minute.
_PATIENCE_S = 60
# It probes after so long a silence; and so soon if a message is awaited.
_IDLE_S, _AWAITING_S = 30, 3

_log = logging.getLogger(__name__)


class ChannelClosed(ConnectionError):
    """The channel has ended; the message says why."""


class _Stream(asyncio.StreamReaderProtocol):
    was_closed_by_peer = False

    def eof_received(self) -> bool | None:
        self.was_closed_by_peer = True
        return super().eof_received()


def _keep_alive(sock: socket.socket, idle_s: int) -> None:
    tcp.keep_alive(sock, idle_s, every_s=10, probes=(_PATIENCE_S - idle_s) // 10)


class Channel:
    """Made by `connect` or `serve`. `identity` is the caller's, at both ends."""

    def __init__(
        self,
        session: Session,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        stream: _Stream,
    ) -> None:
        self.identity, self.release = session.identity, session.release
        self._reader, self._writer, self._stream = reader, writer, stream
        self._socket = session.socket
        self._tls = session.tls
        # Kept here so that a `receive` that is cancelled halfway loses nothing.
        self._plain = bytearray()
        self._traffic, self._counted = CONTROL_TRAFFIC.get(None), 0
        self._header_bytes = 0
        # Sent whenever this process ends the channel, so that an end without it shows a death.
        self.last_word = b""

    @classmethod
    async def open(cls, session: Session) -> Self:
        tcp.tune(session.socket, _PATIENCE_S)
        _keep_alive(session.socket, _IDLE_S)
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        stream = _Stream(reader)
        transport, _ = await loop.create_connection(lambda: stream, sock=session.socket)
        return cls(session, reader, asyncio.StreamWriter(transport, stream, reader, loop), stream)

    @property
    def was_closed_by_peer(self) -> bool:
        """In good order and after a whole message, where a firewall would have reset it."""
        return self._stream.was_closed_by_peer and not self._plain

    @property
    def closed(self) -> bool:
        return self._writer.is_closing()

    def await_news(self, is_so: bool) -> None:
        """A firewall resets only the end that sends. One that waits learns of it from a probe."""
        with contextlib.suppress(OSError):
            _keep_alive(self._socket, _AWAITING_S if is_so else _IDLE_S)

    def is_unanswered(self, seconds: float) -> bool:
        """Whether the other machine owes an acknowledgement, and has sent nothing for so long."""
        return tcp.is_unanswered(self._socket, seconds)

    def send(self, message: bytes) -> None:
        """Never waits. On a closed channel it does nothing: `receive` reports the end."""
        if len(message) > MAX_MESSAGE_BYTES:
            raise ValueError(f"a message of {len(message)} bytes is over {MAX_MESSAGE_BYTES}")
        if self._writer.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES:
            self.abort()
        if not self.closed:
            self._writer.write(self._tls.encrypt(_HEADER.pack(len(message)) + message))
            self._count_sent()

    def _count_sent(self) -> None:
        """By the kernel's count, which has handshakes, keepalives and retransmissions too."""
        if self._traffic:
            with contextlib.suppress(OSError):
                counts = tcp.info(self._socket)
                self._header_bytes = self._header_bytes or tcp.header_bytes(self._socket)
                sent = counts.payload_bytes + counts.packets * self._header_bytes
                self._traffic.add(max(0, sent - self._counted))
                self._counted = sent

    async def receive(self) -> bytes:
        """The next message, or `ChannelClosed`. Safe to cancel."""
        try:
            await self._fill(_HEADER.size)
            if (size := _HEADER.unpack_from(self._plain)[0]) > MAX_MESSAGE_BYTES:
                raise ChannelClosed(f"a message of {size} bytes is over {MAX_MESSAGE_BYTES}")
            await self._fill(end := _HEADER.size + size)
        except OSError as error:
            self.abort()
            raise ChannelClosed(str(error)) from None
        message = bytes(self._plain[_HEADER.size : end])
        del self._plain[:end]
        self._count_sent()
        return message

    async def _fill(self, size: int) -> None:
        while len(self._plain) < size:
            if not (arrived := await self._reader.read(_READ_BYTES)):
                raise ChannelClosed("the peer hung up")
            self._tls.decrypt(arrived, self._plain)

    def close(self) -> None:
        """End the channel once what was sent has left."""
        self._say_last_word()
        self._writer.close()

    def abort(self) -> None:
        """End the channel now; for a peer that no longer answers."""
        self._say_last_word()
        self._writer.transport.abort()

    def _say_last_word(self) -> None:
        word, self.last_word = self.last_word, b""
        if word:
            with contextlib.suppress(OSError):
                self.send(word)


Handler = Callable[[Channel], Awaitable[None]]


class Server:
    """Runs a handler for each caller, and closes the channel when the handler returns."""

    def __init__(
        self,
        address: Address,
        key: Key,
        handle: Handler,
        admits: Admits,
        ports: tuple[int, int] | None,
        dscp: int,
    ) -> None:
        self._handle = handle
        # Takes the callers that want no channel, and says whether it has taken this one.
        self.divert: Callable[[Session], bool] = lambda _: False
        self._tasks: dict[asyncio.Task[None], str] = {}
        self._listener = Listener(address, key, self._start, ports, dscp, admits)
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

    def shed_load(self) -> None:
        """While its loop is slow, new callers wait for those that it has already."""
        self._listener.sheds_load = True

    def answer_while_busy(self) -> None:
        """Probes of its process, even while one long call holds the interpreter's lock."""
        self._listener.answer_while_busy()

    def hang_up(self, identity: str) -> None:
        for task, caller in self._tasks.items():
            if caller == identity:
                task.cancel()

    def _start(self, session: Session) -> None:
        if self.divert(session):
            return
        task = asyncio.create_task(self._run(session))
        self._tasks[task] = session.identity
        task.add_done_callback(self._tasks.pop)

    async def _run(self, session: Session) -> None:
        try:
            with contextlib.closing(await Channel.open(session)) as channel:
                await self._handle(channel)
        except ConnectionError:
            pass
        except Exception:
            # One caller's bad message must not end the service for the rest.
            _log.exception("dropped the channel of %r", session.identity)


async def connect(
    address: Address,
    identity: str,
    key: Key,
    *,
    timeout: float = HANDSHAKE_TIMEOUT_S,
    dscp: int = 0,
    on_reached: Callable[[], object] = bool,
) -> Channel:
    """One try. Raises `Refused` for other credentials or versions, and else any `OSError`.

    `on_reached` is called after the first round trip, which the other's kernel answers.
    """
    return await Channel.open(await dial(address, identity, key, timeout, dscp, on_reached))


async def ask(address: Address, identity: str, key: Key, message: bytes, dscp: int = 0) -> bytes:
    """The reply to one message, over a connection of its own. The caller bounds the wait."""
    channel = await connect(address, identity, key, dscp=dscp)
    try:
        channel.send(message)
        return await channel.receive()
    finally:
        channel.abort()


async def serve(
    address: Address,
    key: Key,
    handle: Handler,
    *,
    admits: Admits = anybody,
    ports: tuple[int, int] | None = None,
    dscp: int = 0,
) -> Server:
    """Listen for those who hold `key` too, or a caller's certificate from its authority."""
    return Server(address, key, handle, admits, ports, dscp)
