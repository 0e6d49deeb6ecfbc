"""Times a run to its target held-out loss, with as few pauses for evaluation as will do.

Between evaluations it keeps copies of the weights. Once the target is met it looks through those
for the first that meets it, so that a long stride costs no accuracy.
"""

import time
from math import exp, inf, isfinite, log
from statistics import median
from typing import Any, NamedTuple

from torch import Tensor, nn

from cotune.lab.workloads.workload import Workload

# Progress is counted in batches: steps times accumulation.
FIRST_EVALUATION = 100
# The next evaluation comes this share of the way to where the loss is expected to reach its target,
# and within these multiples of the batches so far.
STRIDE = 0.7
SOONEST, LATEST = 1.03, 2.0
# The loss is noisy, so its slope is taken over at least this ratio of batches.
SLOPE_SPAN = 1.5
# Copies are at most this ratio of batches apart, or one step. Running out of room for them brings
# the evaluation forward.
RESOLUTION = 1.025
ROOM_BYTES = 256 << 20


class Moment(NamedTuple):
    batches: int
    # Since the first step began, without the time spent on judging.
    training_s: float


def _changing(model: nn.Module) -> list[Tensor]:
    return [*(weight for weight in model.parameters() if weight.requires_grad), *model.buffers()]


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
        self._copies: list[tuple[Moment, list[Tensor]]] = []
        self._seen = 0
        # The first that met the target, or else the last step.
        self._moment = Moment(0, 0.0)

    @property
    def training_s(self) -> float:
        return self._moment.training_s

    @property
    def fresh_loss(self) -> float | None:
        """The held-out loss after the last step, if that was evaluated."""
        return next((loss for batches, loss in self._curve[-1:] if batches == self.batches), None)

    def begin_step(self) -> None:
        self._step_began = time.time()
        self._began = self._began or self._step_began

    def end_step(self, model: nn.Module | None, accumulation: int) -> None:
        """Evaluates `model` if that is due. A rank that only keeps count passes None."""
        ended = time.time()
        self._step_times.append(ended - self._step_began)
        self.batches += accumulation
        self._moment = Moment(self.batches, ended - (self._began or ended) - self._evaluation_s)
        if model is None:
            return
        if self.batches >= self.due:
            self._evaluate(model)
        elif self.batches + accumulation > self._seen * RESOLUTION and self._curve:
            self._keep(model)
        self._evaluation_s += time.time() - ended

    def _keep(self, model: nn.Module) -> None:
        tensors = _changing(model)
        if (len(self._copies) + 1) * sum(tensor.nbytes for tensor in tensors) > ROOM_BYTES:
            self._evaluate(model)
            return
        self._copies.append((self._moment, [tensor.detach().clone() for tensor in tensors]))
        self._seen = self.batches

    def _evaluate(self, model: nn.Module) -> None:
        loss = self._workload.held_out_loss(model)
        self._curve.append((self.batches, loss))
        self.reached, self.diverged = loss <= self._workload.target_loss, not isfinite(loss)
        self.due, self._seen = self.batches * self._growth(loss), self.batches
        if self.reached:
            met = (moment for moment, copy in self._copies if self._meets_target(model, copy))
            self._moment = next(met, self._moment)
        self._copies.clear()

    def _meets_target(self, model: nn.Module, copy: list[Tensor]) -> bool:
        """The model's own storage is set aside meanwhile, untouched."""
        tensors = _changing(model)
        own = [tensor.data for tensor in tensors]
        try:
            for tensor, kept in zip(tensors, copy, strict=True):
                tensor.data = kept
            return self._workload.held_out_loss(model) <= self._workload.target_loss
        finally:
            for tensor, data in zip(tensors, own, strict=True):
                tensor.data = data

    def outcome(self) -> dict[str, Any]:
        return {
            "reached": self.reached,
            "held_out_loss": self._curve[-1][1] if self._curve else None,
            "steps": len(self._step_times),
            "batches": self.batches,
            "batches_needed": self._moment.batches,
            "training_s": self.training_s,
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
