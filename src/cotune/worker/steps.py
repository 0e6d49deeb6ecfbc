"""The step loop: one worker's part in one generation."""

import asyncio
from collections.abc import Callable

import numpy as np

from cotune.collective.plan import Plan
from cotune.core.configuration import FULL_BITS
from cotune.core.errors import CotuneError
from cotune.history.events import GenerationEntered, RoundApplied
from cotune.protocol.round import TALLY_TYPE
from cotune.protocol.round_messages import Committed, Start, Uploaded
from cotune.worker.job_lead import JobLead
from cotune.worker.placement import Placement
from cotune.worker.recorder import Recorder
from cotune.worker.rounds import Rounds
from cotune.worker.shards import Shards
from cotune.worker.tasks import Tasks
from cotune.worker.trainer import Commit, Contribution, SharesWeights, Trainer


class Generation:
    """`lead` is given on rank 0 only."""

    def __init__(
        self,
        placement: Placement,
        trainer: Trainer,
        recorder: Recorder,
        rounds: Rounds,
        start: Start,
        plan: Plan,
        lead: JobLead | None,
        report: Callable[[Uploaded], None],
        tasks: Tasks,
    ) -> None:
        self._placement, self._trainer, self._recorder = placement, trainer, recorder
        self._rounds, self._start, self._lead = rounds, start, lead
        rounds.join(start, plan, lead.decide if lead else None)
        if lead:
            lead.relay_cuts(rounds.cut)
        self._shards = Shards(placement, trainer, plan, rounds.exchange.pacer, report, tasks)
        self._clock = asyncio.get_running_loop().time
        self._digest = 0
        self.finished = False

    async def run(self) -> None:
        """Returns when training has finished. The last uploads go on until `close`."""
        await self._open()
        while not self.finished:
            await self._step()
        await self._rounds.compare(self._digest)

    def close(self) -> None:
        self._shards.cancel()

    async def _open(self) -> None:
        stamp = self._rounds.stamp
        self._digest = await self._shards.restore(self._start.checkpoint)
        if not await self._rounds.compare(self._digest):
            await self._share_weights()
        rank = self._placement.rank
        self._recorder.record(GenerationEntered, rank, stamp.generation, stamp.step, self._digest)

    async def _share_weights(self) -> None:
        """Like DDP, begin from the weights of rank 0."""
        trainer = self._trainer
        if self._start.checkpoint or not isinstance(trainer, SharesWeights):
            raise CotuneError("the workers' weights differ before the first step")
        await trainer.offer_weights()
        self._rounds.begin(FULL_BITS)
        await self._rounds.settle(Contribution(np.empty(0, TALLY_TYPE), True, 0.0), digest=0)
        self._digest = await trainer.adopt_weights()

    async def _step(self) -> None:
        rounds, began = self._rounds, self._clock()
        step, configuration = rounds.stamp.step, rounds.configuration
        rounds.begin(configuration.setting.bits)
        contribution = await self._trainer.accumulate(step, configuration, rounds.ready)
        verdict, foreign_stamps = await rounds.settle(contribution, self._digest)

        commit = self._as_commit(verdict)
        applied = await self._trainer.apply(commit)
        self._digest, self.finished = applied.digest, applied.finished
        skipped = bool(commit.non_finite_ranks)
        self._recorder.record(
            RoundApplied,
            self._placement.rank,
            verdict.stamp,
            configuration.setting,
            applied.digest,
            foreign_stamps,
            skipped,
        )
        if self._lead:
            self._lead.applied(configuration.setting, self._clock() - began, applied)
        if self._placement.keeps_checkpoints and (verdict.snapshot or applied.finished):
            await self._shards.snapshot(configuration.generation, step)

    def _as_commit(self, verdict: Committed) -> Commit:
        to_blame = verdict.non_finite_ranks
        if not (to_blame or verdict.result_finite):
            to_blame = tuple(range(self._placement.workers))  # Their sum overflowed.
        return Commit(np.frombuffer(verdict.tally, TALLY_TYPE), to_blame)
