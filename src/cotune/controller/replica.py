"""One controller replica: it serves callers, stands by, and leads when it is elected."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import structlog
from prometheus_client.registry import Collector

from cotune.controller.challenger import Challenger
from cotune.controller.collector import Stores
from cotune.controller.core.status import FleetStatus, fleet_status
from cotune.controller.heap import collect_seldom
from cotune.controller.leader import Leader, now
from cotune.controller.metrics import Metrics
from cotune.controller.suspects import Suspects
from cotune.controller.switchboard import Switchboard
from cotune.controller.web import serve_web, viewer_password
from cotune.core.jobs import FleetSpec
from cotune.core.messages import JOB, MONITOR, OPERATOR
from cotune.core.tickets import Address, Credentials
from cotune.history.events import Event, LeaderElected
from cotune.history.files import HistoryWriter
from cotune.storage.ledger import Ledger, LedgerAccess
from cotune.storage.ledger.term import Term
from cotune.transport import Server, serve
from cotune.transport.certificates import issue
from cotune.transport.revocations import Revocations
from cotune.transport.sockets import allow_many
from cotune.tuning.policies import make_policy

_log = structlog.get_logger()


@dataclass(frozen=True, kw_only=True)
class ReplicaPlan:
    replica: int
    # Where leads, monitors and operators call.
    listen: Address
    # The cluster's secret, from which every caller's certificate is derived.
    secret: bytes
    fleet: FleetSpec
    ledger: LedgerAccess
    # Where every replica is called, by number; and the pod of each training host, by name.
    replicas: tuple[Address, ...] = ()
    host_pods: dict[str, int] = field(default_factory=dict)
    # Metrics, status and the live report. None serves no HTTP.
    http: Address | None = None
    # Of every replica, so that the live report can follow the leader.
    all_http: tuple[Address, ...] = ()
    # For HTTPS.
    http_credentials: Credentials | None = None
    revocations: Revocations = field(default_factory=Revocations)
    stores: Stores | None = None
    # And not an S3 service.
    history: Path | None = None
    more_metrics: Collector | None = None
    has_older_peer: Callable[[], bool] = bool


async def run_replica(plan: ReplicaPlan) -> None:
    """Until cancelled."""
    allow_many()
    replica = _Replica(plan)
    collect_seldom()
    await replica.run()


class _Replica:
    def __init__(self, plan: ReplicaPlan) -> None:
        # A wrong name should fail now, and its imports should not slow a failover.
        make_policy(plan.fleet.policy, plan.fleet)
        self._plan, self._suspects = plan, Suspects()
        self._server: Server | None = None
        self._metrics = Metrics(self._status, lambda: self._server.refused if self._server else 0)
        if plan.more_metrics:
            self._metrics.registry.register(plan.more_metrics)
        on_bad_message = self._metrics.errors.labels("message").inc
        self._switchboard = Switchboard(
            plan.fleet, on_bad_message, plan.host_pods, plan.has_older_peer
        )

    async def run(self) -> None:
        plan = self._plan
        async with contextlib.AsyncExitStack() as stack:
            self._server = await serve(
                plan.listen, issue(plan.secret, None), self._switchboard.handle, admits=self._admits
            )
            plan.revocations.watchers.append(self._server.hang_up)
            stack.callback(self._server.close)
            if plan.http:
                password = viewer_password(plan.secret)
                web = serve_web(
                    plan.http,
                    plan.all_http,
                    password,
                    plan.http_credentials,
                    self._metrics,
                    self._switchboard,
                )
                await stack.enter_async_context(web)
            ledger = Ledger(plan.ledger, nearest=plan.replica)
            stack.push_async_callback(ledger.close)
            _log.info("standing_by", listen=str(plan.listen))
            stack.callback(asyncio.create_task(self._switchboard.run()).cancel)
            challenger = Challenger(self._switchboard, plan.replicas, issue(plan.secret, OPERATOR))
            stack.callback(challenger.close)
            while True:
                await self._lead(await ledger.campaign(plan.replica, challenger.objects_to))

    async def _lead(self, term: Term) -> None:
        plan, switchboard = self._plan, self._switchboard
        try:
            leader = Leader(
                term,
                plan.fleet,
                self._metrics,
                switchboard.send,
                plan.stores,
                self._record,
                self._suspects,
            )
            switchboard.lead(leader)
            self._note_election(leader)
            _log.warning("term_ended", term=term.number, why=await leader.run())
        finally:
            term.resign()
            switchboard.lead(None)
            self._metrics.leading.set(0)

    def _note_election(self, leader: Leader) -> None:
        _log.info("elected", term=leader.term.number, jobs=len(leader.controller.jobs))
        self._metrics.terms.inc()
        self._metrics.leading.set(1)
        self._record(LeaderElected(time.time(), self._plan.replica))

    def _record(self, event: Event) -> None:
        plan = self._plan
        if plan.history:
            try:
                writer = HistoryWriter(plan.history, f"controller-{plan.replica}")
                with contextlib.closing(writer):
                    writer.write(event)
            except OSError as error:
                _log.warning("history_unwritten", why=str(error))

    def _status(self) -> FleetStatus | None:
        leader = self._switchboard.leader
        return fleet_status(leader.controller, now()) if leader else None

    def _admits(self, identity: str) -> bool:
        self._plan.revocations.check(identity)
        return identity == OPERATOR or identity.startswith((JOB, MONITOR))
