"""The only way to a tensor's memory. tests/pytorch/test_tensor_memory.py holds all code to that.

A tensor may be sharded, or on a device. These functions take this worker's shard, and copy it to
the host unless it lies there as plain values.
"""

import ctypes
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Parameter
from xxhash import xxh3_64_intdigest

PLAIN_TYPES = frozenset((Tensor, Parameter))
_ALL_MEMORY = memoryview((ctypes.c_ubyte * (1 << 62)).from_address(0)).cast("B")


def local(tensor: Tensor) -> Tensor:
    """A DTensor's shard on this worker, which shares its memory. Any other tensor as it is."""
    return tensor if type(tensor) in PLAIN_TYPES else getattr(tensor, "_local_tensor", tensor)


def is_sharded(tensor: Tensor) -> bool:
    return local(tensor) is not tensor


def sharded_dim(tensor: Any) -> int:
    return int(tensor.placements[-1].dim)


def as_shard_of(like: Any, values: Tensor, shape: Sequence[int], dim: int | None = None) -> Tensor:
    """A DTensor of that shape on the same mesh, with these very `values` on this worker."""
    *outer, inner = like.placements
    placements = *outer, inner if dim is None else type(inner)(dim)
    whole = torch.empty(tuple(shape), device="meta")
    layout = {"shape": whole.shape, "stride": whole.stride()}
    return type(like).from_local(values, like.device_mesh, placements, **layout)  # type: ignore[no-any-return]


def are_equal(one: Tensor, other: Tensor) -> bool:
    """On this worker. `torch.equal` would ask the others."""
    return torch.equal(local(one), local(other))


def is_flat(tensor: Tensor) -> bool:
    """Its memory is just its values in order, so `raw` gives that and no copy."""
    is_plain = type(tensor) in PLAIN_TYPES and tensor.is_cpu and tensor.is_contiguous()
    return is_plain and not (tensor.is_conj() or tensor.is_neg())


def on_host(tensor: Tensor) -> Tensor:
    """This worker's values, as a flat tensor. It may be a copy, so only read it."""
    if is_flat(tensor := local(tensor)):
        return tensor
    host = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")
    host.copy_(tensor.detach())
    return host


def raw(tensor: Tensor) -> memoryview:
    """To be read at once. `numpy()` would forbid for good that the tensor is resized."""
    tensor = on_host(tensor)
    memory = (ctypes.c_ubyte * tensor.nbytes).from_address(tensor.data_ptr())
    vars(memory)["owner"] = tensor
    return memoryview(memory).cast("B")


def bytes_at(start: int, size: int) -> memoryview:
    """It takes a quarter of the memory of a `raw` view, as it keeps nothing alive."""
    return _ALL_MEMORY[start : start + size]


def values_at(tensor: Tensor, places: NDArray[np.int64]) -> NDArray[np.float32]:
    """Some of them, counted as in a flat tensor."""
    if tensor.dtype == torch.float32 and is_flat(tensor):
        return np.frombuffer(bytes_at(tensor.data_ptr(), tensor.nbytes), np.float32)[places]
    return to_array(tensor.detach().take(torch.from_numpy(places).to(tensor.device)).float())


def to_bytes(tensor: Tensor) -> bytes:
    tensor = on_host(tensor)
    size = tensor.nbytes  # `string_at` takes the size as a C int.
    return ctypes.string_at(tensor.data_ptr(), size) if size < 1 << 31 else bytes(raw(tensor))


def to_array(tensor: Tensor) -> NDArray[Any]:
    """It shares the memory of a tensor that `is_flat`, which can then never be resized."""
    return on_host(tensor).detach().numpy()


def digest(tensor: Tensor) -> int:
    """A 64-bit hash of this worker's values."""
    return xxh3_64_intdigest(raw(tensor))


def address(tensor: Tensor) -> int:
    """Of its first value, on whatever device. It only serves to compare."""
    if type(tensor) in PLAIN_TYPES:
        return tensor.data_ptr()
    with torch._C.DisableTorchFunctionSubclass():
        return local(tensor).data_ptr()


def places_among(weights: Sequence[Tensor], state: Mapping[str, object]) -> dict[str, int]:
    """For each key of a state dict that holds one of these weights: which one."""
    places = {_view(each): place for place, each in enumerate(weights)}
    return {
        key: places[view] for key, it in state.items() if (view := _view(it)) and view in places
    }


def _view(value: object) -> tuple[object, ...] | None:
    if isinstance(value, Tensor) and value.layout == torch.strided and value.numel():
        return (at, value.dtype, value.shape, value.stride()) if (at := address(value)) else None
    return None


def storage(tensor: Tensor) -> torch.UntypedStorage:
    """It only serves to tell which tensors are views of one another."""
    with torch._C.DisableTorchFunctionSubclass():
        return local(tensor).untyped_storage()


def shaped_like(parameter: Tensor, values: Tensor) -> Tensor:
    """This worker's `values`, in a new tensor of the parameter's type, layout and sharding."""
    made = torch.empty_like(parameter, requires_grad=False)
    local(made).copy_(values)
    return made


def dense_bytes(tensors: Iterable[Tensor]) -> int:
    """That this worker holds of them."""
    return sum(local(it).nbytes for it in tensors if it.layout == torch.strided)


def may_have_views(tensor: Tensor) -> bool:
    """Whether another tensor may refer to its storage. CPU builds of PyTorch 2.5 cannot tell."""
    held, count = storage(tensor), getattr(torch._C, "_storage_Use_Count", None)
    return count is None or int(count(held._cdata)) > 2


def are_apart(starts: NDArray[np.int64], sizes: NDArray[np.int64]) -> bool:
    """Whether no two of these runs of bytes overlap."""
    starts, stops = np.sort(starts[sizes > 0]), np.sort((starts + sizes)[sizes > 0])
    return bool((stops[:-1] <= starts[1:]).all())


def share_memory(tensors: Sequence[Tensor]) -> bool:
    """A step in place moves such tensors once for each, which no step into copies does."""
    runs = [(address(each), local(each).nbytes) for each in tensors]
    return not are_apart(*np.array(runs, np.int64).reshape(-1, 2).T)


def keep_freed_memory() -> None:
    """glibc returns the top of its heap after each backward pass, and the next faults it in again.

    Once it has freed a block of nearly 32 MB, it keeps up to twice that, unless the user has set a
    limit: see M_MMAP_THRESHOLD in mallopt(3). The block is never touched.
    """
    torch.empty(31 << 20, dtype=torch.uint8, device="cpu")
