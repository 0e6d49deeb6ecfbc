"""Times each rung's coding on this machine, on a sample of a gradient's own shapes."""

import time
from collections.abc import Iterable
from itertools import accumulate

import numpy as np

from cotune.codecs import ladder
from cotune.codecs.chunks import Chunk, split
from cotune.codecs.interface import Coder
from cotune.codecs.kernels import add_up
from cotune.core.configuration import Setting, in_pod_bits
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
    values = np.random.default_rng(0).standard_normal(_size(chunk), np.float32)
    tries = range(min(_MOST_TRIES, 1 + _SAMPLED_VALUES // len(values)))
    # A form takes about as long at any bound, so each is timed at its first rung.
    costs, by_form = [], {}
    for bits in rungs:
        if (spec := ladder.spec_of(Setting(bits, 1))).form not in by_form:
            coder, out = ladder.coder(spec, chunk.shapes, 0, typical=chunk.typical), values.copy()
            seconds = np.min([_time_round(coder, values, out) for _ in tries], axis=0)
            by_form[spec.form] = (seconds * ends[-1] / len(values)).tolist()
        costs.append(RungCost(bits, in_pod_bits(bits), *by_form[spec.form]))
    return tuple(costs)


def _time_round(coder: Coder, values: Floats, out: Floats) -> tuple[float, float]:
    """By this thread's own clock, so that whatever else is starting up does not count."""
    began = time.thread_time()
    for _ in "summing its shard", "gathering the result":
        add_up([values.data], out)
    summed = time.thread_time()
    coder.finish([coder.encode(values, 0)] * 2, out)
    return summed - began, time.thread_time() - summed


def _size(chunk: Chunk) -> int:
    return chunk.stop - chunk.start
