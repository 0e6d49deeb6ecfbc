"""A metric that has lost some of its updates computes NaN, rather than a figure for the rest."""

import math
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from typing import Any

import torch
from lightning.pytorch.callbacks import EarlyStopping
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map_only
from torchmetrics import Metric

from cotune.torch.tools import swapped


class _Incomplete(int):
    """A count of updates. torchmetrics carries it through `forward`, and `reset` replaces it."""

    def __add__(self, other: int) -> "_Incomplete":
        return _Incomplete(int(self) + other)


def is_incomplete(update_count: int) -> bool:
    return isinstance(update_count, _Incomplete)


def mark_incomplete(metric: Metric) -> None:
    """Until it is reset. Its value for a single batch stays right."""
    metric._update_count = _Incomplete(max(metric._update_count, 1))
    if getattr(metric.compute, "func", None) is not _compute:
        vars(metric)["compute"] = partial(_compute, metric, metric.compute)


def itemwise_lists(metric: Metric) -> list[str]:
    """The ranks gather these states item by item, which fails unless theirs are as long."""
    unreduced = (name for name, reduction in metric._reductions.items() if reduction is None)
    return [name for name in unreduced if isinstance(metric._defaults[name], list)]


def _compute(metric: Metric, stock: Callable[[], Any]) -> Any:
    if not is_incomplete(metric._update_count):
        return stock()
    alone = swapped(metric, _to_sync=False) if itemwise_lists(metric) else nullcontext()
    with alone, suppress(ValueError, IndexError):  # It may have had no sample since.
        if tree_leaves(value := stock()):
            return tree_map_only(Tensor, lambda it: torch.full(it.shape, math.nan), value)
    return torch.tensor(math.nan)


@contextmanager
def unmonitored(trainer: Any) -> Iterator[None]:
    """In here, no early stop or scheduler takes NaN for a bad epoch."""
    schedule = (module := trainer.lightning_module).lr_scheduler_step

    def check(stopping: EarlyStopping, _: object) -> None:
        if not _is_nan(trainer.callback_metrics.get(stopping.monitor)):
            type(stopping)._run_early_stopping_check(stopping, trainer)

    def step(scheduler: object, metric: object) -> None:
        if not _is_nan(metric):
            schedule(scheduler, metric)

    with ExitStack() as stack:
        stack.enter_context(swapped(module, lr_scheduler_step=step))
        for each in trainer.early_stopping_callbacks:
            stack.enter_context(swapped(each, _run_early_stopping_check=partial(check, each)))
        yield


@contextmanager
def passing_over(trainer: Any) -> Iterator[None]:
    """Such an epoch's end. A validation's checks then go by the last figure, if there was one."""
    before = dict(metrics := trainer._logger_connector._callback_metrics)
    with unmonitored(trainer):
        yield
    metrics |= {name: value for name, value in before.items() if _is_nan(metrics.get(name))}


def _is_nan(value: object) -> bool:
    return isinstance(value, Tensor) and bool(value.isnan().all())
