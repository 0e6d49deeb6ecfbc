"""Small containers of plain values, in which a module may keep a note on its buffers."""

from typing import Any

# A step copies each, so a larger one is taken for data.
_MOST_ITEMS = 256
_PLAIN = frozenset((bool, int, float, str, type(None)))

Contents = list[Any] | dict[Any, Any]


def contents(record: object) -> Contents | None:
    """A copy of what a list, set, dictionary or object holds; None if that is not all plain."""
    held: Any = record if type(record) in (list, set, dict) else getattr(record, "__dict__", None)
    if type(held) not in (list, set, dict) or len(held) > _MOST_ITEMS or callable(record):
        return None
    if not _PLAIN.issuperset(map(type, held.values() if type(held) is dict else held)):
        return None
    return sorted(held, key=repr) if type(held) is set else held.copy()


def has_changed(record: object, was: Contents) -> bool:
    """As a flag does. A list that grows is a log."""
    now = contents(record)
    return now is not None and now != was and (type(record) is not list or len(now) == len(was))


def to_save(record: object, first: Contents) -> Contents | None:
    """Only the entries that have changed, as the others may be a launch's options."""
    held = contents(record)
    if isinstance(held, dict) and isinstance(first, dict):
        held = {key: it for key, it in held.items() if key not in first or first[key] != it}
    return held if held is not None and _PLAIN.issuperset(map(type, held)) else None


def refill(record: Any, held: Contents) -> None:
    """In place, as the script may hold it too."""
    target = record if type(record) in (list, set, dict) else vars(record)
    target.clear()
    (target.extend if type(target) is list else target.update)(held)
