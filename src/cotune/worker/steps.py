"""The step loop: one worker's part in one generation."""

import asyncio
import contextlib
import math
import zlib
from collections.abc import Awaitable, Callable
from socket import gethostname

import numpy as np
from msgspec.structs import replace

from cotune.codecs.spec import FP32
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Configuration, Position, Stamp
from cotune.core.errors import WeightsDiffer
from cotune.core.kinds import MIRRORED, RESTED, STREAMED, SUMMED, TWINNED, StepKind
from cotune.core.labels import Kind
from cotune.core.messages import ORIGIN
from cotune.core.terms import under
from cotune.core.tickets import Address
from cotune.history.events import GenerationEntered, InPod, RoundApplied
from cotune.transport.control_traffic import CONTROL_TRAFFIC
from cotune.worker.context import Context
from cotune.worker.core.ballots import NO_DIGEST
from cotune.worker.core.heartbeat import TICK_S, Doubt, Patience, Usual
from cotune.worker.core.mirror import AHEAD_S
from cotune.worker.core.pod_state import LONGEST_WAIT_S
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.core.round_messages import (
    ABSTAINS,
    Activity,
    Beginning,
    Committed,
    Differing,
    Held,
    Orders,
    OwnPart,
    Ports,
    RollCall,
    Start,
)
from cotune.worker.core.snapshots import is_in_doubt
from cotune.worker.kinds.mirroring import Mirroring
from cotune.worker.kinds.pod_round import PodRound
from cotune.worker.kinds.step import Decided, Stepping, hand_up_backup
from cotune.worker.kinds.streaming import Streaming
from cotune.worker.kinds.summing import Summing
from cotune.worker.kinds.twinning import Twinning
from cotune.worker.laggards import await_laggards
from cotune.worker.machine import SharesMachine
from cotune.worker.membership.job_lead import JobLead
from cotune.worker.recovery.busy_script import BusyScript
from cotune.worker.recovery.landing import land
from cotune.worker.recovery.opening import Opening
from cotune.worker.recovery.saved_parts import SavedParts
from cotune.worker.recovery.shards import Shards
from cotune.worker.recovery.uploader import Uploader
from cotune.worker.rounds import Rounds, Voting
from cotune.worker.trainer import (
    Applied,
    Arrivals,
    Assignment,
    Contribution,
    HasOwnPart,
    HasSlices,
    SendsAside,
    SharesWeights,
    Streams,
    TakesSnapshots,
    is_in_step,
)

_SHARED_UPDATE_S = 5.0
# Of a signal's grace: how long a rank with `state` waits for slow ones; and, from its signal, for
# word of a step that another may have applied. The rest is for the save or the stash.
_HALTING_SHARE, _DOUBT_SHARE = 0.4, 0.6
_LOOK_S = 0.1


class Generation:
    """Call `listen`, then `start`, and at last `wind_down` and `close`.

    `stands` returns once there is no reason to think that the others have gone on without it.
    """

    def __init__(
        self,
        context: Context,
        on_doubt: Callable[[], None],
        stands: Callable[[], Awaitable[None]],
        tell_lead: Callable[[Differing], None],
    ) -> None:
        self._tell_lead = tell_lead
        self._context, self._on_doubt, self._stands = context, on_doubt, stands
        self._placement, self._trainer = context.placement, context.trainer
        self._holdings, self._control_traffic = context.holdings, CONTROL_TRAFFIC.get()
        self._rounds = Rounds(context, on_doubt, self._on_part, comparing=self._comparing)
        self._opening = Opening(context)
        self._script = BusyScript(context)
        self._shards: Shards | None = None
        self._lead: JobLead | None = None
        self._clock = asyncio.get_running_loop().time
        self._digest = self._pod_digest = 0
        self._stepping = self._apart = self._holds_state = self._loads_nothing = False
        self._applying = asyncio.Lock()
        self._pod = PodRound(context, self._rounds)
        self._streaming = Streaming(context, self._rounds, self._pod, self._applying)
        self._twinning = Twinning(context, self._rounds)
        self._kinds: dict[StepKind, Stepping] = {
            SUMMED: Summing(context, self._rounds),
            STREAMED: self._streaming,
            RESTED: Summing(context, self._rounds),
            MIRRORED: Mirroring(context, self._rounds),
            TWINNED: self._twinning,
        }
        # It ends when training has.
        self.training: asyncio.Task[None] | None = None
        self.finished = False
        # It has halted, and waits to hear which step is the last.
        self.awaits_word = False
        self.usual_step, self.usual_update = Usual(), Usual()

    @property
    def doubt(self) -> Doubt:
        if self._rounds.outages:
            return Doubt.OUTAGE
        if self._rounds.troubled or self._pod.in_pod.troubled:
            return Doubt.TROUBLE
        return Doubt.NONE if self._stepping else Doubt.IDLE

    @property
    def steady(self) -> Held | None:
        """What the trainer holds, unless that is being changed."""
        is_loading = self.training and not (self._holds_state or self._loads_nothing)
        return None if is_loading or self._applying.locked() else self._holdings.live

    def hears(self, rank: int) -> bool:
        """Whether a chain of the exchange's live links leads to it."""
        return self._rounds.hears(rank)

    def teach(self, patience: Patience) -> None:
        patience.learn(self._clock(), self._rounds.outages, self._rounds.take_recovery())

    def doing(self) -> tuple[Activity, tuple[int, ...]]:
        """What this worker is doing, and the peers to which it has no link."""
        activity: Activity = "elsewhere" if self._holds_state else "loading"
        if is_in_step(self._trainer):
            activity = "computing"
        elif not self.training or self._rounds.is_waiting or self._pod.in_pod.is_waiting:
            activity = "waiting"
        return activity, self._rounds.down

    def hold_back(self, is_so: bool) -> None:
        if self.training:
            self._rounds.hold_back(is_so)

    def ration(self, share: float) -> None:
        self._rounds.ration = share
        if self.training:
            self._rounds.pace()

    def listen(self, door: Address) -> Ports:
        in_pod = self._pod.in_pod.exchange.address
        relay, machine = self._opening.relay.listen(), self._context.find_machine()
        return Ports(self._rounds.exchange.address, relay, door, in_pod, machine, gethostname())

    def start(
        self, start: Start, lead: JobLead | None, uploader: Uploader, parts: SavedParts
    ) -> None:
        """`lead` is given on the worker that leads."""
        size = self._context.spec.gradient_bytes
        plan = self._plan = Plan(
            start.pods, size, start.participants, start.machines, self._context.slices
        )
        self._lead, rank = lead, self._placement.rank
        self._has_latecomers, self._is_latecomer = start.has_latecomers, start.is_latecomer
        self._first_step = start.configuration.effective_step
        self._holdings.neighbours = (plan.vote_parent(rank), *plan.vote_children(rank))
        self._rounds.join(start, plan, lead.decide if lead else None)
        self._is_alone = start.is_alone
        if self._is_alone:  # Its lead has said that the generation is over.
            self._rounds.give_up_grant()
        self._pod.join(start, lead.decide if lead else None)
        self._spec = under(self._context.spec, start.overrides)
        self._streaming.join(plan, self._spec)
        self._shards = Shards(
            self._context, plan, start, self._rounds.exchange.pacer, uploader, parts
        )
        if isinstance(self._trainer, SharesMachine):
            self._trainer.join_machine(self._rounds.machine)
        if isinstance(self._trainer, SendsAside):
            self._trainer.follow(plan.pod_of, self._rounds.exchange.pacer)
        if lead:
            lead.relay_cuts(self._rounds.cut)
        self._control_traffic.pay_with(self._rounds.exchange.pacer)
        self.training = self._context.tasks.start(self._comparing(self._train(start, self._shards)))
        if isinstance(trainer := self._trainer, HasSlices):
            self.training.add_done_callback(lambda _: trainer.leave(start.configuration.generation))

    async def wind_down(self, call: RollCall | None, is_signalled: Callable[[], bool]) -> None:
        """Stops training, but never in the middle of an update. None: no lead has called."""
        if not self.training:
            return
        await self._stop_together(call, is_signalled)
        # An update that a machine's workers give up, each does again alone and in its own memory.
        self._rounds.machine.wind_down()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SHARED_UPDATE_S), self._applying:
                pass
        self._rounds.machine.abandon()
        async with self._applying:
            self._opening.interrupted()
            self.training.cancel()
        await asyncio.wait([self.training])

    async def _stop_together(self, call: RollCall | None, is_signalled: Callable[[], bool]) -> None:
        rounds, context, committed = self._rounds, self._context, call.committed if call else None
        rounds.halt(follows=rounds.mirrors and not (rounds.mirror.leads or context.has_rank_state))
        if not (self._stepping or rounds.halting.voted >= self._first_step):
            return
        began = self._clock()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(context.winding_down_s + AHEAD_S * rounds.mirrors):
                await rounds.until(lambda: rounds.halting.is_over or rounds.down)
                if rounds.halting.follows:
                    await rounds.until(lambda: not self._can_follow(committed))
                elif self._may_have_committed(committed):
                    await rounds.until(lambda: not rounds.halting.may_lag)
                if rounds.parcels.in_use:
                    await rounds.exchange.drained()
        if rounds.halting.is_over:
            return
        if context.has_rank_state:
            rounds.give_up_grant()
            self.awaits_word = True
            while not rounds.halting.is_over and self._may_wait_on(began):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_LOOK_S):
                        await rounds.until(lambda: rounds.halting.is_over)
        elif self._may_have_laggards(all_are_called=bool(call and call.is_whole)):
            # Its lead's claim to the last step keeps any other launch from using the grant.
            if not self._placement.keeps_checkpoints:
                rounds.give_up_grant()
            self.awaits_word = True
            await await_laggards(context, rounds, self.usual_step.seconds, is_signalled)

    def _may_wait_on(self, began: float) -> bool:
        """One step of difference would send a job with `state` back. A link may come up again."""
        now, grace = self._clock(), self._placement.grace
        leaving_at = self._holdings.departure_began_at
        has_time = leaving_at == -math.inf or now < leaving_at + _DOUBT_SHARE * grace
        is_doubt_borne = self._rounds.is_in_doubt and has_time and now < began + LONGEST_WAIT_S
        return is_doubt_borne or now < began + _HALTING_SHARE * grace

    def _may_have_laggards(self, all_are_called: bool) -> bool:
        """Streaming pods land a step that they lack in the next generation."""
        rounds = self._rounds
        have_halted = rounds.halting.agreed is not None and not is_in_step(self._trainer)
        is_whole = (all_are_called or have_halted) and not rounds.down
        return is_whole and not rounds.configuration.setting.kind.pods_differ

    def hear_of_leaver(self, held: Position) -> None:
        if self.training:
            self._rounds.hear_of_leaver(*held)

    def _can_follow(self, committed: Position | None) -> bool:
        """Whether its pod is whole, and has mirrored steps left that the lead's has committed."""
        rounds, plan, pod = self._rounds, self._plan, self._placement.pod
        last = rounds.mirror.owed.get(pod, 0)
        if committed and committed[0] == rounds.stamp.generation and plan.lead not in rounds.down:
            last = max(last, committed[1])
        is_whole = all(plan.pod_of[rank] != pod for rank in rounds.down)
        return is_whole and rounds.halting.applied < last and not rounds.halting.is_over

    def _may_have_committed(self, committed: Position | None) -> bool:
        """With a link down there is no agreement. Whether its last vote is worth waiting on."""
        rounds, voted = self._rounds, self._rounds.halting.voted
        if self._context.has_rank_state and (committed is None or rounds.stamp.step > voted):
            return True
        if rounds.configuration.setting.kind.pods_differ:
            # Every pod has taken the step, so another may have landed it.
            return rounds.parcels.has_all(rounds.stamp, Kind.BALLOT)
        # In one trip the lead decides on its own pod's vote, which a lost worker's may not be.
        is_sure = not (rounds.trip and rounds.troubled)
        return (committed or ORIGIN) >= (rounds.stamp.generation, voted + (not is_sure))

    def give_up_grant(self) -> None:
        if self.training:
            self._rounds.give_up_grant()

    def close(self) -> None:
        if self._placement.ticket.controllers and not self.finished:
            self.give_up_grant()
        self._control_traffic.pay_with(None)
        self._rounds.close()
        self._twinning.close()
        self._pod.in_pod.close()
        self._opening.relay.close()
        if self._shards:
            self._shards.close()

    async def _comparing(self, voting: Voting) -> None:
        """Weights that differ fail the job, unless its lead may find a latecomer at fault."""
        try:
            await voting
        except WeightsDiffer as error:
            if not (self._has_latecomers and self._holdings.digests):
                raise
            while self.training and not self.training.done():
                self._tell_lead(Differing(self._rounds.stamp.generation, str(error)))
                await asyncio.sleep(TICK_S)

    async def _train(self, start: Start, shards: Shards) -> None:
        verdict = await self._open(start, shards)
        await self._obey(verdict, shards)
        if start.configuration.why_empty and not self.finished:
            return await self._run_empty_round(start.configuration)
        self._stepping = True
        while not (self.finished or verdict.orders.last):
            if self._rounds.halting.has_halted and not self._rounds.halting.follows:
                return
            verdict = await self._step(start, verdict.orders)
            await self._obey(replace(verdict, snapshot=verdict.snapshot or self.finished), shards)
        self._stepping = False
        self._on_doubt()
        if not start.saving:
            await self._rounds.compare(self._digest)

    async def _run_empty_round(self, configuration: Configuration) -> None:
        """The script takes no part in it, and the next generation takes its step."""
        if commit := await self._rounds.compare(self._digest):
            ran = self._placement.rank, commit.stamp, configuration.setting, self._digest
            self._context.recorder.record(RoundApplied, *ran, empty=True)
            if self._lead:
                self._lead.applied_empty_round()

    async def _obey(self, verdict: Committed, shards: Shards) -> None:
        generation, step, rank = verdict.stamp.generation, verdict.stamp.step, self._placement.rank
        apart = self._apart
        if shards.lacks_scripts:  # Pods cannot settle then.
            apart = bool(self._holdings.live and self._holdings.live.pods)
        elif apart:
            assert self._holdings.live
            settles = self.finished or verdict.orders.settle
            if settles and (spread := self._holdings.live.spread):
                self._digest = await self._streaming.settle(spread)
            # Any worker may turn out to be the only one that has settled.
            if settles or (self._pod.heads and (verdict.snapshot or verdict.orders.copy)):
                await self._opening.record_pod_weights((generation, step))
        if verdict.snapshot and self._placement.keeps_checkpoints and not self._is_alone:
            if self.finished and not verdict.orders.last:
                shards.uploader.insist()
                if isinstance(self._trainer, TakesSnapshots):
                    self._trainer.is_ending = True
            await shards.snapshot((generation, step), apart, verdict.orders.uploaders)
            if isinstance(self._trainer, HasOwnPart):
                # The recipe of a thousand parameter groups would not fit in a message otherwise.
                content = zlib.compress(await shards.own_part(), 1)
                can_wait = not (self.finished or verdict.orders.last)
                part = OwnPart(generation, step, rank, content, can_wait=can_wait)
                self._rounds.hand_up(part, rank)
        if verdict.orders.copy and not self.finished:
            await self._opening.copy(self._plan)

    async def _step(self, start: Start, orders: Orders) -> Committed:
        rounds, began = self._rounds, self._clock()
        configuration, kind = rounds.configuration, rounds.configuration.setting.kind
        assert kind.pods_differ or not self._apart, "pods with different optimizers must unite"
        assignment = self._assign(orders)
        step = await self._kinds[kind].step(assignment, orders, self._digest, self._pod_digest)
        if start.has_rank_state:  # Ranks that end a step apart would send the job back.
            await rounds.all_can_apply()
        await self._stands()
        await rounds.may_apply(step.verdict.stamp.step)
        committed = self._clock()
        async with self._applying:
            applied = await step.apply()
        self.usual_step.add((now := self._clock()) - began)
        self.usual_update.add(now - committed)
        verdict = step.verdict
        self._note(applied, verdict.stamp, configuration, verdict.is_skipped, step)
        rounds.note_applied(verdict.stamp.step)
        self._holdings.forget_backups(before=configuration.generation)
        rounds.exchange.scale_residuals(applied.residual_share)
        if self._lead:
            step_s = self._clock() - began
            voted = rounds.mirror.followed if rounds.mirrors else math.inf
            self._lead.applied(
                configuration.setting, step_s, step_s - step.busy_s, applied, step.vote, voted
            )
        return verdict

    def _note(
        self,
        applied: Applied,
        stamp: Stamp,
        configuration: Configuration,
        skipped: bool,
        step: Decided | None = None,
    ) -> None:
        position, apart = (stamp.generation, stamp.step), configuration.setting.kind.pods_differ
        before = self._holdings.live
        spread = before.spread if before else None
        ending = applied.finished, applied.reached
        doubt = is_in_doubt(applied.signals, skipped, bool(before and before.in_doubt))
        live = Held(position, apart, None, *ending, spread=spread, in_doubt=doubt)
        live = replace(live, may_differ=apart and applied.digest == NO_DIGEST)
        pods = tuple(spread.shares) if spread else ()
        self._holdings.live = replace(live, unproven=applied.signals.unproven, pods=pods)
        if apart:
            was_written = live.may_differ and bool(applied.pod_digest)
        else:
            was_written = applied.digest_before not in (0, self._digest)
        is_unmatched = was_written and len(self._plan.ranks) > 1 and not applied.is_matched
        self._holdings.note_applied(position, applied, is_unmatched)
        self._digest, self._pod_digest = applied.digest, applied.pod_digest
        self.finished, self._apart = applied.finished, apart
        self._context.recorder.record(
            RoundApplied,
            self._placement.rank,
            stamp,
            configuration.setting,
            applied.digest,
            step.foreign_stamps if step else (),
            gradients=step.gradients if step else (),
            skipped=skipped,
            warrant=configuration.warrant,
            local=InPod(self._placement.pod, 1, applied.pod_digest) if apart else None,
        )

    async def _catch_up(self, arrivals: Arrivals | None) -> None:
        """Lands the step that the last generation ended in, or else gives it up."""
        if arrivals:
            assert self._holdings.unlanded and isinstance(self._trainer, Streams)
            stamp, configuration, assignment = self._holdings.unlanded
            self._trainer.assign(assignment)
            async with self._applying:
                applied = await land(self._trainer, self._holdings, arrivals)
            self._note(applied, stamp, configuration, bool(arrivals.non_finite_ranks))
        self._holdings.unlanded, self._pod_digest = None, 0
        self._assign(Orders())

    def _assign(self, orders: Orders) -> Assignment:
        mirrors, rank = orders.mirrors and self._plan.can_mirror, self._placement.rank
        ranks, lanes = self._plan.ranks, self._plan.counterparts_in_sum if mirrors else ()
        if getattr(self._trainer, "pod_shards", 1) > 1:  # FSDP2 sums a pod in its ranks' order.
            lanes = ()
        if orders.mirrors and self._is_alone:  # It makes the very passes of an unbroken run.
            ranks, mirrors = tuple(dict.fromkeys((*ranks, *range(self._placement.workers)))), True
        work = ranks, orders.quotas, self._plan.pod_of, orders.sizes
        assignment = Assignment(*work, self._is_latecomer, self._spec, mirrors, lanes=lanes)
        if mirrors and self._rounds.configuration.setting.kind.predicts:
            others = tuple(it for it in assignment.places(rank) if it != rank)
            assignment = replace(assignment, mirrors=False, twinned=True, predicts=others)
        self._trainer.assign(assignment)
        return assignment

    def _on_part(self, part: OwnPart) -> None:
        if part.backup:
            self._holdings.keep(part)
        elif self._lead and self._shards:
            self._shards.gather(part, self._lead.absent_parts)

    async def _open(self, start: Start, shards: Shards) -> Committed:
        stamp, carried = self._rounds.stamp, start.carried
        sharing = self._trainer if isinstance(self._trainer, SharesWeights) else None
        giver_first = sorted(self._plan.ranks, key=lambda rank: rank != start.giver)
        offer: bytes | None = None

        async def take_up() -> None:
            nonlocal offer
            pacer, ranks, pods = self._rounds.exchange.pacer, tuple(giver_first), self._plan.pod_of
            self._digest = await self._opening.take_up(start, shards, pacer, self._catch_up)
            self._holds_state = True
            self._trainer.assign(Assignment(ranks, (), pods, (), self._is_latecomer, self._spec))
            offer = await sharing.offer_start() if sharing and not start.saving else None

        self._loads_nothing, busy = self._script.may_stay_away(start), None
        if self._loads_nothing:
            busy = await self._script.for_save(take_up(), start, self._rounds)
        else:
            await take_up()
        self._holds_state = True
        is_anew = not (carried or start.checkpoint)
        digest, tally = self._digest, b""
        if is_anew and self._lead and self._would_give_another_start(start, offer):
            self._lead.await_rank_0()
            await asyncio.Event().wait()
        if start.saving:  # No step follows, so no start is adopted.
            snapshot = busy.snapshot if busy else self._script.snapshot()
            tally = shards.tally(snapshot, bool(busy), digest)
            digest = ABSTAINS if busy else digest
        if carried and shards.is_left_out:
            self._holdings.left_out_of = carried.progress
        position = stamp.generation, stamp.step
        since = carried.made_in if carried else 0
        live = replace(
            carried or Held(position, start.is_apart, pods=tuple(self._plan.pods) * start.is_apart),
            position=position,
            shards=None,
            revised=0,
            revised_before=(carried.revised or carried.revised_before) if carried else 0,
            since=since,
            stashed=False,
        )
        holds_part = live.pods or (carried and start.has_rank_state)
        self._holdings.opening = live if holds_part else None
        if live.apart and live.may_differ and not start.saving:
            digest = NO_DIGEST
        with self._script.calling(self._rounds, start.saving and not shards.is_left_out):
            verdict = await self._rounds.compare(digest, offer, tally)
        was_shared = verdict is None
        if verdict is None:
            if not (is_anew and sharing):
                raise WeightsDiffer("the workers' weights differ before the first step")
            verdict = await self._share_weights(sharing, offer)
        if start.saving:
            shards.choose(verdict.tally, verdict.snapshot)
            if shards.taken:
                self._digest = shards.taken.digest
                self._opening.record_snapshot(shards.taken, carried, position)
            progress = carried.progress if carried else None
            self._holdings.unfinished = progress if shards.is_unfinished else None
            if self._lead:
                self._lead.blocks_upload = shards.needs_other_lead
        elif sharing and is_anew:  # Until then it holds a state of its own, and not the job's.
            await self._adopt_start(sharing, verdict, giver_first)
            self._holdings.has_start = True
            self._holdings.beginning = Beginning.of(self._digest, verdict.offer, was_shared)
        goes_on = carried if carried and carried.shards is None else None
        self._opening.opened(keeps_copy=goes_on is not None)
        if not goes_on:
            self._holdings.forget_backups(before=stamp.generation)
        self._holdings.live, self._holdings.opening = live, None
        self._holdings.may_need_snapshot &= start.saving
        saved_step = start.checkpoint.step if start.checkpoint else 0
        self._context.tasks.start(self._holdings.stash.drop(saved_step if carried else math.inf))
        self.finished, self._apart = live.finished, live.apart
        if sharing and not (is_anew or verdict.orders.last or self.finished):
            await self._adopt_start(sharing, verdict, giver_first)
        has_entered = start.is_alone and carried and carried.position == position
        if not (shards.is_unfinished or has_entered):
            trainer = self._trainer
            loaded = trainer.take_loaded_digest() if isinstance(trainer, TakesSnapshots) else 0
            entered = *position, loaded or self._digest, carried.position[0] if carried else 0
            self._context.recorder.record(GenerationEntered, self._placement.rank, *entered)
            if loaded:
                await self._opening.record_pod_weights(position)
        return verdict

    def _would_give_another_start(self, start: Start, offer: bytes | None) -> bool:
        known, stands_in = start.beginning, 0 < start.giver == self._placement.rank
        if not (known and stands_in) or self._holdings.has_start:
            return False
        return known != Beginning.of(self._digest, offer, known.may_differ)

    async def _adopt_start(
        self, trainer: SharesWeights, verdict: Committed, giver_first: list[int]
    ) -> None:
        assignment = self._assign(verdict.orders)
        self._trainer.assign(replace(assignment, participants=tuple(giver_first)))
        self._digest = await trainer.adopt_start(verdict.offer)
        self._trainer.assign(assignment)
        hand_up_backup(self._context, self._rounds)

    async def _share_weights(self, trainer: SharesWeights, offer: bytes | None) -> Committed:
        """Like DDP, begin from the weights of one rank."""
        await trainer.offer_weights()
        self._rounds.begin(FP32)
        contribution = Contribution(np.empty(0, TALLY_TYPE), True, 0.0, offer)
        verdict, *_ = await self._rounds.settle(contribution, digest=0)
        await trainer.adopt_weights()
        return verdict
