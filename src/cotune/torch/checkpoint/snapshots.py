"""Training state as safetensors shards, with no pickle anywhere.

Shard 0 holds, as the bytes of the tensor `header`, a JSON tree in which tensors stand as their
names. Any further shard, beyond those that the header counts, holds parts that ranks keep for
themselves: each is a whole checkpoint in one shard, as the bytes of the tensor `own/STEP/RANK`.
Or it is a streaming pod's, or a sharded job's slice, whose tree is the tensor `pod/STEP/NUMBER`.
"""

import contextlib
import json
import mmap
import os
import re
import tempfile
import weakref
from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from itertools import accumulate, chain, pairwise
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.torch
import torch
from safetensors import SafetensorError
from torch import Tensor
from xxhash import xxh3_64_hexdigest

from cotune.core.disk import sync
from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import (
    ALIGNMENT,
    HEADER,
    LAYOUT,
    MODEL_FILE,
    MODEL_PREFIX,
    NO_TOKENIZER,
    OWN,
    SLICES,
    model_files,
    safetensors_parts,
)
from cotune.storage.checkpoints.wholeness import POD, pod_of
from cotune.storage.checkpoints.wholeness import POD_SHARDS as POD_SHARDS
from cotune.torch.checkpoint.trees import as_tensor, flatten, rebuild
from cotune.torch.tensors.memory import raw, to_bytes
from cotune.worker.recovery.room import SharedPages
from cotune.worker.trainer import Blob

FORMAT = 2
# No shard's table of tensors is longer.
_TABLE_BYTES = 16_000_000
# Where `unpack` puts the trees of streaming pods, by step and pod.
OF_PODS = "of pods"
# Moments stay in a shard's memory if they are this much of it.
_WORTH_KEEPING = 0.9
_TOKENIZERS = "tokenizer*.json", "vocab.txt", "vocab.json", "*.model"
_WEIGHTS = (MODEL_PREFIX, "stream.weights.", "latest.", "average.")
# What optimizers keep for each weight. A script may put more beside it, on one rank alone.
_MOMENTS = re.compile(
    r"parts\.optimizer\.state\.\d+\.(exp_avg|exp_avg_sq|max_exp_avg_sq|exp_inf|momentum_buffer"
    r"|square_avg|grad_avg|acc_delta|sum|ax|prev|step_size|variance)"
)


def pack(state: Mapping[str, Any], shard: int = 0, shards: int = 1) -> bytes:
    return b"".join(parts(state, [shard], shards)[shard])


def parts(state: Mapping[str, Any], wanted: Iterable[int], shards: int) -> dict[int, list[Blob]]:
    """Of each shard that is wanted. Most are the tensors' own memory."""
    tensors: dict[str, Tensor] = {}
    tree = {name: flatten(part, tensors, name) for name, part in state.items()}
    for name in state.get(SLICES, {}).get("tensors", ()):
        del tensors[name]
    places = _places({n: tensors[n].nbytes for n in filter(_is_spread, tensors)}, shards)
    # What goes with the header is the business of its rank alone.
    beyond = [(n, at, tensors[n].dtype, tensors[n].shape) for n, at in places.items() if at]
    step = state.get("progress", {}).get("step")
    layout = {LAYOUT: xxh3_64_hexdigest(ascii((step, beyond)).encode())}
    contents: dict[int, dict[str, Any]] = {shard: {} for shard in wanted}
    if 0 in contents:
        header = {"format": FORMAT, "shards": shards, "state": {"dict": list(tree.items())}}
        tensors[HEADER] = as_tensor(json.dumps(header).encode())
    for name, tensor in tensors.items():
        if (place := places.get(name, 0)) in contents:
            contents[place][name] = _described(tensor.detach())
    return {shard: safetensors_parts(its, layout) for shard, its in contents.items()}


def _places(sizes: Mapping[str, int], shards: int) -> dict[str, int]:
    """In runs by name, as a dictionary's order may differ by rank. Few mix weights and moments.

    Of several, the first has only what may differ by rank, so any rank makes the rest alike.
    """
    first, total, done, places = int(shards > 1), sum(sizes.values()) + 1, 0, {}
    for name, size in sorted(sizes.items()):
        places[name] = first + (done + size // 2) * (shards - first) // total
        done += size
    return places


def pod_shard(step: int, pod: int, state: Mapping[str, Any]) -> list[Blob]:
    name, tensors = f"{POD}{step}/{pod}", dict[str, Tensor]()
    tensors[name] = as_tensor(json.dumps(flatten(state, tensors, name)).encode())
    return safetensors_parts({n: _described(it.detach()) for n, it in tensors.items()})


def place_of(shard: Blob) -> tuple[int, int] | None:
    """Of one that `pod_shard` has made: its step, and its pod or its slice's number."""
    return pod_of(_names(shard))


def pod_tree(shard: Blob | Mapping[str, Tensor]) -> Any:
    tensors = shard if isinstance(shard, Mapping) else _tensors_of(shard)
    return rebuild(json.loads(to_bytes(tensors[min(tensors, key=len)])), tensors)


def is_first(shard: Blob) -> bool:
    return HEADER in _names(shard)


def _names(shard: Blob) -> list[str]:
    """Empty if it is damaged, which `unpack` will say."""
    with contextlib.suppress(ValueError, OverflowError):
        return [name for name in _contents(shard)[1] if name != "__metadata__"]
    return []


def header_of(first_shard: Blob, name: str) -> tuple[int, Any]:
    """The number of shared shards, and a part of the state that holds no tensor, or None."""
    start, layout = _contents(first_shard)
    begin, end = layout[HEADER]["data_offsets"]
    if start + end > len(first_shard):
        raise InputError("the checkpoint is damaged: its first shard is cut short")
    header = json.loads(bytes(first_shard[start + begin : start + end]))
    return header["shards"], rebuild(dict(header["state"]["dict"]).get(name), {})


def _is_weight(name: str) -> bool:
    return name.startswith(_WEIGHTS) and "._extra_state" not in name


def _is_spread(name: str) -> bool:
    """Whether any rank can be counted on to hold it. All others go with the header."""
    return _is_weight(name) or bool(_MOMENTS.fullmatch(name))


def layout_of(shard: Blob) -> str | None:
    """None if it holds own parts, or was made before layouts were noted."""
    layout: str | None = _contents(shard)[1].get("__metadata__", {}).get(LAYOUT)
    return layout


def _contents(shard: Blob) -> tuple[int, dict[str, Any]]:
    """Where its data begins, and its table of tensors."""
    start = 8 + int.from_bytes(shard[:8], "little")
    return start, json.loads(bytes(shard[8:start]))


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


def for_own_update(shard: Blob) -> Blob:
    """Its moments are then copied out of a machine's memory, which they would keep for ever."""
    is_shared = isinstance(shard, memoryview) and isinstance(shard.obj, SharedPages)
    return np.frombuffer(shard, np.uint8).data if is_shared else shard


def _tensors_of(shard: Blob, only_reads: bool = False) -> dict[str, Tensor]:
    """The library would copy all of it, for which a job that waits for this worker has no time."""
    if isinstance(shard, bytes):
        return safetensors.torch.load(shard)
    start, layout = _contents(shard)
    layout.pop("__metadata__", None)
    spans = {
        name: range(*(start + at for at in its["data_offsets"])) for name, its in layout.items()
    }
    if any(span.stop > len(shard) for span in spans.values()):
        raise SafetensorError("a shard is cut short")
    kept = {n for n, span in spans.items() if _MOMENTS.fullmatch(n) and not span.start % ALIGNMENT}
    is_ours = isinstance(shard.obj, mmap.mmap) and len(shard.obj) == len(shard)
    if not is_ours or sum(len(spans[name]) for name in kept) < _WORTH_KEEPING * len(shard):
        kept = set()
    tensors = {}
    for name, span in spans.items():
        dtype, data = _type_named(layout[name]["dtype"]), shard[span.start : span.stop]
        view = torch.frombuffer(data, dtype=dtype) if span else torch.empty(0, dtype=dtype)
        # With a base, it would look as if the script held a view, and so could never be moved.
        view = view.reshape(layout[name]["shape"]).detach()
        # Loading copies weights into memory that the job has already.
        tensors[name] = view if only_reads or _is_weight(name) or name in kept else view.clone()
    return tensors


class Spilled:
    """Shards that are seldom needed again: in a nameless file, if the disk takes them."""

    def __init__(self, shards: Sequence[Sequence[Blob]]) -> None:
        """Each is in parts, which need last only for this call."""
        self._sizes, self._kept = [sum(map(len, parts)) for parts in shards], list[bytes]()
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            self._file = stack.enter_context(tempfile.TemporaryFile())
            self._file.writelines(chain.from_iterable(shards))
            self._file.flush()
            weakref.finalize(self, stack.pop_all().close)
            return
        self._kept = [*map(b"".join, shards)]

    def read(self) -> Sequence[Blob]:
        """It maps them, as each of a machine's workers would else hold two more copies at once."""
        if self._kept:
            return self._kept
        whole = memoryview(mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_COPY))
        return [whole[start:stop] for start, stop in pairwise([0, *accumulate(self._sizes)])]


def bundle(step: int, own_parts: Mapping[int, bytes]) -> bytes:
    return bundle_of_steps({(step, rank): part for rank, part in own_parts.items()})


def bundle_of_steps(own_parts: Mapping[tuple[int, int], bytes]) -> bytes:
    named = {f"{OWN}{step}/{rank}": as_tensor(part) for (step, rank), part in own_parts.items()}
    return safetensors.torch.save(named)


def own_parts_in(shard: Mapping[str, Tensor] | bytes) -> dict[tuple[int, int], bytes]:
    """By step and rank. A shard of the shared state has none."""
    tensors = _tensors_of(shard) if isinstance(shard, bytes) else shard
    places = {name: name.split("/")[1:] for name in tensors if name.startswith(OWN)}
    return {(int(at), int(of)): to_bytes(tensors[n]) for n, (at, of) in places.items()}


def unpack(
    shards: Sequence[Blob], of_slices: Mapping[str, Tensor] = {}, only_reads: bool = False
) -> tuple[Any, dict[tuple[int, int], bytes]]:
    """The state that all ranks share, and their own parts by step and rank.

    `only_reads`: nothing will keep its tensors, so none is copied.
    """
    tensors = dict(of_slices)
    own_parts: dict[tuple[int, int], bytes] = {}
    shared_shards, of_pods = 0, {}
    try:
        for shard in (_tensors_of(it, only_reads) for it in shards):
            if found := own_parts_in(shard):
                own_parts |= found
            elif place := pod_of(shard):
                of_pods[place] = pod_tree(shard)
            else:
                tensors |= shard
                shared_shards += 1
        header = json.loads(to_bytes(tensors[HEADER]))
        if header["format"] > FORMAT:
            raise InputError(f"the checkpoint has format {header['format']}; this reads {FORMAT}")
        if header["shards"] != shared_shards:
            raise InputError(f"the checkpoint has {header['shards']} shards, not {shared_shards}")
        if len(set(map(layout_of, shards)) - {None}) > 1:
            raise InputError("the checkpoint is damaged: its shards do not fit together")
        state = rebuild(header["state"], tensors)
        return state | ({OF_PODS: of_pods} if of_pods else {}), own_parts
    except (SafetensorError, KeyError, json.JSONDecodeError) as error:
        raise InputError(
            f"the checkpoint is damaged, or is not from cotune.torch: {error}"
        ) from None


def check_storable(state: Mapping[str, Any]) -> None:
    for name, part in state.items():
        tensors: dict[str, Tensor] = {}
        try:
            flatten(part, tensors, name)
        except RecursionError:
            raise InputError(f"{name} contains itself, which a checkpoint cannot hold") from None
        for where, tensor in tensors.items():
            if tensor.is_meta or not _has_name(tensor.dtype):
                kind = "meta" if tensor.is_meta else tensor.dtype
                raise InputError(f"{where} is a {kind} tensor, which a checkpoint cannot hold")


def _has_name(dtype: torch.dtype) -> bool:
    try:
        return _type_named(_type_name(dtype)) == dtype
    except (SafetensorError, KeyError, ValueError, RuntimeError):
        return False


def write_folder(
    folder: Path, shared: bytes, own: bytes, step: int, rank: int, of_pods: Mapping[int, bytes] = {}
) -> None:
    """A kill or a power cut leaves the folder's old checkpoint or the new one, whole."""
    missing = [each for each in (folder, *folder.parents) if not each.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    if (folder / "1.shard").exists():
        raise InputError(f"{folder} holds a checkpoint in several shards; choose another folder")
    by_owner = {f"rank-{rank}": own} | {f"pod-{pod}": its for pod, its in of_pods.items()}
    partial = folder / f"{rank}-{os.getpid()}.partial"
    files = model_files([shared]) or {MODEL_FILE: b""}
    for name in [name for name, its in files.items() if its == NO_TOKENIZER]:
        if any(any((folder / name).parent.glob(pattern)) for pattern in _TOKENIZERS):
            del files[name]  # The script has saved its own there.
    for path, content in (
        *((folder / f"{owner}-step-{step}.shard", its) for owner, its in by_owner.items()),
        (folder / "0.shard", shared),
        *((folder / name, its) for name, its in files.items()),
    ):
        path.parent.mkdir(parents=True, exist_ok=True)
        with partial.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        partial.replace(path)
        _sync(path.parent)  # Or a power cut could keep a later file without an earlier one.
    for made in missing:
        _sync(made.parent)
    for owner in by_owner if of_pods else (*by_owner, "pod-*"):
        for path in folder.glob(f"{owner}-step-*.shard"):
            if not path.name.endswith(f"-step-{step}.shard"):
                path.unlink(missing_ok=True)


def _sync(folder: Path) -> None:
    with contextlib.suppress(OSError):  # Not every file system can.
        sync(folder)


def _mapped(path: Path) -> Blob:
    """A worker reads only the slices that it needs."""
    with path.open("rb") as file:
        if not place_of(file.read(_TABLE_BYTES)):
            return path.read_bytes()
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))


def read_folder(folder: Path) -> list[Blob]:
    shards = list(map(_mapped, folder.glob("*.shard")))
    if not shards:
        raise InputError(f"{folder} holds no exported checkpoint (no .shard file)")
    return shards
