"""Keeps a replaced machine that has come back, with its old cluster file, out of its node's place.

Each node reports where its own file puts the nodes of its kind. While the files are being changed
they disagree, so a node that runs gives way only to a rival that runs too.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterable

import structlog

from cotune.cluster.calls import REPORT_TIMEOUT_S, GetReport, NodeReport, call, gather_reports
from cotune.cluster.files import make_folder, write_private
from cotune.cluster.model import Cluster, Node
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.storage.checkpoints.nodes.directory import Member

_CHECK_S = 3.0
_MOST_ASKED = 6

_log = structlog.get_logger()


class Place:
    def __init__(self, cluster: Cluster, node: Node) -> None:
        self._cluster, self._node = cluster, node
        kin = cluster.nodes_of(node.kind)
        self._others = [each for each in kin if each != node][:_MOST_ASKED]
        tables = cluster.file.stores if node.kind == "store" else cluster.file.controllers
        self.addresses = tuple(table.supervisor for table in tables)
        self._own = self.addresses[node.number]
        # The address at which all the others have once known this disk.
        self._known_file = cluster.disk(node) / "known-at"

    def votes(self, stores: Iterable[Member]) -> tuple[Address, ...]:
        """Its own is always where it runs, by which a rival is told from another name for it."""
        if self._node.kind != "store":
            return self.addresses
        return tuple(self._own if it.number == self._node.number else it.address for it in stores)

    async def await_vacant(self) -> None:
        told = None
        while (rival := await self._rival()) and (self._was_known or await self._runs(rival)):
            if rival != told:
                _log.warning("replaced", why=f"the others' cluster.toml puts this node at {rival}")
            told = rival
            await asyncio.sleep(_CHECK_S)

    async def await_taken(self) -> None:
        while True:
            await asyncio.sleep(_CHECK_S)
            if (rival := await self._rival()) and await self._runs(rival):
                return

    async def _rival(self) -> Address | None:
        """Another address that more of the others name. Both break a tie alike."""
        reports = await gather_reports(self._cluster, self._others)
        votes = Counter(filter(None, map(self._named_by, reports)))
        if votes[self._own] == len(self._others) and not self._was_known:
            with contextlib.suppress(OSError):  # A full disk must not stop the node.
                make_folder(self._known_file.parent)
                write_private(self._known_file, str(self._own).encode())
        chosen = max([self._own, *votes], key=lambda address: (votes[address], address))
        is_tied = votes[chosen] == votes[self._own]
        return None if chosen == self._own or (is_tied and not await self._runs(chosen)) else chosen

    async def _runs(self, rival: Address) -> bool:
        """Not if that is only another name for this machine."""
        with contextlib.suppress(CotuneError):
            report = await call(self._cluster, self._node, GetReport(), REPORT_TIMEOUT_S, rival)
            return self._named_by(report) == rival
        return False

    def _named_by(self, report: object) -> Address | None:
        if isinstance(report, NodeReport) and len(report.addresses) > self._node.number:
            return report.addresses[self._node.number]
        return None

    @property
    def _was_known(self) -> bool:
        with contextlib.suppress(OSError):
            return self._known_file.read_bytes() == str(self._own).encode()
        return False
