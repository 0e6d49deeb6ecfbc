"""Who goes first on a link: by Smith's rule, the job whose waiting costs most for each byte."""

import math

import numpy as np

from cotune.tuning.arrays import Reals

# Senders share a link in proportion to priority, so a power of the index comes nearer to an order.
_SHARPNESS = 2.5
# Real senders hold ratios up to about the square of this.
_HIGHEST = 16.0
# A priority within this factor of its due is left alone.
_TOLERANCE = 3.0


def priorities(value: Reals, sent_bytes: Reals) -> Reals:
    sends = sent_bytes > 0
    if not sends.any():
        return np.ones(len(value))
    index = np.log(value / np.where(sends, sent_bytes, 1.0))
    middle, spread = index[sends].mean(), index[sends].std()
    limit = math.log(_HIGHEST)
    sharpness = min(_SHARPNESS, limit / (1.5 * spread + 1e-9))
    return np.where(sends, np.exp(np.clip(sharpness * (index - middle), -limit, limit)), 1.0)


def is_outdated(held: float, due: float) -> bool:
    return not due / _TOLERANCE <= held <= due * _TOLERANCE
