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
from cotune.accelerate.place import Place
from cotune.accelerate.reading import read_by
from cotune.accelerate.resuming import AfterBreak
from cotune.accelerate.wrapper import Wrapper
from cotune.core.errors import CotuneError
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

_ONE_MODEL = "a job has one model. Give each training a launch of its own"


class Accelerator(accelerate.Accelerator):  # type: ignore[misc]
    """`cotune` holds options of `Session`, such as `{"epochs": 3}`, and `epoch_changes`."""

    def __init__(self, *args: Any, cotune: Mapping[str, Any] | None = None, **kwargs: Any) -> None:
        self._loop = Loop(self, DEFAULTS | dict(cotune or {})) if is_asked_for() else None
        self._accumulates = False
        seal_own_groups()
        super().__init__(*args, **kwargs)
        if self._loop:
            is_plain = self.distributed_type in (DistributedType.NO, DistributedType.MULTI_CPU)
            refuse(self.distributed_type.value, not is_plain, "pass cpu=True, and no plugin")
            refuse("split_batches", self.split_batches, "give the batch of one worker")
            require_same_workers(self.num_processes, "pass cpu=True, and start it with torchrun")

    @property
    def job(self) -> TrainerAdapter | None:
        """From `resume` or the first training batch on, if there is a ticket."""
        return self._loop.job if self._loop else None

    @property
    def is_replica(self) -> bool:
        """Whether the present batch is also another rank's, which is the one to count it."""
        return bool(self.job and self.job.step and self.job.step.is_replica)

    def resume(self, after_break: AfterBreak | None = None) -> Place:
        """Loads the job's checkpoint into all that is prepared or registered. Call it on all ranks.

        `after_break` says how to go on if the last launch left an epoch by a `break`.
        """
        return self._loop.resume(after_break) if self._loop else Place()

    def prepare_model(
        self, model: Any, device_placement: bool | None = None, evaluation_mode: bool = False
    ) -> Any:
        if not self._loop:
            return super().prepare_model(model, device_placement, evaluation_mode)
        if isinstance(model, Wrapper):
            return model
        model = super().prepare_model(model, device_placement, evaluation_mode=True)  # No DDP.
        is_trained = not evaluation_mode and any(it.requires_grad for it in model.parameters())
        if not (is_trained and self.num_processes > 1):
            return model
        shares_buffers = getattr(self.ddp_handler, "broadcast_buffers", True) is not False
        own = {} if shares_buffers else dict(model.named_buffers())
        take_from_rank_0(it for name, it in differing_by_rank(model).items() if name not in own)
        return Wrapper(model)

    def prepare_data_loader(self, data_loader: Any, *args: Any, **kwargs: Any) -> Any:
        if not (loop := self._loop) or hasattr(type(data_loader), "_adopt_rest"):
            return super().prepare_data_loader(data_loader, *args, **kwargs)
        if loop.loader is not None:
            other = super().prepare_data_loader(data_loader, *args, **kwargs)
            return read_by(loop.others.add(other, is_late=loop.has_begun), other)
        with loop.shuffling.preparing(data_loader, self.use_seedable_sampler):
            loop.loader = super().prepare_data_loader(data_loader, *args, **kwargs)
        return read_by(loop.read, loop.loader)

    def prepare_optimizer(self, *args: Any, **kwargs: Any) -> Any:
        optimizer = super().prepare_optimizer(*args, **kwargs)
        if (loop := self._loop) and "step" not in vars(optimizer):
            is_second = loop.job and len(self._optimizers) == 1
            refuse("another optimizer after free_memory", is_second, _ONE_MODEL)

            def step(wrapper: Any, closure: object = None) -> None:
                refuse("a closure", closure, "the gradients are exchanged before the step")
                if job := loop.job:
                    is_late = wrapper.optimizer not in job.optimizers
                    refuse("stepping an optimizer that was prepared late", is_late, _ONE_MODEL)
                    loop.steps.step_optimizer(wrapper.optimizer, self._accumulates)

            optimizer.step = step.__get__(optimizer)  # A scheduler looks for a method.
        return optimizer

    def prepare_scheduler(self, scheduler: Any) -> Any:
        scheduler = super().prepare_scheduler(scheduler)
        if (loop := self._loop) and "step" not in vars(scheduler):

            def step(*args: Any, **kwargs: Any) -> None:
                make = loop.steps.step_scheduler if loop.job else type(scheduler).step
                make(scheduler, *args, **kwargs)

            scheduler.step = step
        return scheduler

    def backward(self, loss: Tensor, **kwargs: Any) -> None:
        if not (loop := self._loop):
            return super().backward(loss, **kwargs)  # type: ignore[no-any-return]
        refuse(f"backward with {', '.join(kwargs)}", kwargs, "a batch has one backward pass")
        if not (loop.job and loop.steps.ahead):
            raise CotuneError(
                "call accelerator.backward once for each batch of the first prepared loader"
            )
        loop.require_repeatable()
        loop.steps.backward(loss)

    def save_state(self, *args: Any, **kwargs: Any) -> Any:
        if not ((loop := self._loop) and loop.job):
            return super().save_state(*args, **kwargs)
        loop.steps.end_update()
        if loop.has_resumed and self.project_configuration.automatic_checkpoint_naming:
            self._count_earlier_saves()
        loop.save_place(folder := super().save_state(*args, **kwargs))
        return folder

    def _count_earlier_saves(self) -> None:
        """Stock would begin at 0, delete the oldest folders, and then refuse to overwrite one."""
        most = max([self.save_iteration, *(it + 1 for it in self._numbered_saves())])
        self.project_configuration.iteration = int(self.gather(torch.tensor([most])).max())

    def _numbered_saves(self) -> dict[int, Path]:
        folders = Path(self.project_dir, "checkpoints").glob("checkpoint_*")
        named = ((it.name.removeprefix("checkpoint_"), it) for it in folders)
        return {int(number): it for number, it in named if number.isdigit()}

    def load_state(self, input_dir: str | Path | None = None, *args: Any, **kwargs: Any) -> None:
        load, path = partial(super().load_state, input_dir, *args, **kwargs), None
        if input_dir is not None:
            path = Path(input_dir).expanduser()
        elif self.project_configuration.automatic_checkpoint_naming:
            path = max(self._numbered_saves().items(), default=(0, None))[1]
        if self._loop and path and path.is_dir():
            self._loop.load_state(path, load)
        else:  # Stock says what is missing.
            load()

    def skip_first_batches(self, dataloader: Any, num_batches: int = 0) -> Any:
        if self._loop and hasattr(type(dataloader), "_adopt_rest") and not num_batches:
            return dataloader  # Stock's copy would count the epochs by itself.
        return super().skip_first_batches(dataloader, num_batches)

    def end_training(self) -> None:
        if self._loop:
            self._loop.end_training()
        super().end_training()

    def _do_sync(self) -> None:
        if self._loop:  # The job says where a step ends.
            self._accumulates = True
            if self._loop.job:
                self._loop.steps.accumulate()
        else:
            super()._do_sync()
