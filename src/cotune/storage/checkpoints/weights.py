"""A checkpoint's model as one safetensors file, for programs that know nothing of cotune."""

import json
from collections.abc import Iterable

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
    # The library writes bf16 only through PyTorch, which an operator's machine may lack.
    layout, contents, start = {}, [], 0
    for name, tensor in tensors.items():
        contents.append(tensor.pop("data"))
        layout[name] = {**tensor, "data_offsets": (start, start := start + len(contents[-1]))}
    header = json.dumps({"__metadata__": {"format": "pt"}, **layout}).encode()
    header += b" " * (-len(header) % 8)
    return b"".join([len(header).to_bytes(8, "little"), header, *contents]) if tensors else None
