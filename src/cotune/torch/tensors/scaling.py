"""Scales, adds, rounds and measures gradients in one pass, where PyTorch would make several."""

from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cotune.torch.tensors.memory import is_flat

try:
    from cotune.torch.tensors._copy import scale_runs

    _IS_COMPILED = True
except ImportError:
    _IS_COMPILED = False

# In place of a sum of squares.
UNMEASURED = -1.0
_WIDTHS = {torch.float32: 4, torch.bfloat16: 2}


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
    widths = _WIDTHS.get(sources[0].dtype, 0), _WIDTHS[targets[0].dtype]
    sizes = [*map(Tensor.numel, targets)]
    # The kernel has only one thread.
    is_quick = _IS_COMPILED and torch.get_num_threads() == 1 and not (adds and widths[1] == 2)
    if is_quick and widths[0] and _are_alike(sources) and [*map(Tensor.numel, sources)] == sizes:
        to = [*map(Tensor.data_ptr, targets)]
        columns = to, [*map(Tensor.data_ptr, sources)], to if adds else [0] * len(to), sizes
        table, squares = np.array(columns, np.int64).T.copy(), np.empty(len(to))
        scale_runs(table, factor, widths, past_cache and not adds, squares)
        return squares
    terms = [*sources] if factor == 1 else [each.float() * factor for each in sources]
    if adds:
        torch._foreach_add_([*targets], terms)
    else:
        torch._foreach_copy_([*targets], [it.to_dense() if it.is_sparse else it for it in terms])
    return UNMEASURED


def _are_alike(tensors: Sequence[Tensor]) -> bool:
    dtype = tensors[0].dtype
    return all(it.dtype is dtype and it.layout is torch.strided and is_flat(it) for it in tensors)
