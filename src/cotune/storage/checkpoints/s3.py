"""One job's objects in the user's own S3 service, which any of its endpoints serves."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import TypeVar

import aiohttp
import numpy as np

from cotune.core.entries import Shard
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import multipart
from cotune.storage.checkpoints.backend import Blob, Upload, digest_of, is_intact
from cotune.storage.checkpoints.bucket import Bucket
from cotune.storage.checkpoints.contents import SYNCED, UPLOAD, tagged
from cotune.storage.checkpoints.failures import (
    UNTRUSTED,
    Corrupt,
    Failure,
    Final,
    Full,
    Missing,
    WrongClock,
    most_are,
    summary,
)
from cotune.storage.checkpoints.hedging import Attempt, Exhausted, Progress, quickest
from cotune.transport.metering import Pacer

# To read so little back costs no more than to ask whether the endpoint checks uploads.
_READ_BACK_BYTES = 16 << 10
# An endpoint that has been sent all gets this long to commit it, before another is tried.
_COMMIT_S = 5.0

T = TypeVar("T")


class S3:
    def __init__(self, access: StoreAccess, pacer: Pacer | None, dscp: int) -> None:
        self._uploading = asyncio.Lock()
        self.buckets = [Bucket(access, endpoint, pacer, dscp) for endpoint in access.endpoints]
        # Spreads a job's ranks over the endpoints. The global generator is the user's.
        random.Random().shuffle(self.buckets)

    async def put(self, upload: Upload) -> None:
        """A trial writes a key of its own, as in some services two writes of one key can undo
        each other. `upload` is left with the key that has won."""
        data, trials = upload.data, 0

        async def put_durably(key: str, bucket: Bucket) -> str:
            try:
                is_checked = await _upload(bucket, key, data)
            except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError, ConnectionError):
                # An endpoint may hang up on a large body that it refuses. With none, it says why.
                await bucket.put(key + SYNCED, b"")
                raise
            # Garage syncs a commit's last page only with the next commit, so a power cut could
            # undo the newest write of all. Let that be one that nobody needs.
            await bucket.put(key + SYNCED, b"")
            if not await _reads_back(
                bucket, Shard(key, len(data), upload.digest), data, is_checked
            ):
                raise Failure("it could not read back what it acknowledged")
            return key

        def attempt(slow: Progress | None) -> Callable[[Bucket], Awaitable[str]] | None:
            nonlocal trials
            if slow and slow.moved >= len(data) and time.monotonic() - slow.heard_at() < _COMMIT_S:
                return None
            trials += bool(slow)
            return partial(put_durably, tagged(upload.key) if trials else upload.key)

        async with self._uploading:
            if not data:
                await self._anywhere(lambda bucket: bucket.put(upload.key, b""))
            elif len(data) <= _READ_BACK_BYTES:
                await self._anywhere(partial(put_durably, upload.key))
            else:
                upload.key = await self._quickest(attempt, len(data))

    async def get(self, shard: Shard, room: memoryview) -> Blob:
        async def get_verified(bucket: Bucket) -> bytes:
            return await _verified(await bucket.get(shard.key, shard.size), shard.digest)

        data = await self._quickest(lambda _: get_verified, shard.size)
        await asyncio.to_thread(np.copyto, np.asarray(room), np.frombuffer(data, np.uint8))
        return room

    async def read(self, key: str, start: int, stop: int, digest: str = "") -> bytes:
        async def read_at(bucket: Bucket) -> bytes:
            data = await bucket.read(key, start, stop)
            return await _verified(data, digest) if digest else data

        return await self._anywhere(read_at)

    async def names(self, prefix: str) -> tuple[list[str], str]:
        return await self._anywhere(lambda bucket: bucket.names(prefix)), ""

    async def is_empty(self, prefix: str) -> bool:
        return not (await self.names(prefix))[0]

    async def delete(self, keys: Collection[str]) -> None:
        """An unfinished upload goes with its marker."""

        async def delete_at(bucket: Bucket) -> None:
            for marker in (key for key in keys if key.endswith(UPLOAD)):
                await multipart.abort(bucket, marker)
            await bucket.delete(tuple(keys))

        await self._anywhere(delete_at)

    async def _anywhere(self, attempt: Callable[[Bucket], Awaitable[T]]) -> T:
        failures: dict[str, Failure] = {}
        for bucket in tuple(self.buckets):
            with contextlib.suppress(Failure):
                return await _try(bucket, attempt, failures)
            self._try_last(bucket)
        raise _verdict(failures)

    async def _quickest(
        self,
        attempt: Callable[[Progress | None], Callable[[Bucket], Awaitable[T]] | None],
        size: int,
    ) -> T:
        """As `_anywhere`, but an endpoint that crawls gets a rival, if `attempt` gives one."""
        untried, failures = list(self.buckets), dict[str, Failure]()
        busy: set[Bucket] = set()

        async def at(bucket: Bucket, work: Callable[[Bucket], Awaitable[T]], how: Progress) -> T:
            try:
                return await _try(bucket.watched(how), work, failures)
            finally:
                busy.discard(bucket)
                if how.is_outrun or bucket.endpoint in failures:
                    self._try_last(bucket)

        def offer(slow: Progress | None) -> Attempt[T] | None:
            sound = (it for it in self.buckets if it.endpoint not in failures and it not in busy)
            untried[:] = untried or sound
            if not (untried and (work := attempt(slow))):
                return None
            busy.add(bucket := untried.pop(0))
            return partial(at, bucket, work)

        try:
            return await quickest(offer, size)
        except Exhausted:
            raise _verdict(failures) from None

    def _try_last(self, bucket: Bucket) -> None:
        self.buckets.remove(bucket)
        self.buckets.append(bucket)


async def _try(
    bucket: Bucket, attempt: Callable[[Bucket], Awaitable[T]], failures: dict[str, Failure]
) -> T:
    try:
        with contextlib.suppress(WrongClock):
            return await attempt(bucket)
        return await attempt(bucket)
    except Failure as failure:
        failures[bucket.endpoint] = failure
    except aiohttp.ClientConnectorCertificateError:
        failures[bucket.endpoint] = Final(UNTRUSTED)
    except (OSError, aiohttp.ClientError) as error:
        failures[bucket.endpoint] = Failure(str(error) or "it fell silent")
    raise failures[bucket.endpoint]


def _verdict(failures: dict[str, Failure]) -> Failure:
    kinds, why = set(map(type, failures.values())), summary(failures)
    if kinds == {Corrupt}:
        return Corrupt(why)
    return next((it for it in (Full, Missing, Final) if most_are(it, failures)), Failure)(why)


async def _upload(bucket: Bucket, key: str, data: Blob) -> bool:
    """Returns whether the endpoint is known to have checked it against its checksum."""
    if len(data) > multipart.LARGEST_PUT_BYTES:
        return await multipart.put_in_parts(bucket, key, data)
    await bucket.put(key, data)
    return len(data) > _READ_BACK_BYTES and await bucket.refuses_damage(key + SYNCED)


async def _reads_back(bucket: Bucket, shard: Shard, data: Blob, is_checked: bool) -> bool:
    """All of it is read, unless the endpoint has checked what it was sent."""
    if is_checked:
        return await bucket.byte_at(shard.key, shard.size - 1) == data[-1:]
    return await is_intact(shard, await bucket.get(shard.key, shard.size))


async def _verified(data: bytes, digest: str) -> bytes:
    if await digest_of(data) != digest:
        raise Corrupt("its copy is corrupt")
    return data
