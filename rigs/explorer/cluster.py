"""The real Controller over a ledger in memory, with failovers; and a store in memory."""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Hashable, Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path
from random import Random

import msgspec

from cotune.controller.core import records
from cotune.controller.core.controller import Controller
from cotune.controller.core.work import Collect, Send, StepDown, Work
from cotune.core.configuration import Grant, Reason, Setting, Warrant
from cotune.core.entries import Entry, Shard
from cotune.core.jobs import FleetSpec, StartCause
from cotune.core.messages import CUT_OFF_S, Report, Update, Vacant
from cotune.core.tickets import Address, Ticket
from cotune.core.transactions import Outcome, Transaction
from cotune.history.events import EntrySaved
from cotune.lab.ledger import write
from cotune.storage.checkpoints import StoreError, StoreFull
from cotune.tuning.fixed import FixedPolicy
from cotune.tuning.policy import Decision, JobView
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Source, Stashed
from cotune.worker.recovery import relay
from cotune.worker.recovery.room import Room
from cotune.worker.recovery.stash import Label
from rigs.explorer.loop import CURRENT, Process
from rigs.explorer.network import CONTROLLER, STORE, Network
from rigs.toy import State, Toy

# A generation and a step.
Position = tuple[int, int]


class Restless(FixedPolicy):
    """Changes something whenever it may."""

    risk = 0.15
    # The share of trials that it has undone.
    regret = 0.25

    def __init__(self, fleet: FleetSpec, random: Random, went_back: Callable[[], None]) -> None:
        super().__init__(fleet, Setting(32, 1))
        self._random, self.went_back, self._last = random, went_back, Setting(32, 1)

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        if cause in ("diverged", "undone"):
            self.went_back()
        return self._choose(job, risky=False)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> list[Decision]:
        changeable = [name for name, view in jobs.items() if view.changeable]
        return [self._choose(name, self._random.random() < self.risk) for name in changeable]

    def grant(self) -> Grant:
        return Grant(self._random.choice([1e6, 1e7, 1e8]), floor=1e5)

    def _choose(self, job: str, risky: bool) -> Decision:
        undo = self._random.random() < self.regret
        offered = self._specs[job].offered
        # Going back to one model ends the generation, so it must not be all that happens.
        if mirrored := [it for it in offered if it.kind.repeats_compute]:
            offered = mirrored if self._random.random() < 0.75 else offered
        stays = self._last.streams and self._random.random() < 0.8
        rested = tuple(it for it in offered if it.kind.rests)
        offered = rested if rested and self._random.random() < 0.7 else offered
        setting = self._last = self._random.choice(
            [it for it in offered if it.streams >= stays] or offered
        )
        reason = Reason("restless", "for a change")
        # With that, a job may open at rest.
        warrant: Warrant | None = "evidence" if setting.kind.rests else None
        return Decision(job, setting, self.grant(), reason, risky, warrant, undo=undo)


class Cluster:
    def __init__(
        self, network: Network, fleet: FleetSpec, record: Callable[[EntrySaved], None]
    ) -> None:
        self.network, self.fleet, self._record = network, fleet, record
        self.loop, self.random = network.loop, network.random
        self.stored: dict[str, bytes] = {}
        # Generations that began from an earlier state on purpose.
        self.went_back: set[int] = set()
        self.from_stashes: set[Position] = set()
        self.entries: list[Entry] = []
        self.objects: dict[str, tuple[Position, bytes]] = {}
        self.uploaded: set[Position] = set()
        # Uploads whose loss is going to be NaN, and those whose loss is already.
        self.doomed: set[Position] = set()
        self.diverged: set[Position] = set()
        self.moments: dict[Position, set[int]] = defaultdict(set)
        self.store_is_full, self.refused_at = False, -1.0
        # What each shard takes, beyond the network's delays.
        self.upload_s = 0.0
        # When each began, and until when the store's own delay has held it.
        self.delayed_puts: list[tuple[float, float]] = []
        # By when one began, the last moment at which a cut from the store has held it.
        self.cut_off_puts: dict[float, float] = {}
        # The share of writes whose answer is lost, and of the leads' messages.
        self.doubt = self.loss = 0.0
        self.uplinks: list[Uplink] = []
        self.term = 0
        self.leader: Replica | None = None
        self.seen: Counter[str] = Counter()

    @property
    def holding_leads(self) -> list[Hashable]:
        """The nodes of the leads that last said that they hold steps."""
        return [
            it._process.node for it in self.uplinks if it._last_report and it._last_report.holds
        ]

    def fail_over(self, gap: float, linger: float = 0.0) -> None:
        """The old leader may `linger`, unaware that it has been replaced."""
        if self.leader:
            self.loop.call_later(linger, self.leader.process.kill)
        self.leader = None
        self.term += 1
        self.loop.call_later(gap, self._elect, self.term, context=Process(self.loop, None).context)

    def _elect(self, term: int) -> None:
        if term == self.term:
            self.seen["failovers"] += term > 1
            self.leader = Replica(self, term)
            for uplink in self.uplinks:
                uplink.follow(self.leader)

    def commit(self, term: int, transaction: Transaction) -> Outcome:
        if term != self.term:
            return Outcome.DEPOSED
        if not transaction.holds(self.stored):
            return Outcome.CONFLICT
        doubtful = self.random.random() < self.doubt
        if not doubtful or self.random.random() < 0.5:
            for entry in write(self.stored, transaction):
                self.entries.append(entry)
                self._record(EntrySaved(self.loop.time(), entry))
        return Outcome.UNKNOWN if doubtful else Outcome.SAVED

    def delete(self, doomed: Callable[[Position], bool]) -> None:
        self.objects = {key: held for key, held in self.objects.items() if not doomed(held[0])}


class Replica:
    def __init__(self, cluster: Cluster, term: int) -> None:
        self._cluster, self.term = cluster, term
        self.process = Process(cluster.loop, CONTROLLER)
        self._skew = cluster.random.uniform(-1e4, 1e4)
        state = {
            key: value for key, value in cluster.stored.items() if key.startswith(records.STATE)
        }
        policy = Restless(cluster.fleet, cluster.random, self._going_back)
        self.controller = Controller(cluster.fleet, policy, state, self._now())
        self.process.after(0, self._tick)

    def _going_back(self) -> None:
        self._cluster.went_back |= {job.generation + 1 for job in self.controller.jobs.values()}

    def _now(self) -> float:
        return self._cluster.loop.time() + self._skew

    def _tick(self) -> None:
        self.process.after(self._cluster.fleet.control_interval, self._tick)
        self._perform(self.controller.tick(self._now()))

    def hear(self, job: str, report: Report) -> None:
        if report.request and report.request.stashed:
            self._cluster.from_stashes.add(report.request.stashed)
        self._perform(self.controller.report(self._now(), job, report))

    def _commit(self, transaction: Transaction) -> None:
        """Runs in the ledger, so the writer's death does not stop it."""
        outcome = self._cluster.commit(self.term, transaction)
        self.process.after(self._cluster.network.delay(), self._written, transaction.id, outcome)

    def _written(self, transaction_id: int, outcome: Outcome) -> None:
        self._perform(self.controller.written(self._now(), transaction_id, outcome))

    def _perform(self, work: Iterable[Work]) -> None:
        cluster = self._cluster
        for item in work:
            match item:
                case Send():
                    for uplink in cluster.uplinks:
                        uplink.deliver(self, item)
                case Transaction():
                    Process(cluster.loop, None).after(cluster.network.delay(), self._commit, item)
                case Collect(record=record) if record:
                    cluster.delete(record.has_left)
                case StepDown():
                    self.process.kill()
                    if cluster.leader is self:
                        cluster.fail_over(cluster.random.random())


class Uplink:
    """Reports and updates are repeated, reordered and lost. A loss ends in a new connection."""

    older = ()

    def __init__(
        self,
        cluster: Cluster,
        ticket: Ticket,
        on_leader: Callable[[], None],
        on_update: Callable[[Update], None],
    ) -> None:
        self._cluster, self._job = cluster, ticket.job
        self._on_leader, self._on_update = on_leader, on_update
        self._process = CURRENT.get()
        self._leader: Replica | None = None
        self._last_report: Report | None = None
        self._hung_up_on: Replica | None = None
        self._heard_at = asyncio.get_running_loop().time()

    @property
    def connected(self) -> bool:
        return self._leader is not None and self._leader.process.alive and self._is_open

    @property
    def is_cut_off(self) -> bool:
        now = asyncio.get_running_loop().time()
        self._heard_at = now if self._is_open else self._heard_at
        return now - self._heard_at >= CUT_OFF_S

    @property
    def _is_open(self) -> bool:
        is_open, ends = self._cluster.network.is_open, (self._process.node, CONTROLLER)
        return is_open(*ends) and is_open(*reversed(ends))

    async def run(self) -> None:
        self._cluster.uplinks.append(self)
        self._process.on_death.append(self._hang_up)
        if self._cluster.leader:
            self.follow(self._cluster.leader)
        try:
            await asyncio.Event().wait()
        finally:
            self._hang_up()

    def _hang_up(self) -> None:
        cluster = self._cluster
        if self in cluster.uplinks:
            cluster.uplinks.remove(self)
            heard = cluster.network.is_open(self._process.node, CONTROLLER)
            if heard and (leader := self._leader) and leader is cluster.leader:
                self._hung_up_on = leader
                self._tell_of_hang_up(leader)
            if cluster.leader and not cluster.uplinks:
                cluster.leader.controller.disconnected(self._job)

    def _tell_of_hang_up(self, leader: Replica) -> None:
        if self._last_report and leader is self._hung_up_on:
            leader.controller.hung_up(leader._now(), self._job, self._last_report)
        elif self._last_report and self not in self._cluster.uplinks:
            leader.controller.withdraw(self._job, self._last_report)

    def follow(self, leader: Replica) -> None:
        self._cluster.network.carry(CONTROLLER, self._process, self._connect, leader)

    def _connect(self, leader: Replica) -> None:
        if self._leader is None or leader.term >= self._leader.term:
            self._leader = leader
            self._on_leader()

    def send(self, report: Report | Vacant) -> None:
        if self not in self._cluster.uplinks:
            return
        if isinstance(report, Vacant):
            if leader := self._leader:
                hear = partial(leader.controller.vacancies.hear, self._job, report.token)
                self._cluster.network.scatter(self._process.node, leader.process, hear)
            return
        self._last_report = report
        if (leader := self._leader) and not self._loses(leader):
            self._cluster.network.scatter(
                self._process.node, leader.process, self._arrive, leader, report
            )

    def _arrive(self, leader: Replica, report: Report) -> None:
        leader.hear(self._job, report)
        self._tell_of_hang_up(leader)  # A connection's end never overtakes what was sent on it.

    def deliver(self, leader: Replica, send: Send) -> None:
        if leader is self._leader and send.is_for(self._last_report) and not self._loses(leader):
            self._cluster.network.scatter(CONTROLLER, self._process, self._receive, send.update)

    def _receive(self, update: Update) -> None:
        if self in self._cluster.uplinks:
            self._on_update(update)

    def _loses(self, leader: Replica) -> bool:
        lost = self._cluster.random.random() < self._cluster.loss
        if lost:
            self._process.after(self._cluster.random.random(), self.follow, leader)
        return lost


class Store:
    def __init__(self, cluster: Cluster, *_: object) -> None:
        self._cluster = cluster

    async def put(self, generation: int, step: int, data: bytes, *_: object) -> Shard:
        await self._reach(began := self._cluster.loop.time())
        if self._cluster.upload_s:
            await asyncio.sleep(self._cluster.upload_s)
        if self._cluster.store_is_full:
            self._cluster.refused_at = self._cluster.loop.time()
            raise StoreFull("the store's disk is full")
        shard = Shard(f"{generation}/{step}/{data.hex()}", len(data), "")
        self._cluster.objects[shard.key] = (generation, step), data
        self._cluster.uploaded.add((generation, step))
        state = msgspec.msgpack.decode(data[1:], type=State)
        if data[0] < Toy.shards:
            self._cluster.moments[generation, step].add(state.moments)
        if state.doomed_from:
            self._cluster.doomed.add((generation, step))
        if state.doomed_from and state.doomed_from <= step:
            self._cluster.diverged.add((generation, step))
        await self._reach(began)
        return shard

    async def get(self, shard: Shard) -> bytes:
        await self._reach()
        if shard.key not in self._cluster.objects:
            raise StoreError(f"no copy of {shard.key}")
        return self._cluster.objects[shard.key][1]

    async def get_into(self, shard: Shard, _: memoryview) -> bytes:
        return await self.get(shard)

    async def discard(self, failed: Position) -> None:
        await self._reach()
        self._cluster.delete(failed.__eq__)

    async def _reach(self, put_began: float | None = None) -> None:
        network = self._cluster.network
        delay_s = 10 * network.delay()
        if put_began is not None:
            self._cluster.delayed_puts.append((put_began, network.loop.time() + delay_s))
        await asyncio.sleep(delay_s)
        while not network.is_open(CURRENT.get().node, STORE):
            if put_began is not None:
                self._cluster.cut_off_puts[put_began] = network.loop.time()
            await asyncio.sleep(0.5)


class Folder:
    """`disks` outlive the processes."""

    def __init__(
        self,
        network: Network,
        disks: dict[Path, dict[Label, bytes]],
        claims: dict[Path, list[Process]],
        path: Path,
    ) -> None:
        self._delay, self._files = network.delay, disks.setdefault(path.parent, {})
        self._claims = claims.setdefault(path.parent, [])

    @contextlib.contextmanager
    def claimed(self) -> Iterator[None]:
        self._claims.append(process := CURRENT.get())
        try:
            yield
        finally:
            self._claims.remove(process)

    def is_claimed(self) -> bool:
        return any(process.alive for process in self._claims)

    async def move_to(self, other: Folder) -> None:
        """A disk here has only one folder."""

    async def labels(self) -> list[Label]:
        return list(self._files)

    async def read(self, label: Label) -> bytes:
        return self._files[label]

    async def write(self, label: Label, make: Callable[[], Awaitable[bytes | None]]) -> None:
        if label not in self._files and (shard := await make()):
            await asyncio.sleep(self._delay())
            self._files[label] = shard

    async def remove(self, is_outdated: Callable[[Stashed], bool]) -> None:
        for label in [label for label in self._files if is_outdated(label.state)]:
            del self._files[label]


class Relay(relay.Relay):
    """Takes shards straight from its source's memory, if it can reach it."""

    def __init__(
        self, network: Network, directory: list[Relay], context: Context, room: Room
    ) -> None:
        super().__init__(context, room)
        self._network, self._directory = network, directory
        self._process, self._closed = CURRENT.get(), False

    def listen(self) -> Address:
        self._directory.append(self)
        return Address("relay", len(self._directory) - 1)

    def close(self) -> None:
        self._closed = True
        super().close()

    async def _take(self, source: Source, shard: int) -> bytes:
        await asyncio.sleep(self._network.delay())
        giver = self._directory[source.relay.port]
        reachable = self._network.is_open(giver._process.node, self._process.node)
        if not (reachable and giver._process.running):
            raise TimeoutError
        if giver._closed:
            raise ConnectionRefusedError
        answer: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        giver._process.after(0, lambda: asyncio.create_task(giver._answer(shard, answer)))
        self._busy_at = self._loop.time()
        async with asyncio.timeout(5):
            return await answer

    async def _answer(self, shard: int, answer: asyncio.Future[bytes]) -> None:
        await self._started.wait()
        if not self._closed:
            data = bytes(await self.get(shard))
            if not answer.done():
                answer.set_result(data)
