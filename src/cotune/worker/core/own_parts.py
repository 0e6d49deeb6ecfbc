"""Takes what only one rank holds up the vote tree to the lead, and so within the grant.

Everyone on the way keeps the newest of each rank, and the lead's children keep its keepsake. One
that is sent before a vote has therefore reached another worker by that step's commit.
"""

from collections.abc import Iterable, Sequence

from cotune.worker.core.round import Send
from cotune.worker.core.round_messages import OwnPart


class OwnParts:
    def __init__(self, rank: int, parent: int | None, children: Sequence[int]) -> None:
        self._rank, self._parent, self._children = rank, parent, children
        self._newest: dict[tuple[int, bool], OwnPart] = {}

    def add(self, part: OwnPart, sender: int) -> list[Send]:
        key = part.rank, part.keepsake
        if sender == self._parent or (key in self._newest and self._newest[key].step > part.step):
            return []
        self._newest[key] = part
        return [Send(self._takers(part), part)]

    def relink(self, peer: int) -> list[Send]:
        return [Send((peer,), part) for part in self._newest.values() if peer in self._takers(part)]

    def _takers(self, part: OwnPart) -> Sequence[int]:
        if self._parent is not None:
            return (self._parent,)
        return self._children if part.keepsake and part.rank == self._rank else ()


def newest_by_rank(parts: Iterable[OwnPart]) -> dict[int, OwnPart]:
    return {part.rank: part for part in sorted(parts, key=lambda p: (p.generation, p.step))}
