"""Refuses, by name and at start-up, what would otherwise train wrongly or fail much later."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from cotune.core.errors import InputError
from cotune.torch.update.several import members

DTYPES = (torch.float32, torch.bfloat16, torch.float16)

# By class name, so that none of these need be imported.
REFUSED = {
    "DistributedDataParallel": "pass the bare model, as the job exchanges the gradients itself",
    "DataParallel": "pass the bare model, and run one process for each device",
    "FullyShardedDataParallel": "use `fully_shard`, inside each pod",
    "SyncBatchNorm": "it makes exchanges of its own; use BatchNorm or GroupNorm",
    "UninitializedParameter": "run one forward pass first, so that lazy modules have shapes",
    "AcceleratedOptimizer": "use cotune.accelerate, or pass it as before `accelerator.prepare`",
    "AcceleratedScheduler": "pass the scheduler as it was before `accelerator.prepare`",
    "LBFGS": "it computes the loss again inside its step",
    "LayerWiseDummyOptimizer": "it updates during the backward pass, before any exchange",
    "Lomo": "it updates during the backward pass, before any exchange",
    "AdaLomo": "it updates during the backward pass, before any exchange",
    "SparseAdam": "gradients are exchanged dense; use Adam",
    "ReduceLROnPlateau": "it follows a metric, so step it yourself and name it in `shared`",
}
# The same, by module and class, where a script's own class may well have that name.
_REFUSED_FROM = {
    "torch.distributed._composable.replicate.DDP": (
        "replicate() is not supported: leave that call out, as the job exchanges the gradients"
    ),
}


def refuse_kinds(parts: Iterable[object]) -> None:
    for part in parts:
        for kind in type(part).__mro__:
            if why := REFUSED.get(kind.__name__):
                raise InputError(f"{kind.__name__} is not supported: {why}")
            if refusal := _REFUSED_FROM.get(f"{kind.__module__}.{kind.__name__}"):
                raise InputError(refusal)


def refuse_unsupported(model: nn.Module, optimizer: Optimizer) -> None:
    refuse_kinds((*model.modules(), *model.parameters(), *members(optimizer)))
    for name, parameter in model.named_parameters():
        if parameter.device.type != "cpu":
            device = parameter.device.type.upper()
            raise InputError(f"{name} is on {device}, and only the CPU is supported")
        if parameter.requires_grad and parameter.dtype not in DTYPES:
            raise InputError(f"{name} is {parameter.dtype}, but gradients are summed in float32")
    owned = set(model.parameters())
    if any(p not in owned for group in optimizer.param_groups for p in group["params"]):
        raise InputError(
            "the optimizer has a parameter that is not in the model; register it there"
        )


@contextmanager
def refusing_other_optimizers(unsummed: Sequence[Tensor]) -> Iterator[None]:
    """One for the model's other parameters would step by each worker's own gradients."""
    learnable = {each for each in unsummed if each.requires_grad}

    def check(optimizer: Optimizer, *_: object) -> None:
        held = (each for group in optimizer.param_groups for each in group["params"])
        if learnable and any(each in learnable and each.grad is not None for each in held):
            raise InputError(
                "the job was not given a second optimizer for the model: pass both, in a list"
            )

    with register_optimizer_step_pre_hook(check):
        yield


def refuse_writes_in_forward(model: nn.Module) -> None:
    """Each worker would change the rows that it looks up, and the workers' weights would differ."""
    for name, module in model.named_modules():
        if isinstance(module, nn.Embedding | nn.EmbeddingBag) and module.max_norm is not None:
            raise InputError(
                f"max_norm, in {name or 'the model'}, is not supported: it rewrites other rows on "
                "each worker; scale the rows that it returns instead"
            )
