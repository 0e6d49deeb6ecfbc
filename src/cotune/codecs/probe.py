"""Estimates what every rung would lose of a gradient, from a small sample of it."""

from collections.abc import Iterable
from math import prod

import numpy as np

from cotune.codecs.codec import Into
from cotune.codecs.ladder import codec
from cotune.core.gradients import Floats, Shapes

SAMPLE_VALUES = 4096


def probe(
    gradient: Floats, shapes: Shapes, rungs: Iterable[float], step: int
) -> tuple[tuple[float, float], ...]:
    """(bits, squared error over squared norm) for each rung; nothing if the sample says nothing."""
    random = np.random.default_rng(step)
    sample = gradient[random.integers(sum(map(prod, shapes)), size=SAMPLE_VALUES)]
    if not (np.isfinite(sample).all() and sample.any()):
        return ()
    return tuple((bits, _coding_error(sample, bits, step)) for bits in rungs if bits >= 1)


def _coding_error(sample: Floats, bits: float, step: int) -> float:
    rung = codec(bits, (sample.shape,))
    error = sample.copy()
    rung.decode(rung.encode(sample, step), error, Into.SUBTRACT)
    return _energy(error) / _energy(sample)


def _energy(values: Floats) -> float:
    return float(np.square(values, dtype=np.float64).sum())
