"""Finds the job's lead, takes its place if this worker is next, and gives way to a better one."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Callable

from msgspec.structs import replace

from cotune.core.backoff import pauses
from cotune.core.tickets import Address
from cotune.transport import Channel
from cotune.worker.context import Context
from cotune.worker.core.heartbeat import Senses
from cotune.worker.core.life import Exit, Standing
from cotune.worker.core.pod_state import LONGEST_WAIT_S
from cotune.worker.core.probation import wait_after
from cotune.worker.core.round_messages import Hello, Proxy, Rest, Start, Whereabouts
from cotune.worker.membership.discovery import Door
from cotune.worker.membership.inquiry import Inquiry
from cotune.worker.membership.job_lead import JobLead
from cotune.worker.membership.timekeeper import REMINDER_S
from cotune.worker.trainer import HasRecipe, TakesRoom

_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 1.0
# How often a lead that lacks some ranks looks for another lead, and so tells rank 0 of itself.
_LOOK_AROUND_S = 1.0
# How long a worker whose rank a new process has taken stays away, to save what it holds.
_APART_S = LONGEST_WAIT_S + 30.0
# How long one that has held up its job lets the others find another lead.
_ABSTAINS_S = 10.0
# And one whose pod rests, as it lacks the last steps and would keep that pod awake.
_RESTING_ABSTAINS_S = 2.0
# For this long after a lead has fallen silent, its machine is hardly waited for.
_SUSPECTED_S = 4.0
# A worker that finds no heir leads itself after this, and a second more for every eight workers.
_STRANDED_S, _WORKERS_A_SECOND = 2.0, 8

_log = logging.getLogger(__name__)


class Succession:
    """`lead` is set while this worker leads."""

    def __init__(
        self,
        context: Context,
        fingerprint: int,
        standing: Standing,
        exit: Exit,
        senses: Senses,
        on_resigned: Callable[[], None],
    ) -> None:
        self._context, self._placement = context, context.placement
        self._fingerprint, self._senses, self._on_resigned = fingerprint, senses, on_resigned
        self._standing, self._exit = standing, exit
        recipe = context.trainer.recipe if isinstance(context.trainer, HasRecipe) else bytes
        self.door = Door(context.placement, self._whereabouts, self._attend, recipe)
        self.lead: JobLead | None = None
        self._start: Start | None = None
        # The rank and door of the lead, if one has been found; and the last that was.
        self._followed: tuple[int, Address] | None = None
        self._last = 0
        # No heir answers. Only a lead can learn that the job is over, or offer its steps.
        self._is_stranded = False
        self._clock = asyncio.get_running_loop().time
        # The door of a lead that has no room for this worker, and until when it keeps away.
        self._apart: tuple[Address | None, float] = None, -math.inf
        self._silent_at = -math.inf
        # When a channel to a lead was last reset, and that one's rank.
        self._reset = -math.inf, 0
        # Until when it leaves the lead to others.
        self._abstains, self._rests = -math.inf, False
        # How often it has made way for a larger group, and when it may again.
        self._made_way, self._may_make_way_at = 0, -math.inf
        self._inquiry: asyncio.Task[None] | None = None

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        with contextlib.closing(await self.door.open()):
            if self._placement.ticket.controllers:
                self._inquiry = self._context.tasks.start(self._inquire())
            try:
                yield
            finally:
                if self.lead:
                    await self.lead.close()

    def hears_lead(self) -> bool:
        """Through the exchange, which only the lead of this worker's generation is part of."""
        leads_it = (
            self._start and self._followed and self._followed[0] == self._start.participants[0]
        )
        return bool(leads_it) and self._senses.hears(self._last)

    @property
    def lead_door(self) -> Address | None:
        return self._followed[1] if self._followed else None

    @property
    def bequeathed_pods(self) -> tuple[int, ...]:
        return self._start.pods if self._start and self._placement.rank in self._start.heirs else ()

    @property
    def absent_extras(self) -> tuple[int, ...]:
        place, start = self._placement, self._start
        extras = range(place.workers - place.extras, place.workers)
        return tuple({*extras} - {*start.participants}) if start and self.bequeathed_pods else ()

    def started(self, start: Start) -> None:
        self._start, pods = start, start.pods
        self._rests = start.configuration.setting.kind.rests and pods[0] != self._placement.pod
        if self._inquiry:
            self._inquiry.cancel()
        self.door.known |= {rank: door for rank, door in start.heirs.items() if rank}

    def rest(self, order: Rest) -> None:
        self._rests = True
        self.door.known |= {rank: door for rank, door in order.heirs.items() if rank}

    def note_reset(self, lead: int) -> None:
        self._reset = self._clock(), lead

    def note_silence(self) -> None:
        """Of the lead that it follows."""
        self._silent_at = self._clock()

    @property
    def _suspects(self) -> set[int]:
        """The heirs that are most likely as silent as the lead."""
        if not self._start or self._clock() - self._silent_at > _SUSPECTED_S:
            return set()
        heirs = self._start.heirs
        host = heirs[self._last].host if self._last in heirs else None
        near = {rank for rank, door in heirs.items() if door.host == host}
        return {self._last, *near} | ({0} - heirs.keys())

    def stand_apart(self) -> None:
        """From the lead that it follows, whose group may lack this worker's steps."""
        if self._followed and not self.lead:
            self._apart = self._followed[1], self._clock() + _APART_S

    @property
    def _shunned(self) -> Address | None:
        return self._apart[0] if self._clock() < self._apart[1] else None

    async def _inquire(self) -> None:
        def is_alone() -> bool:
            return self.lead.lacks_ranks if self.lead else not self._followed

        await Inquiry(self._context, self.door, is_alone).run()

    async def resign(self) -> None:
        if lead := self.lead:
            self.lead = None
            self._on_resigned()
            await lead.close()

    async def reach(self) -> Channel | None:
        """A channel to the lead; None if there has been none for too long."""
        clock, door = self._clock, self.door
        deadline, remind_at = clock() + self._placement.patience, clock() + REMINDER_S
        waits = pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S, self._context.randomness)
        self._followed, self._is_stranded = None, False
        if self._rests:
            self._abstains, self._rests = max(self._abstains, clock() + _RESTING_ABSTAINS_S), False
        stranded_at = clock() + _STRANDED_S + self._placement.workers / _WORKERS_A_SECOND
        while clock() < deadline:
            chosen = (
                self._whereabouts()
                if self.lead
                else await door.choose(self._last, shunned=self._shunned, suspects=self._suspects)
            )
            if chosen and chosen.door == self.door.address and not self.lead:
                self._take_the_lead()
            elif chosen and chosen.role == "leads":
                trainer = self._context.trainer
                if chosen.running and not self._start and isinstance(trainer, TakesRoom):
                    self._context.tasks.start(trainer.ready_to_join())
                    await self._context.holdings.room.prepare(trainer.state_bytes)
                with contextlib.suppress(OSError):
                    channel = await self.door.call(chosen.door)
                    self._followed, self._last = (chosen.rank, chosen.door), chosen.rank
                    return channel
            self._is_stranded = clock() > stranded_at
            if clock() > remind_at:
                lead, failure = self._placement.lead, self.door.failure
                _log.warning("waiting for the job's lead at %s: %r", lead, failure)
                remind_at = clock() + REMINDER_S
            await asyncio.sleep(next(waits))
        return None

    def _whereabouts(self) -> Whereabouts:
        rank, door, live = self._placement.rank, self.door.address, self._context.holdings.live
        holds = live.position if live and self._exit.state != "unsound" else None
        own = Whereabouts(rank, door, "waits", holds=holds, home=self._placement.lead)
        own = replace(own, kind=(self._placement.workers, self._fingerprint))
        if self.lead:
            own = replace(own, running=self.lead.running, only_saves=self.lead.saving)
            return replace(own, role="leads", lead=(rank, door))
        if self._followed:
            return replace(own, role="follows", lead=self._followed)
        if self._standing.state == "hung":
            return own
        may_lead = self._is_stranded or self._shunned
        is_heir = rank == 0 or (self._start and (rank in self._start.heirs or may_lead))
        return replace(own, role="seeks") if is_heir and self._clock() > self._abstains else own

    async def _attend(self, channel: Channel, hello: Hello | Proxy) -> None:
        if self.lead:
            await self.lead.attend(channel, hello)

    def _take_the_lead(self) -> None:
        if self._start:
            _log.warning("rank %d takes the lead from rank %d", self._placement.rank, self._last)
        self.lead = JobLead(self._context, self._fingerprint, self._start, self._senses)
        if self._start and not self._suspects:
            self.lead.hurry()
            self.lead.note_reset(*self._reset)
        self._context.tasks.start(self._lead_until_outdone(self.lead))

    def _makes_way(self, lead: JobLead) -> bool:
        """Ever more seldom, as it cannot know that those who are away all reach each other."""
        if not lead.is_outnumbered or self._clock() < self._may_make_way_at:
            return False
        _log.warning("rank %d holds the job up, and leaves the lead", self._placement.rank)
        self._made_way += 1
        self._may_make_way_at = self._clock() + wait_after(self._made_way + 2)
        return True

    async def _leave_newcomers_to_shunned(self, lead: JobLead) -> None:
        """Or else each of the two could wait for ranks that the other has."""
        if self._shunned and lead.lacks_ranks and len(lead.connected) > 1:
            best = await self.door.choose(skip=lead.connected)
            is_idle = self.lead is lead and lead.lacks_ranks and not lead.running
            if best and best.door == self._shunned and is_idle:
                lead.send_newcomers_on()

    async def _lead_until_outdone(self, lead: JobLead) -> None:
        chosen = None
        while not (chosen and chosen.role == "leads" and chosen.door != self.door.address):
            # At random, or it could miss every moment at which a flapping link is up.
            await asyncio.sleep(_LOOK_AROUND_S * self._context.randomness.uniform(0.6, 1))
            if self.lead is lead and (lead.holds_up_save or self._makes_way(lead)):
                self._abstains = self._clock() + _ABSTAINS_S
                return await self.resign()
            await self._leave_newcomers_to_shunned(lead)
            chosen = await self.door.choose(skip=lead.connected, shunned=self._shunned)
            if self.lead is not lead:
                return
            chosen = None if lead.is_ending else chosen
        self._last = chosen.rank
        await self.resign()
