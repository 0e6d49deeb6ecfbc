"""A checkpoint's model as one safetensors file, for programs that know nothing of cotune."""

import json
from collections.abc import Iterable, Mapping
from math import prod
from typing import Any

import safetensors

MODEL_FILE = "model.safetensors"
MODEL_PREFIX = "parts.model."
HEADER = "header"
OWN = "own/"
# In a shard's metadata. Shards fit together only if it is the same in all that have it.
LAYOUT = "layout"


def model_file(shards: Iterable[bytes]) -> bytes | None:
    """None if the shards name no tensor of a model, as those of replays do not."""
    try:
        tensors = {
            name: tensor
            for shard in shards
            for name, tensor in safetensors.deserialize(shard)  # type: ignore[no-untyped-call]
            if name.startswith(MODEL_PREFIX) or name.isdigit() or name == HEADER
        }
    except safetensors.SafetensorError:
        return None
    header = tensors.pop(HEADER, None)
    if any(map(str.isdigit, tensors)) and header:
        model = _model_of_format_1(json.loads(bytes(header["data"]))["state"], tensors)
    else:
        model = {name.removeprefix(MODEL_PREFIX): tensor for name, tensor in tensors.items()}
    return as_safetensors(model) if model else None


def _model_of_format_1(tree: Any, tensors: Mapping[str, Any]) -> dict[str, Any]:
    """It numbers its tensors, and only its header has their names."""
    for name in ("parts", "model"):
        tree = dict(tree["dict"])[name]
    leaves = ((name, its) for name, its in tree["dict"] if isinstance(its, dict))
    return {name: tensors[str(its["tensor"])] for name, its in leaves if "tensor" in its}


def as_safetensors(tensors: Mapping[str, Mapping[str, Any]]) -> bytes:
    return b"".join(safetensors_parts(tensors))


def safetensors_parts(tensors: Mapping[str, Mapping[str, Any]]) -> list[bytes | memoryview]:
    """Each has a `dtype`, a `shape` and its bytes as `data`.

    The library's writer holds all data twice, refuses tied weights, and needs PyTorch for bf16,
    which an operator's machine may lack. The widest types go first, so that all are aligned.
    """
    widths = {name: len(it["data"]) // max(1, prod(it["shape"])) for name, it in tensors.items()}
    layout, contents, start = {}, [], 0
    for name in sorted(tensors, key=lambda name: (-widths[name], name)):
        contents.append(tensors[name]["data"])
        offsets = start, (start := start + len(contents[-1]))
        layout[name] = {key: tensors[name][key] for key in ("dtype", "shape")}
        layout[name]["data_offsets"] = offsets
    header = json.dumps({"__metadata__": {"format": "pt"}, **layout}).encode()
    header += b" " * (-len(header) % 8)
    return [len(header).to_bytes(8, "little"), header, *contents]
