"""Takes the lead's buffers to all workers before a step's first forward pass, as DDP does."""

from typing import Protocol, runtime_checkable

from cotune.core.labels import Kind, Label
from cotune.worker.abilities import follows
from cotune.worker.context import Context
from cotune.worker.rounds import Rounds


@runtime_checkable
class BroadcastsBuffers(Protocol):
    @property
    def broadcasts_buffers(self) -> bool:
        """Whether the next step needs that. It is the same on every worker."""

    async def offer_buffers(self) -> bytes:
        """On the lead: what has been written to them since its last vote."""

    async def adopt_buffers(self, offer: bytes) -> None: ...


async def broadcast_buffers(context: Context, rounds: Rounds) -> None:
    trainer, stamp, plan = context.trainer, rounds.stamp, rounds.plan
    if not (follows(trainer, BroadcastsBuffers) and trainer.broadcasts_buffers):
        return
    if context.placement.rank == plan.lead:
        rounds.parcels.post(stamp, [(Kind.BUFFERS, 0, await trainer.offer_buffers())])
    parcel = await rounds.parcels.wait_for(stamp, Label(Kind.BUFFERS, plan.pod_of[plan.lead], 0))
    await trainer.adopt_buffers(bytes(parcel.payload))
