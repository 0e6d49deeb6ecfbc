"""Sums a chunk across pods. Only its owner in each pod codes it, and holds its codec's state."""

import numpy as np

from cotune.codecs import ladder
from cotune.codecs.chunks import Chunk
from cotune.codecs.interface import Coder, Payload, Usage
from cotune.codecs.kernels import add_up
from cotune.codecs.spec import FP32, CodecSpec
from cotune.collective.core.duties import Duty
from cotune.collective.core.plan import spine_bytes
from cotune.collective.post import Endpoint, Post
from cotune.collective.reducer import is_dense
from cotune.core.gradients import Floats, Values

# A coder begins a sum as it encodes, which then takes memory while the chunk waits for the spine.
_MOST_BEGUN_VALUES = 1 << 23


class Spine:
    """Lasts for as long as its codec does. Its coders take over the state of those `before`."""

    def __init__(self, seat: Endpoint, spec: CodecSpec, before: "Spine | None") -> None:
        self.spec, self._is_plain = spec, spec.is_plain
        plan, pods = seat.plan, len(seat.plan.pods)
        size = 4 * len(seat.buffers.gradient) * seat.pod_shards
        # Over this pod's link, in one round, until one has shown how many there really are.
        self.payload_bytes = spine_bytes(size, spec.expected_bits, pods)
        # Or else the result is rounded to bfloat16, on every worker alike.
        self.is_exact = spec == FP32 or len(plan.ranks) == pods * seat.pod_shards
        self._type = np.dtype(np.float32 if spec == FP32 else np.uint16)
        pod_index = list(plan.pods).index(plan.pod_of[seat.rank])
        owned = [duty.chunk for duty in seat.duties if duty.parent is None and pods > 1]
        replaced = {before.chunks[at]: it for at, it in before.coders.items()} if before else {}
        self._begun = 0
        # Both are by the chunk's start.
        self.chunks: dict[int, Chunk] = {chunk.start: chunk for chunk in owned}
        self.coders: dict[int, Coder] = {
            it.start: ladder.coder(
                spec, it.shapes, pod_index, it.start, replaced.get(it), it.typical
            )
            for it in owned
        }

    async def sum(self, post: Post, duty: Duty, own: Values, terms: list[Payload]) -> list[Payload]:
        """On the chunk's owner: from the terms of its pod's sum, those of the job's.

        It empties `terms`, so that their memory is free while the chunk waits for the spine.
        """
        if len(duty.owners) == 1:
            return terms
        chunk, work, coder = duty.chunk, post.work, self.coders[duty.chunk.start]
        run = work.add if self._is_plain else work.code
        begins = len(duty.owners) == 2 and not self._is_plain
        begun = len(own) * (begins and self._begun + len(own) <= _MOST_BEGUN_VALUES)
        total = _room(post, begun) if begun else None
        self._begun += begun
        try:
            payload = await run(chunk, self._encode, post, duty, own, terms, total)
            terms.clear()
            with work.spine:
                payloads = await self._swap(post, duty, payload)
        finally:
            self._begun -= begun
        if self._are_terms(coder, payloads):
            return payloads
        total = _room(post, len(own)) if total is None else total
        await run(chunk, coder.finish, payloads, total)
        return [total.data]

    def usage(self) -> Usage:
        return Usage.total(() if self._is_plain else [it.usage for it in self.coders.values()])

    async def assist(self, post: Post, duty: Duty) -> None:
        """On the pod's other workers. Gateways relay frames by themselves, so none has to."""

    def _are_terms(self, coder: Coder, payloads: list[Payload]) -> bool:
        """A plain codec sends values with few zeros as they are."""
        return self._is_plain and {memoryview(it).nbytes for it in payloads} == {coder.size}

    def _encode(
        self, post: Post, duty: Duty, own: Values, terms: list[Payload], total: Floats | None
    ) -> Payload:
        is_as_given = self._is_plain and is_dense(own)
        wanted = self._type if is_as_given else np.dtype(np.float32)
        if len(terms) > 1 or own.dtype != wanted:
            is_lent = is_as_given and duty.gateway in post.seat.near and not post.courier
            own = np.frombuffer(post.take(len(own) * wanted.itemsize, is_lent), wanted)
            add_up(terms, own)
        coder = self.coders[duty.chunk.start]
        coder.abandon()
        return own.data if is_as_given else coder.encode(own, post.stamp.step, total)

    async def _swap(self, post: Post, duty: Duty, payload: Payload) -> list[Payload]:
        """The payloads whose sum is the result: the same ones, in the same order, in every pod."""
        rank, chunk = post.seat.rank, duty.number
        others = [owner for owner in duty.owners if owner != rank]
        if len(others) == 1:
            payload = post.send_across(others, chunk, payload)
        elif rank != duty.merger:
            post.send_across([duty.merger], chunk, payload)
            return [await post.receive_across(duty.merger, chunk)]
        payloads = []
        for owner in duty.owners:
            payloads.append(payload if owner == rank else await post.receive_across(owner, chunk))
        if len(others) == 1:
            return payloads
        run = post.work.add if self._is_plain else post.work.code
        merged = await run(duty.chunk, self.coders[duty.chunk.start].merge, payloads)
        return [post.send_across(others, chunk, merged)]


def _room(post: Post, count: int) -> Floats:
    return np.frombuffer(post.take(4 * count, is_lent=False), np.float32)
