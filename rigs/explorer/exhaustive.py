"""Visits every state that small groups of the real state machines can reach.

Each machine's states are numbered, and each of its transitions is run once and remembered, so a
state of the whole system is a tuple of numbers and millions can be visited.
"""

from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator, ValuesView
from enum import Enum
from functools import partial
from typing import Any, Protocol, TypeVar

import msgspec

S = TypeVar("S", bound=Hashable)
Calls = tuple[tuple[str, tuple[int, ...]], ...]


class Model(Protocol[S]):
    initial: S

    def moves(self, state: S) -> Iterator[tuple[str, S]]: ...

    def fault(self, state: S) -> str | None: ...


class Counterexample(AssertionError):
    pass


def _essence(value: Any, enclosing: tuple[int, ...]) -> Hashable:
    """Equal for objects in the same state, whatever their identities."""
    if value is None or isinstance(value, int | float | str | bytes | Enum):
        return value
    if id(value) in enclosing:
        return "cycle", enclosing.index(id(value))
    enclosing = (*enclosing, id(value))
    parts: Iterable[object]
    if isinstance(value, msgspec.Struct):
        parts = msgspec.structs.astuple(value)
    elif isinstance(value, dict):
        parts = value.items()
    elif isinstance(value, set | frozenset):
        return frozenset(_essence(part, enclosing) for part in value)
    elif isinstance(value, list | tuple | deque | ValuesView):
        parts = value
    elif callable(value):
        parts = ()
    else:
        parts = [getattr(value, name) for name in getattr(value, "__slots__", None) or vars(value)]
    return type(value).__name__, *(_essence(part, enclosing) for part in parts)


class Catalogue:
    """Numbers machines and messages by their state."""

    def __init__(self) -> None:
        self._numbers: dict[Hashable, int] = {}
        self._calls: dict[Hashable, tuple[int, tuple[int, ...]]] = {}
        self.values: list[Any] = []
        # How each machine's state was first reached. Replaying that makes a copy.
        self._recipes: dict[int, tuple[Callable[[], object], Calls]] = {}

    def machine(self, kind: Callable[..., object], *arguments: Any) -> int:
        number = self.number(kind(*arguments))
        self._recipes.setdefault(number, (partial(kind, *arguments), ()))
        return number

    def number(self, value: Any) -> int:
        number = self._numbers.setdefault(_essence(value, ()), len(self.values))
        if number == len(self.values):
            self.values.append(value)
        return number

    def call(self, machine: int, method: str, *arguments: int) -> tuple[int, tuple[int, ...]]:
        """The machine's next state and its outputs, as numbers like the arguments."""
        key = machine, method, arguments
        if key not in self._calls:
            make, calls = self._recipes[machine]
            copy, calls = make(), (*calls, (method, arguments))
            for name, numbers in calls:
                outputs = getattr(copy, name)(*(self.values[each] for each in numbers))
            self._calls[key] = self.number(copy), tuple(map(self.number, outputs))
            self._recipes.setdefault(self._calls[key][0], (make, calls))
        return self._calls[key]


def visit(model: Model[S]) -> int:
    """Breadth first, so a counterexample is a shortest one. Returns the number of states."""
    came_from: dict[S, tuple[S, str] | None] = {model.initial: None}
    queue = deque(came_from)
    while queue:
        state = queue.popleft()
        if fault := model.fault(state):
            path: list[str] = []
            while origin := came_from[state]:
                state, move = origin
                path.append(move)
            raise Counterexample(f"{fault}, after: {', '.join(reversed(path))}")
        for move, successor in model.moves(state):
            if successor not in came_from:
                came_from[successor] = state, move
                queue.append(successor)
    return len(came_from)
