"""The hash of a model's weights, which every vote carries."""

from collections.abc import Sequence

from torch import Tensor

from cotune.collective import cores
from cotune.torch.contents import is_flat, raw


class Hashed:
    """Viewing a small tensor's bytes costs more than hashing them, so the views are kept."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors = tensors
        self._batches: list[list[memoryview]] = []
        self._places: list[tuple[int, int, bool]] | None = None

    def digest(self) -> int:
        places = [(it.data_ptr(), it.nbytes, it.is_contiguous()) for it in self._tensors]
        if places == self._places:
            return cores.digest_batches(self._batches)
        batches = cores.in_batches(map(raw, self._tensors))
        are_views = all(map(is_flat, self._tensors))
        self._batches, self._places = (batches, places) if are_views else ([], None)
        return cores.digest_batches(batches)
