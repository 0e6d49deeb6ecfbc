"""Notices a job that the spine holds up, and that lacks only its owner's word to send less."""

from math import ceil

from cotune.core.harm import IID_ADVICE
from cotune.core.jobs import JobSpec, as_typed
from cotune.core.measurements import Measurement

# The wait is judged over this many steps or more, and this long or longer.
_STEPS, _SECONDS = 3, 5.0
_WORTH_SAYING = 0.25


def _lacks_word_to_rest(spec: JobSpec) -> bool:
    if spec.never_rests or spec.first_pod is None or any(it.kind.rests for it in spec.offered):
        return False
    sizes = spec.pod_sizes[spec.first_pod], min(spec.pod_sizes.values())
    alone, mirrored = (ceil(spec.workers / size) for size in sizes)
    return alone < mirrored and not spec.default.landing


class SpineWait:
    def __init__(self) -> None:
        self._steps, self._step_s, self._spine_s, self._compute_s = 0, 0.0, 0.0, 0.0
        self._has_said = False

    def hint(self, spec: JobSpec, step: Measurement) -> str | None:
        """Call for each step. Gives a line for the log, once."""
        if self._has_said or not step.parts:
            return None
        if step.setting.kind.repeats_compute and _lacks_word_to_rest(spec):
            self._has_said = True
            return "the job mirrors at its smallest pod's pace. With rest=True, that pod may rest"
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
