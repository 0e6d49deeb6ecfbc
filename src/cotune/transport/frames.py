"""The format of a connection between workers, with no I/O.

A frame is a header, with stamp, label and checksum, and a payload. It travels as one header record
and any number of body records, so a message can pass it at any point and an abort can cut it short.
On a connection that is sealed, the cipher's own tag stands for the payload's checksum.
"""

import struct
from collections import deque
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple, Protocol

from xxhash import xxh3_64_intdigest, xxh32_intdigest

from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label

FORMAT = 1
# A rank's own part of a checkpoint is one message, with 10 kB for each process of its loaders.
MAX_MESSAGE_BYTES = 16 << 20
_MAX_CONTROL_BYTES = 100

# A record's type in the top two bits, and its length in the rest.
_PREFIX = struct.Struct("!I")
_TYPE_SHIFT = 30
# Format; generation, step, attempt, version; kind, origin, target, chunk; size, checksum.
_HEADER = struct.Struct("!B IQII BHHI IQ")
_SEAL = struct.Struct("!I")
_FRAME_OVERHEAD = 2 * _PREFIX.size + _HEADER.size + _SEAL.size
# Well under the kernel's limit on the buffers of one write.
_MOST_PIECES = 256
_KINDS = {kind.value: kind for kind in Kind}


class Record(IntEnum):
    # Of the connection itself. An empty one is a heartbeat.
    CONTROL = 0
    MESSAGE = 1
    HEADER = 2
    BODY = 3


class BadFrame(Exception):
    """The stream is damaged, so nothing more from this connection can be trusted."""


class Frame:
    """One frame may be queued on many connections. Its payload is not copied."""

    def __init__(self, stamp: Stamp, label: Label, payload: memoryview, seed: int) -> None:
        self.stamp, self.label, self.payload = stamp, label, payload
        self._seed = seed

    @cached_property
    def _checksum(self) -> int:
        return xxh3_64_intdigest(self.payload, self._seed)

    def header(self, checked: bool) -> bytes:
        stamp = self.stamp.generation, self.stamp.step, self.stamp.attempt, self.stamp.version
        checksum = self._checksum if checked else 0
        fields = _HEADER.pack(FORMAT, *stamp, *self.label, len(self.payload), checksum)
        return _sealed(Record.HEADER, fields, self._seed)


def _prefix(record: Record, length: int) -> bytes:
    return _PREFIX.pack(record << _TYPE_SHIFT | length)


def _sealed(record: Record, content: bytes, seed: int) -> bytes:
    seal = _SEAL.pack(xxh32_intdigest(content, seed))
    return _prefix(record, len(content) + _SEAL.size) + content + seal


class Outbox:
    """What waits to be written to one peer. Messages go before frames.

    Those that can wait go one at a time, after all other messages and in turn with frames.
    """

    def __init__(self, seed: int, checked: bool = True) -> None:
        self._seed, self._checked = seed, checked
        # Small records, which may be cut anywhere as nothing passes them.
        self._urgent = bytearray()
        self._waiting: deque[bytes] = deque()
        self._frames: deque[Frame] = deque()
        # How much of the first frame's payload has been taken; None before its header has.
        self._offset: int | None = None
        self.frame_bytes = 0

    def __len__(self) -> int:
        """About how many bytes are due."""
        return len(self._urgent) + self.frame_bytes or len(self._waiting and self._waiting[0])

    def add_heartbeat(self) -> None:
        self._urgent += _prefix(Record.CONTROL, 0)

    def add_control(self, control: bytes) -> None:
        """Its checksum has another seed, so that no damaged message passes for one."""
        self._urgent += _sealed(Record.CONTROL, control, self._seed ^ 1)

    def add_message(self, message: bytes, can_wait: bool = False) -> None:
        if len(message) > MAX_MESSAGE_BYTES:
            raise ValueError(f"a message of {len(message)} bytes is over {MAX_MESSAGE_BYTES}")
        record = _sealed(Record.MESSAGE, message, self._seed)
        (self._waiting.append if can_wait else self._urgent.extend)(record)

    def add_frame(self, frame: Frame) -> None:
        self._frames.append(frame)
        self.frame_bytes += _FRAME_OVERHEAD + len(frame.payload)

    def add_frames_of(self, unused: "Outbox") -> None:
        for frame in unused._frames:
            self.add_frame(frame)

    def drop_all_frames(self) -> None:
        self._frames, self._offset, self.frame_bytes = deque(), None, 0

    def drop_frames(self) -> None:
        """All but parcels."""
        if not self._frames:
            return
        if not self._frames[0].label.kind.is_parcel:
            self._offset = None
        self._frames = deque(frame for frame in self._frames if frame.label.kind.is_parcel)
        self.frame_bytes = sum(_FRAME_OVERHEAD + len(frame.payload) for frame in self._frames)
        if self._offset is not None:
            self.frame_bytes -= _FRAME_OVERHEAD - _PREFIX.size + self._offset

    def take(self, limit: int) -> list[bytes | memoryview]:
        """The next pieces of the stream: at most `limit` bytes, or else a single header."""
        pieces: list[bytes | memoryview] = []
        if self._waiting and not (self._urgent or self._frames):
            self._urgent += self._waiting.popleft()
        if self._urgent:
            pieces.append(bytes(self._urgent[:limit]))
            del self._urgent[:limit]
            limit -= len(pieces[0])
        while self._frames and limit > _PREFIX.size and len(pieces) < _MOST_PIECES:
            if pieces and limit < _FRAME_OVERHEAD:
                break
            limit -= self._take_from_first_frame(limit, pieces)
            if self._waiting and self._offset is None:
                self._urgent += self._waiting.popleft()
                break
        return pieces

    def _take_from_first_frame(self, limit: int, pieces: list[bytes | memoryview]) -> int:
        frame, header = self._frames[0], b""
        if self._offset is None:
            header, self._offset = frame.header(self._checked), 0
        room = max(0, limit - len(header) - _PREFIX.size)
        body = frame.payload[self._offset : self._offset + room]
        pieces += header + _prefix(Record.BODY, len(body)), body
        self._offset += len(body)
        self.frame_bytes -= len(header) + len(body)
        if self._offset == len(frame.payload):
            self._frames.popleft()
            self._offset = None
            self.frame_bytes -= _PREFIX.size
        return len(header) + _PREFIX.size + len(body)


class Sink(Protocol):
    """Takes what a `Reader` has read and checked."""

    def place(self, stamp: Stamp, label: Label, size: int, /) -> memoryview | None:
        """Memory for a frame's payload, or None to skip it. May raise `BadFrame`."""

    def on_frame(self, stamp: Stamp, label: Label, payload: memoryview, /) -> None: ...

    def on_message(self, message: bytes, /) -> None: ...

    def on_control(self, control: bytes, /) -> None: ...


class _Arriving(NamedTuple):
    stamp: Stamp
    label: Label
    checksum: int
    payload: memoryview


class Reader:
    """Parses the stream of one connection, and raises `BadFrame` at the first fault in it."""

    def __init__(self, seed: int, sink: Sink, checked: bool = True) -> None:
        self._seed, self._sink, self._checked = seed, sink, checked
        # The start of a prefix or of a small record.
        self._partial = b""
        # None while a frame is being skipped.
        self._arriving: _Arriving | None = None
        self._frame_left = self._record_left = 0

    def room(self) -> memoryview | None:
        """Where the next bytes belong, if they are payload: read into it, then call `filled`."""
        if self._arriving is None or not self._record_left:
            return None
        return self._arriving.payload[-self._frame_left :][: self._record_left]

    def filled(self, size: int) -> None:
        self._record_left -= size
        self._frame_left -= size
        if self._frame_left or self._arriving is None:
            return
        (stamp, label, checksum, payload), self._arriving = self._arriving, None
        if self._checked and xxh3_64_intdigest(payload, self._seed) != checksum:
            raise BadFrame(f"the payload of {label} fails its checksum")
        self._sink.on_frame(stamp, label, payload)

    def abandon(self, stamp: Stamp) -> None:
        """Write no more of this attempt's frame: its memory is wanted back."""
        arriving = self._arriving
        if arriving is not None and arriving.stamp == stamp and not arriving.label.kind.is_parcel:
            self._arriving = None

    def redirect(self, sink: Sink) -> None:
        """From the next record on. A frame that has begun to arrive is skipped."""
        self._sink, self._arriving = sink, None

    def feed(self, data: memoryview) -> None:
        if self._partial:
            data, self._partial = memoryview(self._partial + data), b""
        while data:
            used = self._read_body(data) if self._record_left else self._read_record(data)
            if not used:
                self._partial = bytes(data)
                return
            data = data[used:]

    def _read_body(self, data: memoryview) -> int:
        size = min(len(data), self._record_left)
        if (room := self.room()) is not None:
            room[:size] = data[:size]
        self.filled(size)
        return size

    def _read_record(self, data: memoryview) -> int:
        """Returns the bytes used; none if the record has not all arrived."""
        if len(data) < _PREFIX.size:
            return 0
        record, length = divmod(_PREFIX.unpack_from(data)[0], 1 << _TYPE_SHIFT)
        self._check_length(record, length)
        if record == Record.BODY:
            self._record_left = length
            self.filled(0)
            return _PREFIX.size
        end: int = _PREFIX.size + length
        if len(data) < end:
            return 0
        if record == Record.MESSAGE:
            self._sink.on_message(bytes(self._unseal(data[_PREFIX.size : end])))
        elif record == Record.CONTROL and length:
            control = bytes(self._unseal(data[_PREFIX.size : end], is_control=True))
            self._sink.on_control(control)
        elif record == Record.HEADER:
            self._begin_frame(self._unseal(data[_PREFIX.size : end]))
        return end

    def _check_length(self, record: int, length: int) -> None:
        if record == Record.BODY:
            allowed = length <= self._frame_left
        elif record == Record.MESSAGE:
            allowed = _SEAL.size <= length <= _SEAL.size + MAX_MESSAGE_BYTES
        elif record == Record.CONTROL:
            allowed = length <= _MAX_CONTROL_BYTES
        else:
            allowed = length == _HEADER.size + _SEAL.size
        if not allowed:
            raise BadFrame(f"a {Record(record).name.lower()} record cannot have {length} bytes")

    def _unseal(self, sealed: memoryview, is_control: bool = False) -> memoryview:
        content = sealed[: -_SEAL.size]
        if _SEAL.pack(xxh32_intdigest(content, self._seed ^ is_control)) != sealed[-_SEAL.size :]:
            raise BadFrame("a record fails its checksum")
        return content

    def _begin_frame(self, header: memoryview) -> None:
        version, *fields, size, checksum = _HEADER.unpack(header)
        if version != FORMAT:
            raise BadFrame(f"a frame has format {version}; this reads {FORMAT}")
        try:
            stamp, label = Stamp(*fields[:4]), Label(_KINDS[fields[4]], *fields[5:])
        except KeyError:
            raise BadFrame(f"{fields[4]} is not a kind of frame") from None
        except ValueError as error:
            raise BadFrame(str(error)) from None
        payload = self._sink.place(stamp, label, size)
        self._arriving = None if payload is None else _Arriving(stamp, label, checksum, payload)
        self._frame_left = size
