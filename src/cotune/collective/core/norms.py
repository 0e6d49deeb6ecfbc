"""The norm of the workers' summed gradient, where a codec's result is too far from that sum.

Each worker adds all its values into buckets, with random signs. That is linear and keeps squared
norms on average, so the sum of the workers' sketches, which travels with no codec, stands for the
sum of their gradients.
"""

from collections.abc import Callable, Iterable
from functools import lru_cache
from math import fsum, sqrt
from typing import Any, NamedTuple

import numpy as np

from cotune.codecs.fold import FOLDED
from cotune.codecs.kernels import fold
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats, Values

# The estimate's standard deviation is about 1 / sqrt(2 * BUCKETS) of the norm.
BUCKETS = FOLDED
VALUES_AT_ONCE = 1 << 21
# So many steps in a row have the same signs, so that their sketches show how the gradient turns.
SAME_SIGNS = 16
# At rungs so fine, the result's own norm is as near as a sketch's would be.
_FINE_BOUND, _FINE_BITS = 0.25, 8.0


class Survey(NamedTuple):
    norm: float
    sketch: Floats


def sketch_length(setting: Setting) -> int:
    is_fine = setting.bound <= _FINE_BOUND if setting.bound else setting.bits >= _FINE_BITS
    return BUCKETS if setting.kind.pods_differ or (setting.form and not is_fine) else 0


def survey(
    values: Values, setting: Setting, step: int, each: Callable[..., Iterable[Any]] = map
) -> Survey:
    """The norm and the sketch, in one pass over memory. `each` may map on several cores.

    Nothing goes through BLAS, and all is added in a fixed order, so that workers agree to the bit.
    """
    starts = range(0, len(values), VALUES_AT_ONCE)
    seeds = _seeds(step // SAME_SIGNS, len(starts)) if sketch_length(setting) else [0] * len(starts)

    def folded(number: int) -> bytes:
        sums, start = np.zeros((2, BUCKETS), np.float32), starts[number]
        fold(values[start : start + VALUES_AT_ONCE], sums, seeds[number])
        return sums.tobytes()

    parts = b"".join(each(folded, range(len(starts))))
    sums = np.frombuffer(parts, np.float32).reshape(-1, 2, BUCKETS)
    with np.errstate(invalid="ignore", over="ignore"):
        squares, sketch = sums.sum(axis=0, dtype=np.float64)
        return Survey(sqrt(squares.sum()), sketch[: sketch_length(setting)].astype(np.float32))


@lru_cache(2)
def _seeds(stretch: int, count: int) -> list[int]:
    return [*np.random.default_rng(stretch).integers(2**32, size=count).tolist()]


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
