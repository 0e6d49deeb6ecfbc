"""One worker's traffic with the checkpoint store, for one generation."""

import asyncio
from collections.abc import Callable
from functools import cached_property

from cotune.checkpoints import Pacer, Store, StoreError
from cotune.collective.plan import Plan
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.protocol.round_messages import Uploaded
from cotune.worker.context import Context


def uploaders(plan: Plan, store_pod: int | None) -> list[int]:
    """The ranks that upload: those that need no spine for it, or else those that hold a grant."""
    if store_pod is None:
        return list(range(len(plan.pod_of)))
    if store_pod in plan.pods:
        return list(plan.pods[store_pod].ranks)
    return [rank for pod in plan.pods for rank in plan.gateways(pod)]


class Shards:
    def __init__(
        self, context: Context, plan: Plan, pacer: Pacer | None, report: Callable[[Uploaded], None]
    ) -> None:
        self._placement, self._trainer = context.placement, context.trainer
        self._tasks, self._pacer, self._report = context.tasks, pacer, report
        self._uploading: asyncio.Task[None] | None = None
        access, count = self._placement.ticket.store, self._trainer.shards
        ranks, rank = uploaders(plan, access.pod if access else None), self._placement.rank
        self._mine = [index for index in range(count) if ranks[index * len(ranks) // count] == rank]

    @cached_property
    def _store(self) -> Store:
        ticket = self._placement.ticket
        if ticket.store is None:
            raise CotuneError(f"job {ticket.job} has a checkpoint, but its ticket names no store")
        across_spine = ticket.store.pod not in (None, self._placement.pod)
        pacer = self._pacer if across_spine else None
        return Store(ticket.store, pacer, ticket.dscp, self._placement.patience)

    async def download(self, shard: Shard) -> bytes:
        return await self._store.get(shard)

    async def snapshot(self, generation: int, step: int) -> None:
        """Take this rank's shards now, and upload them behind the steps that follow."""
        self.cancel()  # The lead follows one snapshot at a time.
        shards = {index: await self._trainer.snapshot(index) for index in self._mine}
        if shards:
            self._uploading = self._tasks.start(self._upload(generation, step, shards))

    def cancel(self) -> None:
        if self._uploading:
            self._uploading.cancel()

    async def _upload(self, generation: int, step: int, shards: dict[int, bytes]) -> None:
        for index in self._mine:
            try:
                shard = await self._store.put(generation, step, shards.pop(index))
            except StoreError as error:
                self._report(Uploaded(generation, step, index, None, str(error)))
                return
            self._report(Uploaded(generation, step, index, shard))
