"""What can be told of a script's function without calling it, as it may keep state or not end."""

import dis
import inspect
import math
import sys
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import filterfalse, islice
from logging import Logger
from numbers import Real
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
from torch import Tensor
from torch.utils.data import DataLoader

# How many references are followed from a function, and how many items of a table are read.
_DEPTH, _ITEMS = 8, 256
# Their own numbers change with their version, or with the clock.
_LIBRARIES = {"numpy", "torch", "transformers", "lightning", *sys.stdlib_module_names}
_SIGNS = {"+", "-", "*", "/", "//", "**"}
_MATHS = {"cos", "sin", "tanh", "exp", "sqrt", "pow", "floor", "ceil", "min", "max", "abs"}


def numbers_in(function: object, exact: bool = False) -> list[float]:
    """Those that it spells out or refers to. Edits that leave these alone go unseen.

    Unless `exact`, a global counts if an attribute has its name: checkpoints hold such lists.
    """
    found = _numbers(function, frozenset(), {}, _DEPTH, exact)
    return sorted(filterfalse(math.isnan, map(float, found)))


def as_text(value: object) -> str:
    match value:
        case Tensor() | np.ndarray() | np.generic():
            return as_text(value.tolist())
        case float() | int() if not isinstance(value, bool):
            return f"{value:.12g}"  # Machines may differ in the last digits.
        case list() | tuple():
            return f"[{', '.join(map(as_text, value))}]"
        case set() | frozenset():
            return as_text(sorted(map(as_text, value)))
        case Mapping():
            return as_text(list(value.items()))
    return str(value)


def operations_in(function: object) -> list[str]:
    """The arithmetic that its own code spells out, in a form that all versions of Python share."""
    plain = function.func if isinstance(function, partial) else function
    if (code := getattr(plain, "__code__", None)) is None:
        return []
    signs = {each.argrepr for each in dis.get_instructions(code) if each.opname == "BINARY_OP"}
    return sorted({sign.rstrip("=") for sign in signs} & _SIGNS | _names(code) & _MATHS)


def ignores_argument(function: Callable[[int], float]) -> bool:
    """False where its code cannot be read."""
    plain: Any = function if inspect.isroutine(function) else type(function).__call__
    if (code := getattr(plain, "__code__", None)) is None or not code.co_varnames:
        return False
    place = not isinstance(function, FunctionType)  # After `self`.
    name = code.co_varnames[place if place < code.co_argcount else -1]
    read = (each.argval for each in dis.get_instructions(code) if each.opcode not in dis.hasconst)
    return not any(name in (names if isinstance(names, tuple) else (names,)) for names in read)


def _numbers(
    value: Any, names: frozenset[str], seen: dict[object, object], depth: int, exact: bool
) -> Iterator[Real]:
    """`seen` holds on to what it has met, so that no id is used twice."""
    function, owner = (value.__func__, value.__self__) if inspect.ismethod(value) else (value, None)
    if isinstance(written := value.func if isinstance(value, partial) else function, FunctionType):
        names |= _names(written.__code__)
    if isinstance(value, Real):
        yield value
    elif depth and (key := (id(function), id(owner), names)) not in seen:
        seen[key] = value
        for held in _held(value, names, exact):
            yield from _numbers(held, names, seen, depth - 1, exact)


def _held(value: Any, names: frozenset[str], exact: bool) -> list[object]:
    """Of an object or a mapping, only what the code on the way to it has named."""
    match value:
        case FunctionType() if str(value.__module__).partition(".")[0] in _LIBRARIES:
            return list(map(_contents, value.__closure__ or ()))
        case FunctionType():
            cells = map(_contents, value.__closure__ or ())
            used = (_globals if exact else _names)(value.__code__)
            named = (value.__globals__.get(name) for name in sorted(used))
            defaults = value.__defaults__, *(value.__kwdefaults__ or {}).values()
            return [*set(_constants(value.__code__)), *cells, *named, *defaults]
        case MethodType():
            return [value.__func__, value.__self__]
        case partial():
            return [value.func, *value.args, *value.keywords.values()]
        case Tensor() | np.ndarray():
            return [*value.shape, *value.reshape(-1)[:_ITEMS].tolist()]
        case list() | tuple() | set() | frozenset() | range():
            return [len(value), *islice(value, _ITEMS)]
        case Mapping():
            return [item for key, item in value.items() if key in names or isinstance(key, Real)]
        case DataLoader() if "len" in names:
            return [len(value)] if hasattr(value.dataset, "__len__") else []
        case None | str() | bytes() | Logger():
            return []
    held = [inspect.getattr_static(value, name, None) for name in ("__call__", *sorted(names))]
    if isinstance(value, ModuleType | type):
        return held
    methods = (each.fget if isinstance(each, property) else each for each in held)
    return [MethodType(it, value) if isinstance(it, FunctionType) else it for it in methods]


def _constants(code: CodeType) -> Iterator[object]:
    for each in dis.get_instructions(code):
        if each.opname in ("LOAD_CONST", "RETURN_CONST", "LOAD_SMALL_INT"):
            is_code = isinstance(each.argval, CodeType)
            yield from _constants(each.argval) if is_code else (each.argval,)


def _names(code: CodeType) -> frozenset[str]:
    inner = (_names(each) for each in code.co_consts if isinstance(each, CodeType))
    keys = (each for each in code.co_consts if isinstance(each, str))
    return frozenset(code.co_names).union(keys, *inner)


def _globals(code: CodeType) -> frozenset[str]:
    inner = (_globals(each) for each in code.co_consts if isinstance(each, CodeType))
    loaded = (each.argval for each in dis.get_instructions(code) if each.opname == "LOAD_GLOBAL")
    return frozenset(loaded).union(*inner)


def _contents(cell: CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:  # The script gives it a value later.
        return None
