"""The controllers, stores and monitors of a live run, and its own reading of the ledger."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from cotune.cluster import model
from cotune.cluster.admin import issue_ticket, wait_until_ready
from cotune.cluster.calls import NodeReport, gather_reports
from cotune.cluster.folder import create_cluster
from cotune.controller.core.records import ENTRIES, decode_entry
from cotune.core.errors import CotuneError
from cotune.core.jobs import FleetSpec
from cotune.core.tickets import Ticket
from cotune.history.events import EntrySaved
from cotune.lab.scenario.faults import STORE_NODES, ScheduledFault, Target
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.nodes import Node
from cotune.lab.testbed.processes import Process, start_module
from cotune.lab.testbed.stage import Stage
from cotune.storage.ledger import Ledger, LedgerUnavailable

_START_TIMEOUT_S = 180.0
_RESTART_AFTER_S = 1.0
_LEADER_TIMEOUT_S = 1.0
_POLL_S = 0.1


class Services:
    """Each is a process on a host of its own. Only a store in a pod is behind the spine."""

    def __init__(self, stage: Stage, network: Network, fleet: FleetSpec) -> None:
        links = stage.scenario.network
        hosts = {
            "controller": [network.add_host() for _ in range(stage.scenario.controllers)],
            "store": [network.add_host(links.store_pod) for _ in range(STORE_NODES)],
            "monitor": [network.add_host() for link in fleet.links if link.monitored],
        }
        self._stage = stage
        self._network = network
        self._cluster = create_cluster(
            stage.scratch / "cluster",
            fleet,
            controllers=[host.address for host in hosts["controller"]],
            stores=[host.address for host in hosts["store"]],
            buffer=links.buffer,
            protect_tenants=links.protect_tenants,
            own_network=links.store_pod is None,
            history=stage.out,
        )
        self._nodes: dict[model.Node, Node] = {}
        for each in self._cluster.nodes:
            name, host = f"{each.kind}-{each.number}", hosts[each.kind][each.number]
            self._nodes[each] = Node(name, host, stage.logs, partial(self._launch, each))
            if each.kind != "monitor":
                self._nodes[each].disk = self._cluster.disk(each)
        self._ledger: Ledger
        self._ready = False
        self._last_leader = 0
        # Each node that is without a good disk, and how often it had been started by then.
        self._lost_disks: dict[Node, int] = {}
        self._seen: set[int] = set()

    async def run(self) -> None:
        self._ledger = Ledger(self._cluster.ledger)
        try:
            await asyncio.gather(self._watch(), *map(self._keep_running, self._nodes.values()))
        finally:
            await self._ledger.close()

    async def until_ready(self) -> None:
        await wait_until_ready(self._cluster, _START_TIMEOUT_S)
        while await self._ledger.leader(_START_TIMEOUT_S) is None:
            await asyncio.sleep(_POLL_S)
        self._ready = True

    async def tickets(self) -> list[Ticket]:
        names = (job.name for job in self._stage.scenario.jobs)
        return [await issue_ticket(self._cluster, name) for name in names]

    async def finish_reading(self) -> None:
        """Catch what the watch has not brought yet, if the ledger has a majority."""
        with suppress(LedgerUnavailable):
            for key, value in (await self._ledger.read(ENTRIES)).items():
                self._record(key, value)

    def candidates(self, target: Target) -> list[Node]:
        return [
            node
            for (kind, number), node in self._nodes.items()
            if kind == target.kind and target.which in (number, "leader", "all")
        ]

    async def resolve(self, fault: ScheduledFault) -> list[Node]:
        """Nothing survives the loss of every copy, and a saved write is on a majority of disks.
        So a random fault waits while it would leave a majority lost and not yet caught up.
        """
        if not (fault.drawn and fault.do in ("wipe", "rollback")) or fault.target.kind == "monitor":
            return await self._find(fault.target)
        kin = {self._nodes[each] for each in self._cluster.nodes if each.kind == fault.target.kind}
        while True:
            await self._forget_caught_up()
            nodes = await self._find(fault.target)
            if 2 * len(kin & {*self._lost_disks, *nodes}) < len(kin):
                self._lost_disks |= {node: node.starts for node in nodes}
                return nodes
            await asyncio.sleep(_RESTART_AFTER_S)

    async def _forget_caught_up(self) -> None:
        restarted = [
            (which, starts)
            for which, node in self._nodes.items()
            if (starts := self._lost_disks.get(node, node.starts)) < node.starts
        ]
        reports = await gather_reports(self._cluster, [which for which, _ in restarted])
        for (which, starts), report in zip(restarted, reports, strict=True):
            if _has_caught_up(report) and self._lost_disks.get(self._nodes[which]) == starts:
                del self._lost_disks[self._nodes[which]]

    async def _find(self, target: Target) -> list[Node]:
        """While the ledger cannot say who leads, the leader is the one that last did."""
        if target.which != "leader":
            return self.candidates(target)
        with suppress(LedgerUnavailable):
            self._last_leader = await self._ledger.leader(_LEADER_TIMEOUT_S) or 0
        return [self._nodes[model.Node("controller", self._last_leader)]]

    async def _keep_running(self, node: Node) -> None:
        while True:
            code = await node.run()
            words = f"{node.name} exited with code {code}: {node.last_words()} (see {node.log})"
            if not self._ready:
                raise CotuneError(words)
            self._stage.note(f"With no fault to blame, {words}. It was started again.")
            await asyncio.sleep(_RESTART_AFTER_S)

    async def _launch(self, which: model.Node, node: Node) -> Process:
        if which.kind == "monitor":
            link = self._network.routers[which.number].path, self._network.spine.path
            module = [
                "cotune.lab.testbed.monitor",
                str(self._cluster.folder),
                str(which.number),
                *link,
            ]
        else:
            _python, _dash_m, *module = self._cluster.command(which)
        return start_module(node.host, module, node.log, clock_offset=node.clock_offset)

    async def _watch(self) -> None:
        async for key, value in self._ledger.watch(ENTRIES):
            self._record(key, value)

    def _record(self, key: str, value: bytes) -> None:
        """An entry that comes again with other contents is recorded again, for the check."""
        if (sighting := hash((key, value))) not in self._seen:
            self._seen.add(sighting)
            if entry := decode_entry(key, value):
                self._stage.history.write(EntrySaved(time.time(), entry))


def _has_caught_up(report: object) -> bool:
    """A store serves once it is level with one peer, and has healed once it is with both."""
    if not isinstance(report, NodeReport) or report.state != "serving":
        return False
    return report.ledger is not None or report.healed
