"""Shows which of a dataset's attributes a call has changed, at any depth."""

from collections.abc import Iterable
from typing import Any, TypeAlias

import numpy as np
from torch import Tensor

from cotune.torch.data.generators import held_by, mix, parts_of

# By a hash of where each value is held. It keeps none of them alive.
Glance: TypeAlias = dict[int, object]

_ITEMS = 256


def glance(root: object) -> Glance:
    parts = parts_of(root, "").items()
    return {mix(path, key): _look(it) for path, part in parts for key, it in held_by(part)}


def changes(before: Glance, after: Glance) -> set[int]:
    return {where for where, look in after.items() if before.get(where) != look}


def numbers_at(seen: Glance, places: Iterable[int]) -> int:
    """A hash that other processes can compare, or 0 unless all of those hold numbers."""
    looks = [seen.get(where) for where in sorted(places)]
    numbers = [it[0] for it in looks if isinstance(it, tuple) and len(it) == 1]
    return mix(*map(str, numbers)) if looks and len(numbers) == len(looks) else 0


def _look(value: Any) -> object:
    if isinstance(value, int | float | np.number):
        return (value,)  # In a tuple, a NaN equals itself.
    if isinstance(value, str):
        return hash(value)
    inside: object = None
    if type(value) is Tensor and not value.is_inference():
        inside = value._version
    elif type(value) is np.ndarray and value.dtype.kind in "biufOSU":
        inside = value.flat[:: 1 + value.size // _ITEMS].tobytes()
    elif type(value) is list:
        inside = len(value), list(map(id, value[:: 1 + len(value) // _ITEMS]))
    elif isinstance(value, dict | set):
        inside = len(value)
    return id(value), inside
