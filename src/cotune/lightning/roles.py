"""The parts of a loader that a hook may tell the epoch, under names that a relaunch gives too."""

from collections.abc import Iterator
from inspect import getattr_static, isfunction
from typing import Any

import lightning.pytorch as pl
from lightning.fabric.utilities.distributed import DistributedSamplerWrapper
from torch import nn
from torch.utils.data import ChainDataset, ConcatDataset, Subset

from cotune.torch.data.generators import parts_of

WITHIN = " holds "
_NO_DATA = pl.LightningModule, pl.LightningDataModule, pl.Trainer, pl.Callback


def roles(loader: Any) -> dict[str, object]:
    """A part that has several goes by the last."""
    batches, dataset = getattr(loader, "batch_sampler", None), getattr(loader, "dataset", None)
    sampler, inner = getattr(loader, "sampler", None), getattr(batches, "sampler", None)
    wrappers: list[Any] = [
        it for it in (sampler, inner) if isinstance(it, DistributedSamplerWrapper)
    ]
    return {
        **dict(_helpers(dataset, getattr(loader, "collate_fn", None))),
        "loader": loader,
        "dataset": dataset,
        "batches": batches,
        "sampler": sampler,
        "inner sampler": inner,
        # The script's own, which Lightning has split among the workers.
        "wrapped sampler": wrappers[0].dataset._sampler if wrappers else None,
    } | dict(_within("dataset", dataset))


def is_sampler(name: str) -> bool:
    return name.endswith("sampler")


def is_helper(name: str) -> bool:
    return f"loader{WITHIN}" in name


def _within(role: str, dataset: object) -> Iterator[tuple[str, object]]:
    """PyTorch's own wrappers have no `set_epoch`, so a hook tells what they hold."""
    held: Any = [dataset.dataset] if isinstance(dataset, Subset) else []
    if isinstance(dataset, ConcatDataset | ChainDataset) and isinstance(dataset.datasets, list):
        held = dataset.datasets
    for number, each in enumerate(() if hasattr(dataset, "set_epoch") else held):
        yield f"{role}{WITHIN}{number}", each
        yield from _within(f"{role}{WITHIN}{number}", each)


def _helpers(*holders: object) -> Iterator[tuple[str, object]]:
    """The outermost that have a `set_epoch`, but for those that a checkpoint may hold."""
    found: list[str] = []
    for path, part in parts_of(holders, f"loader{WITHIN}", without=_NO_DATA).items():
        if hasattr(type(part), "set_epoch") and not path.startswith(tuple(found)):
            found.append(f"{path}.")
            is_own = isfunction(getattr_static(type(part), "set_epoch", None))
            if is_own and not _has_state(part) and not is_sampler(path):
                yield path, part


def _has_state(part: object) -> bool:
    return bool(part.state_dict()) if isinstance(part, nn.Module) else hasattr(part, "state_dict")
