"""Training state as safetensors shards, with no pickle anywhere.

Shard 0 holds, as the bytes of the tensor `header`, a JSON tree in which tensors are numbers.
"""

import json
import os
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.torch
import torch
from safetensors import SafetensorError
from torch import Tensor

from cotune.core.errors import InputError

FORMAT = 1
HEADER = "header"
_CONTAINERS: dict[str, Any] = {"tuple": tuple, "list": list, "set": set}


def pack(state: Mapping[str, Any], shard: int, shards: int) -> bytes:
    tensors: list[Tensor] = []
    tree = _flatten(state, tensors, "state")
    sizes = [0] * shards
    mine: dict[str, Tensor] = {}
    for number, tensor in enumerate(tensors):
        lightest = sizes.index(min(sizes))
        sizes[lightest] += tensor.nbytes
        if lightest == shard:
            # A copy, as safetensors refuses tied weights.
            mine[str(number)] = tensor.detach().clone(memory_format=torch.contiguous_format)
    if shard == 0:
        header = json.dumps({"format": FORMAT, "shards": shards, "state": tree}).encode()
        mine[HEADER] = torch.frombuffer(bytearray(header), dtype=torch.uint8)
    return safetensors.torch.save(mine)


def unpack(shards: Sequence[bytes]) -> Any:
    tensors: dict[str, Tensor] = {}
    try:
        for shard in shards:
            tensors |= safetensors.torch.load(shard)
        header = json.loads(tensors[HEADER].numpy().tobytes())
    except (SafetensorError, KeyError) as error:
        raise InputError(
            f"the checkpoint is damaged, or is not from cotune.torch: {error}"
        ) from None
    if header["format"] > FORMAT:
        raise InputError(f"the checkpoint has format {header['format']}; this reads {FORMAT}")
    if header["shards"] != len(shards):
        raise InputError(f"the checkpoint has {header['shards']} shards, not {len(shards)}")
    return _rebuild(header["state"], tensors)


def check_storable(state: Mapping[str, Any]) -> None:
    _flatten(state, [], "state")


def write_folder(folder: Path, state: Mapping[str, Any]) -> None:
    """A kill at any moment leaves the folder's old checkpoint or the new one, whole."""
    folder.mkdir(parents=True, exist_ok=True)
    if (folder / "1.shard").exists():
        raise InputError(f"{folder} holds a checkpoint in several shards; choose another folder")
    partial = folder / f"{os.getpid()}.partial"
    with partial.open("wb") as file:
        file.write(pack(state, 0, 1))
        file.flush()
        os.fsync(file.fileno())
    partial.replace(folder / "0.shard")


def read_folder(folder: Path) -> list[bytes]:
    shards = [path.read_bytes() for path in folder.glob("*.shard")]
    if not shards:
        raise InputError(f"{folder} holds no exported checkpoint (no .shard file)")
    return shards


def _flatten(value: object, tensors: list[Tensor], where: str) -> Any:
    match value:
        case None | bool() | int() | float() | str():
            return value
        case np.generic():
            return value.item()
        case Tensor():
            tensors.append(value)
            return {"tensor": len(tensors) - 1}
        case Mapping():
            items = [
                [_flatten(key, tensors, where), _flatten(item, tensors, f"{where}.{key}")]
                for key, item in value.items()
            ]
            return {"counter" if isinstance(value, Counter) else "dict": items}
        case tuple() | list() | set():
            kind = next(name for name, kind in _CONTAINERS.items() if isinstance(value, kind))
            return {kind: [_flatten(item, tensors, where) for item in value]}
    raise InputError(f"{where} is a {type(value).__name__}, which a checkpoint cannot hold")


def _rebuild(tree: Any, tensors: Mapping[str, Tensor]) -> Any:
    if not isinstance(tree, dict):
        return tree
    [(kind, content)] = tree.items()
    if kind == "tensor":
        return tensors[str(content)]
    if kind in _CONTAINERS:
        return _CONTAINERS[kind](_rebuild(item, tensors) for item in content)
    items = {_rebuild(key, tensors): _rebuild(item, tensors) for key, item in content}
    return Counter(items) if kind == "counter" else items
