"""Which shards one worker reads from the store, or makes for it, in one generation."""

import zlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import cached_property
from itertools import zip_longest
from math import inf

import numpy as np
from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Position
from cotune.core.entries import Shard
from cotune.core.errors import WeightsDiffer
from cotune.storage.checkpoints import Pacer, Store
from cotune.storage.checkpoints.wholeness import with_life
from cotune.worker.context import Context
from cotune.worker.core.handover import preseed_of, uploaders
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.core.round_messages import OwnPart, Start, Uploaded
from cotune.worker.core.slices import can_make
from cotune.worker.recovery.room import LARGE_BYTES
from cotune.worker.recovery.saved_parts import SavedParts
from cotune.worker.recovery.uploader import Uploader, Weighted, open_store
from cotune.worker.trainer import (
    Blob,
    ChecksState,
    HasOwnPart,
    HasPodShard,
    Snapshot,
    TakesRoom,
    TakesSnapshots,
    Unsavable,
)

# By then the leader has given up an unacknowledged snapshot, so the next launch will go back.
_CROSSING_PATIENCE_S = 15.0
# A tally holds so much of a hash exactly.
_HASHES = 1 << 24


def download_weight(plan: Plan, rank: int, near_pods: Collection[int] | None) -> float:
    """One rank of each other pod downloads, all up the store's link, so they split one grant."""
    return (plan.share(rank) or 1.0) * max(1, len(plan.pods.keys() - set(near_pods or ())))


class Shards:
    def __init__(
        self,
        context: Context,
        plan: Plan,
        start: Start,
        pacer: Pacer | None,
        uploader: Uploader,
        parts: SavedParts,
    ) -> None:
        self._participants, self._checkpoint = plan.ranks, start.checkpoint
        self._is_apart, self._life = start.is_apart, start.life
        self._saved_parts: bytes | None = None
        self._placement, self._trainer = context.placement, context.trainer
        self._pacer, self.uploader = pacer, uploader
        uploader.enter(plan, pacer, start.upload, start.saving)
        # On the lead: the ranks' own parts, by the generation and step of their snapshot.
        self._gathered: dict[tuple[int, int], dict[int, bytes]] = {}
        # The trainer's counts at its own. A copy in memory may move those before the others come.
        self._counts = 0, 0
        self._plan, self._near_pods = plan, self._placement.near_pods
        self._weight = download_weight(plan, self._placement.rank, self._near_pods)
        self.machine = plan.pod(self._placement.rank).machine(self._placement.rank)
        self._parts, self._slices = parts, context.slices
        parts.allowance.follow(pacer and Weighted(pacer, self._weight))
        self._checks = self._trainer if isinstance(self._trainer, ChecksState) else None
        self._script = self._trainer if isinstance(self._trainer, TakesSnapshots) else None
        # Those whose scripts may not be done with the step. They make no shard.
        self._unfinished: set[int] = set()
        # Some script is busy, so each rank gives the snapshot that it has `taken`, if it has one.
        self.lacks_scripts, self._holdings = False, context.holdings
        self.taken: Snapshot | None = None
        # This rank's is busy and has none, so nothing may be asked of its trainer.
        self.is_left_out = False
        self._shared = self._trainer.shards - isinstance(self._trainer, HasOwnPart)
        if self._placement.keeps_checkpoints and self._bytes_of(self._shared) >= LARGE_BYTES:
            makers = self._makers(self._uploaders(False, ()))
            copiers = [*makers, *self._preseeds(makers).values()]
            uploader.expect(self._bytes_of(copiers.count(self._placement.rank)))

    @cached_property
    def _source(self) -> Store:
        placement = self._placement
        if self._checkpoint and self._checkpoint.is_crossing:
            placement = replace(placement, patience=min(placement.patience, _CROSSING_PATIENCE_S))
        return open_store(placement, self._pacer and Weighted(self._pacer, self._weight))

    async def download(self, shard: Shard, room: memoryview) -> Blob:
        return await self._source.get_into(shard, room)

    async def saved_parts(self) -> bytes:
        """On the lead: of the checkpoint that this generation began with."""
        if self._checkpoint and self._saved_parts is None:
            self._saved_parts = await self._parts.get(self._checkpoint.shards[-1])
        return self._saved_parts or b""

    @property
    def is_unfinished(self) -> bool:
        return self._placement.rank in self._unfinished

    def tally(self, snapshot: Snapshot | None, is_busy: bool, digest: int) -> bytes:
        """For a generation that saves. Its sum tells all ranks where each one's script is."""
        self.taken, self.is_left_out = snapshot, is_busy and not snapshot
        by_rank = np.zeros((self._placement.workers, 3), TALLY_TYPE)
        number, digest = (snapshot.number, snapshot.digest) if snapshot else (0, digest)
        by_rank[self._placement.rank] = is_busy, number, digest % _HASHES
        return by_rank.tobytes()

    def choose(self, tally: bytes, uploads: bool) -> None:
        """The ranks that have come furthest make the shards."""
        rows = np.frombuffer(tally, TALLY_TYPE).reshape(-1, 3).tolist()
        self.lacks_scripts = any(is_busy for is_busy, *_ in rows)
        self._holdings.may_need_snapshot &= self.lacks_scripts and uploads
        if not self.lacks_scripts:
            self.taken = None
            return self._script.drop_snapshot() if self._script else None
        told = ((rank, *rows[rank]) for rank in self._participants)
        held = {rank: (at or inf, its) for rank, is_busy, at, its in told if at or not is_busy}
        furthest, digest = max(held.values(), default=(0, 0))
        if any(at == furthest and its != digest for at, its in held.values()):
            raise WeightsDiffer("the workers' weights differ before the first step")
        # No other rank could stand in for one that holds a slice, or is all of a streaming pod.
        least = 0 if self._is_apart or self._slices else furthest
        able = (rank for rank, (at, its) in held.items() if at >= least and its == digest)
        self._unfinished = set(self._participants).difference(able)

    @property
    def needs_other_lead(self) -> bool:
        """Some ranks could make the shards, but none may upload unless it heads its pod."""
        pods = [pod.ranks for pod in self._plan.pods.values() if self._is_apart]
        if any(self._finished(pod) and self._maker_in(pod) in self._unfinished for pod in pods):
            return True
        return bool(self._finished(self._participants)) and not self._uploaders(False, ())

    def _finished(self, ranks: Iterable[int]) -> list[int]:
        return [rank for rank in ranks if rank not in self._unfinished]

    def _uploaders(self, apart: bool, chosen: Sequence[int]) -> list[int]:
        first = chosen[0] if chosen else None
        plan, near = self._plan, self._near_pods
        if self._unfinished and not self._finished(uploaders(plan, near)):
            near = frozenset()  # The gateways of other pods hold a grant.
        if self._unfinished and (first is None or first in self._unfinished):
            first = next(iter(self._finished(uploaders(plan, near))), None)
        ranks = self._finished(uploaders(plan, near, apart, first))
        return [each for each in ranks if each in chosen] or ranks

    def _makers(self, ranks: Sequence[int]) -> list[int | None]:
        """By shard."""
        plan, count = self._plan, self._shared
        if ranks and not self._slices:
            return [ranks[index * len(ranks) // count] for index in range(count)]
        able = [*ranks, *uploaders(plan, self._near_pods), *filter(plan.share, plan.ranks)]
        able = self._finished(able)
        return [
            next((it for it in able if can_make(it, n, self._slices)), None) for n in range(count)
        ]

    def _maker_in(self, pod: Sequence[int]) -> int:
        """Of a streaming pod's own shard: its head, unless that is unfinished and another can."""
        able = {*uploaders(self._plan, self._near_pods), *filter(self._plan.share, pod)}
        return next((rank for rank in self._finished(pod) if rank in able), pod[0])

    def _preseeds(self, makers: Sequence[int | None]) -> dict[int, int]:
        """By shard, a rank of another pod that makes it too."""
        store, plan, found = self._placement.ticket.store, self._plan, dict[int, int]()
        for index, maker in enumerate(makers):
            pod = preseed_of(plan, store.pods, maker) if store and maker is not None else None
            # The first may differ by rank, and is then awaited in vain. No end must wait for that.
            if pod is not None and (index or not self.uploader.is_last):
                there = self._finished(plan.pods[pod].ranks)
                able = [it for it in there if can_make(it, index, self._slices)]
                found |= {index: able[-index % len(able)]} if able else {}
        return found

    def _bytes_of(self, shards: int) -> int:
        trainer = self._trainer
        return trainer.state_bytes * shards // self._shared if isinstance(trainer, TakesRoom) else 0

    async def snapshot(self, position: Position, apart: bool, chosen: Sequence[int]) -> None:
        """Take this rank's shards now, and upload them behind the steps that follow."""
        trainer, rank, ranks = self._trainer, self._placement.rank, self._uploaders(apart, chosen)
        if self._unfinished and self.needs_other_lead:
            return
        pods = [pod.ranks for _, pod in sorted(self._plan.pods.items())] * apart
        if not (ranks and all(map(self._finished, pods))):
            why = f"no script{' of some pod' * bool(ranks)} is done with the step"
            return self.uploader.report(Uploaded(*position, 0, None, why))
        makers = self._makers(ranks)
        mine = [index for index, maker in enumerate(makers) if maker == rank]
        if mine and None in makers:
            why = "no worker that holds one of its slices can reach a store inside its pod"
            why += " and is done with the step" * bool(self._unfinished)
            return self.uploader.report(Uploaded(*position, mine[0], None, why))
        heads: list[int] = []
        if apart and isinstance(trainer, HasPodShard):
            # Pods that have not settled each add what they have yet to land.
            heads = [self._maker_in(it) for it in pods if self.lacks_scripts or ranks[0] not in it]
            mine += [trainer.shards + heads.index(rank)] if rank in heads else []
        self.uploader.begin(len(heads))
        try:
            if mine:
                await self._vouch(apart)
        except Unsavable as error:
            return self.uploader.report(Uploaded(*position, mine[0], None, str(error)))
        await self._take(position, apart, mine, {} if apart else self._preseeds(makers))

    async def _vouch(self, apart: bool) -> None:
        if apart and self.lacks_scripts and self._script:
            self.taken = self.taken or await self._script.take_snapshot()
            if self.taken.pods != tuple(sorted(self._plan.pods)):
                raise Unsavable("its snapshot is of other streaming pods")
        if self.taken and self.taken.objection:
            raise Unsavable(self.taken.objection)
        if self._checks and not self.taken:
            await self._checks.vouch()

    async def _take(
        self, position: Position, apart: bool, mine: Sequence[int], preseeds: Mapping[int, int]
    ) -> None:
        """If no step waits for the copies, each shard leaves as soon as it is made."""
        uploader = self.uploader
        preseeded = [index for index, rank in preseeds.items() if rank == self._placement.rank]
        order = [
            index for pair in zip_longest(mine, preseeded) for index in pair if index is not None
        ]
        if (size := self._bytes_of(len(order))) >= LARGE_BYTES:
            await uploader.staging.begin(size)
        lent: dict[int, list[Blob]] = {}
        if self.taken:
            held = self.taken.shards_apart if apart else self.taken.shards
            lent = {index: [*held[min(index, self._shared)]] for index in order}
        elif order and isinstance(self._trainer, TakesRoom):
            lent = await self._trainer.lend_snapshot(order, apart)
        is_one_by_one = uploader.is_last and size >= LARGE_BYTES
        for batch in ([index] for index in order) if is_one_by_one else [order]:
            if lent:
                made = await uploader.staging.copy(*map(lent.pop, batch))
            else:
                made = [await self._make(index, apart) for index in batch]
            shards = dict(zip(batch, made, strict=True))
            # A small one is quicker to cross than to await, unless the spine is flooded.
            least = LARGE_BYTES * uploader.is_last
            large = {n for n, data in shards.items() if len(data) >= least}
            for each in large.intersection(preseeded):
                uploader.preseed(position, shards[each])
            pods = {n: self._plan.pod_of[preseeds[n]] for n in large.intersection(preseeds)}
            if own := {n: data for n, data in shards.items() if n in mine}:
                uploader.add(position, own, None, pods)

    async def _make(self, index: int, apart: bool) -> Blob:
        trainer = self._trainer
        if apart and isinstance(trainer, HasPodShard):
            return await trainer.snapshot_apart(index)
        return await trainer.snapshot(index)

    async def own_part(self) -> bytes:
        assert isinstance(self._trainer, HasOwnPart)
        if not (self._script and (self.taken or self.is_left_out)):
            return await self._trainer.own_part()
        if part := self._script.part_without_script(self.taken):
            return part
        backup = self._holdings.backups.get(self._placement.rank)  # As for an absent rank.
        return backup.content if backup else b""

    def gather(self, part: OwnPart, of_absent: dict[int, bytes]) -> None:
        """On the lead, which can always upload: it is in the store's pod, or holds a grant."""
        assert isinstance(self._trainer, HasOwnPart)
        newest = max([(part.generation, part.step), *self._gathered])
        if (part.generation, part.step) < newest:
            return
        parts = self._gathered.get(newest, {})
        self._gathered = {newest: parts}
        is_news, parts[part.rank] = part.rank not in parts, zlib.decompress(part.content)
        if is_news and part.rank == self._placement.rank:
            self._counts = self._trainer.part_step, self._trainer.own_step
        if is_news and len(parts) == len(self._participants):
            part_step, own_step = self._counts
            given = {rank: its for rank, its in parts.items() if its}
            last = with_life(self._trainer.bundle_all(part_step, given | of_absent), self._life)
            self.uploader.add(newest, {self._trainer.shards - 1: last}, own_step)

    def close(self) -> None:
        self.uploader.leave()
        self._parts.allowance.follow(None)
