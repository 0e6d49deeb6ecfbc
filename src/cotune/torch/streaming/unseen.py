"""Hides a settling from a script that it interrupted, until that comes back to the job.

The script may have a copy of the weights from before, which it will write back.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from torch import Tensor

from cotune.torch.tensors.hashes import Hashed


class UnseenMove:
    def __init__(self, weights: Sequence[Tensor]) -> None:
        self._weights, self._hashed = weights, Hashed(weights)
        # The job's weights, and a hash of those that stand in for them.
        self._hidden: tuple[list[Tensor], int] | None = None

    def show(self) -> bool:
        """Whether that has changed the model. What the script has really written stays."""
        hidden, self._hidden = self._hidden, None
        if not hidden or hidden[1] != self._hashed.digest():
            return False
        self._write(hidden[0])
        return True

    @contextmanager
    def shown(self, may_move: bool) -> Iterator[None]:
        """In here the model holds the job's weights."""
        if not (may_move or self._hidden):
            yield
            return
        seen, digest = self._copy(), self._hashed.digest()
        self.show()
        yield
        if self._hashed.digest() != digest:
            self._hidden = self._copy(), digest
            self._write(seen)

    def _copy(self) -> list[Tensor]:
        return [each.detach().clone() for each in self._weights]

    def _write(self, values: Sequence[Tensor]) -> None:
        for weight, value in zip(self._weights, values, strict=True):
            weight.data.copy_(value)
