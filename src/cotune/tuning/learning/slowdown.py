"""What a setting may cost before anything has been measured.

A setting's *slowdown* is the logarithm of the batches that it needs for some progress, over those
that exact steps at accumulation 1 need. It is the sum of four parts. Each is a function of one
Gaussian process over settings and phase, so what is seen at one setting bears on its neighbours.

    coding    log(1 + exp(z))   most models lose little to a rung, and a few lose a great deal
    drifting  log(1 + exp(z))   the same for streaming
    batching  log((B + a) / (B + 1)), for a critical batch B = exp(-z)
    luck      z                 what the others cannot say, gains too

The priors are wide on purpose: they order the first trials, and measurements overrule them.
"""

from typing import NamedTuple

import numpy as np
from numpy.polynomial.hermite_e import hermegauss

from cotune.core.configuration import FULL_BITS
from cotune.core.harm import streaming_harm
from cotune.tuning.arrays import ACCUMULATION, BITS, STREAMING, Reals

CODING, DRIFTING, BATCHING, LUCK = range(4)

# A rung's usual penalty is this share of a power of the least error that its bits allow, and grows
# as a power of the batch. All are about the medians of the open corpus.
_CODING_SHARE, _ERROR_POWER, _ROUND_POWER = 0.12, 0.6, 0.25
# Models differ by this much in the logarithm of a penalty, or of the critical batch.
SPREAD = 1.15
# The critical batch is this after 100 batches, and grows as this power of the progress; or, to
# within this much in its logarithm, it is this many times the reported noise scale.
_USUAL_BATCH, _BATCH_POWER, _SIGNAL_SPREAD, _BATCH_PER_NOISE = 5.0, 0.6, 0.8, 2.0
# It gets this far in the 500 batches that the corpus covers, and further as signals bear it out.
_GROWS_UNAIDED_TO = _USUAL_BATCH * 5**_BATCH_POWER
# A setting is this much better or worse than its parts say, for the whole run.
_LUCK = 0.05
# Half of what is measured lasts. The rest fades over this much phase, or this much of a knob.
FADING = 2.0
# Runs begin with a warm-up, of about 20 batches, that says little about the rest.
WARM_UP_PHASE = 3.0

_NODES, _WEIGHTS = hermegauss(7)
_WEIGHTS /= _WEIGHTS.sum()


class Points(NamedTuple):
    """Settings, each at some place in a run."""

    knobs: Reals
    # Equal for equal settings.
    code: Reals
    phase: Reals
    # NaN where none was reported.
    noise_scale: Reals
    codec_error: Reals
    pods: Reals


class Parts(NamedTuple):
    """The mean and variance of each part's process: parts by points."""

    mean: Reals
    variance: Reals


class Prior:
    def __init__(self, points: Points) -> None:
        self.points = points
        bits, self._round, streaming = points.knobs.T
        # The usual model loses a quarter of the worst one's loss, and four times that in time.
        harm = np.vectorize(streaming_harm)(FULL_BITS * np.exp(-streaming), points.pods)
        least_error = 1 / np.expm1(np.log(4) * np.exp(-bits))
        self._is_coded = np.minimum(least_error * 4**2, 1.0)
        # A reported error may be far off, so it moves the usual one only part of the way.
        surprise = np.nan_to_num(np.log(points.codec_error / least_error))
        error = least_error * np.exp(np.clip(surprise / 2, -SPREAD, SPREAD))
        self._lasting = np.sqrt(0.5) / (1 + np.exp(WARM_UP_PHASE - points.phase))
        log_batch, self._batch_spread = _critical_batch(points)
        self.mean = np.array(
            [
                np.log(_CODING_SHARE * error**_ERROR_POWER) + _ROUND_POWER * self._round,
                np.log(harm * (streaming > 0) + 1e-9),
                -log_batch,
                np.zeros_like(bits),
            ]
        )

    def covariance(self, other: "Prior", pairwise: bool = False) -> Reals:
        """Parts by our points by the other's; or, `pairwise`, by each pair of points in turn."""

        def both(ours: Reals, theirs: Reals) -> tuple[Reals, Reals]:
            return (ours if pairwise else ours[:, None]), theirs

        def kinship(ours: Reals, theirs: Reals) -> Reals:
            return np.asarray((1 + np.exp(np.abs(np.subtract(*both(ours, theirs))) / -FADING)) / 2)

        ours, theirs = self.points, other.points
        passing = np.sqrt(np.multiply(*both(1 - self._lasting**2, 1 - other._lasting**2)))
        in_time = passing * (2 * kinship(ours.phase, theirs.phase) - 1)
        in_time += np.multiply(*both(self._lasting, other._lasting))
        bits, accumulation, streaming = (
            kinship(ours.knobs[:, knob], theirs.knobs[:, knob])
            for knob in (BITS, ACCUMULATION, STREAMING)
        )
        by_round = _ROUND_POWER**2 * np.multiply(*both(self._round, other._round))
        batch_spreads = np.multiply(*both(self._batch_spread, other._batch_spread))
        coded = np.multiply(*both(self._is_coded, other._is_coded))
        same = np.equal(*both(ours.code, theirs.code))
        by_part = np.array(
            [
                (SPREAD**2 + by_round) * bits,
                SPREAD**2 * streaming * accumulation,
                batch_spreads * accumulation,
                _LUCK**2 * (same + 2 * coded * bits),
            ]
        )
        return np.asarray(in_time * by_part)

    def parts(self) -> Parts:
        return Parts(self.mean, self.covariance(self, pairwise=True))


def expected(parts: Parts, points: Points) -> tuple[Reals, Reals]:
    """Each part's mean value, and its mean slope by its process."""
    z = parts.mean[:LUCK, :, None] + np.sqrt(parts.variance[:LUCK, :, None]) * _NODES
    odds = np.exp(np.minimum(z, 30.0))
    larger = odds[BATCHING] * np.exp(points.knobs[:, ACCUMULATION, None])
    value, slope = np.log1p(odds), odds / (1 + odds)
    value[BATCHING] = np.log1p(larger) - value[BATCHING]
    slope[BATCHING] = larger / (1 + larger) - slope[BATCHING]
    luck = parts.mean[LUCK]
    return np.vstack([value @ _WEIGHTS, luck]), np.vstack([slope @ _WEIGHTS, np.ones_like(luck)])


def _critical_batch(points: Points) -> tuple[Reals, Reals]:
    """Its logarithm, and the doubt about that. A surprising signal counts for less."""
    most = np.log(_USUAL_BATCH) + _BATCH_POWER * (points.phase - np.log(100))
    reported = np.log1p(_BATCH_PER_NOISE * points.noise_scale)
    usual = np.minimum(np.fmax(reported, np.log(_GROWS_UNAIDED_TO)), most)
    surprise = reported - usual
    trust = SPREAD**2 / (SPREAD**2 + _SIGNAL_SPREAD**2 + surprise**2 / 4)
    trust, surprise = np.nan_to_num(trust), np.nan_to_num(surprise)
    return usual + trust * surprise, SPREAD * np.sqrt(1 - trust)
