"""The whole gradient's noise, from a few uncoded coordinates.

The spread between the pods gives the mean's noise, and a pod with a share w of the batch has 1/w of
it. An optimizer whose moments cannot be matched would take shorter steps on that.
"""

import math
from collections.abc import Mapping
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from cotune.codecs.streaming.blocks import mixed
from cotune.core.gradients import Floats

SAMPLES, SAMPLE_EVERY, GAIN = 256, 4, 0.1
# Under any fp32 value's square. A running mean would otherwise stall just above zero.
FORGOTTEN = 1e-100
# While fewer picks than this share have met a gradient, as in a table of unused rows, the others
# are drawn again.
LEAST_LIVE = 1 / 4
FORMAT = 2


class _State(msgspec.Struct, array_like=True):
    format: int
    squares: bytes
    rates: dict[int, float]
    noise_share: float
    picks: list[int]


class Sampled(Protocol):
    def take(self, indices: NDArray[np.int64], /) -> Floats: ...


class Match:
    """Equal to the bit on all workers that observe the same."""

    def __init__(self, *sizes: int) -> None:
        self._sizes, values = np.array([size for size in sizes if size], np.uint64), sum(sizes)
        picks = mixed(np.arange(SAMPLES, dtype=np.uint64)) % max(values, 1)
        self._picks = picks.astype(np.intp) if values > SAMPLES else np.arange(values)
        # For each pick, running means of the mean gradient's square and of its noise.
        self._squares = np.zeros((2, len(self._picks)))
        self._rates: dict[int, float] = {}
        # Of the mean gradient's square, at a usual coordinate.
        self.noise_share = 0.0

    def sample(self, gradient: Sampled, step: int) -> Floats:
        """Of the pod's mean gradient before clipping. It is empty on most steps."""
        return gradient.take(self._picks if step % SAMPLE_EVERY == 1 else self._picks[:0])

    def observe(self, samples: Mapping[int, Floats], shares: Mapping[int, float]) -> None:
        """Learns only from a step in which every pod has a finite sample."""
        pods = sorted([pod for pod, share in shares.items() if share > 0])
        if not (lengths := set(map(len, samples.values()))) <= {0, len(self._picks)}:
            raise ValueError(f"a sample of the gradient must have {len(self._picks)} values")
        if len(pods) < 2:
            self._rates, self.noise_share = {}, 0.0
            return
        if lengths == {0} or not all(
            len(samples.get(pod, ())) and np.isfinite(samples[pod]).all() for pod in pods
        ):
            return
        exact = [(shares[pod], samples[pod].astype(np.float64)) for pod in pods]
        mean = sum(share * sample for share, sample in exact)
        noise = sum(share * np.square(sample - mean) for share, sample in exact) / (len(pods) - 1)
        self._squares += GAIN * (np.stack([np.square(mean), noise]) - self._squares)
        self._squares[self._squares < FORGOTTEN] = 0
        is_live = np.asarray(self._squares.any(axis=0))
        if len(self._picks) == SAMPLES and is_live.mean() < LEAST_LIVE:
            self._draw_again(~is_live)
        self.noise_share = _noise_share(self._squares, len(pods))
        self._rates = {pod: math.sqrt(1 + self.noise_share * (1 / shares[pod] - 1)) for pod in pods}

    def rate(self, pod: int) -> float:
        """How much larger this pod's gradient is than the mean, in root mean square."""
        return self._rates.get(pod, 1.0)

    def state(self) -> bytes:
        """For a worker that joins."""
        learned = self._squares.tobytes(), self._rates, self.noise_share, self._picks.tolist()
        return msgspec.msgpack.encode(_State(FORMAT, *learned))

    def load(self, state: bytes) -> None:
        saved = msgspec.msgpack.decode(state, type=_State)
        version, squares, rates, noise_share, picks = msgspec.structs.astuple(saved)
        if version != FORMAT or len(squares) != self._squares.nbytes:
            raise ValueError("the matched rate's state is of another format or model")
        self._squares = np.frombuffer(squares).reshape(2, -1).copy()
        self._rates, self.noise_share = rates, noise_share
        self._picks = np.array(picks, np.intp)

    def _draw_again(self, which: NDArray[np.bool_]) -> None:
        """All tensors are as likely, however large."""
        drawn = mixed((self._picks * SAMPLES + np.arange(SAMPLES)).astype(np.uint64))
        self._picks[which] = self._within(drawn % len(self._sizes), drawn)[which]

    def _within(self, tensors: NDArray[np.integer], drawn: NDArray[np.uint64]) -> NDArray[np.intp]:
        starts = np.cumsum(self._sizes) - self._sizes
        return np.asarray(starts[tensors] + mixed(drawn) % self._sizes[tensors], np.intp)


def _noise_share(squares: NDArray[np.float64], pods: int) -> float:
    mean, noise = squares[:, squares.any(axis=0)]
    # `fsum` is exact, so no processor's order of adding matters.
    kept = math.fsum((mean / (mean + noise * (pods - 1))).tolist())
    return min(((len(mean) + 1) / (kept + 1) - 1) / (pods - 1), 1.0)
