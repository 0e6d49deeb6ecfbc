"""Signs that a model suffers because its pods clip, step and normalise before they hear the others.

journal/bugs/streaming-harmed-models-unlike-the-corpus.md has the readings behind the limits.
"""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise, starmap

import numpy as np

from cotune.core.gradients import Floats
from cotune.torch.tensors.buffers import Buffers, Offered

# A running mean spans about so many steps. It starts from zero, so no few steps decide.
_SPAN = 32
# Of a step's gradient, the share that a pod's clip may weigh otherwise than the job's would.
# It is half as much again as any model of the corpus shows.
_MISWEIGHED = 1 / 8
# A tensor comes and goes if it has woken so often, and was idle in over this share of the steps.
_WAKINGS, _IDLE_SHARE = 4, 1 / 10
# A batch's mean may swing by this share of the variance, which sampling gives to a batch of two.
_SWING = 1 / 2
# A row is new if a step gives it so many times the energy of all those before.
_NEW_ROW = 4
# Fewer or shorter rows than these seem new by chance.
_FEWEST_ROWS, _SHORTEST_ROW = 64, 8
# Between these steps of a matrix, new rows may bring it so many steps' worth of its gradient.
_ROWS_FROM, _ROWS_UNTIL, _FROM_NEW_ROWS = 8, 32, 1.0


class UnevenClips:
    """A spike fills the job's whole limit, but only its own pod's share of that."""

    def __init__(self) -> None:
        self._limit, self.reading = math.inf, 0.0

    def observe(self, norms: Sequence[float], own: float, own_factor: float) -> bool:
        """A script's limit shows only as it binds, and is taken to be every pod's."""
        if own_factor < 1 - 1e-3:
            self._limit = own * own_factor
        elif own > self._limit:
            self._limit = math.inf
        clipped = [min(norm, self._limit) for norm in norms]
        if kept := sum(clipped):
            pairs, factor = zip(clipped, norms, strict=True), kept / sum(norms)
            misweighed = sum(abs(each - factor * norm) for each, norm in pairs) / kept
            self.reading += (misweighed - self.reading) / _SPAN
        return self.reading > _MISWEIGHED


class IdleTensors:
    """An adaptive optimizer takes a whole step on one pod's gradient, and only its share lands."""

    def __init__(self, sizes: Sequence[int]) -> None:
        edges = np.unique(np.cumsum([0, *sizes]))
        self._starts, self._stops, self._steps = edges[:-1], edges[1:], 0
        self._idle_steps, self._wakings = np.zeros((2, len(self._starts)), int)
        self._were_idle = np.zeros(len(self._starts), bool)

    def observe(self, gradient: Floats) -> bool:
        are_idle = gradient[self._starts] == 0
        for index in np.flatnonzero(are_idle):
            are_idle[index] = not gradient[self._starts[index] : self._stops[index]].any()
        self._wakings += self._were_idle & ~are_idle
        self._idle_steps += are_idle
        self._were_idle, self._steps = are_idle, self._steps + 1
        are_rare = self._idle_steps > _IDLE_SHARE * self._steps
        return bool((are_rare & (self._wakings >= _WAKINGS)).any())


class RareRows:
    """A softmax pushes each class down at every step, and up only when that class comes.

    The first such step calms an adaptive optimizer. But each pod that has not had one pushes on at
    its full rate. A table's rows rest between their turns, so they are not counted.
    """

    def __init__(self, shapes: Sequence[Sequence[int]]) -> None:
        spans = starmap(slice, pairwise([0, *accumulate(map(math.prod, shapes))]))
        self._watched = [
            _Rows(span, sides, pattern)
            for span, shape in zip(spans, shapes, strict=True)
            if len(shape) > 1 and all(shape)
            for sides, pattern in (((shape[0], -1), "ij,ij->i"), ((-1, shape[-1]), "ij,ij->j"))
            if max(sides) >= _FEWEST_ROWS and math.prod(shape) >= _SHORTEST_ROW * max(sides)
        ]
        self.reading = 0.0

    def observe(self, gradient: Floats) -> bool:
        self.reading = max([self.reading, *(each.observe(gradient) for each in self._watched)])
        self._watched = [each for each in self._watched if each.steps < _ROWS_UNTIL]
        return self.reading > _FROM_NEW_ROWS


class _Rows:
    """A matrix's rows, or its columns."""

    def __init__(self, span: slice, sides: tuple[int, int], pattern: str) -> None:
        self._span, self._sides, self._pattern = span, sides, pattern
        # By row, its energy and its steps with any. The first step gives their length.
        self._energies, self._live_steps = np.zeros((2, 1))
        self.steps, self._from_new = 0, 0.0

    @np.errstate(all="ignore")
    def observe(self, gradient: Floats) -> float:
        matrix = gradient[self._span].reshape(self._sides)
        norms = np.sqrt(np.einsum(self._pattern, matrix, matrix), dtype=float)
        if 0 < (total := norms.sum()) < math.inf:
            shares, self.steps = norms / total, self.steps + 1
            if self.steps > _ROWS_FROM:
                are_new = shares**2 > _NEW_ROW * self._energies
                self._from_new += shares.sum(where=are_new & (2 * self._live_steps >= self.steps))
            self._energies = self._energies + shares**2
            self._live_steps = self._live_steps + (shares > 0)
        return self._from_new


class SwingingStatistics:
    """If one step moves a layer's mean by its deviation, no pod's will fit the agreed weights."""

    def __init__(self) -> None:
        self._batch_means: dict[int, Floats] = {}
        self.reading = 0.0

    @np.errstate(all="ignore")
    def observe(self, offered: Offered, buffers: Buffers) -> bool:
        changed, swing = buffers.running_averages(offered), 0.0
        for place, data in changed.get("running_mean", {}).items():
            # A layer's variance is its next buffer.
            variance = changed.get("running_var", {}).get(place + 1)
            if variance and (momentum := buffers.momentum(place)):
                new, old, spread = map(_floats, (data, buffers.agreed(place), variance))
                mean = old + (new - old) / np.float32(momentum)
                change, self._batch_means[place] = mean - self._batch_means.get(place, mean), mean
                swing = max(swing, float(np.nan_to_num(change**2 / 2 / spread).clip(max=2).mean()))
        self.reading += (swing - self.reading) / _SPAN
        return self.reading > _SWING


def _floats(data: bytes) -> Floats:
    return np.frombuffer(data, np.float32)
