"""One optimizer step of a session, as the training script sees it."""

import math
import os
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from itertools import islice
from typing import Generic

from torch import Tensor

from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError
from cotune.torch.engines.engine import Engine
from cotune.torch.learner import Learner
from cotune.torch.source import Batch
from cotune.torch.update.updater import StepResult as StepResult


class SessionStep(Generic[Batch]):
    """Iterate over it for micro-batches, `record` each one's loss, and then enter `update`."""

    # Set as `update` ends.
    result: StepResult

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
        self.taken = self._samples = self._schedule_steps = 0
        self._awaits_loss = self._has_begun = self._has_forked = False
        # Taken from the data, but not yet given to the script.
        self.loaded: deque[Batch] = deque()
        self._count = self._loss = 0.0
        # By the number of each micro-batch that counted, whether its loss was finite.
        self._are_finite: dict[int, bool] = {}
        # For this worker, unless the epoch ends sooner.
        self.micro_batches = engine.stepping(setting).open(setting)
        self.all_micro_batches, self.progress = learner.micro_batches, learner.state.progress
        self.data, self.sizes = learner.batches, learner.resizer
        self.gradients, self.buffers = learner.gradients, learner.buffers
        self.updater = learner.updater
        self.pass_writes, self.mirror = learner.pass_writes, learner.mirror
        # The present micro-batch is also another worker's, which is the one to count it.
        self.is_replica = False
        self.is_twin, self.heard = learner.is_twin, learner.heard

    def __iter__(self) -> Iterator[Batch]:
        for _ in self.with_twins():
            while self.has_more:
                batch = self.next_batch()
                with self._scripts_pass():
                    yield batch
                self.mirror.end_pass()
            self.pass_writes.end()

    @contextmanager
    def _scripts_pass(self) -> Iterator[None]:
        with self.gradients.scripts_micro_batch(), self._engine.backward_pass(self._ends_sum):
            yield
        if self._awaits_loss:
            raise CotuneError("call step.record(loss) for each micro-batch")

    def with_twins(self) -> Iterator[None]:
        """Make all of the step's passes in a loop over this, which runs once.

        In a twin it runs for good, and this object is each of another rank's steps in turn.
        """
        if not (self._has_forked or self.committed):
            self._has_forked = True
            for twin, setting in self._engine.fork_twins(self.setting):
                vars(self).update(vars(type(self)(self._learner, twin, setting, self._on_commit)))
                yield
        yield

    def hand_in(self) -> None:
        """In a twin, in place of the update. Its worker need then not wait for its next turn."""
        self._engine.end_backward()

    def next_batch(self, begins: bool = True) -> Batch:
        """Call it only if the step `has_more`. Iterating also lets the backward pass be sent.

        Unless it `begins` the step, call `begin` before the batch's pass.
        """
        self.peek(1)
        if begins:
            self.begin()
        self.pass_writes.before_pass()
        self.is_replica = self.mirror.is_replica(self.given)
        self.mirror.begin_pass(self.given)
        self._awaits_loss = True
        return self.loaded.popleft()

    def peek(self, most: int) -> list[Batch]:
        """The next micro-batches of this step, which the loop over it will still give."""
        while len(self.loaded) < most and self.can_load:
            self.loaded.append(self.load())
        return [*islice(self.loaded, most)]

    def peek_at(self, rank: int, most: int) -> list[Batch]:
        """As `peek`, of one rank's alone. A mirrored step has those of several."""
        found, ahead = list[Batch](), 0
        while len(found) < most and (ahead < len(self.loaded) or len(self.peek(ahead + 1)) > ahead):
            found += [self.loaded[ahead]] * (self.mirror.place_of(self.given + ahead) == rank)
            ahead += 1
        return found

    def record(self, loss: float | Tensor, *, count: float | Tensor = 1) -> bool:
        """`loss` is a mean, or else the sum over `count` samples or tokens.

        False if the micro-batch is all padding, whose loss may well be 0/0.
        """
        if not self._awaits_loss:
            raise CotuneError(
                "give the step a loss once for each micro-batch; add the losses first"
            )
        if isinstance(loss, Tensor) and loss.numel() != 1:
            raise CotuneError(f"the loss must be one number, not a tensor of shape {loss.shape}")
        if not (count := float(count)) >= 0:
            raise CotuneError(f"count must not be negative, but is {count}")
        self._awaits_loss, loss = False, loss.item() if isinstance(loss, Tensor) else loss
        if count == 0 and not 0 < abs(loss) < math.inf:
            self.gradients.is_padding = True
            return False
        self._count += count
        self._loss += loss
        self._are_finite[self.given - 1] = math.isfinite(loss)
        self.mirror.count(count)
        return True

    def run_backward(self, loss: Tensor, count: float) -> None:
        """For a subclass that makes the passes. It scales a sum over `count` as fp16 needs."""
        loss_scale = self._learner.loss_scale
        if (divisor := loss_scale.divisor(count * self.setting.accumulation)) == 1:
            return self._engine.backward(loss_scale.scale(loss), self._ends_sum)
        with self.gradients.weighing(divisor):
            self._engine.backward(loss_scale.scale(loss.float() / divisor), self._ends_sum)

    def forget(self) -> None:
        """Before the last micro-batch's `backward`: this worker then adds nothing to the step."""
        self.mirror.end_pass()
        self.loaded.clear()
        self.taken = self._samples = 0
        self._count = self._loss = 0.0
        self._are_finite.clear()
        self.gradients.begin(self.gradients.is_halved)

    def commit(self) -> StepResult:
        """An `update` that only steps the optimizers."""
        with self.update() as has_gradients:
            if has_gradients:
                self._learner.updater.step()
        return self.result

    @contextmanager
    def update(self) -> Iterator[bool]:
        """Exchanges and votes. If it gives True, `.grad` is the mean: step the optimizers then."""
        if self.is_twin:  # The script has left its loop, but still holds the iterator.
            os._exit(0)
        if self.committed:
            raise CotuneError("this step is already committed")
        if self.has_more:
            raise CotuneError("end the step after the loop over its micro-batches, not inside")
        learner, counted = self._learner, self._learner.state.progress.first_batches
        self.committed, self._awaits_loss = True, False
        self.begin()
        self.mirror.end_pass()
        self.pass_writes.end()
        self._engine.end_backward()
        sums = self._count, self._loss, self.taken, self._samples
        contribution = learner.contribute(*sums, self._started, self.setting, self._are_finite)
        has_gradients = False
        with closing(self._engine.commit(contribution, self.setting)) as commit:
            while True:
                try:
                    next(commit)
                except StopIteration as end:
                    result = end.value
                    break
                with self.gradients.forbidding_unsummed(has_gradients := True):
                    yield True
        self.result = result or replace(learner.skipped_step(self.setting, ()), outcome="aborted")
        if result and learner.state.progress.first_batches > counted:
            self._schedule_steps = learner.updater.schedule.steps_due
        self._on_commit(self.result)
        if not has_gradients:
            with self.gradients.forbidding_unsummed(has_gradients):
                yield False

    @property
    def schedule_steps(self) -> int:
        """After `update`, how often to step a scheduler: once for each of your own batches."""
        self._learner.updater.schedule.is_followed = True
        return self._schedule_steps

    @property
    def is_own(self) -> bool:
        """Whether every worker has the owner's micro-batches, and no more."""
        updater, quotas = self._learner.updater, self._learner.assignment.quotas
        counts = {self.setting.accumulation, *quotas}
        return counts == {updater.own_accumulation} and updater.counted == 1

    @property
    def is_aborted(self) -> bool:
        """Before `update`: it is known already that the step will come again."""
        return self._engine.step_is_aborted

    @property
    def given(self) -> int:
        """How many micro-batches the script has had."""
        return self.taken - len(self.loaded)

    @property
    def is_under_way(self) -> bool:
        return self._has_begun and not self.committed

    @property
    def has_more(self) -> bool:
        return bool(self.loaded) or self.can_load

    @property
    def is_last(self) -> bool:
        """Whether the present micro-batch is known to be the last of the rank that owns it."""
        place_of, later = (
            self.mirror.place_of,
            range(self.given, max(self.micro_batches, self.taken)),
        )
        own = (it for it in later if place_of(it) == place_of(max(self.given - 1, 0)))
        return not any(map(self._may_come, islice(own, 1)))

    @property
    def _ends_sum(self) -> bool:
        return not self._may_come(self.given)

    def _may_come(self, number: int) -> bool:
        """That micro-batch of the step. It loads none, as the present one is in use."""
        if number < self.taken:
            return True
        return number < self.micro_batches and self.data.may_have(number - self.taken + 1)

    @property
    def can_load(self) -> bool:
        if self.committed or self._learner.state.progress.finished:
            return False
        return self.taken < self.micro_batches and self.data.more

    def load(self) -> Batch:
        batch, samples = self.data.take()
        self.taken += 1
        self._samples += samples
        return batch

    def begin(self) -> None:
        """No sooner, as a script may evaluate at the top of its loop."""
        if not self._has_begun:
            self._has_begun = True
            self._engine.begin(self.setting)
