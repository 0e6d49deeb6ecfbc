"""The room that a store node keeps for deleting, which is itself a write to Garage's database."""

import contextlib
import os
import shutil
from pathlib import Path

_MOST_KEPT_BYTES = 64 << 20
_KEPT_PART = 40


class Room:
    """Uploads stop short of a full disk. Peers and logs do not, so a file holds as much again."""

    def __init__(self, disk: Path, block_folder: Path) -> None:
        self._disk, self._block_folder = disk, block_folder
        self._reserve = disk / "reserve"
        # By peer, what it last said that it could take.
        self.of_peers: dict[int, int] = {}

    @property
    def spare(self) -> int:
        """What uploads may still take here."""
        folders = self._disk, self._block_folder
        return min(shutil.disk_usage(folder).free - _kept(folder) for folder in folders)

    def takes(self, size: int) -> bool:
        """An upload needs this disk and one more."""
        elsewhere = max(self.of_peers.values(), default=self.spare)
        return size <= min(self.spare, elsewhere)

    def tend(self) -> None:
        """Give up the file when nothing else is left, and take it back once there is room."""
        free, kept = shutil.disk_usage(self._disk).free, _kept(self._disk)
        with contextlib.suppress(OSError):
            if free < kept // 4:
                self._reserve.unlink(missing_ok=True)
            elif free > 3 * kept and not self._reserve.exists():
                with self._reserve.open("wb") as file:
                    os.posix_fallocate(file.fileno(), 0, kept)


def _kept(folder: Path) -> int:
    """The blocks may lie on a file system of their own, and of another size."""
    return min(_MOST_KEPT_BYTES, shutil.disk_usage(folder).total // _KEPT_PART)
