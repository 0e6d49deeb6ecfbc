"""Lightning's loop over epochs, around a job's steps."""

import math
import os
from collections.abc import Iterator
from itertools import islice
from typing import Any
from unittest.mock import patch

from lightning.fabric.utilities.data import _set_sampler_epoch, sized_len
from lightning.pytorch.loops.fit_loop import _FitLoop
from lightning.pytorch.trainer import call
from lightning.pytorch.utilities import CombinedLoader
from lightning.pytorch.utilities.exceptions import SIGTERMException
from lightning.pytorch.utilities.model_helpers import is_overridden
from lightning.pytorch.utilities.seed import isolate_rng

from cotune.core.errors import InputError
from cotune.lightning.steps import StepLoop
from cotune.torch.hosts import require_same_workers
from cotune.torch.stepper import Stepper


class FitLoop(_FitLoop):
    epoch_loop: StepLoop

    def __init__(self, trainer: Any, options: dict[str, Any]) -> None:
        super().__init__(trainer, trainer.min_epochs, trainer.max_epochs)
        self.epoch_loop = StepLoop(trainer, trainer.min_steps, trainer.max_steps)
        self.job: Stepper[Any] | None = None
        self._options = options
        # Callbacks have heard it begin, but not end; maybe in another process, if `was_restored`.
        self.open_epoch: int | None = None
        self.was_restored = False

    def setup_data(self) -> None:
        if self._combined_loader is None:
            with isolate_rng():  # It opens the loader, which the job will do again.
                super().setup_data()
            if self._data_fetcher:
                self._data_fetcher.teardown()
                self._data_fetcher = None

    def make_job(self) -> None:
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
        steps.job_clips = trainer.gradient_clip_algorithm != "value" and not is_overridden(
            "configure_gradient_clipping", module
        )
        shared: dict[str, Any] = {f"scheduler {n}": other for n, other in enumerate(others)}
        # Where Lightning has started the processes itself, it has set no RANK.
        place = {"RANK": trainer.global_rank, "WORLD_SIZE": trainer.world_size}
        place["LOCAL_WORLD_SIZE"] = trainer.num_devices
        unset = {name: str(value) for name, value in place.items() if name not in os.environ}
        with patch.dict(os.environ, unset if trainer.world_size > 1 else {}):
            require_same_workers(trainer.world_size, "set devices and num_nodes to match")
            self.job = Stepper(
                module,
                trainer.optimizers[0],
                _loader(self._combined_loader, self.max_batches),
                max_steps=_limit(self.max_steps),
                epochs=_limit(self.max_epochs),
                accumulation=trainer.accumulate_grad_batches,
                scheduler=scheduler,
                max_grad_norm=_limit(trainer.gradient_clip_val) if steps.job_clips else None,
                scaler=getattr(trainer.precision_plugin, "scaler", None),
                sharded=True,
                shared={"trainer": _Books(trainer), **shared},
                **self._options,
            )

    def run(self) -> None:
        job, trainer = self.job, self.trainer
        assert job
        if self.is_resuming:
            job.start_at(trainer.global_step, *self._place_resumed())
        if job.progress.step == 0 and self.skip:
            return
        self.epoch_loop.restarting = False  # The job knows its place, so Lightning need not guess.
        self.on_iteration_done()
        self.reset()
        self._follow(job, job.progress.epoch)
        self.on_run_start()
        with self.epoch_loop.optimizer_events(), job.running():
            while step := job.next_step(ends=self._between_steps):
                self._enter(job.progress.epoch)
                if self.epoch_loop.train(job, step).outcome != "aborted":
                    self._between_steps()
                if trainer.received_sigterm:
                    raise SIGTERMException
        if self.open_epoch is None:
            self._follow(job, job.progress.epoch)
        self._end_epoch()
        self.on_run_end()

    def _between_steps(self) -> bool:
        """Whether to stop. Under local steps an epoch ends only here, once the pods agree."""
        assert self.job
        if self.open_epoch != self.job.progress.epoch:
            self._end_epoch()
        return self.trainer.should_stop and self._can_stop_early

    def _enter(self, epoch: int) -> None:
        assert self.job
        self._follow(self.job, epoch)
        if self.open_epoch == epoch and not self.was_restored:
            self.epoch_progress.increment_ready()
            self.epoch_progress.increment_started()
        else:
            self.open_epoch, self.was_restored = epoch, False
            self.on_advance_start()

    def _end_epoch(self) -> None:
        assert self.job
        if self.open_epoch is None:
            return
        if self.was_restored:
            self._enter(self.open_epoch)
        if self.open_epoch < self.job.progress.epoch:
            self.epoch_loop.end_epoch()
        self.on_advance_end()
        self.open_epoch, self.epoch_loop.has_ended_epoch = None, False

    def _follow(self, job: Stepper[Any], epoch: int) -> None:
        """Sets Lightning's counters from the job's, which a checkpoint may have replaced."""
        self.epoch_progress.reset()
        self.epoch_progress.increment_by(epoch)
        self.epoch_loop.follow(job, epoch)

    def _place_resumed(self) -> tuple[int, int]:
        """The epoch and the batch at which Lightning's own checkpoint goes on."""
        epochs, batches = self.epoch_progress.total, self.epoch_loop.batch_progress
        done, started, batch = epochs.processed, epochs.started, batches.current.ready  # type: ignore[attr-defined]
        if done == started or batches.is_last_batch:
            return started, 0
        return done, batch - batch % self.trainer.accumulate_grad_batches


class _Books:
    """What the trainer and its callbacks note down, for the job's checkpoints."""

    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer

    def state_dict(self) -> dict[str, Any]:
        loop = self._trainer.fit_loop
        return {
            "callbacks": call._call_callbacks_state_dict(self._trainer),
            "should_stop": self._trainer.should_stop,
            "epoch": (loop.open_epoch, loop.epoch_loop.has_ended_epoch),
            "batches": loop.epoch_loop.batch_progress.total.state_dict(),
        }

    def load_state_dict(self, saved: Any) -> None:
        call._call_callbacks_load_state_dict(self._trainer, saved)
        self._trainer.should_stop = saved["should_stop"]
        loop = self._trainer.fit_loop
        (loop.open_epoch, loop.epoch_loop.has_ended_epoch), loop.was_restored = saved["epoch"], True
        loop.epoch_loop.batch_progress.total.load_state_dict(saved["batches"])


class _Batches:
    """Several loaders as one, or the start of one."""

    def __init__(self, combined: CombinedLoader, length: float) -> None:
        self.combined, self._length = combined, length

    def __len__(self) -> int:
        if math.isinf(self._length):
            raise NotImplementedError
        return int(self._length)

    def __iter__(self) -> Iterator[Any]:
        return islice((batch for batch, _, _ in self.combined), sized_len(self))

    def set_epoch(self, epoch: int) -> None:
        for loader in self.combined.flattened:
            _set_sampler_epoch(loader, epoch)


def _loader(combined: CombinedLoader, length: float) -> Any:
    loader = combined.iterables
    is_all = length == (sized_len(loader) or math.inf)
    return loader if loader is combined.flattened[0] and is_all else _Batches(combined, length)


def _limit(value: Any) -> Any:
    """Lightning says "no limit" with -1 or 0, too."""
    return value if value and value > 0 else None
