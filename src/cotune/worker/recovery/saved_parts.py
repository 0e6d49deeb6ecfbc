"""A checkpoint's last shard, which has the ranks' own parts. The lead keeps it for all."""

import asyncio
import logging
from functools import cached_property

from cotune.core.entries import Shard
from cotune.storage.checkpoints import NoCopy, Store, StoreError
from cotune.worker.context import Context
from cotune.worker.recovery.uploader import Allowance, Uploader, open_store

# A longer wait for the store is logged.
SLOW_READ_S = 5.0

_log = logging.getLogger(__name__)


class SavedParts:
    """A read goes on through any number of generations, within the `allowance` of each."""

    def __init__(self, context: Context, uploader: Uploader) -> None:
        self._placement, self._tasks, self._uploader = context.placement, context.tasks, uploader
        self.allowance = Allowance()
        self._newest: tuple[Shard, asyncio.Task[bytes | StoreError]] | None = None

    @cached_property
    def _store(self) -> Store:
        return open_store(self._placement, self.allowance)

    def fetch(self, shard: Shard) -> asyncio.Task[bytes | StoreError]:
        """It is then kept until another is asked for."""
        if not (self._newest and self._newest[0] == shard):
            self._newest = shard, self._tasks.start(self._read(shard))
        return self._newest[1]

    async def get(self, shard: Shard) -> bytes:
        """Empty if it is gone. A slow or absent store is waited for, or a rank's part is lost."""
        reading = self.fetch(shard)
        await asyncio.wait([reading], timeout=SLOW_READ_S)
        if not reading.done():
            _log.warning("waiting for the store, to read the ranks' own parts of the checkpoint")
        if isinstance(parts := await asyncio.shield(reading), StoreError):
            raise parts
        return parts

    async def _read(self, shard: Shard) -> bytes | StoreError:
        if (made := self._uploader.own_parts) and made[0] == shard:
            return made[1]
        if self._placement.is_far_from_store:
            await self.allowance.granted()
        try:
            return await self._store.get(shard)
        except NoCopy as error:
            _log.error("going on without the ranks' own parts of the checkpoint: %s", error)
            return b""
        except StoreError as error:
            self._newest = None
            return error
