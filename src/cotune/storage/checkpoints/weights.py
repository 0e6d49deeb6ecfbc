"""A checkpoint's model as one safetensors file, for programs that know nothing of cotune."""

import json
import re
from collections.abc import Iterable, Mapping
from math import prod
from typing import Any

import numpy as np
import safetensors

from cotune.core.errors import CotuneError

MODEL_FILE = "model.safetensors"
MODEL_PREFIX = "parts.model."
HEADER = "header"
OWN = "own/"
# In a shard's metadata. Shards fit together only if it is the same in all that have it.
LAYOUT = "layout"
# That of PyTorch's own memory. A kernel's rounding may depend on it.
ALIGNMENT = 64
# A sharded job's state has a table of its sharded tensors, and each slice has pieces of those.
SLICES, PIECES = "slices", "pieces"
_PIECE = re.compile(rf"pod/\d+/(\d+)\.{PIECES}\.({re.escape(MODEL_PREFIX)}.*)")

_REALS = {"F16": "<f2", "F32": "<f4", "F64": "<f8"}
_TYPE_NAMES = {"bool": "BOOL", "bfloat16": "BF16", "uint8": "U8", "complex64": "C64"}
_TYPE_NAMES |= {f"int{bits}": f"I{bits}" for bits in (8, 16, 32, 64)}
_TYPE_NAMES |= {f"float{bits}": f"F{bits}" for bits in (16, 32, 64)}


def uncompiled_name(name: str) -> str:
    """`torch.compile` wraps a module, and so adds a step to the path of all that is in it."""
    return ".".join(part for part in name.split(".") if part != "_orig_mod")


def model_file(shards: Iterable[bytes]) -> bytes | None:
    """None if the shards name no tensor of a model, as those of replays do not."""
    try:
        tensors = {
            name: tensor
            for shard in shards
            for name, tensor in safetensors.deserialize(shard)  # type: ignore[no-untyped-call]
            if name.startswith(MODEL_PREFIX)
            or name.isdigit()
            or name == HEADER
            or _PIECE.match(name)
        }
    except safetensors.SafetensorError:
        return None
    try:
        return _model_file(tensors)
    except (ValueError, LookupError, TypeError, AttributeError, RecursionError) as error:
        raise CotuneError(f"the checkpoint's header cannot be made out: {error!r:.200}") from error


def _model_file(tensors: dict[str, Any]) -> bytes | None:
    header = tensors.pop(HEADER, None)
    if header and (table := _items_of(json.loads(bytes(header["data"]))["state"]).get(SLICES)):
        sharded = _items_of(_items_of(table)["tensors"])
        if sharded and not any(map(_PIECE.match, tensors)):
            return None
        tensors = _joined(tensors, sharded)
    if any(map(str.isdigit, tensors)) and header:
        model = _model_of_format_1(json.loads(bytes(header["data"]))["state"], tensors)
    else:
        model = {name.removeprefix(MODEL_PREFIX): tensor for name, tensor in tensors.items()}
        if header:
            model |= _empty_and_complex(json.loads(bytes(header["data"]))["state"], model)
    model = {uncompiled_name(name): tensor for name, tensor in model.items()}
    return as_safetensors(model) if model else None


def _joined(tensors: Mapping[str, Any], sharded: Mapping[str, Any]) -> dict[str, Any]:
    whole, pieces = {}, dict[str, dict[int, Any]]()
    for name, tensor in tensors.items():
        if found := _PIECE.match(name):
            pieces.setdefault(found[2], {})[int(found[1])] = tensor
        else:
            whole[name] = tensor
    for name, by_place in pieces.items():
        ordered = [piece for _, piece in sorted(by_place.items())]
        arrays = [np.frombuffer(it["data"], np.uint8).reshape(*it["shape"], -1) for it in ordered]
        joined = np.concatenate(arrays, sharded[name]["list"][1])
        whole[name] = ordered[0] | {"shape": joined.shape[:-1], "data": joined.tobytes()}
    return whole


def _model_of_format_1(tree: Any, tensors: Mapping[str, Any]) -> dict[str, Any]:
    """It numbers its tensors, and only its header has their names."""
    leaves = _model_in(tree).items()
    return {name: tensors[str(its["tensor"])] for name, its in leaves if "tensor" in its}


def _empty_and_complex(tree: Any, model: Mapping[str, Any]) -> dict[str, Any]:
    """Shards have the first kind in their header alone, and the second as pairs of reals."""
    found = {}
    for name, its in _model_in(tree).items():
        if "empty" in its:
            kind, shape = its["empty"]
            found[name] = {"dtype": _TYPE_NAMES.get(kind, "F32"), "shape": shape, "data": b""}
        elif "complex" in its:
            pairs = model[name]
            # The format has one complex type, which `load_state_dict` converts.
            data = np.frombuffer(pairs["data"], _REALS[pairs["dtype"]]).astype("<f4").tobytes()
            found[name] = {"dtype": "C64", "shape": pairs["shape"][:-1], "data": data}
    return found


def _model_in(tree: Any) -> dict[str, Any]:
    for name in ("parts", "model"):
        tree = _items_of(tree).get(name, {})
    return _items_of(tree)


def _items_of(tree: Mapping[str, Any]) -> dict[str, Any]:
    items = tree["ordered"][0] if "ordered" in tree else tree.get("dict", ())
    return {key: its for key, its in items if isinstance(key, str) and isinstance(its, dict)}


def as_safetensors(tensors: Mapping[str, Mapping[str, Any]]) -> bytes:
    return b"".join(safetensors_parts(tensors))


def safetensors_parts(
    tensors: Mapping[str, Mapping[str, Any]], notes: Mapping[str, str] | None = None
) -> list[bytes | memoryview]:
    """Each has a `dtype`, a `shape` and its bytes as `data`.

    The library's writer holds all data twice, refuses tied weights, and needs PyTorch for bf16,
    which an operator's machine may lack. Those that keep the next aligned go first, and then
    the widest types.
    """
    widths = {name: len(it["data"]) // max(1, prod(it["shape"])) for name, it in tensors.items()}
    layout, contents, start = {}, [], 0
    is_odd = {name: bool(len(its["data"]) % ALIGNMENT) for name, its in tensors.items()}
    for name in sorted(tensors, key=lambda name: (is_odd[name], -widths[name], name)):
        contents.append(tensors[name]["data"])
        offsets = start, (start := start + len(contents[-1]))
        layout[name] = {key: tensors[name][key] for key in ("dtype", "shape")}
        layout[name]["data_offsets"] = offsets
    header = json.dumps({"__metadata__": {"format": "pt", **(notes or {})}, **layout}).encode()
    header += b" " * (-(8 + len(header)) % ALIGNMENT)
    return [len(header).to_bytes(8, "little"), header, *contents]
