"""Holds a step back until all workers can apply it, along the vote tree.

Without it, a cut at any time between the quickest pod's vote and the slowest's leaves one pod a
step ahead. No number of passes leaves no such time, but after two it is only a round trip.
"""

from collections.abc import Sequence

from cotune.worker.core.round import Send
from cotune.worker.core.round_messages import Arrived

PASSES = 2


class Barrier:
    def __init__(self, neighbours: Sequence[int]) -> None:
        self._times = 0
        self._heard, self._told = dict.fromkeys(neighbours, 0), dict.fromkeys(neighbours, 0)

    @property
    def is_open(self) -> bool:
        return all(times >= self._times for times in self._heard.values())

    def arrive(self) -> list[Send]:
        self._times += 1
        return self._owed()

    def receive(self, peer: int, word: Arrived) -> list[Send]:
        self._heard[peer] = max(self._heard[peer], word.times)
        return self._owed()

    def relink(self, peer: int) -> list[Send]:
        return [Send((peer,), Arrived(times))] if (times := self._told.get(peer)) else []

    def _owed(self) -> list[Send]:
        """A neighbour is told once all have arrived, but for those behind it."""
        lagging = {peer for peer, times in self._heard.items() if times < self._times}
        peers = [it for it, told in self._told.items() if told < self._times and lagging <= {it}]
        self._told |= dict.fromkeys(peers, self._times)
        return [Send(peers, Arrived(self._times))] if peers else []
