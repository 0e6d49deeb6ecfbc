"""Keeps what an epoch's order gave since the last commit, so that a live loader is not replayed."""

import io
import pickle
from collections import deque
from collections.abc import Iterator
from contextlib import AbstractContextManager
from itertools import islice
from typing import Any

from torch import Tensor

from cotune.torch.data.order import Loaded, Order
from cotune.torch.generators import Generators, States
from cotune.torch.tools import swapped


class Tape(Iterator[Any]):
    """Items are numbered from the epoch's start."""

    def __init__(self, order: Order, generators: Generators) -> None:
        self._order, self._generators = order, generators
        self._items: deque[Any] = deque()
        self._first = self._next = 0
        self._has_ended = False
        # By item: where reading it in the step under way left the script's generators; and the
        # same for those that a step which is done again has yet to come to.
        self._moves: dict[int, States] = {}
        self._due: dict[int, States] = {}
        self._lent: list[tuple[Loaded, _Copy | None]] = []

    def __next__(self) -> Any:
        if self._next == self._end and not self._has_ended:
            self._items.extend(islice(self._order, 1))
            self._has_ended = self._next == self._end
            self._moves[self._next] = self._order.moved  # A sampler may draw as it ends, too.
        self._generators.restore(self._due.pop(self._next, {}))
        if self._next == self._end:
            raise StopIteration
        self._next += 1
        return self._items[self._next - 1 - self._first]

    def wind(self, item: int) -> None:
        """That item comes next. Any before it that were never read are passed as in a replay."""
        if item > self._end:
            self._order.skip(item - self._end)
            self._items.clear()
            self._first = item
        self._next = item

    def keeping_place(self) -> AbstractContextManager[None]:
        return swapped(self, _next=self._next)

    def read_to(self, item: int) -> None:
        """As in a replay."""
        self._items.extend(islice(self._order.replay(), max(item - self._end, 0)))

    def read_past(self, item: int) -> None:
        """As a loop would, and so unlike a replay."""
        deque(islice(self, max(item + 1 - self._next, 0)), maxlen=0)

    @property
    def is_at_end(self) -> bool:
        return self._has_ended and self._next == self._end

    def begin_step(self, item: int) -> None:
        """No step will go back before that item."""
        while self._first < min(item, self._next) and self._items:
            self._items.popleft()
            self._first += 1
        self._moves, self._due, self._lent = {}, {}, []

    def protect(self, loaded: Loaded) -> None:
        """The script may change a batch in place, or take it apart."""
        self._lent.append((loaded, _Copy.of(loaded.batch)))

    @property
    def can_undo_step(self) -> bool:
        return all(copy is not None for _, copy in self._lent)

    def undo_step(self) -> None:
        for loaded, copy in self._lent:
            assert copy
            loaded.batch = copy.load()
        self._due, self._lent = dict(self._moves), []

    @property
    def _end(self) -> int:
        return self._first + len(self._items)


class _Copy(pickle.Pickler):
    """`deepcopy` would take all of the tensor of which a batch is a slice."""

    def __init__(self) -> None:
        self._file = io.BytesIO()
        self._tensors: list[Tensor] = []
        super().__init__(self._file, pickle.HIGHEST_PROTOCOL)

    @classmethod
    def of(cls, batch: object) -> "_Copy | None":
        try:
            (copy := cls()).dump(batch)
        except Exception:  # An object's own __reduce__ may raise anything.
            return None
        return copy

    def persistent_id(self, value: object) -> int | None:
        if not isinstance(value, Tensor):
            return None
        self._tensors.append(value.detach().clone().requires_grad_(value.requires_grad))
        return len(self._tensors) - 1

    def load(self) -> Any:
        tensors = self._tensors

        class Reader(pickle.Unpickler):
            def persistent_load(self, number: Any) -> Tensor:
                return tensors[int(number)]

        return Reader(io.BytesIO(self._file.getvalue())).load()
