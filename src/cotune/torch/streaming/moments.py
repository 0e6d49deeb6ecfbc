"""What streaming pods tell each other so that their optimizers keep the moments of one.

Nothing that is heard changes an optimizer at once. It waits here, alike in all pods, and is part of
the next update. So it is taken back with that update, and any pod can lend it to any other.
"""

import math
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np
from torch import Tensor

from cotune.codecs.streaming import Piece, outliers
from cotune.codecs.streaming.noise import TensorNoise
from cotune.torch.update.matching import (
    OUTLIER,
    SMALL_COUNT,
    SMALL_COUNTS_OUTLIER,
    Matching,
    Tensors,
)

# Outliers take at most this share of a step's bits.
_MOST_SHARE = 1 / 2
# So that a small model can send some.
_LEAST_BYTES = 128
# In so many first steps, a second moment may say little or nothing of a value's usual size.
_YOUNG_STEPS = 4


class _Heard(msgspec.Struct, array_like=True):
    pod: int
    share: float
    is_late: bool
    part: bytes


class Moments:
    def __init__(self, parameters: Sequence[Tensor], pod: int) -> None:
        self._pod, self._tensors = pod, Tensors(parameters)
        self._noise = TensorNoise(self._tensors.sizes)
        self._take([])
        # How far an outlier is common to the pods, from 0 to 1, once some have been heard.
        self._in_common: float | None = None

    def matching(
        self, shares: Mapping[int, float], likeness: float, kept_of_spike: float, count: float
    ) -> Matching:
        """For an update, with those `shares` of the batch, and that `likeness` of the gradients.

        If the pod's whole gradient is a spike, it has heard what share of that the mean keeps.
        """
        share = shares[self._pod]
        kept = share + (1 - share) * (likeness if self._in_common is None else self._in_common)
        outlier = OUTLIER if count >= SMALL_COUNT else SMALL_COUNTS_OUTLIER
        return Matching(
            self._tensors,
            outlier**2 / min(filter(None, shares.values())) if share < 1 else math.inf,
            self._noise.kept(share, likeness),
            min(max(kept * kept, kept_of_spike), 1.0),
            self._outliers,
            any(it.is_late for it in self._heard),
            self._noise.picks(),
            self._noise.steps < _YOUNG_STEPS,
        )

    def part(self, made: Matching, bits: float, shard: int, shards: int) -> tuple[bytes, float]:
        """A shard's outliers, and how many of the step's `bits` for each weight those take."""
        values = self._tensors.values / shards
        room = max(int(_MOST_SHARE * bits * values / 8), _LEAST_BYTES)
        part = outliers.pack(made.found, float(np.float32(made.booked)), room, shard, shards)
        return part, min(8 * len(part) / values, _MOST_SHARE * bits) if part else 0.0

    def observe(self, samples: Mapping[int, bytes], shares: Mapping[int, float]) -> None:
        self._noise.observe(samples, shares)

    def hear(self, parts: Iterable[tuple[Piece, memoryview]], shares: Mapping[int, float]) -> None:
        """Those that have landed with a step. Its update has used the last."""
        self._take(
            [_Heard(it.pod, shares[it.pod], it.late, bytes(part)) for it, part in parts if part]
        )

    def state(self) -> bytes:
        return msgspec.msgpack.encode((self._noise.state(), self._in_common, self._heard))

    def load(self, state: bytes) -> None:
        kinds = tuple[bytes, float | None, list[_Heard]]
        noise, self._in_common, heard = msgspec.msgpack.decode(state, type=kinds)
        self._noise.load(noise)
        self._take(heard)

    def _take(self, heard: list[_Heard]) -> None:
        parts = ((it.part, it.share, it.pod == self._pod) for it in heard)
        self._heard, self._outliers = heard, outliers.Heard(parts)
        if heard:
            self._in_common = self._outliers.in_common
