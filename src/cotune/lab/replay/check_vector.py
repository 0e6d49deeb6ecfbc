"""The short vector that a replay worker sends in place of a gradient."""

import hashlib
from collections.abc import Sequence

import numpy as np

from cotune.core.configuration import Configuration
from cotune.core.gradients import Floats, Shapes

SHAPES: Shapes = ((8,),) * 8
LENGTH = 64


def _small_integers(text: str, rows: int) -> Floats:
    """Below 256, so that fp32 adds tens of thousands of them exactly, in any order."""
    digest = hashlib.shake_128(text.encode()).digest(rows * LENGTH)
    return np.frombuffer(digest, np.uint8).reshape(rows, LENGTH).astype(np.float32)


class CheckVectors:
    """Each is one part for its rank plus one for its round, so any worker knows the right sum.

    A worker left out or counted twice changes the sum, as does data of another step or version.
    """

    def __init__(self, job: str, workers: int) -> None:
        self._by_rank = _small_integers(job, workers)

    def sum_of(self, step: int, configuration: Configuration, ranks: Sequence[int]) -> Floats:
        name = f"{configuration.job}/{step}/{configuration.version}/{configuration.setting}"
        total: Floats = len(ranks) * _small_integers(name, 1)[0]
        total += self._by_rank[list(ranks)].sum(axis=0)
        return total
