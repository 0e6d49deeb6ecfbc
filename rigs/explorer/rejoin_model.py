"""Every interleaving of `storage.rejoin.decide` on a few replicas, around an abstract etcd.

A stopped replica reads the others' reports one at a time, so each may be stale when it acts, and
any may not answer. One replica or all crash at any step, and one disk may be wiped or put back to
an older state, more than once. A write reaches any subset of the running members.
"""

from __future__ import annotations

import itertools
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from cotune.storage import rejoin
from cotune.storage.rejoin import Phase, Position, Standing

UNREAD = "unread"
Log = tuple[int, ...]


class Disk(NamedTuple):
    promised: int = 0
    # (epoch, writes), or None.
    copy: tuple[int, Log] | None = None


class Replica(NamedTuple):
    disk: Disk
    phase: Phase = Phase.STOPPED
    claim: int | None = None
    # The reports read so far in this round; then the decision, until it is carried out.
    view: tuple[Any, ...] | None = None
    decision: object = None

    @property
    def report(self) -> Standing:
        copy = self.disk.copy if self.phase is Phase.STOPPED else None
        return Standing(self.phase, self.disk.promised, copy and Position(copy[0], len(copy[1])))

    @property
    def votes(self) -> bool:
        return self.phase in (Phase.SERVING, Phase.STRANDED)


class Etcd(NamedTuple):
    epoch: int
    voters: frozenset[int]
    log: Log


class Budget(NamedTuple):
    crashes: int
    bad_disks: int
    writes: int


class World(NamedTuple):
    replicas: tuple[Replica, ...]
    clusters: tuple[Etcd, ...]
    saved: Log
    budget: Budget
    # Only this replica's disk goes bad: it becomes empty, or `old_disk`.
    victim: int
    old_disk: Disk

    def with_replica(self, number: int, replica: Replica) -> World:
        return self._replace(
            replicas=(*self.replicas[:number], replica, *self.replicas[number + 1 :])
        )

    def etcd(self, epoch: int) -> Etcd | None:
        return next((each for each in self.clusters if each.epoch == epoch), None)

    def with_etcd(self, etcd: Etcd) -> World:
        others = (each for each in self.clusters if each.epoch != etcd.epoch)
        return self._replace(clusters=tuple(sorted((*others, etcd))))

    def members(self, etcd: Etcd) -> list[int]:
        running = (n for n in etcd.voters if self.replicas[n].votes)
        return [n for n in running if self.replicas[n].disk.promised == etcd.epoch]

    def has_quorum(self, etcd: Etcd | None) -> bool:
        return etcd is not None and 2 * len(self.members(etcd)) > len(etcd.voters)

    def spend(self, name: str) -> World:
        return self._replace(budget=self.budget._replace(**{name: getattr(self.budget, name) - 1}))


class Violation(AssertionError):
    pass


class Model:
    """Tests subclass this to break one rule."""

    def __init__(self, replicas: int, budget: Budget, last_epoch: int, slow_readers: int) -> None:
        # How many replicas at once may be halfway through reading the others' reports.
        self.slow_readers = slow_readers
        self.size, self.budget, self.last_epoch = replicas, budget, last_epoch

    def decide(
        self, number: int, reports: Sequence[Standing | None], claim: int | None
    ) -> rejoin.Decision:
        return rejoin.decide(number, reports, claim)

    def holders_needed(self, etcd: Etcd) -> int:
        return self.size // 2 + 1

    def disk_while_joining(self, disk: Disk) -> Disk:
        return disk

    def explore(self, check_recovery: bool = True) -> int:
        """Returns the number of states. Raises `Violation`."""
        seen = set(self._first_worlds())
        queue = deque(self._first_worlds())
        recoverable: set[World] = set()
        while queue:
            world = queue.popleft()
            if check_recovery:
                self._check_recovery(world, recoverable)
            for after in map(_forget_dead_clusters, self._successors(world)):
                highest = max(each.disk.promised for each in after.replicas)
                if after not in seen and highest <= self.last_epoch:
                    seen.add(after)
                    queue.append(after)
        return len(seen)

    def _first_worlds(self) -> list[World]:
        disk = Disk(0, (0, ()))
        replicas = (Replica(disk, Phase.SERVING),) * self.size
        etcd = Etcd(0, frozenset(range(self.size)), ())
        return [World(replicas, (etcd,), (), self.budget, n, disk) for n in range(self.size)]

    def _successors(self, world: World) -> Iterator[World]:
        for number, replica in enumerate(world.replicas):
            if replica.phase is Phase.STOPPED and replica.decision is None:
                yield from self._reads(world, number)
            else:
                yield self._step(world, number)
            if world.budget.crashes and replica != Replica(replica.disk):
                yield world.spend("crashes").with_replica(number, Replica(replica.disk))
        if world.budget.crashes:
            everyone = tuple(Replica(replica.disk) for replica in world.replicas)
            yield world.spend("crashes")._replace(replicas=everyone)
        if world.budget.bad_disks:
            yield world._replace(old_disk=world.replicas[world.victim].disk)
            for disk in (Disk(), world.old_disk):
                yield world.spend("bad_disks").with_replica(world.victim, Replica(disk))
        if world.budget.writes:
            for etcd in filter(world.has_quorum, world.clusters):
                yield from self._writes(world.spend("writes"), etcd)

    def _reads(self, world: World, number: int) -> Iterator[World]:
        replica = world.replicas[number]
        view = replica.view or tuple(
            replica.report if n == number else UNREAD for n in range(self.size)
        )
        slow = sum(each.view is not None for each in world.replicas if each is not replica)
        if replica.view is None:
            yield self._step(world, number)
        for peer in (n for n, report in enumerate(view) if report is UNREAD):
            read = (*view[:peer], world.replicas[peer].report, *view[peer + 1 :])
            if UNREAD in read and slow < self.slow_readers:
                yield world.with_replica(number, replica._replace(view=read))
            # Those still unread did not answer.
            yield self._conclude(world, number, [None if r is UNREAD else r for r in read])

    def _conclude(self, world: World, number: int, reports: Sequence[Standing | None]) -> World:
        replica = world.replicas[number]
        decision = self.decide(number, reports, replica.claim)
        todo = None if isinstance(decision, rejoin.Wait) else decision
        return world.with_replica(number, replica._replace(view=None, decision=todo))

    def _step(self, world: World, number: int) -> World:
        """What the replica does next if nothing goes wrong."""
        replica = world.replicas[number]
        disk, reports = replica.disk, [each.report for each in world.replicas]
        match replica.phase, replica.decision:
            case Phase.STOPPED, None:
                return self._conclude(world, number, reports)
            case Phase.STOPPED, rejoin.Promise(epoch, claim):
                after = Replica(disk._replace(promised=epoch), claim=epoch if claim else None)
            case Phase.STOPPED, rejoin.Seed():
                return self._seed(world, number)
            case Phase.STOPPED, rejoin.Join(epoch):
                after = Replica(
                    self.disk_while_joining(disk._replace(promised=epoch)), Phase.STARTING
                )
            case Phase.STARTING, _:
                return self._join(world, number)
            case _ if isinstance(self.decide(number, reports, None), rejoin.Halt):
                after = Replica(disk)
            case _:
                quorum = world.has_quorum(world.etcd(disk.promised))
                after = Replica(disk, Phase.SERVING if quorum else Phase.STRANDED)
        return world.with_replica(number, after)

    def _seed(self, world: World, number: int) -> World:
        epoch, copy = world.replicas[number].disk
        assert copy
        _, log = copy
        if world.etcd(epoch):
            raise Violation(f"epoch {epoch} is seeded twice: {world}")
        _require_saved_writes(world, log)
        world = world.with_etcd(Etcd(epoch, frozenset([number]), log))
        return world.with_replica(number, Replica(Disk(epoch, (epoch, log)), Phase.SERVING))

    def _join(self, world: World, number: int) -> World:
        """Its old member is removed in one step, and it catches up and votes in another."""
        disk = world.replicas[number].disk
        etcd = world.etcd(disk.promised)
        if etcd is None or not world.has_quorum(etcd):
            return world.with_replica(number, Replica(disk))
        if number in etcd.voters:
            return world.with_etcd(etcd._replace(voters=etcd.voters - {number}))
        _require_saved_writes(world, etcd.log)
        world = world.with_etcd(etcd._replace(voters=etcd.voters | {number}))
        disk = disk._replace(copy=(etcd.epoch, etcd.log))
        return world.with_replica(number, Replica(disk, Phase.SERVING))

    def _writes(self, world: World, etcd: Etcd) -> Iterator[World]:
        log, members = (*etcd.log, world.budget.writes), world.members(etcd)
        for count in range(1, len(members) + 1):
            for holders in itertools.combinations(members, count):
                after = world.with_etcd(etcd._replace(log=log))
                for number in holders:
                    holder = after.replicas[number]
                    disk = holder.disk._replace(copy=(etcd.epoch, log))
                    after = after.with_replica(number, holder._replace(disk=disk))
                if count >= self.holders_needed(etcd):
                    _require_saved_writes(world, log)
                    after = after._replace(saved=log)
                yield after

    def _check_recovery(self, world: World, recoverable: set[World]) -> None:
        """With no more faults, all replicas come to serve one ledger."""
        path: list[World] = []
        while world not in recoverable and not _is_whole(world):
            if len(path) > 20 * self.size:
                raise Violation(f"no recovery from {path[0]}")
            path.append(world)
            for number in range(self.size):
                world = self._step(world, number)
        recoverable.update(path)


def _require_saved_writes(world: World, log: Log) -> None:
    if log[: len(world.saved)] != world.saved:
        raise Violation(f"a saved write is lost: {log} follows {world}")


def _is_whole(world: World) -> bool:
    reports = {replica.report for replica in world.replicas}
    return len(reports) == 1 and reports.pop().phase is Phase.SERVING


def _forget_dead_clusters(world: World) -> World:
    """Merges states that differ only in what can no longer matter."""
    if not world.budget.bad_disks:
        world = world._replace(victim=0, old_disk=Disk())
    clusters = (e if world.members(e) else Etcd(e.epoch, frozenset(), ()) for e in world.clusters)
    return world._replace(clusters=tuple(clusters))
