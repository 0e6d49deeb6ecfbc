"""What the explorer's workers train: the toy, with the world's delays and faults."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np
import xxhash
from msgspec.structs import replace

from cotune.collective.interface import Arrays, Buffers
from cotune.core.configuration import Configuration, Position
from cotune.core.gradients import Floats
from cotune.lab.rigs.toy import Toy
from cotune.worker.trainer import Applied, Commit, Contribution, PodSeat, Sending, Shift

if TYPE_CHECKING:
    from cotune.lab.explorer.world import World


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

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        generation, clock = configuration.generation, self._world.loop.time
        if self.applied and self.applied[0] < generation:
            self.moves.append((self.applied, (generation, step - 1)))
            self.applied = generation, step - 1
        if configuration.undoes and self.state.tried and not configuration.risky:
            self.trials_kept.append((configuration.version, self.state.tried))
        began = clock()
        contribution = await super().accumulate(step, configuration, ready)
        return replace(contribution, compute_s=clock() - began)

    async def compute(self, step: int) -> None:
        world = self._world
        world.front = max(world.front, (self.configuration.generation, step))
        seconds = world.long_steps.pop((self.rank, step), world.step_s)
        seconds *= self._weight(self.rank) / (self.rank % 4 + 1) * world.slowness.get(self.rank, 1)
        await asyncio.sleep(seconds * world.random.uniform(0.5, 1.5))

    async def apply(self, commit: Commit) -> Applied:
        await asyncio.sleep(self._world.network.delay())
        self.applied = self.configuration.generation, self.state.step + 1
        return await super().apply(commit)

    async def snapshot(self, shard: int) -> bytes:
        await asyncio.sleep(self._world.network.delay())
        return await super().snapshot(shard)

    def is_finite(self, step: int) -> bool:
        return (self.rank, step) not in self._world.bad_batches

    def doom(self, step: int) -> int | None:
        lag = self._world.poison.get((self.configuration.generation, step))
        return None if lag is None else step + lag


class LocalModel(Model):
    """Takes local steps. What crosses the spine meanwhile is an ordinary step's gradient.

    Each step changes the pod's `moments`, on which ordinary steps then depend. So workers' weights
    come to differ, unless all have been given one pod's moments first.
    """

    def __init__(self, world: World, rank: int) -> None:
        super().__init__(world, rank)
        self.in_pod: Buffers = Arrays(self.shapes, self.gradient.copy(), self.result.copy())
        self._steps_left = 0

    async def send(self, step: int, configuration: Configuration, seat: PodSeat) -> Sending:
        await asyncio.sleep(self._world.network.delay())
        self._seat, local_steps = seat, configuration.setting.local_steps
        self._steps_left = local_steps if local_steps > 1 and step % 7 else 0
        self._sends = local_steps == 1 or bool(step % 5)
        own = await super().accumulate(step, configuration, lambda _: None)
        own = replace(own, offer=self.state.moments.to_bytes(8) if seat.leads else None)
        bits = configuration.setting.bits if self._sends else None
        return Sending(own, bits, stepping=bool(self._steps_left))

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        if not self._steps_left:
            return await super().accumulate(step, configuration, ready)
        self._version = configuration.version
        self.in_pod.gradient[:] = self._local_gradient(self.rank)
        ready(1)
        await super().compute(step)
        return Contribution(np.ones(1, np.float32), True, 0.01)

    async def compute(self, step: int) -> None:
        if not self._steps_left:
            await super().compute(step)

    async def apply_in_pod(self, commit: Commit) -> int | None:
        await asyncio.sleep(self._world.network.delay())
        right = np.sum([self._local_gradient(rank) for rank in self._seat.ranks], axis=0)
        is_right = np.array_equal(self.in_pod.result, right)
        if not is_right or commit.tally.tolist() != [len(self._seat.ranks)]:
            self.wrong.append(self._step)
        if commit.crossed and self._sends and not self.holds_right_sum():
            self.wrong.append(self._step)
        step = f"{self._version} {commit.crossed} {self.in_pod.result}".encode()
        self.state.moments = xxhash.xxh3_64_intdigest(step, self.state.moments)
        self._steps_left -= 1
        return None if self._steps_left else self.state.moments

    async def merge(self, commit: Commit) -> Applied:
        apart = self.configuration.setting.local_steps > 1
        if not apart:
            self.state.moments = int.from_bytes(commit.offer)
        if not self._sends:
            self.result[:] = self.right_sum()
        return replace(await super().apply(commit), apart=apart)

    def assign(self, shift: Shift) -> None:
        super().assign(shift)
        self._steps_left = 0

    async def apply(self, commit: Commit) -> Applied:
        self.state.weights ^= self.state.moments
        return await super().apply(commit)

    def _local_gradient(self, rank: int) -> Floats:
        return self._pattern() * (rank + 1) + np.float32(self._steps_left)
