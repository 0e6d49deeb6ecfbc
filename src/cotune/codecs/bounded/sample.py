"""A fixed sample of each tensor's values, on which a sender takes its statistics."""

import numpy as np

from cotune.codecs.bounded.format import Ints
from cotune.core.gradients import Floats

# A tensor's sample is one value in so many, within these limits.
SAMPLE_STRIDE, FEWEST_SAMPLED, MOST_SAMPLED = 16, 32, 512
# Fewer different values than this often all shrink by chance.
_FEWEST_COMPARED = 16


class Sample:
    def __init__(self, sizes: Ints) -> None:
        self.counts = counts = (sizes // SAMPLE_STRIDE).clip(FEWEST_SAMPLED, MOST_SAMPLED)
        within = np.random.default_rng(0).integers(sizes.repeat(counts))
        self.places = np.sort((sizes.cumsum() - sizes).repeat(counts) + within)
        self.starts, self._sizes = counts.cumsum() - counts, sizes

    @np.errstate(all="ignore")
    def share(self, part: Floats, whole: Floats) -> float:
        """How much of `whole` is in `part`, given the samples of both. NaN if it is all zeros."""
        weighted = (self._sizes / self.counts).repeat(self.counts) * whole
        return float(weighted @ part / (weighted @ whole))

    def growth(self, values: Floats, last: Floats) -> tuple[Floats, Floats]:
        """By tensor, the geometric mean of its squares' growth; and the next `last`.

        That holds the size that each sampled value had when it last was not zero.
        """
        now = np.abs(values.take(self.places))
        is_live = (now > 0) & (now < np.inf)
        compared = is_live & (last > 0)
        logs = np.log(np.divide(now, last, out=np.ones(len(now)), where=compared, dtype=float))
        counts = np.add.reduceat(compared, self.starts, dtype=np.int64)
        means = np.add.reduceat(logs, self.starts) / np.maximum(counts, 1)
        is_known = np.minimum(counts, self._sizes) >= _FEWEST_COMPARED
        return np.exp(2 * means * is_known), np.where(is_live, now, last)
