"""Opening authenticated TCP connections, and accepting them."""

import asyncio
import contextlib
import errno
import logging
import os
import random
import resource
import select
import socket
import weakref
from collections.abc import Callable
from math import inf
from typing import Literal

from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.transport import standin
from cotune.transport.certificates import Key
from cotune.transport.hosts import EVERYWHERE, family_of, listening_address, resolve
from cotune.transport.tls import Admits, Refused, Session, introduce, receive_caller

HANDSHAKE_TIMEOUT_S = 10.0
# Past this many strangers the oldest is dropped: a real peer answers in two round trips.
MAX_STRANGERS = 512

BACKLOG = 4096
_ACCEPTS_PER_TURN = 16
# After so slow a turn it takes one caller at a time. The rest wait in the kernel, where they cost
# nothing, and the work that it has already taken on can finish.
_SLOW_TURN_S, _CAUTION_S = 0.05, 5.0
_OUT_OF_FILES_PAUSE_S = 0.1

# A probe calls this often, as the kernel would repeat a lost packet only after a second.
_PROBE_TRIES = 8

# The last two are a `StandIn`'s, which only a probe of a process waits for.
Reply = Literal["listening", "vacant", "silent", "busy", "stalled"]
_REPLIES: dict[bytes, Reply] = {standin.BUSY: "busy", standin.STALLED: "stalled"}

_log = logging.getLogger(__name__)
_opened: weakref.WeakSet[socket.socket] = weakref.WeakSet()


class PortInUse(CotuneError):
    pass


def close_in_children(sock: socket.socket) -> None:
    _opened.add(sock)


def _close_inherited() -> None:
    """A forked child, such as a data loader, may outlive a killed worker. It must not keep that
    worker's port taken, nor hide its death from its peers.
    """
    for sock in list(_opened):
        sock.close()


os.register_at_fork(after_in_child=_close_inherited)


async def dial(
    address: Address,
    identity: str,
    key: Key,
    timeout: float,
    dscp: int = 0,
    on_reached: Callable[[], object] = bool,
) -> Session:
    """Raises `Refused` for other credentials or versions, and else any `OSError`."""
    async with asyncio.timeout(timeout):
        numeric = Address(await resolve(address.host), address.port)
        return await _dial(numeric, identity, key, dscp, on_reached)


async def _dial(
    address: Address, identity: str, key: Key, dscp: int, on_reached: Callable[[], object]
) -> Session:
    sock = _new_socket(address.host, dscp)
    try:
        await asyncio.get_running_loop().sock_connect(sock, address)
        on_reached()
        return await introduce(sock, identity, key)
    except BaseException as error:
        sock.close()
        if isinstance(error, Refused):
            raise type(error)(f"cannot use {address}: {error}") from None
        raise


async def probe(address: Address, timeout: float, dscp: int = 0, of_process: bool = False) -> Reply:
    """By TCP's handshake alone: its packets are small, and a busy process's kernel answers too.

    One `of_process` also waits for the listener to hang up on it, which a paused one cannot.
    """
    loop = asyncio.get_running_loop()
    replies: asyncio.Queue[Reply] = asyncio.Queue()

    async def call() -> None:
        said = b""
        try:
            host = await resolve(address.host)
            with _new_socket(host, dscp) as sock:
                await loop.sock_connect(sock, (host, address.port))
                if of_process:
                    sock.shutdown(socket.SHUT_WR)
                    said = await loop.sock_recv(sock, 1)
        except OSError as error:
            if isinstance(error, ConnectionRefusedError):
                replies.put_nowait("vacant")
        else:
            replies.put_nowait(_REPLIES.get(said, "listening"))

    # Earlier calls stay open, as their answers may only be waiting in a long queue.
    with contextlib.ExitStack() as calls:
        for _ in range(_PROBE_TRIES):
            calls.callback(asyncio.create_task(call()).cancel)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout / _PROBE_TRIES):
                    return await replies.get()
    return "silent"


def allow_many() -> None:
    """Each caller holds a file, and a shell's usual limit is 1,024."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def anybody(_: str) -> bool:
    return True


class Listener:
    """Hands each caller that proves its identity to `on_session`, and hangs up on all others.

    With port 0 it takes a free port: from the inclusive range `ports`, if that is given.
    """

    def __init__(
        self,
        address: Address,
        key: Key,
        on_session: Callable[[Session], None],
        ports: tuple[int, int] | None = None,
        dscp: int = 0,
        admits: Admits = anybody,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._key, self._admits = key, admits
        self._on_session = on_session
        self._socket = _listen(address, ports, dscp)
        # In order of arrival.
        self._strangers: dict[asyncio.Task[Session], socket.socket] = {}
        self.address = Address(address.host, self._socket.getsockname()[1])
        self.refused, self.sheds_load, self._behind_until = 0, False, -inf
        self._standin: standin.StandIn | None = None
        self._resume()

    def answer_while_busy(self) -> None:
        if standin.IS_BUILT:
            self._standin = standin.StandIn(self._socket)
            for end in self._standin.ends:
                close_in_children(end)
            self._loop.add_reader(self._standin.ends[0], self._accept)

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket)
            if self._standin:
                self._loop.remove_reader(self._standin.ends[0])
                self._standin.close()
            self._socket.close()
        for task in self._strangers:
            task.cancel()

    def _resume(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket, self._accept)

    def _accept(self) -> None:
        self._loop.call_soon(self._note_turn, self._loop.time())
        for _ in range(_ACCEPTS_PER_TURN):
            try:
                sock = self._standin.accept() if self._standin else self._socket.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:
                self._drop_oldest()
                self._loop.remove_reader(self._socket)
                self._loop.call_later(_OUT_OF_FILES_PAUSE_S, self._resume)
                return
            if self._is_behind and _has_hung_up(sock):
                sock.close()
                continue
            close_in_children(sock)
            sock.setblocking(False)
            if len(self._strangers) >= MAX_STRANGERS:
                self._drop_oldest()
            task = self._loop.create_task(self._challenge(sock))
            self._strangers[task] = sock
            task.add_done_callback(self._settle)
            if self._is_behind:
                return

    def _note_turn(self, began: float) -> None:
        now = self._loop.time()
        if now - began > _SLOW_TURN_S and self.sheds_load:
            self._behind_until = now + _CAUTION_S

    @property
    def _is_behind(self) -> bool:
        return self._loop.time() < self._behind_until

    def _drop_oldest(self) -> None:
        for task in self._strangers:
            if not task.cancelling() and task.cancel():
                return

    async def _challenge(self, sock: socket.socket) -> Session:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            return await receive_caller(sock, self._key, self._admits)

    def _settle(self, task: asyncio.Task[Session]) -> None:
        sock = self._strangers.pop(task)
        error = None if task.cancelled() else task.exception()
        if not task.cancelled() and error is None and self._socket.fileno() >= 0:
            self._on_session(task.result())
            return
        sock.close()
        if isinstance(error, Refused):
            self.refused += 1
            # Logged at each doubling only, so that a flood cannot fill a disk.
            if self.refused.bit_count() == 1:
                _log.warning(
                    "%s refused a caller (%d so far): %s", self.address, self.refused, error
                )


def _has_hung_up(sock: socket.socket) -> bool:
    (poll := select.poll()).register(sock, getattr(select, "POLLRDHUP", select.POLLHUP))
    return bool(poll.poll(0))


def _new_socket(host: str, dscp: int) -> socket.socket:
    """Accepted sockets inherit these options from their listener."""
    sock = socket.socket(family_of(host))
    sock.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)
    if sock.family == socket.AF_INET6:
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, dscp << 2)
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setblocking(False)
    close_in_children(sock)
    return sock


def _listen(address: Address, ports: tuple[int, int] | None, dscp: int) -> socket.socket:
    candidates = [address.port]
    if ports and not address.port:
        # Shuffled, as all of a machine's workers start together.
        candidates = list(range(ports[0], ports[1] + 1))
        random.SystemRandom().shuffle(candidates)
    try:
        host = listening_address(address.host)
    except OSError as error:
        raise CotuneError(f"cannot listen on {address}: {error.strerror}") from error
    if host == EVERYWHERE and socket.has_dualstack_ipv6():
        host = "::"
    for port in candidates:
        sock = _new_socket(host, dscp)
        try:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            sock.bind((host, port))
            sock.listen(BACKLOG)
        except OSError as error:
            sock.close()
            if error.errno != errno.EADDRINUSE:
                raise CotuneError(f"cannot listen on {address}: {error.strerror}") from error
        else:
            return sock
    wanted = f"every port from {ports[0]} to {ports[1]}" if ports else f"port {address.port}"
    raise PortInUse(f"cannot listen on {address.host}: {wanted} is in use")
