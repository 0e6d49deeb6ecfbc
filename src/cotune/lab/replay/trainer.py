"""A trainer that follows a recording, and waits where a real one computes."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable
from functools import cache, partial

import msgspec
import numpy as np
import xxhash

from cotune.collective.interface import Arrays, Buffers
from cotune.core.configuration import Configuration, Setting
from cotune.core.errors import CotuneError
from cotune.core.gradients import Floats
from cotune.core.measurements import Signals
from cotune.history.events import Event, SettingFailed, TargetReached
from cotune.lab.costs import checkpoint_cost, step_cost
from cotune.lab.replay.check_vector import LENGTH, SHAPES, CheckVectors
from cotune.lab.scenario.cursor import Cursor, Failure
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.scenario.replay import Replay
from cotune.worker.trainer import Applied, Commit, Contribution, PodSeat, Sending, Shift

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


class ReplayTrainer:
    shapes = SHAPES
    elastic = True

    def __init__(
        self, job: ReplayJob, rank: int, seed: int, record: Callable[[Event], None]
    ) -> None:
        """Only the lead calls `record`."""
        self.gradient: Floats = np.zeros(LENGTH, np.float32)
        self.result: Floats = np.zeros(LENGTH, np.float32)
        self.in_pod: Buffers = Arrays(SHAPES, self.gradient.copy(), self.result.copy())
        sizes = job.pod_sizes
        self._cost_of = cache(partial(step_cost, job.stand_in, pod_sizes=sizes.values()))
        self._saving = checkpoint_cost(job.stand_in, job.checkpoint_bytes, sizes, None)
        self.shards = self._saving.shards
        self._job = job
        self._rank = rank
        self._record = record
        self._shift = Shift(tuple(range(job.workers)))
        self._replay = Replay(job, seed)
        self._vectors = CheckVectors(job.name, rank, job.workers)
        self._jitter = random.Random(f"{seed}/{job.name}/{rank}")
        self._digest = 0
        self._round: tuple[int, Setting, Floats]
        self._seat: PodSeat
        self._last_failure: tuple[Setting, Failure | None] | None = None

    def assign(self, shift: Shift) -> None:
        self._shift = shift

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        started = time.monotonic()
        if configuration.setting.local_steps > 1:
            own, self._pod_sum = self._vectors.own_and_sum(step, configuration, self._seat.ranks)
            self.in_pod.gradient[:] = own
        else:
            self._begin_round(step, configuration)
        ends = started + self._compute_time(
            self._shift.quota(self._rank, configuration.setting.accumulation)
        )
        ends += self._cost_of(configuration.setting).taken_s
        if overlap_s := self._job.stand_in.overlap_s:
            await _sleep_until(ends - overlap_s)
            ready(len(SHAPES))
        await _sleep_until(ends)
        return Contribution(np.ones(1, np.float32), True, time.monotonic() - started)

    async def apply(self, commit: Commit) -> Applied:
        step, setting, right_sum = self._round
        if commit.tally[0] != len(self._shift.crew) or not np.array_equal(self.result, right_sum):
            raise WrongSum(f"rank {self._rank} of {self._job.name} got a wrong sum in step {step}")
        await asyncio.sleep(self._cost_of(setting).closing_s)
        self._digest = xxhash.xxh3_64_intdigest(self.result.data, seed=self._digest)
        self._replay.advance(setting, self._shift.share(setting.accumulation))
        reached = self._replay.reached
        if self._rank != self._shift.crew[0]:
            return Applied(Signals(None), self._digest, reached, reached)
        self._record_truth(step, setting)
        return Applied(self._replay.signals(), self._digest, reached, reached)

    async def send(self, step: int, configuration: Configuration, seat: PodSeat) -> Sending:
        """A recording knows nothing of pods, so they are never apart."""
        self._begin_round(step, configuration)
        self._seat, self._steps_left = seat, configuration.setting.local_steps
        contribution = Contribution(np.ones(1, np.float32), True, 0.0)
        return Sending(contribution, configuration.setting.bits, stepping=True, alike=True)

    async def apply_in_pod(self, commit: Commit) -> int | None:
        if not np.array_equal(self.in_pod.result, self._pod_sum):
            raise WrongSum(f"rank {self._rank} of {self._job.name} got a wrong sum in its pod")
        await asyncio.sleep(self._cost_of(self._round[1]).update_s)
        self._steps_left -= 1
        return None if self._steps_left else xxhash.xxh3_64_intdigest(self.in_pod.result.data)

    merge = apply

    async def snapshot(self, shard: int) -> bytes:
        await asyncio.sleep(self._saving.shard_s)
        size = self._job.checkpoint_bytes // self.shards
        ballast = np.random.default_rng([self._digest, shard]).bytes(size)
        return msgspec.msgpack.encode(
            _Shard(FORMAT, self._replay.cursor, self._digest, ballast, self._replay.credit)
        )

    async def resume(self) -> int:
        return self._digest

    async def restore(self, fetch: Callable[[int], Awaitable[bytes]] | None, shards: int) -> int:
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

    def _begin_round(self, step: int, configuration: Configuration) -> None:
        self.gradient[:], right_sum = self._vectors.own_and_sum(
            step, configuration, self._shift.crew
        )
        self._round = step, configuration.setting, right_sum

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
