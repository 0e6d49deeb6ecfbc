"""Notices a job that the spine holds up, and that lacks only its owner's word to send less."""

from cotune.core.harm import IID_ADVICE
from cotune.core.jobs import JobSpec, as_typed
from cotune.core.measurements import Measurement

# The wait is judged over this many steps or more, and this long or longer.
_STEPS, _SECONDS = 3, 5.0
_WORTH_SAYING = 0.25


class SpineWait:
    def __init__(self) -> None:
        self._steps, self._step_s, self._spine_s, self._compute_s = 0, 0.0, 0.0, 0.0
        self._has_said = False

    def hint(self, spec: JobSpec, step: Measurement) -> str | None:
        """Call for each step. Gives a line for the log, once."""
        if self._has_said or not step.parts:
            return None
        self._steps += 1
        self._step_s += step.step_s
        self._spine_s += step.parts.spine_s
        self._compute_s += step.compute_s
        if self._steps < _STEPS or self._step_s < _SECONDS:
            return None
        share = self._spine_s / self._step_s
        ways = [spec.hint_to_mirror(self._compute_s, self._spine_s)]
        self._steps, self._step_s, self._spine_s, self._compute_s = 0, 0.0, 0.0, 0.0
        if options := spec.options_to_stream:
            risk = "which sends far less, but can raise its final loss"
            ways += [
                f"With {as_typed(options)} it may stream, {risk}",
                IID_ADVICE * (not spec.iid_data),
            ]
        if share < _WORTH_SAYING or step.setting.kind.pods_differ or not any(ways):
            return None
        self._has_said = True
        wait = f"the job waits for the spine for {share:.0%} of its time"
        return ". ".join(filter(None, (wait, *ways)))
