"""Reads and writes an object's file past the page cache, and checks its hash on the way."""

import contextlib
import errno
import fcntl
import os
import threading
import time
import weakref
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import xxhash

from cotune.cluster.store.turns import SLOTS, Turn
from cotune.storage.checkpoints.failures import Corrupt
from cotune.storage.checkpoints.hedging import in_thread
from cotune.storage.checkpoints.nodes.messages import Object
from cotune.storage.checkpoints.nodes.wire import FRAME_BYTES, Buffers, helper_threads

PIECE_BYTES = 4 << 20

_PAGE = 4096
# A restore may lag so many pieces behind another, over all objects, and still share its reads.
_MOST_SHARED = 48
_pieces = Buffers(PIECE_BYTES + FRAME_BYTES, most_kept=4 * SLOTS)
# Not the loop's own, which resolves names: a disk that hangs must not silence the node.
_threads = helper_threads(8 * SLOTS, "disk")
# While the network keeps up, one thread moves piece after piece between it and the disk, as each
# hand-over waits for a core. After so long, the transfer must take its turn again.
_RUN_S = 0.05

T = TypeVar("T")
# Puts the next bytes into the room that it is given, which takes any frame, and counts them.
Source = Callable[[memoryview], Awaitable[int]]
# On the disk's thread: moves those of the next bytes that need no waiting for, and counts them.
Shortcut = Callable[[memoryview], int]


class _Piece:
    """Its buffer is used again once no reader refers to it."""

    def __init__(self) -> None:
        self.buffer = (loan := contextlib.ExitStack()).enter_context(_pieces.lend())
        weakref.finalize(self, loan.close)
        self.lock, self.is_read = threading.Lock(), False


# By inode and offset. A piece stays only while its file is open, so no other file has that inode.
_shared: dict[tuple[tuple[int, int], int], _Piece] = {}
_sharers: Counter[tuple[int, int]] = Counter()
_sharing = threading.Lock()


async def on_disk(work: Callable[..., T], *arguments: Any) -> T:
    return await in_thread(_threads, work, *arguments)


async def write(
    path: Path, described: Object, source: Source, turn: Turn, take: Shortcut | None = None
) -> None:
    """Return once the file has those very bytes, and is synced."""
    hasher, written, filled = xxhash.xxh3_128(), 0, 0

    def room() -> memoryview | None:
        """Unless the buffer holds the next piece."""
        left = described.size - written
        return buffer[filled:left] if filled < min(PIECE_BYTES, left) else None

    def write_pieces() -> None:
        nonlocal written, filled
        deadline = time.monotonic() + _RUN_S
        while not room() and (size := min(PIECE_BYTES, filled)):
            hasher.update(buffer[:size])
            rest, at = buffer[: _in_pages(size)], written
            while rest:
                count = os.pwrite(file, rest, at)
                rest, at = rest[count:], at + count
            buffer[: filled - size] = buffer[size:filled]
            written, filled = written + size, filled - size
            if time.monotonic() > deadline:
                return
            while take and (free := room()) and time.monotonic() < deadline + _RUN_S:
                if not (count := take(free)):
                    return
                filled += count

    def seal() -> None:
        os.ftruncate(file, described.size)
        os.fsync(file)

    await on_disk(path.touch, 0o600)
    with _opened(path, os.O_WRONLY) as file, _pieces.lend() as buffer:
        if described.size:
            await on_disk(_reserve, file, _in_pages(described.size))
        while written < described.size:
            with turn.on_the_network():
                while free := room():
                    filled += await source(free)
            await turn.take()
            await on_disk(write_pieces)
        if hasher.hexdigest() != described.digest:
            raise Corrupt("it is unlike its hash")
        await on_disk(seal)


async def read(
    path: Path,
    described: Object,
    turn: Turn,
    start: int = 0,
    stop: int | None = None,
    may_share: bool = False,
    offer: Shortcut | None = None,
) -> AsyncGenerator[memoryview]:
    """Each piece is valid until the next. Of a whole object, the last comes only if it is sound.

    A job's pods restore at the same moment, so those that `may_share` use the disk only once.
    It yields only what `offer` has left.
    """
    stop = described.size if stop is None else stop
    hasher, is_whole = xxhash.xxh3_128(), (start, stop) == (0, described.size)
    at = start - start % _PAGE

    def read_piece(piece: _Piece) -> memoryview:
        size = min(PIECE_BYTES, stop - at)
        with piece.lock:
            if not piece.is_read and os.preadv(file, [piece.buffer[: _in_pages(size)]], at) < size:
                raise Corrupt("its copy is cut short")
            piece.is_read = True
        hasher.update(piece.buffer[:size])
        if is_whole and at + size == stop and hasher.hexdigest() != described.digest:
            raise Corrupt("its copy is corrupt")
        return piece.buffer[max(start - at, 0) : size]

    def read_pieces() -> tuple[_Piece, memoryview]:
        """The last of them, and what is left of it."""
        nonlocal at
        deadline = time.monotonic() + _RUN_S
        while True:
            rest, at = read_piece(piece := piece_at(at)), at + PIECE_BYTES
            rest = rest[offer(rest) if offer else 0 :]
            if rest or at >= stop or time.monotonic() > deadline:
                return piece, rest

    with _opened(path, os.O_RDONLY) as file, _pieces_of(file, may_share and is_whole) as piece_at:
        await turn.take()
        while at < stop:
            await turn.take()
            _held, rest = await on_disk(read_pieces)
            with turn.on_the_network():
                yield rest


@contextlib.contextmanager
def _pieces_of(file: int, are_shared: bool) -> Iterator[Callable[[int], _Piece]]:
    def shared_piece(at: int) -> _Piece:
        with _sharing:
            piece = _shared[inode, at] = _shared.get((inode, at)) or _Piece()
            if len(_shared) > _MOST_SHARED:
                del _shared[next(iter(_shared))]
        return piece

    if not are_shared:
        yield lambda _: _Piece()
        return
    inode = (status := os.fstat(file)).st_dev, status.st_ino
    _sharers[inode] += 1
    try:
        yield shared_piece
    finally:
        _sharers[inode] -= 1
        if not _sharers[inode]:
            del _sharers[inode]
            with _sharing:
                for key in [each for each in _shared if each[0] == inode]:
                    del _shared[key]


@contextlib.contextmanager
def _opened(path: Path, mode: int) -> Iterator[int]:
    file = os.open(path, mode)
    try:
        try:
            fcntl.fcntl(file, fcntl.F_SETFL, mode | os.O_DIRECT)
        except OSError as error:
            if error.errno != errno.EINVAL:  # The file system knows only the page cache.
                raise
        yield file
    finally:
        os.close(file)


def _reserve(file: int, size: int) -> None:
    """Not every file system can, and the writes will show any fault other than lack of room."""
    try:
        os.posix_fallocate(file, 0, size)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise


def _in_pages(size: int) -> int:
    return size + -size % _PAGE
