"""The controller's replicas and ledger. The leading replica runs the real `Controller`."""

import random
from collections.abc import Callable, Iterable
from typing import Protocol

from cotune.controller.core import records
from cotune.controller.core.controller import Controller
from cotune.controller.core.work import Collect, Send, StepDown, Work
from cotune.core.jobs import FleetSpec
from cotune.core.measurements import LinkSample
from cotune.core.messages import Report, Update
from cotune.core.transactions import Outcome, Transaction
from cotune.history.events import EntrySaved, LeaderElected
from cotune.lab.ledger import write
from cotune.lab.simulator.clock import Timer
from cotune.lab.simulator.world import Nodes, World
from cotune.tuning.policy import Policy

COMMIT_S = 0.01
MESSAGE_S = 0.002
FAILOVER_S = 1.5
# How long a replica that has lost its disk takes to catch up, or all take to restart together.
REJOIN_S = 5.0


class Client(Protocol):
    """A job's lead, as the controller's network reaches it."""

    def connected(self) -> None: ...

    def receive(self, update: Update) -> None: ...


class ControlPlane:
    def __init__(self, world: World, fleet: FleetSpec, new_policy: Callable[[], Policy]) -> None:
        self._world = world
        self._clock = world.clock
        self._fleet = fleet
        self._new_policy = new_policy
        self._random = random.Random(f"{fleet.seed}/controllers")
        self._clients: dict[str, Client] = {}
        self._last_reports: dict[str, Report] = {}
        self._replicas = Nodes(world.scenario.controllers)
        # Replicas with an old or empty disk, and what it holds. They have no vote until caught up.
        self._behind: dict[int, dict[str, bytes]] = {}
        self._skews = [0.0] * self._replicas.count
        # A replica reads the wall clock once, and goes on from there by a steady one.
        self._leader_skew = 0.0
        self._election: Timer | None = None
        self.controller: Controller | None = None
        self._write: tuple[Transaction, Timer] | None = None
        self.ledger: dict[str, bytes] = {}
        # The replica that leads, or last led.
        self.leader = 0
        self._elect()

    @property
    def _now(self) -> float:
        return self._clock.now + self._leader_skew

    def connect(self, job: str, client: Client) -> None:
        self._clients[job] = client
        if self.controller:
            client.connected()

    def disconnect(self, job: str, exited: bool) -> None:
        last = self._last_reports.pop(job, None)
        if self._clients.pop(job, None) and self.controller:
            if exited and last:
                self.controller.hung_up(self._now, job, last)
            self.controller.disconnected(job)

    def report(self, job: str, report: Report) -> None:
        if self.controller and job in self._clients:
            self._last_reports[job] = report
            self._perform(self.controller.report(self._now, job, report))

    def link_sample(self, sample: LinkSample) -> None:
        if self.controller:
            self.controller.link_sample(self._now, sample)

    def tick(self) -> None:
        if self.controller:
            self._perform(self.controller.tick(self._now))

    def fail(self, replica: int, disk: dict[str, bytes] | None) -> None:
        """`disk`, if given, replaces the replica's own."""
        self._replicas.fail(replica)
        if disk is not None:
            self._behind[replica] = disk
        if replica == self.leader or not self._has_quorum():
            self._depose()

    def heal(self, replica: int) -> None:
        self._replicas.heal(replica)
        self._clock.after(REJOIN_S, self._catch_up)
        self._call_election()

    def can_spare_disk(self, replica: int) -> bool:
        return 2 * len({*self._behind, replica}) < self._replicas.count

    def skew(self, replica: int, seconds: float) -> None:
        self._skews[replica] += seconds

    def _voters(self) -> list[int]:
        up = filter(self._replicas.is_up, range(self._replicas.count))
        return [replica for replica in up if replica not in self._behind]

    def _has_quorum(self) -> bool:
        return 2 * len(self._voters()) > self._replicas.count

    def _catch_up(self) -> None:
        """From a majority if there is one; else, once all are there, from the freshest disk."""
        replicas = self._replicas
        if self._has_quorum():
            self._behind = {n: disk for n, disk in self._behind.items() if not replicas.is_up(n)}
        elif all(map(replicas.is_up, range(replicas.count))):
            disks = (self._behind.get(replica, self.ledger) for replica in range(replicas.count))
            freshest = max(disks, key=lambda disk: int(disk.get(records.SERIAL, -1)))
            if freshest or freshest is self.ledger:
                self.ledger, self._behind = freshest, {}
                self._call_election()

    def _depose(self) -> None:
        if self._write:
            transaction, timer = self._write
            self._clock.cancel(timer)
            # A write that its leader never hears back from may have been saved all the same.
            if self._random.random() < 0.5:
                self._apply(transaction)
        self.controller = self._write = None
        self._call_election()

    def _call_election(self) -> None:
        if self.controller is None and self._election is None:
            self._election = self._clock.after(FAILOVER_S, self._elect)

    def _elect(self) -> None:
        self._election = None
        if not self._has_quorum():
            return
        self.leader = self._voters()[0]
        self._leader_skew = self._skews[self.leader]
        self._world.record(LeaderElected(self._clock.now, self.leader))
        stored = {key: value for key, value in self.ledger.items() if key.startswith(records.STATE)}
        self.controller = Controller(self._fleet, self._new_policy(), stored, self._now)
        self._clock.after(REJOIN_S, self._catch_up)
        for client in list(self._clients.values()):
            client.connected()

    def _perform(self, work: Iterable[Work]) -> None:
        for item in work:
            if isinstance(item, Send):
                self._clock.after(MESSAGE_S, self._deliver, item.job, item.update)
            elif isinstance(item, Transaction):
                self._write = item, self._clock.after(COMMIT_S, self._commit, item)
            elif isinstance(item, Collect) and item.record is None and self.controller:
                self.controller.emptied(item.job)
            elif isinstance(item, StepDown):
                self._depose()

    def _deliver(self, job: str, update: Update) -> None:
        if client := self._clients.get(job):
            client.receive(update)

    def _commit(self, transaction: Transaction) -> None:
        assert self.controller
        self._write = None
        outcome = self._apply(transaction)
        self._perform(self.controller.written(self._now, transaction.id, outcome))

    def _apply(self, transaction: Transaction) -> Outcome:
        if not transaction.holds(self.ledger):
            return Outcome.CONFLICT
        for entry in write(self.ledger, transaction):
            self._world.record(EntrySaved(self._clock.now, entry))
        return Outcome.SAVED
