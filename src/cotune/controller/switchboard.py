"""A replica's callers: job leads, link monitors and operators. They outlast its terms."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import NoReturn

import msgspec
import structlog
from msgspec.structs import replace

from cotune.controller.core.admission import report_fault
from cotune.controller.core.work import Send
from cotune.controller.leader import Leader, TermOver, now
from cotune.controller.requests import Answer, AnyRequest, Deposed, InTouch, Rejection
from cotune.controller.slices import Slices
from cotune.core import messages
from cotune.core.configuration import Reason
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec
from cotune.core.messages import (
    JOB,
    MONITOR,
    Locate,
    Location,
    Presence,
    Reading,
    Report,
    Update,
    Vacant,
    decode_known,
    encode,
)
from cotune.core.releases import BEFORE_0_5_1, UNNAMED
from cotune.storage.checkpoints import StoreError
from cotune.transport import Channel, ChannelClosed

# A job has one lead, but a new one may call before the old one's channel has timed out.
CHANNELS_PER_JOB = 4
# Every worker on a host that is newer than its ticket calls at once, to ask for its pod.
_UNHEARD_CHANNELS_PER_JOB = 256
MAX_MESSAGE_BYTES = 2 << 20
# One identity gets this share of the replica's time, after a burst. Past that it has to wait.
_TIME_SHARE = 0.05
_BURST_S = 0.5
# A message costs at least this share of a control interval, since it may cause a write.
_LEAST_COST = 0.001
# A replica is swamped for a while after a message has waited so long, or so many jobs have called.
_SWAMPED_WAIT_S, _SWAMPED_CALLS = 1.0, 20
# A report that nobody waits on gives way for this long to those that ask for something.
_STEPS_CAN_WAIT_S = 3.0
# Steady clocks drift apart by less than this.
_CLOCK_DRIFT = 1e-3
_TOO_OLD = f"its workers run {BEFORE_0_5_1}; upgrade them, and launch the job again"
# Where a measurement has its signals, and how many 0.5.1 sends.
_SIGNALS_AT, _SIGNALS_OF_0_5_1 = 9, 15

_FROM_LEAD = msgspec.msgpack.Decoder(Presence | Report | Locate | Vacant)
_FROM_MONITOR = msgspec.msgpack.Decoder(Presence | Reading)
_FROM_OPERATOR = msgspec.msgpack.Decoder(Presence | AnyRequest)
_KINDS = Report | Locate | Vacant | Reading | AnyRequest
_log = structlog.get_logger()


class BadMessage(Exception):
    pass


class _Outline(msgspec.Struct):
    """Of a `Report`. It is read in a small part of the time."""

    measurements: msgspec.Raw = msgspec.Raw()
    request: msgspec.Raw = msgspec.Raw()
    checkpoint: msgspec.Raw = msgspec.Raw()
    ending: msgspec.Raw = msgspec.Raw()


def _is_before_0_5_1(report: bytes) -> bool:
    """A launch shows it by its first request, and a running job by its next step."""
    fields = msgspec.msgpack.decode(report)
    if request := fields.get("request"):
        return "names_its_pod" not in request["spec"]
    return any(len(it[_SIGNALS_AT]) < _SIGNALS_OF_0_5_1 for it in fields.get("measurements", ()))


def _has_only_steps(data: bytes) -> bool:
    try:
        report = msgspec.msgpack.decode(data, type=_Outline)
    except msgspec.DecodeError:  # It is refused in its turn.
        return False
    return bool(report.measurements) and not (report.request or report.checkpoint or report.ending)


@dataclass
class _Caller:
    """All that is connected under one identity."""

    # When each channel was last heard, the oldest channel first.
    channels: dict[Channel, float] = field(default_factory=dict)
    # Those of them that have yet to speak.
    unheard: list[Channel] = field(default_factory=list)
    # For a job: when each channel last answered a heartbeat, and its last report.
    answered_at: dict[Channel, float] = field(default_factory=dict)
    reports: dict[Channel, Report] = field(default_factory=dict)
    # The channels whose last answer was that they hear no leader.
    unled: set[Channel] = field(default_factory=set)
    # When an operator last named it.
    named_at: float = -inf
    # When its share of time will have paid for all that it has sent.
    paid_up_at: float = -inf
    # For a monitor: the least seen of our clock less its clock.
    clock_offset: float = inf
    offset_at: float = 0.0

    def greet(self, channel: Channel) -> None:
        if len(self.unheard) >= _UNHEARD_CHANNELS_PER_JOB:
            self.unheard.pop(0).abort()
        self.unheard.append(channel)

    def seat(self, channel: Channel) -> None:
        """It has spoken, and means to stay."""
        if channel not in self.unheard:
            return
        unheard = set(self.unheard)
        seated = [each for each in self.channels if not (each.closed or each in unheard)]
        self.unheard.remove(channel)
        if len(seated) >= CHANNELS_PER_JOB:
            # A crowd of new processes must not push their job's lead out.
            leads = {each for each, last in self.reports.items() if not last.inquires}
            spare = min(seated, key=leads.__contains__)
            self.reports.pop(spare, None)  # It is not the lead that hangs up.
            spare.abort()

    def forget(self, channel: Channel) -> None:
        del self.channels[channel]
        self.answered_at.pop(channel, None)
        self.unled.discard(channel)
        self.reports.pop(channel, None)
        if channel in self.unheard:
            self.unheard.remove(channel)


class Switchboard:
    def __init__(
        self,
        fleet: FleetSpec,
        on_bad_message: Callable[[], None],
        host_pods: Mapping[str, int] | None = None,
        has_older_peer: Callable[[], bool] = bool,
    ) -> None:
        self._host_pods, self._has_older_peer = host_pods or {}, has_older_peer
        self._interval = fleet.control_interval
        self._on_bad_message = on_bad_message
        self._bad_messages = 0
        self._callers: dict[str, _Caller] = {}
        self.leader: Leader | None = None
        self._slices = Slices()
        self._lagged_at, self._called_at = -inf, deque([-inf] * _SWAMPED_CALLS, _SWAMPED_CALLS)

    def lead(self, leader: Leader | None) -> None:
        """Tell every caller that this replica now leads, or stands by."""
        self.leader = leader
        self._announce()

    def send(self, send: Send) -> None:
        if caller := self._callers.get(JOB + send.job):
            message = encode(send.update)
            for channel in caller.channels:
                if send.is_for(caller.reports.get(channel)):
                    channel.send(message)

    @property
    def _is_swamped(self) -> bool:
        """Jobs that it has not heard may only be waiting their turn."""
        return now() - max(self._lagged_at, self._called_at[0]) < messages.HEARTBEAT_S

    def in_touch(self) -> set[str]:
        """The jobs that hear this replica, and are heard by it."""
        return {job for job, _, _ in self._answering()}

    def unled(self) -> set[str]:
        """Those of them that hear no leader."""
        return {job for job, caller, channels in self._answering() if channels <= caller.unled}

    def _answering(self) -> Iterator[tuple[str, _Caller, set[Channel]]]:
        since = now() - 2 * messages.HEARTBEAT_S
        for identity, caller in self._callers.items():
            if channels := {channel for channel, at in caller.answered_at.items() if at > since}:
                yield identity.removeprefix(JOB), caller, channels

    async def run(self) -> None:
        """Send heartbeats, and hang up on the silent."""
        while True:
            before = now()
            await asyncio.sleep(messages.HEARTBEAT_S)
            self._announce()
            # After a stall of our own, their answers may be waiting unread.
            cutoff = before - (messages.SILENCE_S - messages.HEARTBEAT_S)
            for identity, caller in list(self._callers.items()):
                for channel, heard_at in caller.channels.items():
                    if max(heard_at, caller.paid_up_at) < cutoff:
                        channel.abort()
                if not caller.channels and caller.paid_up_at < before:
                    del self._callers[identity]

    async def handle(self, channel: Channel) -> None:
        identity = channel.identity
        caller = self._callers.setdefault(identity, _Caller())
        if identity != messages.OPERATOR:
            caller.greet(channel)
        caller.channels[channel], caller.clock_offset = now(), inf
        channel.send(self._presence())
        if len(caller.channels) == 1 and identity.startswith(JOB):
            self._called_at.append(now())
        try:
            await self._listen(channel, caller)
        except ChannelClosed:
            self._note_hang_up(channel, caller)
        except (BadMessage, msgspec.DecodeError) as error:
            self._note_bad_message(identity, error)
        finally:
            caller.forget(channel)
            if self.leader and identity.startswith(JOB) and not caller.channels:
                self.leader.disconnected(identity.removeprefix(JOB))

    def _note_hang_up(self, channel: Channel, caller: _Caller) -> None:
        if not ((last := caller.reports.pop(channel, None)) and self.leader):
            return
        job, others = channel.identity.removeprefix(JOB), caller.reports.values()
        # Otherwise it was this end that gave up.
        if now() - caller.answered_at.get(channel, -inf) < 2 * messages.HEARTBEAT_S:
            if all(other.generation != last.generation for other in others):
                self.leader.hung_up(job, last)
        elif all(other.request != last.request for other in others):
            self.leader.controller.withdraw(job, last)

    async def _listen(self, channel: Channel, caller: _Caller) -> None:
        identity = channel.identity
        while True:
            data = await channel.receive()
            caller.channels[channel] = inf  # It is not silent while it waits for us.
            if len(data) > MAX_MESSAGE_BYTES:
                raise BadMessage(f"a message of {len(data)} bytes is over {MAX_MESSAGE_BYTES}")
            if not identity.startswith((JOB, MONITOR)):
                await self._from_operator(channel, data)
                caller.channels[channel] = now()
                continue
            hear = self._from_lead if identity.startswith(JOB) else self._from_monitor
            arrived = now()
            can_wait = arrived > caller.named_at + _STEPS_CAN_WAIT_S and _has_only_steps(data)
            due_at = arrived + _STEPS_CAN_WAIT_S * can_wait
            worked_s = await self._slices.do(partial(hear, channel, caller, data), identity, due_at)
            ended = caller.channels[channel] = now()
            if ended - arrived > _SWAMPED_WAIT_S:
                self._lagged_at = ended
                if self.leader:
                    self.leader.controller.hurry(ended)
            cost = max(worked_s, _LEAST_COST * self._interval)
            caller.paid_up_at = max(caller.paid_up_at, ended) + cost / _TIME_SHARE
            if (wait := caller.paid_up_at - ended - _BURST_S / _TIME_SHARE) > 0:
                await asyncio.sleep(wait)

    def _from_lead(self, channel: Channel, caller: _Caller, data: bytes) -> None:
        job = channel.identity.removeprefix(JOB)
        try:
            report = decode_known(_FROM_LEAD, data, _KINDS)
        except msgspec.DecodeError as error:
            _refuse(channel, f"it cannot be read: {error}")
        if isinstance(report, Locate):
            names = (name.lower() for name in report.names)  # Workers of 0.5.1 keep capitals.
            pods = (self._host_pods[name] for name in names if name in self._host_pods)
            channel.send(encode(Location(next(pods, None))))
            return channel.close()
        caller.seat(channel)
        if isinstance(report, Presence):
            if report.is_answer:
                caller.answered_at[channel] = now()
            (caller.unled.add if report.is_unled else caller.unled.discard)(channel)
        elif isinstance(report, Vacant):
            if self.leader:
                self.leader.controller.vacancies.hear(job, report.token)
        elif report and self.leader:
            if channel.release == UNNAMED and _is_before_0_5_1(data):
                _refuse(channel, _TOO_OLD)
            if fault := report_fault(job, report):
                _refuse(channel, fault)
            caller.reports[channel] = replace(report, measurements=(), checkpoint=None)
            self.leader.report(job, report)

    def _from_monitor(self, channel: Channel, caller: _Caller, data: bytes) -> None:
        identity, reading = channel.identity, decode_known(_FROM_MONITOR, data, _KINDS)
        caller.seat(channel)
        if not isinstance(reading, Reading):
            return
        sample = reading.sample
        if identity != f"{MONITOR}{sample.pod}":
            raise BadMessage(f"it sent a sample of pod {sample.pod}")
        if not all(0 <= count < inf for count in (sample.total_bytes, sample.fleet_bytes or 0)):
            raise BadMessage("its sample is out of range")
        arrived = now()
        offset = arrived - reading.taken_at
        drift = (arrived - caller.offset_at) * _CLOCK_DRIFT
        caller.clock_offset, caller.offset_at = min(offset, caller.clock_offset + drift), arrived
        # A reading that was held up on its way is old news, however fresh it looks.
        if self.leader and offset - caller.clock_offset <= 2 * self._interval:
            self.leader.link_sample(sample)

    async def _from_operator(self, channel: Channel, data: bytes) -> None:
        request = decode_known(_FROM_OPERATOR, data, _KINDS)
        if isinstance(request, Presence):
            return
        reply: Answer | Rejection | Deposed = Deposed()
        try:
            if request is None:
                reply = Rejection("the leader is of an earlier release, which lacks this command")
            elif isinstance(request, InTouch):
                reply = Answer(msgspec.Raw(encode(None if self._is_swamped else self.in_touch())))
            elif self.leader:
                self._promote(JOB + getattr(request, "job", ""))
                reply = Answer(msgspec.Raw(encode(await self.leader.answer(request))))
        except StoreError as error:
            reply = Rejection(str(error), store_is_away=True)
        except InputError as error:
            reply = Rejection(str(error))
        except TermOver:
            pass
        channel.send(encode(reply))

    def _promote(self, identity: str) -> None:
        """A new leader can do nothing for a job until it has heard its backlog."""
        if caller := self._callers.get(identity):
            caller.named_at = now()
            self._slices.promote(identity)

    def _presence(self) -> bytes:
        term = self.leader.term.number if self.leader else None
        return encode(Presence(term, has_older_peer=self._has_older_peer()))

    def _announce(self) -> None:
        presence = self._presence()
        for caller in self._callers.values():
            for channel in caller.channels:
                channel.send(presence)

    def _note_bad_message(self, identity: str, error: Exception) -> None:
        self._bad_messages += 1
        self._on_bad_message()
        # Logged at each doubling only, so that a faulty peer cannot fill a disk.
        if self._bad_messages.bit_count() == 1:
            _log.warning("bad_message", caller=identity, why=str(error), so_far=self._bad_messages)


def _refuse(channel: Channel, fault: str) -> NoReturn:
    """Unless it is told, a lead calls again at once, and sends the same."""
    why = f"a report is refused, as {fault}"
    channel.send(encode(Update(refusal=Reason("refused", why))))
    raise BadMessage(why)
