"""One job's objects in the user's own S3 service, which any of its endpoints serves."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import TypeVar

import aiohttp

from cotune.core.entries import Shard
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints import multipart
from cotune.storage.checkpoints.backend import Blob, Upload, digest_of, is_intact
from cotune.storage.checkpoints.bucket import Bucket
from cotune.storage.checkpoints.contents import SYNCED, UPLOAD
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
from cotune.storage.checkpoints.hedging import Attempt, Exhausted, Progress, Timed, quickest
from cotune.transport.metering import Pacer

# To read so little back costs no more than to ask whether the endpoint checks uploads.
_READ_BACK_BYTES = 16 << 10

T = TypeVar("T")


class S3:
    def __init__(self, access: StoreAccess, pacer: Pacer | None, dscp: int) -> None:
        self._pacer, self._uploading = pacer, asyncio.Lock()
        self.buckets = [Bucket(access, endpoint, pacer, dscp) for endpoint in access.endpoints]
        # Spreads a job's ranks over the endpoints. The global generator is the user's.
        random.Random().shuffle(self.buckets)

    async def put(self, upload: Upload) -> None:
        """It is not hedged, as in some services two writes of one key can undo each other."""
        shard, data = Shard(upload.key, len(upload.data), upload.digest), upload.data

        async def put_durably(bucket: Bucket) -> None:
            try:
                is_checked = await _upload(bucket, shard.key, data)
            except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError, ConnectionError):
                # An endpoint may hang up on a large body that it refuses. With none, it says why.
                await bucket.put(shard.key + SYNCED, b"")
                raise
            # Garage syncs a commit's last page only with the next commit, so a power cut could
            # undo the newest write of all. Let that be one that nobody needs.
            await bucket.put(shard.key + SYNCED, b"")
            if data and not await _reads_back(bucket, shard, data, is_checked):
                raise Failure("it could not read back what it acknowledged")

        async with self._uploading:
            await self._anywhere(put_durably if data else lambda bucket: bucket.put(shard.key, b""))

    async def get(self, shard: Shard, room: memoryview) -> Blob:
        untried, failures = list(self.buckets), dict[str, Failure]()

        async def get_at(bucket: Bucket, progress: Progress) -> bytes:
            async def get_verified(paced: Bucket) -> bytes:
                data = await paced.get(shard.key, shard.size, progress)
                return await _verified(data, shard.digest)

            try:
                paced = bucket.paced_by(self._pacer and Timed(self._pacer, progress))
                return await _try(paced, get_verified, failures)
            finally:
                if progress.is_outrun or bucket.endpoint in failures:
                    self._try_last(bucket)

        def offer(_: Progress | None) -> Attempt[bytes] | None:
            untried[:] = untried or [it for it in self.buckets if it.endpoint not in failures]
            return partial(get_at, untried.pop(0)) if untried else None

        try:
            return await quickest(offer, shard.size)
        except Exhausted:
            raise _verdict(failures) from None

    async def read(self, key: str, start: int, stop: int, digest: str = "") -> bytes:
        async def read_at(bucket: Bucket) -> bytes:
            data = await bucket.read(key, start, stop)
            return await _verified(data, digest) if digest else data

        return await self._anywhere(read_at)

    async def names(self, prefix: str) -> tuple[list[str], str]:
        return await self._anywhere(lambda bucket: bucket.names(prefix)), ""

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
    if kinds == {Corrupt} or Full in kinds:
        return (Full if Full in kinds else Corrupt)(why)
    return next((kind for kind in (Missing, Final) if most_are(kind, failures)), Failure)(why)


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
