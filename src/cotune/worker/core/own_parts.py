"""Takes what only one rank holds up the vote tree to the lead, and so within the grant.

Everyone on the way keeps the newest of each rank. A backup also goes down every other branch, so
that it outlives any machine, the lead's too. It travels ahead of the vote that follows it.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate

from cotune.worker.core.round import Send
from cotune.worker.core.round_messages import Given, OwnPart, Present

# A message to the lead holds up the answers to its pings.
_BATCH_BYTES = 300_000


class OwnParts:
    def __init__(self, rank: int, parent: int | None, children: Sequence[int]) -> None:
        self._rank, self._parent, self._children = rank, parent, children
        # Each with the neighbour that it came from.
        self._newest: dict[tuple[int, bool], tuple[OwnPart, int]] = {}

    def add(self, part: OwnPart, sender: int) -> list[Send]:
        key = part.rank, part.backup
        if key in self._newest and self._newest[key][0].step > part.step:
            return []
        self._newest[key] = part, sender
        return [Send(self._takers(part, sender), part)]

    def relink(self, peer: int) -> list[Send]:
        held = self._newest.values()
        return [Send((peer,), part) for part, sender in held if peer in self._takers(part, sender)]

    def _takers(self, part: OwnPart, sender: int) -> Sequence[int]:
        neighbours = self._parent, *(self._children if part.backup else ())
        return tuple(peer for peer in neighbours if peer is not None and peer != sender)


def newest_by_rank(parts: Iterable[OwnPart]) -> dict[int, OwnPart]:
    return {part.rank: part for part in sorted(parts, key=lambda p: (p.generation, p.step))}


def batch_of(
    backups: Mapping[int, OwnPart], ranks: Iterable[int | None], since: int = 0
) -> tuple[OwnPart, ...]:
    """Of these ranks and from generation `since` on: the first, and as many more as are small."""
    held = (backups[rank] for rank in ranks if rank is not None and rank in backups)
    parts = [part for part in held if part.generation >= since]
    sizes = accumulate(len(part.content) for part in parts)
    return tuple(parts[: max(1, sum(size <= _BATCH_BYTES for size in sizes))])


class Recovery:
    """A lead that lacks lost ranks' backups asks for them, from one worker at a time."""

    def __init__(self) -> None:
        self.parts: list[OwnPart] = []
        # Each by its answer to the roll call, as a question does not outlive a connection.
        self._asked: tuple[int, Present] | None = None
        self._spent: dict[int, Present] = {}

    def is_waiting(self, answers: Mapping[int, Present]) -> bool:
        return self._asked is not None and answers.get(self._asked[0]) is self._asked[1]

    def ask(self, holders: Mapping[int, Present], pod: int) -> int | None:
        """Whom to ask next; in the lead's `pod` if possible. None if all have given all."""
        left = (rank for rank, its in holders.items() if self._spent.get(rank) is not its)
        rank = min(left, key=lambda rank: holders[rank].pod != pod, default=None)
        self._asked = None if rank is None else (rank, holders[rank])
        return rank

    def hear(self, rank: int, given: Given) -> None:
        self.parts += given.backups
        if self._asked and self._asked[0] == rank:
            if not given.backups:
                self._spent[rank] = self._asked[1]
            self._asked = None
