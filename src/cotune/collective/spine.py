"""Sums each chunk across pods, once each pod has summed it within itself."""

import asyncio
import time
from collections.abc import Callable, Sequence
from typing import TypeVar, TypeVarTuple

from cotune.codecs import ladder
from cotune.codecs.interface import Coder, Payload
from cotune.collective.core.duties import Duty
from cotune.collective.core.plan import spine_bytes
from cotune.collective.post import Post, Seat
from cotune.core.gradients import Floats
from cotune.core.labels import Kind, Label

Arguments = TypeVarTuple("Arguments")
Returned = TypeVar("Returned")


class Spine:
    """Lasts for as long as the rung does, and holds its codecs' state."""

    def __init__(self, seat: Seat, bits: float, before: "Spine | None") -> None:
        self.bits = bits
        plan = seat.plan
        # Over this pod's link, in one round.
        self.payload_bytes = spine_bytes(seat.buffers.gradient.nbytes, bits, len(plan.pods))
        # Time spent coding, in all.
        self.coding_s = 0.0
        self._turn = asyncio.Lock()
        pod_index = list(plan.pods).index(plan.pod_of[seat.rank])
        replaced = before.coders if before else {}
        self.coders: dict[int, Coder] = {
            number: ladder.coder(
                bits, chunk.shapes, pod_index, chunk.start, replacing=replaced.get(number)
            )
            for chunk, number, owner, _, _ in seat.duties
            if owner == seat.rank and len(plan.pods) > 1
        }

    async def sum(self, post: Post, duty: Duty, pod_sum: Floats, out: Floats) -> None:
        """On the chunk's owner in each pod: write the sum over all pods into `out`."""
        if not (coder := self.coders.get(duty.number)):
            out[:] = pod_sum  # Free where the sum was made in place.
            return
        payload = await self._code(coder.encode, pod_sum, post.stamp.step)
        await self._code(coder.finish, await self._swap(post, duty.number, payload), out)

    async def assist(self, post: Post, duty: Duty) -> None:
        """On the pod's other workers. Gateways relay frames by themselves, so none has to."""

    async def _swap(self, post: Post, chunk: int, payload: Payload) -> Sequence[Payload]:
        """The payloads whose sum is the result: the same ones, in the same order, in every pod."""
        rank, owners = post.seat.rank, post.seat.plan.owners(chunk)

        def label(origin: int, target: int) -> Label:
            return Label(Kind.ENCODED, origin, target, chunk)

        async def gather() -> list[Payload]:
            return [
                payload if owner == rank else await post.receive(label(owner, rank))
                for owner in owners
            ]

        others = [owner for owner in owners if owner != rank]
        if len(others) == 1:
            post.send(label(rank, others[0]), payload)
            return await gather()
        merger = post.seat.plan.merger(chunk)
        if rank != merger:
            post.send(label(rank, merger), payload)
            return [await post.receive(label(merger, rank))]
        merged = await self._code(self.coders[chunk].merge, await gather())
        for other in others:
            post.send(label(rank, other), merged)
        return [merged]

    async def _code(
        self, call: Callable[[*Arguments], Returned], *arguments: *Arguments
    ) -> Returned:
        """One codec call for each turn of the loop, so that sockets are served in between."""
        async with self._turn:
            await asyncio.sleep(0)
            began = time.perf_counter()
            returned = call(*arguments)
            self.coding_s += time.perf_counter() - began
            return returned
