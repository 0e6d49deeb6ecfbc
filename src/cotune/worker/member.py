"""One worker's membership of its job: it stays in touch with the lead and does as it is told."""

import asyncio
import logging

import msgspec

from cotune.core.backoff import pauses
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.transport import Channel, ChannelClosed, Refused
from cotune.worker.context import Context
from cotune.worker.core.round_messages import (
    Finished,
    FromLead,
    Hello,
    OwnPart,
    Ping,
    Present,
    RollCall,
    Setback,
    Start,
    Stop,
    ToLead,
    Uploaded,
)
from cotune.worker.job_lead import REMINDER_S, JobLead
from cotune.worker.meeting import as_seen_from_here, find_job
from cotune.worker.steps import Generation

_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 1.0

_decode = msgspec.msgpack.Decoder(FromLead).decode
_log = logging.getLogger(__name__)


class Member:
    """`lead` is given on rank 0 only."""

    def __init__(self, context: Context, hello: Hello, lead: JobLead | None) -> None:
        self._context, self._placement = context, context.placement
        self._hello, self._lead = hello, lead
        self._channel: Channel | None = None
        self._last_generation = 0
        self._setback = Setback(())
        # These belong to the roll call answered last.
        self._present: Present | None = None
        self._generation: Generation | None = None
        self._uploaded: dict[int | None, Uploaded | OwnPart] = {}

    async def run(self, lead: Address) -> None:
        """Settles the tasks' outcome when the job ends."""
        ending: Finished | Stop | None = None
        while ending is None:
            self._channel = await self._reach(lead)
            ending = await self._follow(self._channel) if self._channel else self._give_up(lead)
        if isinstance(ending, Stop):
            raise CotuneError(f"job {self._placement.ticket.job}: {ending.why}")
        self._send(ending)
        self._context.tasks.settle()

    def close(self, failure: Stop | None) -> None:
        """Call once the tasks have stopped."""
        if self._generation:
            self._generation.close()
        if failure:
            self._send(failure)
        if self._channel:
            self._channel.close()

    async def _reach(self, lead: Address) -> Channel | None:
        ticket, clock = self._placement.ticket, asyncio.get_running_loop().time
        deadline = clock() + self._placement.patience
        waits = pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S, self._context.randomness)
        remind_at = clock() + REMINDER_S
        addresses = [lead] if self._lead else self._placement.lead_addresses
        while clock() < deadline:
            try:
                return await find_job(addresses, ticket)
            except Refused:
                raise
            except OSError as error:
                if clock() > remind_at:
                    _log.warning("waiting for the job's lead at %s: %r", lead, error)
                    remind_at = clock() + REMINDER_S
                await asyncio.sleep(next(waits))
        return None

    async def _follow(self, channel: Channel) -> Finished | Stop | None:
        """Returns how the job ended, or None if only the channel did."""
        self._send(msgspec.structs.replace(self._hello, last_generation=self._last_generation))
        for uploaded in self._uploaded.values():
            self._send(uploaded)
        while True:
            try:
                order: FromLead = _decode(await channel.receive())
            except ChannelClosed:
                return None
            match order:
                case RollCall():
                    await self._answer(order)
                case Start():
                    self._start(order)
                case Setback():
                    self._setback = order
                case Ping():
                    self._send(order)
                case Finished() | Stop():
                    return order

    async def _answer(self, call: RollCall) -> None:
        if self._present is None or self._present.call != call.call:
            await self._leave_generation()
            self._generation = Generation(self._context, self._lead)
            ports = self._generation.listen()
            past = self._last_generation, self._setback.steps
            self._present = Present(call.call, self._placement.pod, ports, *past)
        self._send(self._present)

    async def _leave_generation(self) -> None:
        if generation := self._generation:
            if generation.training:
                generation.training.cancel()
                await asyncio.wait([generation.training])
            generation.close()
        self._generation, self._uploaded = None, {}

    def _start(self, start: Start) -> None:
        assert self._generation and self._present and self._present.call == start.call
        if not self._generation.training:  # It comes again after each reconnection.
            self._last_generation, self._setback = start.configuration.generation, Setback(())
            self._generation.start(as_seen_from_here(start, self._placement.lead), self._report)

    def _give_up(self, lead: Address) -> Finished | Stop:
        why = f"the job's lead at {lead} has not answered for {self._placement.patience:g} s"
        if self._generation and self._generation.finished:
            if self._placement.keeps_checkpoints:
                return Stop(f"its end may not be saved: {why}")
            _log.warning("training has finished, but %s", why)
            return Finished()
        return Stop(why)

    def _report(self, uploaded: Uploaded | OwnPart) -> None:
        self._uploaded[uploaded.index if isinstance(uploaded, Uploaded) else None] = uploaded
        self._send(uploaded)

    def _send(self, message: ToLead) -> None:
        if self._channel:
            self._channel.send(msgspec.msgpack.encode(message))
