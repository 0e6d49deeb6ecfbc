"""A job's steps, inside a loop that the script has written for Accelerate.

No checkpoint holds that loop's own counters. So a relaunch first lets it run up to the checkpoint
without training. journal/session.md has the other options.
"""

import logging
import math
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from functools import partial
from itertools import islice
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

from cotune.accelerate.data import follow_accelerate, shuffles, unprepare
from cotune.core.errors import CotuneError
from cotune.torch import Step
from cotune.torch.adapter import TrainerAdapter, refuse
from cotune.torch.checkpoint.parts import ModelPart, PassingBuffers
from cotune.torch.holding import copied
from cotune.torch.tools import at_exit
from cotune.torch.update.rates import Rates
from cotune.torch.update.several import GroupOptions

_BUDGETS = {"epochs", "max_steps", "max_samples"}
_SAY_END = "say where the loop ends, as in Accelerator(cotune={'epochs': 3}) or {'max_steps': 900}"

_log = logging.getLogger(__name__)


class _Job(TrainerAdapter):
    script_steps = True

    def make_rates(self, *parts: Any) -> Rates:
        return Rates(*parts)


class Loop:
    def __init__(self, accelerator: Any, options: Mapping[str, Any]) -> None:
        self._accelerator, self._options = accelerator, options
        self._knows_end = not _BUDGETS.isdisjoint(options)
        for name in "max_accumulation", "max_global_batch", "extra_training":
            refuse(f"{name} with no budget", options.get(name) and not self._knows_end, _SAY_END)
        self.loader: Any = None
        self.job: TrainerAdapter | None = None
        self._running, self._update = ExitStack(), ExitStack()
        self._step: Step[Any] | None = None
        # How often the script has begun to read the loader.
        self._passes = 0
        # Of the present micro-batch, until its backward pass: those of the owner's step.
        self._weight: int | None = None
        self._unstepped: list[Optimizer] = []
        self._deferred: list[Callable[[], None]] = []
        # While it catches up: all that the loop may change, each with its state in the checkpoint.
        self._restored: list[tuple[Any, Any]] | None = None

    @property
    def is_catching_up(self) -> bool:
        return self._restored is not None

    def epoch(self, as_stock: Callable[[], Iterator[Any]]) -> Iterator[Any]:
        job, epoch, self._passes = self.job or self._start(), self._passes, self._passes + 1
        self._end_batch()
        if self._restored is not None:
            done = None if epoch < job.progress.epoch else job.batches_done
            yield from () if self._knows_end or done == 0 else self._replay(as_stock(), done)
            if done is None:
                return
            self._stop_catching_up()
        if job.progress.epoch < epoch:  # The script has left the last one by a `break`.
            job.end_epoch()
        try:
            while job.is_running and job.progress.epoch <= epoch:
                if step := job.next_step():
                    yield from self._batches(job, step)
                else:
                    self._running.close()
            if job.progress.finished:
                self.finish()
        except Exception:
            self._running.__exit__(*sys.exc_info())
            raise

    def backward(self, loss: Tensor) -> None:
        if self.is_catching_up:
            return
        if not (self.job and self._step and (weight := self._weight)):
            raise CotuneError(
                "call accelerator.backward once for each batch of the first prepared loader"
            )
        self._weight, own = None, self._accelerator.gradient_accumulation_steps
        self.job.backward(loss / own, weight, loss.item(), count=1)
        if self._step.has_more:
            return
        if self._update.enter_context(self._step.update()):
            self._unstepped = [each.optimizer for each in self._accelerator._optimizers]
        else:
            self.end_update()

    def step_optimizer(self, optimizer: Optimizer) -> None:
        if optimizer in self._unstepped:
            optimizer.step()
            self._unstepped.remove(optimizer)
            if not self._unstepped:
                self.end_update()

    def step_scheduler(self, stock: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        """After a larger batch it moves on by several steps, and after an aborted one by none."""
        if self._unstepped:  # Another optimizer's rates are still scaled for this update.
            return self._deferred.append(partial(self.step_scheduler, stock, *args, **kwargs))
        step = self._step if self._accelerator.step_scheduler_with_optimizer else None
        for _ in range(step.schedule_steps if step and step.committed else not self.is_catching_up):
            stock(*args, **kwargs)

    def end_update(self) -> None:
        if self._unstepped:
            self._unstepped = []
            with self._update:
                raise CotuneError(
                    "step every optimizer for every batch. To accumulate, pass "
                    "gradient_accumulation_steps to the Accelerator"
                )
        self._update.close()
        if self._step and self._step.committed and self._step.result.outcome == "aborted":
            self._accelerator.sync_gradients = False  # So that the script does not count it.
        while self._deferred:
            self._deferred.pop(0)()

    def finish(self) -> None:
        """Saves the job, and ends it on all ranks."""
        self._stop_catching_up()
        with self._running:
            if self.job and self.job.is_running:
                self.end_update()
                if self._step and not self._step.committed:
                    self.job.end_now()
                self.job.next_step(ends=lambda: True)

    def _start(self) -> TrainerAdapter:
        accelerator, options = self._accelerator, self._options
        models, (loader, sharded) = accelerator._models, unprepare(self.loader)
        schedulers = (each.scheduler for each in accelerator._schedulers)
        saved = enumerate((*schedulers, *accelerator._custom_objects))
        shared = {f"object {number}": each for number, each in saved} | options.get("shared", {})
        self.job = job = _Job(
            models[0] if len(models) == 1 else nn.ModuleList(models),
            [each.optimizer for each in accelerator._optimizers],
            loader,
            accumulation=accelerator.gradient_accumulation_steps,
            sharded=sharded,
            own={},
            **{"iid_data": shuffles(self.loader), **options, "shared": shared},
        )
        follow_accelerate(job, accelerator, self.loader, loader, "broadcast_buffers")
        with ExitStack() as joined:
            joined.enter_context(job.running())
            job.join()
            self._running.enter_context(job.begin_training(hooks_lag=lambda: True))
            self._running.enter_context(joined.pop_all())
        at_exit(self._finish_at_exit)
        if job.progress.step:
            parts = (
                ModelPart(job.model),
                PassingBuffers(job.model, job.buffers),
                GroupOptions(job.rates.optimizer),
            )
            objects = *parts, *shared.values(), *options.get("state", {}).values()
            stateful = (each for each in objects if hasattr(each, "state_dict"))
            self._restored = [(each, copied(each.state_dict())) for each in stateful]
            if not self._knows_end and job.rank == 0:
                words = "the loop repeats its forward passes up to step %d. To skip that, %s"
                _log.warning(words, job.progress.own_steps, _SAY_END)
        return job

    def _batches(self, job: TrainerAdapter, step: Step[Any]) -> Iterator[Any]:
        own, self._step = self._accelerator.gradient_accumulation_steps, step
        # As under the stock accelerator, an epoch's short last step has a smaller gradient.
        left = (job.data.per_epoch or math.inf) - job.batches_done // own * own
        weight = len(step.peek(own)) if step.is_own else int(min(own, left))
        for batch in step:
            self._weight, self._accelerator.sync_gradients = weight, not step.has_more
            yield batch
            self._end_batch()
        if not step.committed:  # This worker had no batch.
            raise CotuneError("all workers must have as many batches: leave even_batches on")
        self._step = None

    def _end_batch(self) -> None:
        if self._weight:
            raise CotuneError(
                "call accelerator.backward for each training batch; to read that loader for any "
                "other purpose, do so under torch.no_grad()"
            )
        self.end_update()

    def _replay(self, batches: Iterator[Any], most: int | None) -> Iterator[Any]:
        own = self._accelerator.gradient_accumulation_steps
        for number, batch in enumerate(islice(batches, most), 1):
            self._accelerator.sync_gradients = number % own == 0 or self.loader.end_of_dataloader
            yield batch
        if most:
            self.loader.end()

    def _stop_catching_up(self) -> None:
        restored, self._restored = self._restored, None
        for each, state in restored or ():
            each.load_state_dict(state)

    def _finish_at_exit(self) -> None:
        """After an error, or in the middle of a batch, the job saves only what it can trust."""
        if not (hasattr(sys, "last_value") or self._weight or self._unstepped):
            self.finish()
