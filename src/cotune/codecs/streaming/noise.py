"""How much of a pod's squared gradient the pods' mean keeps, for each tensor.

The tensors take turns to be sampled. A sample's values are in units of their usual sizes, so that
all count alike. A pod with a share w of the batch has 1/w of the mean's noise.
"""

import struct
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.streaming.blocks import mixed
from cotune.core.gradients import Floats

TURNS, PICKS = 16, 32
# Each of a stay's first steps has a sample, and then one step in so many.
_FIRST_STEPS, _EVERY = 64, 4
# What a tensor's sums keep at each of its turns.
_MEMORY = 0.85
# Of the pod's share of the batch, the least that the mean is taken to keep.
_LEAST = 1 / 4
# In each turn: the unit of its values, their steady energy, and the values.
_TURN = np.dtype([("unit", "<f4"), ("steady", "<f4"), ("values", "i1", PICKS)])
_STEPS = struct.Struct("<Q")


class TensorNoise:
    """Equal to the bit on all workers that observe the same."""

    def __init__(self, sizes: Sequence[int]) -> None:
        self._sizes = np.array(sizes, np.uint64)
        self._sampled = np.flatnonzero(self._sizes)
        # By tensor: the mean's energy beyond what is steady, and its noise.
        self._sums = np.zeros((len(sizes), 2))
        self.steps = 0

    def picks(self) -> list[tuple[int, NDArray[np.int64]]]:
        """For each turn of the next step, a tensor and some places in it."""
        if not len(tensors := self._turns()):
            return []
        drawn = np.arange(len(tensors) * PICKS, dtype=np.uint64) + self.steps * TURNS * PICKS
        places = mixed(drawn).reshape(-1, PICKS) % self._sizes[tensors, None]
        return [*zip(tensors.tolist(), places.astype(np.int64), strict=True)]

    def observe(self, samples: Mapping[int, bytes], shares: Mapping[int, float]) -> None:
        """Ends a step. It learns only from the turns that every pod has sampled."""
        tensors, pods = self._turns(), sorted(pod for pod, share in shares.items() if share > 0)
        self.steps += 1
        size = len(tensors) * _TURN.itemsize
        if not size or len(pods) < 2 or any(len(samples.get(pod, b"")) != size for pod in pods):
            return
        told = [(shares[pod], np.frombuffer(samples[pod], _TURN)) for pod in pods]
        own = [(share, it["values"] * it["unit"].astype(float)[:, None]) for share, it in told]
        mean = sum(share * values for share, values in own)
        noise = sum(share * np.square(values - mean) for share, values in own) / (len(pods) - 1)
        steady = sum(share * it["steady"].astype(float) for share, it in told)
        news = np.stack([np.square(mean).sum(axis=1) - steady, np.sum(noise, axis=1)], axis=1)
        is_known = np.isfinite(news).all(axis=1) & news.any(axis=1)
        for tensor, sums in zip(tensors[is_known].tolist(), news[is_known], strict=True):
            self._sums[tensor] = _MEMORY * self._sums[tensor] + sums

    def kept(self, share: float, likeness: float) -> Floats:
        """By tensor, for a pod with that `share` of the batch.

        What the `likeness` of the pods' whole gradients foretells counts as one sampled value.
        """
        mean, noise = self._sums.T
        mean = np.maximum(mean, 0)
        own = mean + noise * (1 / share - 1)
        kept = (mean + share + (1 - share) * likeness) / (own + 1)
        return np.asarray(kept.clip(_LEAST * share, 1), np.float32)

    def state(self) -> bytes:
        return _STEPS.pack(self.steps) + self._sums.tobytes()

    def load(self, state: bytes) -> None:
        (self.steps,) = _STEPS.unpack_from(state)
        self._sums = np.frombuffer(state[_STEPS.size :]).reshape(self._sums.shape).copy()

    def _turns(self) -> NDArray[np.intp]:
        later, rest = divmod(max(self.steps - _FIRST_STEPS, 0), _EVERY)
        turns = np.arange(0 if rest else TURNS) + (min(self.steps, _FIRST_STEPS) + later) * TURNS
        return self._sampled[turns % len(self._sampled)] if len(self._sampled) else turns[:0]


@np.errstate(all="ignore")
def sample(values: Floats, steady: Floats) -> bytes:
    """Each has a row for each turn, which is NaN if the pod has no gradient for its tensor."""
    turns = np.zeros(len(values), _TURN)
    turns["unit"], turns["steady"] = np.abs(values).max(axis=1) / 127, steady.sum(axis=1)
    turns["values"] = np.nan_to_num(values / turns["unit"][:, None], posinf=0, neginf=0).round()
    return turns.tobytes()
