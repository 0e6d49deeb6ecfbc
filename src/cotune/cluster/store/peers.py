"""What a store node knows of the others. It asks each, twice a second, what has changed there."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter
from math import inf

import structlog
from msgspec import Struct

from cotune.cluster.store.disk import Disk
from cotune.cluster.store.health import FULL_BYTES
from cotune.cluster.store.membership import Membership
from cotune.core.releases import BEFORE_0_5_1
from cotune.storage.checkpoints.failures import Failure
from cotune.storage.checkpoints.hedging import Progress
from cotune.storage.checkpoints.nodes.calls import Caller, beside
from cotune.storage.checkpoints.nodes.directory import Directory, Member, State
from cotune.storage.checkpoints.nodes.messages import KEY_ID_BYTES, Request

POLL_S = 0.5
# A peer that says nothing for this long is out of touch.
SILENCE_S = 3.0

_MOST_POLLS_A_SECOND = 50
# Longer than replicas take between their polls of the store's room.
_LATELY_S = 20.0

_log = structlog.get_logger()


class Review(Struct, frozen=True):
    """What a node found when it last went through its objects."""

    # Objects with too few copies, whether or not it can do anything about that.
    lacking: int = 0
    # The boots of the peers to whose start it has reacted, with all the copies that it could make.
    reacted_to: frozenset[int] = frozenset()
    # Whether those were all that were needed.
    is_whole: bool = False
    # The nodes whose copies it did not count, as they are absent or leaving.
    without: frozenset[int] = frozenset()


class Standing(Struct, frozen=True):
    spare_bytes: int = 0
    held_bytes: int = 0
    is_healed: bool = False
    in_touch: frozenset[int] = frozenset()
    covered: frozenset[int] = frozenset()
    review: Review = Review()
    # It has lately failed to write an upload. None from 0.5.0.
    fails_writes: bool | None = None

    @property
    def is_unfit(self) -> bool:
        return bool(self.fails_writes) or self.spare_bytes < FULL_BYTES


class GetNews(Request):
    members: tuple[Member, ...]
    boot: int
    changes: int


class News(Struct, tag=True):
    members: tuple[Member, ...]
    standing: Standing
    # Drawn at each start, as the disk may since be another.
    boot: int
    changes: int
    is_all: bool
    held: list[bytes]
    gone: list[bytes]
    deleted: dict[bytes, int]
    arriving: frozenset[bytes]


class Peer:
    def __init__(self) -> None:
        self.boot = self.changes = 0
        self.standing, self.arriving = Standing(), frozenset[bytes]()
        self.held: set[bytes] = set()
        self.keys: Counter[bytes] = Counter()
        self.is_in_touch = self.was_asked = False
        # When it was last heard, first heard in this boot, and last missed.
        self.heard_at = self.booted_at = self.missed_at = -inf

    def hear(self, news: News) -> None:
        self.heard_at = time.monotonic()
        self.booted_at = self.booted_at if news.boot == self.boot else self.heard_at
        if news.is_all:
            self.held, self.keys = set(), Counter()
        for its in self.held.intersection(news.gone):
            self.held.remove(its)
            if count := self.keys.pop(its[:KEY_ID_BYTES]) - 1:
                self.keys[its[:KEY_ID_BYTES]] = count
        self.keys.update(its[:KEY_ID_BYTES] for its in news.held if its not in self.held)
        self.held.update(news.held)
        self.boot, self.changes = news.boot, news.changes
        self.standing, self.arriving = news.standing, news.arriving


class Peers:
    def __init__(
        self,
        membership: Membership,
        disk: Disk,
        caller: Caller,
        buffer_s: float,
        capped: frozenset[int],
    ) -> None:
        self._capped = capped
        self.membership, self._disk, self._caller = membership, disk, caller
        self._buffer_s, self._boot = buffer_s, 1 + secrets.randbits(62)
        self.all: dict[int, Peer] = {}
        self.review = Review()
        # Every other node has made good whatever this one's disk had lost when it started.
        self.is_healed = False
        self._covered = frozenset[int]()

    @property
    def in_touch(self) -> dict[int, Peer]:
        return {number: peer for number, peer in self.all.items() if peer.is_in_touch}

    @property
    def absent(self) -> frozenset[int]:
        """Those whose polls have failed."""
        return frozenset(n for n, its in self.all.items() if its.was_asked and not its.is_in_touch)

    @property
    def lately_missed(self) -> frozenset[int]:
        since = time.monotonic() - _LATELY_S
        return frozenset(n for n, its in self.all.items() if its.boot and its.missed_at > since)

    @property
    def awaited(self) -> frozenset[int]:
        return self.absent - self.membership.overridden - self._covered

    @property
    def has_caught_up(self) -> bool:
        """With those that it reaches."""
        reviews = [peer.standing.review for peer in self.in_touch.values()]
        has_asked_all = all(peer.was_asked for peer in self.all.values())
        return (
            has_asked_all and bool(reviews) and all(self._boot in it.reacted_to for it in reviews)
        )

    @property
    def standing(self) -> Standing:
        return Standing(
            spare_bytes=self._disk.spare_bytes,
            held_bytes=self._disk.held_bytes,
            is_healed=self.is_healed,
            in_touch=frozenset(self.in_touch),
            covered=self._covered,
            review=self.review,
            fails_writes=bool(self._disk.health.trouble),
        )

    @property
    def standings(self) -> dict[int, Standing]:
        """Of this node, and those that it reaches."""
        others = {number: peer.standing for number, peer in self.in_touch.items()}
        return others | {self.membership.own.number: self.standing}

    @property
    def directory(self) -> Directory:
        standings, excused = self.standings, (self.membership.overridden, self._covered)
        unfit = self.absent.union(number for number, its in standings.items() if its.is_unfit)
        spare = {number: its.spare_bytes for number, its in standings.items()}
        members = self.membership.members
        return Directory(members, unfit, *excused, self._buffer_s, spare, self._capped)

    def holders(self, its: bytes) -> list[Member]:
        """Of an object, among this node and those that it reaches, unless they are leaving."""
        numbers = [n for n, peer in self.all.items() if peer.is_in_touch and its in peer.held]
        members = [self.membership[number] for number in numbers]
        if its in self._disk.held and not self._disk.health.breakdown:
            members.append(self.membership.own)
        return [each for each in members if each.state == State.ACTIVE]

    def news(self, asked: GetNews) -> News:
        self.membership.learn(asked.members)
        if why := (disk := self._disk).health.breakdown:
            raise Failure(why)
        changed = disk.changed_since(asked.changes) if asked.boot == self._boot else None
        ids = disk.held.keys() | disk.deleted.keys() if changed is None else changed
        return News(
            self.membership.members,
            self.standing,
            self._boot,
            disk.changes,
            is_all=changed is None,
            held=[its for its in ids if its in disk.held],
            gone=[its for its in changed or () if its not in disk.held],
            deleted={its: disk.deleted[its] for its in ids if its in disk.deleted},
            arriving=frozenset(disk.arriving),
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                for member in self.membership.members:
                    is_new = member != self.membership.own and member.number not in self.all
                    if is_new and member.state != State.REMOVED:
                        self.all[member.number] = peer = Peer()
                        tasks.create_task(self._follow(member.number, peer))
                await asyncio.sleep(POLL_S / 5)

    async def _follow(self, number: int, peer: Peer) -> None:
        while (member := self.membership[number]).state != State.REMOVED:
            request = GetNews(number, self.membership.members, peer.boot, peer.changes)
            try:
                asking = self._caller.ask(member, request, News, progress := Progress())
                news = await beside(asking, self._miss_if_silent(member, peer, progress))
                if news.standing.fails_writes is None:
                    raise Failure(f"it runs {BEFORE_0_5_1}")
            except Failure as failure:
                _miss(member, peer, str(failure))
            else:
                with contextlib.suppress(Failure, TimeoutError):  # Its own disk may be failing.
                    async with asyncio.timeout(SILENCE_S):
                        await self._disk.delete(news.deleted)
                self.membership.learn(news.members)
                self.membership.note_answer(member)
                peer.hear(news)
                peer.is_in_touch = True
            peer.was_asked = True
            self._take_stock()
            is_hurried = not (self.is_healed or self.has_caught_up) and len(self.all) < 8
            pause_s = max(POLL_S / (4 if is_hurried else 1), len(self.all) / _MOST_POLLS_A_SECOND)
            await asyncio.sleep(pause_s)
        del self.all[number]

    async def _miss_if_silent(self, member: Member, peer: Peer, progress: Progress) -> None:
        """The poll goes on, as a new connection would wait behind all of a busy node's callers."""
        since = time.monotonic()
        while (left_s := max(since, progress.heard_at()) + SILENCE_S - time.monotonic()) > 0:
            await asyncio.sleep(left_s)
        _miss(member, peer, "it fell silent")
        self._take_stock()

    def _take_stock(self) -> None:
        """An absent node is left out until anybody hears it. A new boot takes the others' word."""
        others = [peer.standing for peer in self.in_touch.values()]
        heard = frozenset(self.in_touch).union(*(each.in_touch for each in others))
        if not self.is_healed and (healed := [each for each in others if each.is_healed]):
            self._covered |= frozenset.intersection(*(each.covered for each in healed))
        if len(lost := self.awaited) == 1 and others:
            reviews = [(it.is_healed, it.review) for it in (self.standing, *others)]
            if all(healed and it.is_whole and lost <= it.without for healed, it in reviews):
                self._covered |= lost
        self._covered -= heard
        is_whole = all(each.review.is_whole for each in others)
        self.is_healed |= self.has_caught_up and is_whole and not self.awaited


def _miss(member: Member, peer: Peer, why: str) -> None:
    if peer.is_in_touch:
        _log.warning("peer_lost", peer=str(member), why=why)
    peer.is_in_touch, peer.was_asked, peer.missed_at = False, True, time.monotonic()
