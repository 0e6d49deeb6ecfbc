"""The most that uploads may still take in the store. Older checkpoints give way by it."""

from collections import deque
from collections.abc import Mapping
from math import inf

from cotune.cluster.store.repair import COPIES
from cotune.storage.checkpoints.nodes.directory import Directory, Member

# The copies that stood in for an absent node take room for a while after it is back.
_POLLS_TO_SETTLE = 6


class Room:
    def __init__(self) -> None:
        self.spare_bytes = inf
        self._heard: set[int] = set()
        self._missed: deque[set[int]] = deque(maxlen=_POLLS_TO_SETTLE)

    def note(self, said: Mapping[Member, int | None]) -> None:
        """Each active node's spare bytes. One that has not said may have any number."""
        silent = {node.number for node, spare in said.items() if spare is None}
        self._missed.append(silent & self._heard)
        self._heard |= {node.number for node in said} - silent
        unknown = silent.union(*self._missed)
        spare = {node: inf if node.number in unknown else its or 0 for node, its in said.items()}
        # Each object needs a copy off any one machine; and outside any one pod, if two nodes are.
        outside = [[spare[it] for it in said if it.pod != node.pod] for node in said]
        if any(len(others) < 2 for others in outside):
            apart = Directory(tuple(said)).are_two_machines
            outside = [[spare[it] for it in said if apart(it, node)] for node in said]
        copies = min(COPIES, len(said))
        self.spare_bytes = min(sum(spare.values()) / copies, *map(sum, outside)) if said else inf
