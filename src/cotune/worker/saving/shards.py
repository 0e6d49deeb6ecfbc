"""One worker's traffic with the checkpoint store, for one generation."""

import asyncio
import logging
from collections.abc import Callable
from functools import cached_property
from math import ceil, inf
from typing import NamedTuple

from cotune.collective.core.plan import Plan
from cotune.core.backoff import pauses
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.storage.checkpoints import Pacer, Store, StoreError, StoreRefused
from cotune.worker.context import Context
from cotune.worker.core.handover import uploaders
from cotune.worker.core.round_messages import OwnPart, Start, Uploaded
from cotune.worker.trainer import ChecksState, HasOwnPart, Unsavable

_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 1.0, 30.0
# The whole job, or a signal's save, waits while own parts are read from the store.
_OWN_PARTS_S = 5.0

_log = logging.getLogger(__name__)


class Weighted(NamedTuple):
    """Counts each byte `weight` times."""

    pacer: Pacer
    weight: float

    @property
    def quantum(self) -> int:
        return int(self.pacer.quantum / self.weight)

    async def spend(self, nbytes: int, /) -> None:
        await self.pacer.spend(ceil(nbytes * self.weight))


def download_weight(plan: Plan, rank: int, store_pod: int | None) -> float:
    """One rank of each other pod downloads, all up the store's link, so they split one grant."""
    return (plan.share(rank) or 1.0) * sum(pod != store_pod for pod in plan.pods)


def upload_weight(plan: Plan, store_pod: int | None) -> float:
    """With no worker beside the store, all pods upload down its link, so they split one grant."""
    return 1.0 if store_pod in plan.pods else len(plan.pods)


class Shards:
    def __init__(
        self,
        context: Context,
        plan: Plan,
        start: Start,
        pacer: Pacer | None,
        report: Callable[[Uploaded], None],
    ) -> None:
        self._crew, self._checkpoint = plan.ranks, start.checkpoint
        self._saved_parts: bytes | None = None
        self._absent = {r: part for r, part in start.keepsakes.items() if r not in plan.ranks}
        self._placement, self._trainer = context.placement, context.trainer
        self._tasks, self._pacer, self._report = context.tasks, pacer, report
        self._uploading: list[asyncio.Task[None]] = []
        # On the lead: the ranks' own parts, by the generation and step of their snapshot.
        self._gathered: dict[tuple[int, int], dict[int, bytes]] = {}
        access, rank = self._placement.ticket.store, self._placement.rank
        self._plan, self._store_pod = plan, access.pod if access else None
        self._weight = download_weight(plan, rank, self._store_pod)
        self._failed: tuple[int, int] | None = None
        self._randomness, self._clock = context.randomness, asyncio.get_running_loop().time
        self._retries_until = -inf
        self._checks = self._trainer if isinstance(self._trainer, ChecksState) else None
        # The rank that is to make shard 0, if one has been chosen.
        self._first: int | None = None

    @cached_property
    def _store(self) -> Store:
        weight = upload_weight(self._plan, self._store_pod)
        return self._open(self._pacer and Weighted(self._pacer, weight))

    @cached_property
    def _source(self) -> Store:
        return self._open(self._pacer and Weighted(self._pacer, self._weight))

    def _open(self, pacer: Pacer | None) -> Store:
        ticket = self._placement.ticket
        if ticket.store is None:
            raise CotuneError(f"job {ticket.job} has a checkpoint, but its ticket names no store")
        pacer = pacer if self._placement.is_far_from_store else None
        return Store(ticket.store, pacer, ticket.dscp, self._placement.patience)

    async def download(self, shard: Shard) -> bytes:
        return await self._source.get(shard)

    async def saved_parts(self) -> bytes | None:
        """The last shard of the checkpoint that this generation began with, if it can be had."""
        if self._checkpoint and self._saved_parts is None:
            try:
                async with asyncio.timeout(_OWN_PARTS_S):
                    self._saved_parts = await self.download(self._checkpoint.shards[-1])
            except (TimeoutError, StoreError) as error:
                why = str(error) or f"the store took over {_OWN_PARTS_S:g} s"
                _log.error("going on without the ranks' own parts of the checkpoint: %s", why)
        return self._saved_parts

    def candidacy(self) -> bytes | None:
        """An offer to make shard 0, which has the script's objects, in a generation that saves."""
        rank, is_interrupted = self._placement.rank, self._checks and self._checks.is_interrupted
        is_able = rank in uploaders(self._plan, self._store_pod) and not is_interrupted
        return str(rank).encode() if is_able else None

    def choose(self, candidacy: bytes) -> None:
        self._first = int(candidacy) if candidacy else None

    def _mine(self, apart: bool) -> list[int]:
        count = self._trainer.shards - isinstance(self._trainer, HasOwnPart)
        ranks = uploaders(self._plan, self._store_pod, apart, self._first)
        rank = self._placement.rank
        return [index for index in range(count) if ranks[index * len(ranks) // count] == rank]

    async def snapshot(self, generation: int, step: int, apart: bool = False) -> None:
        """Take this rank's shards now, and upload them behind the steps that follow."""
        self.cancel()  # The lead follows one snapshot at a time.
        if not (mine := self._mine(apart)):
            return
        try:
            if self._checks:
                await self._checks.vouch()
        except Unsavable as error:
            return self._report(Uploaded(generation, step, mine[0], None, str(error)))
        shards = {index: await self._trainer.snapshot(index) for index in mine}
        self._uploading.append(self._tasks.start(self._upload(generation, step, shards)))

    def gather(self, part: OwnPart) -> None:
        """On the lead, which can always upload: it is in the store's pod, or holds a grant."""
        assert isinstance(self._trainer, HasOwnPart)
        newest = max([(part.generation, part.step), *self._gathered])
        if (part.generation, part.step) < newest:
            return
        parts = self._gathered.get(newest, {})
        self._gathered = {newest: parts}
        is_news, parts[part.rank] = part.rank not in parts, part.content
        if is_news and len(parts) == len(self._crew):
            last, own_step = self._trainer.bundle_all(parts | self._absent), self._trainer.own_step
            self._uploading.append(self._tasks.start(self._upload_own(*newest, last, own_step)))

    async def _upload_own(self, generation: int, step: int, last: bytes, own_step: int) -> None:
        """A rank that is away keeps the part that it had in the checkpoint before."""
        trainer, away = self._trainer, set(range(self._placement.workers)) - set(self._crew)
        assert isinstance(trainer, HasOwnPart)
        if away and trainer.wants_saved_part(False) and (earlier := await self.saved_parts()):
            last = trainer.carry_on(last, earlier, away)
        await self._upload(generation, step, {trainer.shards - 1: last}, own_step)

    def insist(self) -> None:
        """No snapshot follows the next, so that one waits for room in a full store."""
        self._retries_until = self._clock() + self._placement.patience

    def cancel(self) -> None:
        while self._uploading:
            self._uploading.pop().cancel()

    async def _put(self, generation: int, step: int, data: bytes) -> Shard:
        waits = pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S, self._randomness)
        while True:
            try:
                return await self._store.put(generation, step, data)
            except StoreError as error:
                if isinstance(error, StoreRefused) or self._clock() >= self._retries_until:
                    raise
                _log.warning("the last step is not saved yet: %s", error)
            await asyncio.sleep(next(waits))

    async def _upload(
        self, generation: int, step: int, shards: dict[int, bytes], own_step: int | None = None
    ) -> None:
        if failed := self._failed:  # Other ranks may have added to it since it failed.
            self._failed = None
            await self._store.discard(failed)
        for index in list(shards):
            layout = self._checks.layout_of(shards[index]) if self._checks else ""
            try:
                shard = await self._put(generation, step, shards.pop(index))
            except StoreRefused as error:
                raise StoreRefused(f"step {step} is not saved, nor can any be: {error}") from None
            except StoreError as error:
                self._failed = failed = (generation, step)
                await self._store.discard(failed)
                self._report(Uploaded(generation, step, index, None, str(error)))
                return
            self._report(Uploaded(generation, step, index, shard, "", layout, own_step))
