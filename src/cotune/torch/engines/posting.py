"""What the step loop asks of the user's thread, and how."""

import asyncio
import logging
from asyncio import Future
from collections.abc import Callable, Mapping, Sequence
from copy import deepcopy
from dataclasses import dataclass
from functools import partial, partialmethod
from queue import SimpleQueue
from typing import Any, TypeVar

from msgspec.structs import replace

from cotune.codecs.streaming import Piece
from cotune.collective import cores
from cotune.core.configuration import Configuration, Setting
from cotune.core.errors import CotuneError, Unsound
from cotune.core.gradients import Floats, Values
from cotune.torch.boundary import StepBoundary
from cotune.torch.checkpoint import own_state, snapshots
from cotune.torch.checkpoint.soundness import Soundness
from cotune.torch.engines.matching import without_digests
from cotune.torch.engines.start import AgreedStart
from cotune.torch.kinds import by_kind
from cotune.torch.learner import Learner
from cotune.torch.rate_limiter import RateLimiter
from cotune.torch.streaming import pod_reports, uniting
from cotune.torch.streaming.streamed import Streamed
from cotune.torch.tensors.memory import dense_bytes
from cotune.torch.twins.twins import Twins
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.core.handover import shard_count
from cotune.worker.recovery.room import LARGE_BYTES
from cotune.worker.trainer import (
    ANY_STEP,
    Applied,
    Arrivals,
    Assignment,
    Blob,
    Commit,
    Contribution,
    Fetch,
    FetchOfPods,
    Hooks,
    Sending,
    Snapshot,
    Unsavable,
)

T = TypeVar("T")

# The weights, two moments and a streaming pod's own weights; and some slack for the rest.
_COPIES_IN_A_STATE, _SLACK_BYTES = 4, 1 << 22

GIVEN_UP = (
    "rank %d cannot save step %d, as %s. Unless another rank can, the steps since the last "
    "checkpoint are done again. To keep them, pass your evaluation to `job.steps(evaluate=...)`, "
    "or call `job.step_done()` on all ranks before other long work, or before you leave the loop"
)

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Compute:
    setting: Setting
    assignment: Assignment
    ready: Callable[[int], None]
    answer: Future[Contribution]
    # The pod's other workers make these passes, so this one must, even if they are cancelled.
    is_binding: bool = False


@dataclass(frozen=True)
class Apply:
    """Part of the script's `commit`. The last part also gives the step's result."""

    work: Callable[[Setting], Updating[tuple[StepResult | None, Any]]]
    answer: Future[Any]


@dataclass(frozen=True)
class Call:
    work: Callable[[], Any]
    assignment: Assignment
    answer: Future[Any]
    # It makes a copy of the script's objects.
    packs: bool = False
    # It must wait until the script asks for its next step.
    follows_script: bool = False
    # It leaves the weights as they are, so their hash still holds.
    only_reads: bool = False


@dataclass(frozen=True)
class Ended:
    error: BaseException | None


class Released:
    """The job is saved, or waiting for that is of no more use."""


Request = Compute | Apply | Call | Ended


class PostingTrainer(Hooks):
    """The step loop's `Trainer`. It only posts requests: no other thread touches the model."""

    def __init__(self, learner: Learner[Any], pod: int, boundary: StepBoundary) -> None:
        self.requests: SimpleQueue[Request | Released] = SimpleQueue()
        self._learner, self._pod, self._boundary = learner, pod, boundary
        self.shapes = learner.gradients.shapes
        self._is_matched = False
        self.join_machine = learner.updater.sharding.join
        self.paired = learner.gradients.bf16.paired
        self.streamed, self.measured = Streamed(learner, pod), learner.gauges.add
        self.kinds = by_kind(learner, self.streamed)
        self.summary_ahead, self.summary_in = self.streamed.summary_ahead, pod_reports.summary_in
        self.twins = Twins(learner)
        self.limiter = RateLimiter()
        self.follow = self.limiter.follow
        self.part_step = self.own_step = 0
        # Not buffers, which may differ by rank, as all must cut the state alike.
        frozen = dense_bytes(learner.gradients.frozen)
        self.state_bytes = _COPIES_IN_A_STATE * self.gradient.nbytes + frozen + _SLACK_BYTES
        # The script has asked for its first step.
        self.is_set_up = self.has_checkpoint = False
        self.start = AgreedStart(learner)
        large = shard_count(learner.workers, self.gradient.nbytes + frozen / _COPIES_IN_A_STATE)
        # The header gets one of its own, as it may differ by rank, and must then cross the spine.
        may_preseed = learner.workers > 1 and self.state_bytes - _SLACK_BYTES >= LARGE_BYTES
        self._shared_shards = large + (large > 1 or may_preseed)
        self.shards = self._shared_shards + 1
        self.elastic, self._assignment = learner.batches.elastic, learner.assignment
        self.has_rank_state = bool(learner.state.extra.objects) or learner.batches.is_irreplaceable
        self._backed_up: dict[str, object] = {}
        self._backup = self._given_backup = b""
        self.soundness = Soundness(learner.gradients.parameters)
        # The step after which the generation began.
        self.opened_at = 0
        # The script is computing its micro-batches. The step loop reads it.
        self.is_in_step = False
        self.has_left = self.is_serving = self.is_ending = self._is_unfinished = False
        # The script has given the last save, which a stash or another save must then equal.
        self._has_ended = False
        self._last_part = b""
        boundary.shards, boundary.stream = self._shared_shards, self.streamed.state
        boundary.objection, self.drop_snapshot = self._objection, boundary.drop
        self._is_fetching = self._keeps_optimizer = self._stays_apart = False
        self._stashed: tuple[Sequence[bytes], bytes] = (), b""

    @property
    def gradient(self) -> Values:
        return self._learner.gradients.arrays(self.sums_in_bf16).gradient

    @property
    def result(self) -> Values:
        return self._learner.gradients.arrays(self.sums_in_bf16).result

    @property
    def noise_share(self) -> float:
        return self._learner.noise_share

    @property
    def gathers(self) -> bool:
        return not self._learner.gradients.shared

    @property
    def alternates(self) -> bool:
        return self._learner.gradients.alternates

    @property
    def first_data(self) -> int:
        return self._learner.first_data

    @property
    def resizable(self) -> int:
        return self._learner.resizer.resizable

    @property
    def _lacks_start(self) -> bool:
        """A job never goes behind a checkpoint, but that may be of an earlier stage."""
        state = self._learner.state
        return (
            self.is_set_up and not state.origin and (bool(state.stage) or not self.has_checkpoint)
        )

    def note_start_if_needed(self) -> None:
        if self._lacks_start:
            self.note_start()

    async def ready_to_join(self) -> None:
        await self._call(self.note_start_if_needed)

    def note_start(self) -> snapshots.Spilled:
        """For a restart before the first checkpoint."""
        if not self._learner.state.origin:
            self.soundness.trust()
        return self.start.note()

    def close(self) -> None:
        self.streamed.close()

    def assign(self, assignment: Assignment) -> None:
        self._assignment = assignment

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        request = Compute(configuration.setting, self._assignment, ready, Future())
        self.requests.put(request)
        return await request.answer

    async def predictions(self, hints: Mapping[int, bytes]) -> Mapping[int, Floats]:
        found = await self.twins.predict(hints)
        self.no_twin = self.twins.trouble
        return found

    async def apply(self, commit: Commit) -> Applied:
        self.twins.has_missed |= commit.missed
        ranks = commit.ranks or self._assignment.participants
        commit, self._is_matched = without_digests(commit, len(ranks))
        applied, gradients = await self._apply(commit), self._learner.gradients
        # An unsent gradient need not last, and a sum that stays in the segment is lent uncopied.
        is_unsent = self._assignment.mirrors or (self._assignment.twinned and not commit.missed)
        if not (is_unsent and gradients.summed is gradients.bf16.whole):
            gradients.alternate()
        self._learner.replica.pod = None
        return self._unless_outlier(applied)

    async def _apply(self, verdict: Commit | Arrivals) -> Applied:
        return await self._in_commit(
            lambda at: self.kinds[at.kind].apply(verdict, at, self._is_matched)
        )

    def _unless_outlier(self, applied: Applied) -> Applied:
        """It raises in the step loop, so that all ranks hear of it whatever the script does."""
        progress = self._learner.state.progress
        if why := self._learner.outliers.verdict(progress.gradient_baseline, progress.finished):
            raise Unsound(why)
        return replace(applied, is_matched=self._is_matched)

    @property
    def broadcasts_buffers(self) -> bool:
        return bool(self._learner.buffers.dynamic)

    async def offer_buffers(self) -> bytes:
        return await self._call(self._learner.buffers.offer_broadcast, follows_script=True)

    async def adopt_buffers(self, offer: bytes) -> None:
        await self._call(partial(self._learner.buffers.adopt_broadcast, offer), follows_script=True)

    async def update(self, commit: Commit, sending: Sending) -> tuple[Contribution, list[Piece]]:
        self._learner.replica.pod = self._pod
        commit, self._is_matched = without_digests(commit, len(sending.ranks))

        def update(at: Setting) -> Updating[tuple[None, tuple[Contribution, list[Piece]]]]:
            return None, (yield from self.streamed.update(commit, at, sending))

        return await self._in_commit(update)

    async def land(self, arrivals: Arrivals) -> Applied:
        return self._unless_outlier(await self._apply(arrivals))

    async def send_rest(self, sending: Sending) -> list[Piece]:
        return await self._call(lambda: self.streamed.send_rest(sending))

    async def settle(self, arrivals: Arrivals) -> int:
        self.drop_snapshot()
        return await self._call(lambda: self.streamed.settle(arrivals))

    async def snapshot(self, shard: int, apart: bool = False) -> bytes:
        return b"".join((await self.lend_snapshot([shard], apart))[shard])

    snapshot_apart = partialmethod(snapshot, apart=True)

    async def lend_snapshot(self, shards: Sequence[int], apart: bool) -> dict[int, list[Blob]]:
        lend = partial(self._lend_snapshot, shards, apart)
        return await self._call(lend, packs=True, only_reads=True)

    def _lend_snapshot(self, shards: Sequence[int], apart: bool) -> dict[int, list[Blob]]:
        state, count = self._learner.state, self._shared_shards
        shared = [shard for shard in shards if shard < count]
        rest = state.lend_pod_shard if apart else state.lend_slice
        found = {shard: rest() for shard in shards if shard >= count}
        return found | (state.lend(shared, count, None, apart) if shared else {})

    def stay_apart(self, is_so: bool) -> None:
        self._stays_apart = is_so

    async def unlanded_update(self, sent: Sequence[Piece]) -> bytes:
        return await self._call(partial(self.streamed.unlanded_update, sent))

    def keep_stashed(self, shards: Sequence[bytes], update: bytes) -> None:
        self._stashed = shards, update

    async def lend(self, shard: int, apart: bool) -> Sequence[Blob]:
        lend = self._learner.state.lend
        stream = self.streamed.state if apart else lambda: None
        return await self._call(
            lambda: lend([shard], self._shared_shards, stream())[shard], packs=True
        )

    async def lend_optimizer(self, part: int) -> Sequence[Blob]:
        return await self._call(partial(uniting.lend_part, self._learner.state, part, self.shards))

    async def lend_united(
        self, fetch: FetchOfPods, snapshot: Snapshot | None
    ) -> list[Sequence[Blob]]:
        state, moments = self._learner.state, uniting.Moments()
        can_average = await self._call(partial(uniting.can_average, state))
        for part in range(self.shards * can_average):
            given = state, part, self.shards, await fetch(part)
            moments |= await self._call(partial(uniting.mean_of_part, *given))
        lend = partial(uniting.lend_united, state, moments, self._shared_shards, snapshot)
        return await self._call(lend, packs=True)

    def keep_optimizer(self, is_so: bool) -> None:
        self._keeps_optimizer = is_so

    async def agreed_digests(self) -> set[int]:
        return await self._call(self._learner.state.average.digests)

    async def own_part(self) -> bytes:
        packs = not self._is_fetching  # Or else it is for its own restore.
        made = await self._call(self._own_part, packs, only_reads=True)
        self.part_step, self.own_step, part = made
        return part

    def go_back_to(self, moment: int) -> None:
        self._learner.state.stashed_moment = moment

    def _own_part(self) -> tuple[int, int, bytes]:
        if self._is_fetching:  # No `resume` has come first.
            self._learner.take_buffers_back()
        progress, self._is_unfinished = self._learner.state.progress, False
        self._has_ended |= self.is_ending
        return progress.step, progress.own_steps, self._boundary.own_part(is_last=self._has_ended)

    def claim_snapshot(self) -> Snapshot | None:
        return self._boundary.claim()

    def take_loaded_digest(self) -> int:
        state = self._learner.state
        digest, state.loaded_digest = state.loaded_digest, 0
        return digest

    async def take_snapshot(self) -> Snapshot:
        return (await self._call(self._boundary.copy, packs=True))[0]

    def part_without_script(self, snapshot: Snapshot | None) -> bytes:
        progress = self._learner.state.progress
        self.part_step, self.own_step = progress.step, progress.own_steps
        self._is_unfinished = not snapshot
        if snapshot and not (snapshot.is_repeated or self.has_left):
            words = "rank %d gives step %d as it was at `step_done()`, without what followed"
            _log.warning(words, self._learner.rank, self.own_step)
        mark = partial(self._boundary.late_work.mark, has_left=self.has_left)
        if snapshot:
            return snapshot.own_part if snapshot.is_repeated else mark(snapshot.own_part)
        why = self._boundary.doubt() or "its script is busy"
        _log.error(GIVEN_UP, self._learner.rank, self.own_step, why)
        if not self.can_be_left_out:
            raise Unsavable(why)
        return mark(self._last_part if self.has_left else self._unfinished_part())

    @property
    def can_be_left_out(self) -> bool:
        """Only the script's thread may read its objects, or a trainer's. A step marks its data."""
        learner = self._learner
        has_moved = self._boundary.is_open and learner.batches.is_irreplaceable
        has_hooks = learner.is_hosted and not self.has_left
        return not (learner.state.extra.objects or has_moved or has_hooks)

    def leave_loop(self) -> None:
        """On the script's thread, if that holds no whole step but for any snapshot."""
        if not (self._boundary.snapshot or self._learner.state.extra.objects):
            self._last_part = self._unfinished_part()
        self.has_left = True

    def _unfinished_part(self) -> bytes:
        """It reads neither the weights nor the optimizer, which the script may be using."""
        try:
            return self._boundary.own_part(is_unfinished=True)
        except Exception:  # The data's `state_dict` may not bear another thread.
            if self.has_rank_state:
                raise
            _log.exception("the save lacks rank %d's generators", self._learner.rank)
            return b""

    def backup(self) -> bytes | None:
        given, self._given_backup = self._given_backup, self._backup
        return None if given is self._given_backup else self._given_backup

    def note_backup(self, own: Mapping[str, object]) -> None:
        self._backed_up |= own
        self._backup = snapshots.pack({"own": self._backed_up})

    def note_order(self, anew: bool = False) -> None:
        """On the user's thread, before the step loop asks for a backup."""
        if data := self._learner.batches.backup(anew):
            self.note_backup({"data": data})

    def bundle(self, step: int, parts: Mapping[int, bytes]) -> bytes:
        """A checkpoint counts updates, and `step` counts rounds."""
        if step != ANY_STEP and self._is_unfinished and self._learner.batches.has_state:
            raise Unsavable("no rank that is done with it has left its data's state here")
        return snapshots.bundle(step if step == ANY_STEP else self.part_step, parts)

    def bundle_all(self, part_step: int, parts: Mapping[int, bytes]) -> bytes:
        state = self._learner.state
        self._learner.replica.check_parts(parts.values())
        if state.extra.objects and not (state.progress.parted or state.refusal):
            own_state.check_alike(parts.values())
        return snapshots.bundle(part_step, parts)

    def part_in(self, last_shard: bytes, rank: int) -> bytes:
        parts = snapshots.own_parts_in(last_shard).items()
        workers = self._learner.workers
        its = {at: own_state.for_replacement(it, workers) for at, it in parts if at[1] == rank}
        whole = {at: part for at, part in its.items() if part}
        return snapshots.bundle_of_steps(whole) if whole else b""

    async def vouch(self) -> None:
        if objection := await self._call(self._objection, only_reads=True):
            raise Unsavable(objection)

    def _objection(self) -> str | None:
        progress = self._learner.state.progress
        if progress.gradient_baseline.is_suspect(progress.finished):
            return "a rank's gradient has just been far beyond its peers', as its log says"
        if progress.spikes.is_running_away and not progress.finished:
            return "its loss is growing tenfold with each step"
        return self._boundary.form.objection() or self.soundness.objection()

    def settings(self) -> str:
        goal, updater = self._learner.goal, self._learner.updater
        ends = goal.max_steps, goal.max_samples, goal.epochs, goal.target_loss, goal.script_judges
        # A script that splits its data itself may give its ranks unequal batches.
        batch = updater.own_accumulation, self.elastic and updater.schedule.own_batch
        numbers = [float(it or 0) for it in (*ends, *batch, updater.max_grad_norm)]
        # Gradients are summed by their places.
        return str((numbers, self._learner.state.stage, self._learner.optimizer_part.order))

    def recipe(self) -> bytes:
        return self._learner.state.recipe()

    def vet(self, recipe: bytes) -> None:
        self._learner.state.vet(recipe)

    def layout_of(self, shard: Blob) -> str:
        return snapshots.layout_of(shard) or ""

    def check_loadable(self, shards: Sequence[Blob]) -> int:
        return own_state.check_loadable(shards, self._learner.rank)

    async def resume(self) -> int:
        await self._call(self.stand_by)
        return await self._call(self._learner.state.digest)

    def stand_by(self) -> None:
        self.is_ending = False
        self.twins.close()
        self.streamed.drop_step()
        self._learner.resume()
        self.opened_at = self._learner.state.progress.step

    def _load(self, shards: Sequence[Blob], is_origin: bool) -> None:
        self.drop_snapshot()
        self._has_ended = False
        self.twins.close()
        if not self._learner.updater.sharding.can_step():
            shards = list(map(snapshots.for_own_update, shards))
        # It is kept aside, as a stage that begins from this very state need not load it.
        origin = self.start.spill() if self._lacks_start else self._learner.state.origin
        self.streamed.reset()
        self._learner.replica.pod = self._pod  # Until a summed step shows that pods are not apart.
        optimizer = self._learner.optimizer_part
        own = deepcopy(optimizer.state_dict()) if self._keeps_optimizer else None
        self.streamed.load(stream := self._learner.restore(shards), self._stays_apart)
        self._learner.state.origin = origin
        (stashed, update), self._stashed = self._stashed, ((), b"")
        if stashed:
            self.streamed.catch_up(stream, stashed, update)
        if own:
            optimizer.load_state_dict(own)
            self._learner.updater.reset()
        self.opened_at = self._learner.state.progress.step
        self.start.is_loaded = is_origin or not self.opened_at
        self.soundness.trust()

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        packed: Sequence[Blob]
        of_pods, needed = self._learner.state.pod_shards, set(range(shards))
        of_pods.wanted, slices = None, self._learner.state.slices
        if fetch is None and self.has_checkpoint and not self._learner.state.origin:
            raise CotuneError("the ledger has lost the checkpoint that this worker began with")
        if fetch is None:
            packed = await asyncio.to_thread((await self._call(self.note_start)).read)
        else:
            self._is_fetching = True
            try:
                if self._stays_apart:
                    needed -= of_pods.choose(
                        await fetch(0), self._pod, set(self._assignment.by_pod())
                    )
                count, wanted = slices.begin(await fetch(0))
                for place in wanted:
                    slices.add(await fetch(1 + place))
                packed = await asyncio.gather(*map(fetch, sorted(needed - {*range(1, 1 + count)})))
            finally:
                self._is_fetching = False
        # A commit that still waits must return first, or the script counts its step twice.
        step = snapshots.header_of(packed[0], "progress")[1]["step"]
        is_other_step = step != self._learner.state.progress.step
        # Some error's traceback may keep the request, which must not then keep a whole state.
        unloaded, packed = [packed], ()
        load = cores.borrowed()(lambda: self._load(unloaded.pop(), fetch is None))
        await self._call(load, follows_script=is_other_step)
        return await self._call(cores.borrowed()(self._learner.state.digest))

    async def offer_weights(self) -> None:
        await self._call(self._learner.offer_weights)

    async def adopt_weights(self) -> None:
        await self._call(self._adopt_weights)

    def _adopt_weights(self) -> None:
        state = self._learner.state
        own = state.digest()
        self._learner.gradients.adopt_weights()
        self.start.note(anew=state.digest() != own)
        self.soundness.trust()

    async def offer_start(self) -> bytes | None:
        return await self._call(self.start.offer)

    async def adopt_start(self, offer: bytes) -> int:
        self.drop_snapshot()
        await self._call(self.streamed.take_update_back)
        await self._call(lambda: self.start.adopt(offer))
        await self._call(lambda: self.note_order(anew=True))
        updater, digest = self._learner.updater, self._learner.state.digest
        await self._call(lambda: updater.sharding.start(updater.script_steps, digest))
        await self._call(self.streamed.start)
        return await self._call(self._learner.state.digest)

    async def _in_commit(
        self, work: Callable[[Setting], Updating[tuple[StepResult | None, T]]]
    ) -> T:
        answer: Future[T] = Future()
        self.requests.put(Apply(work, answer))
        return await answer

    async def _call(
        self,
        work: Callable[[], T],
        packs: bool = False,
        follows_script: bool = False,
        only_reads: bool = False,
    ) -> T:
        answer: Future[T] = Future()
        self.requests.put(Call(work, self._assignment, answer, packs, follows_script, only_reads))
        return await answer
