"""Tells whether workers hold the same dataset, so that data already split is never split again."""

from collections.abc import Sized
from itertools import chain, islice
from typing import Any

from torch.utils.data import DataLoader

from cotune.core.errors import InputError
from cotune.torch.contents import digest
from cotune.torch.data.generators import Generators, mix

SAMPLES_COMPARED = 16
SAY_IF_SHARDED = (
    "pass sharded=True if each holds its own part, or sharded=False if they hold the same samples "
    "in the same order and only augment them apart"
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
    with generators.seeded(0):
        found = digest([dataset[key] for key in keys])
    if found is None:
        raise InputError(f"the workers' samples cannot be compared: {SAY_IF_SHARDED}")
    return mix(size, found)
