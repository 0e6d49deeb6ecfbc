"""Moves objects on to and off one node's disk, for jobs and for other nodes."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncGenerator
from math import inf
from pathlib import Path

from cotune.cluster.schema import PodTable
from cotune.cluster.store import direct
from cotune.cluster.store.caps import Caps
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.peers import Peers
from cotune.cluster.store.turns import Turn, Turns
from cotune.storage.checkpoints.failures import Corrupt, Failure, Full
from cotune.storage.checkpoints.hedging import Progress
from cotune.storage.checkpoints.nodes.calls import AtTarget, Caller, beside
from cotune.storage.checkpoints.nodes.directory import Member, State
from cotune.storage.checkpoints.nodes.messages import (
    Busy,
    Credit,
    Elsewhere,
    Get,
    Go,
    Object,
    Priority,
    Put,
    key_id,
)
from cotune.storage.checkpoints.nodes.wire import FRAME_BYTES, Wire
from cotune.transport.pacer import Pacer

# How long a copy from another pod waits for this pod's workers to begin bringing the same bytes.
PRESEED_PATIENCE_S = 5.0

_PRESEED_KEPT_S = 600.0
_POLL_S = 0.05


class Activity:
    """What a request's heartbeats say."""

    def __init__(self) -> None:
        self.progress = Progress()
        self.turn: Turn | None = None

    @property
    def heartbeat(self) -> Busy:
        is_queued = self.progress.is_queued or bool(self.turn and self.turn.is_queued)
        return Busy(self.progress.moved, is_queued)


class Transfers:
    def __init__(
        self, disk: Disk, peers: Peers, caller: Caller, pods: tuple[PodTable, ...]
    ) -> None:
        self._disk, self._peers, self._caller, self._caps = disk, peers, caller, Caps(peers, pods)
        self.turns, self._buffer_s = Turns(), peers.directory.buffer_s
        self._preseeds: dict[tuple[object, ...], tuple[Path, float]] = {}
        # The preseeds under way, with their buckets; and by bucket, when one last ended.
        self._preseeding: dict[Wire, tuple[str, Activity]] = {}
        self._preseeded_at: dict[str, float] = {}
        # Copies that could share a file come one by one, so that only the first takes room.
        self._forks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def put(self, wire: Wire, request: Put, activity: Activity, is_record: bool) -> None:
        disk, described = self._disk, request.object
        disk.check_wanted(described)
        if self._peers.membership.own.state != State.ACTIVE:
            raise Failure("it is being drained")
        with self.turns.enter(request.priority, described.bucket, described.size) as turn:
            activity.turn = turn
            if request.is_preseed:
                return await self._put_preseed(wire, described, activity)
            if described.id in disk.held and await disk.verify(described, turn):
                return disk.check_wanted(described)
            in_turn = self._forks[described.digest] if described.is_moved else asyncio.Lock()
            async with in_turn, disk.drafting(described) as draft:
                if request.has_preseed:
                    await self._await_preseed(described, activity.progress)
                if not await self._find_same_bytes(described, draft, turn):
                    pod = request.unbooked_from
                    pacer = None if pod is None or is_record else self._caps.coming_from(pod)
                    await self._receive(wire, described, draft, activity, is_record, pacer)
                await disk.keep(draft, described)

    async def get(self, wire: Wire, request: Get, activity: Activity) -> None:
        if not (described := self._disk.find(request.bucket, request.key, request.digest)):
            wanted, peers = key_id(request.bucket, request.key), self._peers.in_touch
            holders = tuple(number for number, peer in peers.items() if wanted in peer.keys)
            raise Elsewhere("it has no such object", holders)
        stop = min(request.stop, described.size)
        start, pacer = min(request.start, stop), None
        if request.crosses_spine:
            pacer = self._caps.towards(request.pod) if request.floor is None else None
            wire.yield_to_tenants(self._buffer_s, pacer.floor if pacer else request.floor or 0.0)
        paid, sent, is_paid = inf if request.floor is None else 0, 0, asyncio.Event()
        wire.silence_s = inf

        async def listen() -> None:
            nonlocal paid
            while True:
                paid += (await wire.receive(Credit)).size
                is_paid.set()

        def within_credit(piece: memoryview) -> memoryview:
            return piece[: int(min(len(piece), paid - sent))]

        def offer(piece: memoryview) -> int:
            nonlocal sent
            sent += (count := wire.offer(within_credit(piece)))
            return count

        async def send(pieces: AsyncGenerator[memoryview]) -> None:
            nonlocal sent
            async with contextlib.aclosing(pieces):
                async for piece in pieces:
                    while piece:
                        while not (part := within_credit(piece)):
                            is_paid.clear()
                            await is_paid.wait()
                        await wire.write(part, pacer)
                        sent, piece = sent + len(part), piece[len(part) :]

        with self.turns.enter(Priority.RESTORE, request.bucket, stop - start) as turn:
            activity.turn = turn
            is_first_part = request.digest and not start and stop < described.size
            if is_first_part and not await self._disk.verify(described, turn):
                raise Elsewhere("its copy is corrupt")
            await wire.send(Go(stop - start))
            pieces = self._disk.read(described, turn, start, stop, may_share=True, offer=offer)
            await beside(send(pieces), listen())

    async def copy(self, request: Put, target: Member, activity: Activity) -> None:
        """Return once the target has it. If it had it before, it has read it again."""
        described, own = request.object, self._peers.membership.own
        if self._disk.held.get(described.id) != described:
            self._disk.check_wanted(described)
            raise Failure("it no longer has its copy")
        crosses = target.may_meet_tenants(own.pod)
        pacer, own_failure = self._caps.towards(target.pod) if crosses else None, None

        async def write(wire: Wire) -> None:
            nonlocal own_failure
            if pacer:
                wire.yield_to_tenants(self._buffer_s, pacer.floor)
            pieces = self._disk.read(described, turn, offer=wire.offer)
            try:
                async with contextlib.aclosing(pieces):
                    async for piece in pieces:
                        await wire.write(piece, pacer)
            except Failure as failure:
                raise (own_failure := Failure(str(failure))) from None
            with turn.on_the_network():
                await wire.flush()

        with self.turns.enter(request.priority, described.bucket, described.size) as turn:
            activity.turn = turn
            try:
                await self._caller.put(target, request, write, activity.progress)
            except Failure as failure:
                raise own_failure or AtTarget(failure) from None

    async def drop_unused_preseeds(self) -> None:
        before = time.monotonic() - _PRESEED_KEPT_S
        self._preseeded_at = {job: at for job, at in self._preseeded_at.items() if at > before}
        old = [content for content, (_, at) in self._preseeds.items() if at < before]
        await self._disk.remove_files(*(self._preseeds.pop(content)[0] for content in old))

    async def _receive(
        self,
        wire: Wire,
        described: Object,
        draft: Path,
        activity: Activity,
        is_record: bool,
        pacer: Pacer | None = None,
    ) -> None:
        progress, turn = activity.progress, activity.turn
        assert turn

        def counted(count: int) -> int:
            progress.moved += count
            self._disk.check_wanted(described)  # Or it would keep a slow spine from the live ones.
            return count

        async def source(room: memoryview) -> int:
            if not progress.moved:  # Only now has it been given its room.
                await wire.send(Go(described.size, pacer.bucket.rate if pacer else inf))
            if not (count := await wire.receive(None, room[:FRAME_BYTES])):
                raise ConnectionError("it sent no data")
            if pacer:  # Each caller keeps to that rate, but there may be many.
                await pacer.spend(count)
            return counted(count)

        def take(room: memoryview) -> int:
            return 0 if pacer else counted(wire.take(room[:FRAME_BYTES]))

        self._check_room(described, is_record)
        await turn.take()
        self._check_room(described, is_record)
        try:
            await direct.write(draft, described, source, turn, take)
        except Corrupt:
            raise Failure("it arrived unlike its hash") from None

    def _check_room(self, described: Object, is_record: bool) -> None:
        """A leader's records may use the room that is kept."""
        if described.size > max(0, self._disk.spare_bytes) and not is_record:
            self._disk.health.note_no_room(described.size)
            raise Full("its disk is full")

    async def _find_same_bytes(self, described: Object, draft: Path, turn: Turn) -> bool:
        if preseed := self._preseeds.pop(_content(described), None):
            await direct.on_disk(preseed[0].rename, draft)
            return True
        like = self._disk.find_like(described)
        if like and like.size == described.size and await self._disk.verify(like, turn):
            return await self._disk.borrow(like, draft)
        return False

    async def _put_preseed(self, wire: Wire, described: Object, activity: Activity) -> None:
        def is_needless() -> bool:
            is_held = self._disk.find(described.bucket, described.key, described.digest)
            return bool(is_held) or _content(described) in self._preseeds

        self._preseeding[wire] = described.bucket, activity
        try:
            async with self._disk.drafting(described) as draft:
                if not is_needless():
                    await self._receive(wire, described, draft, activity, is_record=False)
                if not is_needless():
                    kept = draft.rename(self._disk.new_draft())
                    self._preseeds[_content(described)] = kept, time.monotonic()
        finally:
            del self._preseeding[wire]
            self._preseeded_at[described.bucket] = time.monotonic()

    async def _await_preseed(self, described: Object, progress: Progress) -> None:
        """For as long as the job's preseeds advance here, or wait their turn."""
        last, job, progress.is_queued = time.monotonic(), described.bucket, True
        while _content(described) not in self._preseeds:
            now, last = time.monotonic(), max(last, self._preseeded_at.get(job, -inf))
            for wire, (bucket, activity) in self._preseeding.items():
                if bucket == job:
                    last = now if activity.heartbeat.is_queued else max(last, wire.heard_at)
            if now > last + PRESEED_PATIENCE_S:
                break
            await asyncio.sleep(_POLL_S)
        progress.is_queued = False


def _content(described: Object) -> tuple[object, ...]:
    return described.bucket, described.key, described.size, described.digest
