"""Times each rung's coding on this machine, on a sample of a gradient's own shapes."""

import time
from collections.abc import Iterable
from itertools import accumulate

import numpy as np

from cotune.codecs import ladder
from cotune.codecs.chunks import Chunk, split
from cotune.codecs.spec import CodecSpec
from cotune.codecs.stages import Stages
from cotune.core.gradients import Floats, Shapes
from cotune.core.jobs import RungCost

# Small chunks are timed again until about this many values have been, and the best time counts.
_SAMPLED_VALUES = 1 << 18
_MOST_TRIES = 3


def rung_costs(shapes: Shapes, rungs: Iterable[float]) -> tuple[RungCost, ...]:
    """For a dense gradient and two pods. The sample is the chunk of the median value."""
    chunks = sorted(split(shapes), key=_size)
    ends = list(accumulate(map(_size, chunks)))
    if not chunks:
        return ()
    chunk = next(chunk for chunk, end in zip(chunks, ends, strict=True) if 2 * end >= ends[-1])
    values = 1 + np.random.default_rng(0).random(_size(chunk), np.float32)
    tries = range(min(_MOST_TRIES, 1 + _SAMPLED_VALUES // len(values)))
    costs = []
    for bits in rungs:
        stages, out = Stages(CodecSpec.of_rung(bits), chunk, 0, 0), np.ones_like(values)
        seconds = np.min([_time_round(stages, values, out) for _ in tries], axis=0)
        each_s, shared_s = (seconds * ends[-1] / len(values)).tolist()
        costs.append(RungCost(bits, ladder.partial_bits(bits), each_s, shared_s))
    return tuple(costs)


def _time_round(stages: Stages, values: Floats, out: Floats) -> tuple[float, float]:
    """By this thread's own clock, so that whatever else is starting up does not count."""
    began = time.thread_time()
    stages.add(values, [stages.partial(values, 0)], out)
    summed = time.thread_time()
    payloads = [stages.across.encode(values, 0)] * 2
    stages.across.finish(payloads, out)
    owned = time.thread_time()
    stages.begin()
    if not stages.is_plain:
        stages.finish(payloads, out)
    decoding_s = time.thread_time() - owned
    return summed - began + decoding_s, max(0.0, owned - summed - decoding_s)


def _size(chunk: Chunk) -> int:
    return chunk.stop - chunk.start
