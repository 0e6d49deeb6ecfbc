"""Shows a save the modules' own tensors, while `torch.func.functional_call` has put others there.

The job's hash cannot see that, as it reads the parameters that the optimizer has.
"""

import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from traceback import walk_stack
from typing import Any, NamedTuple

from torch import Tensor, nn
from torch.nn.utils import stateless

from cotune.torch.tensors.memory import is_sharded


class _Swap(NamedTuple):
    table: dict[str, Any]
    name: str
    own: Tensor
    other: Tensor


class StandIns:
    def __init__(self, parts: Iterable[object]) -> None:
        self._roots = [it for it in parts if isinstance(it, nn.Module)]
        self._find_tables()

    def _find_tables(self) -> None:
        """Each module's parameters, and then its buffers. TorchScript allows no swap."""
        every = (it for root in self._roots for it in root.modules())
        plain = (it for it in every if isinstance(it._parameters, dict))
        self._tables: list[dict[str, Any]] = [
            table for it in plain for table in (it._parameters, it._buffers)
        ]
        self._noted = [*map(dict.copy, self._tables)]

    def note(self) -> None:
        """The modules hold their own tensors now."""
        before, self._noted = self._noted, [*map(dict.copy, self._tables)]
        if [*map(len, before)] != [*map(len, self._noted)]:  # A parametrization moves a weight.
            self._find_tables()

    def _swaps(self, first: int) -> Iterator[_Swap]:
        """FSDP2 swaps its own weights, and the shards that were noted may be stale ones."""
        for table, noted in zip(self._tables[first::2], self._noted[first::2], strict=True):
            for name, own in noted.items():
                other = table.get(name, own)
                if other is not own and not (is_sharded(other) or is_sharded(own)):
                    yield _Swap(table, name, own, other)

    @contextmanager
    def removed(self) -> Iterator[None]:
        swaps = [*self._swaps(0)]
        # Else a module has replaced its buffer. So it has if that is a cache which has grown.
        if swaps or any(it.f_globals is vars(stateless) for it, _ in walk_stack(sys._getframe())):
            swaps += (it for it in self._swaps(1) if _shape(it.own) == _shape(it.other))
        for swap in swaps:
            swap.table[swap.name] = swap.own
        try:
            yield
        finally:
            for swap in swaps:
                swap.table[swap.name] = swap.other


def _shape(tensor: Tensor | None) -> object:
    return None if tensor is None else tensor.shape
