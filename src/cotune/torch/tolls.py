"""Pays from the job's grant for what its `torch.distributed` groups send over the spine.

Only a pod's gateways have a pacer, so they pay for all of its ranks. No piece of a collective ends
before they have come to it.
"""

import math
import time
from collections.abc import Iterable, Sequence
from typing import ClassVar

from cotune.transport.pacer import Pacer


class Toll:
    """For the script's thread. The worker's says which pacer to follow."""

    # Of the job that is running in this process. With none there is no grant.
    current: ClassVar["Toll | None"] = None

    def __init__(self) -> None:
        self._pods: Sequence[int] = ()
        self._pacer: Pacer | None = None

    def follow(self, pods: Sequence[int], pacer: Pacer | None) -> None:
        """`pods` is by rank."""
        self._pods, self._pacer = pods, pacer

    def crossing(self, rank: int, sends: Iterable[tuple[int, int, int]]) -> int:
        """Of these, each from a rank to a rank, the bytes that leave the pod of `rank`."""
        pods = self._pods
        return sum(
            size
            for start, end, size in sends
            if max(rank, start, end) < len(pods) and pods[rank] == pods[start] != pods[end]
        )

    def shares_pod(self, rank: int, other: int) -> bool:
        return max(rank, other) < len(self._pods) and self._pods[rank] == self._pods[other]

    def pieces(self, size: int) -> int:
        """In which a pod may send that much."""
        return math.ceil(size * self._pacer.share / self._pacer.quantum) if self._pacer else 1

    def pay(self, size: float, is_whole: bool = False) -> None:
        """This gateway's share, unless no other knows of it. The grant may change meanwhile."""
        due = math.ceil(size * (1 if is_whole else self._pacer.share)) if self._pacer else 0
        while due > 0 and (pacer := self._pacer):
            due -= (piece := min(due, pacer.quantum))
            time.sleep(max(0.0, pacer.book(piece) - time.monotonic()))
