"""State dicts that are the same with `torch.compile` and without, which renames what it wraps."""

from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from cotune.storage.checkpoints.weights import uncompiled_name


def uncompiled(state: Mapping[str, Any]) -> Any:
    """With the names of the bare model."""
    return _renamed(state, uncompiled_name, uncompiled_name)


def named_like(saved: Any, present: Any) -> Any:
    """With the names that the `present` state of the same object has."""
    if not (isinstance(saved, Mapping) and isinstance(present, Mapping)):
        return saved
    return _renamed(saved, _finder(present), _finder(getattr(present, "_metadata", ())))


def _finder(names: Iterable[object]) -> Callable[[str], str]:
    by_bare_name = {uncompiled_name(name): name for name in names if isinstance(name, str)}
    return lambda name: by_bare_name.get(uncompiled_name(name), name)


def _renamed(state: Any, name_of: Callable[[str], str], path_of: Callable[[str], str]) -> Any:
    names = [name_of(name) if isinstance(name, str) else name for name in state]
    if names == list(state):
        return state
    renamed: Any = OrderedDict(zip(names, state.values(), strict=True))
    # Each module's version. A wrapper comes before its module, which so takes its place.
    versions = getattr(state, "_metadata", {}).items()
    renamed._metadata = OrderedDict((path_of(path), version) for path, version in versions)
    return renamed
