"""Bulk data in large AES-256-GCM records, under the keys that a TLS session has carried.

`ssl` would return 16 kB at a time, and wait for the interpreter after each. A record's nonce is its
number, so none can be changed, dropped, repeated or moved.
"""

import mmap
import struct
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import groupby

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cotune.core.tickets import derive_key

RECORD_BYTES = 1 << 21

_LENGTH = struct.Struct("!I")
_TAG_BYTES, _NONCE_BYTES = 16, 12
# A piece this large is sealed where it lies, and opened where it belongs. Smaller ones are joined.
_LARGE_BYTES = 1 << 15
_READ_BYTES = 3 * RECORD_BYTES
# At most 64 GB, well inside what TLS allows one key (RFC 8446, 5.5).
_RECORDS_PER_KEY = 1 << 15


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
    """Its pages cost nothing until they are used. On the heap they would be huge, and stay."""
    return memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE) if size else bytearray())


class Sealer:
    def __init__(self, key: bytes) -> None:
        self._ciphers, self._sealed = _ciphers(key), _memory(0)

    def seal(self, pieces: Sequence[bytes | memoryview]) -> memoryview:
        """The result is overwritten by the next."""
        sealed, fill = self.prepare(pieces)
        fill()
        return sealed

    def prepare(
        self, pieces: Sequence[bytes | memoryview]
    ) -> tuple[memoryview, Callable[[], None]]:
        """As `seal`, but leaves the work to a call that another thread may make."""
        records = [
            memoryview(piece)[start : start + RECORD_BYTES]
            for is_large, run in groupby(pieces, lambda piece: len(piece) >= _LARGE_BYTES)
            for piece in (run if is_large else [b"".join(run)])
            for start in range(0, len(piece), RECORD_BYTES)
        ]
        size = sum(_LENGTH.size + len(record) + _TAG_BYTES for record in records)
        if len(self._sealed) < size:
            self._sealed = _memory(size)
        return self._sealed[:size], partial(self._fill, records)

    def _fill(self, records: list[memoryview]) -> None:
        end = 0
        for plain, (cipher, nonce) in zip(records, self._ciphers, strict=False):
            _LENGTH.pack_into(self._sealed, end, len(plain))
            start = end + _LENGTH.size
            end = start + len(plain) + _TAG_BYTES
            cipher.encrypt_into(nonce, plain, None, self._sealed[start:end])


class Opener:
    """Read into `space`, and then `open` each of `records`."""

    def __init__(self, key: bytes) -> None:
        self._ciphers = _ciphers(key)
        # Of what has arrived and is not yet a whole record.
        self._start = self._end = 0
        self._arrived, self._plain = _memory(_READ_BYTES), _memory(RECORD_BYTES)

    @property
    def space(self) -> memoryview:
        return self._arrived[self._end :]

    @property
    def missing(self) -> int:
        """No record can be whole before so many more bytes have come."""
        if (held := self._end - self._start) < _LENGTH.size:
            return 1
        length: int = _LENGTH.unpack_from(self._arrived, self._start)[0]
        return _LENGTH.size + length + _TAG_BYTES - held

    def records(self, size: int) -> Iterator[tuple[int, memoryview]]:
        """Those that are whole now that `size` more bytes have come, each after its plain size."""
        self._end += size
        rest = self._arrived[self._start : self._end]
        while len(rest) >= _LENGTH.size:
            if not 0 < (length := _LENGTH.unpack_from(rest)[0]) <= RECORD_BYTES:
                raise Damaged(f"a sealed record cannot have {length} bytes")
            if len(rest) < (end := _LENGTH.size + length + _TAG_BYTES):
                break
            yield length, rest[_LENGTH.size : end]
            rest = rest[end:]
        self._start = self._end - len(rest)
        if len(rest) < _LARGE_BYTES or self._start > RECORD_BYTES:
            self._arrived[: len(rest)] = rest
            self._start, self._end = 0, len(rest)

    def open(self, record: memoryview, room: memoryview | None = None) -> memoryview:
        """Into `room`, which holds rubbish if this raises; or else valid until the next."""
        cipher, nonce = next(self._ciphers)
        plain = (self._plain if room is None else room)[: len(record) - _TAG_BYTES]
        try:
            cipher.decrypt_into(nonce, record, None, plain)
        except InvalidTag:
            raise Damaged("a record fails authentication") from None
        return plain
