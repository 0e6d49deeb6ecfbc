"""What an owner's training script would do with a workload, on a cluster or in emulation."""

import os
from typing import Any

from torch.utils.data import DataLoader

from cotune.lab.workloads.workload import Batch, Workload
from cotune.torch import Job
from cotune.torch.job import Step
from cotune.torch.launch import Launch
from cotune.torch.update.updater import StepResult


class Rate:
    """Warms up by steps, as a larger batch needs no fewer to settle, and anneals by batches."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self.steps = self.batches = 0

    def __call__(self, samples_seen: int) -> float:
        return self._workload.rate_at(self.steps + 1, accumulation=1, batches=self.batches)

    def state_dict(self) -> dict[str, Any]:
        return {"steps": self.steps, "batches": self.batches}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.steps, self.batches = state["steps"], state.get("batches", state["steps"])


def loader(workload: Workload) -> DataLoader[Batch]:
    workers = Launch.read(os.environ).workers
    micro_batch = max(1, workload.batch_size // workers)
    numbers: Any = range(workload.samples)
    return DataLoader(numbers, micro_batch, shuffle=True, collate_fn=workload.batch)


class Script:
    """One rank's. `options` go to the `Job`."""

    def __init__(self, workload: Workload, seed: int, **options: Any) -> None:
        self._workload = workload
        self.model, self.rate = workload.seeded_model(seed), Rate(workload)
        self.optimizer = workload.optimizer(self.model.parameters())
        self.job = Job(
            self.model,
            self.optimizer,
            loader(workload),
            held_out_target=workload.target_loss,
            lr=self.rate,
            stateful_schedule=True,
            lr_scaling=workload.rate_scaling,
            max_grad_norm=workload.max_grad_norm,
            seed=seed,
            shared={"warm_up": self.rate},
            **options,
        )

    def feed(self, step: Step[Batch]) -> None:
        for batch in step:
            loss, count = self._workload.loss(self.model, batch)
            step.backward(loss, count=count)

    def note(self, result: StepResult) -> None:
        self.rate.steps += result.applied
        self.rate.batches += result.applied * result.setting.accumulation
