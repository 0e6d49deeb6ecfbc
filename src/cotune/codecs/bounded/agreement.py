"""Measures, for each tensor, how far the pods' gradients agree: they may cancel, or be alike."""

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.bounded import rule
from cotune.codecs.bounded.sample import Sample
from cotune.core.gradients import Floats

Doubles = NDArray[np.float64]

# No one value counts as cancelling further than this.
_LEAST_AGREEMENT = 0.02
_TINY = 1e-100


class Agreement:
    """As with a coder, its state changes only in `commit`."""

    def __init__(self, sample: Sample) -> None:
        self._places, self._starts, self._counts = sample.places, sample.starts, sample.counts
        # By sampled value, the running means of: the square of the pod's own gradient, that of the
        # other pods' sum, their product, and the product of its own at two steps in a row.
        self._means, self._last = np.zeros((4, len(self._places))), np.zeros(len(self._places))
        # Of its own, with each tensor at unit length: a fading sum, and that of the squares. Then
        # the running means of that sum's square, and of what independent steps would make it.
        self._sums, self._sums_means = np.zeros((2, 2, len(self._places)))
        self._own: Doubles | None = None
        self._total: tuple[Floats, int, float] | None = None
        # The last sum's.
        self._energy, self._steps = 0.0, 0
        ones = np.ones(len(self._starts), np.float32)
        self.of_own = self.of_sum = rule.Likeness(ones, ones)

    def see_own(self, values: Floats) -> None:
        self._own, self._total = values.take(self._places).astype(np.float64), None

    def see_sum(self, total: Floats, pods: int, energy: float) -> None:
        if self._own is not None and pods > 1:
            self._total = total.take(self._places), pods, energy

    def abandon(self) -> None:
        self._own = self._total = None

    def commit(self) -> None:
        if (own := self._own) is not None and self._total and np.isfinite(self._total[2]):
            others = self._total[0] - own
            latest = np.stack((own * own, others * others, own * others, own * self._last))
            self._means += (latest - self._means) / rule.AGREEMENT_STEPS
            self._last = own
            self._judge(*self._total[1:], self._add_step(own))
        self.abandon()

    def _add_step(self, own: Doubles) -> Floats:
        """How far each tensor's steps add up: 1 if independent. A spike counts as any step does."""
        lengths = np.sqrt(np.add.reduceat(own * own, self._starts) + _TINY)
        unit, kept = own / lengths.repeat(self._counts), 1 - 1 / rule.AGREEMENT_STEPS
        total, squares = self._sums
        total[:], squares[:] = kept * total + unit, kept**2 * squares + unit * unit
        self._sums_means = kept * self._sums_means + (total * total, squares)
        shares = self._sums_means / (self._sums_means[1] + _TINY)
        seen, expected = np.add.reduceat(shares, self._starts, axis=1) + _TINY
        return np.asarray(seen / expected, np.float32)

    def _judge(self, pods: int, energy: float, adding_up: Floats) -> None:
        """SGD feels the largest values most, and Adam all alike, so the worse view counts."""
        own, others, shared, _ = self._means
        views = np.stack((self._means, self._means / (own + others / (pods - 1) + _TINY)), axis=1)
        owns, rests, common, lasting = np.add.reduceat(views, self._starts, axis=2)
        signal = np.maximum(common / np.sqrt(owns * rests + _TINY), abs(lasting) / (owns + _TINY))
        noise = 1 - signal.max(axis=0).clip(0, 1).astype(np.float32)
        noise *= rule.believed_share(adding_up)
        by_energy = (owns[0] + rests[0] + 2 * common[0] + _TINY) / (pods * owns[0] + _TINY)
        # A few values that cancel must not hide among many that do not.
        total = np.maximum(own + others + 2 * shared, _LEAST_AGREEMENT * pods * own)
        excess = np.add.reduceat(pods * own / (total + _TINY), self._starts) / self._counts
        by_value = rule.CHANCE_EXCESS / (excess + _TINY)
        agreement = np.minimum(by_energy, by_value).clip(0, 1).astype(np.float32)
        swing = rule.swung(self.of_own.swing.lately, self._steps, energy, self._energy)
        self._energy, self._steps = energy or self._energy, self._steps + 1
        self.of_own = rule.Likeness(agreement, noise, swing)
        # What the pods have in common adds up faster than their noise.
        self.of_sum = self.of_sum._replace(noise=noise / (noise + pods * (1 - noise)))
