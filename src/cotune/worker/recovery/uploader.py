"""Takes one process's shards of a snapshot to the store, through any number of generations."""

import asyncio
import logging
from collections.abc import Callable
from functools import cached_property
from math import ceil, inf
from typing import NamedTuple

from cotune.collective.core.plan import Plan
from cotune.core.backoff import pauses
from cotune.core.configuration import Position
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.storage.checkpoints import Pacer, Store, StoreError, StoreFull, StoreRefused
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Uploaded, Uploading
from cotune.worker.placement import Placement
from cotune.worker.trainer import ChecksState

_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 1.0, 30.0

_log = logging.getLogger(__name__)


class Weighted(NamedTuple):
    """Counts each byte `weight` times."""

    pacer: Pacer
    weight: float

    @property
    def quantum(self) -> int:
        return int(self.pacer.quantum / self.weight)

    @property
    def floor(self) -> float:
        return self.pacer.floor / self.weight

    async def spend(self, nbytes: int, /) -> None:
        await self.pacer.spend(ceil(nbytes * self.weight))


class Allowance:
    """The pacer of whichever generation runs. Between two, nothing may be sent."""

    def __init__(self) -> None:
        self._is_granted = asyncio.Event()

    def follow(self, pacer: Pacer | None) -> None:
        if pacer:
            self._pacer = pacer
            self._is_granted.set()
        else:
            self._is_granted.clear()

    async def granted(self) -> None:
        await self._is_granted.wait()

    @property
    def quantum(self) -> int:
        return self._pacer.quantum

    @property
    def floor(self) -> float:
        return self._pacer.floor

    async def spend(self, nbytes: int, /) -> None:
        while nbytes > 0:  # In pieces, as a generation ends at a trickle.
            await self.granted()
            nbytes -= (piece := min(nbytes, max(self.quantum, 1)))
            await self._pacer.spend(piece)


def upload_weight(plan: Plan, store_pod: int | None, is_carried: bool = False) -> float:
    """All pods but the store's may upload down its link, so they split one grant.

    That may have had no worker when an upload began that `is_carried` into this generation.
    """
    return max(1, len(plan.pods) - (store_pod in plan.pods and not is_carried))


def open_store(placement: Placement, pacer: Pacer | None) -> Store:
    ticket = placement.ticket
    if ticket.store is None:
        raise CotuneError(f"job {ticket.job} has a checkpoint, but its ticket names no store")
    pacer = pacer if placement.is_far_from_store else None
    return Store(ticket.store, pacer, ticket.dscp, placement.patience)


class Uploader:
    """It follows one snapshot at a time, as the lead does. `send` tells the lead."""

    def __init__(self, context: Context, send: Callable[[Uploaded], None]) -> None:
        self._placement, self._tasks, self._send = context.placement, context.tasks, send
        self._checks = context.trainer if isinstance(context.trainer, ChecksState) else None
        self._randomness, self._clock = context.randomness, asyncio.get_running_loop().time
        self._allowance, self._retries_until = Allowance(), -inf
        self._snapshot: Position | None = None
        self._failed: Position | None = None
        self._unfinished: set[int] = set()
        self._pod_shards = 0
        self._uploads: list[asyncio.Task[None]] = []
        # To be repeated on each new connection to the lead.
        self.reports: list[Uploaded] = []
        # On the lead: the last shard that it has stored.
        self.own_parts: tuple[Shard, bytes] | None = None

    @cached_property
    def _store(self) -> Store:
        return open_store(self._placement, self._allowance)

    @property
    def uploading(self) -> Uploading | None:
        if not (self._snapshot and self._unfinished):
            return None
        return Uploading(self._snapshot, tuple(sorted(self._unfinished)), self._pod_shards)

    def enter(self, plan: Plan, pacer: Pacer | None, goes_on_with: Position | None) -> None:
        if self._snapshot != goes_on_with:
            self.cancel()
        self._retries_until = -inf
        weight = upload_weight(plan, self._placement.store_pod, bool(self._unfinished))
        self._allowance.follow(pacer and Weighted(pacer, weight))

    def leave(self) -> None:
        self._allowance.follow(None)

    def insist(self) -> None:
        """No snapshot follows the next, so that one waits for room in a full store."""
        self._retries_until = self._clock() + self._placement.patience

    def cancel(self) -> None:
        self._snapshot, self._unfinished, self.reports = None, set(), []
        while self._uploads:
            self._uploads.pop().cancel()

    def begin(self, pod_shards: int) -> None:
        """A new snapshot, to which streaming pods add so many shards."""
        self.cancel()
        self._pod_shards = pod_shards

    def add(self, snapshot: Position, shards: dict[int, bytes], own_step: int | None) -> None:
        self._snapshot = snapshot
        self._unfinished |= shards.keys()
        self._uploads.append(self._tasks.start(self._upload(snapshot, shards, own_step)))

    def report(self, uploaded: Uploaded) -> None:
        self._unfinished.discard(uploaded.index)
        self.reports.append(uploaded)
        self._send(uploaded)

    async def _put(self, snapshot: Position, data: bytes) -> Shard:
        waits = pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S, self._randomness)
        while True:
            try:
                return await self._store.put(*snapshot, data)
            except StoreError as error:
                if isinstance(error, StoreFull):
                    self._send(Uploaded(*snapshot, 0, None, needs_room=True))
                if isinstance(error, StoreRefused) or self._clock() >= self._retries_until:
                    raise
                _log.warning("the last step is not saved yet: %s", error)
            await asyncio.sleep(next(waits))

    async def _upload(
        self, snapshot: Position, shards: dict[int, bytes], own_step: int | None
    ) -> None:
        if failed := self._failed:  # Other ranks may have added to it since it failed.
            self._failed = None
            await self._store.discard(failed)
        for index in list(shards):
            layout = self._checks.layout_of(shards[index]) if self._checks else ""
            try:
                shard = await self._put(snapshot, data := shards.pop(index))
            except StoreRefused as error:
                step = snapshot[1]
                raise StoreRefused(f"step {step} is not saved, nor can any be: {error}") from None
            except StoreError as error:
                self._failed = snapshot
                await self._store.discard(snapshot)
                self._unfinished -= shards.keys()
                return self.report(Uploaded(*snapshot, index, None, str(error)))
            if own_step is not None:
                self.own_parts = shard, data
            self.report(Uploaded(*snapshot, index, shard, "", layout, own_step, self._pod_shards))
