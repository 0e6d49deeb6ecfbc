"""Accelerate's batches from a plain loader, which a job can deal, skip in and resume."""

from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from copy import copy
from functools import partial
from itertools import chain, cycle, islice, repeat, tee
from typing import Any

from accelerate import PartialState
from accelerate.data_loader import (
    BatchSamplerShard,
    DataLoaderDispatcher,
    DataLoaderShard,
    SeedableRandomSampler,
)
from accelerate.utils import concatenate, find_batch_size, synchronize_rng_states
from torch.utils.data import BatchSampler, DataLoader, IterableDataset, RandomSampler, Sampler

from cotune.torch.adapter import TrainerAdapter
from cotune.torch.data.anatomy import direct_parts
from cotune.torch.data.order import Loaded

_KEPT = (
    "num_workers",
    "collate_fn",
    "pin_memory",
    "timeout",
    "worker_init_fn",
    "multiprocessing_context",
    "generator",
    "prefetch_factor",
    "persistent_workers",
)


def unprepare(prepared: Any) -> tuple[Iterable[Any], bool]:
    """The loader, and whether it holds only this worker's part."""
    loader = getattr(prepared, "base_dataloader", prepared)
    shard = getattr(loader, "batch_sampler", None)
    if not isinstance(shard, BatchSamplerShard):
        # One worker's is of all the data, so it can go on from several workers' checkpoint.
        is_indexed = isinstance(prepared, DataLoaderShard) and not isinstance(
            loader.dataset, IterableDataset
        )
        is_whole = is_indexed and PartialState().num_processes == 1
        return loader, not (is_whole or isinstance(prepared, DataLoaderDispatcher))
    batches = shard.batch_sampler
    if type(batches) is BatchSampler and (shard.even_batches or batches.drop_last):
        samples = Evened(
            batches.sampler, batches.batch_size * shard.num_processes, batches.drop_last
        )
        batches = BatchSampler(samples, batches.batch_size, drop_last=False)
    elif shard.num_processes > 1 and (shard.even_batches or shard.drop_last):
        batches = _Rounds(shard)
    options = {name: getattr(loader, name) for name in _KEPT}
    return DataLoader(loader.dataset, batch_sampler=batches, **options), shard.num_processes == 1


def share_generators(prepared: Any) -> None:
    """As the stock loader does whenever it opens, so that all ranks split rank 0's order."""
    if kinds := getattr(prepared, "rng_types", None):
        synchronize_rng_states(kinds, prepared.synchronized_generator)


def note_place(prepared: Any, batches: int) -> None:
    """For `save_state`, with `use_stateful_dataloader`: so many of the epoch have been given."""
    if not (state := vars(prepared).get("dl_state_dict")):
        return
    state["_iterator_finished"] = prepared.end_of_dataloader
    if isinstance(prepared, DataLoaderDispatcher):
        batches *= prepared.state.num_processes
    # torchdata skips so many from the state in which Accelerate found the loader.
    counts = "_steps_since_snapshot", "_sampler_iter_yielded", "_num_yielded"
    state.update(dict.fromkeys(state.keys() & counts, batches))
    if "samples_yielded" in (inner := state.get("_sampler_iter_state") or {}):
        inner["samples_yielded"] = batches * prepared.batch_sampler.batch_size


def shuffles(prepared: Any) -> bool:
    """Whether the workers share one stock shuffle, which `unprepare` hides from the job."""
    shard = getattr(prepared, "batch_sampler", None)
    batches: Any = shard.batch_sampler if isinstance(shard, BatchSamplerShard) else None
    stock = RandomSampler, SeedableRandomSampler
    return type(batches) is BatchSampler and type(batches.sampler) in stock


def follow_accelerate(
    job: TrainerAdapter, accelerator: Any, prepared: Any, loader: object, broadcasts: str
) -> None:
    """`broadcasts` names the option by which a script leaves each worker its own buffers."""
    job.cut_epochs(reads_on=True, recast=partial(as_dispatched, prepared))
    if getattr(accelerator.ddp_handler, "broadcast_buffers", True) is False:
        job.own_buffers_by = f"{broadcasts}=False"
    # Accelerate tells a dataset the epoch only if it finds no sampler in a shard to tell.
    shard = getattr(prepared, "batch_sampler", None)
    sampler = getattr(getattr(shard, "batch_sampler", None), "sampler", None)
    untold = prepared.dataset if hasattr(sampler, "set_epoch") else None
    parts = (it for it in direct_parts(loader) if it is not untold)
    job.reader.told = [it for it in parts if hasattr(it, "set_epoch")]


def drops_last(prepared: Any) -> bool:
    shard = getattr(prepared, "batch_sampler", None)
    return bool(prepared._drop_last or getattr(shard, "drop_last", False))


def as_dispatched(prepared: Any, items: Iterator[Any]) -> Iterator[Any]:
    """Accelerate's dispatcher joins a batch for each worker, and cuts that into equal shares.

    It fills the last round from the first, and drops what is left over in any other.
    """
    workers = prepared.state.num_processes if isinstance(prepared, DataLoaderDispatcher) else 1
    if workers == 1:
        yield from items
        return
    first: list[Any] = []
    ahead: list[Any] = []
    while hand := ahead + list(islice(items, workers - len(ahead))):
        first, ahead = first or hand, []
        if prepared._drop_last and len(hand) < workers:
            return
        # Batches that it could not join are a worker's own.
        with suppress(TypeError, RuntimeError):
            sizes = list(map(_size, hand))
            size, rest = divmod(sum(sizes), workers)
            prepared.remainder = sum(sizes)  # `gather_for_metrics` reads the last round's.
            if sizes != [size] * workers:
                ahead = list(islice(items, int(rest > 0)))
                fills = bool(rest and not ahead and not prepared._drop_last)
                hand = _shares(prepared, hand + first * fills, size + fills)
        yield from hand


def _size(item: Any) -> int:
    return int(find_batch_size(item.batch)) if isinstance(item, Loaded) else len(item)


def _shares(prepared: Any, hand: list[Any], size: int) -> list[Any]:
    """Of batches, or of their indices."""
    workers = prepared.state.num_processes
    cuts = [slice(rank * size, (rank + 1) * size) for rank in range(workers)]
    if not isinstance(hand[0], Loaded):
        return [list(chain.from_iterable(hand))[cut] for cut in cuts]
    whole = concatenate([item.batch for item in hand])
    return [
        Loaded(size, prepared.slice_fn(whole, cut, process_index=rank, num_processes=workers))
        for rank, cut in enumerate(cuts)
    ]


class _Rounds(Sampler[list[int]]):
    """What accelerate gives each worker in turn, from one reading of a batch sampler."""

    def __init__(self, shard: Any) -> None:
        self._shard, self.sampler, self.batch_size = shard, shard.batch_sampler, shard.batch_size

    def __len__(self) -> int:
        return len(self._shard) * int(self._shard.num_processes)

    def __iter__(self) -> Iterator[list[int]]:
        shards = []
        for rank, batches in enumerate(tee(self.sampler, self._shard.num_processes)):
            shards.append(shard := copy(self._shard))
            shard.process_index, shard.batch_sampler = rank, map(list, batches)
        return chain.from_iterable(zip(*shards, strict=False))

    def set_epoch(self, epoch: int) -> None:
        """The job itself tells `sampler`."""
        if hasattr(inner := getattr(self.sampler, "sampler", None), "set_epoch"):
            inner.set_epoch(epoch)  # type: ignore[union-attr]


def _once(items: Iterator[int]) -> Iterator[int]:
    """A sampler that is its own iterator may begin again if it is read past its end."""
    yield from map(next, repeat(items))


class Evened(Sampler[int]):
    """Cut short, or filled from its own start, so that each worker has as many whole batches."""

    def __init__(self, sampler: Any, multiple: int, drops: bool) -> None:
        self.sampler, self._multiple, self._drops = sampler, multiple, drops
        # If set, it drops only down to a multiple of this, as rounds begin elsewhere.
        self.unit: int | None = None

    def __len__(self) -> int:
        size, multiple = len(self.sampler), self.unit or self._multiple
        return size - size % multiple if self._drops else size + -size % multiple

    def __iter__(self) -> Iterator[int]:
        return self._evened(iter(self.sampler), len(self))

    def _evened(self, samples: Iterator[int], length: int) -> Iterator[int]:
        yield from islice(cycle(rest := _once(samples)), length)
        # A sampler may move on, or draw, after its last row. One that has no end is not followed.
        deque(islice(rest, self._multiple), maxlen=0)

    def set_epoch(self, epoch: int) -> None:
        if hasattr(self.sampler, "set_epoch"):
            self.sampler.set_epoch(epoch)
