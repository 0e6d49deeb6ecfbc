"""Lets the workers of a machine read each other's payloads in place.

Between them a frame carries only a reference to its payload. Each segment has one writer, and the
others map it read-only, so a worker that wakes from a pause can spoil only what is its own. A
reader can be the one that is paused, though. So the writer stamps its memory while an attempt
lasts, and clears the stamp before it changes anything that it has lent. A reader checks the stamps
after it has read, and before it sends or votes on what it made of that.
"""

import errno
from collections.abc import Collection
from threading import Lock
from typing import NamedTuple

import msgspec
import numpy as np

from cotune.codecs.interface import Payload
from cotune.core.errors import CotuneError
from cotune.core.gradients import Values
from cotune.transport.segments import Handle, Segment, locate

_LEAST_BLOCK_BYTES, _LINE_BYTES = 1 << 20, 64

# Another attempt would fail in the same way.
_LASTING = errno.EMFILE, errno.ENFILE, errno.ENOMEM


class Stale(Exception):
    """A worker has taken back memory that it lent, so what was read of it may be anything."""

    def __init__(self, peer: int, why: str = "it left the attempt while its memory was read"):
        super().__init__(why)
        self.peer = peer


class _Reference(NamedTuple):
    stamp_at: Handle
    stamp: int
    segment: Handle
    offset: int
    size: int


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(_Reference).decode


class Slots:
    """One worker's end, for one generation. `peers` are the other workers of its machine."""

    def __init__(self, peers: Collection[int], gradient_bytes: int) -> None:
        self.peers = frozenset(peers)
        self._block_bytes = max(_LEAST_BLOCK_BYTES, gradient_bytes // 4)
        stamped, self._attempts = Segment.create(8), 0
        self._stamp, self._stamp_at = stamped.bytes.data.cast("q"), stamped.handle
        # Payloads lie end to end in these. The first is being filled, up to `_used`.
        self._blocks: list[Segment] = []
        self._filled: list[Segment] = []
        self._used, self._lock = 0, Lock()
        self._opened: dict[Handle, memoryview] = {}
        # By peer, for this attempt: where its stamp is, and what that must be.
        self._borrowed: dict[int, tuple[memoryview, int]] = {}

    def begin(self, gradient: Values) -> None:
        self._gradient = gradient
        self._attempts += 1
        self._stamp[0] = self._attempts

    def end(self) -> None:
        self._stamp[0] = 0
        with self._lock:  # It is also the fence that orders later writes behind that one.
            self._blocks, self._filled, self._used = self._filled + self._blocks, [], 0
        self._borrowed = {}

    def close(self) -> None:
        self.end()
        self._blocks, self._opened = [], {}
        self._stamp = memoryview(bytearray(8)).cast("q")

    def take(self, size: int) -> memoryview:
        """Memory that can be lent with no copy. It lasts until the attempt ends."""
        with self._lock:
            while self._blocks and self._used + size > len(self._blocks[0].bytes):
                self._filled.append(self._blocks.pop(0))
                self._used = 0
            if not self._blocks:
                self._blocks.append(Segment.create(max(size, self._block_bytes)))
            start, self._used = self._used, self._used + size + -size % _LINE_BYTES
            return self._blocks[0].bytes.data[start : start + size]

    def lend(self, payload: Payload) -> bytes:
        """A reference to the payload, or to a copy if it lies where it may change or is private."""
        data = np.frombuffer(payload, np.uint8)
        if not ((place := locate(data)) and self._lasts(data, place[0])):
            copy = np.frombuffer(self.take(len(data) or 1), np.uint8)
            copy[: len(data)] = data
            place = locate(copy)
        assert place
        return _encode(_Reference(self._stamp_at, self._attempts, *place, len(data)))

    def borrow(self, peer: int, reference: memoryview) -> memoryview:
        """Call `check` after reading it."""
        stamp_at, stamp, segment, offset, size = _decode(reference)
        if peer not in self._borrowed:
            self._borrowed[peer] = self._open(peer, stamp_at).cast("q"), stamp
        return self._open(peer, segment)[offset : offset + size]

    def check(self) -> None:
        with self._lock:  # The fence that orders earlier reads before these.
            for peer, (stamp, expected) in self._borrowed.items():
                if stamp[0] != expected:
                    raise Stale(peer)

    def _lasts(self, data: Values, segment: Handle) -> bool:
        with self._lock:
            is_taken = any(block.handle == segment for block in self._filled + self._blocks[:1])
        return is_taken or np.may_share_memory(data, self._gradient)

    def _open(self, peer: int, handle: Handle) -> memoryview:
        if (opened := self._opened.get(handle)) is None:
            try:
                opened = self._opened[handle] = Segment.open(handle).bytes.data
            except OSError as error:
                if error.errno in _LASTING:
                    raise CotuneError(f"rank {peer}'s memory cannot be mapped: {error}") from None
                raise Stale(peer, f"its shared memory cannot be opened: {error}") from None
        return opened
