"""The hash of a model's weights, which every vote carries."""

from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter
from typing import TypeAlias

from torch import Tensor
from xxhash import xxh3_64, xxh3_64_intdigest

from cotune.collective import cores
from cotune.torch.tensors.flat import Places
from cotune.torch.tensors.memory import is_flat, local, raw

_GLIMPSED_TENSORS, _GLIMPSED_BYTES = 8, 4096
_BATCH_BYTES = 1 << 23

_Batch: TypeAlias = list[memoryview]
# Maps a hash over batches, on this worker's cores or on all of its machine's workers.
Spread: TypeAlias = Callable[[Callable[[_Batch], bytes], Sequence[_Batch]], list[bytes]]


def glimpse(tensors: Sequence[Tensor]) -> int:
    """A hash of a little of a few, which shows a swap or a perturbation of the whole."""
    seen = xxh3_64()
    few = tensors[:: max(1, len(tensors) // _GLIMPSED_TENSORS)]
    for tensor in filter(is_flat, map(local, few)):
        seen.update(raw(tensor)[:_GLIMPSED_BYTES])
    return seen.intdigest()


def signs_of_writes(tensors: Sequence[Tensor]) -> int:
    """Most writes change this. One through `.data` to only a few values may not."""
    return hash((glimpse(tensors), *map(attrgetter("_version"), tensors)))


def digest(buffers: Iterable[memoryview], spread: Spread = cores.each) -> int:
    """A 64-bit hash of these bytes."""
    return xxh3_64_intdigest(b"".join(spread(_hash, _in_batches(buffers))))


class Hashed:
    """Viewing a small tensor's bytes costs more than hashing them, so the views are kept."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors, self._places = tensors, Places(tensors)
        self._batches: list[_Batch] = []
        self._viewed_at: object = None

    def digest(self, spread: Spread = cores.each) -> int:
        if (addresses := self._places.addresses()) is None:
            return digest(map(raw, self._tensors), spread)
        if addresses is not self._viewed_at:
            self._batches, self._viewed_at = _in_batches(map(raw, self._tensors)), addresses
        return xxh3_64_intdigest(b"".join(spread(_hash, self._batches)))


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
