"""One job's checkpoints. An object's name holds its hash, so it is never rewritten differently."""

import asyncio
import contextlib
import io
import logging
import math
import random
import secrets
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from functools import partial
from typing import Any, TypeVar

import aiohttp
import xxhash

from cotune.core.backoff import pauses
from cotune.core.configuration import Position
from cotune.core.entries import Manifest, Shard
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import multipart
from cotune.storage.checkpoints.bucket import PIECE_BYTES, Bucket, Progress
from cotune.storage.checkpoints.contents import (
    FOLDER,
    RECORDS,
    SPARED,
    SYNCED,
    TWIN,
    UPLOAD,
    Contents,
    Edition,
    hashed,
)
from cotune.storage.checkpoints.contest import quickest
from cotune.storage.checkpoints.failures import (
    Corrupt,
    Failure,
    Final,
    Full,
    Missing,
    NoBucket,
    NoCopy,
    StoreError,
    StoreFull,
    StoreRefused,
    Unknown,
    WrongClock,
)
from cotune.storage.checkpoints.wholeness import own_step_in, whole_shards
from cotune.storage.checkpoints.witnesses import (
    BLOCK_FOLDER,
    LIST_FOLDER,
    NAME_BYTES,
    Witnesses,
    block_names,
)
from cotune.transport.metering import Pacer

# How long to keep trying while every endpoint fails; enough for a store node to return and heal.
PATIENCE_S = 120.0
# How long most endpoints must repeat a final answer, in case a node has only just returned.
GRACE_S = 10.0

_FIRST_PAUSE_S = 0.1
_LONGEST_PAUSE_S = 2.0
_WARN_EVERY_S = 30.0
_READS_OF_A_STRAY = 2
# To read so little back costs no more than to ask whether the endpoint checks uploads.
_READ_BACK_BYTES = 16 << 10
_MAX_RECORD_BYTES = 4 << 20
_UNTRUSTED = "its certificate is not trusted; if the secret has changed, issue the ticket again"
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

    Give it the job's `pacer` if the store is across the spine.
    """

    def __init__(
        self,
        access: StoreAccess,
        pacer: Pacer | None = None,
        dscp: int = 0,
        patience: float = PATIENCE_S,
    ) -> None:
        self._folder = access.prefix + FOLDER
        self._patience, self._pacer, self._turn = patience, pacer, asyncio.Lock()
        self._buckets = [Bucket(access, endpoint, pacer, dscp) for endpoint in access.endpoints]
        self._witnesses = Witnesses(access, pacer, dscp) if access.is_garage else None
        # Spreads a job's ranks over the endpoints. The global generator is the user's.
        random.Random().shuffle(self._buckets)

    async def put(self, generation: int, step: int, data: bytes) -> Shard:
        """Return once it lies whole on two disks, or another S3 service has it undamaged."""
        return await self._put(f"{generation}/{step}", data)

    async def put_record(self, edition: Edition, data: bytes) -> None:
        await self._put("/".join(map(str, (RECORDS, *edition))), data, is_shard=False)

    async def spare(self, position: Position) -> None:
        key = "/".join(map(str, (self._folder, *position, SPARED)))
        await self._anywhere(f"save {key}", lambda bucket: bucket.put(key, b""))

    async def _put(self, folder: str, data: bytes, tag: str = "", is_shard: bool = True) -> Shard:
        digest = await _digest(data)
        shard = Shard(f"{self._folder}/{folder}/{tag}{digest}", len(data), digest)
        naming = self._witnesses and asyncio.create_task(asyncio.to_thread(block_names, data))

        async def put_durably(bucket: Bucket) -> None:
            try:
                is_checked = await self._upload(bucket, shard.key, data)
            except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError, ConnectionError):
                # An endpoint may hang up on a large body that it refuses. With none, it says why.
                await bucket.put(shard.key + SYNCED, b"")
                raise
            if self._witnesses and is_shard:
                # One damaged row, or a late try that fails, makes Garage drop an object. Its blocks
                # stay while another uses them, and the gate makes this one a copy that does.
                await bucket.put(shard.key + TWIN, b"")
            # Garage's database syncs a commit's last page only with the next commit, so a power cut
            # could undo the newest write of all. Let that be one that is only a spare.
            names = await naming if naming else []
            await bucket.put(shard.key + SYNCED, b"".join(names))
            if self._witnesses and names:
                await self._witnesses.prove(names)
            elif data and not await _reads_back(bucket, shard, data, is_checked):
                raise Failure("it could not read back what it acknowledged")

        await self._anywhere(f"save {shard.key}", put_durably)
        return shard

    async def _upload(self, bucket: Bucket, key: str, data: bytes) -> bool:
        """Returns whether the endpoint is known to have checked it against its checksum."""
        if self._witnesses:  # Garage checks, and takes any size at once.
            await bucket.put(key, data)
            return True
        if len(data) > multipart.LARGEST_PUT_BYTES:
            return await multipart.put_in_parts(bucket, key, data)
        await bucket.put(key, data)
        return len(data) > _READ_BACK_BYTES and await bucket.refuses_damage(key + SYNCED)

    async def check(self) -> None:
        """Raise unless the key may write and read. Generation and step 0 are no checkpoint's."""
        await self.get(await self.put(0, 0, b"cotune"))
        await self.discard((0, 0))

    async def is_refused_anywhere(self) -> bool:
        """By an endpoint that answers."""
        lists = (bucket.names(f"{self._folder}/0/0/") for bucket in self._buckets)
        answers = await asyncio.gather(*lists, return_exceptions=True)
        return any(isinstance(answer, Final) for answer in answers)

    async def get(self, shard: Shard) -> bytes:
        """The very bytes that were put. A missing or corrupt copy is passed over for another."""
        # Each download fills its buffers in a burst, and one at a time can fill a small grant.
        is_slow = self._pacer and self._pacer.quantum < PIECE_BYTES
        async with self._turn if is_slow else contextlib.nullcontext():
            try:
                return await self._anywhere(f"read {shard.key}", lambda b: self._get_at(b, shard))
            except NoCopy as error:
                raise NoCopy(f"{_NO_COPY} ({error})") from None

    async def _get_at(self, bucket: Bucket, shard: Shard) -> bytes:
        """Garage's rows have no checksum, and a read copies a damaged one to every node."""

        async def get_verified(each: Bucket, progress: Progress) -> bytes:
            return await _verified(await each.get(shard.key, shard.size, progress), shard.digest)

        try:
            return await self._quickest(bucket, shard, get_verified)
        except (Failure, aiohttp.ClientPayloadError) as failure:
            if data := await self._salvage(bucket, shard, rewrite=isinstance(failure, Missing)):
                return data
            raise

    async def mend(self, shard: Shard) -> None:
        """Write it again if Garage has dropped it, and likewise its twin."""

        async def probe(bucket: Bucket) -> None:
            try:
                await bucket.byte_at(shard.key, shard.size - 1)
            except Missing:
                await self._salvage(bucket, shard, rewrite=True)
            try:
                await bucket.byte_at(shard.key + TWIN, shard.size - 1)
            except Missing:
                with contextlib.suppress(Missing):
                    await bucket.put(shard.key + TWIN, b"")

        if self._witnesses:
            await self._anywhere(f"probe {shard.key}", probe)

    async def _salvage(self, bucket: Bucket, shard: Shard, rewrite: bool) -> bytes | None:
        """From its twin, or its blocks, which stay ten minutes after Garage has let go of them."""
        sources = (
            partial(bucket.get, shard.key + TWIN, shard.size),
            partial(_get_by_blocks, bucket, shard.key + SYNCED),
            # Releases up to 0.3.0 wrote neither, so a node's guess at the list comes last.
            partial(_get_by_blocks, bucket, LIST_FOLDER + shard.key),
        )
        for read in sources if self._witnesses else ():
            with contextlib.suppress(Failure, aiohttp.ClientError):
                data = await _verified(await read(), shard.digest)
                if rewrite:
                    with contextlib.suppress(Failure, aiohttp.ClientError, OSError):
                        await bucket.put(shard.key, data)  # Its list stays as it is.
                return data
        return None

    async def get_record(self, keys: Iterable[str]) -> bytes:
        key, digest = min(hashed(keys).items())

        async def get_verified(bucket: Bucket) -> bytes:
            return await _verified(await bucket.read(key, 0, _MAX_RECORD_BYTES), digest)

        return await self._anywhere(f"read {key}", get_verified)

    async def contents(self, patient: bool = True) -> Contents:
        try:
            keys = await self._anywhere(
                "list checkpoints", lambda b: b.names(self._folder), patient
            )
        except NoBucket:
            keys = []
        return Contents(keys)

    async def describe(self, position: Position, keys: Iterable[str]) -> Manifest | None:
        """The manifest of a snapshot that no record names. None unless it is whole."""
        for _ in range(_READS_OF_A_STRAY):
            try:
                if not (shards := await whole_shards(hashed(keys), self._read)):
                    return None
                return Manifest(*position, shards, own_step=await self.own_step(shards[0]))
            except StoreError:
                # It has been collected meanwhile, or was cut short; or else this raises too.
                await self.contents()
        return None

    async def own_step(self, first: Shard) -> int | None:
        """A checkpoint's step as the script counts, if its first shard says."""
        return await own_step_in(first.key, self._read)

    async def _read(self, key: str, start: int, stop: int) -> bytes:
        return await self._anywhere(f"read {key}", lambda bucket: bucket.read(key, start, stop))

    async def delete(self, keys: Iterable[str], patient: bool = True) -> None:
        """An unfinished upload goes with its marker."""

        async def delete_at(bucket: Bucket) -> None:
            for marker in (key for key in old if key.endswith(UPLOAD)):
                await multipart.abort(bucket, marker)
            await bucket.delete(old)

        if old := tuple(keys):
            await self._anywhere("delete old checkpoints", delete_at, patient)

    async def empty(self, seen: Contents | None = None) -> None:
        await self.delete((seen or await self.contents()).keys)

    async def discard(self, failed: Position) -> None:
        """Try once to delete an upload that failed. Collection is the backstop."""
        with contextlib.suppress(StoreError):
            contents = await self.contents(patient=False)
            await self.delete(contents.snapshots.get(failed, ()), patient=False)

    async def copy_from(self, source: "Store", manifest: Manifest, generation: int) -> Manifest:
        """Copy another job's checkpoint into this job's bucket, one shard at a time.

        The names are new, so a late deletion of an earlier copy cannot take this one.
        """
        folder, tag = f"{generation}/{manifest.step}", f"{secrets.token_hex(4)}-"
        shards = [await self._put(folder, await source.get(each), tag) for each in manifest.shards]
        return Manifest(generation, manifest.step, tuple(shards))

    async def _quickest(
        self,
        first: Bucket,
        shard: Shard,
        transfer: Callable[[Bucket, Progress], Coroutine[Any, Any, T]],
    ) -> T:
        others = [each for each in self._buckets if each is not first]
        winner, result = await quickest(first, others, shard.size, transfer)
        if winner is not first:
            self._try_last(first)
        return result

    def _try_last(self, bucket: Bucket) -> None:
        self._buckets.remove(bucket)
        self._buckets.append(bucket)

    async def _anywhere(
        self, action: str, attempt: Callable[[Bucket], Awaitable[T]], patient: bool = True
    ) -> T:
        clock, patience = asyncio.get_running_loop().time, self._patience if patient else 0.0
        waits, warn_at = pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S), clock() + _WARN_EVERY_S
        deadline = refused_until = math.inf
        while True:
            failures: dict[str, Failure] = {}
            for bucket in tuple(self._buckets):
                try:
                    with contextlib.suppress(WrongClock):
                        return await attempt(bucket)
                    return await attempt(bucket)
                except Failure as failure:
                    failures[bucket.endpoint] = failure
                except aiohttp.ClientConnectorCertificateError:
                    failures[bucket.endpoint] = Final(_UNTRUSTED)
                except (OSError, aiohttp.ClientError) as error:
                    failures[bucket.endpoint] = Failure(str(error) or "it fell silent")
                self._try_last(bucket)
            answers, kinds = _summarise(failures), set(map(type, failures.values()))
            refused = _most_are(Final, failures)
            refused_until = min(refused_until, clock() + GRACE_S) if refused else math.inf
            deadline = min(deadline, clock() + patience)
            if _most_are(Unknown, failures) and clock() >= min(refused_until, deadline):
                raise NoBucket(f"cannot {action}: {answers}")
            if clock() >= refused_until or kinds == {Corrupt}:
                kind = NoCopy if _most_are(Missing, failures) else StoreRefused
                raise kind(f"cannot {action}: {answers}")
            if clock() >= deadline or Full in kinds:
                raise (StoreFull if Full in kinds else StoreError)(f"cannot {action}: {answers}")
            if clock() >= warn_at:
                warn_at = clock() + _WARN_EVERY_S
                _log.warning("still trying to %s: %s", action, answers)
            await asyncio.sleep(next(waits))


async def is_intact(shard: Shard, data: bytes | memoryview) -> bool:
    return len(data) == shard.size and await _digest(data) == shard.digest


async def _reads_back(bucket: Bucket, shard: Shard, data: bytes, is_checked: bool) -> bool:
    """All of it is read, unless the endpoint has checked what it was sent."""
    if is_checked:
        return await bucket.byte_at(shard.key, shard.size - 1) == data[-1:]
    return await is_intact(shard, await bucket.get(shard.key, shard.size))


async def _verified(data: bytes, digest: str) -> bytes:
    if await _digest(data) != digest:
        raise Corrupt("its copy is corrupt")
    return data


async def _get_by_blocks(bucket: Bucket, listing: str) -> bytes:
    listed, data = await bucket.get(listing, 0), io.BytesIO()
    for start in range(0, len(listed), NAME_BYTES):
        data.write(await bucket.get(BLOCK_FOLDER + listed[start : start + NAME_BYTES].hex(), 0))
    return data.getvalue()


def _most_are(kind: type[Failure], failures: dict[str, Failure]) -> bool:
    return 2 * sum(isinstance(why, kind) for why in failures.values()) > len(failures)


def _summarise(failures: dict[str, Failure]) -> str:
    endpoints: dict[str, list[str]] = {}
    for endpoint, why in sorted(failures.items()):
        endpoints.setdefault(str(why), []).append(endpoint)
    return "; ".join(f"{', '.join(where)}: {why}" for why, where in endpoints.items())


async def _digest(data: bytes | memoryview) -> str:
    return await asyncio.to_thread(xxhash.xxh3_128_hexdigest, data)
