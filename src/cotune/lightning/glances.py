"""Shows which of a dataset's attributes a call has changed, at any depth."""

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
