"""Which shards one worker reads from the store, or makes for it, in one generation."""

import zlib
from collections.abc import Sequence
from functools import cached_property

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Position
from cotune.core.entries import Shard
from cotune.storage.checkpoints import Pacer, Store
from cotune.worker.context import Context
from cotune.worker.core.handover import uploaders
from cotune.worker.core.round_messages import OwnPart, Start, Uploaded
from cotune.worker.core.slices import can_make
from cotune.worker.recovery.saved_parts import SavedParts
from cotune.worker.recovery.uploader import Uploader, Weighted, open_store
from cotune.worker.trainer import ChecksState, HasOwnPart, HasPodShard, Unsavable


def download_weight(plan: Plan, rank: int, store_pod: int | None) -> float:
    """One rank of each other pod downloads, all up the store's link, so they split one grant."""
    return (plan.share(rank) or 1.0) * sum(pod != store_pod for pod in plan.pods)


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
        self._saved_parts: bytes | None = None
        self._placement, self._trainer = context.placement, context.trainer
        self._pacer, self.uploader = pacer, uploader
        uploader.enter(plan, pacer, start.upload)
        # On the lead: the ranks' own parts, by the generation and step of their snapshot.
        self._gathered: dict[tuple[int, int], dict[int, bytes]] = {}
        self._plan, self._store_pod = plan, self._placement.store_pod
        self._weight = download_weight(plan, self._placement.rank, self._store_pod)
        self._parts, self._slices = parts, context.slices
        parts.allowance.follow(pacer and Weighted(pacer, self._weight))
        self._checks = self._trainer if isinstance(self._trainer, ChecksState) else None
        # The rank that is to make shard 0, if one has been chosen.
        self._first: int | None = None

    @cached_property
    def _source(self) -> Store:
        return open_store(self._placement, self._pacer and Weighted(self._pacer, self._weight))

    async def download(self, shard: Shard) -> bytes:
        return await self._source.get(shard)

    async def saved_parts(self) -> bytes:
        """On the lead: of the checkpoint that this generation began with."""
        if self._checkpoint and self._saved_parts is None:
            self._saved_parts = await self._parts.get(self._checkpoint.shards[-1])
        return self._saved_parts or b""

    def candidacy(self) -> bytes | None:
        """An offer to make shard 0, which has the script's objects, in a generation that saves."""
        rank, is_interrupted = self._placement.rank, self._checks and self._checks.is_interrupted
        is_able = rank in uploaders(self._plan, self._store_pod) and not is_interrupted
        return str(rank).encode() if is_able else None

    def choose(self, candidacy: bytes) -> None:
        self._first = int(candidacy) if candidacy else None

    def _uploaders(self, apart: bool, chosen: Sequence[int]) -> list[int]:
        ranks = uploaders(self._plan, self._store_pod, apart, chosen[0] if chosen else self._first)
        return [each for each in ranks if each in chosen] or ranks

    async def snapshot(self, position: Position, apart: bool, chosen: Sequence[int]) -> None:
        """Take this rank's shards now, and upload them behind the steps that follow."""
        trainer, rank, ranks = self._trainer, self._placement.rank, self._uploaders(apart, chosen)
        count, make = trainer.shards - isinstance(trainer, HasOwnPart), trainer.snapshot
        mine = [index for index in range(count) if ranks[index * len(ranks) // count] == rank]
        if self._slices:
            able = [
                *ranks,
                *uploaders(self._plan, self._store_pod),
                *filter(self._plan.share, self._plan.ranks),
            ]
            makers = [
                next((it for it in able if can_make(it, n, self._slices)), None)
                for n in range(count)
            ]
            mine = [index for index, maker in enumerate(makers) if maker == rank]
            if mine and None in makers:
                why = "no worker that holds one of its slices can reach a store inside its pod"
                return self.uploader.report(Uploaded(*position, mine[0], None, why))
        heads: list[int] = []
        if apart and isinstance(trainer, HasPodShard):
            make, pods = trainer.snapshot_apart, sorted(self._plan.pods.items())
            heads = [pod.head for _, pod in pods if ranks[0] not in pod.ranks]
            mine += [trainer.shards + heads.index(rank)] if rank in heads else []
        self.uploader.begin(len(heads))
        if not mine:
            return
        try:
            if self._checks:
                await self._checks.vouch(has_first_shard=0 in mine)
        except Unsavable as error:
            return self.uploader.report(Uploaded(*position, mine[0], None, str(error)))
        shards = {index: await make(index) for index in mine}
        self.uploader.add(position, shards, None)

    def gather(self, part: OwnPart, of_absent: dict[int, bytes]) -> None:
        """On the lead, which can always upload: it is in the store's pod, or holds a grant."""
        assert isinstance(self._trainer, HasOwnPart)
        newest = max([(part.generation, part.step), *self._gathered])
        if (part.generation, part.step) < newest:
            return
        parts = self._gathered.get(newest, {})
        self._gathered = {newest: parts}
        is_news, parts[part.rank] = part.rank not in parts, zlib.decompress(part.content)
        if is_news and len(parts) == len(self._participants):
            last, own_step = self._trainer.bundle_all(parts | of_absent), self._trainer.own_step
            self.uploader.add(newest, {self._trainer.shards - 1: last}, own_step)

    def close(self) -> None:
        self.uploader.leave()
        self._parts.allowance.follow(None)
