"""What a sampler or a stream carries from one epoch to the next, such as a count of them."""

from collections.abc import Iterator, Sequence
from itertools import chain
from typing import Any, TypeAlias

import msgspec
import numpy as np
from torch import Tensor

from cotune.torch.saving import datasets

Item: TypeAlias = int | str | tuple[int, ...]
# A list may stand for an array of indices, and an item for a batch of them.
Plain: TypeAlias = int | list[Item]


class Shuffled(msgspec.Struct):
    """A list that holds what it held at first, as places in those items once they are sorted."""

    places: list[int]


Value: TypeAlias = Plain | Shuffled
# By the part's number and the attribute's name.
Changes: TypeAlias = dict[tuple[int, str], Value]

# Of a list that is shuffled in place, and of all changes. They go twice into a rank's own part of
# each checkpoint, which must fit in one message.
LONGEST, MOST_BYTES = 10_000, 100_000
_GLANCE = 16
# Before an array's name: it has been replaced, so the first one, which others may hold, stays.
_REPLACED = "="


class Attributes:
    def __init__(self, parts: Sequence[object]) -> None:
        self._parts = parts
        self._arrays = {key: it for key, it in self._all() if _is_indices(it)}
        self._first, self._first_rows = self._read(), self._glance()
        lists = {key: value for key, value in self._first.items() if isinstance(value, list)}
        self._sorted = {key: sorted(value, key=repr) for key, value in lists.items()}
        self._places = {
            key: {item: place for place, item in enumerate(items)}
            for key, items in self._sorted.items()
        }

    def __contains__(self, part: object) -> bool:
        return any(part is each for each in self._parts)

    def changes(self) -> Changes:
        """As many as fit. A replay that needs any of the others is refused."""
        changed = {key: it for key, it in self._read().items() if it != self._first.get(key)}
        brief = {key: self._in_brief(key, value) for key, value in changed.items()}
        sizes = {key: len(msgspec.msgpack.encode(value)) for key, value in brief.items()}
        while sum(sizes.values()) > MOST_BYTES:
            del sizes[max(sizes, key=sizes.__getitem__)]
        lengths = {key: len(value) for key, value in changed.items() if isinstance(value, list)}
        # Without rows that were shuffled along with it, a list would part samples from labels.
        rows = self._glance().items() if lengths else ()
        moved = (each for each in rows if each[1] != self._first_rows.get(each[0], each[1]))
        lost = {(key[0], length) for key, (length, _) in moved if key not in sizes}
        kept = {key: brief[key] for key in sizes if (key[0], lengths.get(key)) not in lost}
        for number, name in self._arrays.keys() & kept.keys():
            if getattr(self._parts[number], name) is not self._arrays[number, name]:
                kept[number, _REPLACED + name] = 1
        return kept

    def restore(self, changes: Changes, undo_others: bool = False) -> None:
        changed = self.changes().keys() & self._first.keys() if undo_others else ()
        values: Changes = {key: self._first[key] for key in changed}
        for key, value in (values | changes).items():
            if isinstance(value, Shuffled):
                if len(items := self._sorted.get(key, [])) != len(value.places):
                    continue
                value = [items[place] for place in value.places]
            number, name = key
            if isinstance(value, list) and key in self._arrays:
                in_place = (number, _REPLACED + name) not in changes
                setattr(self._parts[number], name, _filled(self._arrays[key], value, in_place))
            elif number < len(self._parts) and not name.startswith(_REPLACED):
                _set(self._parts[number], name, value)

    def _in_brief(self, key: tuple[int, str], value: Plain) -> Value:
        places, length = self._places.get(key, {}), len(self._sorted.get(key, ()))
        if isinstance(value, list) and len(value) == length and places.keys() >= set(value):
            return Shuffled([places[item] for item in value])
        return value

    def _read(self) -> dict[tuple[int, str], Plain]:
        """An array counts only where there was one at first, from which to take its type."""
        found: dict[tuple[int, str], Any] = {}
        for key, value in self._all():
            if key not in self._arrays:
                found[key] = _as_plain(value)
            elif type(value) is type(self._arrays[key]) and _is_indices(value):
                found[key] = value.tolist()
        return {key: plain for key, plain in found.items() if plain is not None}

    def _glance(self) -> dict[tuple[int, str], tuple[int, object]]:
        """Of each list or array: its length, and a mark of its order."""
        marks: dict[tuple[int, str], tuple[int, object]] = {}
        for key, value in self._all():
            if isinstance(value, list | tuple):
                marks[key] = len(value), list(map(id, value[:: 1 + len(value) // _GLANCE]))
            elif isinstance(value, np.ndarray | Tensor) and value.ndim:
                marks[key] = len(value), datasets.digest(value)
        return marks

    def _all(self) -> Iterator[tuple[tuple[int, str], Any]]:
        for number, part in enumerate(self._parts):
            if not type(part).__module__.startswith("torch."):
                held = getattr(part, "__dict__", {}).items()
                yield from (((number, name), value) for name, value in held)


def _is_plain(value: object) -> bool:
    return type(value) is int and abs(value) < 2**63


def _as_plain(value: Any) -> Plain | None:
    """None if it is of no kind that is saved, or too long."""
    if _is_plain(value):
        return int(value)
    if type(value) is not list or len(value) > LONGEST:
        return None
    if all(_is_plain(item) or type(item) is str for item in value):
        return list(value)
    if all(type(item) is list for item in value) and sum(map(len, value)) <= LONGEST:
        return list(map(tuple, value)) if all(map(_is_plain, chain(*value))) else None
    return None


def _is_indices(value: Any) -> bool:
    is_short = type(value) in (np.ndarray, Tensor) and value.ndim == 1 and len(value) <= LONGEST
    return is_short and str(value.dtype).removeprefix("torch.").startswith(("int", "uint"))


def _filled(first: Any, items: list[Item], in_place: bool) -> Any:
    new = first.new_tensor(items) if isinstance(first, Tensor) else np.array(items, first.dtype)
    if not in_place or len(first) != len(new):
        return new
    if first.tolist() != items:  # One that has never changed may be only for reading.
        first[:] = new
    return first


def _set(part: object, name: str, value: Plain) -> None:
    """In place if it can, as something else may hold the same list."""
    held = getattr(part, name, None)
    if isinstance(value, int):
        return setattr(part, name, value)
    items: Any = [list(item) if isinstance(item, tuple) else item for item in value]
    if isinstance(held, list):
        held[:] = items
    else:
        setattr(part, name, items)
