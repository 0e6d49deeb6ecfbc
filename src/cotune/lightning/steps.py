"""Lightning's hooks around one step of a job. `global_step` counts the owner's own batches."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from unittest.mock import Mock, patch

from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loops.optimization.automatic import _AutomaticOptimization
from lightning.pytorch.loops.training_epoch_loop import _TrainingEpochLoop
from lightning.pytorch.trainer import call
from torch import Tensor

from cotune.core.errors import InputError
from cotune.torch import Step, StepResult
from cotune.torch.stepper import Stepper


class StepLoop(_TrainingEpochLoop):
    """The stock `advance` runs each micro-batch. The last one of a step commits it."""

    step: Step[Any]

    def __init__(self, trainer: Any, min_steps: int | None, max_steps: int) -> None:
        super().__init__(trainer, min_steps, max_steps)
        self.automatic_optimization = _Optimization(trainer)
        # What the job does not do is left to Lightning.
        self.jobs_scheduler: object = None
        self.job_clips = True
        # The epoch's last validation and its schedulers have had their turn.
        self.has_ended_epoch = False
        # The owner's steps that the latest commit has completed.
        self._passed = range(0)

    def follow(self, job: Stepper[Any], epoch: int) -> None:
        done = self._batches_done(job, epoch)
        self.batch_progress.reset_on_run()
        self.batch_progress.current.increment_by(done)
        self._count_steps(job.progress.own_steps)
        self._batches_that_stepped = job.progress.own_steps

    def train(self, job: Stepper[Any], step: Step[Any]) -> StepResult:
        self._job, self.step, self._passed = job, step, range(0)
        self._first_batch = self._batches_so_far()
        fetcher: Any = _Fetcher(step, self)
        savers = self.trainer.checkpoint_callbacks
        with ExitStack() as self._until_commit, ExitStack() as self._after_commit:
            # They meet in the process group, so each worker must call them as often as the others.
            for saver in savers:
                self._until_commit.enter_context(
                    patch.object(saver, "on_train_batch_end", lambda *_: None)
                )
            try:
                while step.has_more:
                    self.advance(fetcher)
            except StopIteration:
                raise InputError("on_train_batch_start cannot end an epoch of a job") from None
            if not step.committed:  # This worker had no batch, or its last was None.
                self.commit_if_whole()
                self.update_lr_schedulers("step", update_plateau_schedulers=False)
                if self.has_ended_epoch:
                    self.update_lr_schedulers("epoch", update_plateau_schedulers=False)
                for saver in savers:
                    saver.on_train_batch_end(
                        self.trainer, self.trainer.lightning_module, None, None, self.batch_idx
                    )
            if self._result.outcome != "aborted":
                self.on_advance_end(fetcher)
        self._batches_that_stepped = job.progress.own_steps
        return self._result

    def end_epoch(self) -> None:
        """What Lightning does after an epoch's last batch, if that was not known to be the last."""
        self.batch_progress.is_last_batch = True
        if not self.has_ended_epoch:
            self.has_ended_epoch, self._passed = True, range(0)
            self._first_batch = self._batches_so_far()
            self.update_lr_schedulers("epoch", update_plateau_schedulers=False)
            self.on_advance_end(None)  # type: ignore[arg-type]

    def commit_if_whole(self) -> None:
        if self.step.has_more:
            return
        job, trainer = self._job, self.trainer
        self._result = self.step.commit()
        self._until_commit.close()
        self._passed = passed = range(self.global_step + 1, job.progress.own_steps + 1)
        self.has_ended_epoch = job.progress.epoch != self._result.epoch
        # Another worker may have had more batches, or fewer.
        others = self._batches_done(job, self._result.epoch) - self.batch_progress.current.ready
        self.batch_progress.increment_by(others, is_last_batch=self.has_ended_epoch)
        self._count_steps(job.progress.own_steps)
        # What is due at a step that the job has leapt over happens now.
        for callback in trainer.checkpoint_callbacks:
            if isinstance(callback, ModelCheckpoint) and _due(
                passed, callback._every_n_train_steps
            ):
                key = Mock(return_value=callback.state_key)  # It is made from the interval.
                due = patch.multiple(callback, _every_n_train_steps=1, _generate_state_key=key)
                self._after_commit.enter_context(due)
        if passed:
            self._batches_that_stepped = (_due(passed, trainer.log_every_n_steps) or passed[-1]) - 1

    @contextmanager
    def optimizer_events(self) -> Iterator[None]:
        trainer = self.trainer

        def before_update(optimizer: Any, *_: Any) -> None:
            clip = None if self.job_clips else trainer.gradient_clip_val
            with patch.object(trainer, "gradient_clip_val", clip):
                trainer.precision_plugin._after_closure(trainer.lightning_module, optimizer)

        with trainer.optimizers[0].register_step_pre_hook(before_update):
            yield

    def update_lr_schedulers(self, interval: str, update_plateau_schedulers: bool) -> None:
        strategy = self.trainer.strategy
        left = [c for c in strategy.lr_scheduler_configs if c.scheduler is not self.jobs_scheduler]
        with patch.object(strategy, "lr_scheduler_configs", left):
            for _ in range(len(self._passed) if interval == "step" else 1):
                self._update_learning_rates(interval, update_plateau_schedulers)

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

    def _batches_done(self, job: Stepper[Any], epoch: int) -> int:
        if epoch == job.progress.epoch:
            return job.batches_done
        whole = self.trainer.num_training_batches
        return whole if isinstance(whole, int) else self.batch_progress.current.ready

    def _batches_so_far(self) -> int:
        """As `val_check_interval` counts them."""
        across_epochs = self.trainer.check_val_every_n_epoch is None
        return 1 + (self.total_batch_idx if across_epochs else self.batch_idx)

    def _count_steps(self, steps: int) -> None:
        counter = self.automatic_optimization.optim_progress.optimizer.step
        counter.total.ready = counter.total.completed = steps


class _Optimization(_AutomaticOptimization):
    def run(self, optimizer: Any, batch_idx: int, kwargs: Any) -> dict[str, Any]:
        closure = self._make_closure(kwargs, optimizer, batch_idx)
        closure()
        self._steps.commit_if_whole()
        result = closure.consume_result()
        return {} if result.loss is None else result.asdict()

    def _make_backward_fn(self, optimizer: Any) -> Callable[[Tensor], None]:
        def backward(loss: Tensor) -> None:
            self._tell("on_before_backward", loss)
            # Lightning has divided by the owner's accumulation, and weighs all batches alike.
            self._steps.step.backward(loss * self.trainer.accumulate_grad_batches, count=1)
            self._tell("on_after_backward")

        return backward

    @property
    def _steps(self) -> StepLoop:
        loop = self.trainer.fit_loop.epoch_loop
        assert isinstance(loop, StepLoop)
        return loop

    def _tell(self, hook: str, *arguments: Any) -> None:
        call._call_callback_hooks(self.trainer, hook, *arguments)
        call._call_lightning_module_hook(self.trainer, hook, *arguments)


class _Fetcher:
    def __init__(self, step: Step[Any], loop: StepLoop) -> None:
        self._batches, self._loop, self.done = iter(step), loop, False

    def __next__(self) -> tuple[Any, int, int]:
        number = self._loop.batch_idx + 1
        self.done = number + 1 == self._loop.trainer.num_training_batches
        return next(self._batches), number, 0


def _due(numbers: range, every: int) -> int:
    """The last of `numbers` that is a multiple of `every`, or 0."""
    return max((number for number in numbers if every > 0 and number % every == 0), default=0)
