"""Lightning's hooks around one step of a job. `global_step` counts the owner's own batches."""

import math
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from lightning.fabric.utilities.data import sized_len
from lightning.pytorch import callbacks
from lightning.pytorch.callbacks import Checkpoint, ModelCheckpoint, Timer
from lightning.pytorch.loops.optimization.automatic import _AutomaticOptimization
from lightning.pytorch.loops.training_epoch_loop import _TrainingEpochLoop
from lightning.pytorch.trainer import call
from lightning.pytorch.utilities import rank_zero_only
from torch import Tensor

from cotune.core.errors import InputError
from cotune.lightning.meeting import Meeting
from cotune.lightning.replicas import Replicas
from cotune.torch import Step, StepResult
from cotune.torch.adapter import TrainerAdapter, has_own_hook, refuse
from cotune.torch.tools import swapped

# Lightning 2.5 has none.
_AVERAGING: Any = getattr(callbacks, "WeightAveraging", ())
# Even on a worker that had no batch. These meet in the process group, or keep an average.
_HEAR_EVERY_STEP: tuple[Any, ...] = Checkpoint, Timer, _AVERAGING


class _Aborted(Exception):
    """Passes over `on_train_batch_end`, which would move an average for a step that is not kept."""


class StepLoop(_TrainingEpochLoop):
    """The stock `advance` runs each micro-batch. The last one of a step commits it."""

    step: Step[Any]
    replicas: Replicas
    meeting: Meeting

    def __init__(self, trainer: Any, min_steps: int | None, max_steps: int) -> None:
        super().__init__(trainer, min_steps, max_steps)
        self.automatic_optimization = _Optimization(trainer)
        # What the job does not do is left to Lightning.
        self.jobs_scheduler: object = None
        self.job_clips = True
        # The epoch's last validation and its schedulers have had their turn.
        self.has_ended_epoch = False
        # A step is committed, and any validation that is due after it has yet to end.
        self.is_validating = False
        # A step is committed, and a relaunch would do all that is left of it.
        self.is_resumable = False
        # The batches of an interval and of an epoch, in the launch that left it so.
        self.saved_sizes: list[Any] = []
        # The interval and its `interval_ratio`, in the launch whose batches the counters have.
        self.counted_in: tuple[Any, float] | None = None
        # The first launch's accumulation, and each count of batches that it was given.
        self.first_counts: dict[str, int] = {}
        # In a commit, but for its hooks. A schedule may count in other batches than these do.
        self.is_scheduling, self._had_backward = False, True
        # The owner's steps that the latest commit has completed.
        self._passed = range(0)
        # An epoch may have fewer batches than the first had.
        self.measured_epoch, self.epoch_length = -1, math.inf

    @property
    def global_step(self) -> int:
        """A schedule may read it, as the job steps that before Lightning has counted."""
        return self._job.progress.own_steps if self.is_scheduling else super().global_step

    @property
    def is_in_step(self) -> bool:
        return hasattr(self, "step") and not self.step.committed

    @property
    def averages(self) -> bool:
        return any(isinstance(each, _AVERAGING) for each in self.trainer.callbacks)

    def counts(self) -> dict[str, int]:
        trainer = self.trainer
        given = {
            f"frequency {n}": it.frequency for n, it in enumerate(trainer.lr_scheduler_configs)
        }
        if isinstance(trainer.val_check_interval, int):
            given["interval"] = trainer.val_check_interval
        return given | {"accumulation": trainer.accumulate_grad_batches}

    def interval_ratio(self, job: TrainerAdapter) -> float:
        """This launch's batch over those that `val_check_interval` counts."""
        per_step = self._per_step("interval", self.trainer.val_check_interval)
        return job.size_ratio * float(per_step / self.trainer.accumulate_grad_batches)

    def _per_step(self, name: str, count: object) -> int:
        """The batches of a step, as that count has them. A changed one is fitted to this launch."""
        first, own = self.first_counts, self.trainer.accumulate_grad_batches
        return first["accumulation"] if name in first and first[name] == count else own

    def follow(self, job: TrainerAdapter) -> None:
        """Sets Lightning's counters from the job's, as a step may have been aborted."""
        batches, done = self.batch_progress, job.batches_done
        earlier = batches.total.ready - batches.current.ready
        every = self.trainer.val_check_batch
        old, ratio = self.counted_in or (every, self.interval_ratio(job))
        spans_epochs = self.trainer.check_val_every_n_epoch is None
        if ratio != self.interval_ratio(job) and spans_epochs and type(old) is type(every) is int:
            earlier = earlier * every // old  # The next validation stays as far off.
        self.counted_in = every, self.interval_ratio(job)
        batches.reset()
        batches.total.increment_by(earlier + done)
        batches.current.increment_by(done)
        self._count_steps(job.global_step)
        self._batches_that_stepped = job.global_step

    def train(self, job: TrainerAdapter, step: Step[Any]) -> StepResult | None:
        """None if the step was aborted, or a stop has cut it short."""
        for _ in step.with_twins():
            result = self._train(job, step)
        return result

    def _train(self, job: TrainerAdapter, step: Step[Any]) -> StepResult | None:
        if step.is_twin:  # Its loggers, which may wait for a server, then do nothing.
            rank_zero_only.rank = 1  # type: ignore[attr-defined]
        self.follow(job)
        self._job, self.step, self._passed = job, step, range(0)
        self._first_batch = self._batches_so_far()
        if self.measured_epoch != job.progress.epoch:
            length = sized_len(self.trainer.fit_loop._combined_loader)
            self.measured_epoch, self.epoch_length = job.progress.epoch, length or math.inf
        fetcher: Any = _Fetcher(self)
        self.replicas = Replicas(self, job, step)
        trainer = self.trainer
        # A streaming pod holds its own weights until the commit.
        is_in_step = step.is_own and not (step.setting.kind.pods_differ or step.is_twin)
        if is_in_step and self._validates_within(step):  # No snapshot can be taken there.
            job.take_snapshot()
        job.holding.begin_step(step.setting.kind.pods_differ)
        trainer.fit_loop.trainer_state.begin_step()
        collective = [each for each in trainer.callbacks if isinstance(each, _HEAR_EVERY_STEP)]
        with ExitStack() as self._until_commit, ExitStack() as self._after_commit:
            for each in collective:
                self._until_commit.enter_context(swapped(each, on_train_batch_end=_nothing))
            self._until_commit.enter_context(self.replicas.watching())
            while self.has_batch:
                try:
                    self.advance(fetcher)
                except _Aborted:
                    break
                except StopIteration:
                    raise InputError("on_train_batch_start cannot end an epoch of a job") from None
                if is_in_step and step.has_more and self._should_check_val_fx(fetcher):
                    is_in_step = self.meeting.all_come((job.progress.step, self.batch_idx))
                if is_in_step and step.has_more:  # All ranks are at the same batch.
                    self._validate_if_due(fetcher)
                    if trainer.should_stop and trainer.fit_loop._can_stop_early:
                        job.end_now()
                        self._outdate_trainer_state()
                        return None
            if step.is_twin:
                return None
            if not step.committed:  # This worker had no batch.
                self.replicas.finish_row()
                self.commit_if_whole()
                self.update_lr_schedulers("step", update_plateau_schedulers=False)
                if self.has_ended_epoch:
                    self.update_lr_schedulers("epoch", update_plateau_schedulers=False)
                for each in collective:
                    each.on_train_batch_end(
                        trainer, trainer.lightning_module, None, None, self.batch_idx
                    )
            if self._result.outcome == "aborted":
                job.holding.take_back_step()
                trainer.fit_loop.trainer_state.take_back_step()
                trainer.fit_loop.tallies.take_back_step()
                return None
            self._log_job()
            self._validate_if_due(fetcher)
        self._batches_that_stepped = job.global_step
        return self._result

    def _validates_within(self, step: Step[Any]) -> bool:
        every, first = self.trainer.val_check_batch, self._first_batch
        within = range(first + 1, first + step.setting.accumulation)
        is_due = _due(within, every) if isinstance(every, int) else within and every is None
        return bool(is_due) and self._should_check_val_epoch()

    def _log_job(self) -> None:
        """Straight to the loggers, so that no hook or progress bar sees other metrics."""
        trainer = self.trainer
        if trainer.is_global_zero and (due := _due(self._passed, trainer.log_every_n_steps)):
            for logger in trainer.loggers:
                logger.log_metrics(self._job.metrics(), step=due - 1)

    @property
    def has_batch(self) -> bool:
        """Of its own, still to come in this step."""
        step = self.step
        return bool(step.peek_at(self._job.rank, 1)) if step.mirror.is_on else step.has_more

    def backward(self, loss: Tensor, rank: int, number: int) -> None:
        """Lightning has divided by the owner's accumulation, and weighs all batches alike. So an
        epoch's short last step has a smaller gradient, though no smaller a loss."""
        whole = loss.item() * self.trainer.accumulate_grad_batches
        self._job.backward(loss, self._batches_in_own_step(rank, number), whole, count=1)

    def end_batch(self, has_loss: bool) -> None:
        if not has_loss:
            self._job.pass_over(count=1)
        self.replicas.finish_row()
        if self.step.is_twin and not self.step.has_more:
            raise _Aborted
        with swapped(self, _had_backward=has_loss):
            self.commit_if_whole()
        if self.step.committed and self._result.outcome == "aborted":
            raise _Aborted

    def _batches_in_own_step(self, rank: int, number: int) -> int:
        """Of the owner's step that holds that rank's present batch."""
        own: int = self.trainer.accumulate_grad_batches
        whole = self.epoch_length
        if isinstance(whole, int):
            number = min(number, whole - 1)  # A quick worker takes others' batches too.
            return min(own, whole - number // own * own)
        return number % own + 1 + len(self.step.peek_at(rank, own)) if self.step.is_own else own

    def finish_validation(self, job: TrainerAdapter) -> None:
        """Begins it again, if the checkpoint was taken when a signal interrupted it."""
        if self.is_validating:
            self._passed, self._first_batch = range(0), self._batches_so_far() - 1
            trainer, loop = self.trainer, self.trainer.fit_loop
            every, whole = self.saved_sizes or (trainer.val_check_batch, loop.max_batches)
            interval = swapped(trainer, val_check_batch=every)
            with job.drawing_on(), interval, swapped(loop, max_batches=whole):
                self._validate_if_due(None)

    def _validate_if_due(self, fetcher: Any) -> None:
        """Every validation during training begins here, on all ranks alike."""
        self.is_validating = not self.is_in_step  # A relaunch does that whole step again.
        self.is_resumable = False
        self.on_advance_end(fetcher)
        self.is_validating, self._first_batch = False, self._batches_so_far()

    def end_epoch(self) -> None:
        """What Lightning does after an epoch's last batch, if that was not known to be the last."""
        self.batch_progress.is_last_batch = True
        if not self.has_ended_epoch:
            self.has_ended_epoch, self._passed = True, range(0)
            self._first_batch = self._batches_so_far()
            self.update_lr_schedulers("epoch", update_plateau_schedulers=False)
            self._validate_if_due(None)

    def commit_if_whole(self) -> None:
        """After it, hooks may save: `on_train_batch_end` is next."""
        if self.step.has_more:
            return
        job, trainer = self._job, self.trainer
        job.holding.note_writes()
        trainer.fit_loop.tallies.back_up(commits=True)
        with swapped(self, is_scheduling=True):
            self._result = self.step.commit()
        if self._result.outcome == "aborted":
            return
        self.is_validating = True
        self._outdate_trainer_state()
        if not self._result.applied:
            job.fill_gradients(self._result)
            self.before_update()
        self._until_commit.close()
        self._passed = passed = range(self.global_step + 1, job.global_step + 1)
        self.has_ended_epoch = job.progress.epoch != self._result.epoch
        # Another worker may have had more batches, or fewer.
        others = self._batches_done(job, self._result.epoch) - self.batch_progress.current.ready
        self.batch_progress.increment_by(others, is_last_batch=self.has_ended_epoch)
        self._count_steps(job.global_step)
        # What is due at a step that the job has spiked over happens now.
        for callback in trainer.checkpoint_callbacks:
            if isinstance(callback, ModelCheckpoint) and _due(
                passed[:-1], callback._every_n_train_steps
            ):
                # Its key in a checkpoint is made from the interval.
                keeps_key = {"_generate_state_key": lambda key=callback.state_key, **_: key}
                due = swapped(callback, _every_n_train_steps=1, **keeps_key)
                self._after_commit.enter_context(due)
        if self.jobs_scheduler is not None:
            self.scheduler_progress.increment_by(len(passed))
        if passed:
            self._batches_that_stepped = (_due(passed, trainer.log_every_n_steps) or passed[-1]) - 1
        # No relaunch can call this hook again, as it needs the batch and its outputs.
        hearers = trainer.lightning_module, *trainer.callbacks
        is_heard = has_own_hook(hearers, "on_train_batch_end", "lightning")
        self.is_resumable = not (is_heard or self.averages)

    def before_update(self) -> None:
        """Under DDP too, a step's last backward pass ends with the gradients exchanged."""
        trainer, optimizer = self.trainer, self.trainer.optimizers[0]
        with swapped(self, is_scheduling=False):
            if self._had_backward:
                _tell(trainer, "on_after_backward")
            clip = None if self.job_clips else trainer.gradient_clip_val
            with swapped(trainer, gradient_clip_val=clip):
                trainer.precision_plugin._after_closure(trainer.lightning_module, optimizer)

    def update_lr_schedulers(self, interval: str, update_plateau_schedulers: bool) -> None:
        strategy = self.trainer.strategy
        left = [c for c in strategy.lr_scheduler_configs if c.scheduler is not self.jobs_scheduler]
        was_resumable, self.is_resumable = self.is_resumable, False
        if interval != "step":
            with swapped(strategy, lr_scheduler_configs=left):
                self._update_learning_rates(interval, update_plateau_schedulers)
        batches, own = self.batch_progress.current, self.trainer.accumulate_grad_batches
        for later in reversed(range(len(self._passed) if interval == "step" else 0)):
            for number, config in enumerate(strategy.lr_scheduler_configs):
                if config.scheduler is self.jobs_scheduler:
                    continue
                # A `frequency` counts the epoch's batches, as they were at each of those steps.
                per_step = self._per_step(f"frequency {number}", config.frequency)
                counted = round(batches.ready * self._job.size_ratio * per_step / own, 4)
                ready = math.ceil(counted) - later * per_step
                with (
                    swapped(strategy, lr_scheduler_configs=[config]),
                    swapped(batches, ready=ready),
                ):
                    self._update_learning_rates(interval, update_plateau_schedulers)
        self.is_resumable = was_resumable  # Not if a scheduler has raised.

    def _should_check_val_fx(self, data_fetcher: Any) -> bool:
        is_last = self.batch_idx + 1 >= self.trainer.num_training_batches
        if is_last and not self.has_ended_epoch:
            return False
        every = self.trainer.val_check_batch
        leapt = range(self._first_batch + 1, self._batches_so_far() + 1)
        if isinstance(every, int) and _due(leapt, every):
            return self._should_check_val_epoch()
        return super()._should_check_val_fx(data_fetcher)

    def _should_accumulate(self) -> bool:
        return not self._passed

    def _num_ready_batches_reached(self) -> bool:
        return self.has_ended_epoch

    def _broadcast_sigterm_tensor(self) -> None:
        """Not at each batch, over the spine: a worker that leaves is missed at the next step."""

    def _outdate_trainer_state(self) -> None:
        self.trainer.fit_loop.trainer_state.thaw()
        self.trainer.fit_loop.tallies.go_on()

    def _batches_done(self, job: TrainerAdapter, epoch: int) -> int:
        if epoch == job.progress.epoch:
            return job.batches_done
        whole = self.epoch_length
        return whole if isinstance(whole, int) else self.batch_progress.current.ready

    def _batches_so_far(self) -> int:
        """As `val_check_interval` counts them."""
        across_epochs = self.trainer.check_val_every_n_epoch is None
        return 1 + (self.total_batch_idx if across_epochs else self.batch_idx)

    def _count_steps(self, steps: int) -> None:
        counter = self.automatic_optimization.optim_progress.optimizer.step
        counter.increment_by(steps - counter.total.completed)


class _Optimization(_AutomaticOptimization):
    def run(self, optimizer: Any, batch_idx: int, kwargs: Any) -> dict[str, Any]:
        self._steps.replicas.take()
        closure = self._make_closure(kwargs, optimizer, batch_idx)
        closure()
        result = closure.consume_result()
        self._steps.end_batch(has_loss=result.loss is not None)
        return {} if result.loss is None else result.asdict()

    def _optimizer_zero_grad(self, batch_idx: int, optimizer: Any) -> None:
        """Lightning goes by the batch's number, which a job's uneven steps put out of phase."""
        is_inside = self._steps.step.given > 1
        skipped = {"optimizer_zero_grad": _nothing} if is_inside else {}
        with swapped(self.trainer.lightning_module, **skipped):
            super()._optimizer_zero_grad(batch_idx, optimizer)

    def _make_backward_fn(self, optimizer: Any) -> Callable[[Tensor], None]:
        def backward(loss: Tensor) -> None:
            _tell(self.trainer, "on_before_backward", loss)
            self._steps.backward(loss, self.trainer.global_rank, self._steps.batch_idx)
            if self._steps.has_batch:
                _tell(self.trainer, "on_after_backward")

        return backward

    @property
    def _steps(self) -> StepLoop:
        loop = self.trainer.fit_loop.epoch_loop
        assert isinstance(loop, StepLoop)
        return loop


class _Fetcher:
    def __init__(self, loop: StepLoop) -> None:
        self._loop, self.done = loop, False

    def __next__(self) -> tuple[Any, int, int]:
        number = self._loop.batch_idx + 1
        self.done = number + 1 == self._loop.epoch_length
        batch = self._loop.replicas.fetch()
        why = (
            "the stock trainer would drop a step, or add its gradient to the next; filter the data"
        )
        refuse("a batch that is None", batch is None, why)
        return batch, number, 0


def _tell(trainer: Any, hook: str, *arguments: Any) -> None:
    call._call_callback_hooks(trainer, hook, *arguments)
    call._call_lightning_module_hook(trainer, hook, *arguments)


def _nothing(*_: Any) -> None:
    pass


def _due(numbers: range, every: int) -> int:
    """The last of `numbers` that is a multiple of `every`, or 0."""
    return max((number for number in numbers if every > 0 and number % every == 0), default=0)
