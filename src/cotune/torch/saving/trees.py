"""A state dict as JSON and named tensors, from which it comes back with its types and layouts."""

import json
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from cotune.core.errors import InputError

_SEQUENCES: dict[str, Any] = {"tuple": tuple, "list": list, "set": set, "frozenset": frozenset}
_FACTORIES = {kind.__name__: kind for kind in (int, float, list, set, dict)}


def flatten(value: object, tensors: dict[str, Tensor], where: str) -> Any:
    """Adds each tensor to `tensors`, named by its path from `where`."""
    match value:
        case np.ndarray() | np.generic() if not value.dtype.hasobject:
            content = flatten(value.tobytes(), tensors, where)
            kind = "array" if isinstance(value, np.ndarray) else "scalar"
            return {kind: [content, value.dtype.str, value.shape]}
        case None | bool() | int() | float() | str():
            return value
        case bytes():
            return {"bytes": flatten(as_tensor(value), tensors, where)}
        # Not every safetensors can hold these two.
        case Tensor() if not value.numel():
            return {"empty": [str(value.dtype).removeprefix("torch."), list(value.shape)]}
        case Tensor() if value.is_complex():
            return {"complex": flatten(torch.view_as_real(value.resolve_conj()), tensors, where)}
        case Tensor() if value.layout == torch.strided:
            while where in tensors:
                where += "'"
            tensors[where] = value
            if value.is_contiguous():
                return {"tensor": where}
            return {"strided": [where, torch.empty_like(value, device="meta").stride()]}
        case Mapping():
            return _flatten_mapping(value, tensors, where)
        case deque():
            return {"deque": [flatten(list(value), tensors, where), value.maxlen]}
        case tuple() | list() | set() | frozenset():
            kind = next(name for name, kind in _SEQUENCES.items() if isinstance(value, kind))
            items = [flatten(item, tensors, f"{where}.{i}") for i, item in enumerate(value)]
            return {
                kind: items if isinstance(value, tuple | list) else sorted(items, key=json.dumps)
            }
    raise InputError(f"{where} is a {type(value).__name__}, which a checkpoint cannot hold")


def _flatten_mapping(value: Mapping[Any, Any], tensors: dict[str, Tensor], where: str) -> Any:
    items = [
        [flatten(key, tensors, where), flatten(item, tensors, f"{where}.{key}")]
        for key, item in value.items()
    ]
    if isinstance(value, OrderedDict):
        # A module's versions, without which it takes the state for that of an old release.
        return {"ordered": [items, flatten(vars(value), tensors, where)]}
    if isinstance(value, defaultdict) and value.default_factory in _FACTORIES.values():
        return {"default": [items, getattr(value.default_factory, "__name__", None)]}
    return {"counter" if isinstance(value, Counter) else "dict": items}


def rebuild(tree: Any, tensors: Mapping[str, Tensor]) -> Any:
    if not isinstance(tree, dict):
        return tree
    [(kind, content)] = tree.items()
    if kind in _SEQUENCES:
        return _SEQUENCES[kind](rebuild(item, tensors) for item in content)
    match kind:
        case "tensor":
            return tensors[str(content)]  # Format 1 numbers them.
        case "strided":
            tensor = tensors[content[0]]
            return tensor.new_empty_strided(tensor.shape, content[1]).copy_(tensor)
        case "empty":
            return torch.empty(content[1], dtype=getattr(torch, content[0]))
        case "complex":  # In its shard, it may begin at an odd float.
            return torch.view_as_complex(rebuild(content, tensors).clone())
        case "bytes":
            return rebuild(content, tensors).numpy().tobytes()
        case "array" | "scalar":
            array = np.frombuffer(rebuild(content[0], tensors), content[1]).reshape(content[2])
            return array.copy() if kind == "array" else array[()]
        case "deque":
            return deque(rebuild(content[0], tensors), content[1])
        case "ordered":
            ordered = OrderedDict(rebuild({"dict": content[0]}, tensors))
            vars(ordered).update(rebuild(content[1], tensors))
            return ordered
        case "default":
            return defaultdict(_FACTORIES[content[1]], rebuild({"dict": content[0]}, tensors))
    items = {rebuild(key, tensors): rebuild(item, tensors) for key, item in content}
    return Counter(items) if kind == "counter" else items


def as_tensor(content: bytes) -> Tensor:
    return torch.tensor(np.frombuffer(content, np.uint8))
