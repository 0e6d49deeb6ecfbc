"""The trainer's loop, around a job's steps. `global_step` counts the owner's own batches."""

import math
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path
from typing import Any

import torch
from torch import nn
from torch.optim.lr_scheduler import ReduceLROnPlateau
from transformers.optimization import GreedyLR
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR, has_length

from cotune.accelerate.data import follow_accelerate, share_generators, shuffles, unprepare
from cotune.core.errors import InputError
from cotune.torch import Step, StepResult
from cotune.torch.adapter import TrainerAdapter, has_own_hook, refuse
from cotune.torch.checkpoint.own_state import COMPLETIONS, REFERENCE
from cotune.torch.data.sameness import OTHER_DATA
from cotune.torch.loader_processes import Evaluations
from cotune.torch.tools import swapped
from cotune.transformers.best_checkpoint import BestCheckpoint
from cotune.transformers.completions import Completions
from cotune.transformers.passes import Passes
from cotune.transformers.trainer_state import REQUESTS, Flops, SavedTrainerState, Tokens

_OTHER_ORDER = (
    "the workers read the training data in different orders, though the trainer splits one order "
    "among them: seed the dataset's shuffling and augmentation alike on every worker"
)

_NOTE = "cotune_note.bin"
_CLIPS_OTHERS = "clipping by the gradient of a parameter that the optimizer lacks"
_FREEZE = "set its requires_grad to False, or give it to the optimizer with a rate of 0"


class Loop:
    """Call `join` before the callbacks hear that training begins, and then `run`."""

    def __init__(
        self,
        trainer: Any,
        model: nn.Module,
        prepared: Any,
        options: Mapping[str, Any],
        checkpoint: str | None,
    ) -> None:
        self._trainer, self._model, self._checkpoint = trainer, model, checkpoint
        self._trainer_state = SavedTrainerState(trainer, resumes=bool(checkpoint))
        options = {**options}
        self._best = BestCheckpoint(trainer, options.pop("forget_lost_best", False))
        args, state, scheduler = trainer.args, trainer.state, trainer.lr_scheduler
        self._accumulation = args.gradient_accumulation_steps
        _, self._epoch_steps, *_, self._epoch_batches, _ = trainer.set_initial_training_values(
            args, prepared
        )
        shared: dict[str, Any] = {**options.get("shared", {}), "trainer": self._trainer_state}
        if isinstance(scheduler, ReduceLROnPlateau | GreedyLR):  # An evaluation steps these.
            shared["scheduler"], scheduler = scheduler, None
        if getattr(args, "sync_ref_model", False) and getattr(trainer, "ref_model", None):
            shared[REFERENCE] = trainer.ref_model  # TRL moves it towards the trained one.
        self._completions = Completions(trainer) if Completions.outlast_steps(trainer) else None
        if self._completions:
            shared[COMPLETIONS] = self._completions
        self._evaluations = Evaluations(args.process_index)
        own: dict[str, Any] = {"flops": Flops(trainer, self._trainer_state)}
        own["tokens"] = self._tokens = Tokens(trainer, self._trainer_state)
        loader, sharded = unprepare(prepared)
        if sharded:  # Or else the job deals from one order.
            share_generators(prepared)
        self._optimizer, self._streams = trainer.optimizer.optimizer, False
        self.job = TrainerAdapter(
            trainer.model,
            self._optimizer,
            loader,
            max_steps=state.max_steps,
            # The trainer derives them from `max_steps`, which a resume counts in other batches.
            epochs=None if args.max_steps > 0 else state.num_train_epochs,
            accumulation=self._accumulation,
            scheduler=scheduler,
            max_grad_norm=args.max_grad_norm if args.max_grad_norm > 0 else None,
            scaler=trainer.accelerator.scaler,
            sharded=sharded,
            own=own | {"evaluations": self._evaluations},
            **{"iid_data": shuffles(prepared), **options, "shared": shared},
        )
        self._trainer_state.job = self.job.ticket.job if self.job.ticket else ""
        if any(it.__module__.startswith("trl.") for it in type(trainer).__mro__):
            self.job.cannot_mirror = "TRL's trainers gather their metrics in every pass"
        follow_accelerate(self.job, trainer.accelerator, prepared, loader, "ddp_broadcast_buffers")
        self.job.fix(
            optimizer=lambda: trainer.optimizer,
            lr_scheduler=lambda: trainer.lr_scheduler,
            max_grad_norm=lambda: trainer.args.max_grad_norm,
            gradient_accumulation_steps=lambda: trainer.args.gradient_accumulation_steps,
        )
        self._passes = Passes(trainer, model, self._epoch_batches)
        self._is_sized = has_length(prepared)
        # Callbacks have yet to hear all of a step's or an epoch's end, or of a log.
        self._is_ending = False

    def join(self, held: ExitStack) -> None:
        """The job runs until `held` is closed."""
        if self._checkpoint:  # Only now, so that the job knows the recipe as it was written.
            self._trainer._load_optimizer_and_scheduler(self._checkpoint)
            self._trainer._load_scaler(self._checkpoint)
        held.enter_context(self.job.running())
        self._held = held
        evaluate, save = self._trainer._evaluate, self._trainer._save_checkpoint
        save_model = self._trainer.save_model

        def evaluate_held(*arguments: Any, **options: Any) -> Any:
            with self.job.repeatable(), self._evaluations.evaluating():
                return evaluate(*arguments, **options)

        handler = self._trainer.callback_handler
        on_log, on_save = handler.on_log, handler.on_save

        def hear_log(*arguments: Any) -> Any:
            with self._ending() if self._is_heard("on_log") else nullcontext():
                return on_log(*arguments)

        def hear_save(*arguments: Any) -> Any:
            with self.job.repeatable():
                return on_save(*arguments)

        def save_noted(*arguments: Any, **options: Any) -> None:
            save_model(*arguments, **options)
            folder, step = Path(next(iter(arguments), None) or ""), self._trainer.state.global_step
            if folder.name != f"{PREFIX_CHECKPOINT_DIR}-{step}" or "_internal_call" not in options:
                return  # A subclass's own call, which one rank may make alone.
            # Before the trainer's state, which makes the folder whole.
            if (note := self.job.note_for_checkpoint()) and self._trainer.args.should_save:
                (folder / _NOTE).write_bytes(note)

        def save_held(*arguments: Any, **options: Any) -> None:
            with self._ending(), self.job.repeatable():
                if not self._best.is_written():
                    with swapped(self._trainer, save_model=save_noted):
                        save(*arguments, **options)
                    self._best.note_save()

        held.enter_context(swapped(handler, on_log=hear_log, on_save=hear_save))
        held.enter_context(
            swapped(self._trainer, _evaluate=evaluate_held, _save_checkpoint=save_held)
        )
        path = Path(self._checkpoint or "", _NOTE)
        note = path.read_bytes() if self._checkpoint and path.exists() else b""
        self.job.join(bool(self._checkpoint), note)
        if self._trainer_state.was_restored:
            self._best.take_up(self._trainer_state.is_same_job)
        self._trainer.state.max_steps = self.job.max_steps
        if not self._checkpoint:  # That has its own. Ratios are of steps as `global_step` counts.
            self._trainer.state.compute_steps(self._trainer.args, self.job.max_steps)

    def run(self, ignore_keys: list[str] | None, start_time: float) -> None:
        trainer, job, trainer_state = self._trainer, self.job, self._trainer_state
        self._ignore_keys, self._start_time = ignore_keys, start_time
        trainer_state.has_begun = True
        self._follow_evaluations_loaders()
        if trainer_state.was_restored:
            if trainer.args.eval_on_start:
                trainer_state.overlook_eval_on_start()
            if trainer_state.unlogged:
                trainer._globalstep_last_logged, loss = trainer_state.unlogged
                trainer._tr_loss = torch.tensor(loss)
            with job.drawing_on():
                self._end_unended()
                self._log_evaluate_save()
                self._note_stop()
                is_open = trainer_state.open_epoch == job.progress.epoch
                if is_open and trainer.control.should_epoch_stop:
                    job.end_epoch()
                if trainer_state.open_epoch != job.progress.epoch:
                    self._end_epoch()
            is_over = job.progress.finished or trainer_state.stops
            if trainer_state.open_epoch == job.progress.epoch and not is_over:
                trainer_state.open_epoch = None  # The stock resume begins it again.
        elif self._checkpoint and not job.progress.step:
            trainer._load_rng_state(self._checkpoint)
            epoch, steps = divmod(trainer.state.global_step, self._epoch_steps)
            skipped = 0 if trainer.args.ignore_data_skip else steps * self._accumulation
            job.start_at(trainer.state.global_step, epoch, skipped)
        with job.begin_training(lambda: self._is_ending), self._held, self._optimizer_events():
            self._before_step(opens=not job.progress.step)
            while step := job.next_step(ends=self._before_step):
                self._train(step)
        self._end_steps()
        self._end_epoch()
        self._best.finish(trainer_state.was_restored)

    def _follow_evaluations_loaders(self) -> None:
        trainer, stock = self._trainer, self._trainer.get_eval_dataloader

        def kept() -> dict[str, Any]:
            return getattr(trainer, "_eval_dataloaders", {})

        def get(*arguments: Any, **options: Any) -> Any:
            loader = stock(*arguments, **options)
            for name in (name for name, each in kept().items() if each is loader):
                self._evaluations.will_read(name, getattr(loader, "base_dataloader", loader))
            return loader

        for name, loader in kept().items():
            self._evaluations.has_read(name, getattr(loader, "base_dataloader", loader))
        self._held.enter_context(swapped(trainer, get_eval_dataloader=get))

    def _before_step(self, opens: bool = True) -> bool:
        """Whether to stop. After a restore, an epoch may have yet to end."""
        trainer_state, progress = self._trainer_state, self.job.progress
        if trainer_state.unended:  # The job has gone back to such a checkpoint.
            with self.job.drawing_on():
                self._end_unended()
                self._log_evaluate_save()
                self._note_stop()
        if trainer_state.open_epoch != progress.epoch:
            self._end_epoch()
            if opens and not (trainer_state.stops or progress.finished or self._is_out_of_epochs):
                with self.job.opening_epoch(is_held=True):
                    trainer_state.open_epoch = progress.epoch
                    self._tell("on_epoch_begin")
        self.job.refuse_changes()
        return trainer_state.stops or self._is_out_of_epochs

    @property
    def _is_out_of_epochs(self) -> bool:
        """Short ones end the stock loop before `max_steps`. Extra data makes them pass sooner."""
        progress = self.job.progress
        is_as_written = self.job.size_ratio == 1 and not progress.extra_seen
        return is_as_written and progress.epoch >= self._trainer.state.num_train_epochs

    def _end_epoch(self) -> None:
        if self._trainer_state.open_epoch is not None:
            with self._ending(), self.job.repeatable():
                self._trainer_state.open_epoch = None
                self._tell("on_epoch_end")
            self._log_evaluate_save()
            self._note_stop()

    def _end_unended(self) -> None:
        """A checkpoint may be from before `on_step_end`, and count in other batches."""
        if unended := self._trainer_state.unended:
            self._trainer_state.step_is_open = True
            self._trainer.state.global_step = max(0, self.job.global_step - unended)
            self._end_steps()

    @contextmanager
    def _ending(self) -> Iterator[None]:
        self._is_ending = True
        yield
        self._is_ending = False  # Not if a callback has raised, as the others have then missed it.

    def _is_heard(self, event: str) -> bool:
        return has_own_hook(self._trainer.callback_handler.callbacks, event, "transformers")

    def _note_stop(self) -> None:
        state, control = self._trainer.state, self._trainer.control
        self._trainer_state.stops |= (
            control.should_training_stop and state.global_step < state.max_steps
        )

    def _make_passes(self, step: Step[Any]) -> int | None:
        """Returns the epoch's batches so far, or None if a callback has ended the training."""
        trainer, job, passes = self._trainer, self.job, self._passes
        trainer.state.global_step, done = job.global_step, job.batches_done
        self._begin_step(step)
        if self._completions:
            self._completions.hand_over()
        for number, has_batch in enumerate(passes.run(job, step)):
            if number:
                self._tell("on_substep_end")
                if trainer.control.should_training_stop and step.is_own:
                    self._note_stop()
                    self._trainer_state.end_step()
                    trainer.current_flos += passes.flops
                    job.end_now()
                    return None
                cuts = trainer.control.should_epoch_stop and step.is_own
                why = "stock would carry the gradient into the next epoch; ask in on_step_end"
                refuse("should_epoch_stop between micro-batches", cuts, why)
            elif not self._trainer_state.step_is_open:
                self._trainer_state.step_is_open = True
                self._tell("on_step_begin")
                self._begin_step(step)  # An abort does not repeat that hook.
            done += has_batch
        self._trainer_state.step_is_open &= not step.is_twin
        return done

    def _begin_step(self, step: Step[Any]) -> None:
        self.job.holding.begin_step(step.setting.kind.pods_differ)
        if not step.is_twin:
            self._trainer_state.begin_step()

    def _train(self, step: Step[Any]) -> None:
        trainer, job, passes = self._trainer, self.job, self._passes
        for _ in step.with_twins():
            if (done := self._make_passes(step)) is None:
                return None
        refuse(
            _CLIPS_OTHERS, trainer.args.max_grad_norm > 0 and job.has_unsummed_gradients, _FREEZE
        )
        if self._completions and step.taken:
            self._completions.note()
        if counts_tokens := trainer.args.include_num_input_tokens_seen != "no":
            self._tokens.note(job, dict(passes.tokens))
        job.holding.note_writes()
        self._is_ending = True
        result = self._commit(step)
        if result.outcome == "aborted":
            self._trainer_state.take_back_step()
            return job.holding.take_back_step()
        trainer.current_flos += passes.flops
        done = job.batches_done or (self._epoch_batches if self._is_sized else done)
        trainer.state.epoch = result.epoch + done / self._epoch_batches
        if unended := job.global_step - trainer.state.global_step:
            self._trainer_state.unended, trainer.state.global_step = unended, job.global_step
        self._trainer_state.owes_tokens = counts_tokens
        self._is_ending = False  # A relaunch can do all the rest.
        if counts_tokens:
            self._tokens.add_up(passes.tokens[job.rank])
        if unended:
            is_heard = self._is_heard("on_step_end")  # Or else a snapshot is not worth its time.
            with self._ending(), job.repeatable() if is_heard else nullcontext():
                self._end_unended()
            self._log_evaluate_save()
        self._note_stop()
        if trainer.control.should_epoch_stop and job.progress.epoch == result.epoch:
            job.end_epoch()
        # Now, so that a checkpoint after this step holds it.
        if job.progress.epoch != result.epoch or job.progress.finished:
            self._end_epoch()

    def _commit(self, step: Step[Any]) -> StepResult:
        trainer, progress = self._trainer, self.job.progress
        batches, count = progress.batches_seen, progress.samples_seen
        self._trainer_state.rate = trainer._get_learning_rate()
        self._streams = step.setting.kind.pods_differ
        try:
            result = step.commit()
        except InputError as error:
            raise InputError(_OTHER_ORDER) if str(error) == OTHER_DATA else error from None
        batches, count = progress.batches_seen - batches, progress.samples_seen - count
        if result.outcome != "aborted":
            self._trainer_state.end_step()
        if result.applied:
            self._trainer_state.grad_norm = result.grad_norm
            # A stock rank adds up its own share.
            own = [loss * self.job.workers / (count or 1) for loss in self._passes.losses]
            for loss in own if count else [result.loss]:
                self._add_loss(loss * batches * progress.first_scale)
            if count and math.isfinite(gap := result.loss - sum(own)):
                self._add_loss(0.0, gap * batches * progress.first_scale)
            if self._streams:
                self._tell("on_optimizer_step")
        elif result.outcome == "skipped":
            self._trainer_state.grad_norm = math.nan if result.non_finite_ranks else 0.0
            self.job.fill_gradients(result)
            self._tell("on_pre_optimizer_step")
            self._tell("on_optimizer_step")
            for _ in range(getattr(trainer, "current_gradient_accumulation_steps", 1)):
                self._add_loss(math.nan)
        self._model.zero_grad()
        return result

    def _add_loss(self, loss: float, gap: float = 0.0) -> None:
        """As the stock loop does for each micro-batch. The ranks' mean is higher by `gap`."""
        trainer, logged = self._trainer, self._trainer._globalstep_last_logged
        gap += self._trainer_state.loss_gaps.get(logged, 0.0)
        if math.isfinite(loss) or not trainer.args.logging_nan_inf_filter:
            trainer._tr_loss += loss
        else:
            since = 1 + trainer.state.global_step - logged
            trainer._tr_loss *= 1 + 1 / since
            gap *= 1 + 1 / since
        self._trainer_state.loss_gaps = {logged: gap}

    def _end_steps(self) -> None:
        """Callbacks hear of each of the owner's steps. What they ask for is done after the last."""
        trainer, requests, self._trainer_state.unended = self._trainer, set(), 0
        passed = range(trainer.state.global_step + 1, self.job.global_step + 1)
        for number in passed:
            if not self._trainer_state.step_is_open:
                self._tell("on_step_begin")
            trainer.state.global_step = number
            self._tell("on_step_end")
            self._trainer_state.step_is_open = False
            requests |= {name for name in REQUESTS if getattr(trainer.control, name)}
        vars(trainer.control).update(dict.fromkeys(requests, True))

    def _log_evaluate_save(self) -> None:
        """Every evaluation and save that the trainer makes begins here, on all ranks alike."""
        trainer = self._trainer
        logged, control = len(trainer.state.log_history), trainer.control
        is_wrapped = has_own_hook([trainer], "_maybe_log_save_evaluate", "transformers")
        if is_wrapped and (control.should_evaluate or control.should_save):
            self.job.take_snapshot()  # A subclass may swap an average in around all of it.
        trainer._maybe_log_save_evaluate(
            trainer._tr_loss,
            self._trainer_state.grad_norm,
            self._model,
            None,
            max(0, math.ceil(trainer.state.epoch or 0) - 1),
            self._ignore_keys,
            self._start_time,
            learning_rate=self._trainer_state.rate,
        )
        for metrics in trainer.state.log_history[logged:]:
            self.job.overhear(metrics.get("eval_loss"))

    @contextmanager
    def _optimizer_events(self) -> Iterator[None]:
        # The scheduler watches accelerate's wrapper, but the job steps the optimizer inside it.
        self._trainer.optimizer._opt_called = True
        with self.job.around_updates(
            lambda: self._tell("on_pre_optimizer_step"), self._after_update
        ):
            yield

    def _after_update(self) -> None:
        """While the job streams, callbacks hear of it once the model holds the agreed weights."""
        if not self._streams:
            self._tell("on_optimizer_step")

    def _tell(self, event: str) -> None:
        trainer = self._trainer
        handle = getattr(trainer.callback_handler, event)
        trainer.control = handle(trainer.args, trainer.state, trainer.control)
