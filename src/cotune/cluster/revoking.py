"""Each replica and store node saves the set of revoked tickets, and trades it with the rest.

The set only grows, so copies merge by union, and a store node needs no ledger to refuse a job.
"""

import asyncio
import contextlib
from collections import Counter

import msgspec

from cotune.cluster.calls import REPORT_TIMEOUT_S, NodeReport, Revoke, gather_reports
from cotune.cluster.files import make_folder, write_private
from cotune.cluster.model import Cluster, Node
from cotune.core.errors import CotuneError
from cotune.transport.revocations import Revocations

_FIRST_TRADE_S, _TRADE_S = 0.2, 3.0
_SAVING_S = 10.0


class _File(msgspec.Struct):
    format: int
    jobs: frozenset[str]


class Register(Revocations):
    def __init__(self, cluster: Cluster, node: Node) -> None:
        super().__init__(current=False)
        self._cluster, self._node = cluster, node
        self._path = cluster.disk(node) / "revoked.json"
        # A damaged file is as an empty disk: the others have the set.
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self.add(msgspec.json.decode(self._path.read_bytes(), type=_File).jobs)
        self._saved = self.jobs

    def save(self, jobs: frozenset[str]) -> None:
        self.add(jobs)
        if self._saved != self.jobs:
            try:
                make_folder(self._path.parent)
                write_private(self._path, msgspec.json.encode(_File(1, self.jobs)))
            except OSError as error:
                raise CotuneError(f"cannot write {self._path}: {error.strerror}") from None
            self._saved = self.jobs

    async def run(self) -> None:
        while True:
            answers = await _trade(self._cluster, self.jobs, REPORT_TIMEOUT_S)
            with contextlib.suppress(CotuneError):
                self.save(frozenset().union(*answers.values()))
            self.current |= self._node.kind not in _short_kinds(
                self._cluster, {self._node, *answers}
            )
            await asyncio.sleep(_TRADE_S if self.current else _FIRST_TRADE_S)


async def revoked_jobs(cluster: Cluster) -> frozenset[str]:
    return frozenset().union(*(await _trade(cluster, frozenset(), REPORT_TIMEOUT_S)).values())


async def revoke_everywhere(cluster: Cluster, job: str) -> None:
    """Return once most replicas, and most store nodes, have saved it."""
    answers = await _trade(cluster, frozenset([job]), _SAVING_S)
    if kinds := _short_kinds(cluster, set(answers)):
        raise CotuneError(
            f"too few {' and '.join(kinds)} nodes saved the revocation, so it is unconfirmed; see"
            " `cotune status`, and repeat it"
        )


async def _trade(
    cluster: Cluster, jobs: frozenset[str], timeout: float
) -> dict[Node, frozenset[str]]:
    nodes = cluster.supervised
    reports = zip(nodes, await gather_reports(cluster, nodes, timeout, Revoke(jobs)), strict=True)
    return {node: report.revoked for node, report in reports if isinstance(report, NodeReport)}


def _short_kinds(cluster: Cluster, nodes: set[Node]) -> list[str]:
    """Those of which `nodes` has no majority."""
    have, exist = (Counter(node.kind for node in each) for each in (nodes, cluster.supervised))
    return [kind for kind in exist if 2 * have[kind] <= exist[kind]]
