"""What an owner's training script would do with a workload, on a cluster or in emulation."""

import os
from typing import Any

from torch.utils.data import DataLoader

from cotune.lab.workloads.workload import Batch, Workload
from cotune.torch import Job
from cotune.torch.job import Step
from cotune.torch.launch import Launch


def loader(workload: Workload) -> DataLoader[Batch]:
    workers = Launch.read(os.environ).workers
    micro_batch = max(1, workload.batch_size // workers)
    numbers: Any = range(workload.samples)
    return DataLoader(numbers, micro_batch, shuffle=True, collate_fn=workload.batch)


class Script:
    """One rank's. `options` go to the `Job`."""

    def __init__(self, workload: Workload, seed: int, **options: Any) -> None:
        self._workload = workload
        self.model = workload.seeded_model(seed)
        self.optimizer = workload.optimizer(self.model.parameters())
        self._accumulation = options.get("accumulation", 1)
        self.job: Job[Batch] = Job(
            self.model,
            self.optimizer,
            loader(workload),
            held_out_target=workload.target_loss,
            lr=self._rate,
            stateful_schedule=True,
            lr_scaling=workload.rate_scaling,
            max_grad_norm=workload.max_grad_norm,
            seed=seed,
            **{"steady_rate": True, **options},  # A run with a decay is given its budget.
        )

    def feed(self, step: Step[Batch]) -> None:
        for batch in step:
            loss, count = self._workload.loss(self.model, batch)
            step.backward(loss, count=count)

    def _rate(self, samples_seen: int) -> float:
        """Warms up by steps, as a larger batch needs no fewer to settle, and anneals by batches."""
        steps, batches = self.job.progress.step, self.job.own_steps * self._accumulation
        return self._workload.rate_at(steps + 1, accumulation=1, batches=batches)
