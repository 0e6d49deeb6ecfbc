"""What a store node is asked, and what it answers."""

import hashlib
from enum import IntEnum
from math import inf
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field

from cotune.core.tickets import ELSEWHERE
from cotune.storage.checkpoints.failures import Failure, Final, Full, Missing
from cotune.storage.checkpoints.nodes.directory import Directory

HEARTBEAT_S = 0.4
KEY_ID_BYTES, STAMP_BYTES = 16, 8
MOVED_STAMP = bytes(STAMP_BYTES)

BucketName = Annotated[str, Meta(pattern=r"^job-[0-9a-f]{32}\Z")]
Key = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_./-]{1,180}\Z")]
Size = Annotated[int, Meta(ge=0, lt=2**50)]


def key_id(bucket: str, key: str) -> bytes:
    """No job can choose a key whose ID is that of another job's."""
    return hashlib.blake2b(f"{bucket}/{key}".encode(), digest_size=KEY_ID_BYTES).digest()


class Object(Struct, frozen=True, array_like=True):
    """It never changes. A key that is written again is another object, with another stamp.

    A deletion names stamps, so one that comes late takes nothing that was written since.
    """

    bucket: BucketName
    key: Key
    stamp: Annotated[str, Meta(pattern=r"^[0-9a-f]{16}\Z")]
    size: Size
    digest: Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]

    @property
    def id(self) -> bytes:
        return key_id(self.bucket, self.key) + bytes.fromhex(self.stamp)

    @property
    def is_moved(self) -> bool:
        """Whether it came out of Garage's files."""
        return self.stamp == MOVED_STAMP.hex()


class Priority(IntEnum):
    """The order in which transfers get a node's disk."""

    SIGNAL = 0
    RESTORE = 1
    UPLOAD = 2
    THIRD_COPY = 3


class GetDirectory(Struct, tag=True):
    pass


class Request(Struct, tag=True):
    # So that one node at another's address is never taken for it.
    node: int


class Put(Request):
    """Answered by `Go`, unless the node has these bytes already. `Done` means on its disk."""

    object: Object
    priority: Priority
    # Another pod uploads the same bytes. These only wait for its `Put`, to spare it the spine.
    # The names on the wire are those that nodes of 0.5.1 know.
    is_preseed: bool = field(default=False, name="is_mirror")
    # This is that `Put`.
    has_preseed: bool = field(default=False, name="has_mirror")
    # The caller's pod, if it sends over links on which its job may have no booking.
    unbooked_from: int | None = None


class Copy(Request):
    """Put an object that this node holds on another."""

    object: Object
    priority: Priority
    target: int
    has_preseed: bool = field(default=False, name="has_mirror")


class Get(Request):
    bucket: BucketName
    key: str
    start: Size
    stop: Size
    # If empty, any will do. Otherwise even the first part comes only from a copy that is whole.
    digest: str
    crosses_spine: bool
    # If the caller's grant pays, and so the node sends only against `Credit`: that grant's floor.
    floor: float | None
    # The caller's.
    pod: int = ELSEWHERE


class List(Request):
    bucket: BucketName
    prefix: str
    # Without those that are damaged, or have moved on.
    only_held: bool = False
    # The IDs of objects that others have listed, and that it may know to be deleted.
    suspects: list[bytes] = []
    # Callers of 0.5.1 always say, and those of 0.5.0 never.
    with_lately_deleted: bool | UnsetType = UNSET


class Delete(Request):
    objects: list[Object]


class Credit(Struct, tag=True):
    size: Size


class Busy(Struct, tag=True):
    """The heartbeat of a node that works on a request."""

    moved: int
    is_queued: bool


class Go(Struct, tag=True):
    size: int
    # The most bytes a second that the node takes.
    ceiling: float = inf


class Done(Struct, tag=True):
    pass


class Listing(Struct, tag=True):
    directory: Directory
    objects: list[Object] = []
    # Since it started, the others have made good whatever its disk may have lost.
    is_healed: bool = False
    # It has yet to move some objects from the format of an earlier release.
    is_migrating: bool = False
    # Of the suspects.
    deleted: frozenset[bytes] = frozenset()
    lately_deleted: list[Object] = []


class Deleted(Failure):
    """That stamp can never be written again."""


class Elsewhere(Missing):
    def __init__(self, message: str, holders: tuple[int, ...] = ()) -> None:
        super().__init__(message)
        self.holders = holders


_Kind = Literal["missing", "final", "full", "deleted", "passing"]
_KINDS: dict[_Kind, type[Failure]] = {
    "missing": Missing,
    "final": Final,
    "full": Full,
    "deleted": Deleted,
    "passing": Failure,
}


class Failed(Struct, tag=True):
    kind: _Kind
    why: str
    # Of a missing key: the nodes that say they have it.
    holders: tuple[int, ...] = ()
    # Of a `Copy`: it is the target that has failed.
    at_target: bool = False

    @staticmethod
    def of(failure: Failure, at_target: bool = False) -> "Failed":
        kind = next(name for name, each in _KINDS.items() if isinstance(failure, each))
        holders = failure.holders if isinstance(failure, Elsewhere) else ()
        return Failed(kind, str(failure), holders, at_target)

    @property
    def failure(self) -> Failure:
        is_missing = self.kind == "missing"
        return Elsewhere(self.why, self.holders) if is_missing else _KINDS[self.kind](self.why)
