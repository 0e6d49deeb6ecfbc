"""What the explorer's workers train: the toy, with the world's delays and faults."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from cotune.codecs.streaming import Piece, shard_count
from cotune.core.configuration import Configuration, Position
from cotune.core.gradients import Floats
from cotune.worker.core.heartbeat import Naps
from cotune.worker.trainer import (
    Applied,
    Arrivals,
    Assignment,
    Commit,
    Contribution,
    Fetch,
    FetchOfPods,
    Sending,
    Snapshot,
)
from rigs.explorer.loop import CURRENT
from rigs.toy import POD_SHARD, State, Toy, unpacked

if TYPE_CHECKING:
    from rigs.explorer.world import World

BUG, MISSING_FILE = "a bug in the script", "a file is missing on this machine"


class ScriptError(Exception):
    pass


class Model(Toy):
    def __init__(self, world: World, rank: int) -> None:
        super().__init__(rank, len(world.pods), world.steps, weights=world.first_weights(rank))
        self._world, self.elastic = world, world.elastic
        # The last step that it applied. Each time that it went on in another generation: from
        # which step, and after which.
        self.applied: Position | None = None
        self.moves: list[tuple[Position, Position]] = []
        # For each version that was to undo a trial, the trial's step that it found still there.
        self.trials_kept: list[tuple[int, int]] = []
        # The first step that it applied after each long pause, and when it had woken.
        self.on_waking: dict[float, Position] = {}
        self._began, self.has_joined = 0.0, False
        self.cannot_load = self._crashes = self.has_stepped = False
        self.hung_at = self.hangs_until = self.evaluates_until = 0.0
        # Of the last step, if it has evaluated since.
        self._snapshot: Snapshot | None = None
        self._loaded_digest, self.is_ending = 0, False
        self.has_left, self.can_be_left_out = False, not world.has_rank_state

    @property
    def is_in_step(self) -> bool:
        """A step that is only long is not taken for a hang."""
        return self._world.loop.time() < self.hangs_until

    async def _hang(self) -> None:
        if self.is_in_step:
            await asyncio.sleep(self.hangs_until - self._world.loop.time())

    async def _evaluate(self) -> None:
        """A script answers no request from within an evaluation."""
        clock = self._world.loop.time
        while clock() < self.evaluates_until:
            await asyncio.sleep(0.25)

    @property
    def is_serving(self) -> bool:
        return self._world.loop.time() >= max(self.evaluates_until, self.hangs_until)

    @property
    def withholds_state(self) -> bool:
        """A script that marks its steps has no excuse, even if its job has dropped its snapshot."""
        return not (self._world.marks_steps or self.is_serving or self._snapshot)

    def claim_snapshot(self) -> Snapshot | None:
        return self._snapshot

    async def take_snapshot(self) -> Snapshot:
        await self._evaluate()
        return self._copy()

    def _copy(self) -> Snapshot:
        shards = [[_packed(shard, self.state)] for shard in range(Toy.shards)]
        weights = self.state.weights
        return Snapshot(1, self._world.repeats_evaluations, weights, {weights}, "", shards)

    def take_loaded_digest(self) -> int:
        digest, self._loaded_digest = self._loaded_digest, 0
        return digest

    def drop_snapshot(self) -> None:
        self._snapshot = None

    def part_without_script(self, snapshot: Snapshot | None) -> bytes:
        return snapshot.own_part if snapshot else b""

    async def resume(self) -> int:
        await self._evaluate()
        await self._hang()
        return await super().resume()

    async def adopt_start(self, offer: bytes) -> int:
        self.drop_snapshot()
        return await super().adopt_start(offer)

    def crash(self) -> None:
        """The script raises in its next step."""
        self._crashes = True

    def assign(self, assignment: Assignment) -> None:
        self.assignment, self.has_joined = assignment, True

    def note_applying(self) -> None:
        process, self.has_stepped = CURRENT.get(), True
        if process.paused_at >= self._began and process.woke_at - process.paused_at > Naps.LONG_S:
            self.on_waking[process.woke_at] = self.configuration.generation, self.state.step + 1

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        generation, clock = configuration.generation, self._world.loop.time
        if self.applied and self.applied[0] < generation:
            self.moves.append((self.applied, (generation, step - 1)))
            self.applied = generation, step - 1
        if configuration.undoes and self.state.tried and not configuration.risky:
            self.trials_kept.append((configuration.version, self.state.tried))
        if self.has_stepped and self.rank in self._world.evaluations:
            self.evaluates_until = clock() + self._world.evaluations.pop(self.rank)
            self._snapshot = self._copy() if self._world.marks_steps else None
        await self._evaluate()
        began = self._began = clock()
        contribution = await super().accumulate(step, configuration, ready)
        return replace(contribution, compute_s=clock() - began)

    async def compute(self, step: int) -> None:
        world = self._world
        if self._crashes:
            raise ScriptError(BUG)
        world.front = max(world.front, (self.configuration.generation, step))
        if self.rank in world.hangs:
            if world.marks_steps:  # It does so at every step, which only shows in a long one.
                self._snapshot = self._snapshot or replace(self._copy(), is_repeated=False)
            self.hung_at = world.loop.time()
            self.hangs_until = self.hung_at + world.hangs.pop(self.rank)
        await self._hang()
        seconds = world.long_steps.pop((self.rank, step), world.step_s)
        shares = (self._weight(it) / (it % 4 + 1) for it in self.assignment.places(self.rank))
        seconds *= sum(shares) * world.slowness.get(self.rank, 1)
        await asyncio.sleep(seconds * world.random.uniform(0.5, 1.5))

    async def predictions(self, hints: Mapping[int, bytes]) -> Mapping[int, Floats]:
        """Its twins have cores of their own or share its own, and one that slips may be dead."""
        world = self._world
        await asyncio.sleep(world.step_s * world.random.choice([0, len(hints)]))
        is_dead = self.slip(self._step) and world.random.random() < 0.3
        return {} if is_dead else await super().predictions(hints)

    async def apply(self, commit: Commit) -> Applied:
        self.note_applying()
        world = self._world
        await asyncio.sleep(world.network.delay() + world.slow_updates.get(self.rank, 0))
        self.applied = self.configuration.generation, self.state.step + 1
        return await super().apply(commit)

    def advance(self, non_finite_ranks: Collection[int]) -> Applied:
        self.drop_snapshot()
        self._world.was_skipped[self.state.step + 1] = bool(non_finite_ranks)
        return super().advance(non_finite_ranks)

    async def offer_start(self) -> bytes | None:
        await self._hang()
        return await super().offer_start()

    async def snapshot(self, shard: int) -> bytes:
        await asyncio.sleep(self._world.network.delay())
        return await super().snapshot(shard)

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        if self.cannot_load:
            raise ScriptError(MISSING_FILE)
        await self._evaluate()
        digest = await super().restore(fetch, shards)
        self.drop_snapshot()
        return digest

    def is_finite(self, step: int) -> bool:
        return (self.rank, step) not in self._world.bad_batches

    def slip(self, step: int) -> float:
        """A mirrored one only outside the lead's pod, whose sum is the right one by definition."""
        pods, ranks = self._world.pods, self.assignment.participants
        may_slip = self.assignment.twinned or pods[self.rank] != pods[ranks[0]]
        return may_slip and step in self._world.slips.get(self.rank, ())

    def doom(self, step: int) -> int | None:
        lag = self._world.poison.get((self.configuration.generation, step))
        return None if lag is None else step + lag


class StreamingModel(Model):
    """Each piece names its pod, shard, step and version, so every landing can be checked whole.

    An update changes the pod's `moments`, on which summed steps then depend. So workers' weights
    come to differ there, unless all have been given one pod's moments first.
    """

    def __init__(self, world: World, rank: int) -> None:
        super().__init__(world, rank)
        # What the late pieces in flight must say.
        self._flying = ""
        # The steps for which its pod's optimizer stepped twice.
        self.twice: list[int] = []
        # Those that were redone with another batch than its pod had updated with.
        self.rebatched: list[int] = []
        self._aborted_batch = 0
        self._updated_for, self._may_land, self.needs_one_model = 0, False, False
        # Why it took another pod's whole state, though it held one that the job went on from.
        self.taken_whole: list[str] = []
        # What only one pod held, and the job went on or was saved without.
        self.dropped: list[str] = []
        self._keeps_optimizer = self._stays_apart = False
        # Its pod's own state, if the next that it restores is another's and later.
        self._stashed: State | None = None

    async def update(self, commit: Commit, sending: Sending) -> tuple[Contribution, list[Piece]]:
        await asyncio.sleep(self._world.network.delay())
        state = self.state
        if len(sending.ranks) == 1:
            self.result[:] = self.gradient
        if not self.is_right(commit, sending.ranks):
            self.wrong.append(self._step)
        batch = sum(
            self.assignment.quota(rank, self._accumulation) for rank in self.assignment.participants
        )
        self.rebatched += [self._step] * (self._aborted_batch not in (0, batch))
        self.twice += [self._step] * (self._updated_for == self._step)
        state.before, self._aborted_batch = (state.own, state.moments), 0
        state.moments = _mixed(state.moments, self.configuration.version, self.result)
        state.own = _mixed(self._own_weights, state.moments)
        state.updated, state.pod, self._updated_for = batch, sending.pod, self._step
        self._may_land, self._bits = True, (sending.on_time_bits, sending.late_bits)
        self._world.shares[self._step].append(self.assignment.landing_shares())
        pieces = self._pieces(sending, False, self._name) if sending.on_time_bits else []
        pieces += self._pieces(sending, True, self._name) if sending.late_bits else []
        self._sent = self._due({sending.pod}, self._name if sending.on_time_bits else "")
        return Contribution(commit.tally, True, 0.0), pieces

    async def land(self, arrivals: Arrivals) -> Applied:
        self.note_applying()
        if not self._may_land:
            self.wrong.append(self._step)
        await asyncio.sleep(self._world.network.delay())
        state, participants = self.state, self.assignment.participants
        if np.sum([*arrivals.tallies.values()], 0).tolist() != [
            len(participants),
            len(participants) * self._step,
        ]:
            self.wrong.append(self._step)
        if not math.isclose(sum(arrivals.shares.values()), 1):
            self.wrong.append(self._step)
        on_time, late = self._bits
        self._check_participants()
        state.pods, state.unsettled = self._active_pods, True
        self._world.streamed_by[self._step] = state.pods
        self._world.streamed_in[self._step] = self.configuration.generation
        self._take(arrivals, self._name if on_time else "")
        self._flying = self._name if late else ""
        self.applied, state.updated = (self.configuration.generation, self._step), 0
        applied, is_calm = self.advance(arrivals.non_finite_ranks), self._step > 8
        applied = replace(applied, needs_one_model=self.needs_one_model)
        return replace(applied, pod_digest=self._own_weights, rate_share=0.5**is_calm)

    async def send_rest(self, sending: Sending) -> list[Piece]:
        await asyncio.sleep(self._world.network.delay())
        self._flying = ""
        return self._pieces(sending, False, f"the rest of step {self.state.step}")

    async def settle(self, arrivals: Arrivals) -> int:
        self.drop_snapshot()
        await asyncio.sleep(self._world.network.delay())
        self._take(arrivals, f"the rest of step {self.state.step}")
        self._check_participants()
        step, earned, self.state.unsettled = self.state.step, self._world.shares, False
        present = (
            {n: it.get(n, 0) for n in arrivals.shares} for it in earned[step] + earned[step + 1]
        )
        if arrivals.shares not in present:
            self.wrong.append(step + 1)
        self.state = replace(self._committed, own=self.state.weights)
        self._updated_for = self._aborted_batch = 0
        return self.state.weights

    async def adopt_start(self, offer: bytes) -> int:
        if self.state.updated:
            self._aborted_batch, self._updated_for = self.state.updated, 0
            self.state = self._committed
        return await super().adopt_start(offer)

    @property
    def _committed(self) -> State:
        """Without the update of a step that has not landed."""
        state = self.state
        own, moments = state.before if state.updated else (state.own, state.moments)
        return replace(state, own=own, moments=moments, updated=0, before=(None, 0))

    async def apply(self, commit: Commit) -> Applied:
        self._world.streamed_by.pop(self._step, None)
        self.state.weights ^= self.state.moments
        return await super().apply(commit)

    def keep_optimizer(self, is_so: bool) -> None:
        """It takes the other pod's `moments` all the same."""
        self._keeps_optimizer = is_so

    def stay_apart(self, is_so: bool) -> None:
        self._stays_apart = is_so

    async def unlanded_update(self, sent: Sequence[Piece]) -> bytes:
        await asyncio.sleep(self._world.network.delay())
        state = self.state
        if state.updated and sorted((*it[:3], bytes(it.payload)) for it in sent) != self._sent:
            self.wrong.append(state.step + 1)
        return _packed(0, replace(state, step=state.step + 1)) if state.updated else b""

    def keep_stashed(self, shards: Sequence[bytes], update: bytes) -> None:
        self._stashed = unpacked(update or shards[0]) if shards else None

    async def agreed_digests(self) -> set[int]:
        return {self.state.weights}

    async def lend(self, shard: int, apart: bool) -> list[bytes]:
        if not apart:
            return [await self.snapshot(shard)]
        await asyncio.sleep(self._world.network.delay())
        return [_packed(shard, self._committed)]

    async def snapshot(self, shard: int) -> bytes:
        return _packed(shard, replace(await self._settled(), pods=()))

    async def lend_optimizer(self, part: int) -> list[bytes]:
        await asyncio.sleep(self._world.network.delay())
        return [_packed(part, self._committed)]

    async def lend_united(self, fetch: FetchOfPods, snapshot: Snapshot | None) -> list[list[bytes]]:
        state = await self._settled()
        by_pod = {self._pod: state.moments} if self._pod in state.pods else {}
        for part in range(self.shards):
            for pod, packed in (await fetch(part)).items():
                its = unpacked(bytes(packed))
                if (packed[0], its.step, its.pod) != (part, state.step, pod):
                    self.dropped.append(f"the optimizer of pod {pod}, as the pods united")
                by_pod[pod] = its.moments
        if lost := set(state.pods) - by_pod.keys():
            self.dropped.append(f"the optimizers of pods {lost}, as the pods united")
        self._world.transitions["took the mean of the pods' optimizers"] += 1
        moments = _mixed(sorted(by_pod.items())) if len(by_pod) > 1 else state.moments
        return [[_packed(n, replace(state, pods=(), moments=moments))] for n in range(Toy.shards)]

    async def snapshot_apart(self, shard: int) -> bytes:
        self._check_participants()
        pods = self._active_pods if len(self._active_pods) > 1 else ()
        state = replace(await self._settled(), pod=self._pod, pods=pods)
        return _packed(shard if shard < self.shards else POD_SHARD, state)

    def _copy(self) -> Snapshot:
        """With no settling, so each pod's shard has its own weights too."""
        state, shared = self._committed, range(Toy.shards)
        pods = self._active_pods
        plain, apart = replace(state, own=None, pods=()), replace(state, pod=self._pod, pods=pods)
        return replace(
            super()._copy(),
            shards=[[_packed(shard, plain)] for shard in shared],
            pods=pods,
            shards_apart=[[_packed(n, replace(apart, own=None))] for n in shared]
            + [[_packed(POD_SHARD, apart)]],
            lent=[[_packed(shard, state)] for shard in shared],
        )

    async def _settled(self) -> State:
        await asyncio.sleep(self._world.network.delay())
        if self.state.unsettled:
            self.dropped.append(f"a distance, in a snapshot of step {self.state.step}")
        return replace(self._committed, own=None)

    async def resume(self) -> int:
        self._flying, self._may_land = "", False
        return await super().resume()

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        before, packed = self.state, [bytes(await fetch(n)) for n in range(shards) if fetch]
        shared = [each for each in packed if each[0] < Toy.shards]
        of_pods = [unpacked(each) for each in packed if each[0] == POD_SHARD]

        async def fetch_shared(index: int) -> bytes:
            return shared[index]

        digest, state = await super().restore(fetch and fetch_shared, len(shared)), self.state
        self._flying, self._updated_for, self._may_land, self._aborted_batch = "", 0, False, 0
        self._loaded_digest = 0
        if state.unsettled and state.own is None:
            self._loaded_digest, digest = digest, self._land_rests(of_pods)
        if of_pods:
            self._take_own_moments({each.pod: each.moments for each in (state, *of_pods)})
        if state.own is not None and before.own is not None and state.pod != before.pod:
            behind = state.step - before.step
            self.taken_whole.append("one step" if behind == 1 else "more" if behind else "no step")
        if own := self._stashed:
            if (own.pod, own.step) != (self._pod, state.step):
                self.dropped.append(f"its pod's stash of step {state.step}")
            state.pod, state.moments = own.pod, own.moments
            state.own = _mixed(own.own, state.weights) if state.unsettled else None
            self._world.transitions["took up a stash that lagged"] += 1
        elif state.pod != self._pod:
            state.own, state.updated = None, 0
            if self._pod in state.pods and (state.unsettled or not self._keeps_optimizer):
                self.dropped.append(f"its pod's state of step {state.step}")
            elif self._keeps_optimizer:  # So it can stand for its pod to a newcomer.
                state.pod = self._pod
        return digest

    def _land_rests(self, of_pods: Sequence[State]) -> int:
        """Of a checkpoint that was made from snapshots."""
        state, rests = self.state, sorted((each.pod, each.own) for each in of_pods)
        if not rests or tuple(pod for pod, _ in rests) != state.pods:
            self.dropped.append(f"a distance, in the checkpoint of step {state.step}")
        state.weights, state.unsettled = _mixed(state.weights, rests), False
        return state.weights

    def _take_own_moments(self, by_pod: dict[int, int]) -> None:
        state = self.state
        if tuple(sorted(by_pod)) != state.pods:
            self.dropped.append(f"a pod's optimizer, in the checkpoint of step {state.step}")
        if self._stays_apart and state.pods == self._active_pods:
            state.pod, state.moments = self._pod, by_pod.get(self._pod, 0)
        state.pods = ()
        self.restored[-1] = replace(state)

    def _check_participants(self) -> None:
        if lost := set(self.state.pods) - set(self._active_pods):
            self.dropped.append(f"the state of pods {lost} after step {self.state.step}")

    @property
    def _pod(self) -> int:
        return self._world.pods[self.rank]

    @property
    def _active_pods(self) -> tuple[int, ...]:
        return tuple(sorted({self._world.pods[rank] for rank in self.assignment.participants}))

    @property
    def _own_weights(self) -> int:
        return self.state.weights if self.state.own is None else self.state.own

    @property
    def _name(self) -> str:
        of = self.configuration
        return f"generation {of.generation}, step {self._step}, version {of.version}"

    def _pieces(self, sending: Sending, late: bool, name: str) -> list[Piece]:
        return [Piece(sending.pod, shard, late, name.encode()) for shard in sending.shards]

    def _due(self, pods: set[int], name: str) -> list[tuple[int, int, bool, bytes]]:
        shards = range(shard_count(self._world.values))
        names = [each for each in ((False, name), (True, self._flying)) if each[1]]
        return sorted((p, n, late, it.encode()) for p in pods for n in shards for late, it in names)

    def _take(self, arrivals: Arrivals, name: str) -> None:
        state = self.state
        due = sorted((*piece[:3], bytes(piece.payload)) for piece in arrivals.due)
        if due != self._due(set(self._active_pods), name):
            self.wrong.append(state.step + 1)
        state.pod = self._world.pods[self.rank]
        state.own = _mixed(state.weights if state.own is None else state.own, due)
        state.weights = _mixed(state.weights, due)


def _packed(shard: int, state: State) -> bytes:
    return bytes([shard]) + msgspec.msgpack.encode(state)


def _mixed(*parts: object) -> int:
    return xxhash.xxh3_64_intdigest(repr(parts).encode())
