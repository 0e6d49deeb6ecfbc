"""A job's step, out of a script's calls to `backward` and to its optimizers and schedulers.

The script sees each batch once. If a step is aborted, its gradient is sent again.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial, partialmethod
from typing import Any
from unittest.mock import patch

import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.accelerate.data import note_place
from cotune.accelerate.first_pass import FirstPass
from cotune.accelerate.job import AcceleratorJob
from cotune.core.errors import CotuneError
from cotune.torch import Step
from cotune.torch.adapter import refuse

NO_BACKWARD = (
    "call accelerator.backward for each training batch, before you fetch one of the next step; "
    "to read that loader for any other purpose, do so under torch.no_grad()"
)
_FETCHES_AHEAD = "the script fetches a batch before its last pass"


class Steps:
    def __init__(
        self, accelerator: Any, job: AcceleratorJob, loader: Any, next_step: Callable[[], Any]
    ) -> None:
        self._accelerator, self._job, self._loader = accelerator, job, loader
        self._next_step = next_step
        # From its first batch, until the script has run all of its code for it.
        self.step: Step[Any] | None = None
        # The batches that the script holds, and has made no backward pass for.
        self.ahead = 0
        # Of those, the ones that the step leaves to the next.
        self._left_over = 0
        self.is_past_end = False
        # None until a step of several batches has shown it.
        self._fetches_ahead: bool | None = None
        self.unstepped: list[Optimizer] = []
        self._weight, self._update = 1, ExitStack()
        # Of the step's passes so far.
        self._losses: list[float] = []
        self._gradient: dict[int, Tensor] = {}
        if job.ticket:  # No other aborts a step.
            job.gradients.on_added = self._keep
        self._first_pass = FirstPass(job)
        self._deferred: list[Callable[[], None]] = []
        # Schedulers' steps that wait for the update to show how many are due.
        self._early: list[Callable[[], None]] = []

    @property
    def open_step(self) -> Step[Any] | None:
        return self.step if self.step and not self.step.committed else None

    def batches(self, step: Step[Any]) -> Iterator[Any]:
        for _ in step.with_twins():
            yield from self._batches(step)

    def _batches(self, step: Step[Any]) -> Iterator[Any]:
        if step.is_twin:  # They may wait for a server.
            self._accelerator.trackers = []
        job, skipped = self._job, self._job.epochs.skipped(self._job.progress.epoch)
        self._open(step)
        if step.mirror.is_on and not self._can_mirror:
            return self._decline(step)
        while (step := self.step or step).has_more or self.ahead:
            if not self.ahead:
                batch = self._first_pass.next_batch(step)
                self._accelerator.sync_gradients = not step.has_more
            elif len(later := step.peek(self.ahead)) == self.ahead:
                batch = later[-1]
            elif self._loader.end_of_dataloader and not self._losses:
                self.is_past_end = True  # The script has looked for more, and must train on these.
                return
            else:
                raise CotuneError(NO_BACKWARD)
            self.ahead += 1
            if self.ahead > 1 or step.given > 1:
                self._fetches_ahead = self._fetches_ahead or self.ahead > 1
            is_unsure = self.ahead > 1 and (step.mirror.is_on or job.asks_to_mirror)
            refuse("mirror=True", is_unsure, _FETCHES_AHEAD)
            unseen = len(step.loaded) - self.ahead + 1
            self._loader.end_of_dataloader = not (unseen or job.data.more)
            note_place(self._loader, skipped + job.batches_done + _rows(step, unseen))
            with self._first_pass.awaited():
                yield batch
            self.end_update()
            job.refuse_changes()
        if step.is_twin:
            return
        if not step.committed and job.data.drops_short_round:  # None has a batch, after a resize.
            step.commit()
        elif not step.committed:
            raise CotuneError("all workers must have as many batches: leave even_batches on")
        self.step = None
        job.note()

    @property
    def _can_mirror(self) -> bool:
        is_single = self._accelerator.gradient_accumulation_steps == 1
        is_safe = self._fetches_ahead is False or (is_single and self._fetches_ahead is None)
        return is_safe or self._job.vouches_for_steps

    def _decline(self, step: Step[Any]) -> None:
        """The script sees none of it, and it comes again as a plain sum."""
        while step.has_more:
            step.next_batch()
            self._job.pass_over(count=1)
        step.mirror.objects = True
        if self._fetches_ahead:
            step.mirror.refuse(_FETCHES_AHEAD)
        step.commit()
        self._job.buffers.undo()
        self._job.holding.take_back_step()
        self.step = None

    def _open(self, step: Step[Any]) -> None:
        job, own = self._job, self._accelerator.gradient_accumulation_steps
        # As under the stock accelerator, an epoch's short last step has a smaller gradient.
        whole = (job.data.per_epoch or math.inf) - job.epochs.skipped(job.progress.epoch)
        left = whole - job.batches_done // own * own
        self._weight = len(step.peek_at(job.rank, own)) if step.is_own else int(min(own, left))
        self._losses, self.is_past_end = [], False
        self._begin(step)

    def _begin(self, step: Step[Any]) -> None:
        self.step, self._gradient, job = step, {}, self._job
        job.holding.begin_step(step.setting.kind.pods_differ)
        asks = getattr(self._accelerator.ddp_handler, "broadcast_buffers", False)
        if asks and job.workers > 1 and not job.buffers.dynamic and job.buffers.broadcastable():
            job.buffers.begin_broadcasts()

    def accumulate(self) -> None:
        """Once a script has fetched an epoch's last batch, stock updates for each it holds."""
        if self.ahead and not self.open_step:
            self.end_update()
            self._job.note()
            self.step = None
            if not (step := self._next_step()):
                raise CotuneError("the job has ended, but the script still holds a batch")
            self._open(step)
            step.next_batch()
        if self.step and self.ahead:
            state = self._accelerator.gradient_state
            is_read = self._loader in state.dataloader_references
            syncs = is_read and self._loader.end_of_dataloader and state.sync_with_dataloader
            is_short = not is_read and self.step.taken < state.num_steps
            why = "stock would carry its gradient into the next epoch. Fetch only what is left"
            refuse("accumulating a short step after reading past the loader's end", is_short, why)
            self._left_over = (self.ahead - 1) * syncs
            self._accelerator.sync_gradients = syncs or not self.step.has_more

    def backward(self, loss: Tensor) -> None:
        job, step = self._job, self.step
        assert step
        self._accelerator.sync_gradients = bool(self._left_over) or not step.has_more
        self.ahead -= 1
        self._first_pass.has_ended()
        job.modes.note()
        booked, own = loss.item(), self._accelerator.gradient_accumulation_steps
        self._losses += [booked] * (not step.is_replica)
        job.backward(loss / own, self._weight, booked, count=1)
        step.mirror.end_pass()
        for _ in range(self._left_over):  # They add nothing to this step.
            step.next_batch()
            self._losses.append(self._losses[-1])
            job.backward(torch.zeros((), requires_grad=True), 1, self._losses[-1], count=1)
        if step.is_twin and not step.has_more:  # To its script, it accumulates for good.
            step.hand_in()
            self._accelerator.sync_gradients = False
        elif not step.has_more:
            self._commit(step)
        elif self.ahead:
            step.next_batch()
        else:
            step.mirror.bar_collectives()

    def _keep(self, gradients: dict[int, Tensor]) -> None:
        """The exchange overwrites the job's own sum."""
        for index, gradient in () if self.step and self.step.is_replica else gradients.items():
            kept = self._gradient.get(index)
            self._gradient[index] = (
                gradient if kept is None else kept.to_dense().float().add_(gradient)
            )

    def _commit(self, step: Step[Any]) -> None:
        job = self._job
        job.others.before_update()
        batches = job.epochs.skipped(job.progress.epoch) + job.batches_done + _rows(step)
        batches -= self._left_over
        while True:
            if self._left_over:
                step.micro_batches = step.taken
                job.data.give_again(job.progress.position + job.data.span(step.taken - self.ahead))
            job.holding.note_writes()
            broadcasts = bool(job.buffers.dynamic)
            if self._update.enter_context(step.update()):
                self.unstepped, job.marker.batches = [*job.optimizers], batches
                return
            self._update.close()
            if step.result.outcome != "aborted":
                job.marker.batches = batches
                return self.end_update()
            refuse(
                "a buffer that each worker writes otherwise between steps",
                job.buffers.dynamic and not broadcasts,
                "pass kwargs_handlers=[DistributedDataParallelKwargs(broadcast_buffers=True)]",
            )
            if not (again := self._send_again()) or again.has_more:
                self._accelerator.sync_gradients = False
                return
            step = again

    def _send_again(self) -> Step[Any] | None:
        """The job may save meanwhile, so what the script has done in this step is set aside."""
        job = self._job
        kept = [(job.gradients.parameters[at], it.to_dense()) for at, it in self._gradient.items()]
        draws, done = job.data.generators.capture(), job.copy_state()
        if self.step and self.step.mirror.is_on:
            job.buffers.undo()
        job.holding.take_back_step()
        done.drop_unchanged()
        self.step, left_over, self._left_over = None, self._left_over, 0
        if not (step := self._next_step()):
            return None
        self._left_over = left_over
        self._begin(step)
        step.mirror.objects = step.mirror.is_on  # It has kept only its own gradient.
        if len(step.peek_at(job.rank, len(self._losses))) < len(self._losses):
            raise CotuneError("a step was aborted as the accumulation fell: launch the job again")
        loss = torch.zeros((), requires_grad=True)
        for number, booked in enumerate(self._losses, 1):
            self._pass_over_replicas(step)
            step.next_batch()
            if number == len(self._losses):  # Its gradient is the kept one.
                loss = loss + sum((parameter * it).sum() for parameter, it in kept)
            job.backward(loss, self._weight, booked, count=1)
        self._pass_over_replicas(step)
        done.put_back()
        job.data.generators.restore(draws)
        return step  # type: ignore[no-any-return]

    def _pass_over_replicas(self, step: Step[Any]) -> None:
        while step.mirror.is_replica(step.given) and step.has_more:
            step.next_batch()
            self._job.pass_over(count=1)
        step.mirror.end_pass()

    def drop(self, step: Step[Any]) -> None:
        """Stock would carry its gradient into the next epoch, which no step of a job spans."""
        if self.ahead and (self.is_past_end or not self._job.progress.position):
            raise CotuneError(NO_BACKWARD)
        why = "its batches do not fill the accumulation, and no step spans two epochs"
        refuse("a break before an epoch's first update", not self._job.progress.position, why)
        self.ahead = step.micro_batches = 0
        self._job.buffers.begin()  # The empty round must not undo the script's later writes.
        step.forget()

    def step_optimizer(self, optimizer: Optimizer, accumulates: bool) -> None:
        if optimizer in self.unstepped:
            optimizer.step()
            self.unstepped.remove(optimizer)
            if not self.unstepped:
                self.end_update()
        elif self.open_step and self._accelerator.gradient_accumulation_steps > 1:
            why = "stock would step for each batch. Put the step in `accelerator.accumulate(model)`"
            refuse("gradient_accumulation_steps with no accumulate", not accumulates, why)

    def step_scheduler(self, prepared: Any, *args: Any, **kwargs: Any) -> None:
        """After a larger batch it moves on by several steps."""
        if self.unstepped:  # Another optimizer's rates are still scaled for this update.
            return self._deferred.append(partial(self.step_scheduler, prepared, *args, **kwargs))
        step = self.step if self._accelerator.step_scheduler_with_optimizer else None
        # Stock makes a step for each worker, but the schedule may have been written for others.
        workers, inner = self._job.progress.schedule_workers, prepared.scheduler
        for _ in range(step.schedule_steps if step and step.committed else 1):
            if not (workers and prepared.step_with_optimizer and self._accelerator.sync_gradients):
                type(prepared).step(prepared, *args, **kwargs)
                continue
            for _ in range(workers):
                if not hasattr(inner, "total_steps") or inner._step_count <= inner.total_steps:
                    inner.step(*args, **kwargs)

    @contextmanager
    def pacing(self) -> Iterator[None]:
        """In here, schedulers that were only registered keep their course through a resize."""
        unpaced = self._job.unpaced_schedulers()
        with ExitStack() as patches:
            for kind in set[Any](map(type, unpaced)):  # Its own attributes are its state.
                paced = partialmethod(partial(self._pace, unpaced, kind, kind.step))
                patches.enter_context(patch.object(kind, "step", paced))
            yield

    def _pace(
        self, among: list[Any], kind: Any, stock: Any, it: Any, *args: Any, **named: Any
    ) -> None:
        step, make_one = self.step, partial(stock, it, *args, **named)
        if not (step and type(it) is kind and it in among):
            make_one()
        elif self.unstepped or not step.committed:
            self._early.append(partial(self._pace, among, kind, stock, it, *args, **named))
        else:
            for _ in range(step.schedule_steps):
                make_one()

    def end_update(self) -> None:
        if self.unstepped:
            self.unstepped = []
            with self._update:
                raise CotuneError(
                    "step every optimizer for every batch. To accumulate, pass "
                    "gradient_accumulation_steps to the Accelerator"
                )
        self._update.close()
        if not self.open_step:
            self._job.progress.position -= self._job.data.span(self._left_over)
            self._left_over = 0
            self._deferred, self._early = self._deferred + self._early, []
        while self._deferred:
            self._deferred.pop(0)()


def _rows(step: Step[Any], unseen: int = 0) -> int:
    """The batches that each rank has had of it."""
    return -(-(step.taken - unseen) // len(step.mirror.lane))
