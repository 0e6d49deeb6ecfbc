"""Brings one worker to the state that a generation starts from, and serves it to the others."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Position
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.history.events import PodWeightsHeld
from cotune.storage.checkpoints import Pacer
from cotune.worker.context import Context
from cotune.worker.core.handover import copied_shards
from cotune.worker.core.round_messages import Held, Start, Stashed
from cotune.worker.recovery import landing
from cotune.worker.recovery.busy_script import Busy, BusyScript
from cotune.worker.recovery.relay import Relay
from cotune.worker.recovery.room import LARGE_BYTES
from cotune.worker.recovery.shards import Shards
from cotune.worker.recovery.staging import Staging
from cotune.worker.trainer import (
    ANY_STEP,
    Arrivals,
    Blob,
    ChecksState,
    HasOwnPart,
    HasPodShard,
    Snapshot,
    Streams,
    TakesRoom,
    TakesSnapshots,
    Unites,
    Unsavable,
)


class Opening:
    def __init__(self, context: Context) -> None:
        self._placement, self._trainer = context.placement, context.trainer
        self._holdings, self._recorder = context.holdings, context.recorder
        self._has_rank_state, self._slices = context.has_rank_state, context.slices
        self._script, self._is_hosted = BusyScript(context), context.spec.even_shares
        # If set, what it makes or lends comes from this, and not from the script's thread.
        self._busy: Busy | None = None
        self.relay = Relay(context, self._holdings.room)
        # The trainer has been told to load another state, and is waiting for so many shards of it.
        self._restoring, self._awaited = False, 0

    async def take_up(
        self,
        start: Start,
        shards: Shards,
        pacer: Pacer | None,
        catch_up: Callable[[Arrivals | None], Awaitable[None]],
    ) -> int:
        """Returns the digest. `catch_up` is called first, with any landing that is owed."""
        self._holdings.stash.life = start.life
        carried, checkpoint, landed = start.carried, start.checkpoint, self._holdings.landed
        if carried and (opening := self._holdings.opening) and opening.position == carried.position:
            self._holdings.live, self._holdings.digests = opening, None
        if checkpoint and isinstance(self._trainer, TakesRoom):
            self._trainer.has_checkpoint = True
        stored = checkpoint.shards if checkpoint and not carried else ()
        resumed, pieces, parts = asyncio.Event(), len(start.sources), self._trainer.shards
        by_rank = [start.saved_parts] * self._placement.workers
        by_part = [source for source in start.optimizers.values() for _ in range(parts)]
        sources = *start.sources, start.landing, *by_rank, *by_part
        of_pods, united = range(len(sources) - len(by_part), len(sources)), dict[int, Blob]()

        async def read(index: int) -> Sequence[Blob]:
            if index in of_pods:
                assert isinstance(self._trainer, Unites)
                await resumed.wait()
                return await self._trainer.lend_optimizer(of_pods.index(index) % parts)
            if index > pieces:  # One for each rank, as all of them may take long over the spine.
                assert isinstance(self._trainer, HasOwnPart)
                last = await shards.saved_parts()
                return [last and self._trainer.part_in(last, index - pieces - 1)]
            if index == pieces and start.lags:
                stash = self._holdings.stash
                assert carried and stash.found
                has_landed = stash.found.progress == carried.progress
                return landing.pack_stash(stash.shards, b"" if has_landed else stash.update)
            if index == pieces:
                assert landed
                return [landing.pack(landed[1])]
            await resumed.wait()
            if carried is None:
                return [await self._download(index, stored[index], shards)]
            if carried.stashed:
                return [self._holdings.stash.shards[index if index < pieces - 1 else -1]]
            if not holds_it:
                return [self._holdings.read_copy(index)]
            if unites:  # It restores that state itself, while others may still be reading.
                return [united.pop(index, None) or await self._make(index, carried.position)]
            return await self._lend(index, carried.position, stays_apart)

        slices = self._slices and pieces - 2
        self.relay.start(sources, read, stored, pacer, slices, shards.machine, of_pods)
        await catch_up(landing.unpack(await self.relay.get(pieces)) if start.lands else None)
        live, is_live = self._holdings.live, carried and carried.shards is None
        holds_it = carried and is_live and live and live.position == carried.position
        digest = await self._resume() if holds_it else 0
        if holds_it and start.has_latecomers and not start.saving:
            self._go_back_to_snapshot()
        # Pods that were apart either each stream on, or all take one pod's own weights.
        stays_apart = bool(carried and is_live and carried.apart)
        unites = bool(holds_it and live and live.apart and not stays_apart)
        if carried and unites and not any(start.sources):
            await self.record_pod_weights(carried.position)
            united |= await self._unite(dict(zip(start.optimizers, of_pods[::parts], strict=True)))
        resumed.set()
        if holds_it and (self._slices or not (unites or self._busy or any(start.sources))):
            return digest
        self._own_shards = await self._find_own_parts(start)
        if isinstance(self._trainer, Streams):
            self._trainer.keep_optimizer(bool(stays_apart and carried and carried.keeps_optimizer))
        if isinstance(self._trainer, HasPodShard):
            self._trainer.stay_apart(start.is_apart)
            own = landing.unpack_stash(await self.relay.get(pieces)) if start.lags else ([], b"")
            self._trainer.keep_stashed(*own)
        if isinstance(self._trainer, ChecksState):
            self._trainer.go_back_to(start.moment)
        self._restoring, self._start = True, start
        self._holdings.landed = self._holdings.opening = None
        count = len(start.sources) + len(self._own_shards)
        digest = await self._trainer.restore(self._fetch if count else None, count)
        self._restoring, self._holdings.digests = False, None
        self._holdings.room.downloaded = {}  # A load takes their memory over.
        self._holdings.live = carried if carried and carried.shards is None else None
        if self._holdings.live and not holds_it:  # Its copy may be of a path that the job has left.
            self._holdings.drop_copy()
        return digest

    async def _unite(self, firsts: Mapping[int, int]) -> dict[int, Blob]:
        """The shards that all are to take. `firsts` has the relay's number for each pod's parts."""
        if not isinstance(self._trainer, Unites):
            return {}

        async def fetch(part: int) -> dict[int, Blob]:
            found = await asyncio.gather(*(self.relay.get(it + part) for it in firsts.values()))
            return dict(zip(firsts, found, strict=True))

        lent = await self._trainer.lend_united(fetch, self._busy.snapshot if self._busy else None)
        made = dict[int, Blob]()
        while lent:  # Each goes straight to where the machine's other workers can map it.
            parts, index = lent.pop(), len(lent)
            made[index] = room = await self.relay.room_for(index, sum(map(len, parts)))
            await _fill(room, parts)
        return made

    def _go_back_to_snapshot(self) -> None:
        """A rank that returns has its own part from before an evaluation, so all repeat that."""
        is_able = self._holdings.may_need_snapshot and not (self._slices or self._is_hosted)
        if (snapshot := is_able and self._script.snapshot()) and snapshot.is_repeated:
            self._busy = Busy(snapshot)

    async def _download(self, index: int, shard: Shard, shards: Shards) -> Blob:
        kept = self._holdings.room.downloaded
        if shard in kept:  # A copy, as other workers may have mapped it.
            data: Blob = bytes(kept[shard])
        else:
            data = await shards.download(shard, await self.relay.room_for(index, shard.size))
        if not self._slices:  # No worker has room for all.
            kept[shard] = data
        return data

    async def _resume(self) -> int:
        """It tells `cotune check` of weights that the script has written since their step."""
        trainer, applied = self._trainer, self._holdings.digests
        if not (self._placement.history and applied and isinstance(trainer, Streams)):
            return await trainer.resume()
        scripts, digest = await trainer.agreed_digests(), await trainer.resume()
        if digest in scripts - {applied.shared}:
            self._recorder.record(PodWeightsHeld, self._placement.rank, *applied.position, digest)
        return digest

    async def _find_own_parts(self, start: Start) -> list[bytes | None]:
        """What exists of this rank's own, beside a state that is another's. None is in memory."""
        trainer, rank, saved = self._trainer, self._placement.rank, start.checkpoint
        if not isinstance(trainer, HasOwnPart):
            return []
        found: list[bytes | None] = []
        if start.backup:
            found.append(trainer.bundle(ANY_STEP, {rank: start.backup}))
        carried, live = start.carried, self._holdings.live
        is_anothers = bool(carried and start.sources[-1])
        if live:
            # An opening that was cut short has left it the same step, under an earlier position.
            return [*found, None] if is_anothers and (self._has_rank_state or self._busy) else found
        if start.has_stashed_part:
            own = trainer.part_in(bytes(self._holdings.stash.shards[-1]), rank)
        elif alone := self._holdings.stash.own_part_of(start.progress):
            own = trainer.part_in(alone, rank)
        elif is_anothers and carried and saved and saved.step == carried.position[1]:
            own = bytes(await self.relay.get(len(start.sources) + 1 + rank))
        elif is_anothers and self._has_rank_state and not (carried and carried.stashed):
            raise CotuneError(f"{self._holdings.stash.path} is of a deleted job; remove it")
        else:
            return found
        return [*found, own] if own else found

    def opened(self, keeps_copy: bool) -> None:
        """Every worker holds the state."""
        self.relay.close()
        self._holdings.room.clear()
        self._holdings.stash.unload()
        self._holdings.digests = self._busy = None
        if not keeps_copy:
            self._holdings.drop_copy()

    def interrupted(self) -> None:
        if self._restoring and not self._awaited:
            self._holdings.live = None
            self._holdings.room.downloaded = {}

    async def copy(self, plan: Plan) -> None:
        """This rank's part of the state after the last step. The old copy goes first, for room."""
        holdings, count = self._holdings, self._trainer.shards
        live, shared = holdings.live, count - isinstance(self._trainer, HasOwnPart)
        assert live
        holdings.drop_copy()
        for index in (
            *copied_shards(plan, self._placement.rank, shared, self._slices),
            *range(shared, count),
        ):
            parts = await self._lend(index, live.position, live.apart)
            await holdings.add_to_copy(live, index, *parts)

    async def stash(self, steady: Callable[[], Held | None]) -> Held | None:
        """Returns what it has kept; nothing if the trainer's state is not `steady`.

        Raises `Unsavable` or an `OSError` if it cannot.
        """
        if not (live := steady()):
            return None

        trainer, staging, kept = self._trainer, Staging(), self._backups
        state = await self._label(live)

        async def make(index: int) -> Blob | None:
            if steady() is not live:
                return None
            shard: Blob
            is_plain = index < trainer.shards - 1 and not (live.pods or self._busy)
            if isinstance(trainer, TakesRoom) and is_plain:
                parts = (await trainer.lend_snapshot([index], apart=False))[index]
                await staging.begin(sum(map(len, parts)))
                (shard,) = await staging.copy(parts)
            else:
                shard = await self._make(index, live.position, kept, of_pod=bool(live.pods))
            return shard if steady() is live else None

        async def make_update() -> bytes | None:
            update = await self._update(live) if steady() is live else None
            return update if steady() is live else None

        if not await self._holdings.stash.keep(state, isinstance(trainer, HasOwnPart), make):
            return None
        if self._holdings.has_sent_next(live):  # It goes last, as few have one.
            await self._holdings.stash.add_update(state, make_update)
        return live

    async def offer_as_stash(self, live: Held) -> None:
        """Between generations. It stays in memory, so no disk is needed. May raise `Unsavable`."""
        state, kept = await self._label(live), self._backups
        made = [
            await self._make(index, live.position, kept, of_pod=bool(live.pods))
            for index in range(state.shards)
        ]
        update = await self._update(live)
        self._holdings.stash.offer(state, made, update, isinstance(self._trainer, HasOwnPart))

    @property
    def _backups(self) -> dict[int, bytes]:
        """With these, one machine's stash will do for ranks that split the data themselves."""
        return {rank: part.content for rank, part in self._holdings.backups.items()}

    async def _label(self, live: Held) -> Stashed:
        """Readies the trainer for a stash, too."""
        trainer, has_backups = self._trainer, len(self._backups) == self._placement.workers
        self._holdings.unlanded = None
        digest = 0

        async def ready() -> None:
            nonlocal digest
            digest = await self._resume()
            if isinstance(trainer, ChecksState):
                await trainer.vouch()
            if live.apart:
                await self.record_pod_weights(live.position)

        self._busy = await self._script.for_stash(ready())
        # One with no snapshot is refused only at the shared shards, and so leaves its generators.
        snapshot = self._busy.snapshot if self._busy else None
        if snapshot and snapshot.objection:
            raise Unsavable(snapshot.objection)
        if snapshot:
            self.record_snapshot(snapshot, live, live.position)
        if self._busy:
            digest = snapshot.digest if snapshot else 0
        pod = self._placement.pod if live.apart else None
        revised = live.revised or (live.revised_before if live.pods else 0)
        variant = revised, live.updated, pod, self._holdings.stash.life
        state = Stashed(live.position, live.progress, self._trainer.shards, *variant, has_backups)
        shares = tuple(live.spread.shares.items()) if live.spread and live.pods else ()
        state = replace(state, digest=digest, pods=live.pods, shares=shares)
        if live.pods and (applied := self._holdings.digests):
            state = replace(state, pod_digest=applied.of_pod)
        return state

    async def _update(self, live: Held) -> bytes:
        """Of the next step, which other pods may have landed."""
        trainer, sent = self._trainer, self._holdings.sent
        if isinstance(trainer, HasPodShard) and sent and self._holdings.has_sent_next(live):
            if self._busy:
                await trainer.resume()
            return await trainer.unlanded_update(sent[1])
        return b""

    async def record_pod_weights(self, position: Position) -> None:
        """So that `cotune check` knows them again, should a generation start from them."""
        assert isinstance(self._trainer, Streams)
        if self._placement.history:
            for digest in await self._trainer.agreed_digests():
                self._recorder.record(PodWeightsHeld, self._placement.rank, *position, digest)

    def record_snapshot(self, snapshot: Snapshot, held: Held | None, position: Position) -> None:
        """The same, and as `_resume`."""
        if not (self._placement.history and held):
            return
        applied, rank = self._holdings.digests, self._placement.rank
        if applied and snapshot.digest in snapshot.digests - {applied.shared}:
            self._recorder.record(PodWeightsHeld, rank, *applied.position, snapshot.digest)
        for digest in snapshot.digests if held.apart else ():
            self._recorder.record(PodWeightsHeld, rank, *position, digest)

    async def _make(
        self,
        index: int,
        position: Position,
        backups: Mapping[int, bytes] | None = None,
        of_pod: bool = False,
    ) -> bytes:
        """Only a stash has `backups`."""
        trainer = self._trainer
        if isinstance(trainer, HasOwnPart) and index == trainer.shards - 1:
            if self._busy and isinstance(trainer, TakesSnapshots):
                own = trainer.part_without_script(self._busy.snapshot)
            else:
                own = await trainer.own_part()
            return trainer.bundle(position[1], {**(backups or {}), self._placement.rank: own})
        if self._busy or (of_pod and isinstance(trainer, Streams)):
            return b"".join(await self._lend(index, position, of_pod))
        return await trainer.snapshot(index)

    async def _lend(self, index: int, position: Position, apart: bool) -> Sequence[Blob]:
        trainer = self._trainer
        is_shared = index < trainer.shards - isinstance(trainer, HasOwnPart)
        if is_shared and self._busy:
            if not (snapshot := self._busy.snapshot):
                raise Unsavable("its script is not done with it")
            return ((apart and snapshot.lent) or snapshot.shards)[index]
        if is_shared and isinstance(trainer, Streams):
            return await trainer.lend(index, apart)
        return [await self._make(index, position)]

    async def _fetch(self, index: int) -> Blob:
        if index >= (count := len(self._start.sources)):
            own, live = self._own_shards[index - count], self._holdings.live
            if own is None:
                assert live
                return await self._make(count - 1, live.position)
            return own
        self._awaited += 1
        shard = await self.relay.get(index)
        self._awaited -= 1
        return shard


async def _fill(room: memoryview, parts: Sequence[Blob]) -> None:
    arrays = [np.frombuffer(part, np.uint8) for part in parts]
    copy = partial(np.concatenate, arrays, out=np.frombuffer(room, np.uint8))
    if len(room) < LARGE_BYTES:
        copy()
    else:
        await asyncio.to_thread(copy)
