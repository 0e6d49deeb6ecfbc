"""Reads and writes an object's file past the page cache, and checks its hash on the way."""

import asyncio
import contextlib
import errno
import fcntl
import os
import weakref
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import xxhash

from cotune.cluster.store.turns import SLOTS, Turn
from cotune.storage.checkpoints.failures import Corrupt
from cotune.storage.checkpoints.hedging import in_thread
from cotune.storage.checkpoints.nodes.messages import Object
from cotune.storage.checkpoints.nodes.wire import FRAME_BYTES, Buffers

PIECE_BYTES = 4 << 20

_PAGE = 4096
# A restore may lag so many pieces behind another, over all objects, and still share its reads.
_MOST_SHARED = 48
_pieces = Buffers(PIECE_BYTES + FRAME_BYTES, most_kept=4 * SLOTS)
# Not the loop's own, which resolves names: a disk that hangs must not silence the node.
_threads = ThreadPoolExecutor(8 * SLOTS, "disk")

T = TypeVar("T")
# Puts the next bytes into the room that it is given, which takes any frame, and counts them.
Source = Callable[[memoryview], Awaitable[int]]


class _Piece:
    """Its buffer is used again once no reader refers to it."""

    def __init__(self) -> None:
        self.buffer = (loan := contextlib.ExitStack()).enter_context(_pieces.lend())
        weakref.finalize(self, loan.close)
        self.lock, self.is_read = asyncio.Lock(), False


# By inode and offset. A piece stays only while its file is open, so no other file has that inode.
_shared: dict[tuple[tuple[int, int], int], _Piece] = {}
_sharers: Counter[tuple[int, int]] = Counter()


async def on_disk(work: Callable[..., T], *arguments: Any) -> T:
    return await in_thread(_threads, work, *arguments)


async def write(path: Path, described: Object, source: Source, turn: Turn) -> None:
    """Return once the file has those very bytes, and is synced."""
    hasher, written = xxhash.xxh3_128(), 0

    def write_piece(size: int) -> None:
        hasher.update(buffer[:size])
        rest, at = buffer[: _in_pages(size)], written
        while rest:
            count = os.pwrite(file, rest, at)
            rest, at = rest[count:], at + count

    def seal() -> None:
        os.ftruncate(file, described.size)
        os.fsync(file)

    await on_disk(path.touch, 0o600)
    with _opened(path, os.O_WRONLY) as file, _pieces.lend() as buffer:
        if described.size:
            await on_disk(os.posix_fallocate, file, 0, _in_pages(described.size))
        filled = 0
        while wanted := min(PIECE_BYTES, described.size - written):
            with turn.on_the_network():
                while filled < wanted:
                    filled += await source(buffer[filled : described.size - written])
            await turn.take()
            await on_disk(write_piece, wanted)
            buffer[: filled - wanted] = buffer[wanted:filled]
            written, filled = written + wanted, filled - wanted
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
) -> AsyncGenerator[memoryview]:
    """Each piece is valid until the next. Of a whole object, the last comes only if it is sound.

    A job's pods restore at the same moment, so those that `may_share` use the disk only once.
    """
    stop = described.size if stop is None else stop
    hasher, is_whole = xxhash.xxh3_128(), (start, stop) == (0, described.size)

    def read_piece(piece: _Piece, at: int, size: int) -> None:
        if not piece.is_read and os.preadv(file, [piece.buffer[: _in_pages(size)]], at) < size:
            raise Corrupt("its copy is cut short")
        piece.is_read = True
        hasher.update(piece.buffer[:size])
        if is_whole and at + size == stop and hasher.hexdigest() != described.digest:
            raise Corrupt("its copy is corrupt")

    with _opened(path, os.O_RDONLY) as file, _pieces_of(file, may_share and is_whole) as piece_at:
        await turn.take()
        for at in range(start - start % _PAGE, stop, PIECE_BYTES):
            await turn.take()
            async with (piece := piece_at(at)).lock:
                await on_disk(read_piece, piece, at, size := min(PIECE_BYTES, stop - at))
            with turn.on_the_network():
                yield piece.buffer[max(start - at, 0) : size]


@contextlib.contextmanager
def _pieces_of(file: int, are_shared: bool) -> Iterator[Callable[[int], _Piece]]:
    def shared_piece(at: int) -> _Piece:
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


def _in_pages(size: int) -> int:
    return size + -size % _PAGE
