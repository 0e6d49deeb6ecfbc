"""One worker's coders for one chunk, at each stage of a round. journal/inside-a-pod.md says why."""

from collections.abc import Callable, Sequence

import numpy as np

from cotune.codecs import ladder, pairs
from cotune.codecs.chunks import Chunk
from cotune.codecs.interface import Coder, Payload
from cotune.codecs.kernels import add_pairs, squeeze
from cotune.codecs.sparse import GLANCE_STRIDE
from cotune.codecs.spec import FP32, CodecSpec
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
        spec: CodecSpec,
        chunk: Chunk,
        pod_index: int,
        rank: int,
        before: "Stages | None" = None,
        plain: bool = False,
    ) -> None:
        shapes, replaced = chunk.shapes, before.across if before else None
        bits = spec.expected_bits
        self.is_plain = plain or bits >= FULL_BITS
        partial_bits = FULL_BITS if plain else ladder.partial_bits(bits)
        self._up = SummingCoder(partial_bits, shapes, rank, ~chunk.start)
        # Only the owner encodes with it, and so only the owner's has a residual.
        self.across: Coder = ladder.coder(
            spec, shapes, pod_index, chunk.start, replaced, chunk.typical
        )
        self._down = ladder.coder(FP32, shapes, pod_index) if self.is_plain else self.across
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
    """Inside one pod, where each float is a pair. Unless `exact`, a value moves as one byte."""

    def __init__(self, chunk: Chunk, exact: bool, take: Callable[[int], memoryview]) -> None:
        super().__init__(FP32, chunk, 0, 0)
        self._exact, self._take = exact, take

    def add(self, own: Floats, partials: Sequence[Payload], out: Floats) -> Floats:
        add_pairs([own.data, *partials], out)
        return out

    def partial(self, values: Floats, step: int) -> Payload:
        if self._exact and values.view(np.int32)[::GLANCE_STRIDE].all():
            return values.data
        payload = np.frombuffer(self._take(pairs.room(len(values))), np.uint8)
        size = squeeze(values, payload, self._exact)
        return payload[:size].data if size < values.nbytes else values.data

    def result(self, total: Floats, step: int) -> Payload:
        return self.partial(total, step)

    def finish(self, payloads: Sequence[Payload], out: Floats) -> None:
        if not is_in_place(payloads, out):
            add_pairs(list(payloads), out)


def is_in_place(payloads: Sequence[Payload], out: Floats) -> bool:
    return bool(np.may_share_memory(memoryview(payloads[0]), out))
