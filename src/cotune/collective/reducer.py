"""What moves inside a pod: partial sums up each chunk's tree, and the result down it.

Nothing is coded there. A machine's workers read each other's gradients in place, and one copy for
each machine crosses the pod: exact at 32 bits, and else in bfloat16.
"""

import numpy as np

from cotune.codecs import sums
from cotune.codecs.interface import Payload
from cotune.codecs.kernels import add_up, pack
from cotune.collective.core.duties import Duty
from cotune.collective.post import Post
from cotune.core.gradients import Values
from cotune.core.labels import Kind, Label

# A prime, so that a glance at every so many values meets all columns.
_GLANCE_STRIDE = 1021
# A result this large leaves the cache before the update reads it.
_LEAST_COLD_BYTES = 1 << 26


def is_dense(values: Values) -> bool:
    glance = values[::_GLANCE_STRIDE]
    return 8 * int(np.count_nonzero(glance)) > 7 * len(glance)


class PodReducer:
    """One worker's part in one attempt. For each duty, call `reduce_scatter` and `all_gather`.

    If it `is_mirrored`, the sum's bits must not depend on which workers do the adding.
    """

    def __init__(self, post: Post, is_exact: bool, is_mirrored: bool = False) -> None:
        self._is_mirrored = is_mirrored
        self._post, buffers = post, post.seat.buffers
        self.gradient, self.result = buffers.gradient, buffers.result
        self.gathers = getattr(buffers, "gathers", True)
        self._coarse = getattr(buffers, "coarse", False)
        self._type = np.dtype(np.float32 if is_exact else np.uint16)
        self._is_cold = self.result.nbytes >= _LEAST_COLD_BYTES
        # Of the chunks that this worker owns.
        self.is_finite = True

    async def reduce_scatter(self, duty: Duty) -> list[Payload]:
        """On the chunk's owner, returns the terms of the pod's sum, for one job to add and code."""
        post, chunk, rank = self._post, duty.chunk, self._post.seat.rank
        own = self.gradient[chunk.start : chunk.stop]
        terms: list[Payload] = [own.data]
        for child in duty.children:
            terms.append(await post.receive(Label(Kind.PARTIAL, child, rank, duty.number)))
        if self._is_mirrored and duty.children:
            terms = await self._in_order(duty, terms)
        if duty.parent is None:
            return terms
        payload, is_near = terms[0], duty.parent in post.seat.near
        if duty.children or not is_near:
            payload = await post.work.add(chunk, self._partial, terms, own)
        post.send(Label(Kind.PARTIAL, rank, duty.parent, duty.number), payload)
        return []

    async def all_gather(self, duty: Duty, terms: list[Payload]) -> None:
        """The owner gives the terms of the job's sum."""
        post, chunk, near = self._post, duty.chunk, self._post.seat.near
        out = self.result[chunk.start : chunk.stop]
        takers = duty.children if self.gathers else [it for it in duty.children if it not in near]
        label = Label(Kind.RESULT, duty.owner, 0, duty.number)
        if duty.parent is None:
            payload = await post.work.add(chunk, self._total, terms, out, set(takers))
            post.broadcast(label, payload, takers)
        elif self.gathers or duty.parent not in near:
            payload = await post.receive(label)
            post.broadcast(label, payload, takers)
            if not np.may_share_memory(payload, out):
                terms = [payload]
                await post.work.add(chunk, add_up, terms, out, self._is_cold)

    async def _in_order(self, duty: Duty, terms: list[Payload]) -> list[Payload]:
        """One for each group, unless all are of this one."""
        seat, chunk = self._post.seat, duty.chunk
        order = seat.plan.pod(seat.rank).order
        by_turn = dict(zip((order[it] for it in (seat.rank, *duty.children)), terms, strict=True))
        groups: dict[int, list[Payload]] = {}
        for (group, _), term in sorted(by_turn.items()):
            groups.setdefault(group, []).append(term)
        if len(groups) > 1 and len(near := groups[order[seat.rank][0]]) > 1:
            total = self._room(chunk.stop - chunk.start, is_lent=False)
            await self._post.work.add(chunk, add_up, near, total)
            near[:] = [total.data]
        return [term for group in groups.values() for term in group]

    def _partial(self, terms: list[Payload], own: Values) -> Payload:
        if len(terms) > 1 or own.itemsize > self._type.itemsize:
            own = self._room(len(own), is_lent=False)
            add_up(terms, own)
        return self._packed(own)

    def _total(self, terms: list[Payload], out: Values, takers: set[int]) -> Payload:
        """Writes to `out` just what the takers will make of the payload."""
        near = self._post.seat.near
        is_lent = not takers.isdisjoint(near)
        total = out if out.dtype == self._type and not is_lent else self._room(len(out), is_lent)
        if not add_up(terms, total, self._is_cold and total is out and not takers):
            self.is_finite = False
        payload = total.data if takers <= near else self._packed(total)
        if total is not out or (self._coarse and takers):
            add_up([payload], out, self._is_cold)
        return payload

    def _packed(self, values: Values) -> memoryview:
        if not self._coarse and is_dense(values):
            return values.data
        payload = self._post.seat.memory.take(sums.room(values))
        size = pack(values, payload, self._coarse)
        return payload[:size] if 2 * len(values) != size < values.nbytes else values.data

    def _room(self, count: int, is_lent: bool) -> Values:
        return np.frombuffer(self._post.take(count * self._type.itemsize, is_lent), self._type)
