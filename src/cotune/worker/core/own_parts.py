"""Takes what only one rank holds up the vote tree to the lead, and so within the grant.

Everyone on the way keeps the newest of each rank. A keepsake also goes down every other branch, so
that it outlives any machine, the lead's too. It travels ahead of the vote that follows it.
"""

from collections.abc import Iterable, Sequence

from cotune.worker.core.round import Send
from cotune.worker.core.round_messages import OwnPart


class OwnParts:
    def __init__(self, rank: int, parent: int | None, children: Sequence[int]) -> None:
        self._rank, self._parent, self._children = rank, parent, children
        # Each with the neighbour that it came from.
        self._newest: dict[tuple[int, bool], tuple[OwnPart, int]] = {}

    def add(self, part: OwnPart, sender: int) -> list[Send]:
        key = part.rank, part.keepsake
        if key in self._newest and self._newest[key][0].step > part.step:
            return []
        self._newest[key] = part, sender
        return [Send(self._takers(part, sender), part)]

    def relink(self, peer: int) -> list[Send]:
        held = self._newest.values()
        return [Send((peer,), part) for part, sender in held if peer in self._takers(part, sender)]

    def _takers(self, part: OwnPart, sender: int) -> Sequence[int]:
        neighbours = self._parent, *(self._children if part.keepsake else ())
        return tuple(peer for peer in neighbours if peer is not None and peer != sender)


def newest_by_rank(parts: Iterable[OwnPart]) -> dict[int, OwnPart]:
    return {part.rank: part for part in sorted(parts, key=lambda p: (p.generation, p.step))}
