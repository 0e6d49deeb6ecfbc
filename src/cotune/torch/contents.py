"""What a sample or a tensor holds, in a form that is the same in every process."""

import io
import pickle
from collections.abc import Mapping
from dataclasses import fields, is_dataclass
from types import FunctionType

import xxhash
from torch import Tensor

from cotune.torch.tensors.memory import raw


def digest(value: object) -> int | None:
    """None if `value` cannot be read."""
    file = io.BytesIO()
    # A batch's indices hold nothing that needs our hook, which would be called for each.
    are_indices = type(value) is list and set(map(type, value)) == {int}
    writer = (pickle.Pickler if are_indices else _Writer)(file)
    writer.fast = True  # Equal values are then written alike, whether or not they are one object.
    try:
        writer.dump(value)
    except Exception:  # An object's own __reduce__ may raise anything.
        return None
    return xxhash.xxh3_64_intdigest(file.getbuffer())


def rows(batch: object) -> int | None:
    """The length of its first array, or of its first list of plain values."""
    if is_dataclass(batch):
        batch = [getattr(batch, field.name) for field in fields(batch)]
    elif isinstance(batch, Mapping):
        batch = list(batch.values())
    if isinstance(batch, list | tuple):
        return next(filter(None, map(rows, batch)), len(batch))
    return next(iter(getattr(batch, "shape", ())), None)


class _Writer(pickle.Pickler):
    """Pickle knows how to reach all of an object. Nothing ever loads what this writes."""

    def persistent_id(self, value: object) -> object:
        match value:
            case Tensor():
                return str(value.dtype), tuple(value.shape), bytes(raw(value.to_dense()))
            case set() | frozenset():
                return sorted(map(repr, map(digest, value)))
            case type() | FunctionType():
                return value.__qualname__
        return None
