"""When a lead takes a snapshot, and when it trusts it enough to publish it."""

from math import isfinite, sqrt

from cotune.core.entries import Entry, Manifest
from cotune.core.measurements import Signals

# Faults bring snapshots no closer than this, nor than so many times what one takes.
SHORTEST_INTERVAL_S, _LEAST_COSTS_APART = 30.0, 10
# Bytes a second, until a snapshot has been timed.
_ASSUMED_RATE = 5e8
# Of `checkpoint_every`, after a refusal.
_RETRY_WAIT = 0.25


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


def interval_s(longest_s: float, cost_s: float, trained_s: float, faults: int) -> float:
    """Young's rule, which makes least of the time spent saving and the time lost going back.

    The cost is a snapshot's whole time, its queue included, so a busy store is asked less often.
    """
    best_s = sqrt(2 * cost_s * trained_s / faults) if faults else longest_s
    return min(max(best_s, _LEAST_COSTS_APART * cost_s, SHORTEST_INTERVAL_S), longest_s)


def assumed_cost_s(last: Manifest | None) -> float:
    return 1 + sum(shard.size for shard in (last.shards if last else ())) / _ASSUMED_RATE


class Snapshots:
    """A snapshot is first uploading, then uploaded, then published until it is acknowledged."""

    def __init__(
        self,
        now: float,
        restored_step: int,
        healthy_steps: int,
        first_wait: float = 1.0,
        unsaved_steps: int = 0,
        faults: int = 0,
        cost_s: float = 0.0,
    ) -> None:
        """`faults` are all that have sent the job to the store. A snapshot may take `cost_s`."""
        self._began_at, self._faults, self.cost_s = now, faults, cost_s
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

    def note_commit(self, now: float, step: int) -> None:
        """The opening may have waited long for a state, which is no part of a step's time."""
        if step == self._restored_step and not self.is_under_way:
            self._began_at = self._taken_at = now

    def skip_wait(self) -> None:
        if not self.is_under_way:
            self._wait = 0.0

    def retry_soon(self) -> None:
        self._wait = _RETRY_WAIT

    def due(self, now: float, step: int, every: float) -> bool:
        """If so, it counts as uploading."""
        step_s = (now - self._began_at) / max(step - self._restored_step, 1)
        every = min(self._wait * every, interval_s(every, self.cost_s, step * step_s, self._faults))
        # Steps that were carried over are taken to have been as long as these.
        age = 1 + self._unsaved_steps / max(step - self._restored_step, self._healthy_steps, 1)
        if (now - self._taken_at) * age < every:
            return False
        if self.is_under_way or self.published:
            return False
        if self.risky_step >= step or self.unhealthy_step >= step - 1:
            return False
        self._uploading, self._taken_at, self._wait = True, now, 1.0
        self._unsaved_steps = 0
        return True

    def uploaded(self, manifest: Manifest | None, now: float) -> None:
        self.cost_s = now - self._taken_at if manifest and self._uploading else self.cost_s
        self._uploading = False
        # The job's final snapshot may overtake an earlier one.
        if manifest and manifest.step > self._uploaded_step:
            # A job's end needs an acknowledgement, so that step may come again.
            self._uploaded, self._uploaded_step = manifest, manifest.step - manifest.is_crossing

    def drop(self) -> None:
        """The one under way may have a wrong worker's shards."""
        self._uploading, self._uploaded = False, None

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
