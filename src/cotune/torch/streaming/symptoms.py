"""Signs that a model suffers because its pods step and normalise before they hear the others.

journal/bugs/streaming-harmed-models-unlike-the-corpus.md has the readings behind the limits.
"""

from collections.abc import Sequence

import numpy as np

from cotune.core.gradients import Floats
from cotune.torch.tensors.buffers import Buffers, Offered

# A running mean spans about so many steps. It starts from zero, so no few steps decide.
_SPAN = 32
# A tensor comes and goes if it has woken so often, and was idle in over this share of the steps.
_WAKINGS, _IDLE_SHARE = 4, 1 / 10
# A batch's mean may swing by this share of the variance, which sampling gives to a batch of two.
_SWING = 1 / 2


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
