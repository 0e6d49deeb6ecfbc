"""A state dict as JSON and named tensors, from which it comes back with its types and layouts."""

import json
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Mapping
from enum import Enum
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from torch import Tensor
from torch.nn import Parameter
from xxhash import xxh3_64_intdigest

from cotune.core.errors import InputError
from cotune.torch.checkpoint import subclasses
from cotune.torch.tensors.memory import digest, to_bytes

_SEQUENCES: dict[str, Any] = {"tuple": tuple, "list": list, "set": set, "frozenset": frozenset}
_FACTORIES: dict[str | None, Any] = {None: None} | {
    kind.__name__: kind
    for kind in (bool, int, float, str, tuple, list, set, dict, Counter, OrderedDict, deque)
}


def flatten(value: object, tensors: dict[str, Tensor], where: str) -> Any:
    """Adds each tensor to `tensors`, named by its path from `where`."""
    if isinstance(value, Enum):
        return {"member": [*subclasses.name_of(value), flatten(value.value, tensors, where)]}
    plain = _flatten_plain(value, tensors, where)
    if not (base := subclasses.base_of(value)):
        return plain
    try:
        attributes = flatten(subclasses.attributes_of(value, base, where), tensors, where)
    except InputError:  # Without them it would be no sound instance, but its items still serve.
        return plain
    return {"subclass": [*subclasses.name_of(value), plain, attributes]}


def _flatten_plain(value: object, tensors: dict[str, Tensor], where: str) -> Any:
    match value:
        case np.ma.MaskedArray():
            parts = np.ma.getdata(value), np.ma.getmask(value), value.fill_value, value.hardmask
            return {"masked": flatten(parts, tensors, where)}
        case np.ndarray() | np.generic() if not value.dtype.hasobject:
            content = flatten(value.tobytes(), tensors, where)
            dtype = flatten(dtype_to_descr(value.dtype), tensors, where)
            kind = "array" if isinstance(value, np.ndarray) else "scalar"
            return {kind: [content, dtype, value.shape]}
        case None | bool() | int() | float() | str():
            return value
        case bytes():
            return {"bytes": flatten(as_tensor(value), tensors, where)}
        case Parameter() if type(value) is Parameter:
            return {"parameter": [flatten(value.detach(), tensors, where), value.requires_grad]}
        case Tensor() if value.layout == torch.strided and not value.is_quantized:
            return _flatten_tensor(value, tensors, where)
        case Mapping():
            return _flatten_dict(value, tensors, where)
        case deque():
            return {"deque": [flatten(list(value), tensors, where), value.maxlen]}
        case tuple() | list() | set() | frozenset():
            kind = next(name for name, kind in _SEQUENCES.items() if isinstance(value, kind))
            items = [flatten(item, tensors, f"{where}.{i}") for i, item in enumerate(value)]
            return {
                kind: items if isinstance(value, tuple | list) else sorted(items, key=json.dumps)
            }
    raise InputError(f"{where} is a {type(value).__name__}, which a checkpoint cannot hold")


def _flatten_tensor(value: Tensor, tensors: dict[str, Tensor], where: str) -> Any:
    # Not every safetensors can hold these two.
    if not value.numel():
        return {"empty": [str(value.dtype).removeprefix("torch."), list(value.shape)]}
    if value.is_complex():
        return {"complex": flatten(torch.view_as_real(value.resolve_conj()), tensors, where)}
    while where in tensors:
        where += "'"
    tensors[where] = value
    if value.is_contiguous():
        return {"tensor": where}
    return {"strided": [where, torch.empty_like(value, device="meta").stride()]}


def _flatten_dict(value: Mapping[Any, Any], tensors: dict[str, Tensor], where: str) -> Any:
    items = [
        [flatten(key, tensors, where), flatten(item, tensors, f"{where}.{key}")]
        for key, item in value.items()
    ]
    if isinstance(value, OrderedDict):
        # A module's versions, without which it takes the state for that of an old release.
        return {"ordered": [items, flatten(subclasses.own_attributes(value), tensors, where)]}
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
        case "parameter":
            return Parameter(rebuild(content[0], tensors), content[1])
        case "bytes":
            return to_bytes(rebuild(content, tensors))
        case "array" | "scalar":
            data, dtype = rebuild(content[0], tensors), rebuild(content[1], tensors)
            array: Any = np.ndarray(content[2], descr_to_dtype(dtype), bytearray(data))
            return array if kind == "array" else array[()]
        case "masked":
            data, mask, fill, is_hard = rebuild(content, tensors)
            return np.ma.MaskedArray(data, mask, fill_value=fill, hard_mask=is_hard)
        case "member":
            return subclasses.member(content[0], content[1], rebuild(content[2], tensors))
        case "subclass":
            plain, attributes = (rebuild(each, tensors) for each in content[2:])
            return subclasses.instance(content[0], content[1], plain, attributes)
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


class Fingerprint(NamedTuple):
    # The same for equal values.
    digest: int
    # About the bytes that it takes in a shard; and those of them that are not in tensors.
    size: int
    text_size: int


def fingerprint(value: object, where: str) -> Fingerprint:
    tensors: dict[str, Tensor] = {}
    tree = flatten(value, tensors, where)

    def text_of(tree: Any) -> str:
        """Without a dictionary's order and a tensor's name and layout, which equality ignores."""
        if isinstance(tree, list):
            is_flat = not any(isinstance(item, dict | list) for item in tree)
            return json.dumps(tree) if is_flat else f"[{','.join(map(text_of, tree))}]"
        if not isinstance(tree, dict):
            return json.dumps(tree)
        [(kind, content)] = tree.items()
        match kind:
            case "tensor" | "strided":
                tensor = tensors[content if kind == "tensor" else content[0]]
                return f"{tensor.dtype}{[*tensor.shape]}{digest(tensor)}"
            case "dict" | "counter" | "set" | "frozenset":
                return f"{kind}({','.join(sorted(map(text_of, content)))})"
            case "default":
                return f"{content[1]} {text_of({'dict': content[0]})}"
        return f"{kind}({text_of(content)})"

    text_size = len(json.dumps(tree))
    size = text_size + sum(tensor.nbytes for tensor in tensors.values())
    return Fingerprint(xxh3_64_intdigest(text_of(tree).encode()), size, text_size)


def with_factories(saved: Any, present: object) -> Any:
    """No checkpoint holds a function, so a `defaultdict` gets that of the one that it replaces."""
    if type(saved) is not dict or not isinstance(present, dict):
        return saved
    items = {key: with_factories(item, present.get(key)) for key, item in saved.items()}
    return defaultdict(present.default_factory, items) if type(present) is defaultdict else items


def as_tensor(content: bytes) -> Tensor:
    return torch.tensor(np.frombuffer(content, np.uint8))
