"""Opens every connection with TLS 1.3, in which both ends show a certificate.

Inside it, the caller says who it is and the listener accepts or refuses. Each also sends a random
key, with which it seals bulk data: see `sealing`.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import msgspec

from cotune.core.errors import CotuneError
from cotune.core.releases import PREVIOUS, RELEASE, UNNAMED, Release, name_of
from cotune.transport.certificates import Key, context, identity_in

# Raised only for a change that the release before could not ignore, as it stops every job.
PROTOCOL_VERSION = 4

# Of a TLS record: its type, the two halves of its version, and its length.
_RECORD = struct.Struct("!BBBH")
_TLS_MAJOR = 3
_RECORD_BYTES = 1 << 14
_KEY_BYTES = 32

T = TypeVar("T")
# Whether this identity may call. It may also raise `Revoked`, or `ConnectionError` for "not yet".
Admits = Callable[[str], bool]


class Refused(ConnectionError, CotuneError):
    """The two ends do not share credentials or a protocol version. Trying again will not help."""


class Revoked(Refused):
    """An operator has ended these credentials."""


class Tls:
    """One end of a TLS connection, with no I/O."""

    def __init__(self, key: Key, listening: bool) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.end = context(key, listening).wrap_bio(self.incoming, self.outgoing, listening)

    def encrypt(self, plain: bytes) -> bytes:
        self.end.write(plain)
        return self.outgoing.read()

    def decrypt(self, arrived: bytes, plain: bytearray) -> None:
        """Appends to `plain` all that is now whole."""
        self.incoming.write(arrived)
        with contextlib.suppress(ssl.SSLWantReadError):
            while self.incoming.pending and (more := self.end.read(_RECORD_BYTES)):
                plain += more


class Session(NamedTuple):
    """A non-blocking socket whose other end has proved itself. Use `tls` or the keys, not both."""

    socket: socket.socket
    # The caller's identity, at both ends.
    identity: str
    tls: Tls
    sending_key: bytes
    receiving_key: bytes
    # The other end's.
    release: Release


class _Greeting(msgspec.Struct, array_like=True):
    version: int
    key: bytes = b""
    identity: str = ""
    refusal: str = ""
    revoked: bool = False
    release: Release = UNNAMED


def _greeting(identity: str = "") -> _Greeting:
    return _Greeting(PROTOCOL_VERSION, os.urandom(_KEY_BYTES), identity, release=RELEASE)


async def introduce(sock: socket.socket, identity: str, key: Key) -> Session:
    """The caller's half."""
    tls, ours = Tls(key, False), _greeting(identity)
    try:
        await _complete(sock, tls, tls.end.do_handshake)
        theirs = await _hear(sock, tls, ours)
    except ssl.SSLError as error:
        if isinstance(error, ssl.SSLCertVerificationError) or "ALERT_UNKNOWN_CA" in str(error):
            raise Refused(
                f"it does not accept the credentials of {identity!r}, which are another job's or"
                " cluster's, or older than the cluster's secret"
            ) from None
        raise ConnectionError(f"TLS failed: {error.reason}") from None
    if theirs.refusal:
        raise (Revoked if theirs.revoked else Refused)(theirs.refusal)
    return Session(sock, identity, tls, ours.key, theirs.key, theirs.release)


async def receive_caller(sock: socket.socket, key: Key, admits: Admits) -> Session:
    """The listener's half."""
    tls, ours = Tls(key, True), _greeting()
    try:
        await _complete(sock, tls, tls.end.do_handshake)
        theirs = await _hear(sock, tls)
        identity = theirs.identity
        is_own = isinstance(key, bytes) or identity == identity_in(tls.end.getpeercert())
        if not (is_own and admits(identity)):
            raise Refused(f"it does not accept the credentials of {identity!r}")
    except ssl.SSLError as error:
        raise Refused(f"TLS failed: {error.reason}") from None
    except Refused as refusal:
        if tls.end.version():
            ours.refusal, ours.revoked = str(refusal), isinstance(refusal, Revoked)
            await _say(sock, tls, ours)
        raise
    await _say(sock, tls, ours)
    return Session(sock, identity, tls, ours.key, theirs.key, theirs.release)


async def _say(sock: socket.socket, tls: Tls, greeting: _Greeting) -> None:
    record = tls.encrypt(msgspec.msgpack.encode(greeting))
    await asyncio.get_running_loop().sock_sendall(sock, record)


async def _hear(sock: socket.socket, tls: Tls, after: _Greeting | None = None) -> _Greeting:
    if after:
        await _say(sock, tls, after)
    if not (record := await _complete(sock, tls, lambda: tls.end.read(_RECORD_BYTES))):
        raise ConnectionResetError("the peer hung up during the handshake")
    try:
        greeting = msgspec.msgpack.decode(record, type=_Greeting)
    except msgspec.DecodeError:
        raise Refused("it does not speak cotune's protocol") from None
    if greeting.version != PROTOCOL_VERSION:
        versions = f"{PROTOCOL_VERSION} and {greeting.version}"
        raise Refused(f"the two ends speak protocol versions {versions}")
    if greeting.release < PREVIOUS:
        old, new = name_of(greeting.release), name_of(RELEASE)
        raise Refused(f"{old} and {new} cannot work together; upgrade one release at a time")
    return greeting


async def _complete(sock: socket.socket, tls: Tls, step: Callable[[], T]) -> T:
    """Reads one record at a time, since what follows the last may not be TLS."""
    loop = asyncio.get_running_loop()
    while True:
        try:
            return step()
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            with contextlib.suppress(OSError):
                sock.send(tls.outgoing.read())  # Tells the peer why.
            raise
        if tls.outgoing.pending:
            await loop.sock_sendall(sock, tls.outgoing.read())
        header = await _read(sock, _RECORD.size)
        _, major, _, length = _RECORD.unpack(header)
        if major != _TLS_MAJOR:
            raise Refused("it does not speak TLS: it is another program, or an earlier cotune")
        tls.incoming.write(header + await _read(sock, length))


async def _read(sock: socket.socket, size: int) -> bytes:
    loop = asyncio.get_running_loop()
    data = b""
    while len(data) < size:
        more = await loop.sock_recv(sock, size - len(data))
        if not more:
            raise ConnectionResetError("the peer hung up during the handshake")
        data += more
    return data
