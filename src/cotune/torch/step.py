"""One optimizer step, as the training script sees it."""

import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Generic

from torch import Tensor

from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError
from cotune.torch.data import dry_run
from cotune.torch.data.batches import Batch
from cotune.torch.data.resizing import Trial
from cotune.torch.engines.engine import Engine
from cotune.torch.learner import Learner
from cotune.torch.update.updater import StepResult


class Step(Generic[Batch]):
    """Iterate over it for micro-batches, call `backward` on each one's loss, and then `commit`."""

    def __init__(
        self,
        learner: Learner[Batch],
        engine: Engine,
        setting: Setting,
        on_commit: Callable[[StepResult], None],
    ) -> None:
        self.setting = setting
        self.committed = False
        self._learner, self._engine, self._on_commit = learner, engine, on_commit
        self._started = time.perf_counter()
        self._taken = self._samples = 0
        # Each with the weight of its loss and count.
        self._loaded: deque[tuple[Batch, float]] = deque()
        # Set in a copy of the process, which ends with it.
        self.trial: Trial | None = None
        self._awaits_backward = self._has_begun = False
        self._count = self._loss = self._weight = 0.0
        self._quota = learner.begin(setting)
        self._spent = learner.spent_micro_batches()

    def __iter__(self) -> Iterator[Batch]:
        while self.has_more:
            self.peek(1)
            self._begin()
            self._awaits_backward = True
            batch, self._weight = self._loaded.popleft()
            yield batch

    def peek(self, most: int) -> list[Batch]:
        """The next micro-batches of this step, which the loop over it will still give."""
        learner = self._learner
        if not self._taken and self._can_load:
            self.trial = learner.resizer.fork(
                learner.gradients.parameters, learner.buffers.offer_changes
            )
            if self.trial:
                self._loaded, self._quota = deque((each, 1.0) for each in self.trial.batches), 0
        while len(self._loaded) < most and self._can_load:
            weight = learner.resizer.weight(learner.batches.next_share)
            batch, samples = learner.batches.take()
            self._loaded.append((batch, weight))
            self._taken += 1
            self._samples += samples
        return [batch for batch, _ in self._loaded][:most]

    def backward(self, loss: Tensor, *, count: float | Tensor) -> None:
        """`loss` is the sum, not the mean, over the micro-batch's `count` samples or tokens."""
        if not self._awaits_backward:
            raise CotuneError("call step.backward once for each micro-batch; add the losses first")
        if loss.numel() != 1:
            raise CotuneError(f"the loss must be one number, not a tensor of shape {loss.shape}")
        if not float(count) >= 0:
            raise CotuneError(f"count must not be negative, but is {float(count)}")
        self._awaits_backward = False
        if self.trial:
            return self.trial.backward(loss, float(count))
        if self._weight != 1:
            loss, count = loss * self._weight, count * self._weight
        if count == 0 and not 0 < abs(loss.item()) < math.inf:
            return  # All padding. Its loss may well be 0/0.
        self._count += float(count)
        self._loss += loss.item()
        if self._taken - len(self._loaded) - 1 in self._spent:
            return
        loss_scale = self._learner.loss_scale
        if (divisor := loss_scale.divisor(float(count) * self.setting.accumulation)) == 1:
            return self._engine.backward(loss_scale.scale(loss), self._is_last)
        with self._learner.gradients.weighing(divisor):
            self._engine.backward(loss_scale.scale(loss.float() / divisor), self._is_last)

    def forget(self) -> None:
        """Before the last micro-batch's `backward`: this worker then adds nothing to the step."""
        self._loaded.clear()
        self._taken = self._samples = 0
        self._count = self._loss = 0.0
        self._learner.gradients.begin(self._learner.gradients.is_halved)

    def commit(self) -> StepResult:
        """Exchange, divide by the global count, clip, and update the weights."""
        if self.trial:  # The script has passed over one of its batches.
            dry_run.leave(dry_run.FAILED)
        if self.committed:
            raise CotuneError("this step is already committed")
        if self.has_more:
            raise CotuneError("commit the step after the loop over its micro-batches, not inside")
        self.committed, self._awaits_backward = True, False
        self._begin()
        self._engine.end_backward()
        contribution = self._learner.contribute(
            self._count, self._loss, self._taken, self._samples, self._started, self.setting
        )
        result = self._engine.commit(contribution, self.setting) or self._aborted()
        self._on_commit(result)
        return result

    @property
    def is_under_way(self) -> bool:
        return self._has_begun and not self.committed

    @property
    def has_more(self) -> bool:
        return bool(self._loaded) or self._can_load

    @property
    def _is_last(self) -> bool:
        """It loads no batch, as the backward pass has yet to use this one."""
        return not (
            self._loaded or (self._taken < self._quota and self._learner.batches.may_have_more)
        )

    @property
    def _can_load(self) -> bool:
        if self.committed or self._learner.state.progress.finished:
            return False
        return self._taken < self._quota and self._learner.batches.more

    def _begin(self) -> None:
        """No sooner, as a script may evaluate at the top of its loop."""
        if not self._has_begun:
            self._has_begun = True
            self._engine.begin(self.setting)

    def _aborted(self) -> StepResult:
        progress = self._learner.state.progress
        return StepResult(
            "aborted", progress.step + 1, self.setting, progress.epoch, progress.samples_seen
        )
