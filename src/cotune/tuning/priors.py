"""What to expect of a setting before the loss has spoken, from signals that may be absent or wrong.

Everything here is a logarithm, as a mean and a standard deviation; NaN means no signal.
"""

from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from cotune.tuning.arrays import Indices, Reals

# The critical batch of a job about which nothing is known: small at first, and growing with phase.
_BATCH_PHASES = (2.0, 5.5, 9.0)
_TYPICAL_BATCHES = (1.5, 12.0, 20.0)
_BATCH_SPREAD = 1.3
# The critical batch outgrows a sound noise scale as a run goes on, and has a floor in warm-up.
_SOUND_PHASES, _BATCH_PER_NOISE_SCALE = (3.3, 5.0), (0.8, 2.3)
_WARM_UP_BATCH = 0.6
# How far a sound one is off, early and late; and the doubt that is left when one is trusted.
_SOUND_SPREADS, _TRUSTED_SPREAD = (1.1, 0.5), 0.85
# A broken one may be off by a hundred times.
_BROKEN_SPREAD = 3.0
_BROKEN_SHARE = 0.2

# Early gradients have few directions, which suits low rank; a quantiser's noise hurts most then.
_YOUTH_PHASES = (2.8, 5.5)


class _Usual(NamedTuple):
    """What is typical of one kind of codec, at some of its rungs."""

    bits: tuple[float, ...]
    # Extra steps as a share, at the reference accumulation.
    penalties: tuple[float, ...]
    errors: tuple[float, ...]
    lag: float
    # The penalty grows as this power of an unusual error.
    power: float
    # Added to the penalty's logarithm early in a run.
    youth: float
    # The standard deviation of that logarithm.
    spread: float

    def at(self, bits: Reals) -> Reals:
        """A row for each field after `bits`; those of penalties and errors are logarithms."""
        logs = [np.interp(np.log(bits), np.log(self.bits), np.log(y)) for y in self[1:3]]
        return np.array([*logs, *(np.full_like(bits, value) for value in self[3:])])


# A recording may hold any codec. With error feedback, 1 bit reads 7 and yet is nearly free.
_ANY_QUANTISER = _Usual(
    bits=(1, 2, 4, 8, 16, 32),
    penalties=(0.085, 0.022, 0.005, 1e-3, 1e-4, 1e-6),
    errors=(7.0, 0.48, 0.014, 6e-5, 4e-6, 4e-6),
    lag=0.1,
    power=0.9,
    youth=0.9,
    spread=1.1,
)
_ANY_BELOW_ONE_BIT = _Usual(
    bits=(1 / 64, 1 / 16, 1 / 8, 1 / 2, 1),
    penalties=(8.0, 2.6, 1.5, 0.35, 0.085),
    errors=(3.1, 3.1, 1.9, 0.73, 0.45),
    lag=0.6,
    power=0.9,
    youth=-1.0,
    spread=1.1,
)
# Ours are known better. At 2 bits and below they look ahead, which more precise rungs lose by.
_OWN_QUANTISER = _ANY_QUANTISER._replace(
    penalties=(0.18, 0.015, 0.15, 0.15, 0.15, 0.15), youth=0.0, spread=0.6
)
_OWN_LOW_RANK = _Usual(
    bits=(1 / 64, 1 / 32, 1 / 16, 1 / 8, 1 / 4, 1 / 2, 1),
    penalties=(1.8, 0.9, 0.42, 0.19, 0.08, 0.035, 0.02),
    errors=(0.5, 0.42, 0.35, 0.22, 0.14, 0.08, 0.05),
    lag=0.3,
    power=0.3,
    youth=-0.3,
    spread=0.6,
)

# The most that an unusual error moves a penalty.
_LARGEST_ERROR_SHIFT = 2.0
# Theory fixes a quantiser's error to within this, so a larger gap is the signal's fault.
_QUANTISER_SLACK = 1.0


def critical_batch(noise_scale: Reals, phase: Reals) -> tuple[Reals, Reals]:
    """The critical batch in micro-batches. The less plausible a signal, the less it counts."""
    typical = np.interp(phase, _BATCH_PHASES, np.log(_TYPICAL_BATCHES))
    factor = np.interp(phase, _SOUND_PHASES, _BATCH_PER_NOISE_SCALE)
    reading = np.log(factor * np.exp(noise_scale) + _WARM_UP_BATCH)
    absent = np.isnan(reading)
    surprise = np.where(absent, 0.0, reading - typical)

    # A mixture of two Gaussians: the variances of the surprise if the signal is sound, or broken.
    sound_spread = np.interp(phase, _SOUND_PHASES, _SOUND_SPREADS)
    sound, broken = _BATCH_SPREAD**2 + sound_spread**2, _BATCH_SPREAD**2 + _BROKEN_SPREAD**2
    log_odds = np.log(_BROKEN_SHARE / (1 - _BROKEN_SHARE) * (sound / broken) ** 0.5)
    log_odds = log_odds + surprise**2 * (1 / sound - 1 / broken) / 2
    trust = np.where(absent, 0.0, 1 / (1 + np.exp(np.minimum(log_odds, 50.0))))
    pull = _BATCH_SPREAD**2 * (trust / sound + (1 - trust) / broken)
    between = trust * (1 - trust) * (surprise * _BATCH_SPREAD**2 * (1 / sound - 1 / broken)) ** 2
    variance = trust * _TRUSTED_SPREAD**2 + (1 - trust) * _BATCH_SPREAD**2 + between
    return typical + pull * surprise, np.sqrt(variance)


class Rungs:
    """What is usual for each of some rungs."""

    def __init__(self, bits: Reals, own_codecs: bool) -> None:
        self._low_rank = bits < 1
        low, high = _ANY_BELOW_ONE_BIT, _ANY_QUANTISER
        if own_codecs:
            low, high = _OWN_LOW_RANK, _OWN_QUANTISER
        rows = np.where(self._low_rank, low.at(bits), high.at(bits))
        self._penalty, self._error, self.lag, self._power, self._youth, self.spread = rows

    def penalty(self, rung: Indices, codec_error: Reals, phase: Reals) -> Reals:
        """The extra steps that a rung costs, as a share: the usual, moved by an unusual error."""
        surprise = codec_error - self._error[rung]
        # A quantiser without error feedback reports less error and does worse: less is no comfort.
        counts = (surprise > 0) | ((surprise < 0) & self._low_rank[rung])
        pull = np.where(counts, self._power[rung] / _LARGEST_ERROR_SHIFT * surprise, 0.0)
        youth = np.interp(phase, _YOUTH_PHASES, (1.0, 0.0)) * self._youth[rung]
        return np.asarray(self._penalty[rung] + _LARGEST_ERROR_SHIFT * np.tanh(pull) + youth)


def error_bias(codec_errors: Mapping[float, float]) -> float:
    """How far the signal reads too high, as the quantisers' known errors reveal it."""
    gaps = [
        error - _quantiser_error(bits) for bits, error in codec_errors.items() if 2 <= bits <= 8
    ]
    bias = sum(gaps) / (len(gaps) or 1)
    return bias * min(1.0, max(0.0, abs(bias) / _QUANTISER_SLACK - 1))


@lru_cache(maxsize=256)
def _quantiser_error(bits: float) -> float:
    return float(_ANY_QUANTISER.at(np.array([float(bits)]))[1, 0])
