"""A store node's block files. Garage takes any file with a block's name for that block."""

import contextlib
import re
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

    def vouch(self, name: bytes) -> Copy:
        """A whole copy will outlast a power cut."""
        text = name.hex()
        path = self._folder / text[:2] / text[2:4] / text
        try:
            if not _is_whole(path):
                return "damaged"
            # Garage never syncs the folders that it makes.
            for each in (path, *path.parents[:3]):
                sync(each)
        except OSError:
            return "absent"
        return "whole"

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
