"""Decides when a job has reached its target, from as few evaluations as will do."""

from math import exp, log

from torch import nn

from cotune.workloads.workload import Workload

# Progress is counted in batches: steps times accumulation.
FIRST_EVALUATION = 100
# The next evaluation comes this share of the way to where the loss is expected to reach its target,
# and within these multiples of the batches so far.
STRIDE = 0.7
SOONEST, LATEST = 1.03, 2.0


class Judge:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self.due: float = FIRST_EVALUATION
        # (batches, held-out loss) of each evaluation.
        self.curve: list[tuple[int, float]] = []

    def reached(self, model: nn.Module, batches: int) -> bool:
        """Evaluates if one is due."""
        if batches < self.due:
            return False
        loss = self._workload.held_out_loss(model)
        self.curve.append((batches, loss))
        self.due = batches * self._growth(batches, loss)
        return loss <= self._workload.target_loss

    def _growth(self, batches: int, loss: float) -> float:
        first_batches, first_loss = self.curve[0]
        if not loss < first_loss:
            return LATEST
        log_ratio_left = (
            (loss - self._workload.target_loss) / (first_loss - loss) * log(batches / first_batches)
        )
        return max(SOONEST, exp(min(STRIDE * log_ratio_left, log(LATEST))))
