"""One job's checkpoints. An object's name holds its hash, so it is never rewritten differently."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import TypeVar

import numpy as np

from cotune.core.backoff import pauses
from cotune.core.configuration import Position
from cotune.core.entries import Manifest, Shard
from cotune.core.tickets import ELSEWHERE, StoreAccess
from cotune.storage.checkpoints.backend import Backend, Blob, SmallGrant, Upload, digest_of
from cotune.storage.checkpoints.contents import (
    FOLDER,
    RECORDS,
    SPARED,
    Contents,
    Edition,
    hashed,
    tagged,
)
from cotune.storage.checkpoints.failures import (
    Corrupt,
    Failure,
    Final,
    Full,
    Missing,
    NeedsGrant,
    NoCopy,
    NoneInPod,
    StoreError,
    StoreFull,
    StoreRefused,
)
from cotune.storage.checkpoints.nodes.client import Nodes
from cotune.storage.checkpoints.s3 import S3
from cotune.storage.checkpoints.wholeness import own_step_in, whole_shards
from cotune.transport.metering import Pacer

# How long to keep trying while every endpoint fails; enough for a store node to return and heal.
PATIENCE_S = 120.0
# How long most endpoints must repeat a final answer, in case a node has only just returned.
GRACE_S = 10.0

_FIRST_PAUSE_S = 0.1
_LONGEST_PAUSE_S = 2.0
_WARN_EVERY_S = 30.0
_READS_OF_A_STRAY = 2
_MAX_RECORD_BYTES = 4 << 20
# Short, and said first, as a job's other ranks hear only the start of an error.
_NO_COPY = (
    "the store has no whole copy of this checkpoint, and a job never goes behind one. Start any"
    " store node that is down; if none is, run `cotune fork JOB --from-step S` with an earlier"
    " step that `cotune explain JOB` lists"
)

T = TypeVar("T")

_log = logging.getLogger(__name__)


class Store:
    """Tries every endpoint, again and again, until patience runs out or waiting is no cure.

    Give it the job's `pacer` if the store may be across the spine from `pod`. With `stays_in_pod`
    it uploads only inside that.
    """

    def __init__(
        self,
        access: StoreAccess,
        pacer: Pacer | None = None,
        dscp: int = 0,
        patience: float = PATIENCE_S,
        pod: int = ELSEWHERE,
        stays_in_pod: bool = False,
    ) -> None:
        self._folder = access.prefix + FOLDER
        self._patience = patience
        is_near = access.credentials and pod != ELSEWHERE and pod in access.endpoint_pods
        self._grant = SmallGrant(None if is_near else pacer)
        self._backend: Backend
        if access.credentials:
            self._backend = Nodes(access, access.credentials, pacer, dscp, pod, stays_in_pod)
        else:
            self._backend = S3(access, pacer, dscp)

    async def put(
        self,
        generation: int,
        step: int,
        data: Blob,
        is_urgent: bool = False,
        preseed_pod: int | None = None,
        crossing: set[Shard] | None = None,
    ) -> Shard:
        """Return once it lies whole on two machines' disks, or an S3 service has it undamaged.

        With `crossing`, it does not wait long for another pod. It then adds the shard there, and
        the two nodes that have it will copy it across by themselves.
        """
        upload = await self._named(f"{generation}/{step}", data)
        upload.is_urgent, upload.preseed_pod = is_urgent, preseed_pod
        upload.may_be_left_crossing = crossing is not None
        shard = await self._put(upload)
        if crossing is not None and upload.is_crossing:
            crossing.add(shard)
        return shard

    async def standing(self, manifest: Manifest) -> tuple[bool, bool]:
        """Whether the nodes that answer hold every shard; and hold each as `put` would leave it."""
        if not isinstance(self._backend, Nodes):
            return False, False
        attempt = partial(self._backend.standing, manifest.shards)
        return await self._patiently("list checkpoints", attempt)

    async def require_whole(self, manifest: Manifest, rereads: bool) -> None:
        """Raise if every copy of a shard is known to be damaged; with `rereads`, if it is so."""
        if isinstance(self._backend, Nodes) and not (await self.standing(manifest))[0]:
            raise StoreError(f"no store node that answers has all of step {manifest.step} whole")
        for shard in manifest.shards if rereads else ():
            await self.get_into(shard, np.empty(shard.size, np.uint8).data)

    async def preseed(self, generation: int, step: int, data: Blob, is_urgent: bool) -> None:
        """Try once to give this pod's nodes what another pod puts, so that it need not cross."""
        upload = await self._named(f"{generation}/{step}", data)
        upload.is_urgent = is_urgent
        if isinstance(self._backend, Nodes):
            with contextlib.suppress(Failure):
                await self._backend.preseed(upload)

    async def put_record(self, edition: Edition, data: bytes) -> None:
        await self._put(await self._named("/".join(map(str, (RECORDS, *edition))), data))

    async def spare(self, position: Position) -> None:
        key = "/".join(map(str, (self._folder, *position, SPARED)))
        await self._put(Upload(key, b"", await digest_of(b"")))

    async def _named(self, folder: str, data: Blob) -> Upload:
        digest = await digest_of(data)
        return Upload(f"{self._folder}/{folder}/{digest}", data, digest)

    async def _put(self, upload: Upload) -> Shard:
        await self._patiently(f"save {upload.key}", partial(self._backend.put, upload))
        return Shard(upload.key, len(upload.data), upload.digest)

    async def check(self) -> None:
        """Raise unless the key may write and read. Generation and step 0 are no checkpoint's."""
        await self.get(await self.put(0, 0, b"cotune"))
        await self.discard((0, 0))

    async def get(self, shard: Shard) -> bytes:
        """The very bytes that were put. A missing or corrupt copy is passed over for another."""
        return bytes(await self.get_into(shard, np.empty(shard.size, np.uint8).data))

    async def get_into(self, shard: Shard, room: memoryview) -> Blob:
        """As `get`, but the result is `room`, which has the shard's size."""
        async with self._grant.turn():
            try:
                attempt = partial(self._backend.get, shard, room)
                return await self._patiently(f"read {shard.key}", attempt)
            except NoCopy as error:
                raise NoCopy(f"{_NO_COPY} ({error})") from None

    async def get_record(self, keys: Iterable[str]) -> bytes:
        key, digest = min(hashed(keys).items())
        return await self._read(key, 0, _MAX_RECORD_BYTES, digest)

    async def contents(self, patient: bool = True, partly: bool = False) -> Contents:
        """With `partly`, what the store nodes that answer have will do. Its `doubt` says so."""

        async def attempt() -> Contents:
            contents = Contents(*await self._backend.names(self._folder))
            if contents.doubt and not partly:
                raise Failure(contents.doubt)
            return contents

        return await self._patiently("list checkpoints", attempt, patient)

    async def describe(
        self, position: Position, keys: Iterable[str], life: int = 0
    ) -> Manifest | None:
        """The manifest of a snapshot that no record names. None unless whole, and this job's."""
        by_digest = {digest: key for key, digest in hashed(keys).items()}  # Trials leave twins.
        for _ in range(_READS_OF_A_STRAY):
            try:
                if not (shards := await whole_shards(hashed(by_digest.values()), self._read, life)):
                    return None
                return Manifest(*position, shards, own_step=await self.own_step(shards[0]))
            except StoreError:
                # It has been collected meanwhile, or was cut short; or else this raises too.
                await self.contents()
        return None

    async def own_step(self, first: Shard) -> int | None:
        """A checkpoint's step as the script counts, if its first shard says."""
        return await own_step_in(first.key, self._read)

    async def _read(self, key: str, start: int, stop: int, digest: str = "") -> bytes:
        attempt = partial(self._backend.read, key, start, stop, digest)
        return await self._patiently(f"read {key}", attempt)

    async def delete(self, keys: Iterable[str], patient: bool = True) -> None:
        if old := tuple(keys):
            attempt = partial(self._backend.delete, old)
            await self._patiently("delete old checkpoints", attempt, patient)

    async def empty(self, seen: Contents | None = None) -> None:
        await self.delete((seen or await self.contents()).keys)
        await self.delete(await self.own_keys())

    async def own_keys(self) -> list[str]:
        """Of what a ticket has put beside the checkpoints. In an S3 service that is the owner's."""
        if not isinstance(self._backend, Nodes):
            return []
        keys, _ = await self._patiently("list objects", partial(self._backend.names, ""))
        return [key for key in keys if not key.startswith(self._folder)]

    async def require_empty(self) -> None:
        """A snapshot of 0.5.0 does not say whose it is, so would pass for a later job's."""

        async def attempt() -> None:
            prefix = "" if isinstance(self._backend, Nodes) else self._folder
            if not await self._backend.is_empty(prefix):
                raise Failure("some of its objects are left")

        await self._patiently("free a deleted job's name", attempt)

    async def discard(self, failed: Position) -> None:
        """Try once to delete an upload that failed. Collection is the backstop."""
        with contextlib.suppress(StoreError):
            contents = await self.contents(patient=False, partly=True)
            # Others may have saved that step since. Up to a record's step, the leader deletes.
            if all(step < failed[1] for step, _ in contents.records):
                await self.delete(contents.snapshots.get(failed, ()), patient=False)

    async def copy_from(self, source: "Store", manifest: Manifest, generation: int) -> Manifest:
        """Copy another job's checkpoint into this job's bucket, one shard at a time.

        The names are new, so a late deletion of an earlier copy cannot take this one. Store nodes
        delete by stamp, so there a repeat takes an earlier try's names, and with them no more room.
        """
        shards, earlier = [], dict[str, str]()
        if isinstance(self._backend, Nodes):
            tried = (await self.contents(partly=True)).snapshots.get((generation, manifest.step))
            earlier = {digest: key for key, digest in hashed(tried or ()).items()}
        for each in manifest.shards:
            upload = await self._named(f"{generation}/{manifest.step}", await source.get(each))
            upload.key = earlier.pop(upload.digest, "") or tagged(upload.key)
            shards.append(await self._put(upload))
        return Manifest(generation, manifest.step, tuple(shards))

    async def _patiently(
        self, action: str, attempt: Callable[[], Awaitable[T]], patient: bool = True
    ) -> T:
        clock, patience = asyncio.get_running_loop().time, self._patience if patient else 0.0
        waits, warn_at = pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S), clock() + _WARN_EVERY_S
        deadline = refused_until = math.inf
        while True:
            try:
                return await attempt()
            except Failure as error:
                failure, why = error, f"cannot {action}: {error}"
            refused = isinstance(failure, Final)
            refused_until = min(refused_until, clock() + GRACE_S) if refused else math.inf
            deadline = min(deadline, clock() + patience)
            if clock() >= refused_until or isinstance(failure, Corrupt):
                raise (NoCopy if isinstance(failure, Missing) else StoreRefused)(why)
            if isinstance(failure, Full | NoneInPod):
                raise (StoreFull if isinstance(failure, Full) else NeedsGrant)(why)
            if clock() >= deadline:
                raise StoreError(why)
            if clock() >= warn_at:
                warn_at = clock() + _WARN_EVERY_S
                _log.warning("still trying to %s: %s", action, failure)
            await asyncio.sleep(next(waits))
