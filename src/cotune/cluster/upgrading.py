"""Keeps a newly upgraded replica from leading while the store may yet have to go back to 0.4.0.

That release cannot read what a leader of this one writes.
"""

import asyncio
import contextlib
import time
from math import inf

from cotune.cluster.calls import NodeReport, gather_reports
from cotune.cluster.model import Cluster, Node
from cotune.cluster.store.membership import FILE_NAME

# For store nodes that were started with it. A store that stays away must not keep it for good.
_STORES_AWAITED_S = 30.0
_POLL_S = 0.5


class Upgrade:
    """Make it before the replica's `Membership`, as only earlier releases' disks lack that."""

    def __init__(self, cluster: Cluster, node: Node) -> None:
        self._cluster, disk = cluster, cluster.disk(node)
        self._mark = disk / "upgrading"
        if cluster.file.stores and (disk / "promised").exists() and not (disk / FILE_NAME).exists():
            with contextlib.suppress(OSError):
                self._mark.touch()

    async def await_store(self) -> None:
        deadline = time.monotonic() + _STORES_AWAITED_S
        while self._mark.exists():
            reports = await gather_reports(self._cluster, self._cluster.nodes_of("store"))
            has_moved = any(isinstance(it, NodeReport) and not it.is_unmoved for it in reports)
            if any(isinstance(it, NodeReport) or it.is_too_old for it in reports):
                deadline = inf
            if has_moved or time.monotonic() > deadline:
                return self._mark.unlink()
            await asyncio.sleep(_POLL_S)
