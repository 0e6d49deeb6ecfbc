"""Where and how tensors lie, as bytes that are quick to compare and that the kernels can read.

Each tensor has a row of four 64-bit integers: its address, its number of values, their width if
they are fp32 or bf16 and lie flat on the host, and a hash of its type, shape and strides.
"""

from array import array
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Any, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Parameter

from cotune.torch.tensors.memory import PLAIN_TYPES, is_flat

# None unless all are plain and dense.
Describe: TypeAlias = Callable[[list[Tensor]], bytes | None]

_WIDTHS = {torch.float32: 4, torch.bfloat16: 2}


def describe_slowly(tensors: list[Tensor]) -> bytes | None:
    if not all(type(it) in PLAIN_TYPES and it.layout is torch.strided for it in tensors):
        return None
    return array("q", chain.from_iterable(map(_row, tensors))).tobytes()


def flat_places(tensors: list[Any]) -> "array[int] | None":
    """Their addresses, if the memory there holds just their values in fp32, in order."""
    if (rows := describe(tensors)) is None or any(map(Tensor.is_neg, tensors)):
        return None
    numbers = array("q", rows)
    return numbers[::4] if {4}.issuperset(numbers[2::4]) else None


def rows_in(flat: Tensor, starts: NDArray[np.int64], sizes: NDArray[np.int64]) -> NDArray[np.int64]:
    """Of some stretches of a flat tensor."""
    place, _, width, form = _row(flat)
    return np.column_stack(np.broadcast_arrays(place + width * starts, sizes, width, form))


def _row(tensor: Tensor) -> tuple[int, int, int, int]:
    form = hash((tensor.dtype, tensor.shape, tensor.stride()))
    return tensor.data_ptr(), tensor.numel(), _WIDTHS.get(tensor.dtype, 0) * is_flat(tensor), form


# It asks through DLPack's C interface, which sees no negative bit, and is slow to refuse a tensor
# that is sparse or quantized.
describe: Describe = describe_slowly
with suppress(AttributeError, ImportError, ValueError):  # An older PyTorch, or no compiler.
    from cotune.torch.tensors import _copy

    _quick = partial(_copy.describe, Tensor.__dlpack_c_exchange_api__, (Tensor, Parameter))
    describe = _quick if _quick([]) is not None else describe
