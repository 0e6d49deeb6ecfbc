"""The hash of a model's weights, which every vote carries."""

from collections.abc import Sequence

from torch import Tensor
from xxhash import xxh3_64

from cotune.collective import cores
from cotune.torch.tensors.memory import address, is_flat, local, raw

_GLIMPSED_TENSORS, _GLIMPSED_BYTES = 8, 4096


def glimpse(tensors: Sequence[Tensor]) -> int:
    """A hash of a little of a few, which shows a swap or a perturbation of the whole."""
    seen = xxh3_64()
    for tensor in filter(
        is_flat, map(local, tensors[:: max(1, len(tensors) // _GLIMPSED_TENSORS)])
    ):
        seen.update(raw(tensor)[:_GLIMPSED_BYTES])
    return seen.intdigest()


class Hashed:
    """Viewing a small tensor's bytes costs more than hashing them, so the views are kept."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors = tensors
        self._batches: list[list[memoryview]] = []
        self._places: list[tuple[int, int, bool]] | None = None

    def digest(self) -> int:
        tensors = list(map(local, self._tensors))
        places = [(address(it), it.nbytes, it.is_contiguous()) for it in tensors]
        if places == self._places:
            return cores.digest_batches(self._batches)
        batches = cores.in_batches(map(raw, tensors))
        are_views = all(map(is_flat, tensors))
        self._batches, self._places = (batches, places) if are_views else ([], None)
        return cores.digest_batches(batches)
