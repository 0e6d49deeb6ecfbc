"""Sees whether pods hold different kinds of data, from a few values of their gradients.

Each pod's optimizer then pulls its own way, and more bits do not mend that. With like data, which
pod's value is the larger is a coin toss at each step. journal/unlike-pods.md has the figures.
"""

import logging
from collections.abc import Mapping

import numpy as np

from cotune.core.gradients import Floats

_LEANING_GAIN, _GAIN = 0.1, 0.05
# Like data stayed at or under 0.03, and data that harmed the loss by 1% went over 0.14.
_LIMIT = 0.05
# It shows after about 50 steps. Those cost a job of 100 steps up to 18%, of 200 2%, of 400 0.5%.
STEPS_TO_RECOVER = 400

_log = logging.getLogger(__name__)


class Disparity:
    def __init__(self) -> None:
        self.is_lasting = False
        self._pods: list[int] = []
        # Running means: of the signs of the differences between pods, and of how these foretell.
        self._leaning, self._foretold = np.zeros(1), 0.0

    def observe(self, samples: Mapping[int, Floats], leads: bool) -> None:
        pods = sorted(pod for pod, sample in samples.items() if len(sample))
        if len(pods) < 2 or self.is_lasting:
            return
        if pods != self._pods:
            self._pods, self._leaning = pods, np.zeros(1)
        values = np.stack([samples[pod] for pod in pods])
        signs = (values[1:] > values[:-1]).astype(float) - (values[1:] < values[:-1])
        foretold = float((signs * self._leaning).sum()) / max(int(np.count_nonzero(signs)), 1)
        self._foretold += _GAIN * (foretold - self._foretold)
        self._leaning = self._leaning + _LEANING_GAIN * (signs - self._leaning)
        self.is_lasting = self._foretold > _LIMIT
        if self.is_lasting and leads:
            words = "the job stops streaming, as its pods hold different kinds of data"
            _log.warning("%s: mix the data before you split it, or pass min_bits", words)
