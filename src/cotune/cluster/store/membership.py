"""The store's members as one node knows them: from its cluster file, its disk and its peers.

So a node can be added or drained with no change to any other host's file.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from cotune.cluster.checked import decode_checked, encode_checked
from cotune.cluster.files import write_private
from cotune.storage.checkpoints.nodes.directory import Member, merged

FILE_NAME = "members.json"


class _File(Struct):
    format: int = 1
    members: tuple[Member, ...] = ()
    # As the cluster file had them, so that an edit of it shows.
    configured: tuple[Member, ...] = ()


def _read(path: Path) -> _File:
    with contextlib.suppress(FileNotFoundError):
        return decode_checked(path.read_bytes(), _File, needs_hash=True) or _File()
    return _File()


def saved_members(disks: Iterable[Path]) -> tuple[Member, ...]:
    """What these nodes' disks know of the store, also while the nodes are stopped."""
    return merged(*(_read(disk / FILE_NAME).members for disk in disks))


class Membership:
    def __init__(self, path: Path, configured: tuple[Member, ...], number: int) -> None:
        self._path, self._configured, self._number = path, configured, number
        self._saved = _read(path)
        self.members = self._saved.members
        versions = {each.number: each.version + 1 for each in self.members}
        edited = set(configured).difference(self._saved.configured)
        self.learn(replace(each, version=versions.get(each.number, 0)) for each in edited)

    @property
    def own(self) -> Member:
        return self[self._number]

    def __getitem__(self, number: int) -> Member:
        return self._by_number[number]

    def learn(self, members: Iterable[Member]) -> None:
        """A node has the last word on where it is itself."""
        self._adopt(members)
        told = self._configured[self._number]
        if (self.own.address, self.own.pod) != (told.address, told.pod):
            self._adopt([replace(told, version=self.own.version + 1)])
        if (file := _File(1, self.members, self._configured)) != self._saved:
            with contextlib.suppress(OSError):  # The others have it too.
                write_private(self._path, encode_checked(file))
                self._saved = file

    def _adopt(self, members: Iterable[Member]) -> None:
        self.members = merged(self.members, members)
        self._by_number = {each.number: each for each in self.members}
