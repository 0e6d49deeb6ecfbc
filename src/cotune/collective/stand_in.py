"""A replay worker's attempt: a short vector is really summed, and a large one is acted out."""

import asyncio
import time
from math import ceil

from cotune.codecs.interface import Coder
from cotune.collective.attempt import Attempt, Seat
from cotune.collective.core.costs import RoundCost
from cotune.collective.core.duties import Duty
from cotune.collective.core.inbox import Kind, Label
from cotune.core.configuration import Stamp
from cotune.core.gradients import Floats

FILLER_FRAME_BYTES = 1 << 20
_FILLER = memoryview(bytes(FILLER_FRAME_BYTES))


class StandInAttempt(Attempt):
    """The check vector is one chunk, whose owner in each pod is the pod's head.

    Once the head has its pod's sum, all the pod's workers are ready. It then waits out the work
    inside the pod, while its gateways swap as many bytes as the gradient would have taken.
    """

    def __init__(self, seat: Seat, stamp: Stamp, coders: dict[int, Coder], cost: RoundCost) -> None:
        super().__init__(seat, stamp, coders)
        self._cost = cost
        self._gateways = seat.plan.gateways(seat.plan.pod_of[seat.rank])

    async def _exchange(self, duty: Duty) -> None:
        if self._seat.rank in self._gateways[1:]:
            await asyncio.gather(super()._exchange(duty), self._cross_for(duty.owner))
        else:
            await super()._exchange(duty)

    async def _sum_pods(self, duty: Duty, pod_sum: Floats, out: Floats) -> None:
        rank, cost = self._seat.rank, self._cost
        earliest_end = time.monotonic() + cost.least_s
        await asyncio.sleep(cost.before_s)
        for gateway in self._gateways[1:]:
            self._send(Label(Kind.SIGNAL, rank, gateway), b"")
        # The check vector goes first, or its second hop would wait behind all of the filler.
        await super()._sum_pods(duty, pod_sum, out)
        await self._cross()
        for gateway in self._gateways[1:]:
            await self._receive(Label(Kind.SIGNAL, gateway, rank))
        await asyncio.sleep(max(cost.after_s, earliest_end - time.monotonic()))
        self._codec_s = cost.codec_s

    async def _cross_for(self, head: int) -> None:
        await self._receive(Label(Kind.SIGNAL, head, self._seat.rank))
        await self._cross()
        self._send(Label(Kind.SIGNAL, self._seat.rank, head), b"")

    async def _cross(self) -> None:
        rank = self._seat.rank
        counterparts = self._seat.plan.counterparts(rank)
        if not counterparts:
            return
        size = ceil(self._cost.spine_bytes / len(self._gateways) / len(counterparts))
        offsets = range(0, size, FILLER_FRAME_BYTES)
        for index, offset in enumerate(offsets):
            for peer in counterparts:
                label = Label(Kind.FILLER, rank, peer, index)
                self._broadcast(label, _FILLER[: size - offset], [peer])
        for index in range(len(offsets)):
            for peer in counterparts:
                await self._receive(Label(Kind.FILLER, peer, rank, index))
