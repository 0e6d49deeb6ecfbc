"""The norm of the pods' mean gradient, by which each of them clips.

Each pod sums up its gradient in a *summary*. All hear those with the ballots, after their updates.
So a pod foretells the norm from its own, for as long as that has been about right. If not, or if
its own is the first or unusually large, it sends its summary ahead and waits for the others'.
"""

import math
import struct
from collections.abc import Mapping
from itertools import combinations
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from cotune.torch.update.tally import Tally

# The norm's standard error is then about 5%, and the same in all pods.
_BUCKETS = 128
_SIZES = struct.Struct("<2f")
SUMMARY_BYTES = _SIZES.size + _BUCKETS
# The gains of the running means of the norms, and of the misweighed share.
_GAIN, _MISWEIGHED_GAIN = 1 / 8, 1 / 32
# Pods wait while their own clips would weigh over this share of the gradient otherwise than one.
# They start at twice that.
_MISWEIGHED = 0.1
# A spike has so many times the usual norm.
_SPIKE = 2.0
_LARGEST = 3e38


class Summary(NamedTuple):
    """Of a pod's sum, before that is divided by any count."""

    items: float
    norm: float
    sketch: NDArray[np.int64]

    @classmethod
    def unpack(cls, packed: bytes) -> "Summary":
        sketch = np.frombuffer(packed, np.int8, offset=_SIZES.size).astype(np.int64)
        items, norm = _SIZES.unpack_from(packed)
        return cls(items, norm, sketch)


def summarise(tally: Tally, is_finite: bool) -> bytes:
    """A gradient that is not finite counts as zero, as its pod leaves the step to the others."""
    whole, count = tally.norm_sketch.astype(float), tally.count if tally.count < math.inf else 0.0
    if is_finite and (norm := math.sqrt((whole * whole).sum())) < _LARGEST:
        sketch = whole.reshape(-1, _BUCKETS).sum(axis=0)
        if most := np.abs(sketch).max():
            return _SIZES.pack(count, norm) + bytes((sketch * (127 / most)).round().astype(np.int8))
    return _SIZES.pack(count, 0) + bytes(_BUCKETS)


class Mean(NamedTuple):
    """Of the pods' gradients. Their likeness is the mean cosine between two, or else 0."""

    norm: float = 0.0
    likeness: float = 0.0

    @classmethod
    def of(cls, summaries: Mapping[int, Summary]) -> "Mean":
        """The sketches give only the angles."""
        live = [it for it in summaries.values() if it.norm]
        if not (live and (count := math.fsum(it.items for it in summaries.values())) > 0):
            return cls()
        sketches = np.array([it.sketch for it in live])
        products, pairs = (sketches @ sketches.T).tolist(), [*combinations(range(len(live)), 2)]
        cosines = [products[a][b] / math.sqrt(products[a][a] * products[b][b]) for a, b in pairs]
        terms = [
            2 * live[a].norm * live[b].norm * it for (a, b), it in zip(pairs, cosines, strict=True)
        ]
        norm = math.sqrt(max(math.fsum(terms + [it.norm * it.norm for it in live]), 0)) / count
        return cls(norm, min(max(math.fsum(cosines) / (len(pairs) or 1), 0.0), 1.0))


class Norms(Struct):
    """Equal to the bit on all workers that observe the same."""

    # Running means of the norm of the pods' mean, and by pod of that of its own mean.
    usual: float = 0.0
    own: dict[int, float] = field(default_factory=dict)
    misweighed: float = 2 * _MISWEIGHED
    likeness: float = 0.0

    def foretell(self, pod: int, own_norm: float) -> float:
        return own_norm * self.usual / self.own[pod] if self.own.get(pod) else own_norm

    def is_spike(self, pod: int, summary: Summary) -> bool:
        return 0 < _SPIKE * self.own.get(pod, 0) * summary.items < summary.norm

    @property
    def are_uneven(self) -> bool:
        return self.misweighed > _MISWEIGHED

    def observe(self, summaries: Mapping[int, Summary], mean: Mean, limit: float) -> None:
        """`limit` is the clip's, or 0 if only the script knows it."""
        live = {pod: it for pod, it in summaries.items() if it.norm and it.items > 0}
        if not (norm := mean.norm) or not live:
            return
        own = {pod: it.norm / it.items for pod, it in live.items()}
        if math.isfinite(limit):
            factors = {
                pod: max(norm, limit) / max(self.foretell(pod, own[pod]), limit) for pod in live
            }
            wrong = math.fsum(it.norm * min(abs(factors[pod] - 1), 1) for pod, it in live.items())
            share = wrong / math.fsum(it.norm for it in live.values())
            self.misweighed += _MISWEIGHED_GAIN * (share - self.misweighed)
        gain = _GAIN if own.keys() <= self.own.keys() else 1.0
        self.usual += gain * (norm - self.usual)
        self.likeness += gain * (mean.likeness - self.likeness)
        for pod, now in own.items():
            self.own[pod] = self.own.get(pod, 0.0) + gain * (now - self.own.get(pod, 0.0))
