"""Training state as safetensors shards, with no pickle anywhere.

Shard 0 holds, as the bytes of the tensor `header`, a JSON tree in which tensors stand as their
names. Any further shard, beyond those that the header counts, holds parts that ranks keep for
themselves: each is a whole checkpoint in one shard, as the bytes of the tensor `own/STEP/RANK`.
"""

import contextlib
import json
import os
import tempfile
import weakref
from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from safetensors import SafetensorError
from torch import Tensor

from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import (
    HEADER,
    MODEL_FILE,
    MODEL_PREFIX,
    OWN,
    model_file,
    safetensors_parts,
)
from cotune.torch.contents import raw
from cotune.torch.saving.trees import as_tensor, flatten, rebuild
from cotune.worker.trainer import Blob

FORMAT = 2
# Ranks that make different shards agree on these tensors. All others go with the header.
SPREAD = (MODEL_PREFIX, "parts.optimizer.", "stream.weights.")
# Loading copies these into memory that the job has already, but for a module's extra state.
_COPIED_OUT = (MODEL_PREFIX, "stream.weights.")


def pack(state: Mapping[str, Any], shard: int = 0, shards: int = 1) -> bytes:
    return b"".join(parts(state, shard, shards))


def parts(state: Mapping[str, Any], shard: int, shards: int) -> list[Blob]:
    """Most are the tensors' own memory."""
    tensors: dict[str, Tensor] = {}
    tree = {name: flatten(part, tensors, name) for name, part in state.items()}
    sizes = [0] * shards
    mine: dict[str, Tensor] = {}
    for name, tensor in tensors.items():
        place = 0
        if name.startswith(SPREAD):
            place = sizes.index(min(sizes))
            sizes[place] += tensor.nbytes
        if place == shard:
            mine[name] = tensor.detach()
    if shard == 0:
        header = {"format": FORMAT, "shards": shards, "state": {"dict": list(tree.items())}}
        mine[HEADER] = as_tensor(json.dumps(header).encode())
    return safetensors_parts({name: _described(tensor) for name, tensor in mine.items()})


def _described(tensor: Tensor) -> dict[str, Any]:
    return {"dtype": _type_name(tensor.dtype), "shape": tensor.shape, "data": raw(tensor)}


@cache
def _type_name(dtype: torch.dtype) -> str:
    sample = safetensors.torch.save({"": torch.empty(1, dtype=dtype)})
    return str(safetensors.deserialize(sample)[0][1]["dtype"])  # type: ignore[no-untyped-call]


@cache
def _type_named(name: str) -> torch.dtype:
    empty = safetensors_parts({"": {"dtype": name, "shape": [0], "data": b""}})
    return safetensors.torch.load(b"".join(empty))[""].dtype


def _tensors_of(shard: Blob) -> dict[str, Tensor]:
    """The library would copy all of it, for which a job that waits for this worker has no time."""
    if isinstance(shard, bytes):
        return safetensors.torch.load(shard)
    start = 8 + int.from_bytes(shard[:8], "little")
    layout, data = json.loads(bytes(shard[8:start])), torch.frombuffer(shard, dtype=torch.uint8)
    layout.pop("__metadata__", None)
    tensors = {}
    for name, its in layout.items():
        view = data[start:][slice(*its["data_offsets"])].view(_type_named(its["dtype"]))
        view = view.reshape(its["shape"])
        is_copied = name.startswith(_COPIED_OUT) and "._extra_state" not in name
        tensors[name] = view if is_copied else view.clone()
    return tensors


class Spilled:
    """Shards that are seldom needed again: in a nameless file, if the disk takes them."""

    def __init__(self, shards: Sequence[bytes]) -> None:
        self._sizes, self._kept = list(map(len, shards)), shards
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            self._file = stack.enter_context(tempfile.TemporaryFile())
            self._file.writelines(shards)
            self._file.flush()
            weakref.finalize(self, stack.pop_all().close)
            self._kept = ()

    def read(self) -> Sequence[bytes]:
        if self._kept:
            return self._kept
        self._file.seek(0)
        return [self._file.read(size) for size in self._sizes]


def bundle(step: int, own_parts: Mapping[int, bytes]) -> bytes:
    named = {f"{OWN}{step}/{rank}": as_tensor(part) for rank, part in own_parts.items()}
    return safetensors.torch.save(named)


def unpack(shards: Sequence[Blob]) -> tuple[Any, dict[tuple[int, int], bytes]]:
    """The state that all ranks share, and their own parts by step and rank."""
    tensors: dict[str, Tensor] = {}
    own_parts, shared_shards = {}, 0
    try:
        for shard in map(_tensors_of, shards):
            if shard and all(name.startswith(OWN) for name in shard):
                for name, part in shard.items():
                    _, step, rank = name.split("/")
                    own_parts[int(step), int(rank)] = part.numpy().tobytes()
            else:
                tensors |= shard
                shared_shards += 1
        header = json.loads(tensors[HEADER].numpy().tobytes())
        if header["format"] > FORMAT:
            raise InputError(f"the checkpoint has format {header['format']}; this reads {FORMAT}")
        if header["shards"] != shared_shards:
            raise InputError(f"the checkpoint has {header['shards']} shards, not {shared_shards}")
        return rebuild(header["state"], tensors), own_parts
    except (SafetensorError, KeyError, json.JSONDecodeError) as error:
        raise InputError(
            f"the checkpoint is damaged, or is not from cotune.torch: {error}"
        ) from None


def check_storable(state: Mapping[str, Any]) -> None:
    for name, part in state.items():
        flatten(part, {}, name)


def write_folder(folder: Path, shared: bytes, own: bytes, step: int, rank: int) -> None:
    """A kill at any moment leaves the folder's old checkpoint or the new one, whole."""
    folder.mkdir(parents=True, exist_ok=True)
    if (folder / "1.shard").exists():
        raise InputError(f"{folder} holds a checkpoint in several shards; choose another folder")
    own_file = folder / f"rank-{rank}-step-{step}.shard"
    partial = folder / f"{rank}-{os.getpid()}.partial"
    model = model_file([shared]) or b""
    for path, content in (
        (own_file, own),
        (folder / "0.shard", shared),
        (folder / MODEL_FILE, model),
    ):
        with partial.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        partial.replace(path)
    for outdated in set(folder.glob(f"rank-{rank}-step-*.shard")) - {own_file}:
        outdated.unlink()


def read_folder(folder: Path) -> list[bytes]:
    shards = [path.read_bytes() for path in folder.glob("*.shard")]
    if not shards:
        raise InputError(f"{folder} holds no exported checkpoint (no .shard file)")
    return shards
