"""When a lead has the state copied in the workers' memory, for going back to it."""

from cotune.core.configuration import Configuration
from cotune.core.jobs import JobSpec

# While a job is off its owner's setting, its state is copied this often, against a divergence;
# or less often, where a worker's part takes over a two-hundredth of that to pack.
COPY_EVERY_S, _TRAINING_PER_COPYING = 30.0, 200
PACKING_SPEED, _STATE_PER_GRADIENT = 1e9, 3


class RollbackSchedule:
    """For one generation. None is taken before step `trusted_from`.

    `is_lacking`: it began from a copy or a checkpoint, after which the workers keep no copy.
    """

    def __init__(self, now: float, spec: JobSpec, is_lacking: bool, trusted_from: int) -> None:
        self._copied_at, self._spec = now, spec
        self._is_lacking, self._trusted_from = is_lacking, trusted_from

    def due(
        self, now: float, step: int, before: Configuration, after: Configuration, is_healthy: bool
    ) -> bool:
        """If so, it counts as taken."""
        is_due = is_healthy and step >= self._trusted_from and self._is_wanted(now, before, after)
        self._copied_at, self._is_lacking = now if is_due else self._copied_at, False
        return is_due

    def _is_wanted(self, now: float, before: Configuration, after: Configuration) -> bool:
        """A trial's copy is of the step before it, and stays for as long as it lasts."""
        if before.risky or after.risky:
            return after.risky and (self._is_lacking or not before.risky)
        size = self._spec.unscaled_bytes or self._spec.gradient_bytes
        copying_s = (_STATE_PER_GRADIENT * size + self._spec.untrained_bytes) / PACKING_SPEED
        every = _TRAINING_PER_COPYING * copying_s / min(self._spec.pod_sizes.values(), default=1)
        is_due = now - self._copied_at >= max(COPY_EVERY_S, every)
        return after.setting != self._spec.default and is_due
