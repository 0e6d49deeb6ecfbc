"""Measures, for each tensor, how far the pods' gradients cancel in their sum."""

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.bounded import rule
from cotune.codecs.bounded.format import Ints
from cotune.core.gradients import Floats

# A tensor's sample is one value in so many, within these limits.
SAMPLE_STRIDE, FEWEST_SAMPLED, MOST_SAMPLED = 16, 32, 1024


class Agreement:
    """As with a coder, its state changes only in `commit`."""

    def __init__(self, sizes: Ints) -> None:
        counts = (sizes // SAMPLE_STRIDE).clip(FEWEST_SAMPLED, MOST_SAMPLED)
        within = np.random.default_rng(0).integers(sizes.repeat(counts))
        self._places = np.sort((sizes.cumsum() - sizes).repeat(counts) + within)
        self._starts = counts.cumsum() - counts
        # The running energy of the pod's own gradient, and that of the sum for each pod.
        self._energies = np.zeros((2, len(sizes)))
        self._round: list[NDArray[np.float64]] = []

    def shares(self) -> Floats:
        """About 1 for independent gradients, more for like ones, and less where they cancel."""
        own, total = self._energies + 1e-200
        return np.asarray(np.minimum(total / own, 2), np.float32)

    def see_own(self, values: Floats) -> None:
        self._round = [self._energy(values)]

    def see_sum(self, total: Floats, pods: int) -> None:
        if self._round and pods > 1:
            self._round[1:] = [self._energy(total) / pods]

    def abandon(self) -> None:
        self._round = []

    def commit(self) -> None:
        if len(self._round) == 2 and np.isfinite(latest := np.array(self._round)).all():
            self._energies += (latest - self._energies) / rule.AGREEMENT_STEPS
        self.abandon()

    def _energy(self, values: Floats) -> NDArray[np.float64]:
        return np.add.reduceat(np.square(values.take(self._places), dtype=np.float64), self._starts)
