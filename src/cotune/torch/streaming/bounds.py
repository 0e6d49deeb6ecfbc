"""Sees a script bound its weights between streamed steps, even where that changes no value.

It is shown the agreed weights, which lag. So its clamp may find nothing to do, while its pod's own
weights are past the bound already.
"""

import sys
from collections import Counter
from collections.abc import Sequence
from operator import attrgetter
from typing import Any
from weakref import WeakSet

from torch import Tensor, nn

_DATA: Any = vars(Tensor.__base__)["data"]
_VERSION = attrgetter("_version")
_open: "WeakSet[BoundWatch]" = WeakSet()


class BoundWatch:
    """Call `open` as a step has landed, and `close` before the next one's passes."""

    def __init__(self, weights: Sequence[Tensor]) -> None:
        self._weights, self._places = weights, {id(it): n for n, it in enumerate(weights)}
        self._versions: list[int] = []
        # What the script has taken or given as a weight's `.data`, which counts writes by itself.
        self._aliases: list[tuple[int, Tensor]] = []
        self._assigned = Counter[int]()
        self._was_suspect = self.is_seen = False

    def open(self) -> None:
        self._versions = [*map(_VERSION, self._weights)]
        self._aliases, self._assigned = [], Counter()
        _open.add(self)
        nn.Parameter.data = property(_get_data, _set_data)  # type: ignore[assignment]

    def close(self) -> None:
        """Other weights that are put in for an evaluation, and taken out again, are no bound.

        Those make several writes: now and then, or else an even number to all of the weights.
        A restore may also write once to each weight that was left alone.
        """
        if self not in _open:
            return
        writes, versions = self._assigned, [*map(_VERSION, self._weights)]
        if versions != self._versions:
            writes.update({n: it - self._versions[n] for n, it in enumerate(versions)})
        for place, alias in self._aliases:
            writes[place] += alias._version
        is_partial = 0 < len(+writes) < len(self._weights)
        counts = writes.values() if is_partial else [max(writes.values(), default=0)]
        is_suspect = is_partial or any(it % 2 for it in counts)
        self.is_seen = 1 in counts or (is_suspect and self._was_suspect)
        self._was_suspect = is_suspect
        self.cancel()

    def cancel(self) -> None:
        self._aliases = []
        _open.discard(self)
        if not _open and "data" in vars(nn.Parameter):
            del nn.Parameter.data


def _watching(weight: Tensor) -> list[tuple[BoundWatch, int]]:
    """None, if the job's own code is the caller's caller."""
    if sys._getframe(2).f_globals.get("__name__", "").startswith("cotune."):
        return []
    return [(it, it._places[id(weight)]) for it in _open if id(weight) in it._places]


def _get_data(weight: Tensor) -> Tensor:
    alias: Tensor = _DATA.__get__(weight)
    for watch, place in () if alias.is_inference() else _watching(weight):
        watch._aliases.append((place, alias))
    return alias


def _set_data(weight: Tensor, value: Tensor) -> None:
    for watch, place in _watching(weight):
        is_plain = isinstance(value, Tensor) and value.is_cpu and value.layout == weight.layout
        watch._assigned[place] += not (is_plain and weight.is_cpu and weight.is_set_to(value))
    _DATA.__set__(weight, value)
