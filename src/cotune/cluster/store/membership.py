"""The store's members as a replica or store node knows them: from its file, its disk and the rest.

So a node can be added or drained with no change to any other host's file.
"""

import contextlib
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from threading import Thread
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from cotune.cluster.checked import decode_checked, encode_checked
from cotune.cluster.files import write_private
from cotune.cluster.model import Cluster, Node
from cotune.cluster.schema import FEWEST_STORES
from cotune.core.tickets import Address
from cotune.storage.checkpoints.nodes.directory import Member, State, merged

FILE_NAME = "members.json"
_READING_S = 2.0


class _File(Struct):
    format: int = 1
    members: tuple[Member, ...] = ()
    # As the cluster file had them, so that an edit of it shows.
    configured: tuple[Member, ...] = ()


def _read(path: Path) -> _File:
    with contextlib.suppress(FileNotFoundError):
        return decode_checked(path.read_bytes(), _File, needs_hash=True) or _File()
    return _File()


def saved_members(cluster: Cluster) -> tuple[Member, ...]:
    """What the disks of this host's nodes know of the store, also while the nodes are stopped."""
    return merged(*(_read(cluster.disk(node) / FILE_NAME).members for node in cluster.supervised))


def _readable_members(cluster: Cluster) -> tuple[Member, ...]:
    """As `saved_members`, but a disk that fails or hangs is passed over."""
    found, deadline = list[tuple[Member, ...]](), time.monotonic() + _READING_S

    def read(node: Node) -> None:
        with contextlib.suppress(OSError):
            found.append(_read(cluster.disk(node) / FILE_NAME).members)

    readers = [Thread(target=read, args=[node], daemon=True) for node in cluster.supervised]
    for reader in readers:
        reader.start()
    for reader in readers:
        reader.join(deadline - time.monotonic())
    return merged(*found)


def with_saved_stores(cluster: Cluster) -> Cluster:
    """Where a command begins. An edit of the file may be newer than any saved address."""
    if cluster.told:  # As on a node, which has no business with another's disk.
        return cluster
    written = dict(enumerate(cluster.store_members))
    pairs = ((each, written.get(each.number, each)) for each in _readable_members(cluster))
    return cluster.with_stores(
        replace(saved, address=its.address, pod=its.pod, version=-1) for saved, its in pairs
    )


def why_it_must_stay(members: Iterable[Member], number: int) -> str:
    """Empty if it may drain."""
    staying = [each for each in members if each.state == State.ACTIVE and each.number != number]
    if len(staying) < FEWEST_STORES:
        return f"{FEWEST_STORES} store nodes must stay"
    if sum(not each.is_overridden for each in staying) < 2:
        return "two must stay that are not overridden"
    return ""


class Membership:
    """`number` is None for a replica's."""

    def __init__(self, path: Path, configured: tuple[Member, ...], number: int | None) -> None:
        self._path, self._configured, self._number = path, configured, number
        self._saved = _read(path)
        self.members = self._saved.members
        self._is_new_disk = not self.members
        versions = {each.number: each.version + 1 for each in self.members}
        # A file that has only caught up with an added node says nothing new.
        before = {it.number: _place(it) for it in (*self.members, *self._saved.configured)}
        self.learn(
            replace(it, version=versions.get(it.number, 0))
            if before.get(it.number) != _place(it)
            else replace(it, version=-1)
            for it in configured
        )

    @classmethod
    def of(cls, cluster: Cluster, node: Node) -> Self:
        number = node.number if node.kind == "store" else None
        return cls(cluster.disk(node) / FILE_NAME, cluster.store_members, number)

    @property
    def own(self) -> Member:
        assert self._number is not None
        return self[self._number]

    @property
    def overridden(self) -> frozenset[int]:
        return frozenset(each.number for each in self.members if each.is_overridden)

    def __getitem__(self, number: int) -> Member:
        return self._by_number[number]

    def override(self, numbers: Collection[int]) -> None:
        lost = [each for each in self.members if each.number in numbers]
        self.learn(replace(each, overrides=each.overrides | 1) for each in lost)

    def drain_if_spare(self, number: int) -> None:
        if number in self._by_number and not why_it_must_stay(self.members, number):
            self.learn([replace(self[number], state=State.DRAINING)])

    def note_answer(self, asked: Member) -> None:
        """It ends only an override that came before the question."""
        if asked.is_overridden:
            self.learn([replace(asked, overrides=asked.overrides + 1)])

    def learn(self, members: Iterable[Member]) -> None:
        self._adopt(members)
        # A replacement may start before the others' files name it. It outvotes no such edit,
        # as it may itself be the machine that was replaced.
        if self._is_new_disk and self._number is not None and not self.own.version:
            written = self._configured[self._number]
            if _place(written) != _place(self.own):
                self._adopt([replace(written, version=1)])
        if (file := _File(1, self.members, self._configured)) != self._saved:
            with contextlib.suppress(OSError):  # The others have it too.
                write_private(self._path, encode_checked(file))
                self._saved = file

    def _adopt(self, members: Iterable[Member]) -> None:
        self.members = merged(self.members, members)
        self._by_number = {each.number: each for each in self.members}


def _place(member: Member) -> tuple[Address, int | None]:
    return member.address, member.pod
