"""Notices a peer's machine that has frozen or vanished.

Garage would wait ten seconds for it in each request, for a minute, and has no call to drop a peer.
"""

import asyncio
import contextlib
import math
import time

from cotune.cluster.calls import NodeReport, Unreachable, gather_reports
from cotune.cluster.garage import Garage, GarageError
from cotune.cluster.healing import answers
from cotune.cluster.model import Cluster, Node

_POLL_S = 1.0
_FORGIVEN_AFTER_S = 600.0
_SUPERVISOR_S, _GARAGE_S = 3.0, 2.0


class Freezes:
    """`peers` are the other two store nodes, each with its Garage's ID."""

    def __init__(self, cluster: Cluster, peers: dict[Node, str]) -> None:
        self._cluster, self._peers = cluster, peers
        self._polls_needed, self._seen_at = 1, -math.inf

    async def await_next(self, garage: Garage) -> Node:
        """Each costs the uploads under way, so while stalls recur, each must last twice as long."""
        polls = 0
        while True:
            await asyncio.sleep(_POLL_S)
            if (node := await self._frozen_peer(garage)) is None:
                polls = 0
                continue
            if time.monotonic() > self._seen_at + _FORGIVEN_AFTER_S:
                self._polls_needed = 1
            polls, self._seen_at = polls + 1, time.monotonic()
            if polls >= self._polls_needed:
                self._polls_needed *= 2
                return node

    async def _frozen_peer(self, garage: Garage) -> Node | None:
        """The one peer that is silent, though Garage still counts on it.

        If only its Garage hangs, its own supervisor ends that. If both peers are silent, the fault
        is likely to be here.
        """
        peers = self._peers
        answered = await gather_reports(self._cluster, peers, _SUPERVISOR_S)
        reports = dict(zip(peers, answered, strict=True))
        match [node for node, report in reports.items() if not isinstance(report, NodeReport)]:
            case [node] if _is_silent(reports[node]) and await _is_awaited(garage, peers[node]):
                return node
        return None


def _is_silent(report: NodeReport | Unreachable) -> bool:
    return isinstance(report, Unreachable) and not report.is_stopped


async def _is_awaited(garage: Garage, peer: str) -> bool:
    with contextlib.suppress(GarageError):
        if peer in await garage.reached():
            try:
                async with asyncio.timeout(garage.stretched(_GARAGE_S)):
                    await answers(garage, peer)
            except TimeoutError:
                return True
    return False
