"""Bulk data in large AES-256-GCM records, under the keys that a TLS session has carried.

`ssl` would return 16 kB at a time, and wait for the interpreter after each. A record's nonce is its
number, so none can be changed, dropped, repeated or moved.
"""

import struct
from collections.abc import Iterator, Sequence
from itertools import groupby

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cotune.core.tickets import derive_key

RECORD_BYTES = 1 << 18

_LENGTH = struct.Struct("!I")
_TAG_BYTES, _NONCE_BYTES = 16, 12
# A piece this large is sealed where it lies, and opened where it belongs. Smaller ones are joined.
_LARGE_BYTES = 1 << 15
_READ_BYTES = 1 << 22
# At most 64 GB, well inside what TLS allows one key (RFC 8446, 5.5).
_RECORDS_PER_KEY = 1 << 18


class Damaged(ConnectionError):
    """Something on the way has changed the stream."""


def overhead(size: int) -> int:
    """The most that sealing adds to this many bytes, in whatever pieces."""
    return (_LENGTH.size + _TAG_BYTES) * (1 + 2 * (size // _LARGE_BYTES))


def _ciphers(key: bytes) -> Iterator[tuple[AESGCM, bytes]]:
    """The cipher and nonce of each record in turn."""
    while True:
        cipher = AESGCM(key)
        for number in range(_RECORDS_PER_KEY):
            yield cipher, number.to_bytes(_NONCE_BYTES)
        key = derive_key(key, "next")


def _memory(size: int) -> memoryview:
    """Its pages cost nothing until they are used."""
    return np.empty(size, np.uint8).data


class Sealer:
    def __init__(self, key: bytes) -> None:
        self._ciphers, self._sealed = _ciphers(key), _memory(0)

    def seal(self, pieces: Sequence[bytes | memoryview]) -> memoryview:
        """The result is overwritten by the next."""
        size, end = sum(map(len, pieces)), 0
        if len(self._sealed) < (most := size + overhead(size)):
            self._sealed = _memory(most)
        for is_large, run in groupby(pieces, lambda piece: len(piece) >= _LARGE_BYTES):
            for piece in run if is_large else [b"".join(run)]:
                for start in range(0, len(piece), RECORD_BYTES):
                    end = self._add(memoryview(piece)[start : start + RECORD_BYTES], end)
        return self._sealed[:end]

    def _add(self, plain: memoryview, at: int) -> int:
        (cipher, nonce), start = next(self._ciphers), at + _LENGTH.size
        end = start + len(plain) + _TAG_BYTES
        _LENGTH.pack_into(self._sealed, at, len(plain))
        cipher.encrypt_into(nonce, plain, None, self._sealed[start:end])
        return end


class Opener:
    """Read into `space`, and then `open` each of `records`."""

    def __init__(self, key: bytes) -> None:
        self._ciphers, self._held = _ciphers(key), 0
        self._arrived, self._plain = _memory(_READ_BYTES), _memory(RECORD_BYTES)

    @property
    def space(self) -> memoryview:
        return self._arrived[self._held :]

    def records(self, size: int) -> Iterator[tuple[int, memoryview]]:
        """Those that are whole now that `size` more bytes have come, each after its plain size."""
        rest = self._arrived[: (held := self._held + size)]
        while len(rest) >= _LENGTH.size:
            if not 0 < (length := _LENGTH.unpack_from(rest)[0]) <= RECORD_BYTES:
                raise Damaged(f"a sealed record cannot have {length} bytes")
            if len(rest) < (end := _LENGTH.size + length + _TAG_BYTES):
                break
            yield length, rest[_LENGTH.size : end]
            rest = rest[end:]
        if len(rest) < held:
            self._arrived[: len(rest)] = rest
        self._held = len(rest)

    def open(self, record: memoryview, room: memoryview | None = None) -> memoryview:
        """Into `room`, which holds rubbish if this raises; or else valid until the next."""
        cipher, nonce = next(self._ciphers)
        plain = (self._plain if room is None else room)[: len(record) - _TAG_BYTES]
        try:
            cipher.decrypt_into(nonce, record, None, plain)
        except InvalidTag:
            raise Damaged("a record fails authentication") from None
        return plain
