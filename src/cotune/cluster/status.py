"""How each node is, and which missing ones safety waits for."""

from collections.abc import Iterable

from msgspec import Struct

from cotune.cluster.calls import NodeReport, Unreachable, gather_reports
from cotune.cluster.model import Cluster, Node
from cotune.cluster.store.membership import with_saved_stores
from cotune.storage.checkpoints.nodes.directory import merged
from cotune.storage.ledger import Ledger, LedgerUnavailable
from cotune.storage.rejoin import Phase

_TIMEOUT_S = 2.0


class NodeHealth(Struct, frozen=True):
    node: str
    address: str
    # serving, starting, waiting, failing or unreachable.
    state: str
    detail: str


class Health(Struct, frozen=True):
    nodes: tuple[NodeHealth, ...]
    # The replica that leads; None while the ledger has no majority.
    leader: int | None
    # Missing nodes without which others cannot safely go on.
    waiting_for: tuple[str, ...]
    # Those of them that the operator may override.
    overridable: tuple[str, ...] = ()

    def lines(self) -> list[str]:
        leader = f"controller:{self.leader}"
        lines = [
            f"{each.node:<13} {each.address:<21} {each.state:<11} "
            f"{each.detail or ('leads' if each.node == leader else '')}".rstrip()
            for each in self.nodes
        ]
        if self.waiting_for:
            lines.append(f"Safety waits for {', '.join(self.waiting_for)}.")
        if self.overridable:
            names = " ".join(self.overridable)
            lines.append(f"To go on without what is lost for good: `cotune override {names}`")
        return lines


async def health(cluster: Cluster) -> Health:
    cluster, reports = await as_it_runs(cluster)
    needed = {
        Node(node.kind, number)
        for node, report in reports.items()
        if isinstance(report, NodeReport)
        for number in report.needs
    }
    stores = {node for node in cluster.counted if node.kind == "store"}
    silent = {node for node in stores if isinstance(reports[node], Unreachable)}
    awaits = any(isinstance(it, NodeReport) and it.awaits_revoked for it in reports.values())
    if awaits and 2 * len(silent) >= len(stores):
        needed |= silent
    needed.intersection_update(cluster.counted)
    nodes = tuple(_summarise(cluster, node, reports) for node in reports)
    serving = [_has_quorum(reports[node]) for node in cluster.nodes_of("controller")]
    leader = await _leader(cluster) if 2 * sum(serving) > len(serving) else None
    missing = [node for node in sorted(needed) if reports[node].can_be_excused]
    overridable = (node for node in missing if can_go_on_without(node, reports))
    return Health(nodes, leader, tuple(map(str, missing)), tuple(map(str, overridable)))


def can_go_on_without(lost: Node, reports: dict[Node, NodeReport | Unreachable]) -> bool:
    """Only a majority may, or it might discard what another majority is saving out of sight.

    A full replica answers, but its copy is one that an override would discard.
    """
    kin = [report for node, report in reports.items() if node.kind == lost.kind]
    left = sum(not report.can_be_excused for report in kin)
    # The store discards nothing, and any two of its nodes can save.
    return left > 1 if lost.kind == "store" else 2 * left > len(kin)


async def supervised_reports(cluster: Cluster) -> dict[Node, NodeReport | Unreachable]:
    return (await as_it_runs(cluster))[1]


async def as_it_runs(cluster: Cluster) -> tuple[Cluster, dict[Node, NodeReport | Unreachable]]:
    """With the store nodes that have been added or drained elsewhere, and every node's report."""
    nodes = (cluster := with_saved_stores(cluster)).supervised
    reports = dict(zip(nodes, await gather_reports(cluster, nodes, _TIMEOUT_S), strict=True))
    running = as_told(cluster, reports.values())
    news = [
        node
        for node in running.supervised
        if node not in reports or running.table(node).address != cluster.table(node).address
    ]
    reports |= zip(news, await gather_reports(running, news, _TIMEOUT_S), strict=True)
    return running, {node: reports[node] for node in running.supervised}


async def with_running_stores(cluster: Cluster) -> Cluster:
    if not (cluster := with_saved_stores(cluster)).file.stores:
        return cluster
    return as_told(cluster, await gather_reports(cluster, cluster.supervised))


def as_told(cluster: Cluster, reports: Iterable[NodeReport | Unreachable]) -> Cluster:
    return cluster.with_stores(merged(*(it.stores for it in reports if isinstance(it, NodeReport))))


def _has_quorum(report: NodeReport | Unreachable) -> bool:
    standing = report.ledger if isinstance(report, NodeReport) else None
    return standing is not None and standing.phase is Phase.SERVING


def _summarise(
    cluster: Cluster, node: Node, reports: dict[Node, NodeReport | Unreachable]
) -> NodeHealth:
    address, report = str(cluster.table(node).address), reports[node]
    if isinstance(report, Unreachable):
        return NodeHealth(str(node), address, "unreachable", report.why)
    # A peer that is down says so itself.
    peers = (Node(node.kind, number) for number in report.out_of_touch)
    cut = [str(peer) for peer in peers if getattr(reports.get(peer), "state", "") == "serving"]
    detail = report.detail or (f"is out of touch with {', '.join(cut)}" if cut else "")
    return NodeHealth(str(node), address, report.state, detail)


async def _leader(cluster: Cluster) -> int | None:
    ledger = Ledger(cluster.ledger)
    try:
        return await ledger.leader(_TIMEOUT_S)
    except LedgerUnavailable:
        return None
    finally:
        await ledger.close()
