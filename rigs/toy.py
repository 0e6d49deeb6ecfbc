"""A trainer whose every sum is known in advance, so that each worker can check each result."""

import asyncio
import math
from collections.abc import Callable, Collection, Iterable, Mapping

import msgspec
import numpy as np
import xxhash

from cotune.core.configuration import LANDINGS, MIRROR, TWIN, Configuration, Setting
from cotune.core.gradients import Floats, Shapes
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Signals
from cotune.worker.trainer import Applied, Assignment, Commit, Contribution, Fetch, Hooks

JOB = "toy"
# A shard begins with its number, and that of a streaming pod with this.
POD_SHARD = 255


def toy_spec(
    bits: Iterable[float] = (32, 16),
    values: int = 8,
    streams: bool = False,
    mirrors: bool = False,
    twins: bool = False,
) -> JobSpec:
    offered = tuple(Setting(float(each), count) for each in bits for count in (1, 2))
    if streams:
        offered += tuple(Setting(0.5, n, landing=it) for it in LANDINGS for n in (1, 2))
    if mirrors:
        offered += tuple(Setting(32.0, n, landing=MIRROR) for n in (1, 2))
    if twins:
        offered += tuple(Setting(32.0, n, landing=TWIN) for n in (1, 2))
    return JobSpec(
        name=JOB, offered=offered, default=offered[0], harmless=offered, gradient_bytes=4 * values
    )


class State(msgspec.Struct):
    step: int = 0
    updates: int = 0
    weights: int = 0
    # The step from which the loss is NaN.
    doomed_from: int | None = None
    # The last step, if it was one of a trial.
    tried: int = 0
    # Stands for the optimizer's state, which streaming makes differ by pod.
    moments: int = 0
    # While streaming: the pod's own weights. If they hold the next step's update already, the
    # micro-batches that the job had in it.
    own: int | None = None
    updated: int = 0
    # `own` and `moments` before that update.
    before: tuple[int | None, int] = None, 0
    pod: int = 0
    # Those that took the last streamed step, and whether they have yet to settle since.
    pods: tuple[int, ...] = ()
    unsettled: bool = False
    # A hash of the generations and steps that led here, in a model that keeps one.
    path: int = 0


def unpacked(shard: bytes) -> State:
    return msgspec.msgpack.decode(shard[1:], type=State)


class Toy(Hooks):
    """`wrong` lists the steps whose result was not the plain sum, within `tolerance`."""

    shards = 2
    elastic = True

    def __init__(
        self,
        rank: int,
        workers: int,
        steps: int,
        *,
        values: int = 8,
        tolerance: float = 0.0,
        weights: int = 0,
    ) -> None:
        self.rank, self.workers, self.steps = rank, workers, steps
        self.shapes: Shapes = ((values // 2,), (values - values // 2,))
        self.gradient: Floats = np.zeros(values, np.float32)
        self.result: Floats = np.zeros(values, np.float32)
        self.tolerance, self._first_weights = tolerance, weights
        self.state = State()
        self.wrong: list[int] = []
        self.accumulated: list[int] = []
        self.commits: list[Commit] = []
        self.restored: list[State] = []
        self.assignment = Assignment(tuple(range(workers)))

    def assign(self, assignment: Assignment) -> None:
        self.assignment = assignment

    def _weight(self, rank: int) -> float:
        return (rank % 4 + 1) * self.assignment.quota(rank, self._accumulation) / self._accumulation

    async def compute(self, step: int) -> None:
        """Tests override this and the next three."""
        await asyncio.sleep(0)

    def is_finite(self, step: int) -> bool:
        return True

    def slip(self, step: int) -> float:
        """By how much its mirrored gradient, or each that it predicts, is off."""
        return 0

    def doom(self, step: int) -> int | None:
        return None

    def _pattern(self) -> Floats:
        pattern = (np.arange(self.gradient.size) + self._step) % 3 + self._accumulation
        return pattern.astype(np.float32)

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        assert step == self.state.step + 1
        self._step, self._accumulation = step, configuration.setting.accumulation
        self.configuration = configuration
        self.accumulated.append(step)
        finite, places = self.is_finite(step), self.assignment.places(self.rank)
        weight = sum(map(self._weight, places)) + self.slip(step) * self.assignment.mirrors
        self.gradient[:] = self._pattern() * weight if finite else math.nan
        ready(1)
        await self.compute(step)
        return Contribution(len(places) * np.array([1, step], np.float32), finite, 0.01)

    async def predictions(self, hints: Mapping[int, bytes]) -> Mapping[int, Floats]:
        slip = self.slip(self._step)
        return {rank: self._pattern() * np.float32(self._weight(rank) + slip) for rank in hints}

    def is_right(self, commit: Commit, ranks: Collection[int]) -> bool:
        """Whether the tally and `result` are the sums over these ranks."""
        if commit.tally.tolist() != [len(ranks), len(ranks) * self._step]:
            return False
        expected = self._pattern() * sum(map(self._weight, ranks))
        error = np.linalg.norm(self.result - expected)
        return bool(commit.non_finite_ranks or error <= self.tolerance * np.linalg.norm(expected))

    async def apply(self, commit: Commit) -> Applied:
        self.commits.append(commit)
        if not self.is_right(commit, self.assignment.participants):
            self.wrong.append(self._step)
        if not commit.non_finite_ranks:
            self.state.weights = xxhash.xxh3_64_intdigest(self.result.tobytes(), self.state.weights)
        return self.advance(commit.non_finite_ranks)

    def advance(self, non_finite_ranks: Collection[int]) -> Applied:
        state = self.state
        state.step += 1
        state.tried = state.step * self.configuration.risky
        state.updates += not non_finite_ranks
        state.doomed_from = state.doomed_from or self.doom(state.step)
        diverged = state.doomed_from is not None and state.step >= state.doomed_from
        loss = math.nan if diverged else None if non_finite_ranks else 1.0
        finished = state.updates >= self.steps and state.doomed_from is None
        return Applied(Signals(loss, ends_sound=finished), state.weights, finished)

    async def snapshot(self, shard: int) -> bytes:
        return bytes([shard]) + msgspec.msgpack.encode(self.state)

    async def resume(self) -> int:
        return self.state.weights

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        if fetch is None:
            self.state = State(weights=self._first_weights)
        else:
            parts = [bytes(await fetch(index)) for index in range(shards)]
            assert parts == [bytes([index]) + parts[0][1:] for index in range(shards)]
            self.state = msgspec.msgpack.decode(parts[0][1:], type=State)
        self.restored.append(msgspec.structs.replace(self.state))
        return self.state.weights

    async def offer_weights(self) -> None:
        self.gradient[:] = self.state.weights * (self.rank == self.assignment.participants[0])

    async def adopt_weights(self) -> None:
        self.state.weights = self._first_weights = int(self.result[0])

    async def offer_start(self) -> bytes | None:
        return None

    async def adopt_start(self, offer: bytes) -> int:
        return self.state.weights
