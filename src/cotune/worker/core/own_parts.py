"""Takes what only one rank holds up the vote tree to the lead, and so within the grant.

Everyone on the way keeps the newest of each rank. A keepsake also goes down every other branch, so
that it outlives any machine, the lead's too. It travels ahead of the vote that follows it.
"""

from collections.abc import Iterable, Mapping, Sequence

from cotune.worker.core.round import Send
from cotune.worker.core.round_messages import OwnPart, RollCall

# An answer to a roll call is one message, of at most 1 MiB. These leave room for the rest of it.
_NEAR_BYTES, _BATCH_BYTES = 300_000, 650_000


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


def lead_may_lack(keepsakes: Mapping[int, OwnPart], call: RollCall, last_generation: int) -> bool:
    """A lead holds them all once it has been in a generation that has renewed them."""
    generations = call.committed[0], *(part.generation for part in keepsakes.values())
    return min(generations) < last_generation


def offered(
    keepsakes: Mapping[int, OwnPart], near: Sequence[int | None], turn: int | None
) -> tuple[OwnPart, ...]:
    """Those of the `near` ranks. Heirs add the rest, and take turns if that is too much for one."""
    ours = (keepsakes[rank] for rank in near if rank is not None and rank in keepsakes)
    parts = _batches(ours, _NEAR_BYTES)[0]
    if turn is not None:
        batches = _batches((keepsakes[rank] for rank in sorted(keepsakes)), _BATCH_BYTES)
        parts += batches[turn % len(batches)]
    return tuple(newest_by_rank(parts).values())


def _batches(parts: Iterable[OwnPart], most_bytes: int) -> list[list[OwnPart]]:
    batches: list[list[OwnPart]] = [[]]
    room = most_bytes
    for part in parts:
        if (size := len(part.content)) > most_bytes:
            continue
        if size > room:
            batches.append([])
            room = most_bytes
        batches[-1].append(part)
        room -= size
    return batches
