"""When a lead takes a snapshot of one generation, and when it trusts it enough to publish it."""

from cotune.core.entries import Manifest


class Snapshots:
    """A snapshot is first uploading, then uploaded, then published until it is acknowledged."""

    def __init__(self, now: float, restored_step: int, healthy_steps: int) -> None:
        self._healthy_steps = healthy_steps
        self._taken_at = now
        self._uploading = False
        self._uploaded: Manifest | None = None
        self._uploaded_step = restored_step
        self.published: Manifest | None = None
        # The controller has asked for one ahead of time.
        self.wanted = False
        # The newest steps that have committed, were risky, and showed a sign of divergence.
        self.committed_step = restored_step
        self.risky_step = -1
        self.unhealthy_step = -1

    def due(self, now: float, step: int, every: float) -> bool:
        """If so, it counts as uploading."""
        if not (self.wanted or now - self._taken_at >= every):
            return False
        if self._uploading or self._uploaded or self.published:
            return False
        if self.risky_step >= step or self.unhealthy_step >= step - 1:
            return False
        self._uploading, self._taken_at, self.wanted = True, now, False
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
            vouched = self.unhealthy_step < self.committed_step
        else:
            in_doubt_until = max(manifest.step, self.risky_step, self.unhealthy_step)
            vouched = self.committed_step - in_doubt_until >= self._healthy_steps
        if vouched:
            self.published, self._uploaded = manifest, None
        return vouched
