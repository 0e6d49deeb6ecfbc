"""A job's steps, inside a loop that the script has written for Accelerate.

No checkpoint holds that loop's own counters. So a relaunch first lets it run up to the checkpoint
without training. journal/session.md has the other options.
"""

import logging
import math
import os
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial, partialmethod
from itertools import islice
from pathlib import Path
from typing import Any
from unittest.mock import patch

from accelerate.utils import gather_object
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from cotune.accelerate.catching_up import CatchUp, Place
from cotune.accelerate.counting import is_counted
from cotune.accelerate.data import (
    follow_accelerate,
    note_place,
    share_generators,
    shuffles,
    unprepare,
)
from cotune.accelerate.epochs import Epochs
from cotune.accelerate.late_parts import LateParts
from cotune.accelerate.modes import Modes
from cotune.accelerate.shuffling import Shuffling
from cotune.accelerate.variables import Variables
from cotune.core.errors import CotuneError, InputError
from cotune.torch import Step
from cotune.torch.adapter import TrainerAdapter, rank_0s, refuse
from cotune.torch.checkpoint.own_state import PREPARED_LATE
from cotune.torch.generators import helpers_of
from cotune.torch.holding import Copies, copied
from cotune.torch.tools import at_exit
from cotune.torch.update.rates import Rates

_BUDGETS = {"epochs", "max_steps", "max_samples"}
_SAY_END = "say where the loop ends, as in Accelerator(cotune={'epochs': 3}) or {'max_steps': 900}"
_NO_BACKWARD = (
    "call accelerator.backward for each training batch; to read that loader for any "
    "other purpose, do so under torch.no_grad()"
)
_EMPTY_PASSES = 100_000
_SPINS = (
    "the job has ended, but the loop still asks for batches. If it waits for a count of its own, "
    "which missed the steps before the checkpoint, name that in accelerator.register_variables"
)

_log = logging.getLogger(__name__)


class _Job(TrainerAdapter):
    """It does not hear what the script says of the past."""

    script_steps = True
    catch_up: CatchUp | None = None

    def __init__(self, place: Place, prepared: list[object], *parts: Any, **options: Any) -> None:
        """Stock steps the `prepared` schedulers once for each worker."""
        place.job, self._prepared, self._variables = self, prepared, place.variables
        self.epochs, self.modes = Epochs(), Modes(parts[0])
        own: dict[str, Any] = {"place": place, "variables": place.variables, "epochs": self.epochs}
        super().__init__(*parts, own=own | {"modes": self.modes}, **options)
        self.has_objects = bool(options["shared"].keys() - {PREPARED_LATE} or options.get("state"))
        self._learner.ends_together = True

    def stop(self, *, reached_target: bool = False) -> None:
        if not self.catch_up:
            super().stop(reached_target=reached_target)

    def report(self, held_out_loss: float) -> None:
        if not self.catch_up:
            super().report(held_out_loss)

    def export(self, folder: str | Path) -> None:
        if not self.catch_up:
            if not self.holding.has_copy:
                self._variables.note()
            super().export(folder)

    def step_done(self) -> None:
        if not self.holding.has_copy:
            self._variables.note()
        super().step_done()

    def back_up_variables(self, step: int) -> None:
        if self.workers > 1 and (backup := self._variables.backup(step)):
            self.back_up({"variables": backup})

    def make_rates(self, *parts: Any) -> Rates:
        rates = Rates(*parts)
        rates.by_worker = self._prepared
        return rates

    def unpaced_schedulers(self) -> list[Any]:
        """The script steps these once for each update, which now stands for another batch."""
        counts = zip(self.rates.follow(self.progress), self.rates.course.moving, strict=False)
        own = {it: n for n, it in counts if self._batch_ratio != 1 and it not in self._prepared}
        refuse(
            "another global batch with a scheduler that was not prepared, and counts micro-batches",
            any(count > self.progress.own_steps + 1 for count in own.values()),
            "fit its length to the new number of steps, or keep the batch",
        )
        return [*own]


class Loop:
    def __init__(self, accelerator: Any, options: Mapping[str, Any]) -> None:
        self._accelerator, self._options = accelerator, options
        self._knows_end = not _BUDGETS.isdisjoint(options)
        for name in "max_accumulation", "max_global_batch", "extra_training":
            refuse(f"{name} with no budget", options.get(name) and not self._knows_end, _SAY_END)
        self.loader: Any = None
        self.job: _Job | None = None
        self._running, self._update = ExitStack(), ExitStack()
        self._step: Step[Any] | None = None
        # How often the script has begun to read the loader; and the batches that it last skipped.
        self._passes = self._skipped = 0
        self.shuffling = Shuffling()
        # Of the present micro-batch, until its backward pass: those of the owner's step.
        self._weight: int | None = None
        self._unstepped: list[Optimizer] = []
        self._deferred: list[Callable[[], None]] = []
        # Schedulers' steps that wait for the update to show how many are due.
        self._early: list[Callable[[], None]] = []
        self.variables = Variables()
        self._place = Place(self.variables)
        # The script has used `accumulate`; and this launch began from a checkpoint.
        self.accumulates = self.has_resumed = False
        # It holds a copy while the script is away from the loader, and then tells what has changed.
        self._away, self._changed = ExitStack(), Copies()
        # The last epoch whose closing code changed the job's state; and the job's progress then.
        self._changed_in = -1
        self._progress: object = None
        self._replays = False
        # The copy of `step_done`, if the loop was left after that.
        self._done: Copies | None = None

    @property
    def catch_up(self) -> CatchUp | None:
        return self.job.catch_up if self.job else None

    def mutes_save(self, of_weights: bool = False) -> bool:
        """If so, an earlier launch has made this one, with the weights of that time."""
        past = self.catch_up
        if not past or (of_weights and past.has_given_all(self._passes)):
            return False
        past.has_muted_a_save = True
        return True

    def epoch(self, as_stock: Callable[[], Iterator[Any]], skipped: int) -> Iterator[Any]:
        job, epoch, self._passes = self.job or self._start(), self._passes, self._passes + 1
        self._skipped = skipped
        with self._ending_at_errors():
            try:
                yield from self._pass(job, epoch, as_stock)
            except GeneratorExit:
                if self._passes == epoch + 1 and job.is_running and not self._unstepped:
                    self._leave_early(job, epoch)
                raise
            finally:
                while self.loader in self.loader.gradient_state.dataloader_references:
                    self.loader.end()

    def _pass(self, job: _Job, epoch: int, as_stock: Callable[[], Iterator[Any]]) -> Iterator[Any]:
        if past := job.catch_up:
            if epoch > past.epoch:
                raise past.refuse_end("an epoch")
            yield from self._replay(past, as_stock, past.batches if epoch == past.epoch else None)
            if epoch < past.epoch:
                return
            if not self._arrive(job):
                raise past.refuse_end("an epoch")
        elif job.is_running:
            self._come_back(job, epoch)
        elif self.has_resumed and epoch > job.progress.epoch + _EMPTY_PASSES:
            raise InputError(_SPINS)
        if job.is_running:
            self.variables.look()
            job.back_up_variables(job.progress.step + 1)
            self.late_parts.require_all()
        # A script that skips what is past may have skipped its `break` too.
        has_left = past and past.was_left and past.was_asked and self._place.word == "left"
        job.epochs.begin(epoch)
        while job.is_running and job.progress.epoch <= epoch and not has_left:
            if step := job.next_step():
                self._refuse_lost_changes(job)
                yield from self._batches(job, step)
            else:
                self._running.close()
        if job.progress.finished:
            self._give_loader_back(job)
            self.finish()
        else:
            self._leave(job)

    def _give_loader_back(self, job: _Job) -> None:
        job.epochs.end(self._passes - 1)
        self.shuffling.as_stock()

    def _leave(self, job: _Job) -> None:
        """What the script now does is in no checkpoint until a further step is done."""
        self._give_loader_back(job)
        job.drop_copy()
        job.buffers.catch_up()
        job.accept_weights()
        self._changed = self._away.enter_context(job.holding.over_opening(untrained=True))
        self._away.enter_context(job.drawing_on())

    def _leave_early(self, job: _Job, epoch: int) -> None:
        """By a `break`, or by an error. A generator cannot tell which."""
        if past := job.catch_up:
            if epoch != past.epoch or not (past.is_at_place or self.loader.end_of_dataloader):
                return
            if not self._arrive(job):  # No error gets out of here, so its next call is refused.
                return
        elif job.progress.position or not self._open_step:
            self.variables.note()
        if self._open_step:
            job.buffers.undo()
            if job.progress.position:  # Its batches do not come again, so what they wrote stays.
                job.holding.release()
        if job.progress.position and not job.progress.finished:
            self._place.say("left")
        self._done = job.holding.held if job.boundary.is_done else None
        self._leave(job)

    def _come_back(self, job: _Job, epoch: int) -> None:
        job.refuse_changes()
        self.end_update()
        share_generators(self.loader)
        self._away.close()
        job.epochs.open(epoch, self._skipped)
        if epoch and epoch == job.progress.epoch and not job.progress.position:
            job.data.open_next_from(rank_0s)
        changed, self._changed = self._changed, Copies()
        if changed.weights or changed.states.keys() - {"data"}:
            self._changed_in = epoch - 1
        self._place.cuts_epochs |= job.progress.epoch < epoch
        if step := self._open_step:
            self._drop(job, step)
        if job.progress.epoch < epoch and not job.progress.finished:  # It was left by a `break`.
            if not self._place.word:  # The script has kept its iterator, so there is no copy.
                self._close(job)
            job.end_epoch()
        if job.progress.finished:
            self.finish()

    def _close(self, job: _Job) -> None:
        """From now on a checkpoint is from after the code that closed the epoch."""
        self._place.say("closed")
        job.modes.note()
        self.variables.note()
        job.back_up_variables(job.progress.step + bool(self._open_step))

    def _drop(self, job: _Job, step: Step[Any]) -> None:
        """Stock would carry its gradient into the next epoch, which no step of a job spans."""
        if self._weight and not job.progress.position:
            raise CotuneError(_NO_BACKWARD)
        why = "its batches do not fill the accumulation, and no step spans two epochs"
        refuse("a break before an epoch's first update", not job.progress.position, why)
        self._weight, step.micro_batches = None, 0
        job.buffers.begin()  # The empty round must not undo what the script has since written.
        step.forget()
        self._close(job)
        job.holding.release()
        step.commit()

    @property
    def _open_step(self) -> Step[Any] | None:
        return self._step if self._step and not self._step.committed else None

    def _refuse_lost_changes(self, job: _Job) -> None:
        """The script cannot go back with the job. A relaunch runs that code again."""
        if job.progress is not self._progress and self._place.epoch <= self._changed_in:
            raise CotuneError(
                f"the job has gone back to step {job.global_step}, and so lost what the script "
                f"changed after epoch {self._changed_in}: launch it again"
            )
        self._progress = job.progress

    @contextmanager
    def _ending_at_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            if self.catch_up:
                self.catch_up.close()
            self._running.__exit__(*sys.exc_info())
            raise

    def backward(self, loss: Tensor) -> None:
        if self.catch_up:
            return
        if not (self.job and self._step and (weight := self._weight)):
            raise CotuneError(
                "call accelerator.backward once for each batch of the first prepared loader"
            )
        self._weight, own = None, self._accelerator.gradient_accumulation_steps
        self.late_parts.end_forward()
        self.job.modes.note()
        self.job.backward(loss / own, weight, loss.item(), count=1)
        if self._step.has_more:
            return
        self.job.holding.note_writes()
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
        elif self.job and not self.job.is_running and self.late_parts.has(optimizer):
            why = "give each training a launch of its own"
            refuse("stepping another optimizer once the job has ended", True, why)
        elif self._open_step and self._accelerator.gradient_accumulation_steps > 1:
            why = "stock would step for each batch. Put the step in `accelerator.accumulate(model)`"
            refuse("gradient_accumulation_steps with no accumulate", not self.accumulates, why)

    def step_scheduler(self, prepared: Any, *args: Any, **kwargs: Any) -> None:
        """After a larger batch it moves on by several steps, and after an aborted one by none."""
        if self._unstepped:  # Another optimizer's rates are still scaled for this update.
            return self._deferred.append(partial(self.step_scheduler, prepared, *args, **kwargs))
        step = self._step if self._accelerator.step_scheduler_with_optimizer else None
        # Stock makes a step for each worker, but the schedule may have been written for others.
        workers, inner = self.job and self.job.progress.schedule_workers, prepared.scheduler
        for _ in range(step.schedule_steps if step and step.committed else not self.catch_up):
            if not (workers and prepared.step_with_optimizer and self._accelerator.sync_gradients):
                type(prepared).step(prepared, *args, **kwargs)
                continue
            for _ in range(workers):
                if not hasattr(inner, "total_steps") or inner._step_count <= inner.total_steps:
                    inner.step(*args, **kwargs)

    def _pace(
        self, among: list[Any], kind: Any, stock: Any, it: Any, *args: Any, **named: Any
    ) -> None:
        step, make_one = self._step, partial(stock, it, *args, **named)
        if not (step and type(it) is kind and it in among):
            make_one()
        elif self._unstepped or not step.committed:
            self._early.append(partial(self._pace, among, kind, stock, it, *args, **named))
        else:
            for _ in range(step.schedule_steps):
                make_one()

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
        if not self._open_step:
            self._deferred, self._early = self._deferred + self._early, []
        while self._deferred:
            self._deferred.pop(0)()

    def end_training(self) -> None:
        """A script may call it in a `finally`."""
        job, has_failed = self.job, not isinstance(sys.exception(), SystemExit | None)
        if job and job.is_running and has_failed and self._may_be_torn and job.has_objects:
            self._after_error(job)
            if not job.boundary.is_done:
                self._running.__exit__(*sys.exc_info())
        self._finish_for_good()

    def _finish_for_good(self) -> None:
        if self.job and self.job.is_let_go:  # It is being ended, and a relaunch is to go on.
            return self._running.close()
        if (job := self.job) and job.is_running and job.peers and job.has_group:
            job.peers.end_collectives()
        self.finish()

    def finish(self) -> None:
        """Saves the job, and ends it on all ranks."""
        if not ((job := self.job) and job.is_running):
            return
        with self._ending_at_errors():
            if past := job.catch_up:
                is_harmless = job.progress.finished and not past.has_muted_a_save
                if past.refusal or not (is_harmless or past.is_over(self._passes)):
                    raise past.refuse_end("its training")
                self._arrive(job, goes_on=False)
            self.end_update()
            if self._place.word == "left":  # Only in the last epoch can that `break` be each one's.
                self._place.say("ended" if job.progress.epoch + 1 == job.goal.epochs else "")
            if self._open_step:  # Apart from the save, so that the copy follows a settling.
                with job.holding.to_the_end():
                    job.buffers.begin()  # As in `_drop`.
                    job.end_now()
            with job.holding.to_the_end():
                job.boundary.is_done = False  # The copy that `step_done` has made stays.
                job.next_step(ends=lambda: True)
        self._running.close()
        self._away = ExitStack()
        job.holding.release()

    def _start(self) -> _Job:
        accelerator, options = self._accelerator, self._options
        models, (loader, sharded) = accelerator._models, unprepare(self.loader)
        self.shuffling.close_first_epoch(self.loader.base_dataloader, loader)
        share_generators(self.loader)
        schedulers = [each.scheduler for each in accelerator._schedulers]
        saved = enumerate((*schedulers, *accelerator._custom_objects))
        shared = {f"object {number}": each for number, each in saved} | options.get("shared", {})
        self.late_parts = LateParts(accelerator)
        shared[PREPARED_LATE] = self.late_parts
        objects = *shared.values(), *options.get("state", {}).values()
        first = [(it, copied(it.state_dict())) for it in objects if hasattr(it, "state_dict")]
        with self.shuffling.making_job():
            self.job = job = _Job(
                self._place,
                schedulers if accelerator.step_scheduler_with_optimizer else [],
                models[0] if len(models) == 1 else nn.ModuleList(models),
                [each.optimizer for each in accelerator._optimizers],
                loader,
                accumulation=accelerator.gradient_accumulation_steps,
                sharded=sharded,
                **{"iid_data": shuffles(self.loader), **options, "shared": shared},
            )
        self.variables.watch(objects, job.rates.own_batch)
        follow_accelerate(job, accelerator, self.loader, loader, "broadcast_buffers")
        job.epochs.attach(job, self.loader, loader, sharded)
        self.shuffling.attach(job)
        job.fix(gradient_accumulation_steps=lambda: accelerator.gradient_accumulation_steps)
        is_uneven = (job.data.per_epoch or 1) % accelerator.gradient_accumulation_steps
        spans = is_uneven and not accelerator.gradient_state.sync_with_dataloader
        refuse("sync_with_dataloader=False", spans, "no step of a job spans two epochs")
        with ExitStack() as joined:
            joined.enter_context(job.running())
            job.join()
            unpaced = job.unpaced_schedulers()
            for kind in set[Any](map(type, unpaced)):  # Its own attributes are its state.
                paced = partialmethod(partial(self._pace, unpaced, kind, kind.step))
                joined.enter_context(patch.object(kind, "step", paced))
            self._running.enter_context(job.begin_training(hooks_lag=lambda: True))
            self._running.enter_context(joined.pop_all())
        at_exit(self._finish_at_exit)
        self._progress, self.has_resumed = job.progress, bool(job.progress.step)
        if self.has_resumed:
            have_left = gather_object([self._place.word in ("left", "ended")])
            job.catch_up = CatchUp(self._place, first, all(have_left))
            self._replays = not self._knows_end or self._has_unsaved_scheduler(objects)
            if self._replays and job.rank == 0:
                words = "the loop repeats its forward passes up to step %d. To skip that, %s"
                remedy = "prepare a new job's scheduler" if self._knows_end else _SAY_END
                _log.warning(words, job.progress.own_steps, remedy)
            # Only the script can tell whether that was a `break`, by coming to it again.
            self._replays |= any(have_left)
            self._replays |= self.late_parts.came_with_a_batch
        return job

    def _has_unsaved_scheduler(self, saved: Collection[object]) -> bool:
        """Its count is then one of the loop's own variables. Any scheduler leaves `initial_lr`."""
        held = (it for each in saved for it in helpers_of(each, "saved").values())
        known = [it.optimizer.param_groups for it in held if isinstance(it, LRScheduler)]
        return any(
            "initial_lr" in each.param_groups[0]
            and all(each.param_groups is not it for it in known)
            for each in self._accelerator._optimizers
        )

    def _batches(self, job: _Job, step: Step[Any]) -> Iterator[Any]:
        own, self._step, self._done = self._accelerator.gradient_accumulation_steps, step, None
        # As under the stock accelerator, an epoch's short last step has a smaller gradient.
        left = (job.data.per_epoch or math.inf) - self._skipped - job.batches_done // own * own
        weight = len(step.peek(own)) if step.is_own else int(min(own, left))
        job.holding.begin_step(step.setting.kind.pods_differ)
        for batch in step:
            self._weight, self._accelerator.sync_gradients = weight, not step.has_more
            self.loader.end_of_dataloader = not (step.has_more or job.data.more)
            given = job.batches_done + step.taken - len(step.loaded)
            note_place(self.loader, self._skipped + given)
            with self.late_parts.over_batch():
                yield batch
            if self._weight:
                raise CotuneError(_NO_BACKWARD)
            self.end_update()
            job.refuse_changes()
        if not step.committed and job.data.drops_short_round:  # None has a batch, after a resize.
            step.commit()
        elif not step.committed:
            raise CotuneError("all workers must have as many batches: leave even_batches on")
        self._end_step(job)

    def _end_step(self, job: _Job) -> None:
        """The script has run its code for the step's batches, and will again if it was aborted."""
        if self._step and self._step.result.outcome == "aborted":
            job.holding.take_back_step()
        else:
            self.variables.note(after_step=True)
            job.modes.note()
            job.back_up_variables(job.progress.step)
        self._step = None

    def _replay(
        self, past: CatchUp, as_stock: Callable[[], Iterator[Any]], most: int | None
    ) -> Iterator[Any]:
        own = self._accelerator.gradient_accumulation_steps
        past.given, past.skipped, past.has_muted_a_save = 0, self._skipped, False
        gives = self._replays or (
            most and (self._place.cuts_epochs or is_counted("epochs" not in self._options))
        )
        for batch in islice(as_stock(), most if gives else 0):
            past.given, past.has_muted_a_save = past.given + 1, False
            past.was_asked = False
            is_last = self.loader.end_of_dataloader
            if self._skipped:
                is_last = self.loader.end_of_dataloader = (
                    self.loader.gradient_state.end_of_dataloader
                )
            self._accelerator.sync_gradients = past.given % own == 0 or is_last
            yield batch

    def _arrive(self, job: _Job, goes_on: bool = True) -> bool:
        """False if that is refused. The script is then still catching up, and so writes no file."""
        past = job.catch_up
        assert past
        job.holding.put_back()
        if goes_on:
            job.modes.take_up()
        past.refusal = self.variables.take_up(job.progress.epoch) if goes_on else None
        if not past.refusal:
            job.catch_up = None
            past.close()
            job.holding.release()
        return not past.refusal

    @property
    def _may_be_torn(self) -> bool:
        """If an error has left the loop: it may have cut the script's work for a step short."""
        result = getattr(self._step, "result", None)
        is_taken_back = result and result.outcome == "aborted"
        return bool(self._step and self._step.committed and not is_taken_back)

    def _after_error(self, job: _Job) -> None:
        """The job then saves only what it can trust."""
        if self._place.word == "left":
            self._place.say("")
        if self._may_be_torn and not job.boundary.is_done:
            job.holding.release()
            if self._done:
                job.holding.hold(self._done)
                job.boundary.is_done = True

    def _finish_at_exit(self) -> None:
        if self.job and (hasattr(sys, "last_value") or self._unstepped):
            return self._after_error(self.job)
        if self._weight:  # The others may be in this batch, so it leaves as any worker does.
            if self._place.word == "left":
                self._place.say("ended")
            return None
        try:
            self._finish_for_good()
        except InputError as error:  # Python would only print it, and exit with 0.
            _log.error("%s", error)
            sys.stdout.flush()
            os._exit(1)
