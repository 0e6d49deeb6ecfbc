"""A checkpoint's model as one safetensors file, for programs that know nothing of cotune."""

import json
from collections.abc import Iterable, Mapping
from math import prod
from typing import Any

import safetensors

MODEL_FILE = "model.safetensors"
MODEL_PREFIX = "parts.model."


def model_file(shards: Iterable[bytes]) -> bytes | None:
    """None if the shards name no tensor of a model, as those of format 1 and of replays do not."""
    try:
        tensors = {
            name.removeprefix(MODEL_PREFIX): tensor
            for shard in shards
            for name, tensor in safetensors.deserialize(shard)  # type: ignore[no-untyped-call]
            if name.startswith(MODEL_PREFIX)
        }
    except safetensors.SafetensorError:
        return None
    return as_safetensors(tensors) if tensors else None


def as_safetensors(tensors: Mapping[str, Mapping[str, Any]]) -> bytes:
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
    return b"".join([len(header).to_bytes(8, "little"), header, *contents])
