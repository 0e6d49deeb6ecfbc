"""When, and for how long, faults have kept a job's workers out of touch."""

from math import inf

# A fault counts for this long after its end. Faults that are closer count as one.
CALM_S = 1.0
LOOK_EVERY_S = 0.25


class Absences:
    def __init__(self) -> None:
        self._began = self.last_at = self._pending_at = -inf
        # Of those on which the job may have acted, without the ledger having said so yet.
        self._longest_s = -inf

    def note(self, now: float, is_away: bool, is_ledger_away: bool) -> None:
        if now - self._pending_at > CALM_S:
            self._longest_s = -inf
        if is_away:
            self._began = self._began if now - self.last_at <= CALM_S else now
            self.last_at, self._longest_s = now, max(self._longest_s, now - self._began)
        if is_away or is_ledger_away:
            self._pending_at = now

    def have_lasted(self, seconds: float) -> bool:
        """Each began and ended between two looks."""
        return self._longest_s + 2 * LOOK_EVERY_S >= seconds
