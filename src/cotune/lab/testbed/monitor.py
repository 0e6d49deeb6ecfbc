"""A link monitor process that reads an emulated link.

Arguments: the cluster's folder, the pod, and the paths of its router's and the spine's namespaces.
"""

import asyncio
import sys
from pathlib import Path

from cotune.cluster.folder import find_cluster
from cotune.controller.counters import Counters
from cotune.controller.logs import configure_logs
from cotune.controller.monitor import MonitorPlan, run_monitor
from cotune.lab.testbed.namespaces import Namespace
from cotune.lab.testbed.network import LinkTap


async def monitor(folder: Path, pod: int, router: Namespace, spine: Namespace) -> None:
    cluster, tap = find_cluster(folder), LinkTap(pod, router, spine)

    async def counters() -> Counters:
        counts = tap.read()
        up, down = counts["up"], counts["down"]
        dropped = up.dropped_packets + down.dropped_packets
        return Counters(up.total_bytes, down.total_bytes, dropped, up.fleet_bytes, down.fleet_bytes)

    plan = MonitorPlan(
        pod=pod,
        controllers=cluster.controllers,
        key=cluster.credentials(f"monitor:{pod}"),
        control_interval=cluster.fleet.control_interval,
    )
    configure_logs(node=f"monitor-{pod}")
    await run_monitor(plan, counters)


if __name__ == "__main__":
    asyncio.run(monitor(Path(sys.argv[1]), int(sys.argv[2]), *map(Namespace.at, sys.argv[3:])))
