"""A round of local steps: each pod steps by itself while the round before's changes cross.

A step is a round of its own among the pod's workers, with its own links, votes and redoing, so it
never waits for the spine. The job's round is voted on as soon as its exchange is done. The pod may
use its result from the first step at which all its workers have the verdict, and the round is
merged once the pod's steps are done too.
"""

import asyncio
import math
import struct
from dataclasses import dataclass

import numpy as np
import xxhash
from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.configuration import FULL_BITS, Configuration, Stamp
from cotune.core.errors import CotuneError
from cotune.core.measurements import Measurement, Parts
from cotune.worker.context import Context
from cotune.worker.core.round import TALLY_TYPE, Sequel
from cotune.worker.core.round_messages import Ready, Start
from cotune.worker.recorder import Recorder
from cotune.worker.rounds import Rounds, Settled, as_commit
from cotune.worker.trainer import Applied, PodSeat, Sending, Shift, TakesLocalSteps


@dataclass
class Stepped:
    """What a pod did in a round."""

    # Changes crossed meanwhile.
    sent: bool
    updates: int = 0
    # Of the pod's own weights after the updates; 0 if there were none.
    digest: int = 0
    # The micro-batches of each step's slowest and mean worker. Only the pod's head knows them.
    slowest_s: float = 0.0
    mean_s: float = 0.0
    # This worker's micro-batches and its waits for the pod; and its wait for the job's verdict.
    busy_s: float = 0.0
    waited_s: float = 0.0
    # The least time that this worker took for a micro-batch, if it had any.
    pace: float = 0.0
    foreign_stamps: tuple[Stamp, ...] = ()

    def measured(self, round: Measurement, applied: Applied) -> Measurement:
        """The job's vote went out before these steps were taken, so the lead's pod stands in."""
        compute_s = min(self.slowest_s, self.busy_s)
        mean_s, rest_s = min(self.mean_s, compute_s), round.step_s - self.busy_s - self.waited_s
        pod_s = self.busy_s - compute_s
        whole = self.sent and self.updates == round.setting.local_steps
        return replace(
            round,
            compute_s=self.slowest_s,
            skipped=round.skipped or applied.spoiled,
            parts=Parts(mean_s, compute_s - mean_s, pod_s, 0.0, self.waited_s, max(rest_s, 0.0)),
            updates=None if whole else self.updates,
        )


class LocalRounds:
    """Lasts one generation. It listens from the start, but connects only once it is needed."""

    def __init__(self, context: Context, trainer: TakesLocalSteps, rounds: Rounds) -> None:
        self.trainer, self._context, self._rounds = trainer, context, rounds
        self._clock = asyncio.get_running_loop().time
        unrecorded = Recorder(replace(context.placement, history=None))
        self._pod = Rounds(
            context._replace(recorder=unrecorded), rounds.worry, buffers=trainer.in_pod
        )
        self.address = self._pod.exchange.address
        self._connected = False
        self._own_digest, self._stepped = 0, Stepped(sent=False)

    def join(self, start: Start, plan: Plan) -> None:
        rank = self._context.placement.rank
        self._start, self._ranks = replace(start, addresses=start.in_pod), plan.pod(rank).ranks
        self._plan = Plan(plan.pod_of, self._context.spec.gradient_bytes, self._ranks)
        self._seat = PodSeat(
            self._ranks, len(plan.ranks), rank == self._plan.lead, rank == plan.lead
        )

    @property
    def troubled(self) -> bool:
        return self._pod.troubled

    def close(self) -> None:
        self._pod.close()

    async def run(self, digest: int, shift: Shift, timed: bool) -> tuple[Settled, Stepped]:
        """Up to the job's verdict. That may come early, and moves `rounds` on to the next."""
        step, configuration = self._rounds.stamp.step, self._rounds.configuration
        sending = await self.trainer.send(step, configuration, self._seat)
        pace = self._stepped.pace if timed else 0.0
        stepped = self._stepped = Stepped(sent=sending.bits is not None)
        self._crossing = crossing = asyncio.create_task(self._cross(sending, digest, pace))
        try:
            if sending.stepping:
                self._own_digest = await self._take_steps(step, configuration, shift)
                stepped.digest = self._own_digest
            since = self._clock()
            settled = await crossing
        finally:
            crossing.cancel()
        stepped.waited_s = self._clock() - since
        return Settled(settled.commit, settled.foreign_stamps + stepped.foreign_stamps), stepped

    async def _cross(self, sending: Sending, digest: int, pace: float) -> Settled:
        contribution = replace(sending.contribution, pace=pace)
        if sending.bits is not None:
            self._rounds.begin(sending.bits, sending.alike)
            return await self._rounds.settle(contribution, digest)
        verdict = None
        while verdict is None:
            tally = contribution.tally.tobytes()
            verdict = await self._rounds.compare(digest, contribution.offer, tally)
        return Settled(verdict, ())

    async def _take_steps(self, step: int, configuration: Configuration, shift: Shift) -> int:
        pod, stepped = self._pod, self._stepped
        quota = shift.quota(self._context.placement.rank, configuration.setting.accumulation)
        if not self._connected:
            self._connected = True
            pod.join(self._start, self._plan, self._decide if self._seat.heads else None)
        # No step is applied unless the whole pod takes it in this round, and under this version.
        ticket = struct.pack("<2q", step, configuration.version)
        mark = xxhash.xxh3_64_intdigest(ticket, self._own_digest)
        while True:
            pod.begin(configuration.setting.gradient_bits if len(self._ranks) > 1 else FULL_BITS)
            own = await self._context.trainer.accumulate(step, configuration, pod.ready)
            contributed = self._clock()
            own = replace(own, tally=np.append(own.tally, TALLY_TYPE.type(self._holds_result())))
            verdict, foreign_stamps = await pod.settle(own, mark)
            stepped.busy_s += own.compute_s + self._clock() - contributed
            stepped.updates += 1
            stepped.foreign_stamps += foreign_stamps
            if quota:
                stepped.pace = min(stepped.pace or math.inf, own.compute_s / quota)
            commit = as_commit(verdict, self._ranks)
            crossed = bool(commit.tally[-1] == len(self._ranks))
            commit = replace(commit, tally=commit.tally[:-1], crossed=crossed)
            if (digest := await self.trainer.apply_in_pod(commit)) is not None:
                return digest

    def _holds_result(self) -> bool:
        if not self._crossing.done():
            return False
        verdict = self._crossing.result().commit
        return verdict.result_finite and not verdict.non_finite_ranks

    def _decide(self, vote: Ready) -> Sequel:
        if vote.digest is None:
            pod = self._context.placement.pod
            raise CotuneError(f"the weights of the workers in pod {pod} differ after local steps")
        self._stepped.slowest_s += vote.compute_s
        self._stepped.mean_s += vote.all_compute_s / len(self._ranks)
        return Sequel(self._start.configuration, snapshot=False)
