"""One job's checkpoints. An object's name holds its hash, so it is never rewritten differently."""

import asyncio
import logging
import math
import random
import re
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

import aiohttp
import xxhash
from obstore.exceptions import BaseError

from cotune.checkpoints.bucket import Bucket, Corrupt, Failure, Full, Pacer, StoreError
from cotune.core.entries import Manifest, Shard
from cotune.core.tickets import StoreAccess

# How long to keep trying while every endpoint fails; enough for a store node to return and heal.
PATIENCE_S = 120.0

_FIRST_PAUSE_S = 0.1
_LONGEST_PAUSE_S = 2.0
_WARN_EVERY_S = 30.0
_FOLDER = "checkpoints-v1"
_NAME = re.compile(rf"{_FOLDER}/(\d+)/(\d+)/[^/]+$")
_SYNCED = ".synced"

T = TypeVar("T")

_log = logging.getLogger(__name__)


class Store:
    """Tries every endpoint, again and again, and raises `StoreError` only when patience runs out.

    Give it the job's `pacer` if the store is across the spine.
    """

    def __init__(
        self,
        access: StoreAccess,
        pacer: Pacer | None = None,
        dscp: int = 0,
        patience: float = PATIENCE_S,
    ) -> None:
        self._folder = access.prefix + _FOLDER
        self._patience = patience
        self._buckets = [Bucket(access, endpoint, pacer, dscp) for endpoint in access.endpoints]
        # Spreads a job's ranks over the endpoints. The global generator is the user's.
        random.Random().shuffle(self._buckets)

    async def put(self, generation: int, step: int, data: bytes) -> Shard:
        """Return once the store has acknowledged it, and can read it back."""
        digest = await _digest(data)
        shard = Shard(f"{self._folder}/{generation}/{step}/{digest}", len(data), digest)

        async def put_durably(bucket: Bucket) -> None:
            await bucket.put(shard.key, data)
            # Garage's database syncs a commit's last page only with the next commit, so a power cut
            # could undo the newest write of all. Let that be one that nobody needs.
            await bucket.put(shard.key + _SYNCED, b"")
            await bucket.confirm(shard.key, data)

        await self._anywhere(f"save {shard.key}", put_durably)
        return shard

    async def get(self, shard: Shard) -> bytes:
        """The very bytes that were put. A missing or corrupt copy is passed over for another."""

        async def get_verified(bucket: Bucket) -> bytes:
            data = await bucket.get(shard.key)
            if not await is_intact(shard, data):
                raise Corrupt("its copy is corrupt")
            return data

        return await self._anywhere(f"read {shard.key}", get_verified)

    async def collect(self, keep: Iterable[Manifest]) -> None:
        """Delete what is older than all of `keep`, or everything if it is empty.

        Anything newer may be an upload that is about to be acknowledged.
        """
        keys = await self._anywhere("list checkpoints", lambda bucket: bucket.list(self._folder))
        horizon = min(((kept.generation, kept.step) for kept in keep), default=(math.inf, 0))
        names = filter(None, map(_NAME.search, keys))
        old = tuple(name.string for name in names if (int(name[1]), int(name[2])) < horizon)
        if old:
            await self._anywhere("delete old checkpoints", lambda bucket: bucket.delete(old))

    async def copy_from(self, source: "Store", manifest: Manifest, generation: int) -> Manifest:
        """Copy another job's checkpoint into this job's bucket, one shard at a time."""
        shards = [
            await self.put(generation, manifest.step, await source.get(shard))
            for shard in manifest.shards
        ]
        return Manifest(generation, manifest.step, tuple(shards))

    async def _anywhere(self, action: str, attempt: Callable[[Bucket], Awaitable[T]]) -> T:
        clock = asyncio.get_running_loop().time
        pause, deadline, warn_at = _FIRST_PAUSE_S, None, clock() + _WARN_EVERY_S
        while True:
            failures: dict[str, Failure] = {}
            for bucket in tuple(self._buckets):
                try:
                    return await attempt(bucket)
                except Failure as failure:
                    failures[bucket.endpoint] = failure
                except (OSError, aiohttp.ClientError, BaseError) as error:
                    failures[bucket.endpoint] = Failure(_describe(error))
                self._buckets.remove(bucket)
                self._buckets.append(bucket)
            deadline = deadline or clock() + self._patience
            answers = "; ".join(f"{where}: {why}" for where, why in sorted(failures.items()))
            if clock() >= deadline or _waiting_is_no_cure(failures.values()):
                raise StoreError(f"cannot {action}: {answers}")
            if clock() >= warn_at:
                warn_at = clock() + _WARN_EVERY_S
                _log.warning("still trying to %s: %s", action, answers)
            await asyncio.sleep(pause)
            pause = min(2 * pause, _LONGEST_PAUSE_S)


async def is_intact(shard: Shard, data: bytes) -> bool:
    return len(data) == shard.size and await _digest(data) == shard.digest


def _describe(error: Exception) -> str:
    """Without any URL's query, since a signed URL is a credential."""
    return re.sub(r"\?\S+", "", str(error)).partition("\n")[0] or "it fell silent"


def _waiting_is_no_cure(failures: Iterable[Failure]) -> bool:
    kinds = set(map(type, failures))
    return Full in kinds or kinds == {Corrupt}


async def _digest(data: bytes) -> str:
    return await asyncio.to_thread(xxhash.xxh3_128_hexdigest, data)
