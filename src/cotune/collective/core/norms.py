"""The norm of the workers' summed gradient, where a codec's result is too far from that sum.

Each worker adds all its values into buckets, with random signs. That is linear and keeps squared
norms on average, so the sum of the workers' sketches, which travels with no codec, stands for the
sum of their gradients.
"""

from functools import cache
from math import fsum, sqrt

import numpy as np

from cotune.codecs.rotated import MOST_BITS_WITH_FEEDBACK
from cotune.core.gradients import Floats

# The estimate's standard deviation is about 1 / sqrt(2 * BUCKETS) of the norm.
BUCKETS = 1024
# Each block takes its signs from a random place in a table that stays in the cache.
BLOCK = 64 * BUCKETS


def sketch_length(bits: float) -> int:
    """At higher rungs the result's own norm is nearer than a sketch's would be."""
    return BUCKETS if bits <= MOST_BITS_WITH_FEEDBACK else 0


@np.errstate(invalid="ignore", over="ignore")
def norm_sketch(values: Floats, bits: float, step: int) -> Floats:
    """Products with a sign are exact and rows are added in order, so all processors agree."""
    buckets = np.zeros(sketch_length(bits), np.float32)
    if not len(buckets):
        return buckets
    starts = range(0, len(values), BLOCK)
    offsets = np.random.default_rng(step).integers(BLOCK, size=len(starts))
    for start, offset in zip(starts, offsets, strict=True):
        block = values[start : start + BLOCK]
        if len(block) % BUCKETS:
            block = np.pad(block, (0, -len(block) % BUCKETS))
        signs = _signs()[offset : offset + len(block)]
        buckets += np.einsum("ij,ij->j", block.reshape(-1, BUCKETS), signs.reshape(-1, BUCKETS))
    return buckets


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
