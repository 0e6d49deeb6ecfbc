"""A ledger replica's disk: the epoch that it has promised, and its copy of the ledger.

Each member that it runs gets a new folder. That folder becomes the copy when its seal is written,
and only then are older ones deleted, so a crash at any moment leaves a whole copy.
"""

import contextlib
import errno
import json
import os
import shutil
from collections.abc import Iterable
from pathlib import Path

import structlog
from msgspec import Struct
from msgspec.structs import replace

from cotune.cluster.checked import decode_checked, encode_checked
from cotune.cluster.children import ProgramFailed, output_of
from cotune.cluster.files import drafting, make_folder, write_private
from cotune.cluster.programs import etcd_programs
from cotune.core.errors import CotuneError
from cotune.storage.rejoin import Position

# Releases up to 0.3.0 wrote 1. They would drop what they do not know of a record, so must not run.
# Those up to 0.6.0 read 2, which a disk keeps until no replica runs one of them. 0.5.1 would serve
# on it, and then fail on the records whenever it led.
DISK_FORMAT, _EARLIER_FORMAT = 3, 2
# An epoch as high as this is a reading of the clock, which only a restore or an override takes.
_CLOCKED_EPOCH = 10**9

# etcd sets aside two files of its log.
_LOG_FILE_BYTES = 64_000_000
_LOG_BYTES = 2 * _LOG_FILE_BYTES
# For the store's records, for logs, and for uploads that pass their check of room together.
_SLACK_BYTES = 48 << 20

_log = structlog.get_logger()


class Seal(Struct, frozen=True):
    format: int
    epoch: int
    # The ledger of a new cluster, which has no database yet.
    blank: bool = False
    # It is from a backup, and no member has run on it yet.
    restored: bool = False


class LedgerCopies:
    def __init__(self, disk: Path) -> None:
        self._disk = disk
        make_folder(disk)
        self._condemned: Path | None = None

    @property
    def promised(self) -> int:
        path = self._disk / "promised"
        text = path.read_text("ascii", "replace") if path.exists() else ""
        current = self._current()
        return max(int(text) if text.isdigit() else 0, current[1].epoch if current else 0)

    def promise(self, epoch: int) -> None:
        path, text = self._disk / "promised", str(epoch).encode()
        try:
            write_private(path, text)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not path.exists():
                raise
            # The others wait for this. It lies within one sector, which is written whole or not.
            with path.open("r+b", buffering=0) as file:
                file.write(text.zfill(path.stat().st_size))
                os.fsync(file.fileno())

    @property
    def free_bytes(self) -> int:
        return shutil.disk_usage(self._disk).free

    @property
    def is_cramped(self) -> bool:
        """Whether there is too little room to run a member beside the copy."""
        database = self.database
        size = database.stat().st_size if database and database.exists() else 0
        return self.free_bytes < size + _LOG_BYTES

    def condemn(self) -> None:
        """Count the copy as none. It stays on the disk until another is sealed."""
        self._condemned = current[0] if (current := self._current()) else None

    @property
    def empty(self) -> bool:
        return self._current() is None

    @property
    def may_be_behind(self) -> bool:
        """Whether a ledger that starts from it may lack writes that were once saved."""
        if (current := self._current()) is None:
            return False
        seal = current[1]
        is_unmarked_restore = seal.format == 1 and seal.epoch >= _CLOCKED_EPOCH
        return seal.blank or seal.restored or is_unmarked_restore

    @property
    def database(self) -> Path | None:
        current = self._current()
        return _database(current[0]) if current and not current[1].blank else None

    async def position(self, series: str) -> Position | None:
        """Checks the whole copy. A damaged one counts as none."""
        if (current := self._current()) is None or current[0] == self._condemned:
            return None
        folder, seal = current
        try:
            revision = 0 if seal.blank else await revision_of(_database(folder), series)
            return Position(seal.epoch, revision)
        except ProgramFailed as error:
            if error.killed:
                raise
            _log.warning("copy_damaged", why=str(error))
            return None

    def draft(self) -> Path:
        """A name for a new member's folder."""
        self.drop_drafts()
        folders = self._folders()
        return self._disk / str(int(folders[-1].name) + 1 if folders else 0)

    def drop_drafts(self) -> None:
        for folder in self._folders():
            if not (folder / "seal").exists():
                shutil.rmtree(folder)

    def seal(self, folder: Path, epoch: int, blank: bool = False, restored: bool = False) -> None:
        """Make `folder` the copy. It must hold every saved write that the last one did."""
        make_folder(folder)
        form = max(current[1].format if (current := self._current()) else 0, _EARLIER_FORMAT)
        write_private(folder / "seal", encode_checked(Seal(form, epoch, blank, restored)))
        for older in self._folders():
            if older != folder:
                (older / "seal").unlink(missing_ok=True)
                shutil.rmtree(older)

    def bar_earlier_releases(self) -> None:
        if (current := self._current()) and current[1].format == _EARLIER_FORMAT:
            folder, seal = current
            write_private(folder / "seal", encode_checked(replace(seal, format=DISK_FORMAT)))

    def found(self) -> None:
        """Give an empty disk a blank ledger, which any real copy outranks."""
        if self.empty:
            self.seal(self.draft(), epoch=0, blank=True)

    def adopt(self, backup: Path, epoch: int) -> None:
        folder = self.draft()
        database = _database(folder)
        make_folder(database.parent)
        with drafting(database) as draft:
            shutil.copyfile(backup, draft)
        self.seal(folder, epoch, restored=True)

    def _folders(self) -> list[Path]:
        folders = (path for path in self._disk.iterdir() if path.name.isdigit())
        return sorted(folders, key=lambda path: int(path.name))

    def _current(self) -> tuple[Path, Seal] | None:
        for folder in reversed(self._folders()):
            try:
                seal = decode_checked((folder / "seal").read_bytes(), Seal)
            except FileNotFoundError:
                continue
            if seal is None:
                continue
            if not 1 <= seal.format <= DISK_FORMAT:
                raise CotuneError(f"{folder} has format {seal.format}; this reads {DISK_FORMAT}")
            return folder, seal
        return None


def room_to_restart(disks: Iterable[Path], beside: Path) -> int:
    """What those of these replicas need free, once stopped, that share a file system with a folder.

    They start one at a time. Each makes a log, a database and a snapshot beside its old copy, and
    keeps one more file of the log than it had.
    """
    sizes = []
    for disk in disks:
        with contextlib.suppress(OSError):
            if disk.stat().st_dev == beside.stat().st_dev:
                sizes.append(max(map(_size_of_database, disk.iterdir()), default=0))
    if not sizes:
        return 0
    return (len(sizes) + 1) * _LOG_FILE_BYTES + 2 * max(sizes) + _SLACK_BYTES


def _size_of_database(folder: Path) -> int:
    with contextlib.suppress(OSError):
        return _database(folder).stat().st_size
    return 0


async def revision_of(database: Path, series: str) -> int:
    tool = etcd_programs(series).snapshot_tool
    status = await output_of(tool, "snapshot", "status", str(database), "-w", "json")
    return int(json.loads(status)["revision"])


def _database(folder: Path) -> Path:
    return folder / "member" / "snap" / "db"
