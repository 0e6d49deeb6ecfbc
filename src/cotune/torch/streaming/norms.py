"""The norm of the pods' mean gradient, by which each of them clips.

Each pod sums up its gradient in a *summary*. All hear those with the ballots, after their updates.
So a pod foretells the norm from its own, for as long as that has been about right. If not, or if
its own is the first or unusually large, it sends its summary ahead and waits for the others'.
"""

import math
import struct
from collections.abc import Mapping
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


@np.errstate(all="ignore")
def summarise(tally: Tally, is_finite: bool) -> bytes:
    """A gradient that is not finite counts as zero, as its pod leaves the step to the others."""
    whole = tally.norm_sketch.astype(float)
    sketch, norm = whole.reshape(-1, _BUCKETS).sum(axis=0), math.sqrt(np.square(whole).sum())
    count = tally.count if math.isfinite(tally.count) else 0.0
    if not (is_finite and norm < np.finfo(np.float32).max and sketch.any()):
        return _SIZES.pack(count, 0) + bytes(_BUCKETS)
    rounded = (sketch * (127 / np.abs(sketch).max())).round().astype(np.int8)
    return _SIZES.pack(count, norm) + bytes(rounded)


def norm_of_mean(summaries: Mapping[int, Summary]) -> float:
    norms, cosines = _angles(summaries)
    if not (count := math.fsum(it.items for it in summaries.values())) > 0:
        return 0.0
    return math.sqrt(max(math.fsum((np.outer(norms, norms) * cosines).flat), 0)) / count


def likeness(summaries: Mapping[int, Summary]) -> float:
    """The mean cosine between two pods' gradients, or 0."""
    norms, cosines = _angles(summaries)
    pairs = len(norms) * (len(norms) - 1)
    return min(max((math.fsum(cosines.flat) - len(norms)) / pairs, 0.0), 1.0) if pairs else 0.0


def _angles(summaries: Mapping[int, Summary]) -> tuple[list[float], NDArray[np.float64]]:
    """The norms that are not zero, and the cosines between those gradients."""
    live = [it for it in summaries.values() if it.norm]
    sketches = np.array([it.sketch for it in live], np.int64).reshape(-1, _BUCKETS)
    energies = (products := sketches @ sketches.T).diagonal()
    return [it.norm for it in live], products / np.sqrt(np.outer(energies, energies))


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

    def observe(self, summaries: Mapping[int, Summary], limit: float) -> None:
        """`limit` is the clip's, or 0 if only the script knows it."""
        live = {pod: it for pod, it in summaries.items() if it.norm and it.items > 0}
        if not (norm := norm_of_mean(summaries)) or not live:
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
        self.likeness += gain * (likeness(summaries) - self.likeness)
        for pod, now in own.items():
            self.own[pod] = self.own.get(pod, 0.0) + gain * (now - self.own.get(pod, 0.0))
