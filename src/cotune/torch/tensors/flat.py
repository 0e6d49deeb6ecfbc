"""Flat fp32 copies of a model's parameters, and quick ways to fill them."""

import ctypes
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cached_property, partial
from itertools import pairwise
from math import prod
from operator import attrgetter
from typing import Any, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cotune.collective import cores
from cotune.core.gradients import Floats
from cotune.torch.tensors.memory import is_flat
from cotune.torch.tensors.rows import describe, describe_slowly
from cotune.torch.tensors.thread_pool import mend_thread_pool
from cotune.transport.segments import Segment

try:
    from cotune.torch.tensors._copy import copy_runs
except ImportError:

    def copy_runs(table: NDArray[np.int64], past_cache: bool, /) -> None:
        for run in table.tolist():
            ctypes.memmove(*run)


Ints: TypeAlias = NDArray[np.int64]

# Each tensor starts a cache line, as PyTorch's own do.
_ALIGNMENT = 16
# So much would leave the cache before it is read again.
_UNCACHED_BYTES = 1 << 24
_SHAPE = attrgetter("shape", "dtype")
_put_off: ContextVar[list[bytes] | None] = ContextVar("put off", default=None)


def copy_bytes(targets: Ints, sources: Ints, sizes: Ints, is_spare: bool = False) -> None:
    """Copies runs between these addresses, which the caller must keep alive."""
    copier(targets, sources, sizes, is_spare)()


def copier(targets: Ints, sources: Ints, sizes: Ints, is_spare: bool = False) -> Callable[[], Any]:
    """As `copy_bytes`, at each call. A copy that `is_spare` is kept out of the cache."""
    table = np.stack([targets, sources, sizes], axis=1)
    ends = np.cumsum(table[:, 2])
    copy: Callable[[], Any] = partial(copy_runs, table, is_spare)
    if len(ends) and ends[-1] >= _UNCACHED_BYTES:
        cuts = np.flatnonzero(np.diff(ends // _UNCACHED_BYTES)) + 1
        copy = partial(cores.each, copy_spares, np.split(table, cuts))
    return partial(_copy_or_put_off, copy, table.tobytes()) if is_spare else copy


def copy_tensors(targets: Sequence[Tensor], sources: Sequence[Tensor]) -> None:
    pairs = [*zip(targets, sources, strict=True)]
    ends = np.cumsum([each.nbytes for each in targets]) // _UNCACHED_BYTES
    cuts = 0, *(np.flatnonzero(np.diff(ends)) + 1).tolist(), len(pairs)
    batches = (pairs[start:stop] for start, stop in pairwise(cuts))
    mend_thread_pool()
    cores.each(lambda batch: [target.copy_(source.detach()) for target, source in batch], batches)


def copy_spares(table: Ints) -> None:
    """Each row has a target, a source and a size."""
    copy_runs(table, True)


@contextmanager
def putting_off_spares(tables: list[bytes] | None) -> Iterator[None]:
    """In here, the table of a spare copy is added to any `tables`, and the caller must make it."""
    token = _put_off.set(tables)
    try:
        yield
    finally:
        _put_off.reset(token)


def _copy_or_put_off(copy: Callable[[], Any], table: bytes) -> None:
    if (tables := _put_off.get()) is None:
        copy()
    else:
        tables.append(table)


class Places:
    """Where some tensors lie. A script may move them at any time, so ask before each use."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors, self._describe = tensors, describe
        self._seen: bytes | None = None
        self._addresses: Ints | None = None
        self.are_fp32 = False

    def addresses(self) -> Ints | None:
        """The same array for as long as none has moved or changed. None unless each `is_flat`."""
        tensors = [*self._tensors]
        if (seen := self._describe(tensors)) is None:
            self._describe = describe_slowly
            return None
        if seen != self._seen:
            self._seen, self.are_fp32 = seen, all(it.dtype == torch.float32 for it in tensors)
            are_flat = all(map(is_flat, tensors))
            self._addresses = np.frombuffer(seen, np.int64)[::4].copy() if are_flat else None
        return self._addresses


class Packing:
    """Where each parameter lies in a `Copy`."""

    def __init__(self, parameters: Sequence[Tensor], alignment: int = _ALIGNMENT) -> None:
        self.parameters, self._places = parameters, Places(parameters)
        self.shapes = [tuple(each.shape) for each in parameters]
        self.sizes: Ints = np.array([*map(prod, self.shapes)], np.int64)
        padded = self.sizes + -self.sizes % alignment
        self.starts: Ints = np.cumsum(padded) - padded
        self.size = int(padded.sum())
        self._fitting: Ints | None = None

    def addresses(self) -> Ints | None:
        """Of the parameters, if all lie in memory just as they do in a `Copy`."""
        addresses = self._places.addresses()
        if addresses is None or not self._places.are_fp32:
            return None
        if addresses is not self._fitting and [it.shape for it in self.parameters] != self.shapes:
            return None
        self._fitting = addresses
        return addresses


class Copy:
    """Of all parameters, in fp32. It is zeros, unless it is given its `memory`."""

    def __init__(self, packing: Packing, memory: Floats | None = None) -> None:
        self._packing = packing
        # Where it lies, while other workers share it.
        self.source: tuple[Segment, int] | None = None
        self.values: Floats = _zeros(packing.size) if memory is None else memory
        self.address = self.values.ctypes.data
        # The parameters' addresses and the way of the last reading, and what does that again.
        self._reader: tuple[Ints | None, bool, Callable[[], Any]] = None, False, bool

    @cached_property
    def flat(self) -> list[Floats]:
        spans = zip(self._packing.starts.tolist(), self._packing.sizes.tolist(), strict=True)
        return [self.values[start : start + size] for start, size in spans]

    @cached_property
    def shaped(self) -> list[Tensor]:
        return [self.view(index) for index in range(len(self._packing.shapes))]

    def view(self, index: int) -> Tensor:
        """It has a storage of its own, so saving or sharing it leaves the others alone."""
        shape, start = self._packing.shapes[index], 4 * int(self._packing.starts[index])
        if not (count := prod(shape)):
            return torch.from_numpy(np.ndarray(shape, np.float32, self.values, start))
        # An array for each would take 150 bytes more.
        flat = torch.frombuffer(self.values, dtype=torch.float32, count=count, offset=start)
        return flat.resize_(shape)

    def renew(self) -> None:
        """It is then zeros, in other memory."""
        self.__dict__ = vars(Copy(self._packing))

    def read_parameters(self, is_spare: bool = False) -> None:
        packing = self._packing
        if (addresses := packing.addresses()) is None:
            torch._foreach_copy_(self.shaped, [each.data for each in packing.parameters])
            return
        if self._reader[0] is not addresses or self._reader[1] != is_spare:
            runs = self.address + 4 * packing.starts, addresses, 4 * packing.sizes
            self._reader = addresses, is_spare, copier(*runs, is_spare)
        self._reader[2]()

    def write_parameters(self) -> None:
        packing = self._packing
        if (addresses := packing.addresses()) is None:
            torch._foreach_copy_([each.data for each in packing.parameters], self.shaped)
        else:
            copy_bytes(addresses, self.address + 4 * packing.starts, 4 * packing.sizes)


class Backup:
    """Copies of some tensors, in memory that is used again while they keep their forms."""

    def __init__(self) -> None:
        self._tensors: list[Tensor] = []
        self._places = Places(self._tensors)
        self._forms: object = None
        # It serves while they lie at `_sources`.
        self._copy: Callable[[], Any] | None = None
        self._sources: Ints | None = None

    def take(self, tensors: Sequence[Tensor]) -> list[Tensor]:
        """They last until the next call."""
        self._tensors[:] = tensors
        if (sources := self._places.addresses()) is None or sources is not self._sources:
            self._plan(tensors, sources)
        self._tensors.clear()
        if self._copy:
            self._copy()
        else:
            for copy, tensor in zip(self._copies, tensors, strict=True):
                copy.copy_(tensor.detach())
        return self._copies

    def _plan(self, tensors: Sequence[Tensor], sources: Ints | None) -> None:
        if (forms := [[*map(it, tensors)] for it in (_SHAPE, Tensor.stride)]) != self._forms:
            self._forms, self._copies = forms, [torch.empty_like(each) for each in tensors]
            self._targets = Places(self._copies).addresses()
            self._sizes = np.array([each.nbytes for each in tensors], np.int64)
        self._sources, self._copy = sources, None
        if self._targets is not None and sources is not None:
            self._copy = copier(self._targets, sources, self._sizes, is_spare=True)


def _zeros(count: int) -> Floats:
    """numpy asks for huge pages, and takes no memory until it is written, but does not align."""
    room = np.zeros(count + _ALIGNMENT, np.float32)
    return room[-room.ctypes.data // 4 % _ALIGNMENT :][:count]
