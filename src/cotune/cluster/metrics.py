"""Prometheus metrics of every supervised node, which each replica reports."""

import asyncio
from collections.abc import Iterator
from math import inf

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cotune.cluster.calls import NodeReport, Unreachable
from cotune.cluster.model import Cluster, Node
from cotune.cluster.status import supervised_reports
from cotune.cluster.store.repair import COPIES

_POLL_S = 10.0
_STORE_GAUGES = {
    "healed": "1 once it has caught up with the others, and its objects have their copies",
    "missing_blocks": "Objects of which it has a damaged copy, and no node a whole one",
    "lacking": "Its objects that lack their second copy",
    "queued": "Transfers that wait for its disk",
    "free_bytes": "Room left on its disk",
}


class NodeMetrics(Collector):
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._reports: dict[Node, NodeReport | Unreachable] = {}

    async def run(self) -> None:
        while True:
            await self.refresh()
            await asyncio.sleep(_POLL_S)

    async def refresh(self) -> None:
        self._reports = await supervised_reports(self._cluster)

    def spare_store_bytes(self) -> float:
        """What uploads may still take, with their third copies. Infinite unless two have said."""
        reports = (each for each in self._reports.values() if isinstance(each, NodeReport))
        spare = sorted(each.spare_bytes for each in reports if each.spare_bytes is not None)
        return min(sum(spare) / COPIES, sum(spare[:-1])) if len(spare) > 1 else inf

    def collect(self) -> Iterator[Metric]:
        serving = GaugeMetricFamily("cotune_node_serving", "1 while it serves", labels=["node"])
        for node, report in self._reports.items():
            serving.add_metric([str(node)], getattr(report, "state", "") == "serving")
        yield serving
        for name, meaning in _STORE_GAUGES.items():
            family = GaugeMetricFamily(f"cotune_store_{name}", meaning, labels=["node"])
            for node, report in self._reports.items():
                if node.kind == "store" and isinstance(report, NodeReport):
                    is_cut_off = name == "healed" and report.out_of_touch
                    family.add_metric([str(node)], 0 if is_cut_off else getattr(report, name))
            yield family
