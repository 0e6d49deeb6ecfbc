"""How a lead ends its launch. Whatever the cause, it first tries to save the last step."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable
from math import inf

import msgspec
from msgspec.structs import replace

from cotune.core.configuration import Reason
from cotune.core.entries import Ending
from cotune.core.tickets import Address
from cotune.transport import Channel
from cotune.worker.context import Context
from cotune.worker.core.lead import REPLACED, Lead
from cotune.worker.core.lead_work import Work
from cotune.worker.core.rendezvous import newest_of
from cotune.worker.core.round_messages import Finished, Held, Hello, StandBy, Stop
from cotune.worker.core.round_roster import Roster
from cotune.worker.membership.gathering import Gathering
from cotune.worker.membership.standby import outlived

# How long a job that has failed waits for the ledger to record that.
LAST_WORD_S = 2.0
# How long faults may keep a launch that is to end from saving. Its workers then stash their step.
HANDOVER_S = 120.0
# How long a job that has failed does without a leader, before they do so.
FAILOVER_S = 10.0

_log = logging.getLogger(__name__)


class Shutdown:
    """It asks the roster for a save, as a signal does. `release` follows once that is over."""

    def __init__(
        self,
        context: Context,
        lead: Lead,
        roster: Roster,
        gathering: Gathering,
        perform: Callable[[Iterable[Work]], None],
        review: Callable[[], None],
    ) -> None:
        self._placement, self._holdings = context.placement, context.holdings
        self._tasks = context.tasks
        self._lead, self._roster, self._gathering = lead, roster, gathering
        self._perform, self._review = perform, review
        self._clock = asyncio.get_running_loop().time
        self._launch = roster.launch
        # The last step that it has failed to save.
        self._tried: Held | None = None
        # Whose step it offers. A new process may lead workers of a launch that it has yet to join.
        self._offers_for = 0
        # Some worker has trained, so a new one's error is only its own.
        self.has_veterans = False
        self._standby: asyncio.Task[None] | None = None
        # What its workers are told while they stand by, and after which generation they last did.
        self._order: StandBy | None = None
        self._stood_by_after = 0
        self._recorded, self._led_at = asyncio.Event(), self._clock()
        self._unhindered_at, self._saved_for = self._clock(), -inf

    @property
    def save_can_wait(self) -> bool:
        return self._roster.save_can_wait(self._clock())

    def save_for_the_absent(self) -> None:
        """A signalled worker that is set aside cannot ask for its save, and these cannot train."""
        now, signalled_at = self._clock(), self._holdings.signals_began_at
        is_owed = max(self._saved_for, now - self._placement.grace) < signalled_at
        is_stuck = is_owed and not self._roster.is_asked_to_save and not self._has_quorum
        if is_stuck and self._launch.allows("save"):
            self._saved_for = signalled_at
            self._launch.save(now)

    def offer_newest(self) -> None:
        """Lets the controller know which step another group must wait for."""
        roster, live = self._roster, self._newest
        self.has_veterans |= any(not its.is_new for its in roster.answers.values())
        if not roster.running:
            self._offers_for = newest_of(roster.answers)[1]
        if not self._launch.ending:
            can_save = not (live and self._tried and live.progress <= self._tried.progress)
            self._perform(self._lead.hold(self._clock(), live.position if live else None, can_save))

    async def attend(self, channel: Channel, hello: Hello) -> None:
        if hello.standby:
            self._inherit_standby(hello, hello.standby)
        if (fence := self._fence) and not hello.last_generation:
            # The other launch looks for its lead here, so both cannot stay.
            if self._launch.state == "standing by":
                self.give_way()
            return channel.send(msgspec.msgpack.encode(fence))
        reason = self._lead.superseded(hello.last_generation, hello.launch)
        await self._gathering.attend(channel, hello, self._stop_for(reason) if reason else None)

    @property
    def _fence(self) -> Stop | None:
        return None if self._order and self._order.is_elsewhere else self._launch.fence

    def _inherit_standby(self, hello: Hello, order: StandBy) -> None:
        """Unless the other launch is elsewhere, a lead that is new may be that one's."""
        is_ours = order.is_elsewhere or (hello.rank == self._placement.rank and self._holdings.live)
        is_news = hello.last_generation > max(self._stood_by_after, self._lead.generation)
        if is_ours and is_news and self._launch.allows("stand by"):
            self._launch.stand_by(Stop(REPLACED.text, is_fenced=True))
            self._perform(self._lead.end_generation(self._clock()))
            self._begin_standby(hello.last_generation, order)

    def turn_away_strangers(self) -> None:
        """A process that has never been in the job may belong to the launch that takes over."""
        if fence := self._fence:
            for rank, its in list(self._roster.answers.items()):
                if not its.last_generation and rank != self._placement.rank:
                    self._gathering.turn_away(rank, fence)

    def fail(self, failure: Stop, others_can_save: bool) -> None:
        """Its own worker has failed, so it can lead no save."""
        launch = self._launch
        if launch.parting and not (launch.fence or failure.is_unsound):
            failure = launch.parting
        is_handed_on = others_can_save and self._placement.keeps_checkpoints
        is_handed_on &= not (failure.is_unsound or launch.is_closed)
        self.end_unsaved(replace(failure, is_handed_on=is_handed_on))

    def on_failed(self, failure: Stop) -> None:
        if self._launch.is_closed or failure.is_unsound:
            self.end_unsaved(failure)
        elif self._spares_the_job(failure) and not self._launch.ending:
            _log.warning("the job goes on without a new worker: %s", failure.why)
        elif self._launch.state == "standing by":
            self.give_way()
        else:
            self.wind_up(failure)

    def on_refused(self, reason: Reason, suspects: list[int]) -> None:
        refusal = Stop(reason.text, is_newcomers=bool(suspects))
        self._perform(self._lead.end_generation(self._clock()))
        if not suspects or self._placement.rank in suspects:
            return self.end_unsaved(refusal)
        for rank in suspects:
            self._gathering.turn_away(rank, refusal)

    def on_evicted(self, by_launch: int | None, own_launch: int) -> None:
        if self._launch.is_closed:
            return
        if by_launch not in (own_launch, self._offers_for or own_launch):
            self.wind_up(Stop(REPLACED.text, is_fenced=True))
        elif self._roster.missing(self._clock()):  # Or else it goes on, and the others join it.
            if self._launch.allows("save"):
                self._launch.save(self._clock())
            self._review()

    def end_if_superseded(self) -> None:
        """A job that has failed may still be saved, as for a lead whose own error that was."""
        reason = self._lead.superseded(*newest_of(self._roster.answers))
        may_save = reason and reason.code == "failed" and self._roster.is_asked_to_save
        if reason and not (may_save or self._launch.state == "standing by"):
            self.dismiss(reason)

    def dismiss(self, reason: Reason) -> None:
        self._recorded.set()
        well = reason.code == "finished" and self._launch.is_closed
        self.end_job(Finished() if well else self._stop_for(reason))

    def wind_up(self, stop: Stop) -> None:
        """Ends this launch once its last step is saved, or cannot be."""
        if not self._launch.allows("fail"):
            return
        self._launch.save(self._clock(), then=stop)
        live = self._newest
        is_ahead = live and (self._roster.running or live.position[1] > self._lead.saved_step)
        if is_ahead and self._placement.keeps_checkpoints:
            self._review()
        else:
            self.release(None)

    def is_past_saving(self, lacks_leader: bool, is_unhindered: bool) -> bool:
        """Call at each tick. A worker that is being ended has its own limit, the grace.

        A save for others waits for scripts and uploads for as long as no fault hinders it.
        """
        if is_unhindered and not (lacks_leader or self._launch.state == "failing"):
            self._unhindered_at = self._clock()
        self._led_at = self._led_at if lacks_leader else self._clock()
        is_unled = self._clock() - self._led_at > FAILOVER_S and not self._roster.leaving
        is_hopeless = self._launch.state == "failing" and is_unled
        since = max(self._launch.must_save_since, self._unhindered_at)
        return is_hopeless or self._clock() - since > HANDOVER_S

    def release(self, saved_step: int | None, unused: int = 0) -> None:
        """The job is saved as of that step, or could not be."""
        launch = self._launch
        if launch.state == "yielding" and self._could_go_on and (saved := self._lead.saved):
            self._begin_standby(self._lead.generation, StandBy(saved.position))
            self._gathering.post(self._roster.release(self._lead.saved_step, unused))
            self._perform(self._lead.end_generation(self._clock()))
        elif launch.fence:
            self.give_way()
        elif launch.parting:
            self.end_unsaved(launch.parting)
        else:
            self._tried = self._newest if saved_step is None else None
            self._gathering.post(self._roster.release(saved_step, unused))
            self._perform(self._lead.end_generation(self._clock()))

    def give_way(self) -> None:
        if not self._launch.ending:
            self._perform(self._lead.give_way(self._clock()))

    def _begin_standby(self, generation: int, order: StandBy) -> None:
        self._stood_by_after = generation
        self._tell(order)
        self._standby = self._tasks.start(self._stand_by(order))

    def _tell(self, order: StandBy) -> None:
        self._order = order
        self._gathering.post([(rank, order) for rank in self._roster.connected])

    async def _stand_by(self, order: StandBy) -> None:
        def on_home(home: Address) -> None:
            if home != self._placement.lead:
                self._tell(replace(order, is_elsewhere=True))

        words = "step %d is saved for another launch; this ends once that trains"
        _log.warning(words, order.saved[1])
        ticket, own = self._placement.ticket, self._stood_by_after
        generation = await outlived(ticket, own, order.saved, on_home)
        if generation is None:
            return self.give_way()
        _log.warning("the other launch has ended without a step, so this one goes on")
        self._order = None
        self._lead.outlive(generation)
        self._launch.outlive()
        self._review()

    @property
    def _has_quorum(self) -> bool:
        """With those that may yet be on their way."""
        lost = self._roster.lost(self._clock())
        return self._roster.is_quorum({*range(self._placement.workers)} - lost)

    @property
    def _could_go_on(self) -> bool:
        """Its last step is saved, and it has the workers."""
        roster, live = self._roster, self._newest
        is_saved = live and 0 < live.position[1] <= self._lead.saved_step
        is_able = roster.is_quorum(roster.connected) and not roster.leaving
        return bool(is_saved and is_able and self._lead.holds_generation)

    def end_unsaved(self, stop: Stop) -> None:
        """Each worker stashes what the store lacks."""
        saved_step = None if stop.is_unsound else self._lead.saved_step
        self.end_job(replace(stop, saved_step=saved_step))

    def end_job(self, ending: Finished | Stop) -> None:
        self.close()
        self._gathering.post(self._roster.end_job(ending))
        self._perform(self._lead.hold(self._clock(), None))

    def close(self) -> None:
        if self._standby:
            self._standby.cancel()

    async def see_off(self) -> None:
        """Waits for the ranks to hear of the end, and for the ledger to record a failure."""
        if ending := self._launch.ending:
            await self._gathering.see_off()
        is_failure = isinstance(ending, Stop) and not self._spares_the_job(ending)
        if isinstance(ending, Stop) and is_failure and self._lead.holds_generation:
            failure = Ending("failed", ending.why, ending.is_unsound)
            self._perform(self._lead.finish(self._clock(), failure))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LAST_WORD_S):
                    await self._recorded.wait()

    @property
    def _newest(self) -> Held | None:
        own = self._holdings.live
        if own and self._roster.running and own.progress[0] == self._lead.generation:
            return own  # All answers are older.
        held = (own, *(its.live for its in self._roster.answers.values()))
        return max(filter(None, held), key=lambda it: (it.progress, it.position), default=None)

    def _spares_the_job(self, failure: Stop) -> bool:
        return failure.is_newcomers and self.has_veterans

    def _stop_for(self, reason: Reason) -> Stop:
        if reason.code == "unsound":
            return Stop(reason.text, is_fenced=True, is_unsound=True)
        finished_in = self._lead.finished_in if reason.code == "too-late" else 0
        is_over = reason.code in ("finished", "too-late", "cancelled")
        saved_step = None if is_over else self._lead.saved_step
        stop = Stop(reason.text, reason.code in ("fenced", "failed"), finished_in, saved_step)
        # A worker that has trained may yet find this lead, and was not what was refused.
        return replace(stop, is_newcomers=reason.code == "refused" and not self.has_veterans)
