"""The norm of the workers' summed gradient, where a codec's result is too far from that sum.

Each worker adds all its values into buckets, with random signs. That is linear and keeps squared
norms on average, so the sum of the workers' sketches, which travels with no codec, stands for the
sum of their gradients.
"""

from collections.abc import Callable, Iterable
from functools import cache
from math import fsum, sqrt
from typing import Any

import numpy as np

from cotune.codecs.rotated import MOST_BITS_WITH_FEEDBACK
from cotune.core.gradients import Floats

# The estimate's standard deviation is about 1 / sqrt(2 * BUCKETS) of the norm.
BUCKETS = 1024
# Each block takes its signs from a random place in a table that stays in the cache.
BLOCK = 256 * BUCKETS
BLOCKS_AT_ONCE = 8


def sketch_length(bits: float) -> int:
    """At higher rungs the result's own norm is nearer than a sketch's would be."""
    return BUCKETS if bits <= MOST_BITS_WITH_FEEDBACK else 0


def survey(
    values: Floats, bits: float, step: int, each: Callable[..., Iterable[Any]] = map
) -> tuple[float, Floats]:
    """The norm and the sketch, in one pass over memory. `each` may map on several cores.

    Nothing goes through BLAS, and all is added in a fixed order, so that workers agree to the bit.
    """
    starts, length = range(0, len(values), BLOCK), sketch_length(bits)
    offsets = np.random.default_rng(step).integers(BLOCK, size=len(starts)) if length else starts

    @np.errstate(invalid="ignore", over="ignore")
    def survey_blocks(first: int) -> tuple[float, Floats]:
        energy, buckets = 0.0, np.zeros(length, np.float32)
        for index in range(first, min(first + BLOCKS_AT_ONCE, len(starts))):
            block = values[starts[index] : starts[index] + BLOCK]
            if len(block) % BUCKETS:
                block = np.pad(block, (0, -len(block) % BUCKETS))
            rows = block.reshape(-1, BUCKETS)
            energy += float(np.einsum("ij,ij->i", rows, rows).sum(dtype=np.float64))
            if length:
                signs = _signs()[offsets[index] :][: len(block)].reshape(rows.shape)
                buckets += np.einsum("ij,ij->j", rows, signs)
        return energy, buckets

    energy, sketch = 0.0, np.zeros(length, np.float32)
    for its_energy, buckets in each(survey_blocks, range(0, len(starts), BLOCKS_AT_ONCE)):
        with np.errstate(invalid="ignore", over="ignore"):
            energy, sketch = energy + its_energy, sketch + buckets
    return sqrt(energy), sketch


def true_norm(sketch: Floats, result_sketch: Floats, result_norm: float) -> float:
    """The sketch's error on the result is known, and is taken out as far as the two are alike.

    So a result that is the true sum, as in a job of one pod, gets its exact norm.
    """
    if not len(sketch):
        return result_norm
    energy, result_energy = _dot(sketch, sketch), _dot(result_sketch, result_sketch)
    if not energy * result_energy > 0:
        return sqrt(energy)
    shared = _dot(sketch, result_sketch)
    likeness = shared * shared / (energy * result_energy)
    return sqrt(energy * (1 + likeness * (result_norm * result_norm / result_energy - 1)))


def _dot(first: Floats, second: Floats) -> float:
    """Not BLAS, as all workers must clip by the same factor."""
    return fsum(np.multiply(first, second, dtype=np.float64))


@cache
def _signs() -> Floats:
    return np.random.default_rng(0).choice(np.array([-1, 1], np.float32), 2 * BLOCK)
