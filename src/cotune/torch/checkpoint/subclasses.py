"""A script's own kinds of tuple, dictionary and so on, such as a named tuple.

A checkpoint has only the class's name. Loading looks for it among the subclasses that the script
has defined, so it imports nothing and runs no constructor of the script's.
"""

import contextlib
import logging
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterator
from enum import Enum
from functools import cache
from typing import Any

import numpy as np

from cotune.core.errors import InputError

_BASES = frozenset(
    {bool, int, float, str, bytes, tuple, list, set, frozenset, deque, np.ndarray}
    | {dict, OrderedDict, Counter, defaultdict, np.ma.MaskedArray}
)
# In place of the attributes of a dictionary that is its own `__dict__`.
_ITS_ITEMS = None

_log = logging.getLogger(__name__)


def base_of(value: object) -> type | None:
    """None unless its class is derived from one that a checkpoint holds."""
    if type(value) in _BASES or isinstance(value, np.generic):
        return None
    return next((kind for kind in type(value).__mro__ if kind in _BASES), None)


def name_of(value: object) -> tuple[str, str]:
    return _name(type(value))


def own_attributes(value: object) -> dict[str, Any]:
    attributes = getattr(value, "__dict__", {})
    return {} if attributes is value else attributes


def attributes_of(value: object, base: type, where: str) -> dict[str, Any] | None:
    kinds = type(value).__mro__
    if any(vars(kind).get("__slots__") for kind in kinds[: kinds.index(base)]):
        raise InputError(f"{where} is a {kinds[0].__name__}, whose slots a checkpoint cannot hold")
    if getattr(value, "__dict__", None) is value:
        return _ITS_ITEMS
    return {} if base in (OrderedDict, np.ma.MaskedArray) else own_attributes(value)


def member(module: str, name: str, value: object) -> object:
    kind = _find(Enum, module, name)
    return kind(value) if kind else value


def instance(module: str, name: str, plain: Any, attributes: dict[str, Any] | None) -> object:
    base: Any = type(plain)
    if not (kind := _find(base, module, name)):
        return plain
    if isinstance(plain, np.ndarray):
        value = plain.view(kind)
    elif isinstance(plain, dict | list | set | deque):
        value = _filled(base.__new__(kind), plain)
    else:
        try:
            value = base.__new__(kind, plain)
        except TypeError:  # It is written in C, as `torch.Size` is.
            value = kind(plain)
    if attributes is _ITS_ITEMS:
        object.__setattr__(value, "__dict__", value)
    elif attributes:
        vars(value).update(attributes)
    return value


def _filled(value: Any, plain: Any) -> Any:
    match plain:
        case OrderedDict():
            for key, item in plain.items():
                OrderedDict.__setitem__(value, key, item)
            vars(value).update(vars(plain))
        case defaultdict():
            defaultdict.__init__(value, plain.default_factory, plain)
        case dict():
            dict.update(value, plain)
        case deque():
            deque.__init__(value, plain, plain.maxlen)
        case _:
            type(plain).__init__(value, plain)
    return value


def _name(kind: type) -> tuple[str, str]:
    """A process that `multiprocessing` has spawned has another name for the script."""
    return kind.__module__.replace("__mp_main__", "__main__"), kind.__qualname__


def _find(base: type, module: str, name: str) -> Any:
    """The newest, as a function or a notebook may define a class more than once."""
    found = [kind for kind in _derived(base) if kind.__qualname__ == name]
    with contextlib.suppress(IndexError):
        return [kind for kind in found if _name(kind)[0] == module][-1]
    return _say_missing(module, name)


def _derived(base: type) -> Iterator[type]:
    kinds: list[type] = type.__subclasses__(base)
    for kind in kinds:
        yield kind
        yield from _derived(kind)


@cache
def _say_missing(module: str, name: str) -> None:
    _log.warning("%s.%s is not defined, so the checkpoint gives plain values for it", module, name)
