"""A store node's objects. There is no database: a file's name says all that there is to know.

data/BUCKET/KEY~STAMP~SIZE~DIGEST   an object, with `+` for each `/` of its key
data/incoming/                      uploads under way, which a start clears
deleted                             the IDs of deleted objects, so that none comes back
probe, data/incoming/probe          written now and then, to learn whether the disk works
"""

import asyncio
import contextlib
import errno
import os
import secrets
import shutil
import struct
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import AsyncGenerator, AsyncIterator, Iterator, Mapping
from itertools import islice
from math import inf
from pathlib import Path

import msgspec
import structlog

from cotune.cluster.files import make_folder, write_private
from cotune.cluster.store import direct
from cotune.cluster.store.direct import on_disk
from cotune.cluster.store.health import Health
from cotune.cluster.store.turns import Turn
from cotune.core.disk import sync
from cotune.storage.checkpoints.failures import Corrupt, Failure, Full, Missing
from cotune.storage.checkpoints.nodes.messages import KEY_ID_BYTES, STAMP_BYTES, Deleted, Object

_DAMAGED = ".damaged"
_TOMBSTONE = struct.Struct(f"<{KEY_ID_BYTES + STAMP_BYTES}sq")
# For records, tombstones and logs.
_MOST_KEPT_BYTES, _KEPT_PART = 128 << 20, 20
_CHANGES_KEPT = 100_000
_LONGEST_LISTING_S = _EMPTY_FOLDER_KEPT_S = 60.0
# These say nothing of a copy. File systems report damage in many ways, such as EUCLEAN.
_PASSING = errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN, errno.EINTR, errno.ETIMEDOUT
_OF_THE_NETWORK = None, errno.EHOSTUNREACH, errno.ENETUNREACH, errno.ENETDOWN, errno.ENOTCONN
_OF_THE_SETUP = errno.EACCES, errno.EPERM, errno.EINVAL, errno.ENOTCONN

_log = structlog.get_logger()


class Disk:
    """Only the event loop touches its tables. What is `held` will outlast a power cut."""

    def __init__(self, root: Path) -> None:
        self.root, self.data = root, root / "data"
        self._incoming, self._tombstones = self.data / "incoming", root / "deleted"
        self.health = Health(self._incoming, root)
        self.held: dict[bytes, Object] = {}
        self.held_bytes = 0
        # What the replicas on the same file system need free.
        self.ledger_bytes = 0
        # Kept until the object is safe elsewhere, as a damaged copy is better than none.
        self.damaged: dict[bytes, Object] = {}
        # Each with the Unix time of its deletion.
        self.deleted: dict[bytes, int] = {}
        # Of those, the ones that a power cut would forget, and what is saving each.
        self._unsaved: dict[bytes, asyncio.Task[str]] = {}
        self._logging = asyncio.Lock()
        self.arriving: Counter[bytes] = Counter()
        # Those that it is about to give up, for which it must not vouch.
        self.leaving: set[bytes] = set()
        self.arrived_at: dict[bytes, float] = {}
        self.changes = 0
        self._changed: deque[bytes] = deque(maxlen=_CHANGES_KEPT)
        self._buckets: dict[str, dict[bytes, Object]] = defaultdict(dict)
        # Of those that came out of Garage's files, by digest.
        self._moved: dict[str, dict[bytes, Object]] = defaultdict(dict)
        self._synced_folders: set[Path] = set()
        # Or an empty folder could be removed just as an object is moved into it.
        self._folders = threading.Lock()
        self._given_up: deque[tuple[float, Object]] = deque()

    def load(self) -> None:
        make_folder(self.data)
        shutil.rmtree(self._incoming, ignore_errors=True)
        with contextlib.suppress(FileNotFoundError):
            log = self._tombstones.read_bytes()
            # A power cut may have torn the last.
            whole = len(log) - len(log) % _TOMBSTONE.size
            self.deleted = dict(_TOMBSTONE.iter_unpack(log[:whole]))
        for path, described in self._files():
            if described.id in self.deleted:
                _unlink(path)
            elif path.name.endswith(_DAMAGED) or path.stat().st_size != described.size:
                with contextlib.suppress(OSError):
                    path.replace(self._path(described, _DAMAGED))
                self.damaged[described.id] = described
            else:
                self._note(described)
        for folder in (*self.data.glob("job-*"), self.data):
            sync(folder)  # A crash may have come between a rename and its sync.
        self._remove_empty_folders(inf)

    async def remove_empty_folders(self) -> None:
        """Not one that has just changed, which may be about to be synced."""
        await on_disk(self._remove_empty_folders, time.time() - _EMPTY_FOLDER_KEPT_S)

    def _remove_empty_folders(self, changed_before: float) -> None:
        for folder in self.data.glob("job-*"):
            with self._folders, contextlib.suppress(OSError):
                if folder.stat().st_mtime < changed_before:
                    folder.rmdir()
                    self._synced_folders.discard(folder)

    @property
    def free_bytes(self) -> int:
        return min(_room(folder)[0] for folder in (self.root, self.data))

    @property
    def spare_bytes(self) -> int:
        """What uploads may still take. The objects may lie on a file system of their own."""
        free, total = _room(self.data)
        kept = min(_MOST_KEPT_BYTES, total // _KEPT_PART)
        return free - max(kept, self.ledger_bytes)

    @property
    def knows_its_room(self) -> bool:
        """A failing disk is no full one, for which older checkpoints would give way."""
        return not self.health.breakdown and bool(_room(self.data)[1])

    @property
    def is_full(self) -> bool:
        return self.health.is_full(self.spare_bytes)

    def in_bucket(self, bucket: str, prefix: str = "") -> list[Object]:
        objects = self._buckets.get(bucket, {}).values()
        return [each for each in objects if each.key.startswith(prefix)]

    def listed(self, bucket: str, prefix: str) -> list[Object]:
        """With damaged ones, so that they can be deleted.

        And with those that have just moved on, as their new node may have been asked first.
        """
        others = (*self.damaged.values(), *(it for _, it in self._lately_given_up()))
        theirs = (each for each in others if each.bucket == bucket)
        still = (it for it in theirs if it.key.startswith(prefix) and it.id not in self.deleted)
        return [*self.in_bucket(bucket, prefix), *still]

    def lately_deleted(self, bucket: str, prefix: str) -> list[Object]:
        theirs = (each for _, each in self._lately_given_up() if each.bucket == bucket)
        return [it for it in theirs if it.key.startswith(prefix) and it.id in self.deleted]

    def _lately_given_up(self) -> deque[tuple[float, Object]]:
        while self._given_up and self._given_up[0][0] < time.monotonic() - _LONGEST_LISTING_S:
            self._given_up.popleft()
        return self._given_up

    def find(self, bucket: str, key: str, digest: str) -> Object | None:
        alike = (each for each in self.in_bucket(bucket, key) if each.key == key)
        return next((each for each in alike if digest in ("", each.digest)), None)

    def find_like(self, described: Object) -> Object | None:
        """One with the same bytes. Forks that took no room under Garage must take none now."""
        if described.is_moved and (forks := self._moved.get(described.digest)):
            return next(reversed(forks.values()))
        return self.find(described.bucket, described.key, described.digest)

    def are_one_file(self, one: Object, other: Object) -> bool:
        with contextlib.suppress(OSError):
            return self._path(one).samefile(self._path(other))
        return False

    def changed_since(self, changes: int) -> set[bytes] | None:
        """None if that is too long ago."""
        count = self.changes - changes
        return set(islice(reversed(self._changed), count)) if count <= len(self._changed) else None

    @contextlib.asynccontextmanager
    async def drafting(self, described: Object) -> AsyncIterator[Path]:
        """Where to write it, and then `keep` it."""
        self.arriving[described.id] += 1
        draft = self.new_draft()
        try:
            await on_disk(make_folder, self._incoming)
            yield draft
        except OSError as error:
            if isinstance(error, ConnectionError | TimeoutError) or error.errno in _OF_THE_NETWORK:
                raise
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                self.health.note_failed("its disk is full")
                raise Full("its disk is full") from None
            self.health.note_failed(why := f"it cannot write to its disk: {error.strerror}")
            raise Failure(why) from None
        finally:
            self.arriving -= Counter([described.id])
            await self.remove_files(draft)

    def new_draft(self) -> Path:
        return self._incoming / secrets.token_hex(8)

    async def borrow(self, like: Object, draft: Path) -> bool:
        """Make a draft of the same bytes under another stamp. It takes no room."""
        with contextlib.suppress(OSError):
            await on_disk(os.link, self._path(like), draft)
            return True
        return False

    async def keep(self, draft: Path, described: Object) -> None:
        path = self._path(described)

        def rename() -> None:
            with self._folders:
                if path.parent not in self._synced_folders or not path.parent.exists():
                    make_folder(path.parent)
                    sync(self.data)
                    self._synced_folders.add(path.parent)
                draft.replace(path)
            sync(path.parent)

        await on_disk(rename)
        self.health.note_written()
        if described.id in self.deleted:
            await self.remove_files(path)
        self.check_wanted(described)
        self._note(described)
        self.arrived_at[described.id] = time.monotonic()

    def check_wanted(self, described: Object) -> None:
        if described.id in self.deleted:
            raise Deleted("it has been deleted meanwhile")
        if described.id in self.leaving or self.held.get(described.id, described) != described:
            raise Failure("it is giving up its copy, or has another under that stamp")

    async def read(
        self,
        described: Object,
        turn: Turn,
        start: int = 0,
        stop: int | None = None,
        may_share: bool = False,
        offer: direct.Shortcut | None = None,
    ) -> AsyncGenerator[memoryview]:
        """A copy that turns out to be bad is no longer held, so the others replace it."""
        pieces = direct.read(self._path(described), described, turn, start, stop, may_share, offer)
        try:
            async with contextlib.aclosing(pieces):
                async for piece in pieces:
                    yield piece
        except (Corrupt, OSError) as error:
            if isinstance(error, OSError) and error.errno in (*_PASSING, *_OF_THE_SETUP):
                raise Failure(f"it cannot read its copy: {error.strerror}") from None
            why = "is corrupt" if described.id in self.held else "has just gone"
            self._condemn(described, str(error))
            raise Missing(f"its copy {why}") from None

    async def verify(self, described: Object, turn: Turn) -> bool:
        with contextlib.suppress(Missing):
            async for _ in self.read(described, turn):
                pass
        return described.id in self.held

    async def check_names(self) -> None:
        """Finds the files that something else has removed, or cut short."""
        expected = list(self.held.values())

        def is_amiss(described: Object) -> bool:
            try:
                return self._path(described).stat().st_size != described.size
            except OSError:
                return True

        for described in await on_disk(lambda: list(filter(is_amiss, expected))):
            if is_amiss(described):
                self._condemn(described, "its file is gone, or has another size")

    async def drop(self, described: Object) -> None:
        """Give up this node's copy, whole or damaged."""
        self._lately_given_up().append((time.monotonic(), described))
        self._forget(described.id)
        self.damaged.pop(described.id, None)
        await self.remove_files(self._path(described), self._path(described, _DAMAGED))

    async def drop_damaged(self, described: Object) -> None:
        self.damaged.pop(described.id, None)
        await self.remove_files(self._path(described, _DAMAGED))

    async def delete(self, tombstones: Mapping[bytes, int]) -> None:
        """They are gone at once, and it returns when that would outlast a power cut.

        A caller may give up waiting for a disk that hangs, and the work goes on.
        """
        new = {its: at for its, at in tombstones.items() if its not in self.deleted}
        self.deleted |= new
        doomed = [each for its in new if (each := self.held.get(its) or self.damaged.get(its))]
        self._lately_given_up().extend((time.monotonic(), each) for each in doomed)
        for its in new:
            self._forget(its)
            self.damaged.pop(its, None)
        failed = [its for its in tombstones if its in self._unsaved and self._unsaved[its].done()]
        if due := [*new, *failed]:
            self._unsaved |= dict.fromkeys(due, asyncio.create_task(self._bury(due, doomed)))
        for burial in {self._unsaved[its] for its in tombstones if its in self._unsaved}:
            if why := await asyncio.shield(burial):
                raise Failure(why)

    async def _bury(self, ids: list[bytes], doomed: list[Object]) -> str:
        """The files go first, as that makes room for the rest. Says why it failed, if it did."""
        await self.remove_files(*(self._path(it, end) for it in doomed for end in ("", _DAMAGED)))
        try:
            async with self._logging:
                due = {its: self.deleted[its] for its in ids if its in self.deleted}
                await on_disk(self._append, _packed(due))
        except OSError as error:
            return f"it cannot save the deletion: {error.strerror}"
        for its in ids:
            del self._unsaved[its]
        return ""

    def _append(self, tombstones: bytes) -> None:
        with self._tombstones.open("ab") as log:
            if torn := log.tell() % _TOMBSTONE.size:  # By a power cut, or a full disk.
                log.truncate(log.tell() - torn)
            log.write(tombstones)
            log.flush()
            os.fsync(log.fileno())
        sync(self.root)

    async def save_deletions(self) -> None:
        """Those that have failed before."""
        with contextlib.suppress(Failure):
            await self.delete(dict.fromkeys(self._unsaved, int(time.time())))

    async def forget_deletions(self, before: float) -> None:
        async with self._logging:
            kept = {its: at for its, at in self.deleted.items() if at >= before}
            if len(kept) < len(self.deleted) / 2:
                self.deleted = kept
                with contextlib.suppress(OSError):
                    await on_disk(write_private, self._tombstones, _packed(kept))

    async def remove_files(self, *paths: Path) -> None:
        await on_disk(_unlink, *paths)

    def _condemn(self, described: Object, why: str) -> None:
        if described.id not in self.held:
            return
        _log.warning("copy_damaged", key=described.key, bucket=described.bucket, why=why)
        # At once, or it could take the place of a sound copy that has arrived meanwhile.
        with contextlib.suppress(OSError):
            self._path(described).replace(self._path(described, _DAMAGED))
        self._forget(described.id)
        self.damaged[described.id] = described

    def _note(self, described: Object) -> None:
        self._forget(its := described.id)
        self.held[its] = self._buckets[described.bucket][its] = described
        self.held_bytes += described.size
        if described.is_moved:
            self._moved[described.digest][its] = described

    def _forget(self, its: bytes) -> None:
        if described := self.held.pop(its, None):
            del self._buckets[described.bucket][its]
            if not self._buckets[described.bucket]:
                del self._buckets[described.bucket]
            self._moved.get(described.digest, {}).pop(its, None)
            self.arrived_at.pop(its, None)
            self.held_bytes -= described.size
        self._changed.append(its)
        self.changes += 1

    def _path(self, described: Object, suffix: str = "") -> Path:
        bucket, key, *rest = msgspec.structs.astuple(described)
        return (
            self.data / str(bucket) / ("~".join([key.replace("/", "+"), *map(str, rest)]) + suffix)
        )

    def _files(self) -> Iterator[tuple[Path, Object]]:
        for path in list(self.data.glob("job-*/*")):
            fields = path.name.removesuffix(_DAMAGED).replace("+", "/").split("~")
            with contextlib.suppress(msgspec.ValidationError, UnicodeError):
                named = msgspec.convert([path.parent.name, *fields], Object, strict=False)
                if fields[2:] == [str(named.size), named.digest] and path.is_file():
                    yield path, named


def _unlink(*paths: Path) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()


def _packed(tombstones: Mapping[bytes, int]) -> bytes:
    return b"".join(_TOMBSTONE.pack(*each) for each in tombstones.items())


def _room(folder: Path) -> tuple[int, int]:
    """Its free bytes, and all. A dead disk has none."""
    try:
        usage = shutil.disk_usage(folder)
    except OSError:
        return 0, 0
    return usage.free, usage.total
