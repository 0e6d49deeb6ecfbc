"""What a script's loader is made of."""

from collections.abc import Iterable, Iterator, Mapping
from inspect import signature
from itertools import chain, starmap
from typing import Any

from torch import nn
from torch.utils.data import (
    BatchSampler,
    ChainDataset,
    ConcatDataset,
    DataLoader,
    Dataset,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    Sampler,
    SequentialSampler,
)

from cotune.torch.generators import LONGEST, parts_of

OF_SAMPLERS = "loader.generator", "loader.sampler", "loader.batch_sampler"
_WHOLE = "SequentialSampler", "RandomSampler", "SubsetRandomSampler", "WeightedRandomSampler"
_LIBRARIES = {"torch", "torchdata", "accelerate", "transformers", "datasets", "lightning", "cotune"}
# A dataset may hold one of these, which is saved in its own right and leads to other loaders.
_NO_DATA = {"Trainer", "LightningModule", "LightningDataModule", "Callback", "Session"}


def is_librarys(part: object, method: str) -> bool:
    home = next((kind for kind in type(part).__mro__ if method in vars(kind)), type(part))
    return home.__module__.partition(".")[0] in _LIBRARIES


def gives_order(part: object) -> bool:
    """It is a sampler, a stream or a loader."""
    is_indexed = hasattr(type(part), "__getitem__")
    return isinstance(part, IterableDataset | Sampler) or (
        isinstance(part, Iterable) and not is_indexed
    )


def has_state(part: Any) -> bool:
    if not all(hasattr(type(part), name) for name in ("state_dict", "load_state_dict")):
        return False
    # Hugging Face's streams repeat their order, and their state leaves out a shuffle's buffer.
    if type(part).__module__.partition(".")[0] == "datasets":
        return False
    try:
        signature(part.state_dict).bind()
    except TypeError:  # Some streaming libraries' datasets must be told their place by the loader.
        return False
    return not isinstance(part, nn.Module) or bool(part.state_dict())


def data_parts(loader: object) -> dict[str, Any]:
    """Its samplers, datasets, loaders and collate function, and all that has a `set_epoch`."""
    direct = set(map(id, (*direct_parts(loader), getattr(loader, "collate_fn", None))))
    found: dict[int, tuple[str, object]] = {}
    others: list[str] = []
    for path, part in chain.from_iterable(
        starmap(_with_shards, parts_of(loader, "loader").items())
    ):
        is_data = id(part) in direct or isinstance(part, Dataset) or gives_order(part)
        if any(kind.__name__ in _NO_DATA for kind in type(part).__mro__):
            others.append(f"{path}.")
        elif (is_data or hasattr(type(part), "set_epoch")) and not path.startswith(tuple(others)):
            found.setdefault(id(part), (path, part))
    return dict(found.values())


def is_stock(loader: object) -> bool:
    return isinstance(loader, DataLoader) and type(loader).__iter__ is DataLoader.__iter__


def is_indexed(loader: Any) -> bool:
    return is_stock(loader) and not isinstance(loader.dataset, IterableDataset)


def batch_size(loader: object) -> int | None:
    batch_sampler = getattr(loader, "batch_sampler", None)
    if batch_sampler is not None:
        return batch_sampler.batch_size if type(batch_sampler) is BatchSampler else None
    size = getattr(loader, "batch_size", None)
    return size if isinstance(size, int) else None


def has_stock_samplers(loader: Any) -> bool:
    return type(_batched_sampler(loader)) in (SequentialSampler, RandomSampler, DistributedSampler)


def is_shuffled(loader: object) -> bool:
    """Any other order may take turns between kinds of data, just as the workers do."""
    sampler = _batched_sampler(loader)
    return type(sampler) is RandomSampler or (
        type(sampler) is DistributedSampler and sampler.shuffle
    )


def _batched_sampler(loader: object) -> object:
    batching = getattr(loader, "batch_sampler", None)
    return batching.sampler if type(batching) is BatchSampler else None


def splitter(parts: Mapping[str, object]) -> DistributedSampler[Any] | None:
    samplers = (part for path, part in parts.items() if path.startswith(OF_SAMPLERS))
    return next((part for part in samplers if isinstance(part, DistributedSampler)), None)


def direct_parts(loader: object) -> list[Any]:
    batch_sampler = getattr(loader, "batch_sampler", None)
    samplers = getattr(loader, "sampler", None), getattr(batch_sampler, "sampler", None)
    parts = loader, getattr(loader, "dataset", None), batch_sampler, *samplers
    return list({id(part): part for part in parts}.values())


def inner_parts(parts: Mapping[str, object]) -> list[Any]:
    """Those further in that have a `set_epoch`, unless what holds them has one to pass it on."""
    known = set(map(id, direct_parts(parts["loader"])))
    found: list[Any] = []
    holders: list[str] = []
    for path, part in chain.from_iterable(starmap(_with_shards, parts.items())):
        is_data = isinstance(part, Iterable | Dataset) or hasattr(type(part), "__getitem__")
        if is_data and hasattr(type(part), "set_epoch"):
            if id(part) not in known and not path.startswith(tuple(holders)):
                found.append(part)
            known.add(id(part))
            holders.append(f"{path}.")
    return found


def _with_shards(path: str, part: object) -> Iterator[tuple[str, object]]:
    """A list of datasets may be longer than any other that is searched."""
    yield path, part
    if isinstance(part, ConcatDataset | ChainDataset) and isinstance(part.datasets, list):
        for number, shard in enumerate(part.datasets if len(part.datasets) > LONGEST else ()):
            yield from parts_of(shard, f"{path}.datasets.{number}").items()


def whole_loaders_within(parts: Mapping[str, object]) -> list[DataLoader[Any]]:
    """Those that the script wraps or overrides, if none has a sampler that splits."""
    loader = parts["loader"]
    if is_stock(loader) or isinstance(loader, IterableDataset):
        return []
    loaders = [part for part in parts.values() if isinstance(part, DataLoader)]
    return loaders if all(map(_is_whole, loaders)) else []


def _is_whole(loader: Any) -> bool:
    """torchdata has its own BatchSampler and RandomSampler."""
    batching = loader.batch_sampler
    if type(batching).__name__ != "BatchSampler" or not is_librarys(batching, "__iter__"):
        return False
    return type(batching.sampler).__name__ in _WHOLE and is_librarys(batching.sampler, "__iter__")


def inner_samplers(parts: Mapping[str, object]) -> list[Any]:
    """Those inside another sampler or a wrapped loader, as the trainers make them."""
    direct = set(map(id, direct_parts(parts["loader"])))
    samplers = (part for path, part in parts.items() if path.endswith("sampler"))
    return [part for part in samplers if id(part) not in direct]
