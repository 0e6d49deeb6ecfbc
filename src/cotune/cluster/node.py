"""One node's process: `python -m cotune.cluster.node FOLDER NODE`."""

import asyncio
import contextlib
import sys
from collections.abc import Callable, Coroutine, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any

import msgspec
import structlog

from cotune.cluster.calls import NodeReport, Request, Revoke, answer_calls
from cotune.cluster.files import hold_lock, make_folder, needing_room
from cotune.cluster.folder import find_cluster
from cotune.cluster.ledger_supervisor import LedgerSupervisor
from cotune.cluster.model import Cluster, Node
from cotune.cluster.places import Place
from cotune.cluster.programs import ensure_programs
from cotune.cluster.revoking import Register
from cotune.cluster.store.membership import Membership
from cotune.cluster.store.node import StoreNode
from cotune.cluster.tasks import race, until_told_to_stop
from cotune.cluster.upgrading import Upgrade
from cotune.controller.heap import keep_trimmed
from cotune.controller.logs import configure_logs
from cotune.core.errors import CotuneError
from cotune.core.messages import MONITOR
from cotune.core.tickets import near_pods

_PODS_CHECK_S = 1.0

_log = structlog.get_logger()


def run_node(cluster: Cluster, node: Node) -> None:
    """Until SIGINT or SIGTERM."""
    with needing_room(str(node), cluster.home(node)):
        make_folder(cluster.home(node))
        with hold_lock(cluster.lock(node), str(node)):
            configure_logs(node=str(node))
            asyncio.run(race(_run(cluster, node), until_told_to_stop()))


async def ensure_programs_for(cluster: Cluster, nodes: Sequence[Node]) -> None:
    if any(node.kind == "controller" for node in nodes):
        await ensure_programs(cluster.file.etcd, cluster.controllers)


async def _run(cluster: Cluster, node: Node) -> None:
    if node.kind == "monitor":
        return await _monitor(cluster, node.number)
    await ensure_programs_for(cluster, [node])
    place = Place(cluster, node)
    while True:
        await place.await_vacant()
        await race(_supervise(cluster, node, place), place.await_taken())


async def _supervise(cluster: Cluster, node: Node, place: Place) -> None:
    upgrade = Upgrade(cluster, node) if node.kind == "controller" else None
    membership = Membership.of(cluster, node)
    register, divert = Register(cluster, node, membership), None
    supervisor: LedgerSupervisor | StoreNode
    if node.kind == "controller":
        supervisor = LedgerSupervisor(cluster, node.number)
    else:
        supervisor = StoreNode(cluster, node.number, register, membership)
        divert = supervisor.take

    async def answer(request: Request) -> NodeReport:
        if not isinstance(request, Revoke):
            return msgspec.structs.replace(
                await supervisor.answer(request),
                stores=membership.members,
                addresses=place.votes(membership.members),
                awaits_revoked=not register.current,
            )
        membership.learn(request.members)
        register.save(request.jobs)
        return NodeReport(
            state="serving",
            revoked=register.jobs,
            knows_revoked=register.is_informed,
            stores=membership.members,
        )

    with contextlib.closing(await answer_calls(cluster, node, answer, divert, register)):
        work = [supervisor.run(), register.run(), keep_trimmed()]
        if upgrade and isinstance(supervisor, LedgerSupervisor):
            known = lru_cache(1)(cluster.with_stores)
            rest = node.number, register, supervisor, upgrade
            work.append(_keep_replica(lambda: known(membership.members), *rest))
        await race(*work)


async def _keep_replica(
    known: Callable[[], Cluster],
    number: int,
    register: Register,
    supervisor: LedgerSupervisor,
    upgrade: Upgrade,
) -> None:
    """It begins again if the store comes to need other links, as every booking rests on those."""

    def pods() -> object:
        fleet = known().fleet
        return fleet.store_pod, set(fleet.store_node_pods), near_pods(fleet.store_node_pods)

    async def await_other_than(first: object) -> None:
        while pods() == first:
            await asyncio.sleep(_PODS_CHECK_S)
        _log.info("store_moved")

    await upgrade.await_store()
    while True:
        await race(_replica(known, number, register, supervisor), await_other_than(pods()))


def _replica(
    known: Callable[[], Cluster], number: int, register: Register, supervisor: LedgerSupervisor
) -> Coroutine[Any, Any, None]:
    from cotune.cluster.metrics import NodeMetrics
    from cotune.controller.collector import Stores
    from cotune.controller.replica import ReplicaPlan, run_replica

    # A missing S3 key should fail now, not at the first collection.
    (cluster := known()).store_access("")
    table = cluster.file.controllers[number]
    nodes = NodeMetrics(cluster)
    plan = ReplicaPlan(
        replica=number,
        listen=table.address,
        secret=cluster.secret,
        fleet=cluster.fleet,
        ledger=cluster.ledger,
        replicas=cluster.controllers,
        host_pods=cluster.host_pods,
        http=table.web,
        all_http=tuple(each.web for each in cluster.file.controllers),
        http_credentials=cluster.web_certificates(number),
        revocations=register,
        stores=Stores(
            lambda job: known().store_access(job),
            cluster.lasting_key("records"),
            nodes.spare_store_bytes,
        ),
        history=cluster.history,
        more_metrics=nodes,
        has_older_peer=supervisor.has_older_peer,
    )
    return race(run_replica(plan), nodes.run())


async def _monitor(cluster: Cluster, pod: int) -> None:
    from cotune.controller.counters import CounterSource, InterfaceCounters, PrometheusCounters
    from cotune.controller.monitor import MonitorPlan, run_monitor

    table = cluster.file.pods[pod].monitor
    assert table is not None
    counters: CounterSource = InterfaceCounters(table.interface or "")
    if table.prometheus and table.up and table.down:
        queries = (table.up, table.down, table.fleet_up, table.fleet_down)
        counters = PrometheusCounters(table.prometheus, *queries)
    plan = MonitorPlan(
        pod=pod,
        controllers=cluster.controllers,
        key=cluster.credentials(f"{MONITOR}{pod}"),
        control_interval=cluster.file.fleet.control_interval,
    )
    await run_monitor(plan, counters)


def main(folder: str, name: str) -> None:
    try:
        cluster = find_cluster(Path(folder))
        run_node(cluster, cluster.node(name))
    except (CotuneError, PermissionError) as error:
        sys.exit(f"cotune: {error}")


if __name__ == "__main__":
    main(*sys.argv[1:])
