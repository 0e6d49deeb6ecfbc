"""Reads a job's shard from this node's own disk, when a damaged row keeps Garage from it."""

import asyncio
from typing import Any

from cotune.cluster.blocks import Blocks
from cotune.cluster.buckets import named_bucket
from cotune.cluster.garage import Garage
from cotune.cluster.healing import uses_of
from cotune.core.tickets import StoreAccess


class Salvage:
    """Its methods raise `GarageError`. They take turns, as any job may call them, at some cost."""

    def __init__(self, garage: Garage, blocks: Blocks) -> None:
        self._garage, self._blocks = garage, blocks
        self._turn = asyncio.Lock()

    async def block(self, access: StoreAccess, name: str) -> bytes | None:
        """Only one that this job has itself uploaded. A job can put any name in a list."""
        async with self._turn:
            block = await asyncio.to_thread(self._blocks.read, name)
            is_own = block and await self._is_in(await named_bucket(self._garage, access), name)
            return block if is_own else None

    async def names(self, access: StoreAccess, key: str) -> bytes | None:
        """Of an object's blocks, by Garage's second row. The reader checks what they add up to."""
        async with self._turn:
            if (bucket := await named_bucket(self._garage, access)) is None:
                return None
            found = await self._garage.call("InspectObject", bucketId=bucket, key=key)
            whole = (v for v in found["versions"] if not (v["uploading"] or v["aborted"]))
            blocks: list[Any] = next((version["blocks"] for version in whole), [])
            names = [await self._mended(bucket, block["hash"]) for block in blocks]
            return bytes.fromhex("".join(names))

    async def _mended(self, bucket: str, name: str) -> str:
        """A damaged name is still far closer to its own file's than to any other."""
        if self._blocks.holds(name):
            return name
        nearest = await asyncio.to_thread(self._blocks.nearest, name)
        return nearest if nearest and await self._is_in(bucket, nearest) else name

    async def _is_in(self, bucket: str | None, block: str) -> bool:
        links = (use["backlink"] or {} for use in await uses_of(self._garage, block))
        return any(link["object"]["bucketId"] == bucket for link in links if "object" in link)
