"""The stock accelerator. With a ticket, its first loader gives a job's micro-batches."""

from collections.abc import Iterator, Mapping
from functools import partial
from typing import Any

import accelerate
import torch
from accelerate.utils import DistributedType
from torch import Tensor

from cotune.accelerate.loop import Loop
from cotune.torch.adapter import (
    DEFAULTS,
    TrainerAdapter,
    is_asked_for,
    refuse,
    require_same_workers,
    seal_own_groups,
)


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

    def prepare_model(
        self, model: Any, device_placement: bool | None = None, evaluation_mode: bool = False
    ) -> Any:
        """A model that is prepared to evaluate is not wrapped in DDP."""
        return super().prepare_model(model, device_placement, evaluation_mode or bool(self._loop))

    def prepare_data_loader(self, *args: Any, **kwargs: Any) -> Any:
        loader = super().prepare_data_loader(*args, **kwargs)
        if (loop := self._loop) and loop.loader is None:
            loop.loader, stock = loader, type(loader)

            def read(_: object) -> Iterator[Any]:
                as_stock = partial(stock.__iter__, loader)
                return loop.epoch(as_stock) if torch.is_grad_enabled() else as_stock()

            # It gives its own `__class__` as that of the loader which it wraps.
            vars(object)["__class__"].__set__(
                loader, type(stock.__name__, (stock,), {"__iter__": read})
            )
        return loader

    def prepare_optimizer(self, *args: Any, **kwargs: Any) -> Any:
        optimizer = super().prepare_optimizer(*args, **kwargs)
        if (loop := self._loop) and "step" not in vars(optimizer):

            def step(wrapper: Any, closure: object = None) -> None:
                refuse("a closure", closure, "the gradients are exchanged before the step")
                loop.step_optimizer(wrapper.optimizer)

            optimizer.step = step.__get__(optimizer)  # A scheduler looks for a method.
        return optimizer

    def prepare_scheduler(self, scheduler: Any) -> Any:
        scheduler = super().prepare_scheduler(scheduler)
        if self._loop and "step" not in vars(scheduler):
            scheduler.step = partial(self._loop.step_scheduler, scheduler.step)
        return scheduler

    def backward(self, loss: Tensor, **kwargs: Any) -> None:
        if not self._loop:
            return super().backward(loss, **kwargs)  # type: ignore[no-any-return]
        refuse(f"backward with {', '.join(kwargs)}", kwargs, "a batch has one backward pass")
        self._loop.backward(loss)

    def save_state(self, *args: Any, **kwargs: Any) -> Any:
        if self._loop:
            self._loop.end_update()
            if self._loop.is_catching_up:  # An earlier launch has saved this, with its own weights.
                return None
        return super().save_state(*args, **kwargs)

    def load_state(self, *args: Any, **kwargs: Any) -> None:
        refuse("load_state", self._loop, "a launch with the same ticket resumes by itself")
        super().load_state(*args, **kwargs)

    def end_training(self) -> None:
        if self._loop:
            self._loop.finish()
        super().end_training()

    def _do_sync(self) -> None:
        if not self._loop:  # The job says where a step ends.
            super()._do_sync()
