"""The rule for when a worker may save: only where its last step is known to be whole.

That is so once the script has asked for its next step, or has said that this one is done; or if it
has changed nothing since the commit, and has nothing that it might yet change.
journal/whole-steps.md has the reasons.
"""

from collections.abc import Callable
from typing import Any


class StepBoundary:
    """`pending` names what the script may yet update for a step, or is empty. `fingerprint` is of
    all else that it could change, but for the weights, whose hash the engine compares.
    """

    def __init__(
        self, pending: Callable[[], str], fingerprint: Callable[[], object] | None = None
    ) -> None:
        """With no `fingerprint`, `pending` is believed: a trainer knows what its loop has left."""
        self.pending, self._fingerprint = pending, fingerprint
        # The script has been told of a step, and has not come back for the next.
        self.is_open = False
        # It has said that it is done with that step.
        self.is_done = False
        self._at_commit: object = None
        # It has changed the model or the optimizer after some step, and so may after any.
        self._has_written = False

    def open(self) -> None:
        """As a commit returns."""
        self.is_open, self.is_done = True, False
        self._at_commit = self._fingerprint() if self._fingerprint and self._checks else None

    def close(self, has_written_weights: bool) -> None:
        """As the script asks for its next step."""
        if self.is_open and self._checks:
            self._has_written = has_written_weights or self._has_changed
        self.is_open = self.is_done = False

    def note_write(self) -> None:
        """The weights have turned out to be changed, perhaps before the last `close`."""
        self._has_written |= self._checks

    def doubt(self) -> str:
        """Why the last step may not be whole. Empty if it is."""
        if not self.is_open or self.is_done:
            return ""
        if pending := self.pending():
            return f"the script may have yet to {pending}"
        if self._has_written or self._has_changed:
            return "the script changes the model or the optimizer between steps"
        return ""

    @property
    def rests_on_check(self) -> bool:
        return self.is_open and not self.is_done and self._checks

    @property
    def _checks(self) -> bool:
        return bool(self._fingerprint) and not (self._has_written or self.pending())

    @property
    def _has_changed(self) -> bool:
        return self._fingerprint is not None and self._fingerprint() != self._at_commit

    def state_dict(self) -> dict[str, bool]:
        return {"has_written": self._has_written}

    def load_state_dict(self, saved: Any, /) -> None:
        self._has_written |= bool(saved and saved["has_written"])
