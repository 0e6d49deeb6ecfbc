"""Tells whether workers hold the same dataset, so that data already split is never split again."""

from collections.abc import Callable, Sized
from functools import partial
from itertools import chain, islice
from typing import Any

import torch
from torch.utils.data import DataLoader, WeightedRandomSampler, get_worker_info

from cotune.core.errors import InputError
from cotune.torch.contents import digest
from cotune.torch.generators import Generators, mix, parts_of

SAMPLES_COMPARED = 16
SAY_IF_SHARDED = (
    "pass sharded=True if each holds its own part, or sharded=False if they hold the same samples "
    "in the same order and only augment them apart"
)
OTHER_DATA = f"the workers' loaders hold different data: {SAY_IF_SHARDED}"
UNSPLIT_DATA = (
    "all workers' loaders hold the same data, and the job cannot see into one with a loop of its "
    "own to split it: give it a DistributedSampler, or pass sharded=False if it gives all workers "
    "the same batches, or sharded=True if it splits them itself"
)


def digest_dataset(loader: DataLoader[Any], batches: list[Any], generators: Generators) -> int:
    """From its size, the first samples of `batches`, and as many from all over it."""
    dataset = loader.dataset
    keys = batches if loader.batch_sampler is None else chain.from_iterable(batches)
    keys = list(islice(keys, SAMPLES_COMPARED))
    size = len(dataset) if isinstance(dataset, Sized) else 0
    # Under any other sampler, some indices may be meant never to be loaded.
    stock_sampler = type(loader.sampler).__module__.startswith("torch.") and loader.batch_size
    if stock_sampler and getattr(loader.sampler, "data_source", None) is dataset:
        keys += range(size - 1, -1, -(size // SAMPLES_COMPARED + 1))
    # A plain loop would read none in this process, if the loader has its own.
    reader = DataLoader(
        dataset,
        batch_size=None,
        sampler=keys,
        collate_fn=digest,
        num_workers=min(loader.num_workers, 1),
        worker_init_fn=partial(_start, loader.worker_init_fn),
        multiprocessing_context=loader.multiprocessing_context,
        generator=torch.Generator().manual_seed(0),
    )
    with generators.seeded(0):
        found = list(reader)
    if None in found:
        raise InputError(f"the workers' samples cannot be compared: {SAY_IF_SHARDED}")
    return mix(size, found)


def digest_whole(loader: Any, generators: Generators, origins: dict[str, int]) -> int:
    """Equal on workers whose loaders go through the same samples."""
    sampler = loader.batch_sampler.sampler
    indices = list(getattr(sampler, "indices", ()))
    # Workers that are seeded apart are meant to draw their own.
    draws = isinstance(sampler, WeightedRandomSampler) or getattr(sampler, "replacement", False)
    own = (it for name, it in origins.items() if name == "torch" or name.startswith("loader"))
    samples = digest_dataset(loader, [indices or [0]], generators)
    return mix(samples, digest(indices), draws and list(own))


def _start(user_start: Callable[[int], None] | None, process: int) -> None:
    """The script's function may seed the process by its rank."""
    if user_start:
        user_start(process)
    info = get_worker_info()
    assert info is not None
    generators = Generators(parts_of(info.dataset, "dataset"))
    generators.restore(generators.from_seed(0))
