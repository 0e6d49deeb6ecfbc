"""What a sampler or a stream carries from one epoch to the next, such as a count of them."""

from collections.abc import Sequence
from typing import TypeAlias

Value: TypeAlias = int | list[int | str]
# By the part's number and the attribute's name.
Changes: TypeAlias = dict[tuple[int, str], Value]

# Of a list that is shuffled in place. It goes into a rank's own part of each checkpoint, twice.
LONGEST = 10_000


class Attributes:
    def __init__(self, parts: Sequence[object]) -> None:
        self._parts = parts
        self._first = self._read()

    def changes(self) -> Changes:
        return {key: value for key, value in self._read().items() if value != self._first.get(key)}

    def restore(self, changes: Changes, undo_others: bool) -> None:
        changed = self.changes().keys() & self._first.keys() if undo_others else ()
        for (number, name), value in ({key: self._first[key] for key in changed} | changes).items():
            if number < len(self._parts):
                held = getattr(self._parts[number], name, None)
                if isinstance(held, list) and isinstance(value, list):
                    held[:] = value
                else:
                    setattr(self._parts[number], name, value)

    def _read(self) -> Changes:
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
