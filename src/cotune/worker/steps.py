"""The step loop: one worker's part in one generation."""

import asyncio
from collections.abc import Callable

import numpy as np

from cotune.collective.core.plan import Plan
from cotune.core.configuration import FULL_BITS
from cotune.core.entries import Manifest
from cotune.core.errors import CotuneError
from cotune.history.events import GenerationEntered, InPod, RoundApplied
from cotune.worker.context import Context
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.core.round_messages import Committed, OwnPart, Ports, Start, Uploaded
from cotune.worker.job_lead import JobLead
from cotune.worker.local import LocalRounds
from cotune.worker.relay import Relay
from cotune.worker.rounds import Rounds, as_commit
from cotune.worker.shards import Shards
from cotune.worker.trainer import Contribution, SharesWeights, TakesLocalSteps


class Generation:
    """Call `listen`, then `start`, and at last `close`. `lead` is given on rank 0 only."""

    def __init__(self, context: Context, lead: JobLead | None) -> None:
        self._context, self._lead = context, lead
        self._placement, self._trainer = context.placement, context.trainer
        self._rounds, self._relay = Rounds(context), Relay(context)
        self._shards: Shards | None = None
        self._clock = asyncio.get_running_loop().time
        self._digest = 0
        self._local: LocalRounds | None = None
        if context.offers_local_steps:
            assert isinstance(self._trainer, TakesLocalSteps)
            self._local = LocalRounds(context, self._trainer, self._rounds)
        self._apart = False
        # It ends when training has finished. The last uploads go on until `close`.
        self.training: asyncio.Task[None] | None = None
        self.finished = False

    def listen(self) -> Ports:
        relay = self._relay.listen() if self._placement.keeps_checkpoints else None
        return Ports(
            self._rounds.exchange.address, relay, self._local.address if self._local else None
        )

    def start(self, start: Start, report: Callable[[Uploaded | OwnPart], None]) -> None:
        plan = Plan(start.pods, self._context.gradient_bytes)
        self._rounds.join(start, plan, self._lead.decide if self._lead else None)
        if self._local:
            self._local.join(start, plan)
        pacer = self._rounds.exchange.pacer
        self._shards = Shards(self._context, plan, start.checkpoint, pacer, report)
        if self._lead:
            self._lead.relay_cuts(self._rounds.cut)
            self._lead.on_own_part = self._shards.gather
        stored = start.checkpoint.shards if start.checkpoint else ()
        self._relay.start(stored, start.checkpoint_source, self._shards.download)
        self.training = self._context.tasks.start(self._train(start.checkpoint, self._shards))

    def close(self) -> None:
        self._rounds.close()
        if self._local:
            self._local.close()
        self._relay.close()
        if self._lead:
            self._lead.on_own_part = None
        if self._shards:
            self._shards.cancel()

    async def _train(self, checkpoint: Manifest | None, shards: Shards) -> None:
        await self._open(checkpoint)
        while not self.finished:
            verdict = await self._step()
            if self._placement.keeps_checkpoints and (verdict.snapshot or self.finished):
                await shards.snapshot(verdict.stamp.generation, verdict.stamp.step, self._apart)
        await self._rounds.compare(self._digest)

    async def _step(self) -> Committed:
        rounds, began = self._rounds, self._clock()
        step, configuration = rounds.stamp.step, rounds.configuration
        stepped, busy_s = None, 0.0
        if self._local and (configuration.setting.local_steps > 1 or self._apart):
            (verdict, foreign_stamps), stepped = await self._local.run(self._digest)
            commit = as_commit(verdict, range(self._placement.workers))
            applied = await self._local.trainer.merge(commit)
        else:
            rounds.begin(configuration.setting.bits)
            contribution = await self._trainer.accumulate(step, configuration, rounds.ready)
            contributed = self._clock()
            verdict, foreign_stamps = await rounds.settle(contribution, self._digest)
            busy_s = contribution.compute_s + self._clock() - contributed
            commit = as_commit(verdict, range(self._placement.workers))
            applied = await self._trainer.apply(commit)

        rounds.exchange.scale_residuals(applied.residual_share)
        self._digest, self.finished, self._apart = applied.digest, applied.finished, applied.apart
        self._context.recorder.record(
            RoundApplied,
            self._placement.rank,
            verdict.stamp,
            configuration.setting,
            applied.digest,
            foreign_stamps,
            skipped=bool(commit.non_finite_ranks),
            warrant=configuration.warrant,
            local=InPod(self._placement.pod, stepped.updates, stepped.digest) if stepped else None,
        )
        if self._lead:
            step_s = self._clock() - began
            self._lead.applied(configuration.setting, step_s, step_s - busy_s, applied, stepped)
        return verdict

    async def _open(self, checkpoint: Manifest | None) -> None:
        stamp = self._rounds.stamp
        self._digest = await self._restore(checkpoint)
        sharing = self._trainer if isinstance(self._trainer, SharesWeights) else None
        offer = await sharing.offer_start() if sharing else None
        verdict = await self._rounds.compare(self._digest, offer)
        if verdict is None:
            if checkpoint or not sharing:
                raise CotuneError("the workers' weights differ before the first step")
            verdict = await self._share_weights(sharing, offer)
        if sharing:
            self._digest = await sharing.adopt_start(verdict.offer)
        self._relay.close()
        self._context.recorder.record(
            GenerationEntered, self._placement.rank, stamp.generation, stamp.step, self._digest
        )

    async def _restore(self, checkpoint: Manifest | None) -> int:
        if checkpoint is None:
            return await self._trainer.restore(None, 0)
        shards = checkpoint.shards
        return await self._trainer.restore(
            lambda index: self._relay.get(shards[index]), len(shards)
        )

    async def _share_weights(self, trainer: SharesWeights, offer: bytes | None) -> Committed:
        """Like DDP, begin from the weights of rank 0."""
        await trainer.offer_weights()
        self._rounds.begin(FULL_BITS)
        contribution = Contribution(np.empty(0, TALLY_TYPE), True, 0.0, offer)
        verdict, _ = await self._rounds.settle(contribution, digest=0)
        await trainer.adopt_weights()
        return verdict
