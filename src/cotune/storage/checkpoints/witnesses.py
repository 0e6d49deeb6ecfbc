"""Proof from the store nodes' supervisors that a shard lies whole on two disks.

S3 cannot give it. Garage acknowledges a block that a full disk cut short, and a read succeeds if
any one node has a good copy. So each supervisor reads, hashes and syncs its own node's files.
"""

import asyncio
import hashlib
from collections import Counter
from typing import Literal

import msgspec
import yarl

from cotune.core.tickets import Address, StoreAccess
from cotune.storage.checkpoints.bucket import REQUEST_OVERHEAD_BYTES, SILENCE_S
from cotune.storage.checkpoints.failures import Failure, Final, Full
from cotune.transport import Refused, ask
from cotune.transport.metering import Pacer

# Garage stores an object in blocks of this size, each in a file named by its hash.
BLOCK_BYTES = 8_000_000
NAME_BYTES = 32
# A store node answers a GET of this and a block's name from its own disk, without Garage.
BLOCK_FOLDER = ".blocks/"
# And a GET of this and an object's key with the names of its blocks.
LIST_FOLDER = ".blocks-of/"

_COPIES = 2
# A smaller object is kept in Garage's database, whose failed writes are never acknowledged.
_INLINE_BYTES = 3072
# The slowest node may still be writing when the other two have answered.
_PAUSES_S = (0.05, 0.2, 1.0, 0.0)
_SLOW_DISK_RATE = 10e6

Copy = Literal["whole", "damaged", "absent"]


def block_name(block: bytes | memoryview) -> bytes:
    return hashlib.blake2b(block).digest()[:NAME_BYTES]


def block_names(data: bytes) -> list[bytes]:
    starts = range(0, len(data), BLOCK_BYTES) if len(data) >= _INLINE_BYTES else ()
    return [block_name(memoryview(data)[start : start + BLOCK_BYTES]) for start in starts]


class Witnesses:
    def __init__(self, access: StoreAccess, pacer: Pacer | None, dscp: int) -> None:
        self._access, self._pacer, self._dscp = access, pacer, dscp
        urls = map(yarl.URL, access.endpoints)
        self._addresses = {Address(url.host or "", (url.port or 0) + 1) for url in urls}

    async def prove(self, names: list[bytes]) -> None:
        """Return as soon as each of these blocks is whole on two disks."""
        names = sorted(set(names))
        copies: Counter[bytes] = Counter()
        asking = [asyncio.create_task(self._ask(each, names, copies)) for each in self._addresses]
        try:
            for answered in asyncio.as_completed(asking):
                await answered
                if all(copies[name] >= _COPIES for name in names):
                    return
        finally:
            for task in asking:
                task.cancel()
        doubts = [doubt for task in asking if (doubt := task.result())]
        why = "fewer than two disks hold it whole: " + ", ".join(sorted(map(str, doubts)))
        kinds = Counter(map(type, doubts))
        raise next((kind for kind in (Full, Final) if kinds[kind] >= _COPIES), Failure)(why)

    async def _ask(
        self, node: Address, names: list[bytes], copies: Counter[bytes]
    ) -> Failure | None:
        """Counts the node's whole copies, and returns why it lacks the others."""
        damaged = False
        for pause in _PAUSES_S:
            try:
                found = dict(zip(names, await self._call(node, names), strict=True))
            except Refused:
                return Final(f"{node} refuses the job's ticket, or runs an older cotune")
            except OSError as error:
                return Failure(f"{node} does not answer ({str(error) or 'timed out'})")
            copies.update(name for name in names if found[name] == "whole")
            damaged |= "damaged" in found.values()
            if not (names := [name for name in names if found[name] == "absent"]):
                break
            await asyncio.sleep(pause)
        if damaged:
            return Full(f"{node} cut it short, so its disk is full")
        return Failure(f"{node} lacks it") if names else None

    async def _call(self, node: Address, names: list[bytes]) -> list[Copy]:
        message = msgspec.msgpack.encode(names)
        if self._pacer:
            await self._pacer.spend(REQUEST_OVERHEAD_BYTES + len(message))
        identity, key = self._access.identity, self._access.credentials
        assert key
        async with asyncio.timeout(SILENCE_S + len(names) * BLOCK_BYTES / _SLOW_DISK_RATE):
            reply = await ask(node, identity, key, message, self._dscp)
        return msgspec.msgpack.decode(reply, type=list[Copy])
