"""The stock accelerator. With a ticket, its first loader gives a job's micro-batches."""

from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Any

import accelerate
import torch
from accelerate.utils import DistributedType
from torch import Tensor

from cotune.accelerate.loop import Loop
from cotune.accelerate.reading import read_by
from cotune.torch.adapter import (
    DEFAULTS,
    TrainerAdapter,
    differing_by_rank,
    is_asked_for,
    refuse,
    require_same_workers,
    seal_own_groups,
    take_from_rank_0,
)
from cotune.torch.tools import swapped

_RESUMES = "a launch with the same ticket resumes by itself"


class Accelerator(accelerate.Accelerator):  # type: ignore[misc]
    """`cotune` holds options of `Session`, such as `{"epochs": 3}`."""

    def __init__(self, *args: Any, cotune: Mapping[str, Any] | None = None, **kwargs: Any) -> None:
        self._loop = Loop(self, DEFAULTS | dict(cotune or {})) if is_asked_for() else None
        seal_own_groups()
        super().__init__(*args, **kwargs)
        if self._loop:
            is_plain = self.distributed_type in (DistributedType.NO, DistributedType.MULTI_CPU)
            refuse(self.distributed_type.value, not is_plain, "pass cpu=True, and no plugin")
            refuse("split_batches", self.split_batches, "give the batch of one worker")
            require_same_workers(self.num_processes, "pass cpu=True, and start it with torchrun")

    @property
    def job(self) -> TrainerAdapter | None:
        """From the first training batch on, if there is a ticket."""
        return self._loop.job if self._loop else None

    @property
    def is_catching_up(self) -> bool:
        """A relaunch is running code that an earlier launch has run, with other weights."""
        if past := self._loop and self._loop.catch_up:
            past.was_asked = True
        return bool(past)

    def register_variables(self, *names: str) -> None:
        """Before the loop. A relaunch gives these, such as "best" or "self.best", their values."""
        if self._loop:
            refuse("register_variables in the loop", self._loop.job, "call it before that")
            self._loop.variables.registered.update(names)

    def prepare_model(
        self, model: Any, device_placement: bool | None = None, evaluation_mode: bool = False
    ) -> Any:
        """A model that is prepared to evaluate is not wrapped in DDP."""
        model = super().prepare_model(model, device_placement, evaluation_mode or bool(self._loop))
        is_trained = not evaluation_mode and any(it.requires_grad for it in model.parameters())
        if self._loop and is_trained and self.num_processes > 1:  # As wrapping would.
            shares_buffers = getattr(self.ddp_handler, "broadcast_buffers", True) is not False
            own = {} if shares_buffers else dict(model.named_buffers())
            take_from_rank_0(it for name, it in differing_by_rank(model).items() if name not in own)
        if self._loop and self._loop.job and self._loop.job.is_running:
            self._loop.late_parts.add_model(model)
        return model

    def prepare_data_loader(self, data_loader: Any, *args: Any, **kwargs: Any) -> Any:
        if not (loop := self._loop) or loop.loader is not None:
            return super().prepare_data_loader(data_loader, *args, **kwargs)
        with loop.shuffling.preparing(data_loader, self.use_seedable_sampler):
            loop.loader = super().prepare_data_loader(data_loader, *args, **kwargs)
        return read_by(loop, loop.loader)

    def prepare_optimizer(self, *args: Any, **kwargs: Any) -> Any:
        optimizer = super().prepare_optimizer(*args, **kwargs)
        if (loop := self._loop) and "step" not in vars(optimizer):
            if loop.job:
                why = "a job has one model. Give each training a launch of its own"
                refuse("another optimizer after free_memory", len(self._optimizers) == 1, why)

            def step(wrapper: Any, closure: object = None) -> None:
                refuse("a closure", closure, "the gradients are exchanged before the step")
                loop.step_optimizer(wrapper.optimizer)

            optimizer.step = step.__get__(optimizer)  # A scheduler looks for a method.
        return optimizer

    def prepare_scheduler(self, scheduler: Any) -> Any:
        scheduler = super().prepare_scheduler(scheduler)
        if self._loop and "step" not in vars(scheduler):
            scheduler.step = partial(self._loop.step_scheduler, scheduler)
        return scheduler

    def backward(self, loss: Tensor, **kwargs: Any) -> None:
        if not self._loop:
            return super().backward(loss, **kwargs)  # type: ignore[no-any-return]
        refuse(f"backward with {', '.join(kwargs)}", kwargs, "a batch has one backward pass")
        self._loop.backward(loss)

    def save_state(self, *args: Any, **kwargs: Any) -> Any:
        if self._loop:
            self._loop.end_update()
            if self._loop.mutes_save():
                return None
            if self._loop.has_resumed and self.project_configuration.automatic_checkpoint_naming:
                self._count_earlier_saves()
        return super().save_state(*args, **kwargs)

    def _count_earlier_saves(self) -> None:
        """Stock would begin at 0, delete the oldest folders, and then refuse to overwrite one."""
        folders = Path(self.project_dir, "checkpoints").glob("checkpoint_*")
        numbers = (it.name.removeprefix("checkpoint_") for it in folders)
        most = max([self.save_iteration, *(int(it) + 1 for it in numbers if it.isdigit())])
        self.project_configuration.iteration = int(self.gather(torch.tensor([most])).max())

    def save(self, *args: Any, **kwargs: Any) -> None:
        if not (self._loop and self._loop.mutes_save()):
            super().save(*args, **kwargs)

    def save_model(self, model: Any, *args: Any, **kwargs: Any) -> None:
        if not (self._loop and (past := self._loop.catch_up)):
            super().save_model(model, *args, **kwargs)
        elif not self._loop.mutes_save(of_weights=self._loop.late_parts.is_jobs(model)):
            with past.allowing_saves(), swapped(self, save=super().save):
                super().save_model(model, *args, **kwargs)

    def load_state(self, *args: Any, **kwargs: Any) -> None:
        refuse("load_state", self._loop, _RESUMES)
        super().load_state(*args, **kwargs)

    def skip_first_batches(self, dataloader: Any, num_batches: int = 0) -> Any:
        if self._loop and dataloader is self._loop.loader and not num_batches:
            return dataloader
        return super().skip_first_batches(dataloader, num_batches)

    def end_training(self) -> None:
        if self._loop:
            self._loop.end_training()
        super().end_training()

    def _do_sync(self) -> None:
        if self._loop:  # The job says where a step ends.
            self._loop.accumulates = True
        else:
            super()._do_sync()
