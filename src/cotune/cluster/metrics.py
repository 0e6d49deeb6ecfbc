"""Prometheus metrics of every supervised node, which each replica reports."""

import asyncio
from collections.abc import Iterator

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cotune.cluster.calls import NodeReport, Unreachable
from cotune.cluster.model import Cluster, Node
from cotune.cluster.room import Room
from cotune.cluster.status import as_it_runs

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
        self._cluster, self._room = cluster, Room()
        self._reports: dict[Node, NodeReport | Unreachable] = {}

    async def run(self) -> None:
        while True:
            await self.refresh()
            await asyncio.sleep(_POLL_S)

    async def refresh(self) -> None:
        cluster, self._reports = await as_it_runs(self._cluster)
        members, stores = cluster.store_members, {*cluster.counted} & {*cluster.staying}
        reports = {members[node.number]: self._reports[node] for node in stores}
        missed = {n for its in reports.values() for n in getattr(its, "lately_missed", ())}
        said = {each: getattr(its, "spare_bytes", None) for each, its in reports.items()}
        self._room.note(said | {each: None for each in said if each.number in missed})

    def spare_store_bytes(self) -> float | None:
        """None of the user's own S3 service, which does not say."""
        return None if self._cluster.file.checkpoints.s3 else self._room.spare_bytes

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
