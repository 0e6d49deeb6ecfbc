"""The product's coders between pods that are all in one process."""

from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from typing import Any

import numpy as np

from cotune.codecs import ladder
from cotune.codecs.chunks import Chunk, split
from cotune.codecs.interface import Coder, Usage
from cotune.codecs.spec import CodecSpec
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats, Shapes


class EmulatedSpine:
    """Sums the pods' gradients as the exchange would. `map` may be a pool of threads'."""

    def __init__(
        self, shapes: Shapes, pods: int = 2, map: Callable[..., Iterable[Any]] = map
    ) -> None:
        self._chunks, self._pods, self._map = split(shapes), pods, map
        # As in `CodecSpec`.
        self.whitened, self.noise_share = False, 1.0
        self._spec: CodecSpec | None = None
        # By chunk, then by pod.
        self._coders: list[list[Coder]] = [[] for _ in self._chunks]
        self._sent_bytes = self._sent_values = 0

    def add(
        self,
        pod_sums: Sequence[Floats],
        setting: Setting,
        step: int,
        out: Floats,
        finite: bool = True,
    ) -> None:
        """Unless the pods' parts and their sum are `finite`, the residuals stay as they were."""
        if (spec := ladder.spec_of(setting, self.whitened, self.noise_share)) != self._spec:
            self._change_codec(spec)

        def add_chunk(chunk: Chunk, coders: list[Coder]) -> tuple[int, bool]:
            span = slice(chunk.start, chunk.stop)
            payloads = [coder.encode(pod_sums[pod][span], step) for pod, coder in enumerate(coders)]
            crossing = payloads
            if self._pods > 2:
                payloads = [coders[0].merge(payloads)]
                crossing = crossing[1:] + payloads * (self._pods - 1)
            for coder in coders:
                coder.finish(payloads, out[span])
            return sum(memoryview(it).nbytes for it in crossing), bool(np.isfinite(out[span]).all())

        sizes, are_finite = zip(*self._map(add_chunk, self._chunks, self._coders), strict=True)
        self._sent_bytes += sum(sizes)
        self._sent_values += 2 * (self._pods - 1) * len(out)
        if finite and all(are_finite):
            for coder in chain.from_iterable(self._coders):
                coder.commit()

    @property
    def usage(self) -> Usage:
        """Of the last sum."""
        return Usage.total(coder.usage for coder in chain.from_iterable(self._coders))

    def take_sent_bits(self) -> float | None:
        """The mean for each value of the payloads that have crossed since the last call."""
        size, values = self._sent_bytes, self._sent_values
        self._sent_bytes = self._sent_values = 0
        return 8 * size / values if values else None

    def scale_residuals(self, share: float) -> None:
        if share < 1:
            for coder in chain.from_iterable(self._coders):
                coder.scale_residuals(share)

    def restart(self) -> None:
        """Drops the coders' state, as a new generation does."""
        self._spec, self._coders = None, [[] for _ in self._chunks]

    def _change_codec(self, spec: CodecSpec) -> None:
        self._spec = spec
        for chunk, coders in zip(self._chunks, self._coders, strict=True):
            before: Sequence[Coder | None] = coders or [None] * self._pods
            coders[:] = [
                ladder.coder(spec, chunk.shapes, pod, chunk.start, old, chunk.typical)
                for pod, old in enumerate(before)
            ]
