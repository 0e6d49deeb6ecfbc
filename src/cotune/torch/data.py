"""The user's loader, made resumable: a position names the same micro-batches after any restart."""

import random
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from itertools import count, islice
from typing import Any, Generic, TypeVar

import numpy as np
import torch
import xxhash
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

from cotune.core.errors import InputError

Batch = TypeVar("Batch")

# Samplers may be endless, so their indices are drawn this many batches at a time.
DRAWN_AT_ONCE = 1024


class Batches(Generic[Batch]):
    """This worker's micro-batches, read one ahead so that the last of an epoch is known.

    A position counts the micro-batches that all workers together have taken in an epoch.
    """

    def __init__(
        self, loader: Iterable[Batch], rank: int, workers: int, seed: int, sharded: bool | None
    ) -> None:
        if isinstance(loader, Iterator):
            raise InputError("the loader can be read only once; pass a DataLoader or a list")
        self._rank, self._workers, self._seed = rank, workers, seed
        self._user_loader = self._loader = loader
        self._indices: _Indices | None = None
        if _is_indexed(loader):
            assert isinstance(loader, DataLoader)
            self._indices = _Indices(loader, seed)
            self._loader = _reading(loader, self._indices)
        if sharded is None:
            distributed = any(isinstance(part, DistributedSampler) for part in _parts(loader))
            self._sharded = distributed or self._indices is None
        else:
            self._sharded = sharded
        # Equal on all workers if they hold the same data, which dealing it out assumes.
        guessed_shared = sharded is None and not self._sharded and workers > 1
        self.fingerprint = self._first_sample_digest() if guessed_shared else 0
        self._epoch, self._position = -1, 0
        self._stream: Iterator[Batch] = iter(())
        self._ahead: list[Batch] = []

    @property
    def more(self) -> bool:
        return bool(self._ahead)

    def seek(self, epoch: int, position: int) -> None:
        ran_out = not self.more and position >= self._position
        if epoch == self._epoch and (position == self._position or ran_out):
            return
        self._epoch, self._position = epoch, position
        for part in _parts(self._user_loader):
            if hasattr(part, "set_epoch"):
                part.set_epoch(epoch)
        if self._sharded:
            first, stride = position // self._workers, 1
        else:
            first, stride = position + self._rank, self._workers
        if self._indices is not None:
            self._indices.select(epoch, first, stride)
            self._stream = self._seeded_reads(epoch, count(first, stride))
        else:
            self._stream = islice(self._seeded_reads(epoch, count()), first, None, stride)
        self._ahead = list(islice(self._stream, 1))

    def take(self) -> Batch:
        """The next micro-batch. Seeds PyTorch, so that dropout too repeats after a restart."""
        batch = self._ahead.pop()
        self._ahead.extend(islice(self._stream, 1))
        _seed_torch(self._seed, "compute", self._epoch, self._position + self._rank)
        self._position += self._workers
        return batch

    def _seeded_reads(self, epoch: int, numbers: Iterator[int]) -> Iterator[Batch]:
        reader = self._rank if self._sharded else 0
        _seed_torch(self._seed, "open", epoch, self._rank if self._indices else reader)
        batches = iter(self._loader)
        for number in numbers:
            _seed_torch(self._seed, "read", epoch, number, reader)
            try:
                yield next(batches)
            except StopIteration:
                return

    def _first_sample_digest(self) -> int:
        assert self._indices is not None and isinstance(self._user_loader, DataLoader)
        first = next(iter(self._indices), None)
        if first is None:
            return 0
        index = first if self._user_loader.batch_sampler is None else first[0]
        with _all_seeded(self._seed):
            sample = self._user_loader.dataset[index]
        return xxhash.xxh32_intdigest(b"".join(_contents((index, sample))))


class _Indices:
    """Every `stride`-th batch of the user's sampler from `first`; the epoch fixes the order."""

    def __init__(self, loader: DataLoader[Any], seed: int) -> None:
        self._loader, self._seed = loader, seed
        self.select(0, 0, 1)

    def select(self, epoch: int, first: int, stride: int) -> None:
        self._epoch, self._first, self._stride = epoch, first, stride

    def __iter__(self) -> Iterator[Any]:
        return islice(self._draw(self._epoch), self._first, None, self._stride)

    def _draw(self, epoch: int) -> Iterator[Any]:
        for part in _parts(self._loader):
            if isinstance(generator := getattr(part, "generator", None), torch.Generator):
                generator.manual_seed(_mix(self._seed, "sampler", epoch))
        sampler = self._loader.batch_sampler
        with _all_seeded(_mix(self._seed, "order", epoch)):
            indices = iter(self._loader.sampler if sampler is None else sampler)
        for draw in count():
            with _all_seeded(_mix(self._seed, "order", epoch, draw)):
                drawn = list(islice(indices, DRAWN_AT_ONCE))
            yield from drawn
            if len(drawn) < DRAWN_AT_ONCE:
                return


def _is_indexed(loader: Iterable[Any]) -> bool:
    """Whether batches can be skipped by their indices, without loading them."""
    plain = isinstance(loader, DataLoader) and type(loader).__iter__ is DataLoader.__iter__
    return plain and not isinstance(getattr(loader, "dataset", None), IterableDataset)


def _reading(loader: DataLoader[Batch], indices: _Indices) -> DataLoader[Batch]:
    """The same loader, over `indices`."""
    order: dict[str, Any] = {"batch_sampler": indices}
    if loader.batch_sampler is None:
        order = {"sampler": indices, "batch_size": None}
    return DataLoader(
        loader.dataset,
        **order,
        num_workers=loader.num_workers,
        collate_fn=loader.collate_fn,
        pin_memory=loader.pin_memory,
        timeout=loader.timeout,
        worker_init_fn=loader.worker_init_fn,
        multiprocessing_context=loader.multiprocessing_context,
        prefetch_factor=loader.prefetch_factor,
        persistent_workers=loader.persistent_workers,
    )


def _parts(loader: object) -> list[Any]:
    batch_sampler = getattr(loader, "batch_sampler", None)
    samplers = getattr(loader, "sampler", None), getattr(batch_sampler, "sampler", None)
    return [loader, getattr(loader, "dataset", None), batch_sampler, *samplers]


def _contents(sample: object) -> Iterator[bytes]:
    match sample:
        case torch.Tensor() if not sample.is_sparse:
            yield sample.detach().double().numpy().tobytes()
        case np.ndarray() if sample.dtype != object:
            yield sample.tobytes()
        case Mapping():
            yield from _contents(list(sample.values()))
        case list() | tuple():
            for item in sample:
                yield from _contents(item)
        case str() | bytes() | int() | float():
            yield repr(sample).encode()


def _mix(*parts: int | str) -> int:
    return xxhash.xxh32_intdigest(repr(parts).encode())


def _seed_torch(*parts: int | str) -> None:
    torch.default_generator.manual_seed(_mix(*parts))


@contextmanager
def _all_seeded(seed: int) -> Iterator[None]:
    """Samplers draw from any of three global generators; the user's streams are left untouched."""
    python_state, numpy_state = random.getstate(), np.random.get_state()
    with torch.random.fork_rng(devices=[]):
        random.seed(seed)
        np.random.seed(seed % 2**32)
        torch.default_generator.manual_seed(seed)
        try:
            yield
        finally:
            random.setstate(python_state)
            np.random.set_state(numpy_state)
