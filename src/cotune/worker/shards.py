"""One worker's traffic with the checkpoint store, for one generation."""

import asyncio
from collections.abc import Callable
from functools import cached_property

from cotune.checkpoints import Pacer, Store, StoreError
from cotune.collective.plan import Plan
from cotune.core.entries import Manifest
from cotune.core.errors import CotuneError
from cotune.protocol.round_messages import Uploaded
from cotune.worker.placement import Placement
from cotune.worker.tasks import Tasks
from cotune.worker.trainer import Trainer


def uploaders(plan: Plan, store_pod: int | None) -> list[int]:
    """The ranks that upload: those that need no spine for it, or else those that hold a grant."""
    if store_pod is None:
        return list(range(len(plan.pod_of)))
    if store_pod in plan.pods:
        return list(plan.pods[store_pod].ranks)
    return [rank for pod in plan.pods for rank in plan.gateways(pod)] or [0]


class Shards:
    def __init__(
        self,
        placement: Placement,
        trainer: Trainer,
        plan: Plan,
        pacer: Pacer | None,
        report: Callable[[Uploaded], None],
        tasks: Tasks,
    ) -> None:
        self._placement, self._trainer = placement, trainer
        self._pacer, self._report, self._tasks = pacer, report, tasks
        self._uploading: asyncio.Task[None] | None = None
        access = placement.ticket.store
        ranks = uploaders(plan, access.pod if access else None)
        self._mine = [
            index
            for index in range(trainer.shards)
            if ranks[index * len(ranks) // trainer.shards] == placement.rank
        ]

    @cached_property
    def _store(self) -> Store:
        ticket = self._placement.ticket
        if ticket.store is None:
            raise CotuneError(f"job {ticket.job} has a checkpoint, but its ticket names no store")
        across_spine = ticket.store.pod not in (None, self._placement.pod)
        pacer = self._pacer if across_spine else None
        return Store(ticket.store, pacer, ticket.dscp, self._placement.patience)

    async def restore(self, checkpoint: Manifest | None) -> int:
        """Put the trainer back to exactly this checkpoint; return its digest."""
        if checkpoint is None:
            return await self._trainer.restore(None, 0)
        shards = checkpoint.shards
        return await self._trainer.restore(
            lambda index: self._store.get(shards[index]), len(shards)
        )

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
