"""Keeps each of a node's objects on two nodes that are far enough apart, and then on a third.

Every holder sees to its own objects, so a node that has lost its disk need know nothing. A copy is
given up only after two others have read theirs again, and a node vouches for none that it is about
to give up. So however nodes' views differ, they never all leave an object to each other.
"""

import asyncio
import contextlib
import random
import time
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from math import inf
from typing import Literal, NamedTuple

import structlog

from cotune.cluster.store.disk import Disk
from cotune.cluster.store.health import FULL_BYTES
from cotune.cluster.store.peers import POLL_S, Peers, Review, Standing
from cotune.cluster.store.transfers import Activity, Transfers
from cotune.cluster.tasks import race
from cotune.storage.checkpoints.failures import Failure
from cotune.storage.checkpoints.nodes.calls import beside
from cotune.storage.checkpoints.nodes.directory import Directory, Member, State
from cotune.storage.checkpoints.nodes.messages import Object, Priority, Put

COPIES = 3
# The caller that has just put an object makes its second copy itself.
YOUNG_S = 3.0
SCRUB_PAUSE_S = 60.0

# A third copy waits this long for an absent holder to return, or for the node to fall quiet.
_THIRD_COPY_PATIENCE_S = 300.0
# Third copies go where this much is spare for each byte held, and give way where only that is.
_ROOMY, _CRAMPED = 0.5, 0.2
_COPIES_AT_ONCE = 4
_AVOIDED_S, _TIDY_S = 10.0, 5.0
# Reviews, and reading every file again, take at most these parts of the time.
_REVIEWING_PART, _SCRUBBING_PART = 20, 100
# A copy may stand still this long, and as long again as its target could need to reread it.
_STALLED_S, _SLOWEST_READ = 60.0, 1e6
_TOMBSTONES_KEPT_S = 86_400

_log = structlog.get_logger()


class Need(NamedTuple):
    kind: Literal["second copy", "third copy", "one fewer", "nothing"]
    # Where a copy could go; or the holders of which one may give up its own.
    nodes: list[Member]


def rule_for(holders: list[Member], directory: Directory) -> Directory:
    """What is safe by the strict rule must stay so, however its holders fare just now."""
    return directory.strict if directory.strict.safe_pair(holders) else directory


def need_of(
    holders: list[Member], size: int, directory: Directory, standings: dict[int, Standing]
) -> Need:
    """`holders` are active and in touch, as are all that have a standing."""
    able = {n for n, its in standings.items() if its.spare_bytes >= size and not its.fails_writes}
    others = [each for each in directory.active if each.number in able and each not in holders]
    directory = rule_for(holders, directory.for_size(size))

    def has_room(node: Member, share: float) -> bool:
        standing = standings[node.number]
        return standing.spare_bytes >= max(FULL_BYTES, share * standing.held_bytes)

    fit = [each for each in others if has_room(each, 0)]
    for rule in directory.strict, directory:
        if not rule.safe_pair(holders):
            curing = [each for each in fit if rule.safe_pair([each, *holders])]
            if set(holders).isdisjoint(rule.counted):
                curing = [each for each in fit if each in rule.counted]
            if curing:
                return Need("second copy", curing)
    if not directory.safe_pair(holders):
        return Need("second copy", fit if len(holders) < 2 else [])
    if len(holders) < COPIES:
        roomy = [each for each in others if has_room(each, _ROOMY)]
        near = [each for each in roomy if not all(each.is_far_from(it.pod) for it in holders)]
        return Need("third copy", near or roomy)
    needless = [it for it in holders if directory.safe_pair(set(holders) - {it})]
    if cramped := [each for each in needless if not has_room(each, _CRAMPED)]:
        return Need("one fewer", cramped)
    return Need("one fewer", needless) if len(holders) > COPIES else Need("nothing", [])


class Repair:
    def __init__(self, disk: Disk, peers: Peers, transfers: Transfers) -> None:
        self._disk, self._peers, self._transfers = disk, peers, transfers
        self._working: set[bytes] = set()
        self._damaged_at: dict[bytes, float] = {}
        # The most pressing last.
        self._due: list[Object] = []
        # Nodes that have failed a copy, and are chosen last until then.
        self._avoided: dict[int, float] = {}
        # When a node last went missing, or began to leave.
        self._without_since = time.monotonic()

    async def run(self) -> None:
        copying = (self._work() for _ in range(_COPIES_AT_ONCE))
        await race(self._review(), self._scrub(), self._tidy(), self._disk.health.run(), *copying)

    async def _review(self) -> None:
        while True:
            began = time.monotonic()
            if all(peer.was_asked for peer in self._peers.all.values()):
                self._take_stock()
            pause_s = max(POLL_S / 2, _REVIEWING_PART * (time.monotonic() - began))
            await self._drop_replaced()
            await asyncio.sleep(pause_s)

    async def _drop_replaced(self) -> None:
        """The others' copies may be damaged too, and that news may be on its way."""
        disk, peers, now = self._disk, self._peers, time.monotonic()
        self._damaged_at = {its: self._damaged_at.get(its, now) for its in disk.damaged}
        for its, described in list(disk.damaged.items()):
            is_old = self._damaged_at[its] < now - _THIRD_COPY_PATIENCE_S
            if its in disk.held or (is_old and peers.directory.safe_pair(peers.holders(its))):
                await disk.drop_damaged(described)

    def _take_stock(self) -> None:
        peers, due = self._peers, []
        # When the oldest object came that lacks a second copy, and could have one.
        lacking, is_whole, curable_since = 0, True, inf
        for described, holders, need in self._needs(list(self._disk.held.values())):
            if is_urgent := need.kind == "second copy":
                if need.nodes:
                    curable_since = min(curable_since, self._arrived_at(described))
                else:
                    is_whole = False
                lacking += not self._is_being_placed(described)
            if self._move(described, holders, need):
                # Holders begin at different ends, so they seldom do the same work.
                own = peers.membership.own.rank(described.key)
                is_first = all(own <= each.rank(described.key) for each in holders)
                due.append(((is_urgent, is_first), described))
        self._due = [described for _, described in sorted(due, key=lambda each: each[0])]
        boots = (its.boot for its in peers.in_touch.values() if its.booted_at < curable_since)
        leaving = {each.number for each in peers.membership.members if each.state != State.ACTIVE}
        without = peers.absent | leaving
        if without != peers.review.without:
            self._without_since = time.monotonic()
        is_whole &= self._without_since < curable_since
        peers.review = Review(lacking, frozenset(boots), is_whole, without)

    def _needs(self, objects: list[Object]) -> Iterator[tuple[Object, list[Member], Need]]:
        directory, standings = self._peers.directory, self._peers.standings
        # Of its size, all that matters is how many nodes lack the room.
        rooms, needs = sorted(directory.spare_bytes.values()), dict[object, Need]()
        for described in objects:
            holders = self._peers.holders(described.id)
            if (case := (bisect_left(rooms, described.size), *holders)) not in needs:
                needs[case] = need_of(holders, described.size, directory, standings)
            yield described, holders, needs[case]

    def _move(
        self, described: Object, holders: list[Member], need: Need
    ) -> Callable[[], Awaitable[None]] | None:
        """What this node should do about it now, if anything."""
        own, key = self._peers.membership.own, described.key
        is_leaving = own.state != State.ACTIVE
        if not (need.nodes or is_leaving) or self._is_being_placed(described):
            return None
        if need.kind != "second copy" and is_leaving:
            return partial(self._give_up, described)
        if need.kind == "one fewer":
            is_chosen = own == max(need.nodes, key=lambda each: each.rank(key))
            return partial(self._give_up, described) if is_chosen else None
        now, is_urgent = time.monotonic(), need.kind == "second copy"
        target = min(
            (it for it in need.nodes if is_urgent or self._would_keep(described, it)),
            key=lambda it: (self._avoided.get(it.number, -inf) > now, it.rank(key)),
            default=None,
        )
        if not target or is_urgent:
            return partial(self._copy, described, target, Priority.UPLOAD) if target else None
        is_another_nearer = target.is_far_from(own.pod) and not all(
            target.is_far_from(each.pod) for each in holders
        )
        if is_another_nearer or not self._is_time_for_a_third(described):
            return None
        return partial(self._copy, described, target, Priority.THIRD_COPY)

    def _is_time_for_a_third(self, described: Object) -> bool:
        its, long_ago = described.id, time.monotonic() - _THIRD_COPY_PATIENCE_S
        absent = (peer for peer in self._peers.all.values() if not peer.is_in_touch)
        if any(its in peer.held and peer.heard_at > long_ago for peer in absent):
            return False
        return self._transfers.turns.is_quiet or self._arrived_at(described) < long_ago

    def _would_keep(self, described: Object, node: Member) -> bool:
        """A third copy that left it cramped would be given up, and made again, for ever."""
        standing, size = self._peers.all[node.number].standing, described.size
        least = max(FULL_BYTES, _CRAMPED * (standing.held_bytes + size))
        return standing.spare_bytes - size >= least

    def _arrived_at(self, described: Object) -> float:
        return self._disk.arrived_at.get(described.id, -inf)

    def _is_being_placed(self, described: Object) -> bool:
        its, is_young = described.id, self._arrived_at(described) > time.monotonic() - YOUNG_S
        return is_young or any(its in peer.arriving for peer in self._peers.in_touch.values())

    async def _work(self) -> None:
        while True:
            if not self._due:
                await asyncio.sleep(POLL_S / 2)
                continue
            its = (described := self._due.pop()).id
            if its in self._working or its not in self._disk.held:
                continue
            if move := self._move(*next(self._needs([described]))):
                self._working.add(its)
                try:
                    await move()
                except Failure:
                    await asyncio.sleep(POLL_S)
                self._working.remove(its)

    async def _copy(self, described: Object, target: Member, priority: Priority) -> None:
        request, activity = Put(target.number, described, priority), Activity()
        try:
            copying = self._transfers.copy(request, target, activity)
            await beside(copying, _fail_if_stalled(activity, described.size))
        except Failure as failure:
            if self._avoided.get(target.number, -inf) < time.monotonic():
                _log.warning("copy_failed", key=described.key, to=str(target), why=str(failure))
                self._avoided[target.number] = time.monotonic() + _AVOIDED_S
            raise

    async def _give_up(self, described: Object) -> None:
        holders = self._peers.holders(its := described.id)
        rule = rule_for(holders, self._peers.directory.for_size(described.size))
        pair = rule.safe_pair(set(holders) - {self._peers.membership.own})
        if its in self._disk.arriving or not pair:
            return
        self._disk.leaving.add(its)
        try:
            for other in pair:
                await self._copy(described, other, Priority.UPLOAD)
            await self._disk.drop(described)
        finally:
            self._disk.leaving.remove(its)

    async def _scrub(self) -> None:
        while True:
            objects = list(self._disk.held.values())
            for described in random.sample(objects, len(objects)):
                place = Priority.THIRD_COPY, described.bucket, described.size
                with contextlib.suppress(Failure), self._transfers.turns.enter(*place) as turn:
                    await turn.take()
                    began = time.monotonic()
                    await self._disk.verify(described, turn)
                await asyncio.sleep(_SCRUBBING_PART * (time.monotonic() - began))
            await asyncio.sleep(SCRUB_PAUSE_S)

    async def _tidy(self) -> None:
        while True:
            began = time.monotonic()
            await self._disk.check_names()
            await self._disk.save_deletions()
            await self._disk.remove_empty_folders()
            await self._transfers.drop_unused_preseeds()
            if self._peers.is_healed and not self._peers.absent:
                await self._disk.forget_deletions(time.time() - _TOMBSTONES_KEPT_S)
            await asyncio.sleep(max(_TIDY_S, _SCRUBBING_PART * (time.monotonic() - began)))


async def _fail_if_stalled(activity: Activity, size: int) -> None:
    """A target's heartbeats go on while one of its writes hangs."""
    moved, patience_s = -1, _STALLED_S + size / _SLOWEST_READ
    while (beat := activity.heartbeat).is_queued or beat.moved > moved:
        moved = beat.moved
        await asyncio.sleep(patience_s)
    raise Failure(f"the copy has stood still for {patience_s:.0f} s")
