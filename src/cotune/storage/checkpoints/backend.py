"""What `Store` needs of the cluster's own store, or of an S3 service."""

import asyncio
import contextlib
import secrets
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Protocol

import xxhash

from cotune.core.entries import Shard
from cotune.transport.metering import Pacer
from cotune.transport.pacer import LARGEST_BATCH, LARGEST_WRITE

Blob = bytes | memoryview


def new_stamp() -> str:
    return secrets.token_hex(8)


@dataclass
class Upload:
    """One object, through all tries. An S3 service needs only the first three fields."""

    key: str
    data: Blob
    digest: str
    # A signal's grace is running out.
    is_urgent: bool = False
    # A pod whose workers give their own store nodes the same bytes.
    preseed_pod: int | None = None
    stamp: str = field(default_factory=new_stamp)
    # Two machines of one pod will do, if the spine is slow; and whether they have had to.
    may_be_left_crossing: bool = False
    is_crossing: bool = False


class Backend(Protocol):
    """Each method tries every endpoint once at most, and raises a `Failure` that sums them up."""

    async def put(self, upload: Upload) -> None: ...

    async def get(self, shard: Shard, room: memoryview) -> Blob:
        """The very bytes that were put, in `room`, which has the shard's size."""

    async def read(self, key: str, start: int, stop: int, digest: str = "") -> bytes:
        """With a `digest`, the range must cover the object, and is checked."""

    async def names(self, prefix: str) -> tuple[list[str], str]:
        """Also says why some may be missing, if any may."""

    async def is_empty(self, prefix: str) -> bool:
        """Even of objects that were never acknowledged."""

    async def delete(self, keys: Collection[str]) -> None: ...


class SmallGrant:
    """Each transfer fills its buffers in a burst, and on a small grant only one at a time may."""

    def __init__(self, pacer: Pacer | None) -> None:
        self._pacer, self._lock = pacer, asyncio.Lock()

    @property
    def outruns_disks(self) -> bool:
        """It is 4 GB/s or more."""
        return bool(self._pacer and self._pacer.quantum >= LARGEST_BATCH)

    def turn(self) -> contextlib.AbstractAsyncContextManager[None]:
        is_small = self._pacer and self._pacer.quantum < LARGEST_WRITE
        return self._lock if is_small else contextlib.nullcontext()


async def digest_of(data: Blob) -> str:
    return await asyncio.to_thread(xxhash.xxh3_128_hexdigest, data)


async def is_intact(shard: Shard, data: Blob) -> bool:
    return len(data) == shard.size and await digest_of(data) == shard.digest
