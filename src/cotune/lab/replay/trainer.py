"""A trainer that follows a recording, and waits where a real one computes."""

import asyncio
import math
import random
import time
from collections.abc import Callable, Mapping, Sequence
from functools import cache, partial

import msgspec
import numpy as np
import xxhash

from cotune.codecs.streaming import Piece, piece_bytes, shard_count
from cotune.core.configuration import Configuration, Setting
from cotune.core.errors import CotuneError
from cotune.core.gradients import Floats
from cotune.core.measurements import Signals
from cotune.history.events import Event, SettingFailed, TargetReached
from cotune.lab.costs import StepCost, checkpoint_cost, step_cost, stream_cost
from cotune.lab.hardware import VALUE_BYTES
from cotune.lab.replay.check_vector import LENGTH, SHAPES, CheckVectors
from cotune.lab.replay.exchange import acted, acted_text
from cotune.lab.scenario.cursor import Cursor, Failure
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.scenario.replay import Replay
from cotune.worker.trainer import (
    Applied,
    Arrivals,
    Assignment,
    Commit,
    Contribution,
    Fetch,
    Hooks,
    Sending,
)

FORMAT = 1


class WrongSum(CotuneError):
    """A round's result is not the sum of every worker's vector for that step and version."""


class _Shard(msgspec.Struct, frozen=True):
    format: int
    cursor: Cursor
    digest: int
    # Brings the checkpoint to the scenario's size. Random, or the store would keep it only once.
    ballast: bytes
    credit: float = 0.0


class ReplayTrainer(Hooks):
    shapes = SHAPES
    elastic = True

    def __init__(
        self, job: ReplayJob, rank: int, seed: int, record: Callable[[Event], None]
    ) -> None:
        """Only the lead calls `record`."""
        self.gradient: Floats = np.zeros(LENGTH, np.float32)
        self.result: Floats = np.zeros(LENGTH, np.float32)
        sizes = job.pod_sizes
        self._cost_of = cache(partial(step_cost, job.stand_in, pod_sizes=sizes.values()))
        self._saving = checkpoint_cost(job.stand_in, job.checkpoint_bytes, sizes, None)
        self.shards = self._saving.shards
        self._job = job
        self._rank = rank
        self._record = record
        self._assignment = Assignment(tuple(range(job.workers)))
        self._replay = Replay(job, seed)
        self._vectors = CheckVectors(job.name, job.workers)
        self._jitter = random.Random(f"{seed}/{job.name}/{rank}")
        self._digest = 0
        self._step = 0
        self._configuration: Configuration
        self._last_failure: tuple[Setting, Failure | None] | None = None

    def assign(self, assignment: Assignment) -> None:
        self._assignment = assignment

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        started = time.monotonic()
        setting, self._step, self._configuration = configuration.setting, step, configuration
        places = self._assignment.places(self._rank)
        self.gradient[:] = self._vectors.sum_of(step, configuration, places)
        quota = sum(self._assignment.quota(place, setting.accumulation) for place in places)
        ends = self._computed_at = started + self._compute_time(quota)
        if overlap_s := self._job.stand_in.overlap_s:
            await _sleep_until(ends - overlap_s)
            ready(len(SHAPES))
        await _sleep_until(ends)
        return Contribution(np.full(1, len(places), np.float32), True, time.monotonic() - started)

    async def predictions(self, hints: Mapping[int, bytes]) -> Mapping[int, Floats]:
        """Its twins share its cores, so they begin as its own passes end."""
        accumulation = self._configuration.setting.accumulation
        quota = sum(self._assignment.quota(rank, accumulation) for rank in hints)
        await _sleep_until(self._computed_at + self._compute_time(quota))
        return {it: self._vectors.sum_of(self._step, self._configuration, [it]) for it in hints}

    async def apply(self, commit: Commit) -> Applied:
        self._check_sum(commit, self._assignment.participants)
        # The exchange acts out no mirrored pod's sum.
        cost, is_in_pod = self._cost, self._assignment.mirrors or self._assignment.twinned
        await asyncio.sleep(cost.update_s + cost.exchange.least_s * is_in_pod)
        return self._advance(self.result.data)

    async def update(self, commit: Commit, sending: Sending) -> tuple[Contribution, list[Piece]]:
        """A piece names its step and version, and stands for as many bytes as it says."""
        if len(sending.ranks) > 1:
            self._check_sum(commit, sending.ranks)
        bits, sizes = (sending.on_time_bits, sending.late_bits), self._job.pod_sizes.values()
        self._stream = stream_cost(self._job.stand_in, *bits, sizes)
        await asyncio.sleep(self._cost.update_s + self._stream.coding_s)
        self._spread_at = time.monotonic() + self._stream.least_s
        return Contribution(commit.tally, True, 0.0), self._pieces(sending, self._name)

    async def land(self, arrivals: Arrivals) -> Applied:
        on_time = {acted_text(piece.payload) for piece in arrivals.due if not piece.late}
        workers = sum(tally[0] for tally in arrivals.tallies.values())
        if on_time != {self._name} or workers != len(self._assignment.participants):
            raise WrongSum(f"rank {self._rank} of {self._job.name} got wrong pieces: {on_time}")
        await _sleep_until(max(self._spread_at, time.monotonic()) + self._stream.landing_s)
        return self._advance(self._name)

    async def send_rest(self, sending: Sending) -> list[Piece]:
        return self._pieces(sending, b"")

    async def settle(self, arrivals: Arrivals) -> int:
        """A recording knows nothing of pods, so all have the same weights."""
        return self._digest

    def keep_optimizer(self, is_so: bool) -> None:
        """A recording has none."""

    async def agreed_digests(self) -> set[int]:
        return {self._digest}

    @property
    def _cost(self) -> StepCost:
        return self._cost_of(self._configuration.setting)

    @property
    def _name(self) -> bytes:
        return f"step {self._step}, version {self._configuration.version}".encode()

    def _pieces(self, sending: Sending, text: bytes) -> list[Piece]:
        values = self._job.stand_in.gradient_bytes // VALUE_BYTES
        parts = [
            (False, sending.on_time_bits),
            *[(True, sending.late_bits)] * bool(sending.late_bits),
        ]
        return [
            Piece(
                sending.pod,
                shard,
                late,
                acted(text, piece_bytes(values, bits) // shard_count(values)),
            )
            for shard in sending.shards
            for late, bits in parts
        ]

    def _check_sum(self, commit: Commit, ranks: Sequence[int]) -> None:
        right_sum = self._vectors.sum_of(self._step, self._configuration, ranks)
        if commit.tally[0] != len(ranks) or not np.array_equal(self.result, right_sum):
            who = f"rank {self._rank} of {self._job.name}"
            raise WrongSum(f"{who} got a wrong sum in step {self._step}")

    def _advance(self, outcome: bytes | memoryview) -> Applied:
        step, setting = self._step, self._configuration.setting
        self._digest = xxhash.xxh3_64_intdigest(outcome, seed=self._digest)
        self._replay.advance(setting, self._assignment.share(setting.accumulation))
        reached = self._replay.reached
        if self._rank != self._assignment.participants[0]:
            return Applied(Signals(None), self._digest, reached, reached)
        self._record_truth(step, setting)
        return Applied(self._replay.signals(), self._digest, reached, reached)

    async def snapshot(self, shard: int) -> bytes:
        await asyncio.sleep(self._saving.shard_s)
        bare = _Shard(FORMAT, self._replay.cursor, self._digest, b"", self._replay.credit)
        room = self._job.checkpoint_bytes // self.shards - len(msgspec.msgpack.encode(bare))
        # Even the smallest shards must differ from each other.
        ballast = np.random.default_rng([self._digest, shard]).bytes(max(room, 8))
        return msgspec.msgpack.encode(msgspec.structs.replace(bare, ballast=ballast))

    async def lend(self, shard: int, apart: bool) -> list[bytes]:
        return [await self.snapshot(shard)]

    async def resume(self) -> int:
        return self._digest

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        self._last_failure = None
        if fetch is None:
            self._replay.cursor, self._replay.credit, self._digest = Cursor(), 0.0, 0
        else:
            saved = msgspec.msgpack.decode(await fetch(self._rank % shards), type=_Shard)
            await asyncio.sleep(self._saving.load_s)
            if saved.format > FORMAT:
                raise CotuneError(f"the checkpoint has format {saved.format}; this reads {FORMAT}")
            self._replay.cursor, self._digest = saved.cursor, saved.digest
            self._replay.credit = saved.credit
        return self._digest

    def _compute_time(self, accumulation: int) -> float:
        deviation = self._job.compute_jitter * math.sqrt(accumulation)
        return self._job.compute * max(self._jitter.gauss(accumulation, deviation), 0.0)

    def _record_truth(self, step: int, setting: Setting) -> None:
        """What only the recording knows, for the results. The tuner never sees it."""
        failure = self._replay.failure
        if failure is not None and (setting, failure) != self._last_failure:
            self._record(SettingFailed(time.time(), self._job.name, setting, failure))
        self._last_failure = setting, failure
        if self._replay.reached:
            self._record(TargetReached(time.time(), self._job.name, step))


async def _sleep_until(moment: float) -> None:
    await asyncio.sleep(moment - time.monotonic())
