"""Takes one process's shards of a snapshot to the store, through any number of generations."""

import asyncio
import logging
from collections.abc import Callable, Collection, Mapping
from math import ceil, inf
from typing import NamedTuple

from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.backoff import pauses
from cotune.core.configuration import Position
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.storage.checkpoints import NeedsGrant, Pacer, Store, StoreError, StoreFull, StoreRefused
from cotune.transport.metering import WrappedPacer
from cotune.transport.pacer import Pacer as GatewayPacer
from cotune.transport.pacer import bulk_quantum
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Uploaded, Uploading
from cotune.worker.placement import Placement
from cotune.worker.recovery.room import LARGE_BYTES
from cotune.worker.recovery.staging import Staging
from cotune.worker.trainer import Blob, ChecksState

_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 1.0, 30.0
_LATEST_PREPARING_S = 150.0

_log = logging.getLogger(__name__)


class Weighted(NamedTuple):
    """Counts each byte `weight` times."""

    pacer: Pacer
    weight: float

    @property
    def quantum(self) -> int:
        # A large grant's own quantum is only the largest write, which says too little of it.
        burst = (
            self.pacer.burst_bytes if isinstance(self.pacer, GatewayPacer) else self.pacer.quantum
        )
        return bulk_quantum(burst / self.weight)

    @property
    def floor(self) -> float:
        return self.pacer.floor / self.weight

    async def spend(self, nbytes: int, /) -> None:
        await self.pacer.spend(ceil(nbytes * self.weight))


class Allowance(WrappedPacer):
    """The pacer of whichever generation runs. Between two, nothing may be sent."""

    def __init__(self) -> None:
        self._is_granted = asyncio.Event()

    def follow(self, pacer: Pacer | None) -> None:
        if pacer:
            self.pacer = pacer
            self._is_granted.set()
        else:
            self._is_granted.clear()

    async def granted(self) -> None:
        await self._is_granted.wait()

    async def spend(self, nbytes: int, /) -> None:
        while nbytes > 0:  # In pieces, as a generation ends at a trickle.
            await self.granted()
            nbytes -= (piece := min(nbytes, max(self.quantum, 1)))
            await self.pacer.spend(piece)


def upload_weight(plan: Plan, near_pods: Collection[int] | None, is_carried: bool = False) -> float:
    """All pods without the store may upload down one link, so they split one grant.

    The store's may have had no worker when an upload began that `is_carried` into this generation.
    """
    has_one_near = len(plan.pods.keys() & set(near_pods or ())) == 1
    return max(1, len(plan.pods) - (has_one_near and not is_carried))


def open_store(placement: Placement, pacer: Pacer | None, uploads: bool = False) -> Store:
    """Where a pod's own store nodes fail it, the others pace a download, and a grant an upload."""
    ticket, is_near = placement.ticket, not placement.is_far_from_store
    if ticket.store is None:
        raise CotuneError(f"job {ticket.job} has a checkpoint, but its ticket names no store")
    pacer = None if is_near and not (uploads and ticket.store.credentials) else pacer
    where = placement.pod, is_near and not pacer
    return Store(ticket.store, pacer, ticket.dscp, placement.patience, *where)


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
        # When it last got a shard, or the store took one.
        self.advanced_at = -inf
        self._stores: dict[str, Store] = {}
        self.staging, self._has_slices = Staging(), bool(context.slices)
        self._has_grant = self._is_urgent = self._is_preparing = False

    @property
    def uploading(self) -> Uploading | None:
        if not (self._snapshot and self._unfinished):
            return None
        return Uploading(self._snapshot, tuple(sorted(self._unfinished)), self._pod_shards)

    @property
    def is_last(self) -> bool:
        """No step follows the next snapshot."""
        return self._is_urgent or self._retries_until > -inf

    def enter(
        self, plan: Plan, pacer: Pacer | None, goes_on_with: Position | None, is_urgent: bool
    ) -> None:
        """It `is_urgent` if the generation only saves, as for a signal."""
        self._has_grant, self._is_urgent = bool(pacer), is_urgent
        if self._snapshot != goes_on_with:
            self.cancel()
        self._retries_until = -inf
        weight = upload_weight(plan, self._placement.near_pods, bool(self._unfinished))
        self._allowance.follow(pacer and Weighted(pacer, weight))

    def expect(self, size: int) -> None:
        """Its part of a snapshot will be about so large."""
        if size >= LARGE_BYTES and not self._is_preparing:
            self._is_preparing, after_s = True, self._placement.checkpoint_every / 4
            self._tasks.start(self.staging.prepare(size, min(after_s, _LATEST_PREPARING_S)))

    def leave(self) -> None:
        self._allowance.follow(None)

    def insist(self) -> None:
        """No snapshot follows the next, so that one waits for room in a full store."""
        self._retries_until = self._clock() + self._placement.patience

    def cancel(self) -> None:
        self._snapshot, self._unfinished, self.reports = None, set(), []
        self._stores = {}
        while self._uploads:
            self._uploads.pop().cancel()

    def begin(self, pod_shards: int) -> None:
        """A new snapshot, to which streaming pods add so many shards."""
        self.cancel()
        self._pod_shards = pod_shards

    def add(
        self,
        snapshot: Position,
        shards: Mapping[int, Blob],
        own_step: int | None,
        preseeds: Mapping[int, int] = {},
    ) -> None:
        """`preseeds` has, for some of them, the pod that brings its own copy."""
        self._snapshot, self.advanced_at = snapshot, self._clock()
        self._unfinished |= shards.keys()
        self._uploads.append(self._tasks.start(self._upload(snapshot, shards, own_step, preseeds)))

    def preseed(self, snapshot: Position, data: Blob) -> None:
        """Nobody waits for it. If it fails, the other pod's copy crosses the spine."""
        preseeding = self._store("preseeds").preseed(*snapshot, data, self._is_urgent)
        self._uploads.append(self._tasks.start(preseeding))

    def _store(self, use: str = "shards") -> Store:
        """Each sends only a few at once, and neither use may wait for the other."""
        if use not in self._stores:
            is_paced = self._has_grant or self._placement.is_far_from_store
            self._stores[use] = open_store(
                self._placement, self._allowance if is_paced else None, True
            )
        return self._stores[use]

    def report(self, uploaded: Uploaded) -> None:
        self._unfinished.discard(uploaded.index)
        self.reports.append(uploaded)
        self._send(uploaded)

    async def _put(self, snapshot: Position, data: Blob, preseed: int | None) -> tuple[Shard, bool]:
        """Also says whether it is crossing."""
        waits = pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S, self._randomness)
        while True:
            try:
                crossing = set[Shard]() if self._is_urgent else None
                shard = await self._store().put(*snapshot, data, self._is_urgent, preseed, crossing)
                return shard, bool(crossing)
            except StoreError as error:
                if isinstance(error, StoreFull):
                    self._send(Uploaded(*snapshot, 0, None, needs_room=True))
                # No gateway could make another worker's slice.
                is_for_gateways = isinstance(error, NeedsGrant) and not self._has_slices
                if is_for_gateways or self._clock() >= self._retries_until:
                    raise
                _log.warning("the last step is not saved yet: %s", error)
                if isinstance(error, StoreRefused):
                    self._send(Uploaded(*snapshot, 0, None, is_refused=True, is_retried=True))
            await asyncio.sleep(next(waits))

    async def _upload(
        self,
        snapshot: Position,
        shards: Mapping[int, Blob],
        own_step: int | None,
        preseeds: Mapping[int, int],
    ) -> None:
        async def upload(index: int, data: Blob) -> None:
            layout = self._checks.layout_of(data) if self._checks else ""
            shard, is_crossing = await self._put(snapshot, data, preseeds.get(index))
            self.advanced_at = self._clock()
            if own_step is not None:
                self.own_parts = shard, bytes(data)
            uploaded = Uploaded(*snapshot, index, shard, "", layout, own_step, self._pod_shards)
            self.report(replace(uploaded, is_crossing=is_crossing))

        if failed := self._failed:  # Other ranks may have added to it since it failed.
            self._failed = None
            await self._store().discard(failed)
        uploads = [asyncio.create_task(upload(*each)) for each in shards.items()]
        try:
            try:
                await asyncio.gather(*uploads)
            finally:
                for each in uploads:
                    each.cancel()
        except StoreError as error:
            index, self._failed = min(self._unfinished & shards.keys(), default=0), snapshot
            await self._store().discard(snapshot)
            self._unfinished -= shards.keys()
            failure = Uploaded(*snapshot, index, None, str(error))
            needs_grant, is_refused = isinstance(error, NeedsGrant), isinstance(error, StoreRefused)
            self.report(replace(failure, needs_grant=needs_grant, is_refused=is_refused))
