"""Where a job is now, and so the earliest step at which a change can land."""

from cotune.core.messages import REPORT_GAP

# For the trips from the lead and back to it. Deferrals raise it where the network is slower.
_TRIPS_S = 0.01
_MAX_DOUBLINGS = 10.0
# Each change that lands takes back this much of a doubling.
_RELIEF = 0.25
_SHORTEST_STEP_S = 1e-3


class StepEstimate:
    __slots__ = ("_doublings", "_report_gap", "announced", "heard_at", "known_since", "step_s")

    def __init__(self, now: float, control_interval: float) -> None:
        self.announced = 0
        self.heard_at = self.known_since = now
        self.step_s = control_interval
        self._report_gap = REPORT_GAP * control_interval
        self._doublings = 0.0

    def earliest_step(self, now: float, write_s: float) -> int:
        """The first step that the lead is unlikely to announce before it hears of a change.

        It errs early. A miss costs one more write, but a step too many may cost a minute.
        """
        # Had a step committed after the gap, the lead would have reported it.
        unreported_s = min(now - self.heard_at, self._report_gap)
        margin_s = (_TRIPS_S + 1.5 * write_s) * 2.0**self._doublings
        steps = (unreported_s + margin_s) / max(self.step_s, _SHORTEST_STEP_S)
        return self.announced + 1 + int(steps)

    def reached(self, now: float, announced: int) -> None:
        self.announced, self.heard_at = announced, now

    def reports_every(self, seconds: float) -> None:
        self._report_gap = seconds

    def missed(self) -> None:
        self._doublings = min(self._doublings + 1, _MAX_DOUBLINGS)

    def landed(self) -> None:
        self._doublings = max(self._doublings - _RELIEF, 0.0)
