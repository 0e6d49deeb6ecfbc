"""Other ranks' batches in a mirrored step. Only the transfer hooks and `training_step` see them."""

from collections import Counter, OrderedDict
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import Any

from lightning.pytorch.trainer import call

from cotune.torch import Step
from cotune.torch.adapter import TrainerAdapter, has_own_hook
from cotune.torch.contents import digest
from cotune.torch.generators import Seeding
from cotune.torch.tools import swapped

_HOOK = "on_train_batch_start"


class Replicas:
    """For one step. It does nothing unless that is mirrored."""

    def __init__(self, loop: Any, job: TrainerAdapter, step: Step[Any]) -> None:
        self._loop, self._job, self._step = loop, job, step
        # The step's first batch's number; and by rank, the batches since.
        self._first, self._done = loop.batch_idx + 1, Counter[int]()
        self._seeding: Seeding | None = None
        # Whether a hook has changed this rank's batch since it was transferred.
        self._was_changed: Callable[[], bool] = bool

    def watching(self) -> AbstractContextManager[None]:
        """No replica would get what `on_train_batch_start` does to a batch."""
        trainer, connector = self._loop.trainer, self._loop.trainer._logger_connector
        hearers, stock = (trainer.lightning_module, *trainer.callbacks), connector.on_batch_start
        if not (self._step.mirror.is_on and has_own_hook(hearers, _HOOK, "lightning")):
            return nullcontext()

        def note(batch: Any, *loader: Any) -> None:
            if trainer.training:  # A validation may come inside the step.
                before = digest(batch)
                self._was_changed = lambda: digest(batch) != before
            stock(batch, *loader)

        return swapped(connector, on_batch_start=note)

    def fetch(self) -> Any:
        """This rank's next batch. Until `take`, its hooks draw what they would in another pod."""
        step, rank = self._step, self._job.rank
        [batch] = step.peek_at(rank, 1)
        if step.mirror.is_on:
            places = map(step.mirror.place_of, range(step.given, step.taken))
            self._seed(step.given + [*places].index(rank))
        return batch

    def take(self) -> None:
        """Only after `on_train_batch_start`, so that a step's first sees the agreed weights."""
        if self._seeding:
            self._seeding.end()
        if self._was_changed():
            self._step.mirror.refuse(f"its {_HOOK} changes the batch")
        self._run(while_=lambda: True)
        self._step.next_batch()
        self._done[self._job.rank] += 1

    def finish_row(self) -> None:
        """After this rank's pass. If that was its last, nothing is left of the step."""
        self._step.mirror.end_pass()
        done, own = self._done, self._job.rank
        self._run(while_=lambda: done[self._next] < done[own] or not self._step.peek_at(own, 1))

    @property
    def _next(self) -> int:
        return self._step.mirror.place_of(self._step.given)

    def _seed(self, number: int) -> Seeding:
        self._seeding = self._job.data.seeding(self._step.mirror.seed_of(number), "transfer")
        return self._seeding

    def _run(self, while_: Callable[[], bool]) -> None:
        loop, step, trainer = self._loop, self._step, self._loop.trainer
        while self._next != self._job.rank and step.has_more and while_():
            rank, [batch] = self._next, step.peek(1)
            number, self._done[rank] = self._first + self._done[rank], self._done[rank] + 1
            with trainer.fit_loop.tallies.uncounted():
                seeding = self._seed(step.given)
                batch = trainer.precision_plugin.convert_input(batch)
                batch = trainer.lightning_module._on_before_batch_transfer(batch, dataloader_idx=0)
                batch = call._call_strategy_hook(
                    trainer, "batch_to_device", batch, dataloader_idx=0
                )
                seeding.end()
                step.next_batch()
                arguments = loop._build_kwargs(OrderedDict(), batch, number)
                with trainer.fit_loop.tallies.replica(rank, batch):
                    loss = loop.automatic_optimization._training_step(arguments).closure_loss
                self._job.pass_over(1) if loss is None else loop.backward(loss, rank, number)
                step.mirror.end_pass()
