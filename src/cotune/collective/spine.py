"""Turns each pod's sum of a chunk into the payloads that every worker decodes."""

from collections.abc import Callable, Sequence

from cotune.codecs.floating import FLOAT_BITS
from cotune.codecs.interface import Coder, Payload
from cotune.codecs.spec import CodecSpec
from cotune.codecs.stages import PairedStages, Stages
from cotune.collective.core.duties import Duty
from cotune.collective.core.plan import spine_bytes
from cotune.collective.interface import Paired
from cotune.collective.post import Endpoint, Post
from cotune.core.configuration import FULL_BITS
from cotune.core.gradients import Floats


class Spine:
    """Lasts for as long as the rung does, and holds its codecs' state."""

    def __init__(
        self, seat: Endpoint, bits: float, before: "Spine | None", plain: bool = False
    ) -> None:
        self.bits = bits
        plan, rank = seat.plan, seat.rank
        # Over this pod's link, in one round.
        self.payload_bytes = spine_bytes(seat.buffers.gradient.nbytes, bits, len(plan.pods))
        if len(plan.pod_of) == 1:
            bits = FULL_BITS
        self.is_exact, self.is_floating = bits >= FULL_BITS, bits >= FLOAT_BITS
        # Inside a pod, partial sums and the result move in fp32.
        self.is_plain = self.is_exact or (plain and len(plan.pods) > 1)
        # How many payloads make a chunk's result.
        self.payloads = 2 if len(plan.pods) == 2 and not self.is_plain else 1
        pod_index = list(plan.pods).index(plan.pod_of[rank])
        replaced = before.stages if before else {}
        self.stages: dict[int, Stages] = {
            number: PairedStages(chunk, seat.buffers.exact, seat.memory.take)
            if isinstance(seat.buffers, Paired)
            else Stages(
                CodecSpec.of_rung(bits), chunk, pod_index, rank, replaced.get(number), self.is_plain
            )
            for chunk, number, *_ in seat.duties
        }
        # Of the chunks that this worker owns. They hold its residuals.
        self.coders: dict[int, Coder] = {
            duty.number: self.stages[duty.number].across
            for duty in seat.duties
            if duty.owner == rank
        }

    async def sum(
        self, post: Post, duty: Duty, add_up: Callable[[], Floats], out: Floats
    ) -> Sequence[Payload]:
        """On the chunk's owner in each pod, whose sum `add_up` makes. It may write to `out`."""
        stages, step, code = self.stages[duty.number], post.stamp.step, post.work.code
        if len(post.seat.plan.pods) == 1:
            return [await code(duty.chunk, lambda: stages.result(add_up(), step))]
        payload = await code(duty.chunk, lambda: stages.across.encode(add_up(), step))
        with post.work.waiting("spine"):
            payloads = await self._swap(post, duty, payload)
        if self.is_plain and not duty.children:
            await code(duty.chunk, stages.across.finish, payloads, out)
            return [out.data]
        if self.is_plain:
            return [await code(duty.chunk, stages.summed, payloads, out, step)]
        return payloads

    async def assist(self, post: Post, duty: Duty) -> None:
        """On the pod's other workers. Gateways relay frames by themselves, so none has to."""

    async def _swap(self, post: Post, duty: Duty, payload: Payload) -> Sequence[Payload]:
        """The payloads whose sum is the result: the same ones, in the same order, in every pod."""
        rank, chunk = post.seat.rank, duty.number
        owners = post.seat.plan.owners(chunk)

        async def gather(own: Payload) -> list[Payload]:
            return [own if it == rank else await post.receive_across(it, chunk) for it in owners]

        others = [owner for owner in owners if owner != rank]
        if len(others) == 1:
            return await gather(post.send_across(others, chunk, payload))
        merger = post.seat.plan.merger(chunk)
        if rank != merger:
            post.send_across([merger], chunk, payload)
            return [await post.receive_across(merger, chunk)]
        merged = await post.work.code(duty.chunk, self.coders[chunk].merge, await gather(payload))
        return [post.send_across(others, chunk, merged)]
