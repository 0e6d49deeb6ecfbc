"""The lead's channel to each rank. These lie idle while a generation runs."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection, Iterable

import msgspec

from cotune.core.tickets import Address
from cotune.transport import Channel, ChannelClosed
from cotune.worker.context import Context
from cotune.worker.core.heartbeat import TICK_S, Doubt, Naps, Pulse, Senses
from cotune.worker.core.pod_state import wait_s
from cotune.worker.core.round_messages import (
    Differing,
    Finished,
    Given,
    Goodbye,
    Hello,
    Leaving,
    Left,
    Ping,
    Pong,
    Present,
    Probed,
    Spare,
    Stop,
    ToLead,
    Uploaded,
)
from cotune.worker.core.round_roster import TOO_LATE, Mail, Roster
from cotune.worker.membership.discovery import probe_door
from cotune.worker.membership.liveness import Liveness

# How long a lead that is done waits for the last ranks to hear of it.
FAREWELL_S = 10.0
# A connected process that does not answer for this long loses its rank to one that claims it.
HOLDER_SILENT_S = 3.0
# For those that hold the job's state to find a new lead, before it takes a spare in their place.
SPARE_WAITS_S = 5.0

_FEW, _ANSWERS_REVIEWED = 16, 1024

_decode = msgspec.msgpack.Decoder(ToLead).decode
_log = logging.getLogger(__name__)


class Gathering:
    def __init__(
        self,
        context: Context,
        roster: Roster,
        on_change: Callable[[], None],
        on_uploaded: Callable[[Uploaded], None],
        on_failed: Callable[[Stop], None],
        senses: Senses,
    ) -> None:
        self._roster, self._own_rank, self._hears = roster, context.placement.rank, senses.hears
        self._context, self.spare_s = context, senses.spare_s
        self._on_change, self._on_uploaded, self._on_failed = on_change, on_uploaded, on_failed
        self.on_answer: Callable[[int, Pong | Probed], None] = lambda *_: None
        self.on_differing: Callable[[Differing], None] = lambda _: None
        self.on_hang_up: Callable[[int], None] = lambda _: None
        self._clock = asyncio.get_running_loop().time
        self._takes_spares_at = self._clock() + SPARE_WAITS_S
        self._channels: dict[int, Channel] = {}
        self._processes: dict[int, int] = {}
        # Set when the rank's holder answers a ping, or goes.
        self._pings: dict[int, asyncio.Event] = {}
        self._pulses: dict[int, Pulse] = {}
        self._liveness: dict[int, Liveness] = {}
        self._doors: dict[int, Address] = {}
        # Of the last group, as far as a new lead knows them.
        self.earlier_doors: dict[int, Address] = {}
        self._doors_of, self._sent_on = 0, set[int]()
        # Those that have connected since all were told of a signal.
        self._untold: set[int] = set()
        # Ranks with a new process, whose earlier one has had no door that this lead knows of.
        self._doorless: set[int] = set()
        # By rank that another process wants, since when its holder has said nothing.
        self._silent_since: dict[int, float] = {}
        self._naps = Naps(self._clock())
        # By rank, the last of the lead's naps since which it has answered; and its own, if it asks.
        self._vouched: dict[int, int] = {}
        self._asking: dict[int, int] = {}
        self._closed = False
        # As `_is_short`, until a tick or a rank may have changed that.
        self._was_short: bool | None = None
        self._doubt = Doubt.NONE
        self._to_see_off: set[int] = set()
        self._ending, self._all_gone = asyncio.Event(), asyncio.Event()

    def probe(self, doubt: Doubt) -> None:
        """Call at each tick of a pulse. Hangs up on silent ranks, if it could do without them."""
        self._naps.count(self._clock())
        while self._doorless and self._clock() >= self._takes_spares_at:
            self._roster.predecessors.pop(self._doorless.pop(), None)
        before, self._doubt, self._was_short = self._doubt, doubt, None
        if not (doubt or before):
            return
        is_short, spare_s = bool(doubt) and self._is_short, self.spare_s()
        for rank in self._channels.keys() - {self._own_rank}:
            sign, liveness = self._pulses[rank].tick(doubt, spare_s), self._liveness[rank]
            liveness.tick(self._doors.get(rank))
            is_excused = liveness.excuses_silence(self._roster.is_asked_to_save)
            if sign == "ping":
                self.post([(rank, Ping(is_short=is_short or self._pulses[rank].is_faint))])
            elif sign == "silent" and self._roster.may_lose_some and not is_excused:
                self._drop(rank, "it is silent", silent=True).abort()
        self._was_short = None

    def out(self, ranks: Iterable[int]) -> set[int]:
        """Those whose machines have not acknowledged the last tick's ping."""
        return {rank for rank in ranks if rank in self._channels and self._pulses[rank].is_out}

    def ping(self, ranks: Collection[int]) -> None:
        ping = Ping(is_short=bool(ranks) and self._is_short)
        self.post([(rank, ping) for rank in ranks])

    def close(self) -> None:
        self._closed = True
        for liveness in self._liveness.values():
            liveness.stop()
        while self._channels:
            self._channels.popitem()[1].close()

    def post(self, mail: Mail) -> None:
        for rank, message in mail:
            if channel := self._channels.get(rank):
                channel.send(msgspec.msgpack.encode(message))

    def turn_away(self, rank: int, refusal: Stop) -> None:
        if rank in self._channels:
            self.post([(rank, refusal)])
            self._drop(rank, f"it is turned away: {refusal.why}", silent=True).close()
            self._leave(rank)

    def send_newcomers_on(self, saved_step: int) -> None:
        """They look for a lead again. So does each that could bring it the whole state.

        That one goes only once while it has a step to save here.
        """
        answers, is_whole = self._roster.answers, not self._context.has_rank_state
        newest = max((its.live.progress for its in answers.values() if its.live), default=None)
        for rank, its in list(answers.items()):
            can_bring = is_whole and its.live and its.live.progress == newest and not its.live.pods
            if newest and newest[1] <= saved_step:
                self._sent_on.discard(rank)
            is_of_use = not its.last_generation or (can_bring and rank not in self._sent_on)
            if is_of_use and rank != self._own_rank:
                self._sent_on.add(rank)
                self._drop(rank, "another lead has more use for it", silent=True).close()

    async def see_off(self) -> None:
        """Wait until every rank has heard that the job is over."""
        self._ending.set()
        self._leave(self._own_rank)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FAREWELL_S):
                await self._all_gone.wait()

    async def attend(self, channel: Channel, hello: Hello, outdated: Stop | None) -> None:
        """`outdated` is for a process that gets no rank, and so cannot answer a roll call."""
        if hello.is_spare:
            await asyncio.sleep(self._takes_spares_at - self._clock())
        if await self._is_held_by_another(hello) or await self._is_kept_for_another(hello):
            if hello.last_generation and self._roster.running:
                taken = Stop(f"another process has taken over rank {hello.rank}")
                return channel.send(msgspec.msgpack.encode(taken))
            if outdated:
                return channel.send(msgspec.msgpack.encode(outdated))
            _log.warning("a second process wants rank %d; was the job launched twice?", hello.rank)
            channel.send(msgspec.msgpack.encode(Spare()))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HOLDER_SILENT_S):
                    await self._ending.wait()
            if not self._ending.is_set():
                return  # It dials again, in case the holder is about to go.
        if self._closed:
            return
        if refusal := self._roster.refusal(hello):
            if refusal is TOO_LATE and hello.last_generation:  # It may hold the last step too.
                await self._ending.wait()
                if self._roster.launch.state != "finished":
                    return
            _log.warning("turned a worker away: %s", refusal.why)
            channel.send(msgspec.msgpack.encode(refusal))
            return
        rank = hello.rank
        if earlier := self._channels.get(rank):
            earlier.abort()
            self._liveness[rank].stop()
        if self._processes.get(rank) != hello.process:
            self._note_new_process(hello)
        self._channels[rank], self._processes[rank] = channel, hello.process
        channel.last_word = msgspec.msgpack.encode(Goodbye())
        self._context.holdings.exited.discard(rank)
        self._pulses[rank] = Pulse(lambda: self._hears(rank), channel.is_unanswered)
        self._liveness[rank] = Liveness(self._context, self._pulses[rank])
        self._to_see_off.add(rank)
        self._roster.found(self._clock(), rank)
        self.post(self._roster.hello(hello))
        self._untold.add(rank)
        if rank in (probation := self._roster.probation).waiting:
            words = "rank %d has held the job up before, so must first stay in touch for %g s"
            _log.warning(words, rank, probation.wait_s(rank))
        self._on_arrival()
        why = "it sent a malformed message"
        try:
            while True:
                message = _decode(await channel.receive())
                if self._channels.get(rank) is not channel:
                    return
                if isinstance(message, Goodbye):
                    why = "it hung up"
                    return
                self._handle(rank, message)
        except ChannelClosed as closed:
            why = str(closed)
            is_holder = (
                self._channels.get(rank) is channel and rank not in self._roster.predecessors
            )
            if is_holder and channel.was_closed_by_peer:
                self._context.holdings.exited.add(rank)
            elif is_holder:
                self._roster.note_reset(self._clock(), rank)
        finally:
            if self._channels.get(rank) is channel:
                self._drop(rank, why)
                self.on_hang_up(rank)

    def _note_new_process(self, hello: Hello) -> None:
        rank = hello.rank
        door = self._doors.pop(rank, self.earlier_doors.pop(rank, None))
        is_first = rank not in self._processes and rank != self._own_rank
        may_live = (door or hello.is_spare or is_first) and not hello.last_generation
        since = self._silent_since.pop(rank, self._clock())
        if not (may_live and self._roster.note_newcomer(since, rank)):
            return
        if door:
            self._seek_predecessor(rank, door)
        elif not hello.is_spare:
            self._doorless.add(rank)

    def _learn_doors(self, present: Present) -> None:
        """A lead that is a new process has them from those that were in the last group."""
        if present.last_doors and self._doors_of < present.last_generation:
            self._doors_of = present.last_generation
            self.earlier_doors |= present.last_doors
            for rank in present.absent_extras:  # They hold nothing that is worth a wait.
                self._roster.give_up(self._clock(), rank, is_dead=False)
            for rank in self._doorless & present.last_doors.keys():
                self._seek_predecessor(rank, present.last_doors[rank])

    def _seek_predecessor(self, rank: int, door: Address) -> None:
        self._doorless.discard(rank)
        has_exited = rank in self._context.holdings.exited
        self._context.tasks.start(self._look_for_predecessor(rank, door, has_exited))

    async def _look_for_predecessor(self, rank: int, door: Address, has_exited: bool) -> None:
        place, predecessors = self._context.placement, self._roster.predecessors
        # To the new process, as the door last refused. A firewall would have reset that too.
        channel: Channel | None = None
        while rank in predecessors and not self._closed:
            is_vacant, new = await probe_door(place, door) == "vacant", self._doors.get(rank)
            beside = [rank] if channel and channel is self._channels.get(rank) else []
            if new == door or (is_vacant and (has_exited or self.is_beside(door, *beside))):
                predecessors.pop(rank, None)
                return None if self._closed else self._on_change()
            channel = self._channels.get(rank) if is_vacant else None
            await asyncio.sleep(TICK_S)

    def is_beside(self, door: Address, *ranks: int) -> bool:
        """The lead, or these. From any other machine, a refusal may be a firewall's."""
        doors = (self._doors.get(rank) for rank in (self._own_rank, *ranks))
        return any(each and each.host == door.host for each in doors)

    def _drop(self, rank: int, why: str, silent: bool = False) -> Channel:
        if not self._roster.launch.ending:
            _log.warning("lost touch with rank %d: %s", rank, why)
        self._roster.disconnected(self._clock(), rank, silent)
        self._settle_ping(rank)
        self._liveness[rank].stop()
        self._was_short = None
        return self._channels.pop(rank)

    async def _is_held_by_another(self, hello: Hello) -> bool:
        """A job launched twice by mistake must not evict its own healthy workers."""
        rank, holder = hello.rank, self._channels.get(hello.rank)
        if holder is None or self._processes[rank] == hello.process or self._roster.refusal(hello):
            return False
        if self._roster.may_reclaim(hello):
            return False
        settled = self._pings.setdefault(rank, asyncio.Event())
        self.ping([rank])
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HOLDER_SILENT_S):
                await settled.wait()
        return settled.is_set() and self._channels.get(rank) is holder

    async def _is_kept_for_another(self, hello: Hello) -> bool:
        """To end a generation in a rank's silence could leave its `state` a step apart."""
        rank, place, door = hello.rank, self._context.placement, self._doors.get(hello.rank)
        is_rival = self._processes.get(rank) != hello.process and not self._roster.refusal(hello)
        if not (door and is_rival and self._context.has_rank_state and self._roster.running):
            return False
        roster = self._roster
        if rank not in roster.connected | roster.unheard:
            return False  # It has hung up, and a new rank 0 listens at the very same door.
        since = self._silent_since.setdefault(rank, self._clock())
        has_time = self._clock() - since < max(wait_s(place.checkpoint_every), roster.restart_s)
        return has_time and await probe_door(place, door) != "vacant"

    def _tell_of_signal(self, rank: int, present: Present) -> None:
        """A rank that knew of none would wait for its busy script beyond the others' grace."""
        leaving = self._roster.leaving
        if leaving and present.live and rank in self._untold and rank not in leaving:
            self._untold.remove(rank)
            self.post([(rank, Leaving(waited_s=self._roster.signalled_for(self._clock())))])

    def _settle_ping(self, rank: int) -> None:
        if settled := self._pings.pop(rank, None):
            settled.set()

    def _handle(self, rank: int, message: ToLead) -> None:
        if self._pulses[rank].is_faint:
            self._was_short = None
        self._pulses[rank].heard()
        self._silent_since.pop(rank, None)
        match message:
            case Present():
                self._doors[rank] = message.ports.door
                self._learn_doors(message)
                self._tell_of_signal(rank, message)
                self._roster.answer(rank, message)
                if self._context.has_rank_state:
                    self.post(self._roster.tell_of(message))
                self._on_arrival()
            case Given():
                self._roster.recovery.hear(rank, message)
                self._on_change()
            case Leaving(is_so):
                if is_so and not self._roster.leaving:
                    self.post([(other, message) for other in self._channels])
                    self._untold = set()
                self._roster.note_leaving(self._clock(), rank, is_so)
                self._on_arrival()
            case Left():
                self.post(self._roster.note_left(rank))
            case Uploaded():
                self._on_uploaded(message)
            case Ping(nap):
                self.post([(rank, Pong(is_short=self._is_short))])
                if nap:
                    self._asking[rank] = nap
                    self._vouch(ask=True)
            case Differing():
                self.on_differing(message)
            case Probed():
                self.on_answer(rank, message)
            case Pong(nap):
                self.on_answer(rank, message)
                self._settle_ping(rank)
                if nap:
                    self._vouched[rank] = nap
                    self._vouch(ask=False)
            case Stop():
                self._on_failed(message)
                self._leave(rank)
            case Finished():
                self.post(self._roster.end_job(message))
                self._leave(rank)

    @property
    def _is_short(self) -> bool:
        if not (participants := self._roster.participants):
            return False
        if self._was_short is None:
            self._was_short = any(
                rank not in self._channels or self._pulses[rank].is_faint for rank in participants
            )
        return self._was_short

    def _on_arrival(self) -> None:
        """A review goes through all answers, so while many are still to come the ticks will do."""
        self._was_short = None
        if self._roster.unanswered <= min(_FEW, _ANSWERS_REVIEWED // (len(self._channels) + 1)):
            self._on_change()

    def _vouch(self, ask: bool) -> None:
        """The generation stands if all its group have answered since the lead itself last slept."""
        naps, participants = self._naps.count(self._clock()), self._roster.participants
        if self._context.has_rank_state:  # All must take the last step, even after a roll call.
            participants = participants or range(self._context.placement.workers)
        if unheard := [rank for rank in participants if self._vouched.get(rank, 0) < naps]:
            return self.post([(rank, Ping(naps)) for rank in unheard if ask])
        self.post(
            [
                (rank, Pong(nap, self._is_short))
                for rank, nap in self._asking.items()
                if rank in participants
            ]
        )
        self._asking = {}

    def _leave(self, rank: int) -> None:
        self._to_see_off.discard(rank)
        if not self._to_see_off:
            self._all_gone.set()
