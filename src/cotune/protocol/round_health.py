"""The lead's judgement of a generation: whether it has diverged, and which snapshots to keep.

A job can never go back past an acknowledged checkpoint, so a poisoned one would end it for good.
Ranks upload a snapshot at once, but it counts for nothing until its manifest is published.
"""

import math
from dataclasses import dataclass, field

from cotune.core.entries import Manifest, Shard
from cotune.core.measurements import Measurement

# Steps in a row that must go well after a snapshot before it is published.
PROBATION_STEPS = 4
# Steps in a row, with a loss that is not finite, that end a generation.
NON_FINITE_LOSS_LIMIT = 5
# The same for skips with a finite loss. A loss scaler halves 2^16 once a skip until it fits.
SKIP_LIMIT = 25
RETRY_AFTER_S = 30.0


def _loss_is_finite(measurement: Measurement) -> bool:
    loss = measurement.signals.loss
    return loss is None or math.isfinite(loss)


def is_healthy(measurement: Measurement) -> bool:
    return not measurement.skipped and _loss_is_finite(measurement)


class Divergence:
    def __init__(self) -> None:
        self._unhealthy = 0
        self._non_finite = 0

    def observe(self, measurement: Measurement) -> str | None:
        """Say why the generation must end, if it must."""
        self._unhealthy = 0 if is_healthy(measurement) else self._unhealthy + 1
        self._non_finite = 0 if _loss_is_finite(measurement) else self._non_finite + 1
        if self._non_finite >= NON_FINITE_LOSS_LIMIT:
            return f"the loss was not finite in {self._non_finite} steps in a row"
        if self._unhealthy >= SKIP_LIMIT:
            return f"{self._unhealthy} steps in a row were skipped"
        return None


@dataclass
class _Candidate:
    step: int
    healthy_steps_needed: int
    shards: dict[int, Shard] = field(default_factory=dict)


class Snapshots:
    """Follows one snapshot at a time, from the decision to take it to its manifest."""

    def __init__(self, generation: int, shards: int, every: float, now: float) -> None:
        self._generation = generation
        self._shards = shards
        self._every = every
        self._due = now + every
        self._not_before = now
        self._candidate: _Candidate | None = None

    def take_after(self, now: float, step: int, *, risky: bool, asked: bool) -> bool:
        """Decide at the commit of `step`. `risky`: it, or the next, runs in a risky trial."""
        if risky:
            if self._candidate:
                self._candidate, self._due = None, now
            return False
        if self._candidate or now < self._not_before or not (asked or now >= self._due):
            return False
        self._candidate = _Candidate(step, PROBATION_STEPS)
        self._due = now + self._every
        return True

    def take_last(self, step: int) -> None:
        """The job has finished, so no step can vouch for this snapshot, and none will use it."""
        if not self._candidate or self._candidate.step != step:
            self._candidate = _Candidate(step, 0)
        self._candidate.healthy_steps_needed = 0

    def observe(self, measurement: Measurement) -> None:
        candidate = self._candidate
        if candidate and measurement.step > candidate.step:
            needed = max(0, candidate.healthy_steps_needed - 1)
            candidate.healthy_steps_needed = needed if is_healthy(measurement) else PROBATION_STEPS

    def uploaded(self, step: int, index: int, shard: Shard) -> None:
        if self._candidate and self._candidate.step == step:
            self._candidate.shards[index] = shard

    def failed(self, now: float, step: int) -> bool:
        """The store refused a shard. Returns whether that cost the snapshot being followed."""
        if not self._candidate or self._candidate.step != step:
            return False
        self._candidate = None
        self._due = self._not_before = now + min(self._every, RETRY_AFTER_S)
        return True

    def publish(self) -> Manifest | None:
        """Hand over the snapshot, once, when the store holds it all and it has proved sound."""
        candidate = self._candidate
        if not candidate or candidate.healthy_steps_needed or len(candidate.shards) < self._shards:
            return None
        self._candidate = None
        shards = tuple(candidate.shards[index] for index in range(self._shards))
        return Manifest(self._generation, candidate.step, shards)
