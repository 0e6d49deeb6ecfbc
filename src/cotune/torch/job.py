"""A session that also reads the loader, and makes the backward passes and the updates."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import nullcontext
from typing import Any, cast

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from cotune.torch.data import dry_run
from cotune.torch.data.batches import Batches
from cotune.torch.data.contract import DataOrder
from cotune.torch.data.resizing import Resizer, Trial
from cotune.torch.data.resumable import Resumable
from cotune.torch.session import Session
from cotune.torch.source import Batch
from cotune.torch.step import SessionStep, StepResult
from cotune.torch.update.rates import Rates
from cotune.torch.update.schedule import Schedule


class Step(SessionStep[Batch]):
    """Iterate over it for micro-batches, call `backward` on each one's loss, and then `commit`."""

    def __init__(self, *parts: Any) -> None:
        super().__init__(*parts)
        self._batches = cast("Batches[Batch]", self.data)
        self._resizer = cast("Resizer[Batch]", self.sizes)
        # By micro-batch that is loaded, the weight of its loss and count.
        self._weights: list[float] = []
        # Set in a copy of the process, which ends with it.
        self.trial: Trial | None = None
        self._spent = self._batches.spent(self.progress, self.all_micro_batches)

    def _scripts_pass(self) -> Any:
        return nullcontext()

    def peek(self, most: int) -> list[Batch]:
        if not self.taken and self.can_load:
            self.trial = self._resizer.fork(self.gradients.parameters, self.buffers.offer_changes)
            if self.trial:
                self.loaded, self.micro_batches = deque(self.trial.batches), 0
        return super().peek(most)

    def load(self) -> Batch:
        self._weights.append(self._resizer.weight(self._batches.next_share))
        return super().load()

    def backward(self, loss: Tensor, *, count: float | Tensor) -> None:
        """`loss` is the sum, not the mean, over the micro-batch's `count` samples or tokens."""
        number = self.given - 1
        if number >= 0 and (weight := self._weights[number]) != 1:
            loss, count = loss * weight, count * weight
        # A sharded pod's other workers wait for this pass.
        counts = self.record(loss, count=count) or self.gradients.pod_shards > 1
        if self.trial:
            return self.trial.backward(loss, float(count))
        if counts and number not in self._spent:
            self.run_backward(loss, float(count))

    def commit(self) -> StepResult:
        """Exchange, divide by the global count, clip, and update the weights."""
        if self.trial:  # The script has passed over one of its batches.
            dry_run.leave(dry_run.FAILED)
        return super().commit()

    @property
    def is_own(self) -> bool:
        return super().is_own and not self.trial


class Job(Session[Batch]):
    """Trains `model` on every worker of a launch. It takes all of a `Session`'s `options`.

    for step in job.steps():
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss, count=len(labels))
        result = step.commit()
    """

    step_type = Step
    script_steps = False

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        loader: Iterable[Batch],
        *,
        lr: Callable[[int], float] | None = None,
        scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
        sharded: bool | None = None,
        data_order: DataOrder | None = None,
        data_id: str | None = None,
        # Speeds up a job that has a slow worker at accumulation 1. It is off as it runs the loop's
        # body in a fork, whose one trial proves nothing for other batches. Turn it on if the loss
        # is a sum over samples. See journal/slow-workers.md.
        resize_batches: bool = False,
        **options: Any,
    ) -> None:
        self._lr, self._scheduler = lr, scheduler
        data = Resumable(loader, sharded=sharded, data_order=data_order, data_id=data_id)
        data.resizes = resize_batches
        super().__init__(model, optimizer, data, **options)

    def make_rates(self, *parts: Any) -> Rates:
        return Schedule(*parts, lr=self._lr, scheduler=self._scheduler)

    def steps(
        self, evaluate: Callable[[], object] | None = None, every: int | None = None
    ) -> Iterator[Step[Batch]]:
        return cast("Iterator[Step[Batch]]", super().steps(evaluate, every))
