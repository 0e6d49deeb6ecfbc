"""Times a run to its target held-out loss, with as few evaluations as will do."""

import time
from math import exp, inf, isfinite, log
from statistics import median
from typing import Any

from torch import nn

from cotune.lab.workloads.workload import Workload

# Progress is counted in batches: steps times accumulation.
FIRST_EVALUATION = 100
# The next evaluation comes this share of the way to where the loss is expected to reach its target,
# and within these multiples of the batches so far.
STRIDE = 0.7
SOONEST, LATEST = 1.03, 2.0
# The loss is noisy, so its slope is taken over at least this ratio of batches.
SLOPE_SPAN = 1.5


class Judge:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        # Loads the data before the clock starts.
        workload.held_out()
        self.batches = 0
        self.due: float = min(FIRST_EVALUATION, (workload.budget or inf) / 4)
        self.reached = self.diverged = False
        # (batches, held-out loss) of each evaluation.
        self._curve: list[tuple[int, float]] = []
        self._began: float | None = None
        self._step_began = self._evaluation_s = 0.0
        self._step_times: list[float] = []

    def begin_step(self) -> None:
        self._step_began = time.time()
        self._began = self._began or self._step_began

    def end_step(self, model: nn.Module | None, accumulation: int) -> None:
        """Evaluates `model` if that is due. A rank that only keeps count passes None."""
        ended = time.time()
        self._step_times.append(ended - self._step_began)
        self.batches += accumulation
        if model is None or self.batches < self.due:
            return
        loss = self._workload.held_out_loss(model)
        self._evaluation_s += time.time() - ended
        self._curve.append((self.batches, loss))
        self.reached, self.diverged = loss <= self._workload.target_loss, not isfinite(loss)
        self.due = self.batches * self._growth(loss)

    def outcome(self) -> dict[str, Any]:
        return {
            "reached": self.reached,
            "held_out_loss": self._curve[-1][1] if self._curve else None,
            "steps": len(self._step_times),
            "batches": self.batches,
            "began": self._began,
            "seconds": time.time() - (self._began or 0.0),
            "evaluation_s": self._evaluation_s,
            "first_two_steps_s": sum(self._step_times[:2]),
            "median_step_s": median(self._step_times),
            "curve": [(batches, round(loss, 4)) for batches, loss in self._curve],
        }

    def _growth(self, loss: float) -> float:
        """Takes the loss to fall in a straight line against the logarithm of the batches."""
        well_before = [point for point in self._curve if point[0] * SLOPE_SPAN <= self.batches]
        earlier_batches, earlier_loss = well_before[-1] if well_before else self._curve[0]
        if not loss < earlier_loss:
            return LATEST if len(self._curve) == 1 else SLOPE_SPAN
        slope = (earlier_loss - loss) / log(self.batches / earlier_batches)
        remaining = (loss - self._workload.target_loss) / slope
        return max(SOONEST, exp(min(STRIDE * remaining, log(LATEST))))
