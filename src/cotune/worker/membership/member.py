"""One worker's membership of its job: it stays in touch with a lead and does as it is told."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from itertools import cycle
from math import inf

import msgspec
from msgspec.structs import replace

from cotune.core.configuration import Position
from cotune.core.errors import CotuneError, InputError, Unlike, Unsound
from cotune.core.messages import ORIGIN
from cotune.storage.checkpoints import StoreError
from cotune.transport import Channel, ChannelClosed, Refused
from cotune.worker.context import Context
from cotune.worker.core.heartbeat import TICK_S, Doubt, Naps, Patience, Pulse, Senses, Usual
from cotune.worker.core.life import Exit, Standing
from cotune.worker.core.own_parts import batch_of
from cotune.worker.core.round_messages import (
    Finished,
    FromLead,
    Given,
    Goodbye,
    Held,
    Hello,
    Hung,
    Leaving,
    Left,
    Ping,
    Pong,
    Present,
    Probe,
    Ration,
    Released,
    Rest,
    RollCall,
    Setback,
    Slow,
    Spare,
    StandBy,
    Start,
    Stop,
    ToLead,
    Wanted,
)
from cotune.worker.membership.departure import Departure, stash_the_end
from cotune.worker.membership.discovery import as_seen_from_here, probe_doors
from cotune.worker.membership.liveness import Liveness
from cotune.worker.membership.notice import Notice
from cotune.worker.membership.succession import Succession
from cotune.worker.recovery.offering import offer_as_stash
from cotune.worker.recovery.saved_parts import SavedParts
from cotune.worker.recovery.uploader import Uploader
from cotune.worker.steps import Generation
from cotune.worker.trainer import HasOwnPart, TakesSnapshots, is_in_step

_LOOK_AGAIN_S = 1.0
# For a lead that has failed to close its door.
_LEAD_GOES_S = 0.2

_LEFT_BEHIND = (
    "rank %d exits, as it rested while the others' scripts left their loops. Call job.stop() in"
    " place of a break, if it is to run the rest of its script with the last weights"
)

_decode = msgspec.msgpack.Decoder(FromLead).decode
_log = logging.getLogger(__name__)


class Member:
    def __init__(self, context: Context, hello: Hello, notice: Notice) -> None:
        self._context, self._placement = context, context.placement
        self._holdings = context.holdings
        self._hello, self._notice = hello, notice
        self._uploader = Uploader(context, self._send)
        self._saved_parts = SavedParts(context, self._uploader)
        self._standing, self._exit = Standing(), Exit()
        self._succession = Succession(
            context,
            hello.fingerprint,
            self._standing,
            self._exit,
            Senses(self._doubt, self._hears, self._spare_s),
            self._on_resigned,
        )
        self._channel: Channel | None = None
        self._pulse = Pulse(self._succession.hears_lead, lambda _: False)
        self._liveness = Liveness(context, self._pulse)
        self._doubting, self._waking, self._patience = asyncio.Event(), Usual(), Patience()
        # Of the last generation that this process was in.
        self._start: Start | None = None
        self._rest: Rest | None = None
        self._setback, self._slowness = Setback(()), 0.0
        self._saved_step: int | None = None
        # The `progress` of the last state whose save it took part in.
        self._gave_part_of: Position | None = None
        # A new lead would take it for another group's, and wait for that.
        self._unused_generation = 0
        # The roll call heard last, and what belongs to the one answered last.
        self._call: RollCall | None = None
        self._called = asyncio.Event()
        self._present: Present | None = None
        self._generation: Generation | None = None
        self._clock = asyncio.get_running_loop().time
        self._holdings.born_at = self._clock()
        # Its naps, and how many it had taken when its generation was last known to stand.
        self._naps, self._naps_cleared, self._cleared = Naps(self._clock()), 0, asyncio.Event()
        self._is_unsure = self._lacks_ranks = False
        self._departure: Departure | None = None
        self._has_trained, self._step_s, self._outside_step_at = False, 0.0, self._clock()
        # To its present lead. It then shares the fate of that lead's other newcomers.
        self._came_new = True
        # A lead's own failure, for which this worker ends once another lead has saved its steps.
        self._inherited: Stop | None = None
        notice.on_change, notice.awaits_others = self._on_notice, self._awaits_others

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        async with self._succession.serving():
            self._context.tasks.start(self._answer_calls())
            self._context.tasks.start(self._watch_lead())
            self._context.tasks.start(self._count_naps())
            self._context.tasks.start(self._run())
            self._on_notice()
            yield

    async def fail(self, error: Exception) -> None:
        """Tells the others. The trainer is whole only after an error that came from outside it."""
        if isinstance(error, Unlike):
            return await self._drop_out()
        why = f"rank {self._placement.rank} failed: {type(error).__name__}: {error}"
        is_of_input = isinstance(error, InputError)
        failure = self._inherited or Stop(why, is_newcomers=self._is_new, is_of_input=is_of_input)
        if isinstance(error, Unsound):
            failure = Stop(why, is_unsound=True)
        is_of_cluster = isinstance(error, StoreError | Refused)
        if lead := self._succession.lead:
            lead.fail(failure, others_can_save=not is_of_cluster)
        self._send(failure)
        if is_of_cluster:
            await self._part(self._checkpoint_step)
        elif failure.is_unsound:
            await self._disown_weights()

    async def _drop_out(self) -> None:
        """Its last step is of no use, and the others go on as if it had been killed."""
        self._holdings.live = None
        await self._succession.resign()

    async def _disown_weights(self) -> None:
        """Neither this worker nor a launch on its machine will go on from its last step."""
        if self._departure:
            self._departure.cancel()
        self._exit.on("disown")
        if held := self._holdings.live or (self._start and self._start.carried):
            await self._holdings.stash.condemn(held.progress)

    def close(self) -> None:
        """Call once the tasks have stopped."""
        if self._generation:
            self._generation.close()
        self._holdings.drop_copy()
        if self._channel:
            self._channel.close()

    async def _run(self) -> None:
        """Settles the tasks' outcome when the job ends."""
        await self._holdings.stash.load()
        self._context.tasks.start(self._look_for_stash())
        stashing = stash_the_end(self._context, self._idle_state, lambda: self._setback.steps)
        stasher = self._context.tasks.start(stashing)
        ending = await self._follow_leads()
        stasher.cancel()
        if self._notice.is_left_behind:
            _log.warning(_LEFT_BEHIND, self._placement.rank)
            return self._context.tasks.settle()
        if isinstance(ending, Stop) and ending.is_handed_on:
            ending = await self._save_after(ending)
        self._send(ending)
        if isinstance(ending, Stop):
            await self._part(ending.saved_step)
            kind = InputError if ending.is_of_input else CotuneError
            kind = Unsound if ending.is_unsound else kind
            raise kind(f"job {self._placement.ticket.job}: {ending.why}")
        await self._holdings.stash.drop()
        self._context.tasks.settle()

    async def _follow_leads(self) -> Finished | Stop:
        ending: Finished | Stop | None = None
        while ending is None:
            self._channel = None
            if self._standing.allows("lose lead"):
                self._standing.on("lose lead")
            elif self._standing.state == "hung":
                await self._sit_out()
            self._doubting.set()
            self._channel, self._came_new = await self._succession.reach(), self._is_new
            ending = await self._follow(self._channel) if self._channel else self._give_up()
            self._liveness.stop()
            if self._rest and self._rest.is_over and not ending:
                self._notice.is_left_behind, ending = True, Finished()
        return ending

    async def _sit_out(self) -> None:
        _log.warning("rank %d is set aside until its micro-batch ends", self._placement.rank)
        await self._succession.resign()
        self._on_resigned()
        while is_in_step(self._context.trainer):
            await asyncio.sleep(TICK_S)
        self._standing.on("recover")

    async def _save_after(self, failure: Stop) -> Stop:
        """The lead has failed. This worker leaves as for a signal, and in the same time."""
        failure, live = replace(failure, is_handed_on=False), self._holdings.live
        saved_step = failure.saved_step or 0
        if self._is_new or self._is_let_go or not live or live.position[1] <= saved_step:
            return failure
        self._inherited = failure
        self._depart()
        following = self._context.tasks.start(self._follow_heirs(failure))
        await asyncio.wait([following], timeout=self._placement.grace)
        while self._notice.waits and not following.done():  # A signal has its own grace.
            await asyncio.wait([following], timeout=TICK_S)
        ending = None if following.cancel() else following.result()
        if isinstance(ending, Stop) and ending.is_unsound:
            return ending
        told = ending.saved_step if isinstance(ending, Stop) else None
        return replace(failure, saved_step=max(saved_step, told or 0, self._checkpoint_step))

    async def _follow_heirs(self, failure: Stop) -> Finished | Stop:
        while True:
            await self._leave_lead(failure, _LEAD_GOES_S)
            ending = await self._follow_leads()
            if not (isinstance(ending, Stop) and ending.is_handed_on):
                return ending

    async def _leave_lead(self, stop: Stop, pause_s: float) -> None:
        assert self._channel
        self._send(stop)
        self._channel.close()
        await self._succession.resign()
        await asyncio.sleep(pause_s)

    async def _part(self, saved_step: int | None) -> None:
        """The one way out for a worker that may hold later steps than `saved_step`."""
        self._exit.on("part")
        may_stash = self._exit.state == "parting" and self._placement.keeps_checkpoints
        if saved_step is not None and may_stash and self._start:
            self._note_save(saved_step)
            self._on_resigned()
            await self._depart().conclude(saved_step, self._is_whole)

    def _note_save(self, saved_step: int | None) -> None:
        """If its last step was saved without this worker, only a stash can have its own part."""
        live, start = self._holdings.live, self._start
        if not (live and start and isinstance(self._context.trainer, HasOwnPart)):
            return
        # A training generation is at a saved step only if it began there, or has finished.
        has_loaded_it = not start.carried and live.position[1] < start.configuration.effective_step
        if self._standing.state == "participating" or has_loaded_it:
            self._gave_part_of = live.progress if live.position[1] == saved_step else None
        elif live.position[1] == saved_step and live.progress != self._gave_part_of:
            self._holdings.left_out_of = live.progress

    def _depart(self) -> Departure:
        if not self._departure:
            if not self._exit.is_final:
                self._exit.on("leave")
            hooks = self._steady, lambda: self._setback.steps, self._notice.release
            slept_s = self._naps.just_slept_s(self._clock())
            self._departure = Departure(self._context, self._exit, *hooks, self._uploader, slept_s)
        return self._departure

    async def _follow(self, channel: Channel) -> Finished | Stop | None:
        """Returns how the job ended, or None if only the channel did."""
        self._standing.on("find lead")
        self._pulse = Pulse(self._succession.hears_lead, channel.is_unanswered)
        self._liveness = Liveness(self._context, self._pulse)
        call = self._call.call if self._call else 0
        last, launch = self._last_generation, self._start.launch if self._start else 0
        hello = replace(self._hello, last_generation=last, launch=launch, call=call)
        if live := self._holdings.live:
            hello = replace(hello, holds_part=bool(live.pods) or self._context.has_rank_state)
        if (applied_at := self._holdings.applied_at) is not None:
            hello = replace(hello, idle_s=self._clock() - applied_at)
        self._send(hello)
        channel.await_news(True)
        channel.last_word, led_by = msgspec.msgpack.encode(Goodbye()), None
        rests = False
        for uploaded in self._uploader.reports:
            self._send(uploaded)
        if self._notice.has_left:
            self._send(Left())
        if self._is_leaving and not self._is_let_go:
            self._send(Leaving())
        self._doubting.set()
        while True:
            self._pulse.heard()
            try:
                order: FromLead = _decode(await channel.receive())
            except ChannelClosed:
                has_generation = led_by is not None or rests
                self._holdings.has_lead_exited |= has_generation and channel.was_closed_by_peer
                if led_by is not None and channel.was_closed_by_peer:
                    self._holdings.exited.add(led_by)
                elif led_by is not None:
                    self._succession.note_reset(led_by)
                return None
            match order:
                case Goodbye():
                    channel.abort()
                    return None
                case RollCall():
                    self._standing.on("roll call")
                    channel.await_news(True)
                    if order.furthest and self._generation:
                        self._generation.hear_of_leaver(order.furthest)
                    self._call = order
                    self._called.set()
                case Wanted(ranks, since):
                    self._send(Given(batch_of(self._holdings.backups, ranks, since)))
                case Start() if self._has_answered(order.call):
                    channel.await_news(False)
                    self._begin(order)
                    led_by = order.participants[0]
                case Rest():
                    if not self._rest:
                        _log.warning(
                            "rank %d rests, while another pod trains", self._placement.rank
                        )
                    self._rest, rests, self._holdings.has_lead_exited = order, True, False
                    channel.await_news(False)
                    self._succession.rest(order)
                case Ration(share) if self._generation:
                    self._generation.ration(share)
                case Spare() if self._holdings.live and self._placement.keeps_checkpoints:
                    self._succession.stand_apart()
                    channel.close()
                    return None
                case Spare():
                    self._hello = replace(self._hello, is_spare=not self._start)
                case StandBy():
                    self._hello = replace(self._hello, standby=order)
                case Slow(times):
                    self._slowness = times
                case Setback():
                    self._setback = order
                case Released() if self._rest and self._rest.is_over:
                    return None
                case Released():
                    self._saved_step = saved_step = order.saved_step
                    self._note_save(saved_step)
                    self._holdings.signals_began_at = -inf
                    self._unused_generation = max(self._unused_generation, order.unused)
                    if self._departure and not self._departure.release(saved_step, self._is_whole):
                        self._send(Leaving())
                    elif self._inherited:
                        return self._inherited
                case Ping(nap, is_short):
                    self._lacks_ranks = is_short
                    self._send(self._pong(nap))
                case Leaving(_, waited_s):
                    self._holdings.hear_of_signal(self._clock() - waited_s, self._placement.grace)
                case Probe():
                    self._context.tasks.start(self._probe(order))
                case Hung() if self._standing.allows("hang") and is_in_step(self._context.trainer):
                    self._standing.on("hang")
                    channel.close()
                    return None
                case Pong(nap, is_short):
                    self._lacks_ranks = is_short
                    if nap > self._naps_cleared:
                        if self._generation and self._standing.state != "participating":
                            self._generation.give_up_grant()
                        self._naps_cleared = nap
                        self._cleared.set()
                        self._spare_spine()
                case Stop(is_expulsion=True):
                    await self._drop_out()
                    return order
                case Stop() if self._is_for_others(order):
                    await self._leave_lead(order, _LOOK_AGAIN_S)
                    return None
                case Stop(finished_in=last) if last and last == self._last_generation:
                    return Finished()
                case Finished() | Stop():
                    return order

    def _pong(self, nap: int) -> Pong:
        if not (generation := self._generation):
            return Pong(nap)
        update_s = generation.usual_update.seconds
        lag_s = update_s and update_s + self._waking.seconds
        return Pong(nap, False, *generation.doing(), lag_s, self._clock() - self._outside_step_at)

    async def _probe(self, order: Probe) -> None:
        channel, answer = self._channel, await probe_doors(self._placement, order)
        if channel is self._channel:
            self._send(answer)

    def _is_for_others(self, stop: Stop) -> bool:
        return (stop.is_fenced and not self._start) or (stop.is_newcomers and not self._came_new)

    @property
    def _is_whole(self) -> bool:
        start = self._start if self._standing.state == "participating" else None
        has_all = bool(start and len(start.participants) == self._placement.workers)
        return has_all and not self._holdings.was_left_out

    @property
    def _is_new(self) -> bool:
        """All that it holds was handed to it."""
        live, carried = self._holdings.live, self._start and self._start.carried
        return not (
            self._has_trained or (live and (not live.since or (carried and carried.stashed)))
        )

    @property
    def _checkpoint_step(self) -> int:
        """As far as it has heard."""
        checkpoint = self._start and self._start.checkpoint
        return max(self._saved_step or 0, checkpoint.step if checkpoint else 0)

    @property
    def _last_generation(self) -> int:
        start = self._start
        return max(start.configuration.generation, self._unused_generation) if start else 0

    async def _answer_calls(self) -> None:
        """Beside `_follow`, which must answer pings while a long update is being finished."""
        while True:
            await self._called.wait()
            self._called.clear()
            call = self._call
            if not (call and self._present and self._present.call == call.call):
                await self._leave_generation(call)
                self._doubting.set()
                if call and call.wants_stashes:
                    await self._offer_stash(call)
            if call and call is self._call and not self._is_let_go:
                self._present = self._present or self._answer(call)
                self._send(self._present)

    async def _offer_stash(self, call: RollCall) -> None:
        if (live := self._holdings.live) and live.has_outlived(self._setback.steps):
            await offer_as_stash(self._context, live, self._step_s, lambda: call == self._call)

    def _answer(self, call: RollCall) -> Present:
        self._generation = Generation(self._context, self._doubting.set, self._stands, self._send)
        holdings, start, trainer = self._holdings, self._start, self._context.trainer
        unlanded = holdings.unlanded.stamp if holdings.unlanded else None
        rank, kept = self._placement.rank, holdings.backups
        has_doubt = (
            isinstance(trainer, TakesSnapshots)
            and trainer.has_left
            and not trainer.claim_snapshot()
        )
        has_doubt |= bool(holdings.live and holdings.live.progress == holdings.unfinished)
        return Present(
            call.call,
            self._placement.pod,
            self._generation.listen(self._succession.door.address),
            self._last_generation,
            self._setback.steps,
            start.launch if start else 0,
            holdings.live,
            holdings.copy,
            batch_of(kept, (rank, *holdings.neighbours)),
            holdings.stash.found,
            holdings.stash.has_own_part,
            holdings.landed[0] if holdings.landed else None,
            (unlanded.generation, unlanded.step) if unlanded else None,
            self._is_new,
            self._uploader.uploading,
            bool(self._departure and self._departure.is_overdue),
            bool(start and start.carried and self._is_new and not holdings.live),
            digests=holdings.digests,
            unsound=tuple(holdings.stash.unsound),
            has_stashed_update=bool(holdings.stash.update),
            opening=holdings.opening,
            has_start=holdings.has_start,
            beginning=holdings.beginning,
            stashed_workers=holdings.stash.workers,
            last_pods=self._succession.bequeathed_pods,
            last_doors=start.heirs if start and rank in start.heirs else {},
            is_unfinished=has_doubt or holdings.was_left_out,
            first_step=holdings.first_step or ORIGIN,
            absent_extras=self._succession.absent_extras,
            rested_in=self._rest.generation if self._rest else 0,
            first_data=trainer.first_data,
            slowness=self._slowness,
        )

    async def _leave_generation(self, call: RollCall | None) -> None:
        self._present = None
        if generation := self._generation:
            await generation.wind_down(call, self._is_hurried)
            generation.close()
            self._step_s = generation.usual_step.seconds or self._step_s
        self._generation = None

    def _has_answered(self, call: int) -> bool:
        """If not, it has walked out since, or answered another lead, and has left those ports."""
        return bool(self._call and self._present and self._call.call == self._present.call == call)

    def _begin(self, start: Start) -> None:
        generation = self._generation
        assert generation
        if self._standing.allows("start"):
            self._standing.on("start")
        if generation.training:  # It comes again after each reconnection.
            self._doubting.set()
        else:
            self._start, self._setback, self._has_trained = start, Setback(()), not self._is_new
            live, first = self._holdings.live, start.configuration.effective_step
            if live and live.position[1] >= first:
                words = "rank %d gives up steps %d to %d, as the job goes on from before them"
                _log.warning(words, self._placement.rank, first, live.position[1])
            self._hello = replace(self._hello, is_spare=False, standby=None)
            self._rest = self._rest if start.saving else None
            self._holdings.exited.clear()
            self._holdings.has_lead_exited = False
            self._holdings.beginning = start.beginning
            self._holdings.job_has_rank_state |= start.has_rank_state
            self._succession.started(start)
            here = as_seen_from_here(start, self._placement.lead)
            generation.start(here, self._succession.lead, self._uploader, self._saved_parts)
            if start.carried:  # The others can go on without a process that has only just come.
                self._doubting.set()

    def _on_resigned(self) -> None:
        self._call = None
        self._called.set()

    def _on_notice(self) -> None:
        if self._notice.error:
            self._context.tasks.settle(self._notice.error)
        if self._notice.error or self._exit.is_final:
            return
        if self._notice.has_left:
            self._send(Left())
        if self._departure and not (self._notice.given or self._inherited):
            self._exit.on("stay")
            self._departure.cancel()
            self._departure = None
        if self._notice.waits:
            live = self._holdings.live
            unsaved = live and live.position[1] not in (0, self._saved_step)
            # One that rests must still answer, or the others' save would wait for it.
            unsaved = unsaved or self._holdings.was_left_out or bool(self._rest)
            busy = self._generation and self._generation.training
            if self._placement.keeps_checkpoints and self._start and (unsaved or busy):
                if self._is_let_go:  # Released already, and signalled again.
                    self._departure = None
                self._send(Leaving())
                self._depart()
            else:
                self._notice.release()
        elif not (self._notice.given or self._inherited):
            self._send(Leaving(False))
        self._doubting.set()
        if self._call:  # A roll call goes unanswered while it is let go.
            self._called.set()

    @property
    def _is_leaving(self) -> bool:
        return self._notice.waits or self._inherited is not None

    def _is_hurried(self) -> bool:
        return bool(self._departure) and not self._notice.can_wait

    def _awaits_others(self) -> bool:
        """From any thread."""
        generation = self._generation
        return bool(generation and generation.awaits_word and not self._context.has_rank_state)

    @property
    def _is_let_go(self) -> bool:
        return self._notice.released or self._exit.is_let_go

    async def _look_for_stash(self) -> None:
        """The process before this one may still be writing it."""
        stash = self._holdings.stash
        while not (self._start or stash.found):
            await asyncio.sleep(_LOOK_AGAIN_S)
            if not self._start:
                await stash.load()
        if self._present and not self._start:
            self._present = replace(
                self._present,
                stashed=stash.found,
                has_own_part=stash.has_own_part,
                stashed_workers=stash.workers,
                unsound=tuple(stash.unsound),
                has_stashed_update=bool(stash.update),
            )
            self._send(self._present)

    def _steady(self) -> Held | None:
        """First leaves a generation that trains, or one that counts on a landing here."""
        generation, holdings = self._generation, self._holdings
        if generation and generation.training:
            if generation.training.done() or (self._start and self._start.saving):
                return generation.steady
            if not (self._is_let_go or generation.awaits_word):  # Or else it is over already.
                self._walk_out()
            return None
        if self._present and self._present.unlanded:
            self._walk_out()
        return holdings.live

    def _idle_state(self) -> Held | None:
        """As `_steady`, but it leaves no generation, and yields to a departure."""
        training = self._generation and self._generation.training
        is_busy = self._departure or (training and not training.done())
        return None if is_busy or not self._placement.keeps_checkpoints else self._steady()

    def _walk_out(self) -> None:
        if self._call and self._channel:
            self._channel.abort()
        self._on_resigned()

    async def _count_naps(self) -> None:
        """The sleeps differ, or they could all end just as a processor quota is renewed."""
        for share in cycle((0.5, 0.41, 0.47, 0.39, 0.44)):
            due = self._clock() + share * Naps.LONG_S
            await asyncio.sleep(share * Naps.LONG_S)
            self._naps.count(now := self._clock())
            self._waking.add(now - due)
            if not is_in_step(self._context.trainer):
                self._outside_step_at = now
            if self._uncleared_nap:
                self._doubting.set()

    async def _stands(self) -> None:
        """What reached a worker while it was paused may be of a step that was given up since."""
        try:
            while (naps := self._naps.count(self._clock())) > self._naps_cleared:
                self._is_unsure = True
                self._doubting.set()
                self._cleared.clear()
                self._send(Ping(naps))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(TICK_S):
                        await self._cleared.wait()
        finally:
            self._is_unsure = False

    def _doubt(self) -> Doubt:
        if self._generation and self._generation.training:
            return max(self._generation.doubt, Doubt(Doubt.TROUBLE * self._is_unsure))
        if self._is_unsure or (self._is_leaving and not self._generation):
            return Doubt.TROUBLE
        return Doubt.IDLE if self._start else Doubt.NONE

    def _hears(self, rank: int) -> bool:
        return bool(self._generation and self._generation.hears(rank))

    def _spare_s(self) -> float:
        step_s = self._generation.usual_step.seconds if self._generation else 0.0
        return self._patience.spare_s(self._clock(), step_s)

    async def _watch_lead(self) -> None:
        """Hangs up on a silent lead if the job could go on without it, and spares the spine."""
        while True:
            could = self._context.least < self._placement.workers or self._is_leaving
            could = could and not self._succession.lead
            doubt = self._doubt()
            doubt = doubt if could or doubt >= Doubt.TROUBLE else Doubt.NONE
            if self._generation:
                self._generation.teach(self._patience)
            sign = self._pulse.tick(doubt, self._spare_s())
            self._liveness.tick(self._succession.lead_door if could else None)
            is_excused = self._liveness.excuses_silence(self._is_leaving)
            if sign == "ping":
                self._send(Ping())
            elif sign == "silent" and could and self._channel and not is_excused:
                self._succession.note_silence()
                self._channel.abort()
            self._lacks_ranks &= doubt >= Doubt.TROUBLE
            if nap := self._uncleared_nap:
                self._send(Ping(nap))
            self._spare_spine()
            self._doubting.clear()
            await (asyncio.sleep(TICK_S) if doubt or nap else self._doubting.wait())

    @property
    def _uncleared_nap(self) -> int:
        """Its last, if another generation may have been given the grant meanwhile."""
        naps, trains = (
            self._naps.count(self._clock()),
            self._generation and self._generation.training,
        )
        return naps if trains and naps > self._naps_cleared else 0

    def _spare_spine(self) -> None:
        if self._generation:
            is_stuck = self._lacks_ranks or self._pulse.is_faint or not self._standing.is_led
            self._generation.hold_back(is_stuck or bool(self._uncleared_nap))

    def _give_up(self) -> Finished | Stop:
        place = self._placement
        why = f"the job's lead at {place.lead} has not answered for {place.patience:g} s"
        live = self._holdings.live
        if self._generation and self._generation.finished and not (live and live.spread):
            if place.keeps_checkpoints:
                return Stop(f"its end may not be saved: {why}", saved_step=self._checkpoint_step)
            _log.warning("training has finished, but %s", why)
            return Finished()
        return Stop(why, saved_step=self._checkpoint_step)

    def _send(self, message: Hello | ToLead) -> None:
        if self._channel:
            self._channel.send(msgspec.msgpack.encode(message))
