"""One worker's coders for one chunk, at each stage of a round. journal/inside-a-pod.md says why."""

from collections.abc import Sequence
from typing import cast

import numpy as np

from cotune.codecs import ladder
from cotune.codecs.chunks import Chunk
from cotune.codecs.interface import Coder, Payload
from cotune.codecs.kernels import add_pairs
from cotune.codecs.summing import SummingCoder
from cotune.core.configuration import FULL_BITS
from cotune.core.gradients import Floats


class Stages:
    """Partial sums climb a pod's tree, its owner codes their sum, and all decode the same payloads.

    In a `plain` pod, and at 32 bits, only the owner decodes, and what moves inside is exact.
    As with a `Coder`, state changes only in `commit`. Make one call at a time.
    """

    def __init__(
        self,
        bits: float,
        chunk: Chunk,
        pod_index: int,
        rank: int,
        before: "Stages | None" = None,
        plain: bool = False,
    ) -> None:
        shapes, replaced = chunk.shapes, before.across if before else None
        self.is_plain = plain or bits >= FULL_BITS
        partial_bits = FULL_BITS if plain else ladder.partial_bits(bits)
        self._up = SummingCoder(partial_bits, shapes, rank, ~chunk.start)
        # Only the owner encodes with it, and so only the owner's has a residual.
        self.across: Coder = ladder.coder(bits, shapes, pod_index, chunk.start, replaced)
        self._down = ladder.coder(FULL_BITS, shapes, pod_index) if self.is_plain else self.across
        self._coders = self._up, self.across, self._down

    def begin(self) -> None:
        for coder in self._coders:
            coder.abandon()

    def add(self, own: Floats, partials: Sequence[Payload], out: Floats) -> Floats:
        """Returns the sum, which is in `out` unless there was nothing to add."""
        return self._up.add(own, partials, out)

    def partial(self, values: Floats, step: int) -> Payload:
        """The coder's own `encode` would forget the patterns of the partials just added."""
        return self._up.own.encode(values, step).data

    def summed(self, payloads: Sequence[Payload], out: Floats, step: int) -> Payload:
        """What the owner hands down a plain pod."""
        self.across.finish(payloads, out)
        return self.result(out, step)

    def result(self, total: Floats, step: int) -> Payload:
        return self._down.encode(total, step)

    def finish(self, payloads: Sequence[Payload], out: Floats) -> None:
        if not is_in_place(payloads, out):
            self._down.finish(payloads, out)

    def commit(self) -> None:
        for coder in dict.fromkeys(self._coders):
            coder.commit()


class PairedStages(Stages):
    """Inside one pod, at 32 bits, where each float is really two values in bfloat16."""

    def add(self, own: Floats, partials: Sequence[Payload], out: Floats) -> Floats:
        add_pairs([own.data, *(self._with_zeros(each, out) for each in partials)], out)
        return out

    # As a float, a pair may be subnormal, and a script may have those read as zero.
    def partial(self, values: Floats, step: int) -> Payload:
        return super().partial(cast(Floats, values.view(np.int32)), step)

    def result(self, total: Floats, step: int) -> Payload:
        return super().result(cast(Floats, total.view(np.int32)), step)

    def _with_zeros(self, partial: Payload, like: Floats) -> Payload:
        if len(partial) == like.nbytes:
            return partial
        self._up.finish([partial], whole := np.empty_like(like))
        return whole.data


def is_in_place(payloads: Sequence[Payload], out: Floats) -> bool:
    return bool(np.may_share_memory(memoryview(payloads[0]), out))
