"""What the explorer's workers train: the toy, with the world's delays and faults."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from cotune.codecs.streaming import Piece, shard_count
from cotune.core.configuration import Configuration, Position
from cotune.worker.core.pulse import Naps
from cotune.worker.trainer import Applied, Arrivals, Commit, Contribution, Fetch, Sending, Shift
from rigs.explorer.loop import CURRENT
from rigs.toy import Toy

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

    def crash(self) -> None:
        """The script raises in its next step."""
        self._crashes = True

    def assign(self, shift: Shift) -> None:
        self.shift, self.has_joined = shift, True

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
        began = self._began = clock()
        contribution = await super().accumulate(step, configuration, ready)
        return replace(contribution, compute_s=clock() - began)

    async def compute(self, step: int) -> None:
        world = self._world
        if self._crashes:
            raise ScriptError(BUG)
        world.front = max(world.front, (self.configuration.generation, step))
        seconds = world.long_steps.pop((self.rank, step), world.step_s)
        seconds *= self._weight(self.rank) / (self.rank % 4 + 1) * world.slowness.get(self.rank, 1)
        await asyncio.sleep(seconds * world.random.uniform(0.5, 1.5))

    async def apply(self, commit: Commit) -> Applied:
        self.note_applying()
        await asyncio.sleep(self._world.network.delay())
        self.applied = self.configuration.generation, self.state.step + 1
        return await super().apply(commit)

    async def snapshot(self, shard: int) -> bytes:
        await asyncio.sleep(self._world.network.delay())
        return await super().snapshot(shard)

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        if self.cannot_load:
            raise ScriptError(MISSING_FILE)
        return await super().restore(fetch, shards)

    def is_finite(self, step: int) -> bool:
        return (self.rank, step) not in self._world.bad_batches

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
        self._updated_for, self._may_land, self.needs_one_model = 0, False, False
        # Why it took another pod's whole state, though it held one that the job went on from.
        self.taken_whole: list[str] = []

    async def update(self, commit: Commit, sending: Sending) -> tuple[Contribution, list[Piece]]:
        await asyncio.sleep(self._world.network.delay())
        state = self.state
        if len(sending.ranks) == 1:
            self.result[:] = self.gradient
        if not self.is_right(commit, sending.ranks):
            self.wrong.append(self._step)
        batch = sum(self.shift.quota(rank, self._accumulation) for rank in self.shift.crew)
        self.rebatched += [self._step] * (state.updated not in (0, batch))
        if not state.updated:
            self.twice += [self._step] * (self._updated_for == self._step)
            state.moments = _mixed(state.moments, self.configuration.version, self.result)
            state.own = _mixed(await self.pod_digest(), state.moments)
        state.updated, state.pod, self._updated_for = batch, sending.pod, self._step
        self._may_land, self._bits = True, (sending.on_time_bits, sending.late_bits)
        self._world.shares[self._step].append(self.shift.by_pod())
        pieces = self._pieces(sending, False, self._name) if sending.on_time_bits else []
        pieces += self._pieces(sending, True, self._name) if sending.late_bits else []
        return Contribution(commit.tally, True, 0.0), pieces

    async def land(self, arrivals: Arrivals) -> Applied:
        self.note_applying()
        if not self._may_land:
            self.wrong.append(self._step)
        await asyncio.sleep(self._world.network.delay())
        state, crew = self.state, self.shift.crew
        if np.sum([*arrivals.tallies.values()], 0).tolist() != [len(crew), len(crew) * self._step]:
            self.wrong.append(self._step)
        if not math.isclose(sum(arrivals.shares.values()), 1):
            self.wrong.append(self._step)
        on_time, late = self._bits
        self._take(arrivals, self._name if on_time else "")
        self._flying = self._name if late else ""
        self.applied, state.updated = (self.configuration.generation, self._step), 0
        applied, is_calm = self.advance(arrivals.non_finite_ranks), self._step > 8
        applied = replace(applied, needs_one_model=self.needs_one_model)
        return replace(applied, pod_digest=await self.pod_digest(), rate_share=0.5**is_calm)

    async def send_rest(self, sending: Sending) -> list[Piece]:
        await asyncio.sleep(self._world.network.delay())
        self._flying = ""
        return self._pieces(sending, False, f"the rest of step {self.state.step}")

    async def settle(self, arrivals: Arrivals) -> int:
        await asyncio.sleep(self._world.network.delay())
        self._take(arrivals, f"the rest of step {self.state.step}")
        step, earned = self.state.step, self._world.shares
        present = (
            {n: it.get(n, 0) for n in arrivals.shares} for it in earned[step] + earned[step + 1]
        )
        if arrivals.shares not in present:
            self.wrong.append(step + 1)
        self.state.own, self.state.updated, self._updated_for = self.state.weights, 0, 0
        return self.state.weights

    async def apply(self, commit: Commit) -> Applied:
        self.state.weights ^= self.state.moments
        return await super().apply(commit)

    def keep_optimizer(self, is_so: bool) -> None:
        """It cannot take an aborted update's `moments` back, so takes the other pod's."""

    async def pod_digest(self) -> int:
        return self.state.weights if self.state.own is None else self.state.own

    async def lend(self, shard: int, apart: bool) -> list[bytes]:
        return [await (super().snapshot(shard) if apart else self.snapshot(shard))]

    async def snapshot(self, shard: int) -> bytes:
        await asyncio.sleep(self._world.network.delay())
        own = replace(self.state, weights=await self.pod_digest(), own=None, updated=0)
        own.unsettled |= own.weights != self.state.weights
        return bytes([shard]) + msgspec.msgpack.encode(own)

    async def resume(self) -> int:
        self._flying, self._may_land = "", False
        return await super().resume()

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        before, digest = self.state, await super().restore(fetch, shards)
        self._flying, self._updated_for, self._may_land = "", 0, False
        if self.state.own is not None and before.own is not None and self.state.pod != before.pod:
            behind = self.state.step - before.step
            self.taken_whole.append("one step" if behind == 1 else "more" if behind else "no step")
        if self.state.pod != self._world.pods[self.rank]:
            self.state.own, self.state.updated = None, 0
        return digest

    @property
    def _name(self) -> str:
        of = self.configuration
        return f"generation {of.generation}, step {self._step}, version {of.version}"

    def _pieces(self, sending: Sending, late: bool, name: str) -> list[Piece]:
        return [Piece(sending.pod, shard, late, name.encode()) for shard in sending.shards]

    def _take(self, arrivals: Arrivals, name: str) -> None:
        state, shards = self.state, range(shard_count(self._world.values))
        names = [each for each in ((False, name), (True, self._flying)) if each[1]]
        pods = {self._world.pods[rank] for rank in self.shift.crew}
        right = [(p, n, late, it.encode()) for p in pods for n in shards for late, it in names]
        due = sorted((*piece[:3], bytes(piece.payload)) for piece in arrivals.due)
        if due != sorted(right):
            self.wrong.append(state.step + 1)
        state.pod = self._world.pods[self.rank]
        state.own = _mixed(state.weights if state.own is None else state.own, due)
        state.weights = _mixed(state.weights, due)


def _mixed(*parts: object) -> int:
    return xxhash.xxh3_64_intdigest(repr(parts).encode())
