"""Each recipe's loss against phase: a falling curve whose slope is free, but seldom abrupt."""

import math

import numpy as np

from cotune.tuning.arrays import Indices, Reals
from cotune.tuning.learning.observations import RIPPLE_PHASE, Observations
from cotune.tuning.learning.slowdown import FADING, SPREAD, WARM_UP_PHASE
from cotune.tuning.learning.trace import BLOCK_PHASE, Trace, phase_of

# The slope is constant within a cell of phase.
CELL = 2 * BLOCK_PHASE
# The curve is carried on at its mean slope over this much phase, as its last cells are noisy.
_LATELY = 1.0


class Curves:
    """The logarithm of each slope is a Gaussian process about the mean fall so far."""

    def __init__(self, seen: Observations, before: "Curves | None") -> None:
        self._recipes = seen.recipes
        self._cells = np.arange(phase_of(0.0), seen.end_phase.max() + 1, CELL)
        members = [seen.has_loss & (seen.recipe == index) for index in range(len(seen.recipes))]
        losses = [seen.loss[each] if each.any() else np.zeros(1) for each in members]
        self._last_phases = [float(seen.end_phase[each].max(initial=0.0)) for each in members]
        # Where each curve starts, roughly, and how far it falls.
        self.tops = np.array([each.max() for each in losses])
        self.scales = np.maximum([np.ptp(each) for each in losses], np.abs(self.tops) / 10) + 1e-12
        self._usual = np.log(self.scales / np.maximum(self._last_phases, WARM_UP_PHASE))[:, None]
        self.offsets = np.zeros((len(losses), len(self._cells)))
        for index, recipe in enumerate(self._recipes):
            if before and recipe in before._recipes:
                slopes = np.interp(self._cells, before._cells, before._slopes(recipe))
                self.offsets[index] = np.log(slopes) - self._usual[index]

        apart = np.abs(self._cells[:, None] - self._cells)
        scaled = math.sqrt(3) * apart / FADING
        # The offsets' covariance has a smooth part, and a rough one, given at a roughness of 1.
        self.bends = SPREAD**2 * (1 + (1 + scaled) * np.exp(-scaled))
        self.ripples = 4 * np.exp(-apart / RIPPLE_PHASE)

    def falls(self, recipe: Indices, phases: Reals) -> tuple[Reals, Reals]:
        """`phases` has some for each block. Gives, for each block, its mean fall within each cell,
        and the slope at each of its phases."""
        inside = phases[:, :, None] - self._cells
        slopes = np.exp(self._usual + self.offsets)[recipe]
        is_here = (inside >= 0) & (inside < CELL)
        return slopes * inside.clip(0.0, CELL).mean(axis=0), (slopes * is_here).sum(axis=2)

    def phase_reaching(self, recipe: str, trace: Trace, target: float) -> float:
        """Along the curve as far as any job has gone, and from there as a power law."""
        if recipe not in self._recipes:
            return math.nan
        phase, loss = phase_of(trace.progress), self._level(recipe, trace)
        seen = max(self._last_phases[self._recipes.index(recipe)], phase)
        ends = np.clip(self._cells + CELL, phase, seen)
        losses = loss - np.cumsum(self._slopes(recipe) * np.diff(ends, prepend=phase))
        if losses[-1] <= target:
            return float(np.interp(-target, -losses, ends))
        # A job that the last fit left out may have gone past the last cell.
        end = min(seen, self._cells[-1] + CELL)
        lately = np.diff(np.clip(self._cells + CELL, end - _LATELY, end), prepend=end - _LATELY)
        last, slope = float(losses[-1]), float(self._slopes(recipe) @ lately) / _LATELY
        return seen + (last * math.log(last / target) if target > 0 else last - target) / slope

    def _level(self, recipe: str, trace: Trace) -> float:
        """A job's present loss: its recent ones, each carried forward along the curve."""
        edges = np.array(trace.edges())
        middles = (edges[:-1] + edges[1:]) / 2
        bounds = np.append(self._cells, self._cells[-1] + CELL)
        by_bound = np.append(0.0, np.cumsum(self._slopes(recipe)) * CELL)
        since = np.interp(edges[-1], bounds, by_bound) - np.interp(middles, bounds, by_bound)
        loss, samples = np.array([(b.loss.value, b.loss_batches) for b in trace.blocks]).T
        weights = samples * np.exp((middles - edges[-1]) / RIPPLE_PHASE)
        return float(np.average(np.nan_to_num(loss) - since, weights=weights))

    def _slopes(self, recipe: str) -> Reals:
        index = self._recipes.index(recipe)
        return np.asarray(np.exp(self._usual[index] + self.offsets[index]))
