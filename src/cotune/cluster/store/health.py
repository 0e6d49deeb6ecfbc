"""Whether a store node's disk works, judged by what its writes achieve."""

import asyncio
import errno
import os
import time
from math import inf
from pathlib import Path

import structlog

from cotune.cluster.files import PRIVATE_FOLDER
from cotune.cluster.store.direct import on_disk
from cotune.storage.checkpoints.nodes.calls import beside

PROBE_S = 3.0
# A disk that finishes no write for so many pauses between probes has hung.
_HUNG_AFTER = 5
# With less to spare, a disk counts as full.
FULL_BYTES = 8_000_000
# How long a failed upload, and one that found no room, speak against a disk.
_FAILED_S, _REFUSED_S = 30.0, 600.0
_NO_FAULT = errno.ENOSPC, errno.EDQUOT, errno.ENOENT, errno.EMFILE, errno.ENFILE, errno.ENOMEM

_log = structlog.get_logger()


class Health:
    def __init__(self, *folders: Path) -> None:
        self._folders = folders
        # Why it cannot even write a byte, if it cannot. The others then take the node for absent.
        self.breakdown = ""
        self.is_hung = False
        self._pauses_without_a_write = 0
        self._failure, self._failed_at = "", -inf
        self._refused_bytes, self._refused_at = 0, -inf

    @property
    def trouble(self) -> str:
        is_recent = time.monotonic() < self._failed_at + _FAILED_S
        return self.breakdown or (self._failure if is_recent else "")

    def is_full(self, spare_bytes: int) -> bool:
        is_recent = time.monotonic() < self._refused_at + _REFUSED_S
        return spare_bytes < max(FULL_BYTES, self._refused_bytes if is_recent else 0)

    def note_written(self) -> None:
        self._pauses_without_a_write, self._failed_at = 0, -inf

    def note_failed(self, why: str) -> None:
        self._failure, self._failed_at = why, time.monotonic()

    def note_no_room(self, size: int) -> None:
        self._refused_bytes, self._refused_at = size, time.monotonic()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PROBE_S)
            self._pauses_without_a_write = 0
            self._judge(await beside(on_disk(self._probe), self._await_hang()), is_hung=False)

    async def _await_hang(self) -> None:
        """It counts pauses and not seconds, as the whole process may have been stopped."""
        while True:
            await asyncio.sleep(PROBE_S)
            self._pauses_without_a_write += 1
            if self._pauses_without_a_write >= _HUNG_AFTER:
                why = f"its disk hangs: no write has ended in {_HUNG_AFTER * PROBE_S:g} s"
                self._judge(why, is_hung=True)

    def _judge(self, breakdown: str, is_hung: bool) -> None:
        if breakdown and breakdown != self.breakdown:
            _log.warning("disk_failing", why=breakdown)
        self.breakdown, self.is_hung = breakdown, is_hung

    def _probe(self) -> str:
        for folder in self._folders:
            try:
                folder.mkdir(PRIVATE_FOLDER, exist_ok=True)
                with open(os.open(folder / "probe", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                    os.pwrite(file.fileno(), b"\0", 0)
                    os.fdatasync(file)
            except OSError as error:
                if error.errno not in _NO_FAULT:
                    return f"it cannot write to {folder}: {error.strerror}"
        return ""
