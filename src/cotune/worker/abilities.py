"""Which optional protocols a trainer follows. Asking `isinstance` anew takes 0.1 ms each time."""

from collections.abc import Callable
from typing import Any, TypeGuard, TypeVar

T = TypeVar("T")

_known: dict[tuple[type, Any], bool] = {}


def follows(trainer: object, protocol: Callable[..., T]) -> TypeGuard[T]:
    """All trainers of one class must follow the same ones."""
    key: tuple[type, Any] = type(trainer), protocol
    if key not in _known:
        _known[key] = isinstance(trainer, key[1])
    return _known[key]
