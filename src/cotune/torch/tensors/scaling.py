"""Scales, adds, rounds and measures gradients in one pass, where PyTorch would make several."""

from collections.abc import Callable, Sequence
from functools import cached_property
from operator import attrgetter

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cotune.torch.tensors.rows import describe, rows_in

try:
    from cotune.torch.tensors._copy import scale_runs

    _IS_COMPILED = True
except ImportError:
    _IS_COMPILED = False

# In place of a sum of squares.
UNMEASURED = -1.0
_LAYOUT = attrgetter("layout")


def scale_into(
    targets: Sequence[Tensor],
    sources: Sequence[Tensor],
    factor: float = 1.0,
    adds: bool = False,
    past_cache: bool = False,
) -> NDArray[np.float64] | float:
    """Sets each target to its source times `factor`, or `adds` that. Only the result is rounded.

    The targets must be flat and of one type. Returns the sum of each one's squares.
    """
    if not targets:
        return 0.0
    if (squares := _quickly(describe([*targets]), sources, factor, adds, past_cache)) is not None:
        return squares
    # Unless the product must be rounded or added, it needs no memory of its own.
    in_place = factor != 1 and not adds and targets[0].dtype is torch.float32
    terms = [*sources] if factor == 1 or in_place else [it.float() * factor for it in sources]
    if adds:
        torch._foreach_add_([*targets], terms)
    else:
        torch._foreach_copy_([*targets], [it.to_dense() if it.is_sparse else it for it in terms])
    if in_place:
        torch._foreach_mul_([*targets], factor)
    return UNMEASURED


class Views:
    """Of a flat tensor, one for each parameter. They are made only once PyTorch must use them."""

    def __init__(
        self, flat: Tensor, sizes: NDArray[np.int64], split: Callable[[Tensor], list[Tensor]]
    ) -> None:
        self._flat, self._split, self._stops = flat, split, sizes.cumsum()
        self._starts = self._stops - sizes
        self._rows = rows_in(flat, self._starts, sizes)

    @cached_property
    def tensors(self) -> list[Tensor]:
        return self._split(self._flat)

    def fill(
        self, sources: dict[int, Tensor], factor: float, adds: bool, past_cache: bool
    ) -> NDArray[np.float64] | float:
        """As `scale_into`, by the views' numbers."""
        way = [*sources.values()], factor, adds, past_cache
        if (squares := _quickly(self._rows.take([*sources], 0).tobytes(), *way)) is not None:
            return squares
        return scale_into([self.tensors[index] for index in sources], *way)

    def zero(self, index: int) -> None:
        self._flat[self._starts[index] : self._stops[index]].zero_()


def _quickly(
    targets: bytes | None, sources: Sequence[Tensor], factor: float, adds: bool, past_cache: bool
) -> NDArray[np.float64] | None:
    """The kernel has only one thread."""
    is_quick = _IS_COMPILED and torch.get_num_threads() == 1 and _are_dense(sources)
    if not (is_quick and targets and (rows := describe([*sources]))):
        return None
    squares = scale_runs(targets, rows, factor, adds, past_cache and not adds)
    return np.frombuffer(squares) if squares else None


def _are_dense(tensors: Sequence[Tensor]) -> bool:
    return {*map(_LAYOUT, tensors)} == {torch.strided} and not any(map(Tensor.is_neg, tensors))
