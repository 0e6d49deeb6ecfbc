"""The trainer's loop, around a job's steps. `global_step` counts the owner's own batches."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn
from torch.optim.lr_scheduler import ReduceLROnPlateau
from transformers.optimization import GreedyLR
from transformers.trainer_utils import has_length

from cotune.torch import Step, StepResult
from cotune.torch.hosts import refuse
from cotune.torch.stepper import Stepper
from cotune.transformers.books import Books
from cotune.transformers.data import unprepare
from cotune.transformers.passes import Passes

_REQUESTS = "should_log", "should_evaluate", "should_save"


class Loop:
    def __init__(
        self, trainer: Any, model: nn.Module, prepared: Any, options: Mapping[str, Any]
    ) -> None:
        self._trainer, self._model, self._books = trainer, model, Books(trainer)
        args, state, scheduler = trainer.args, trainer.state, trainer.lr_scheduler
        self._accumulation = args.gradient_accumulation_steps
        _, self._epoch_steps, *_, self._epoch_batches, _ = trainer.set_initial_training_values(
            args, prepared
        )
        shared: dict[str, Any] = {"trainer": self._books}
        if isinstance(scheduler, ReduceLROnPlateau | GreedyLR):  # An evaluation steps these.
            shared["scheduler"], scheduler = scheduler, None
        loader, sharded = unprepare(prepared)
        self._optimizer = trainer.optimizer.optimizer
        self.job: Stepper[Any] = Stepper(
            trainer.model,
            self._optimizer,
            loader,
            max_steps=state.max_steps,
            epochs=state.num_train_epochs,
            accumulation=self._accumulation,
            scheduler=scheduler,
            max_grad_norm=args.max_grad_norm if args.max_grad_norm > 0 else None,
            scaler=trainer.accelerator.scaler,
            sharded=sharded,
            shared=shared,
            **options,
        )
        self._passes = Passes(trainer, model, self._epoch_batches)
        self._is_sized = has_length(prepared)
        self._resumed_from: str | None = None
        self._step_is_open = False
        self._last: StepResult | None = None

    def resume(self, checkpoint: str) -> None:
        self._trainer._load_optimizer_and_scheduler(checkpoint)
        self._trainer._load_scaler(checkpoint)
        self._resumed_from = checkpoint

    def run(self, ignore_keys: list[str] | None, start_time: float) -> None:
        """The stock loop has begun the first epoch."""
        trainer, job = self._trainer, self.job
        self._ignore_keys, self._start_time = ignore_keys, start_time
        if self._resumed_from:
            trainer._load_rng_state(self._resumed_from)
            epoch, steps = divmod(trainer.state.global_step, self._epoch_steps)
            skipped = 0 if trainer.args.ignore_data_skip else steps * self._accumulation
            job.start_at(trainer.state.global_step, epoch, skipped)
        self._has_begun = True
        with self._optimizer_events(), job.running():
            while step := job.next_step(ends=self._between_steps):
                self._train(step)
        self._end_epoch()
        trainer.control.should_training_stop = True

    def _between_steps(self) -> bool:
        """Whether to stop. Under local steps an epoch ends only here, once the pods agree."""
        if self._books.open_epoch != self.job.progress.epoch:
            self._end_epoch()
        return self._books.stopped_early

    def _end_epoch(self) -> None:
        if self._books.open_epoch is not None:
            self._books.open_epoch = None
            self._tell("on_epoch_end")
            self._log_evaluate_save()
            self._note_stop()

    def _note_stop(self) -> None:
        state, control = self._trainer.state, self._trainer.control
        self._books.stopped_early |= (
            control.should_training_stop and state.global_step < state.max_steps
        )

    def _train(self, step: Step[Any]) -> None:
        trainer, job = self._trainer, self.job
        if self._books.open_epoch is None and not self._has_begun:
            self._tell("on_epoch_begin")
        self._books.open_epoch, self._has_begun = job.progress.epoch, False
        before, trainer.state.global_step = job.progress.batches_seen, job.progress.own_steps
        trainer.control.should_training_stop = False
        if not self._step_is_open:
            self._tell("on_step_begin")
        self._step_is_open = True
        tokens, done = 0, job.batches_done
        for inputs in step:
            tokens += self._passes.run(step, inputs, job.batches_done)
            done += 1
            if step.has_more:
                self._tell("on_substep_end")
        result = step.commit()
        self._model.zero_grad()
        if result.outcome == "aborted":
            return
        if trainer.args.include_num_input_tokens_seen != "no":
            everywhere = trainer.accelerator.gather(torch.tensor(tokens))
            trainer.state.num_input_tokens_seen += int(everywhere.sum())
        if result.applied:
            self._last = result
            trainer._tr_loss += result.loss * (job.progress.batches_seen - before)
        done = job.batches_done or (self._epoch_batches if self._is_sized else done)
        trainer.state.epoch = result.epoch + done / self._epoch_batches
        is_local = step.setting.local_steps > 1
        # The last evaluation and save wait for the weights that the pods agree on.
        if self._end_steps() and not (is_local and job.progress.finished):
            self._log_evaluate_save()
        self._note_stop()
        if trainer.control.should_epoch_stop and job.progress.epoch == result.epoch:
            refuse("should_epoch_stop", is_local, "with local steps; pass max_local_steps=1")
            job.end_epoch()
        self._between_steps()

    def _end_steps(self) -> bool:
        """Callbacks hear of each of the owner's steps. What they ask for is done after the last."""
        trainer, requests = self._trainer, set()
        passed = range(trainer.state.global_step + 1, self.job.progress.own_steps + 1)
        for trainer.state.global_step in passed:
            if not self._step_is_open:
                self._tell("on_step_begin")
            self._tell("on_step_end")
            self._step_is_open = False
            requests |= {name for name in _REQUESTS if getattr(trainer.control, name)}
        vars(trainer.control).update(dict.fromkeys(requests, True))
        return bool(passed)

    def _log_evaluate_save(self) -> None:
        trainer, last = self._trainer, self._last
        trainer._maybe_log_save_evaluate(
            trainer._tr_loss,
            last and last.grad_norm,
            self._model,
            None,
            last.epoch if last else 0,
            self._ignore_keys,
            self._start_time,
            learning_rate=None if last is None or math.isnan(last.lr) else last.lr,
        )

    @contextmanager
    def _optimizer_events(self) -> Iterator[None]:
        # The scheduler watches accelerate's wrapper, but the job steps the optimizer inside it.
        self._trainer.optimizer._opt_called = True
        with (
            self._optimizer.register_step_pre_hook(lambda *_: self._tell("on_pre_optimizer_step")),
            self._optimizer.register_step_post_hook(lambda *_: self._tell("on_optimizer_step")),
        ):
            yield

    def _tell(self, event: str) -> None:
        trainer = self._trainer
        handle = getattr(trainer.callback_handler, event)
        trainer.control = handle(trainer.args, trainer.state, trainer.control)
