"""The step loop: one worker's part in one generation."""

import asyncio
import contextlib
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.configuration import FULL_BITS, Position
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.history.events import GenerationEntered, InPod, RoundApplied
from cotune.worker.context import Context
from cotune.worker.core.pulse import Doubt
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.core.round_messages import (
    Committed,
    Held,
    Orders,
    OwnPart,
    Ports,
    Start,
    Uploaded,
)
from cotune.worker.job_lead import JobLead
from cotune.worker.local import LocalRounds
from cotune.worker.opening import Opening
from cotune.worker.rounds import Rounds, Settled, as_commit
from cotune.worker.shards import Shards
from cotune.worker.trainer import Contribution, HasOwnPart, SharesWeights, Shift, TakesLocalSteps

# A roll call may overtake the last commit. Waiting for that is cheaper than fetching the state.
_LAST_COMMIT_S = 1.0


class Generation:
    """Call `listen`, then `start`, and at last `wind_down` and `close`."""

    def __init__(self, context: Context, on_doubt: Callable[[], None]) -> None:
        self._context, self._on_doubt = context, on_doubt
        self._placement, self._trainer = context.placement, context.trainer
        self._holdings = context.holdings
        self._rounds, self._opening = Rounds(context, on_doubt, self._on_part), Opening(context)
        self._shards: Shards | None = None
        self._lead: JobLead | None = None
        self._clock = asyncio.get_running_loop().time
        self._digest = 0
        self._local: LocalRounds | None = None
        if any(setting.local_steps > 1 for setting in context.spec.offered):
            assert isinstance(self._trainer, TakesLocalSteps)
            self._local = LocalRounds(context, self._trainer, self._rounds)
        self._stepping = self._apart = False
        self._applying, self._applied = asyncio.Lock(), asyncio.Event()
        # It ends when training has. The last uploads go on until `close`.
        self.training: asyncio.Task[None] | None = None
        self.finished = False

    @property
    def doubt(self) -> Doubt:
        if self._rounds.troubled or (self._local and self._local.troubled):
            return Doubt.TROUBLE
        return Doubt.NONE if self._stepping else Doubt.IDLE

    def listen(self, door: Address) -> Ports:
        in_pod = self._local.address if self._local else None
        return Ports(self._rounds.exchange.address, self._opening.relay.listen(), door, in_pod)

    def start(self, start: Start, lead: JobLead | None, report: Callable[[Uploaded], None]) -> None:
        """`lead` is given on the worker that leads."""
        plan = self._plan = Plan(start.pods, self._context.spec.gradient_bytes, start.crew)
        self._lead, rank = lead, self._placement.rank
        self._holdings.neighbours = (plan.vote_parent(rank), *plan.vote_children(rank))
        self._rounds.join(start, plan, lead.decide if lead else None)
        if self._local:
            self._local.join(start, plan)
        self._shards = Shards(self._context, plan, start, self._rounds.exchange.pacer, report)
        if lead:
            lead.relay_cuts(self._rounds.cut)
        self.training = self._context.tasks.start(self._train(start, self._shards))

    async def wind_down(self, committed: Position) -> None:
        """Stops training, but never in the middle of an update."""
        if not self.training:
            return
        live, stamp = self._holdings.live, self._rounds.stamp
        if live and live.position == (stamp.generation, committed[1] - 1) < committed:
            self._applied.clear()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._applied.wait(), _LAST_COMMIT_S)
        async with self._applying:
            self._opening.interrupted()
            self.training.cancel()
        await asyncio.wait([self.training])

    def close(self) -> None:
        self._rounds.close()
        if self._local:
            self._local.close()
        self._opening.relay.close()
        if self._shards:
            self._shards.cancel()

    async def _train(self, start: Start, shards: Shards) -> None:
        verdict = await self._open(start, shards)
        await self._obey(verdict, shards)
        self._stepping = True
        while not (self.finished or verdict.orders.last):
            verdict = await self._step(verdict.orders)
            await self._obey(replace(verdict, snapshot=verdict.snapshot or self.finished), shards)
        self._stepping = False
        self._on_doubt()
        if not verdict.orders.last:
            await self._rounds.compare(self._digest)

    async def _obey(self, verdict: Committed, shards: Shards) -> None:
        generation, step, rank = verdict.stamp.generation, verdict.stamp.step, self._placement.rank
        if verdict.snapshot and self._placement.keeps_checkpoints:
            await shards.snapshot(generation, step, self._apart)
            if isinstance(self._trainer, HasOwnPart):
                part = OwnPart(generation, step, rank, await self._trainer.own_part())
                self._rounds.hand_up(part, rank)
        if verdict.orders.copy and not self.finished:
            await self._opening.copy(self._plan)

    async def _step(self, orders: Orders) -> Committed:
        rounds, began = self._rounds, self._clock()
        step, configuration = rounds.stamp.step, rounds.configuration
        self._trainer.assign(shift := Shift(self._plan.ranks, orders.quotas))
        stepped, busy_s, apply = None, 0.0, self._trainer.apply
        if self._local and (configuration.setting.local_steps > 1 or self._apart):
            assert self._holdings.live
            self._holdings.live = replace(self._holdings.live, apart=True)
            (verdict, foreign_stamps), stepped = await self._local.run(
                self._digest, shift, orders.timed
            )
            self._hand_up_keepsake()
            apply = self._local.trainer.merge
        else:
            (verdict, foreign_stamps), busy_s = await self._sum_gradients(shift, orders)

        commit = as_commit(verdict, sorted(self._plan.ranks))
        async with self._applying:
            applied = await apply(commit)
        position = configuration.generation, step
        self._holdings.live = Held(position, applied.apart, None, applied.finished, applied.reached)
        self._holdings.forget_keepsakes(before=configuration.generation)
        self._applied.set()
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

    async def _sum_gradients(self, shift: Shift, orders: Orders) -> tuple[Settled, float]:
        """Also returns the time spent on micro-batches and on waiting for the verdict."""
        rounds, configuration = self._rounds, self._rounds.configuration
        rounds.begin(configuration.setting.bits, plain=orders.plain)
        own = await self._trainer.accumulate(rounds.stamp.step, configuration, rounds.ready)
        contributed = self._clock()
        quota = shift.quota(self._placement.rank, configuration.setting.accumulation)
        if orders.timed and quota:
            own = replace(own, pace=own.compute_s / quota)
        self._hand_up_keepsake()
        settled = await rounds.settle(own, self._digest)
        return settled, own.compute_s + self._clock() - contributed

    def _hand_up_keepsake(self) -> None:
        if isinstance(self._trainer, HasOwnPart) and (content := self._trainer.keepsake()):
            stamp, rank = self._rounds.stamp, self._placement.rank
            self._rounds.hand_up(OwnPart(stamp.generation, stamp.step, rank, content, True), rank)

    def _on_part(self, part: OwnPart) -> None:
        if part.keepsake:
            self._holdings.keep(part)
        elif self._lead and self._shards:
            self._shards.gather(part)

    async def _open(self, start: Start, shards: Shards) -> Committed:
        stamp, carried = self._rounds.stamp, start.carried
        self._trainer.assign(Shift(self._plan.ranks))
        self._digest = await self._opening.take_up(start, shards, self._rounds.exchange.pacer)
        sharing = self._trainer if isinstance(self._trainer, SharesWeights) else None
        offer = await sharing.offer_start() if sharing else None
        verdict = await self._rounds.compare(self._digest, offer)
        if verdict is None:
            if carried or start.checkpoint or not sharing:
                raise CotuneError("the workers' weights differ before the first step")
            verdict = await self._share_weights(sharing, offer)
        goes_on = carried if carried and carried.shards is None else None
        self._opening.opened(keeps_copy=goes_on is not None)
        if not goes_on:
            self._holdings.forget_keepsakes(before=stamp.generation)
        self.finished = bool(goes_on and goes_on.finished)
        reached, position = bool(goes_on and goes_on.reached), (stamp.generation, stamp.step)
        self._holdings.live = Held(position, finished=self.finished, reached=reached)
        if sharing and not (verdict.orders.last or self.finished):
            self._trainer.assign(Shift(self._plan.ranks, verdict.orders.quotas))
            self._digest = await sharing.adopt_start(verdict.offer)
            self._hand_up_keepsake()
        self._context.recorder.record(
            GenerationEntered,
            self._placement.rank,
            *position,
            self._digest,
            carried.position[0] if carried else 0,
        )
        return verdict

    async def _share_weights(self, trainer: SharesWeights, offer: bytes | None) -> Committed:
        """Like DDP, begin from the weights of one rank."""
        await trainer.offer_weights()
        self._rounds.begin(FULL_BITS)
        contribution = Contribution(np.empty(0, TALLY_TYPE), True, 0.0, offer)
        verdict, _ = await self._rounds.settle(contribution, digest=0)
        await trainer.adopt_weights()
        return verdict
