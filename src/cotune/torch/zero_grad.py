"""Notices calls of `zero_grad`, which leave no trace while a host's gradients are `None`."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

BETWEEN_PASSES = (
    "zero_grad between a backward pass and its optimizer step is not supported: the job has "
    "already added that gradient to its sum. To drop a batch, multiply its loss by 0, or leave "
    "its backward pass out"
)


@contextmanager
def noticing_zero_grad(
    on_call: Callable[[Iterable[Tensor]], None], of_optimizers: bool
) -> Iterator[None]:
    """On the classes, as a script may call it on any part of its model."""

    def noticed(method: Any, parameters: Callable[[Any], Iterable[Tensor]]) -> Any:
        @wraps(method)
        def zero_grad(owner: object, *arguments: Any, **options: Any) -> Any:
            on_call(parameters(owner))
            return method(owner, *arguments, **options)

        return zero_grad

    kinds: dict[Any, Any] = {nn.Module: nn.Module.parameters}
    kinds |= {Optimizer: _stepped_by} if of_optimizers else {}
    stock = {kind: kind.zero_grad for kind in kinds}
    for kind, parameters in kinds.items():
        kind.zero_grad = noticed(stock[kind], parameters)
    try:
        yield
    finally:
        for kind, method in stock.items():
            kind.zero_grad = method


def _stepped_by(optimizer: Optimizer) -> Iterator[Tensor]:
    for group in optimizer.param_groups:
        yield from group["params"]
