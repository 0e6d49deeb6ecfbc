"""One worker's membership of its job: it stays in touch with a lead and does as it is told."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator

import msgspec
from msgspec.structs import replace

from cotune.core.errors import CotuneError
from cotune.core.messages import ORIGIN
from cotune.transport import Channel, ChannelClosed
from cotune.worker.context import Context
from cotune.worker.core.pulse import TICK_S, Doubt, Pulse
from cotune.worker.core.round_messages import (
    Finished,
    FromLead,
    Hello,
    Leaving,
    Ping,
    Pong,
    Present,
    Released,
    RollCall,
    Setback,
    Start,
    Stop,
    ToLead,
    Uploaded,
)
from cotune.worker.membership.meeting import as_seen_from_here
from cotune.worker.membership.notice import Notice
from cotune.worker.membership.succession import Succession
from cotune.worker.steps import Generation

_decode = msgspec.msgpack.Decoder(FromLead).decode
_log = logging.getLogger(__name__)


class Member:
    def __init__(self, context: Context, hello: Hello, notice: Notice) -> None:
        self._context, self._placement = context, context.placement
        self._holdings = context.holdings
        self._hello, self._notice = hello, notice
        self._succession = Succession(context, hello.fingerprint, self._doubt, self._on_resigned)
        self._channel: Channel | None = None
        self._pulse, self._doubting = Pulse(), asyncio.Event()
        # Of the last generation that this process was in.
        self._start: Start | None = None
        self._setback = Setback(())
        self._saved_step: int | None = None
        # The roll call heard last, and what belongs to the one answered last.
        self._call: RollCall | None = None
        self._called = asyncio.Event()
        self._present: Present | None = None
        self._generation: Generation | None = None
        self._uploaded: dict[int, Uploaded] = {}
        notice.on_change = self._on_notice

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        async with self._succession.serving():
            self._context.tasks.start(self._answer_calls())
            self._context.tasks.start(self._watch_lead())
            self._context.tasks.start(self._run())
            self._on_notice()
            yield

    def fail(self, failure: Stop) -> None:
        if lead := self._succession.lead:
            lead.end_job(failure)

    def close(self, failure: Stop | None) -> None:
        """Call once the tasks have stopped."""
        if self._generation:
            self._generation.close()
        self._holdings.drop_copy()
        if failure:
            self._send(failure)
        if self._channel:
            self._channel.close()

    async def _run(self) -> None:
        """Settles the tasks' outcome when the job ends."""
        ending: Finished | Stop | None = None
        while ending is None:
            self._channel = None
            self._channel = await self._succession.reach()
            ending = await self._follow(self._channel) if self._channel else self._give_up()
        if isinstance(ending, Stop):
            raise CotuneError(f"job {self._placement.ticket.job}: {ending.why}")
        self._send(ending)
        self._context.tasks.settle()

    async def _follow(self, channel: Channel) -> Finished | Stop | None:
        """Returns how the job ended, or None if only the channel did."""
        call = self._call.call if self._call else 0
        self._send(replace(self._hello, last_generation=self._last_generation, call=call))
        for uploaded in self._uploaded.values():
            self._send(uploaded)
        if self._notice.waits:
            self._send(Leaving())
        self._doubting.set()
        while True:
            self._pulse.heard()
            try:
                order: FromLead = _decode(await channel.receive())
            except ChannelClosed:
                return None
            match order:
                case RollCall():
                    self._call = order
                    self._called.set()
                case Start():
                    self._begin(order)
                case Setback():
                    self._setback = order
                case Released():
                    self._saved_step = order.saved_step
                    self._notice.release()
                case Ping():
                    self._send(Pong())
                case Finished() | Stop():
                    return order

    @property
    def _last_generation(self) -> int:
        return self._start.configuration.generation if self._start else 0

    async def _answer_calls(self) -> None:
        """Beside `_follow`, which must answer pings while a long update is being finished."""
        while True:
            await self._called.wait()
            self._called.clear()
            call = self._call
            if not (call and self._present and self._present.call == call.call):
                await self._leave_generation(call)
                self._doubting.set()
            if call and call is self._call and not self._notice.released:
                self._present = self._present or self._answer(call)
                self._send(self._present)

    def _answer(self, call: RollCall) -> Present:
        self._generation = Generation(self._context, self._doubting.set)
        holdings, start = self._holdings, self._start
        near = {self._placement.rank, *holdings.neighbours}
        return Present(
            call.call,
            self._placement.pod,
            self._generation.listen(self._succession.door.address),
            self._last_generation,
            self._setback.steps,
            start.launch if start else 0,
            holdings.live,
            holdings.copy,
            tuple(part for rank, part in holdings.keepsakes.items() if rank in near),
        )

    async def _leave_generation(self, call: RollCall | None) -> None:
        self._present = None
        if generation := self._generation:
            await generation.wind_down(call.committed if call else ORIGIN)
            generation.close()
        self._generation, self._uploaded = None, {}

    def _begin(self, start: Start) -> None:
        generation = self._generation
        assert generation and self._present and self._present.call == start.call
        if not generation.training:  # It comes again after each reconnection.
            self._start, self._setback = start, Setback(())
            self._succession.started(start)
            here = as_seen_from_here(start, self._placement.lead)
            generation.start(here, self._succession.lead, self._report)

    def _on_resigned(self) -> None:
        self._call = None
        self._called.set()

    def _on_notice(self) -> None:
        if self._notice.error:
            self._context.tasks.settle(self._notice.error)
        elif self._notice.waits:
            live = self._holdings.live
            unsaved = live and live.position[1] not in (0, self._saved_step)
            busy = self._generation and self._generation.training
            if self._placement.keeps_checkpoints and self._start and (unsaved or busy):
                self._send(Leaving())
            else:
                self._notice.release()
        elif not self._notice.given:
            self._send(Leaving(False))
        self._doubting.set()
        if self._call and not self._present:
            self._called.set()

    def _doubt(self) -> Doubt:
        if self._notice.waits and not self._generation:
            return Doubt.TROUBLE
        if self._generation and self._generation.training:
            return self._generation.doubt
        return Doubt.IDLE if self._start else Doubt.NONE

    async def _watch_lead(self) -> None:
        """Hangs up on a silent lead, if the job could go on without it."""
        while True:
            could = self._context.least < self._placement.workers or self._notice.waits
            doubt = self._doubt() if could and not self._succession.lead else Doubt.NONE
            sign = self._pulse.tick(doubt)
            if sign == "ping":
                self._send(Ping())
            elif sign == "silent" and self._channel:
                self._channel.abort()
            self._doubting.clear()
            await (asyncio.sleep(TICK_S) if doubt else self._doubting.wait())

    def _give_up(self) -> Finished | Stop:
        place = self._placement
        why = f"the job's lead at {place.lead} has not answered for {place.patience:g} s"
        if self._generation and self._generation.finished:
            if place.keeps_checkpoints:
                return Stop(f"its end may not be saved: {why}")
            _log.warning("training has finished, but %s", why)
            return Finished()
        return Stop(why)

    def _report(self, uploaded: Uploaded) -> None:
        self._uploaded[uploaded.index] = uploaded
        self._send(uploaded)

    def _send(self, message: Hello | ToLead) -> None:
        if self._channel:
            self._channel.send(msgspec.msgpack.encode(message))
