"""When a lead takes a snapshot, and when it trusts it enough to publish it."""

from math import isfinite

from cotune.core.entries import Entry, Manifest
from cotune.core.measurements import Signals


def is_in_doubt(signals: Signals, skipped: bool, was_in_doubt: bool) -> bool:
    """A round in which nothing counted has not tried the weights, and so changes nothing."""
    if signals.loss is None:
        return not signals.ends_sound if skipped else was_in_doubt
    return not isfinite(signals.loss)


def first_wait(begun: Entry) -> float:
    """The share of `checkpoint_every` that a generation trains before its first snapshot.

    It halves with each restart since the last checkpoint, so a job progresses however often faults
    come. The ledger has that count, so it outlives every process and needs no clock.
    """
    if begun.carried:  # No work was lost.
        return 1.0
    saved_in = max(1, begun.checkpoint.generation if begun.checkpoint else 0)
    return 0.5 ** max(0, begun.configuration.generation - saved_in)


class Snapshots:
    """A snapshot is first uploading, then uploaded, then published until it is acknowledged."""

    def __init__(
        self,
        now: float,
        restored_step: int,
        healthy_steps: int,
        first_wait: float = 1.0,
        unsaved_steps: int = 0,
    ) -> None:
        self._restored_step, self._unsaved_steps = restored_step, unsaved_steps
        self._healthy_steps = healthy_steps
        self._taken_at, self._wait = now, first_wait
        self._uploading = False
        self._uploaded: Manifest | None = None
        self._uploaded_step = restored_step - unsaved_steps
        self.published: Manifest | None = None
        # The newest steps that have committed, were risky, and showed a sign of divergence.
        self.committed_step = restored_step
        self.risky_step = -1
        self.unhealthy_step = -1
        # The newest step had no finite loss, so its weights may be bad too.
        self.in_doubt = False
        # As in `Signals`.
        self.unproven = False

    @property
    def is_under_way(self) -> bool:
        return self._uploading or self._uploaded is not None

    def due(self, now: float, step: int, every: float) -> bool:
        """If so, it counts as uploading."""
        # Steps that were carried over are taken to have been as long as these.
        age = 1 + self._unsaved_steps / max(step - self._restored_step, self._healthy_steps, 1)
        if (now - self._taken_at) * age < self._wait * every:
            return False
        if self.is_under_way or self.published:
            return False
        if self.risky_step >= step or self.unhealthy_step >= step - 1:
            return False
        self._uploading, self._taken_at, self._wait = True, now, 1.0
        self._unsaved_steps = 0
        return True

    def uploaded(self, manifest: Manifest | None) -> None:
        self._uploading = False
        # The job's final snapshot may overtake an earlier one.
        if manifest and manifest.step > self._uploaded_step:
            self._uploaded, self._uploaded_step = manifest, manifest.step

    def publish(self, finished: bool) -> bool:
        """Publish the uploaded snapshot, if the steps since then vouch for it."""
        manifest = self._uploaded
        if manifest is None:
            return False
        if finished:
            vouched = not self.in_doubt
        else:
            in_doubt_until = max(manifest.step, self.risky_step, self.unhealthy_step)
            vouched = self.committed_step - in_doubt_until >= self._healthy_steps
            vouched &= not self.unproven
        if vouched:
            self.published, self._uploaded = manifest, None
        return vouched
