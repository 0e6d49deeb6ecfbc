"""A checkpoint's model as safetensors files, for programs that know nothing of cotune."""

import json
import re
import zlib
from collections.abc import Iterable, Mapping
from math import prod
from pathlib import PurePosixPath
from typing import Annotated, Any

import msgspec
import numpy as np
import safetensors

from cotune.core.errors import CotuneError

MODEL_FILE, CONFIG_FILE = "model.safetensors", "config.json"
TOKENIZER_FILE = "tokenizer_config.json"
MODEL_PREFIX = "parts.model."
HEADER = "header"
OWN = "own/"
PRETRAINED = "pretrained"
# JSON in the header. For each of those that has changed since: its checksum, and its text now.
REVISED = "revised files"
_PRETRAINED_BYTES = 1_000_000_000
# In a shard's metadata. Shards fit together only if it is the same in all that have it.
LAYOUT = "layout"
# That of PyTorch's own memory. A kernel's rounding may depend on it.
ALIGNMENT = 64
# A sharded job's state has a table of its sharded tensors, and each slice has pieces of those.
SLICES, PIECES = "slices", "pieces"
_PIECE = re.compile(rf"pod/\d+/(\d+)\.{PIECES}\.({re.escape(MODEL_PREFIX)}.*)")
# If streaming pods had not settled: by a weight's name, the number of their distances from it.
UNSETTLED = "unsettled weights"
_MOVE = re.compile(r"pod/\d+/(\d+)\.moves\.(\d+)")
# Given a config, `from_pretrained` passes over PEFT's names, and makes a random model. It reads
# this file too, and then fails with these words.
_PEFTS_NAME = re.compile(r"^(base_model\.model|prompt_encoder)\.|\.base_layer\.")
_NOT_PRETRAINED = {
    "adapter_config.json": b'{"peft_type": "none: wrap the model as its script does, and then '
    b'load model.safetensors with load_state_dict"}'
}
# Given a config alone, transformers makes a tokenizer with no words. It fails on this instead.
NO_TOKENIZER = (
    b'{"version": "none, as this export has no tokenizer: load the one that your script does, or '
    b'pass it to the job as `tokenizer`", "added_tokens": []}'
)

_REALS = {"F16": "<f2", "F32": "<f4", "F64": "<f8"}
_TYPE_NAMES = {"bool": "BOOL", "bfloat16": "BF16", "uint8": "U8", "complex64": "C64"}
_TYPE_NAMES |= {f"int{bits}": f"I{bits}" for bits in (8, 16, 32, 64)}
_TYPE_NAMES |= {f"float{bits}": f"F{bits}" for bits in (16, 32, 64)}


# A job chose it, so it may neither leave the export's folder nor pass for a shard.
_FileName = Annotated[str, msgspec.Meta(pattern=r"\A(\w[\w. -]*/)*\w[\w. -]*(?<!\.shard)\Z")]


class Pretrained(msgspec.Struct, frozen=True):
    """The files that `from_pretrained` reads. For those of weights: each name, and the model's."""

    files: dict[_FileName, bytes] = {}
    weights: dict[_FileName, dict[str, str]] = {}
    # All that the model had when it was described.
    names: frozenset[str] = frozenset()

    def pack(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self), 1)


def uncompiled_name(name: str) -> str:
    """`torch.compile` wraps a module, and so adds a step to the path of all that is in it."""
    return ".".join(part for part in name.split(".") if part != "_orig_mod")


def model_files(shards: Iterable[bytes]) -> dict[str, bytes]:
    """Empty if the shards name no tensor of a model, as those of replays do not."""
    try:
        tensors = {
            name: tensor
            for shard in shards
            for name, tensor in safetensors.deserialize(shard)  # type: ignore[no-untyped-call]
            if name.startswith(MODEL_PREFIX)
            or name.isdigit()
            or name in (HEADER, PRETRAINED)
            or _PIECE.match(name)
            or _MOVE.fullmatch(name)
        }
    except safetensors.SafetensorError:
        return {}
    try:
        told = Pretrained()
        if packed := tensors.pop(PRETRAINED, None):
            plain = zlib.decompressobj().decompress(packed["data"], _PRETRAINED_BYTES)
            told = msgspec.msgpack.decode(plain, type=Pretrained)
        header = tensors.pop(HEADER, None)
        state = json.loads(bytes(header["data"]))["state"] if header else {}
        if not (model := _model(state, tensors)):
            return {}
        if not _describes(told, model):
            told = Pretrained()
        if not told.files and any(map(_PEFTS_NAME.search, model)):
            told = Pretrained(_NOT_PRETRAINED)
        weights = {
            file: {new: model[old] for new, old in names.items()}
            for file, names in told.weights.items()
        }
        weights.setdefault(MODEL_FILE, model)
        return _texts(told.files, state) | {
            file: as_safetensors(its) for file, its in weights.items()
        }
    except (
        ValueError,
        LookupError,
        TypeError,
        AttributeError,
        RecursionError,
        zlib.error,
    ) as error:
        raise CotuneError(f"the checkpoint's header cannot be made out: {error!r:.200}") from error


def _describes(told: Pretrained, model: Mapping[str, Any]) -> bool:
    named = {old for names in told.weights.values() for old in names.values()}
    if not named <= model.keys() <= told.names:
        return False  # The script has changed its model's form since it began.
    # 0.6.0 let layers be repeated twice, and left out those that were named like the adapter.
    adapters = (it for file, it in told.files.items() if file.endswith("adapter_config.json"))
    if any(json.loads(it).get("layer_replication") for it in adapters):
        return False
    return not any(name.endswith(".base_layer.weight") for name in model.keys() - named)


def _texts(first: Mapping[str, bytes], state: Mapping[str, Any]) -> dict[str, bytes]:
    files = dict(first)
    revised = json.loads(dict(state.get("dict", ())).get(REVISED, "{}"))
    for file, (checksum, text) in revised.items():
        if file in first and zlib.crc32(first[file]) == checksum:
            files[file] = text.encode()
    for path in map(PurePosixPath, first):
        reads_words = path.name == CONFIG_FILE and b'"vocab_size"' in first[str(path)]
        if reads_words and str(path.with_name(TOKENIZER_FILE)) not in first:
            files.setdefault(str(path.with_name("tokenizer.json")), NO_TOKENIZER)
    return files


def _model(state: Mapping[str, Any], tensors: dict[str, Any]) -> dict[str, Any]:
    tensors = _settled(tensors, dict(_items_of(state).get(UNSETTLED, {}).get("dict", ())))
    if table := _items_of(state).get(SLICES):
        sharded = _items_of(_items_of(table)["tensors"])
        if sharded and not any(map(_PIECE.match, tensors)):
            return {}
        tensors = _joined(tensors, sharded)
    if any(map(str.isdigit, tensors)) and state:
        model = _model_of_format_1(state, tensors)
    else:
        model = {name.removeprefix(MODEL_PREFIX): tensor for name, tensor in tensors.items()}
        model |= _empty_and_complex(state, model)
    return {uncompiled_name(name): tensor for name, tensor in model.items()}


def _settled(tensors: Mapping[str, Any], numbers: Mapping[str, int]) -> dict[str, Any]:
    """Adds each pod's distance to the agreed weights, as a load does."""
    settled, moves = {}, dict[int, dict[int, Any]]()
    for name, tensor in tensors.items():
        if found := _MOVE.fullmatch(name):
            moves.setdefault(int(found[2]), {})[int(found[1])] = tensor
        else:
            settled[name] = tensor
    for name, number in numbers.items():
        if (weight := settled.get(MODEL_PREFIX + name)) and number in moves:
            total = sum((_values(it) for _, it in sorted(moves[number].items())), _values(weight))
            settled[MODEL_PREFIX + name] = weight | {"data": _rounded(total, weight["dtype"])}
    return settled


def _values(tensor: Mapping[str, Any]) -> Any:
    if tensor["dtype"] == "BF16":
        return (np.frombuffer(tensor["data"], "<u2").astype("<u4") << 16).view("<f4")
    return np.frombuffer(tensor["data"], _REALS[tensor["dtype"]])


def _rounded(values: Any, kind: str) -> bytes:
    if kind != "BF16":
        return bytes(values.astype(_REALS[kind]))
    bits = values.astype("<f4").view("<u4")
    return bytes(((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype("<u2"))  # Ties go to even.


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
