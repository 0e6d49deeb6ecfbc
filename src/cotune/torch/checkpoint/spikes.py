"""Whether training has just spiked, so that its weights may yet diverge."""

import math

import msgspec

from cotune.worker.core.lead import HEALTHY_STEPS

_SPIKE = 10.0
# A level rises by the first factor at most, and sinks by the second. So it settles above nine
# values in ten, and does not keep up with a divergence.
_RISE, _SINK = 1.2, 0.98


class SpikeDetector(msgspec.Struct):
    """The same on every worker."""

    steps: int = 0
    # The usual size of a loss, and of a rate times its gradient.
    levels: tuple[float, float] = (0.0, 0.0)
    # How many more steps must follow the last spike.
    owed: int = 0
    # How often in a row the loss has spiked over the last one, and over its highest level.
    climbs: int = 0
    last_loss: float = 0.0
    highest_level: float = 0.0

    @property
    def is_running_away(self) -> bool:
        return self.climbs > 1

    def observe(self, loss: float, rate: float, gradient_norm: float) -> None:
        """Of an applied step. What is not known is NaN."""
        reach = math.prod(1.0 if math.isnan(it) else abs(it) for it in (rate, gradient_norm))
        self.steps, self.owed = self.steps + 1, max(self.owed - 1, 0)
        self.levels = self._follow(self.levels[0], abs(loss)), self._follow(self.levels[1], reach)
        self.highest_level = max(self.highest_level, self.levels[0])
        has_climbed = abs(loss) > _SPIKE * max(self.last_loss, self.highest_level)
        self.climbs, self.last_loss = (self.climbs + 1) * has_climbed, abs(loss)

    def _follow(self, level: float, value: float) -> float:
        if not 0 < value < math.inf:
            return level
        if not level or self.steps <= HEALTHY_STEPS:  # A warm-up may begin at next to nothing.
            return max(level, value)
        if value > _SPIKE * level:
            self.owed = HEALTHY_STEPS
        return min(max(value, _SINK * level), _RISE * level)
