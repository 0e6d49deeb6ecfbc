"""The hash of a model's weights, which every vote carries."""

from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from operator import attrgetter
from typing import TypeAlias

import numpy as np
from torch import Tensor
from xxhash import xxh3_64, xxh3_64_intdigest

from cotune.collective import cores
from cotune.torch.tensors import mapped
from cotune.torch.tensors.flat import Ints, Places
from cotune.torch.tensors.memory import bytes_at, is_flat, local, raw

_GLIMPSED_TENSORS, _GLIMPSED_BYTES = 8, 4096
_BATCH_BYTES = 1 << 23

_Batch: TypeAlias = list[memoryview]
# Maps a hash over batches, on this worker's cores or on all of its machine's workers.
Spread: TypeAlias = Callable[[Callable[[_Batch], bytes], Sequence[_Batch]], list[bytes]]


class Glimpse:
    """A hash of a little of a few, which shows a swap or a perturbation of the whole."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors, self._few = tensors, tensors[:: max(1, len(tensors) // _GLIMPSED_TENSORS)]
        self._places = Places(self._few)
        self._viewed_at: object = None

    def digest(self) -> int:
        if (addresses := self._places.addresses()) is None or addresses is not self._viewed_at:
            flat, self._viewed_at = filter(is_flat, map(local, self._few)), addresses
            self._views = [raw(each)[:_GLIMPSED_BYTES] for each in flat]
        return xxh3_64_intdigest(b"".join(self._views))

    def signs_of_writes(self) -> int:
        """Most writes change this. One through `.data` to only a few values may not."""
        return hash((self.digest(), *map(attrgetter("_version"), self._tensors)))


def digest(buffers: Iterable[memoryview], spread: Spread = cores.each) -> int:
    """A 64-bit hash of these bytes."""
    return xxh3_64_intdigest(b"".join(spread(_hash, _in_batches(buffers))))


class Hashed:
    """Viewing a small tensor's bytes costs more than hashing them, so the views are kept.

    Weights in a window are not read again while the kernel shows that nothing has written there.
    """

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors, self._places = tensors, Places(tensors)
        self._batches: list[_Batch] = []
        self._viewed_at: object = None
        self._hashes: dict[int, bytes] = {}
        self._mapped: mapped.Mapped | None = None
        self._version: int | None = None

    def digest(self, spread: Spread = cores.each) -> int:
        if not self._tensors:
            return _OF_NOTHING
        if (addresses := self._places.addresses()) is None:
            return digest(map(raw, self._tensors), spread)
        if addresses is not self._viewed_at:
            self._view(addresses)
        version = self._mapped.version() if self._mapped else None
        # All workers must spread the same batches, and only some may have such a window.
        is_same = version is not None and version == self._version and spread is cores.each
        self._version = version
        if stale := self._unmapped if is_same else range(len(self._batches)):
            hashes = spread(_hash, [self._batches[number] for number in stale])
            self._hashes |= zip(stale, hashes, strict=True)
        return xxh3_64_intdigest(b"".join(self._hashes.values()))

    def _view(self, addresses: Ints) -> None:
        sizes = [each.nbytes for each in self._tensors]
        batches = _in_batches(map(bytes_at, addresses.tolist(), sizes))
        self._batches, self._viewed_at, self._hashes, self._version = batches, addresses, {}, None
        self._mapped, are_mapped = mapped.find(addresses) or (None, np.zeros(len(sizes), bool))
        in_turn = iter(are_mapped.repeat([-(-size // _BATCH_BYTES) for size in sizes]).tolist())
        inside = [all([*islice(in_turn, len(batch))]) for batch in batches]
        self._unmapped = [number for number, is_so in enumerate(inside) if not is_so]


def _in_batches(buffers: Iterable[memoryview]) -> list[_Batch]:
    batches: list[_Batch] = [[]]
    size = 0
    for buffer in buffers:
        for start in range(0, len(buffer), _BATCH_BYTES):
            if size >= _BATCH_BYTES:
                batches.append([])
                size = 0
            batches[-1].append(buffer[start : start + _BATCH_BYTES])
            size += len(batches[-1][-1])
    return batches


def _hash(batch: _Batch) -> bytes:
    hasher = xxh3_64()
    for buffer in batch:
        hasher.update(buffer)
    return hasher.digest()


_OF_NOTHING = digest(())
