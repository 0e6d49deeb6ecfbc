"""A store node's block files. Garage takes any file with a block's name for that block."""

import contextlib
import re
import threading
from collections.abc import Iterator
from pathlib import Path

import structlog

from cotune.core.disk import sync
from cotune.storage.checkpoints.witnesses import BLOCK_BYTES, Copy, block_name

_NAME = re.compile("[0-9a-f]{64}")

_log = structlog.get_logger()


class Blocks:
    """Its methods wait for the disk. Each removes the damaged files that it finds."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._swept: set[tuple[str, int]] = set()
        self._vouched: set[str] | None = None
        self._lock = threading.Lock()

    def vouch(self, name: bytes) -> Copy:
        """A whole copy will outlast a power cut."""
        path = self._path(name.hex())
        with self._lock:
            if self._vouched is not None:
                self._vouched.add(path.name)
        try:
            if not _is_whole(path):
                return "damaged"
            # Garage never syncs the folders that it makes.
            for each in (path, *path.parents[:3]):
                sync(each)
        except OSError:
            return "absent"
        return "whole"

    def holds(self, name: str) -> bool:
        return self._path(name).exists()

    def read(self, name: str) -> bytes | None:
        with contextlib.suppress(OSError):
            return self._path(name).read_bytes() if _NAME.fullmatch(name) else None
        return None

    def nearest(self, name: str) -> str | None:
        """The block whose name differs from this in the fewest bits."""
        names = filter(_NAME.fullmatch, (path.name for path in self._folder.glob("??/??/*")))
        wanted = int(name, 16)
        return min(names, key=lambda each: (int(each, 16) ^ wanted).bit_count(), default=None)

    @contextlib.contextmanager
    def freeing(self) -> Iterator[None]:
        """From finding that a block is unused until its `free`, as an upload may come between."""
        self._vouched = set()
        try:
            yield
        finally:
            with self._lock:
                self._vouched = None

    def free(self, name: str) -> None:
        with self._lock:
            if self._vouched is not None and name not in self._vouched:
                self._path(name).unlink(missing_ok=True)

    def _path(self, name: str) -> Path:
        return self._folder / name[:2] / name[2:4] / name

    def sweep(self) -> list[str]:
        """The blocks that were cut short. Only short files are read, and each only once."""
        damaged, swept = [], set()
        for path in self._folder.glob("??/??/*"):
            with contextlib.suppress(FileNotFoundError):
                facts = path.stat()
                if facts.st_size != BLOCK_BYTES and _NAME.fullmatch(path.name):
                    version = (path.name, facts.st_mtime_ns)
                    if version in self._swept or _is_whole(path):
                        swept.add(version)
                    else:
                        damaged.append(path.name)
        self._swept = swept
        return damaged


def _is_whole(path: Path) -> bool:
    if block_name(path.read_bytes()).hex() == path.name:
        return True
    # While the file is there, Garage neither writes nor fetches the block again.
    path.unlink(missing_ok=True)
    _log.warning("damaged_block_removed", block=path.name)
    return False
