"""One worker's membership of its job: it stays in touch with the lead and does as it is told."""

import asyncio
import logging
import random

import msgspec

from cotune.collective.plan import Plan
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.protocol.round_messages import (
    Finished,
    FromLead,
    Hello,
    Present,
    RollCall,
    Start,
    Stop,
    ToLead,
    Uploaded,
)
from cotune.transport import Channel, ChannelClosed, Refused, connect
from cotune.worker.job_lead import JobLead
from cotune.worker.placement import Placement
from cotune.worker.recorder import Recorder
from cotune.worker.rounds import Rounds
from cotune.worker.steps import Generation
from cotune.worker.tasks import Tasks
from cotune.worker.trainer import Trainer, gradient_bytes

_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 1.0

_decode = msgspec.msgpack.Decoder(FromLead).decode
_log = logging.getLogger(__name__)


class Member:
    """`lead` is given on rank 0 only."""

    def __init__(
        self,
        placement: Placement,
        trainer: Trainer,
        hello: Hello,
        recorder: Recorder,
        tasks: Tasks,
        lead: JobLead | None,
        randomness: random.Random,
    ) -> None:
        self._placement, self._trainer, self._hello = placement, trainer, hello
        self._recorder, self._tasks, self._lead = recorder, tasks, lead
        self._randomness = randomness
        self._channel: Channel | None = None
        self._last_generation = 0
        # All of these belong to the roll call answered last.
        self._present: Present | None = None
        self._rounds: Rounds | None = None
        self._generation: Generation | None = None
        self._training: asyncio.Task[None] | None = None
        self._uploaded: dict[int, Uploaded] = {}

    async def run(self, lead: Address) -> None:
        """Settles the tasks' outcome when the job ends."""
        ending: Finished | Stop | None = None
        while ending is None:
            self._channel = await self._reach(lead)
            ending = await self._follow(self._channel) if self._channel else self._give_up(lead)
        if isinstance(ending, Stop):
            raise CotuneError(f"job {self._placement.ticket.job}: {ending.why}")
        self._send(ending)
        self._tasks.settle()

    def close(self, failure: Stop | None) -> None:
        """Call once the tasks have stopped."""
        self._close_generation()
        if failure:
            self._send(failure)
        if self._channel:
            self._channel.close()

    async def _reach(self, lead: Address) -> Channel | None:
        ticket, clock = self._placement.ticket, asyncio.get_running_loop().time
        deadline, pause = clock() + self._placement.patience, _FIRST_PAUSE_S
        while clock() < deadline:
            try:
                return await connect(lead, ticket.job, ticket.key, dscp=ticket.dscp)
            except Refused:
                raise
            except OSError:
                await asyncio.sleep(pause * self._randomness.uniform(0.5, 1.0))
                pause = min(2 * pause, _LONGEST_PAUSE_S)
        return None

    async def _follow(self, channel: Channel) -> Finished | Stop | None:
        """Returns how the job ended, or None if only the channel did."""
        self._send(self._hello)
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
                case Finished() | Stop():
                    return order

    async def _answer(self, call: RollCall) -> None:
        if self._present is None or self._present.call != call.call:
            if self._training:
                self._training.cancel()
                await asyncio.wait([self._training])
            self._close_generation()
            self._rounds = Rounds(self._placement, self._trainer, self._recorder)
            address = self._rounds.exchange.address
            self._present = Present(call.call, self._placement.pod, address, self._last_generation)
        self._send(self._present)

    def _start(self, start: Start) -> None:
        if self._generation:
            return  # It was sent again after a reconnection.
        assert self._rounds and self._present and self._present.call == start.call
        self._last_generation = start.configuration.generation
        plan = Plan(start.pods, gradient_bytes(self._trainer))
        self._generation = Generation(
            self._placement,
            self._trainer,
            self._recorder,
            self._rounds,
            start,
            plan,
            self._lead,
            self._report,
            self._tasks,
        )
        self._training = self._tasks.start(self._generation.run())

    def _close_generation(self) -> None:
        if self._generation:
            self._generation.close()
        if self._rounds:
            self._rounds.close()
        self._rounds = self._generation = self._training = None
        self._uploaded = {}

    def _give_up(self, lead: Address) -> Finished | Stop:
        why = f"the job's lead at {lead} has not answered for {self._placement.patience:g} s"
        if self._generation and self._generation.finished:
            _log.warning("training has finished, but %s", why)
            return Finished()
        return Stop(why)

    def _report(self, uploaded: Uploaded) -> None:
        self._uploaded[uploaded.index] = uploaded
        self._send(uploaded)

    def _send(self, message: ToLead) -> None:
        if self._channel:
            self._channel.send(msgspec.msgpack.encode(message))
