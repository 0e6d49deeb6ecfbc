"""The short vector that a step sums over workers with no codec.

In a mirrored or rested step only one pod's workers add to it. Its sums are still the whole batch's,
but its votes and `spread`s say nothing of other pods, and one worker may stand for several ranks.
"""

from functools import cache, lru_cache
from itertools import accumulate, pairwise

import numpy as np
from msgspec import Struct

from cotune.collective.core.norms import sketch_length
from cotune.collective.core.statistics import SKETCH_LENGTH
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats
from cotune.torch.likeness import VOTE_LENGTH
from cotune.worker.core.outliers import Sums

SCALARS = 9
# Digits this small keep the sum of their squares exact in fp32 over 65,536 workers.
DIGIT_BASE = 16
DIGITS = 4
SIZES = len(Sums._fields)
COUNTS = SCALARS + 2 * DIGITS + SIZES
# A `spread`, and whether there is one.
REPLICA_VOTE = 2 * DIGITS + 1
_NONE: Floats = np.empty(0, np.float32)


class Tally(Struct, frozen=True):
    count: float
    loss: float
    micro_batches: float
    samples: float
    # How many workers have data left in this epoch, and how many want the job to end.
    more: float
    stop: float
    # How many say that the job has reached its target.
    reached: float
    # How many cannot vouch for the sizes of micro-batches that the lead has ordered.
    objections: float
    # How many say that the target is reached by weights which a load put in their average's place.
    reached_by_latest: float
    # From `spread`.
    fingerprint: Floats
    # Of the workers' gradients, as in `Sums`.
    sizes: Floats = _NONE
    sketch: Floats = _NONE
    norm_sketch: Floats = _NONE
    # On the optimizer's state. It stays within a streaming pod.
    replica: Floats = _NONE
    # A `spread` of what the script had written to buffers that were not broadcast.
    written: Floats = _NONE
    # A `spread` of `Source.order`.
    order: Floats = _NONE
    # One value: the step before's part of `Progress.churn`.
    churn: Floats = _NONE
    # One value: how many workers have seen their script turn the gradient, or their shard of it.
    edits: Floats = _NONE
    # Two values: of the ranks' shares of the batch, how many were finite, and how many were not.
    verdicts: Floats = _NONE
    # On whether the workers' generators are alike.
    draws: Floats = _NONE
    # For each parameter, how many workers used it.
    used: Floats = _NONE

    def counts(self) -> Floats:
        """What streaming pods tell each other at every step."""
        sums = self.count, self.loss, self.micro_batches, self.samples
        votes = self.more, self.stop, self.reached, self.objections, self.reached_by_latest
        return np.concatenate([sums + votes, self.fingerprint, self.sizes], dtype=np.float32)

    def pack(self) -> Floats:
        votes = self.replica, self.written, self.order
        vectors = self.sketch, self.norm_sketch, *votes, self.churn, self.edits, self.verdicts
        return np.concatenate([self.counts(), *vectors, self.draws, self.used], dtype=np.float32)

    @classmethod
    def unpack(cls, values: Floats, setting: Setting) -> "Tally":
        scalars, *vectors = map(values.__getitem__, _spans(sketch_length(setting)))
        return cls(*scalars.tolist(), *vectors)


@cache
def _spans(norm_sketch: int) -> list[slice]:
    votes = REPLICA_VOTE, 2 * DIGITS, 2 * DIGITS
    lengths = SCALARS, 2 * DIGITS, SIZES, SKETCH_LENGTH, norm_sketch, *votes, 1, 1, 2, VOTE_LENGTH
    return [slice(*edges) for edges in pairwise([0, *accumulate(lengths), None])]


def digits_agree(fingerprints: Floats, workers: int) -> bool:
    """Given the sum of each worker's `spread`. Numbers are all equal if their variance is zero."""
    sums, squares = fingerprints[:DIGITS].tolist(), fingerprints[DIGITS:].tolist()
    return [workers * square for square in squares] == [each * each for each in sums]


@lru_cache(8)
def spread(fingerprint: int) -> Floats:
    """Some of a number's digits, and their squares. Only read them."""
    digits = [fingerprint // DIGIT_BASE**i % DIGIT_BASE for i in range(DIGITS)]
    return np.array(digits + [digit**2 for digit in digits], np.float32)
