"""Files that survive a power cut whole or not at all, and the lock on a running process."""

import contextlib
import errno
import fcntl
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cotune.core.disk import sync
from cotune.core.errors import CotuneError

PRIVATE_FOLDER = 0o700

_PID_DIGITS = 7
_BAD_DISK = (errno.EIO, errno.EROFS, errno.EUCLEAN)


def write_private(path: Path, content: bytes) -> None:
    with drafting(path) as draft:
        draft.write_bytes(content)


@contextlib.contextmanager
def drafting(path: Path) -> Iterator[Path]:
    """A file that only its owner can read, which becomes `path` if the block succeeds."""
    if path.exists() and not path.is_file():
        raise OSError(errno.EINVAL, "it is not a regular file")
    path = path.resolve()
    descriptor, name = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    try:
        yield Path(name)
        os.fsync(descriptor)
        os.replace(name, path)
        sync(path.parent)
    finally:
        os.close(descriptor)
        Path(name).unlink(missing_ok=True)


def make_folder(path: Path) -> None:
    if not path.is_dir():
        make_folder(path.parent)
        path.mkdir(PRIVATE_FOLDER, exist_ok=True)
        sync(path.parent)


@contextlib.contextmanager
def needing_room(name: str, folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        place = error.filename or folder
        raise CotuneError(f"{name} cannot run, as the disk is full; make room at {place}") from None


def blames_disk(words: str) -> bool:
    """Whether an error, ours or another program's, is that of a dead or read-only disk."""
    return any(os.strerror(number).lower() in words.lower() for number in _BAD_DISK)


@contextlib.contextmanager
def sparing_bad_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _BAD_DISK:
            raise


@contextlib.contextmanager
def hold_lock(path: Path, name: str) -> Iterator[None]:
    """The kernel drops the lock when the process ends, however it ends."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb", buffering=0) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise CotuneError(f"{name} is already running; `cotune down` stops it") from None
        # Over the last holder's, as a full disk may not give back a block that was freed.
        file.write(f"{os.getpid():{_PID_DIGITS}}\n".encode())
        yield


def lock_holder(path: Path) -> int | None:
    """The process that holds the lock now, unless its disk cannot tell."""
    with contextlib.suppress(FileNotFoundError), sparing_bad_disk(), path.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return int(file.read() or 0) or None
    return None
