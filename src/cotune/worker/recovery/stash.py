"""A step that the store could not take in time, kept on this machine for the next launch.

Each machine keeps a whole state, so any one will do. Its workers share the writing. The stash is
never acknowledged, and the ledger decides whether a generation starts from it.
"""

import asyncio
import contextlib
import fcntl
import logging
import mmap
import os
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from tempfile import NamedTemporaryFile
from urllib.parse import quote
from uuid import uuid4

import msgspec
import xxhash
from msgspec import Struct

from cotune.core.configuration import Position
from cotune.core.disk import sync
from cotune.core.errors import InputError
from cotune.worker.core.digests import differing_stashes
from cotune.worker.core.round_messages import Stashed
from cotune.worker.placement import Placement
from cotune.worker.trainer import Blob, ChecksState

FORMAT = 1
# In place of the rank whose own part a shard is.
SHARED = -1
_POLL_S, _STALE_S = 0.1, 1.0
# The labels of earlier releases lack these, and their files must keep their names.
_NEW_DEFAULTS, _NO_DIGEST = b',"life":0,"has_keepsakes":false', b',"digest":0'
_NO_PODS = b',"pods":[],"shares":[],"pod_digest":0'
_NO_MOMENT = b',"moment":0'

_log = logging.getLogger(__name__)


class Label(Struct, frozen=True, order=True):
    state: Stashed
    index: int
    rank: int = SHARED


class _Header(Struct):
    format: int
    label: Label
    digest: int


class Folder:
    """A file has a line of JSON and then a shard. It appears whole, or not at all."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def labels(self) -> list[Label]:
        return await asyncio.to_thread(lambda: [label for label, _ in self._files()])

    async def read(self, label: Label) -> Blob:
        """It is mapped, so that a machine holds it once, and can page it out."""

        def read() -> Blob:
            with self._file(label).open("rb") as file:
                header = msgspec.json.decode(file.readline(), type=_Header)
                whole = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
                shard = memoryview(whole)[file.tell() :]
            if xxhash.xxh3_64_intdigest(shard) != header.digest:
                raise OSError(f"{file.name} is damaged")
            return shard

        return await asyncio.to_thread(read)

    async def write(self, label: Label, make: Callable[[], Awaitable[Blob | None]]) -> None:
        """Does nothing if another process is writing it, or tidies up, or `make` gives nothing."""

        def write(shard: Blob) -> None:
            header = _Header(FORMAT, label, xxhash.xxh3_64_intdigest(shard))
            # A file of its own, as the lock may not hold, or only on one machine of a volume's.
            partial = final.with_suffix(f".{uuid4().hex}.partial")
            try:
                with contextlib.suppress(FileNotFoundError):
                    with partial.open("xb") as file:
                        file.writelines([msgspec.json.encode(header) + b"\n", shard])
                        file.flush()
                        os.fsync(file.fileno())
                    partial.replace(final)
                    self._sync()
            finally:
                partial.unlink(missing_ok=True)

        final = self._file(label)
        turn = final.with_suffix(".partial")
        self._path.mkdir(0o700, parents=True, exist_ok=True)
        try:
            lock = turn.open("ab")
        except FileNotFoundError:
            return
        with lock:
            with contextlib.suppress(OSError):  # Not every file system has locks.
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    return
            try:
                if not final.exists() and (shard := await make()):
                    await asyncio.to_thread(write, shard)
            finally:
                turn.unlink(missing_ok=True)

    async def remove(self, is_outdated: Callable[[Stashed], bool]) -> None:
        def remove() -> None:
            for label, path in self._files():
                if is_outdated(label.state):
                    path.unlink(missing_ok=True)
            if not any(self._files()):
                for path in self._path.glob("*.partial"):  # Of a writer that was killed.
                    path.unlink()
                self._path.rmdir()

        with contextlib.suppress(OSError):
            await asyncio.to_thread(remove)

    async def move_to(self, other: "Folder") -> None:
        def move() -> None:
            for _, path in list(self._files()):
                with contextlib.suppress(OSError):  # Other workers of this machine do the same.
                    other._path.mkdir(0o700, exist_ok=True)
                    path.replace(other._path / path.name)
                    other._sync()
            self._tidy()

        await asyncio.to_thread(move)

    @contextlib.contextmanager
    def claimed(self) -> Iterator[None]:
        """A lock, so that it ends with its process. A disk that cannot take one goes without."""
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError):
                self._path.mkdir(0o700, parents=True, exist_ok=True)
                stack.callback(self._tidy)
                file = stack.enter_context(NamedTemporaryFile(suffix=".claim", dir=self._path))
                fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def is_claimed(self) -> bool:
        for path in self._path.glob("*.claim"):
            with contextlib.suppress(OSError), path.open("rb") as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError:
                    return True
                if time.time() - path.stat().st_mtime > _STALE_S:  # Its process was killed.
                    path.unlink()
        return False

    def _sync(self) -> None:
        """A name outlasts a power cut only once its folder is synced, and any folder may be new."""
        sync(self._path)
        for folder in self._path.absolute().parents:
            with contextlib.suppress(OSError):  # One that is not ours may not be opened.
                sync(folder)

    def _tidy(self) -> None:
        with contextlib.suppress(OSError):
            self._path.rmdir()

    def _file(self, label: Label) -> Path:
        text = msgspec.json.encode(label).replace(_NEW_DEFAULTS, b"").replace(_NO_DIGEST, b"")
        name, kind = (
            xxhash.xxh3_64_hexdigest(text.replace(_NO_PODS, b"").replace(_NO_MOMENT, b"")),
            "unsound" if label.state.is_tombstone else "stash",
        )
        return self._path / f"step-{label.state.position[1]}-{name}.{kind}"

    def _files(self) -> Iterator[tuple[Label, Path]]:
        for path in sorted([*self._path.glob("*.stash"), *self._path.glob("*.unsound")]):
            with contextlib.suppress(OSError, msgspec.DecodeError), path.open("rb") as file:
                header = msgspec.json.decode(file.readline(4096), type=_Header)
                if header.format == FORMAT:
                    yield header.label, path


class Stash:
    def __init__(self, placement: Placement, checks: ChecksState | None = None) -> None:
        self._checks, self._pod = checks, placement.pod
        ticket, self._rank, self._grace = placement.ticket, placement.rank, placement.grace
        self.path = self._folder = self._former = None
        if placement.stash and placement.keeps_checkpoints and (store := ticket.store):
            # Another cluster may have a job of this name, but keeps it elsewhere in its store.
            self.path = _path(placement, f"{store.bucket}/{store.prefix}".encode())
            # Releases up to 0.3.0 went by the ticket's key, which `cotune rotate` changes.
            self._folder, self._former = Folder(self.path), Folder(_path(placement, ticket.key))
        # As in `Entry`, once a generation has begun.
        self.life = 0
        # What an earlier launch has left, until a generation has begun.
        self.found: Stashed | None = None
        self.has_own_part, self.workers = False, 0
        self.shards: Sequence[Blob] = []
        # The newest last shard that this rank has left, be it of no whole state.
        self._own_part: tuple[Stashed, bytes] | None = None
        # A streaming pod's update for the next step, if it has left one. Its index is the next.
        self.update = b""
        # By their `progress`: states that have a tombstone, or two stashes with unequal weights.
        self.unsound: set[Position] = set()
        self._useless: set[Stashed] = set()

    def claimed(self) -> contextlib.AbstractContextManager[None]:
        """In here, this process may yet leave a step. A launch that did not wait would lose it."""
        return self._folder.claimed() if self._folder else contextlib.nullcontext()

    async def load(self) -> None:
        """Takes the newest state that is whole and sound, once no process is about to leave one."""
        if not ((folder := self._folder) and (former := self._former)):
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._grace):
                while folder.is_claimed() or former.is_claimed():
                    await asyncio.sleep(_POLL_S)
        await former.move_to(folder)
        by_state: dict[Stashed, dict[int, Label]] = defaultdict(dict)
        for label in sorted(await folder.labels(), key=lambda label: label.rank == self._rank):
            by_state[label.state][label.index] = label
        self.unsound = differing_stashes(by_state)
        self.unsound |= {state.progress for state in by_state if state.is_tombstone}
        mine = (
            it for labels in by_state.values() for it in labels.values() if it.rank == self._rank
        )
        own_parts = {(label.state.life, label.state.progress): label for label in mine}
        if own_parts:
            label = own_parts[max(own_parts)]
            with contextlib.suppress(OSError, msgspec.DecodeError):
                self._own_part = label.state, bytes(await folder.read(label))
        for state in sorted(by_state, key=self._merit, reverse=True):
            labels = by_state[state]
            is_bad = state in self._useless or state.progress in self.unsound
            if is_bad or not 0 < state.shards == sum(0 <= it < state.shards for it in labels):
                continue
            # Ranks may hold one step under different positions.
            if own_part := own_parts.get((state.life, state.progress)):
                labels[state.shards - 1] = own_part
            try:
                shards = [await folder.read(labels[index]) for index in range(state.shards)]
                if self._checks:
                    self.workers = await asyncio.to_thread(self._checks.check_loadable, shards)
            except (OSError, msgspec.DecodeError, InputError) as error:
                _log.warning("step %d in %s is of no use: %s", state.position[1], self.path, error)
                if not isinstance(error, OSError):
                    self._useless.add(state)
                continue
            update = b""
            with contextlib.suppress(KeyError, OSError, msgspec.DecodeError):
                update = bytes(await folder.read(labels[state.shards]))
            self.found, self.shards, self.update = state, shards, update
            self.has_own_part = labels[state.shards - 1].rank == self._rank
            return

    def _merit(self, state: Stashed) -> tuple[object, ...]:
        """Pods that share a folder each need their own stash."""
        is_own = state.pod == self._pod
        return state.life, is_own or not state.pods, state.progress, is_own, state.merit

    def own_part_of(self, progress: Position) -> bytes:
        """A rank that was not done with its step stashes nothing else. Empty if there is none."""
        state, shard = self._own_part or (None, b"")
        return shard if state and (state.life, state.progress) == (self.life, progress) else b""

    def unload(self) -> None:
        self._own_part = None
        self.found, self.shards, self.update, self.unsound = None, [], b"", set()

    async def condemn(self, progress: Position) -> None:
        """Leaves a tombstone, as a worker that has not heard may stash that state elsewhere."""

        async def words() -> bytes:
            return b"Some worker's weights were wrong after this step."

        if folder := self._folder:
            await folder.remove(lambda it: it.progress == progress and not it.is_tombstone)
            with contextlib.suppress(OSError):
                await folder.write(Label(Stashed(progress, progress, 0, life=self.life), 0), words)

    async def keep(
        self, state: Stashed, own_shard: bool, make: Callable[[int], Awaitable[Blob | None]]
    ) -> bool:
        """False if `make` gave nothing, as the state has changed."""
        if not (folder := self._folder):
            raise OSError("it has no folder for that")
        shared, is_stale = state.shards - own_shard, False
        turns = ((self._rank + turn) % shared for turn in range(shared))
        wanted = [Label(state, shared, self._rank)] * own_shard + [Label(state, n) for n in turns]

        async def shard() -> Blob | None:
            nonlocal is_stale
            is_stale = (made := await make(label.index)) is None
            return made

        while True:
            for label in wanted:
                await folder.write(label, shard)
                if is_stale:
                    return False
            held = await folder.labels()
            if not (wanted := [label for label in wanted if label not in held]):
                break
            await asyncio.sleep(_POLL_S)

        def is_outdated(other: Stashed) -> bool:
            is_needed = other.pod != state.pod and other.precedes(state)
            return (other.life, other.progress) < (state.life, state.progress) and not is_needed

        await folder.remove(is_outdated)
        return True

    def offer(self, state: Stashed, shards: list[bytes], update: bytes, own_shard: bool) -> None:
        """As if it had been found."""
        self.workers = 0
        self.found, self.shards, self.update, self.has_own_part = state, shards, update, own_shard

    async def add_update(self, state: Stashed, make: Callable[[], Awaitable[Blob | None]]) -> None:
        assert self._folder
        try:
            await self._folder.write(Label(state, state.shards), make)
        except OSError as error:
            _log.warning("the stash is of no use if another pod is a step ahead: %s", error)

    async def drop(self, up_to_step: float = float("inf")) -> None:
        if self._folder:
            await self._folder.remove(
                lambda it: (it.life, it.position[1]) <= (self.life, up_to_step)
            )


def _path(placement: Placement, identity: bytes) -> Path:
    assert placement.stash
    job = quote(placement.ticket.job, safe="")[:100]
    return placement.stash / f"{job}-{xxhash.xxh3_64_hexdigest(identity)}"
