"""What a sampler or a stream carries from one epoch to the next, such as a count of them."""

from collections.abc import Sequence
from typing import TypeAlias

import msgspec

Plain: TypeAlias = int | list[int | str]


class Shuffled(msgspec.Struct):
    """A list that holds what it held at first, as places in those items once they are sorted."""

    places: list[int]


Value: TypeAlias = Plain | Shuffled
# By the part's number and the attribute's name.
Changes: TypeAlias = dict[tuple[int, str], Value]

# Of a list that is shuffled in place, and of all changes. They go twice into a rank's own part of
# each checkpoint, which must fit in one message.
LONGEST, MOST_BYTES = 10_000, 100_000


class Attributes:
    def __init__(self, parts: Sequence[object]) -> None:
        self._parts = parts
        self._first = self._read()
        lists = {key: value for key, value in self._first.items() if isinstance(value, list)}
        self._sorted = {key: sorted(value, key=repr) for key, value in lists.items()}
        self._places = {
            key: {item: place for place, item in enumerate(items)}
            for key, items in self._sorted.items()
        }

    def changes(self) -> Changes:
        """As many as fit. A replay that needs any of the others is refused."""
        changed = (each for each in self._read().items() if each[1] != self._first.get(each[0]))
        brief = {key: self._in_brief(key, value) for key, value in changed}
        sizes = {key: len(msgspec.msgpack.encode(value)) for key, value in brief.items()}
        while sum(sizes.values()) > MOST_BYTES:
            del sizes[max(sizes, key=sizes.__getitem__)]
        return {key: brief[key] for key in sizes}

    def restore(self, changes: Changes, undo_others: bool = False) -> None:
        changed = self.changes().keys() & self._first.keys() if undo_others else ()
        values: Changes = {key: self._first[key] for key in changed}
        for key, value in (values | changes).items():
            if isinstance(value, Shuffled):
                if len(items := self._sorted.get(key, [])) != len(value.places):
                    continue
                value = [items[place] for place in value.places]
            number, name = key
            if number < len(self._parts):
                held = getattr(self._parts[number], name, None)
                if isinstance(held, list) and isinstance(value, list):
                    held[:] = value
                else:
                    setattr(self._parts[number], name, value)

    def _in_brief(self, key: tuple[int, str], value: Plain) -> Value:
        places, length = self._places.get(key, {}), len(self._sorted.get(key, ()))
        if isinstance(value, list) and len(value) == length and places.keys() >= set(value):
            return Shuffled([places[item] for item in value])
        return value

    def _read(self) -> dict[tuple[int, str], Plain]:
        return {
            (number, name): list(value) if type(value) is list else value
            for number, part in enumerate(self._parts)
            if not type(part).__module__.startswith("torch.")
            for name, value in getattr(part, "__dict__", {}).items()
            if _is_plain(value) or _is_short_list(value)
        }


def _is_plain(value: object) -> bool:
    return type(value) is int and abs(value) < 2**63


def _is_short_list(value: object) -> bool:
    short = type(value) is list and len(value) <= LONGEST
    return short and all(_is_plain(item) or type(item) is str for item in value)  # type: ignore[attr-defined]
