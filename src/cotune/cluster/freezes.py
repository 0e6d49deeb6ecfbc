"""Notices a peer's machine that has frozen or vanished.

Garage would wait ten seconds for it in each request, for a minute, and has no call to drop a peer.
"""

import asyncio
import contextlib

from cotune.cluster.calls import NodeReport, Unreachable, gather_reports
from cotune.cluster.garage import Garage, GarageError
from cotune.cluster.healing import answers
from cotune.cluster.model import Cluster, Node

_POLL_S = 1.0
_SUPERVISOR_S, _GARAGE_S = 3.0, 2.0


async def await_freeze(cluster: Cluster, garage: Garage, peers: dict[Node, str]) -> Node:
    """The one peer, of these with their IDs, that is silent though Garage still counts on it.

    If only its Garage hangs, its own supervisor ends that. If both peers are silent, the fault is
    likely to be here.
    """
    while True:
        await asyncio.sleep(_POLL_S)
        reports = dict(zip(peers, await gather_reports(cluster, peers, _SUPERVISOR_S), strict=True))
        match [node for node, report in reports.items() if not isinstance(report, NodeReport)]:
            case [node] if _is_silent(reports[node]) and await _is_awaited(garage, peers[node]):
                return node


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
