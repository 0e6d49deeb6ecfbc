"""Lightning's loop over epochs, around a job's steps."""

import os
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

from lightning.pytorch import Callback
from lightning.pytorch.loops import fit_loop
from lightning.pytorch.loops.fit_loop import _FitLoop
from lightning.pytorch.utilities.combined_loader import _shutdown_workers_and_reset_iterator
from lightning.pytorch.utilities.model_helpers import is_overridden

from cotune.core.errors import InputError
from cotune.lightning.checkpoint_files import CheckpointFiles
from cotune.lightning.loaders import LoaderStates, Unopened, as_one, in_whole_steps
from cotune.lightning.meeting import Meeting
from cotune.lightning.notes import note_in, noting
from cotune.lightning.one_order import OneOrder
from cotune.lightning.rewriting import rewriting_checkpoints
from cotune.lightning.set_epoch import LoggedCalls, leave_to_hooks
from cotune.lightning.signals import terminated
from cotune.lightning.stages import copy_weights_again
from cotune.lightning.steps import StepLoop
from cotune.lightning.tallies import Tallies
from cotune.lightning.trainer_state import SavedTrainerState
from cotune.torch.adapter import TrainerAdapter, has_own_hook, refuse, require_same_workers
from cotune.torch.holding import copied
from cotune.torch.loader_processes import Evaluations
from cotune.torch.tools import swapped
from cotune.torch.update.several import Options, swap_options


class FitLoop(_FitLoop):
    """Call `join` before `on_fit_start`. The job then runs until `held` is closed."""

    epoch_loop: StepLoop
    trainer_state: SavedTrainerState
    tallies: Tallies
    held: ExitStack

    def __init__(self, trainer: Any, options: dict[str, Any]) -> None:
        super().__init__(trainer, trainer.min_epochs, trainer.max_epochs)
        self.epoch_loop = StepLoop(trainer, trainer.min_steps, trainer.max_steps)
        self.job: TrainerAdapter | None = None
        self._options, self._forgets_lost_best = options, options.pop("forget_lost_best", False)
        self._loader_states: LoaderStates | None = None
        self._restored_options: Options = []
        # Callbacks have heard it begin, but not end; maybe in another process.
        self.open_epoch: int | None = None

    def setup_data(self) -> None:
        if self._combined_loader is None:
            with swapped(fit_loop, _select_data_fetcher=lambda *_: Unopened()):
                super().setup_data()
            self._data_fetcher = None

    def _load_combined_loader_states(self) -> None:
        """The job resumes the loaders."""

    def join(self) -> None:
        self._files = CheckpointFiles(self.trainer, self._forgets_lost_best)
        self.open_epoch, self.trainer_state = None, SavedTrainerState(self.trainer, self._files)
        self.epoch_loop.measured_epoch, self.epoch_loop.counted_in = -1, None
        self.epoch_loop.first_counts = self.epoch_loop.counts()
        self.tallies = Tallies(self.trainer)
        as_written = copied(swap_options(self.trainer.optimizers[0]))
        self.job = self._make_job()
        self.job.holding.frozen.append("shared trainer")
        self.job.snapshots_alone = not self.trainer_state.may_meet
        self._read_as_lightning(self.job)
        if getattr(self.trainer.strategy, "_ddp_kwargs", {}).get("broadcast_buffers") is False:
            self.job.own_buffers_by = "broadcast_buffers=False"
        assert self._combined_loader is not None
        for loader in self._combined_loader.flattened:
            self.held.callback(_shutdown_workers_and_reset_iterator, loader)
        self.held.enter_context(self.job.running())
        self.job.join(bool(self.trainer.ckpt_path), note_in(self.trainer))
        self.held.enter_context(noting(self.trainer, self.job))
        if self.job.has_new_weights and not self.trainer_state.was_restored:
            copy_weights_again(self.trainer)
        if self.trainer_state.was_restored:
            self._files.take_up()
            self.held.enter_context(self._order.going_on(self.job))
        self.epoch_loop.max_steps = self.job.max_steps or self.max_steps
        self._fix_options(self.job)
        if self.job.progress.step or self.trainer_state.was_restored:
            self._restored_options = copied(swap_options(self.trainer.optimizers[0], as_written))

    def _read_as_lightning(self, job: TrainerAdapter) -> None:
        reader = job.reader
        may_be_short = reader.is_indexed or reader.data_order == "any"
        own = 1 if may_be_short else self.trainer.accumulate_grad_batches
        recast = partial(in_whole_steps, self._combined_loader, self.max_batches, own)
        job.cut_epochs(reads_on=False, recast=recast, most=self.max_batches)
        leave_to_hooks(reader)
        self._logged_calls.attach(reader)
        reader.before_opening = self._before_opening
        reader.trainer_has_states = self._loader_states is not None

    def _before_opening(self, epoch: int) -> int:
        self._processes.open(epoch)
        if self.job and not self.job.progress.position:
            self._order.note_opening(epoch)
        return self._loader_states.open(epoch) if self._loader_states else 0

    def _fix_options(self, job: TrainerAdapter) -> None:
        trainer = self.trainer
        job.fix(
            optimizers=lambda: list(trainer.optimizers),
            lr_scheduler_configs=lambda: [it.scheduler for it in trainer.lr_scheduler_configs],
            accumulate_grad_batches=lambda: trainer.accumulate_grad_batches,
            max_epochs=lambda: trainer.max_epochs,
            max_steps=lambda: trainer.max_steps,
            gradient_clip_algorithm=lambda: (
                self.epoch_loop.job_clips and trainer.gradient_clip_algorithm
            ),
            gradient_clip_val=lambda: self.epoch_loop.job_clips and trainer.gradient_clip_val,
        )

    def restore_options(self) -> None:
        """Under the stock trainer, `on_fit_start` neither sees nor overrules a checkpoint's."""
        swap_options(self.trainer.optimizers[0], self._restored_options)
        self._restored_options = []

    def _make_job(self) -> TrainerAdapter:
        trainer, steps = self.trainer, self.epoch_loop
        module = trainer.lightning_module
        self.setup_data()
        if self._combined_loader is None or not self.max_batches:
            raise InputError("the trainer has no batch to train on")
        scheduler, *others = None, *(config.scheduler for config in trainer.lr_scheduler_configs)
        if not is_overridden("lr_scheduler_step", module):
            for config in trainer.lr_scheduler_configs[:1]:
                if (config.interval, config.frequency, config.reduce_on_plateau) == (
                    "step",
                    1,
                    False,
                ):
                    scheduler = others.pop(0)
        steps.jobs_scheduler = scheduler
        counts_epochs = any(config.interval == "epoch" for config in trainer.lr_scheduler_configs)
        why = "its epochs pass sooner, so give the schedulers an interval of 'step'"
        refuse("extra_training", self._options.get("extra_training") and counts_epochs, why)
        steps.job_clips = not (
            trainer.gradient_clip_algorithm == "value" or _sees_gradients(trainer)
        )
        shared: dict[str, Any] = {f"scheduler {n}": other for n, other in enumerate(others)}
        shared |= {**self._options.get("shared", {}), "trainer": self.trainer_state}
        own: dict[str, Any] = {"trainer": self.trainer_state.asker, "tallies": self.tallies}
        own["evaluations"] = self._evaluations = Evaluations(trainer.global_rank)
        own["told"] = self._logged_calls = LoggedCalls()
        loader, self._processes = as_one(
            self._combined_loader, self.max_batches, trainer.global_rank
        )
        own["processes"] = self._processes
        own["one order"] = self._order = OneOrder(loader)
        if any(hasattr(each, "load_state_dict") for each in self._combined_loader.flattened):
            own["loaders"] = self._loader_states = LoaderStates(
                self._combined_loader, self.trainer_state
            )
        with ExitStack() as undo:
            # Where Lightning has started the processes itself, it has not set this.
            if trainer.world_size > 1 and "LOCAL_WORLD_SIZE" not in os.environ:
                os.environ["LOCAL_WORLD_SIZE"] = str(trainer.num_devices)
                undo.callback(os.environ.pop, "LOCAL_WORLD_SIZE")
            require_same_workers(trainer.world_size, "set devices and num_nodes to match")
            job = TrainerAdapter(
                module,
                trainer.optimizers[0],
                loader,
                max_steps=_limit(self.max_steps),
                epochs=_limit(self.max_epochs),
                accumulation=trainer.accumulate_grad_batches,
                scheduler=scheduler,
                max_grad_norm=_limit(trainer.gradient_clip_val) if steps.job_clips else None,
                scaler=getattr(trainer.precision_plugin, "scaler", None),
                sharded=True,
                own=own,
                **{**self._options, "shared": shared},
            )
        if loader is not self._combined_loader.iterables:
            job.cannot_mirror = "with limit_train_batches or several loaders, each rank reads alone"
        return job

    def run(self) -> None:
        job, trainer, steps, trainer_state = (
            self.job,
            self.trainer,
            self.epoch_loop,
            self.trainer_state,
        )
        assert job
        if self.is_resuming and not trainer_state.was_restored:
            self._take_up_own_checkpoint(job)
        if self.skip and not trainer_state.was_restored:  # No hook hears of it.
            with self.held:
                job.next_step(ends=lambda: True)
            return
        self.reset()
        if trainer.global_step != job.global_step:  # Format 1 has no counters.
            self._count_epochs(job.progress.epoch)
            steps.batch_progress.current.increment_by(job.batches_done)
            steps.follow(job)
        self.on_run_start()
        self.forget_restart()
        trainer_state.has_begun = True
        signals: Any = trainer._signal_connector
        validate, reset = steps.val_loop.run, steps.val_loop.reset

        def open_loaders() -> None:
            self._for_validation_loaders(self._evaluations.will_read)
            reset()

        def validate_and_report() -> None:
            trainer_state.outdate()
            if steps.is_in_step and not trainer_state.is_frozen:  # It comes again if the step does.
                with suppress(Exception):  # The script's hook may need what this will give.
                    trainer_state.freeze()
            # If a signal cuts it short, the next launch begins it again.
            with (
                job.repeatable(),
                self.tallies.over_validation(),
                self._evaluations.evaluating(),
            ):
                validate()
            trainer_state.outdate()
            job.overhear(trainer.callback_metrics.get("val_loss"))

        self._for_validation_loaders(self._evaluations.has_read)
        self.held.enter_context(
            swapped(steps.val_loop, run=validate_and_report, reset=open_loaders)
        )
        self.held.enter_context(self.tallies.running())
        self.held.enter_context(job.around_updates(steps.before_update, bool))
        self.held.enter_context(self._files.marking())
        if trainer_state.was_restored:
            self.held.enter_context(rewriting_checkpoints(trainer))
        steps.meeting = Meeting(job.workers if job.has_group else 1)
        sharing = job.begin_training(lambda: not (trainer_state.is_frozen or steps.is_resumable))
        with sharing, signals.ending_all(job), self.held:
            steps.finish_validation(job)
            self._space_validations(steps.interval_ratio(job))
            self._before_step(opens=not job.progress.step)
            trainer_state.note_boundary()
            if trainer.received_sigterm:  # The job holds none back before its first step.
                raise terminated(job)
            while step := job.next_step(ends=self._before_step):
                self.tallies.note()
                result = steps.train(job, step)
                # Now, so that a checkpoint after this step holds it.
                if result and (job.progress.epoch != result.epoch or job.progress.finished):
                    self._end_epoch()
                    trainer_state.note_boundary()
                    trainer_state.freeze()
                trainer_state.note_boundary()
                trainer_state.outdate()
                if trainer.received_sigterm:
                    raise terminated(job)
        with self._files.marking():
            self._end_epoch()
        self._files.finish(trainer_state.was_restored)
        self.on_run_end()

    def _space_validations(self, size_ratio: float) -> None:
        """At another size, they stay as many of the first launch's steps apart."""
        trainer, batches = self.trainer, self.trainer.val_check_interval
        if size_ratio != 1 and isinstance(batches, int) and trainer.val_check_batch:
            batches = max(1, round(batches / size_ratio))
            is_in_epoch = trainer.check_val_every_n_epoch is not None
            trainer.val_check_batch = min(batches, self.max_batches) if is_in_epoch else batches

    def _for_validation_loaders(self, call: Callable[[str, Any], None]) -> None:
        combined = self.epoch_loop.val_loop._combined_loader
        for number, loader in enumerate(() if combined is None else combined.flattened):
            call(str(number), loader)

    def forget_restart(self) -> None:
        """The job knows its place, so Lightning need not guess."""
        for loop in self, self.epoch_loop, self.epoch_loop.val_loop:
            loop.on_iteration_done()

    def _before_step(self, opens: bool = True) -> bool:
        """Whether to stop. After a restore, an epoch may have yet to end."""
        assert self.job
        progress = self.job.progress
        if self.open_epoch != progress.epoch:
            self._end_epoch()
            if opens and not (self.stops or progress.finished):
                self._count_epochs(progress.epoch, is_open=False)
                self.open_epoch = progress.epoch
                opening = self.job.opening_epoch(is_held=self.trainer_state.is_frozen)
                with opening:
                    self.on_advance_start()
                is_heard = self.trainer_state.is_heard("on_train_epoch_start")
                if is_heard or not self.trainer_state.is_frozen:
                    self.trainer_state.drop_boundary()
                self.tallies.outputs.watch()
                self.job.reader.opened_by_trainer = progress.epoch
                if not progress.position:
                    self.epoch_loop.reset()
        self.job.refuse_changes()
        self.trainer_state.outdate()
        if self.open_epoch is None or self.stops or progress.finished:
            return self.stops
        self._count_epochs(progress.epoch)
        return False

    @property
    def stops(self) -> bool:
        return self.trainer.should_stop and self._can_stop_early

    def _end_epoch(self) -> None:
        assert self.job
        if self.open_epoch is None:
            return
        self.trainer_state.drop_boundary()
        self._count_epochs(self.open_epoch)
        if self.open_epoch < self.job.progress.epoch:
            self.epoch_loop.end_epoch()
        self.trainer_state.outdate()
        with self.job.drawing_on(), self.job.repeatable():
            self.on_advance_end()
        self.trainer_state.outdate()
        self.open_epoch, self.epoch_loop.has_ended_epoch = None, False

    def _count_epochs(self, done: int, is_open: bool = True) -> None:
        """A checkpoint may have replaced the job's count."""
        self.epoch_progress.reset()
        self.epoch_progress.increment_by(done)
        if is_open:
            self.epoch_progress.increment_ready()
            self.epoch_progress.increment_started()

    def _take_up_own_checkpoint(self, job: TrainerAdapter) -> None:
        epochs: Any = self.epoch_progress.total
        progress = self.epoch_loop.batch_progress
        batches: Any = progress.current
        epoch, done = epochs.started, 0
        if epochs.processed < epochs.started:
            if not (progress.is_last_batch and batches.processed == batches.ready):
                epoch = self.open_epoch = epochs.processed
                done = batches.processed - batches.processed % self.trainer.accumulate_grad_batches
            elif batches.completed == batches.ready:  # Saved by the epoch's last validation.
                self.open_epoch, self.epoch_loop.has_ended_epoch = epochs.processed, True
        if not job.progress.step:
            if self._loader_states:
                self._loader_states.start_from(self._combined_loader_states_to_load, epoch, done)
            job.start_at(self.trainer.global_step, epoch, done)
        elif epoch > job.progress.epoch:  # A stop has ended the epoch.
            job.end_epoch()


def _sees_gradients(trainer: Any) -> bool:
    """Before they are clipped, which Lightning must then do."""
    hooks, module = ("on_after_backward", "on_before_optimizer_step"), trainer.lightning_module
    clipping = "clip_gradients", "clip_grad_by_norm", "main_params"
    if any(has_own_hook([trainer.precision_plugin], each, "lightning") for each in clipping):
        return True
    return any(
        is_overridden(hook, module)
        for hook in (*hooks, "configure_gradient_clipping", "clip_gradients")
    ) or any(
        getattr(getattr(callback, hook), "__func__", None) is not getattr(Callback, hook)
        for callback in trainer.callbacks
        for hook in hooks
    )


def _limit(value: Any) -> Any:
    """Lightning says "no limit" with -1 or 0, too."""
    return value if value and value > 0 else None
