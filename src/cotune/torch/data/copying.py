"""Copies a batch out of a loader that may fill the same memory with the next.

The job reads a batch ahead, to learn whether the epoch goes on, and keeps batches for a redo.
"""

from collections.abc import MutableMapping, Sequence
from copy import copy
from dataclasses import fields, is_dataclass
from types import SimpleNamespace
from typing import Any

import numpy as np
from torch import Tensor
from torch.utils.data import default_collate

from cotune.torch.data import anatomy


def may_reuse_memory(loader: Any) -> bool:
    if not anatomy.is_stock(loader):
        return not isinstance(loader, Sequence)
    return not (loader.num_workers or loader.collate_fn is default_collate)


def copy_batch(batch: Any) -> Any:
    """Anything that is no array and no container of them stays the same object."""
    # Each original is kept, so that no other gets its `id`.
    copies: dict[int, tuple[Any, Any]] = {}

    def copied(value: Any) -> Any:
        if isinstance(value, int | float | str):
            return value
        if id(value) not in copies:
            copies[id(value)] = value, value
            copies[id(value)] = value, copy_of(value)
        return copies[id(value)][1]

    def copy_of(value: Any) -> Any:
        match value:
            case Tensor():  # A gradient must reach the loader's own tensor.
                return value if value.requires_grad else value.clone()
            case np.ndarray() | bytearray():
                return copy(value)
            case tuple() if type(value) is tuple or hasattr(value, "_make"):
                return getattr(value, "_make", tuple)(map(copied, value))
            case list():
                (items := copy(value))[:] = map(copied, value)
                return items
            case dict():
                mapping = copy(value)
                for key, item in value.items():
                    mapping[key] = copied(item)
                return mapping
        if callable(value) or not (value is batch or _is_record(value)):
            return value
        slots = {it.name for it in fields(value)} if is_dataclass(value) else set()
        if not (names := slots | set(getattr(value, "__dict__", ()))):
            return value
        record = copy(value)
        for name in names:
            object.__setattr__(record, name, copied(getattr(value, name)))
        return record

    return copied(batch)


def _is_record(value: object) -> bool:
    """PyTorch and the trainers know a batch's own classes by these two methods."""
    is_plain = is_dataclass(value) or isinstance(value, SimpleNamespace | MutableMapping)
    return is_plain or hasattr(type(value), "pin_memory") or hasattr(type(value), "to")
