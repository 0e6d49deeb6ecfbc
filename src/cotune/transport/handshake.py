"""The mutual challenge that opens every connection.

The listener greets with a nonce. The caller answers with its identity, a nonce of its own and a
proof that it holds that identity's key. Only then does the listener prove the same, so a stranger
learns nothing from it. Both derive a session key that no other connection shares.
"""

import asyncio
import hmac
import os
import socket
import struct
from collections.abc import Callable
from typing import NamedTuple

from cotune.core.errors import CotuneError

PROTOCOL_VERSION = 1
MAX_IDENTITY_BYTES = 1024

_MAGIC = b"cotune"
_NONCE_BYTES = 16
_PROOF_BYTES = 16
_GREETING = struct.Struct(f"!6sH{_NONCE_BYTES}s")
_CLAIM = struct.Struct(f"!{_PROOF_BYTES}sH")
_REFUSAL = bytes(_PROOF_BYTES)

KeyFinder = Callable[[str], bytes | None]


class Refused(ConnectionError, CotuneError):
    """The two ends do not share a key or a protocol version, so trying again will not help."""


class Session(NamedTuple):
    """A non-blocking socket whose other end has proved itself."""

    socket: socket.socket
    # The caller's identity, at both ends.
    identity: str
    key: bytes


async def introduce(sock: socket.socket, identity: str, key: bytes) -> Session:
    """The caller's half."""
    loop = asyncio.get_running_loop()
    name, nonce = identity.encode(), os.urandom(_NONCE_BYTES)
    transcript = await _read_greeting(sock) + nonce + name
    claim = _CLAIM.pack(_proof(key, b"caller", transcript), len(name))
    await loop.sock_sendall(sock, _GREETING.pack(_MAGIC, PROTOCOL_VERSION, nonce) + claim + name)
    answer = await _read(sock, _PROOF_BYTES)
    if answer == _REFUSAL:
        raise Refused(f"it does not accept the credentials of {identity!r}")
    if not hmac.compare_digest(answer, _proof(key, b"listener", transcript)):
        raise Refused(f"it does not hold the key of {identity!r}")
    return Session(sock, identity, _proof(key, b"session", transcript))


async def challenge(sock: socket.socket, key_for: KeyFinder) -> Session:
    """The listener's half."""
    loop = asyncio.get_running_loop()
    nonce = os.urandom(_NONCE_BYTES)
    await loop.sock_sendall(sock, _GREETING.pack(_MAGIC, PROTOCOL_VERSION, nonce))
    their_nonce = await _read_greeting(sock)
    proof, name_bytes = _CLAIM.unpack(await _read(sock, _CLAIM.size))
    if name_bytes > MAX_IDENTITY_BYTES:
        raise Refused(f"its identity has {name_bytes} bytes; the limit is {MAX_IDENTITY_BYTES}")
    name = await _read(sock, name_bytes)
    identity, transcript = name.decode(errors="replace"), nonce + their_nonce + name
    key = key_for(identity)
    if key is None or not hmac.compare_digest(proof, _proof(key, b"caller", transcript)):
        await loop.sock_sendall(sock, _REFUSAL)
        raise Refused(f"it does not hold the key of {identity!r}")
    await loop.sock_sendall(sock, _proof(key, b"listener", transcript))
    return Session(sock, identity, _proof(key, b"session", transcript))


def _proof(key: bytes, purpose: bytes, transcript: bytes) -> bytes:
    return hmac.digest(key, purpose + b":" + transcript, "sha256")[:_PROOF_BYTES]


async def _read_greeting(sock: socket.socket) -> bytes:
    magic, version, nonce = _GREETING.unpack(await _read(sock, _GREETING.size))
    if magic != _MAGIC:
        raise Refused("it does not speak cotune's protocol")
    if version != PROTOCOL_VERSION:
        raise Refused(f"it speaks protocol version {version}; this speaks {PROTOCOL_VERSION}")
    return bytes(nonce)


async def _read(sock: socket.socket, size: int) -> bytes:
    loop = asyncio.get_running_loop()
    data = b""
    while len(data) < size:
        more = await loop.sock_recv(sock, size - len(data))
        if not more:
            raise ConnectionResetError("the peer hung up during the handshake")
        data += more
    return data
