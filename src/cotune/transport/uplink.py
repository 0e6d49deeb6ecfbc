"""A connection to whichever controller replica leads, for job leads and link monitors.

It keeps a channel open to every replica, and follows the one that claims the latest term. So a
failover waits for no timeout here, and sets off no stampede of new connections.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Callable, Sequence
from functools import partial
from math import inf
from typing import Self

import msgspec

from cotune.core import messages
from cotune.core.backoff import pauses
from cotune.core.messages import (
    CUT_OFF_S,
    SILENCE_S,
    Locate,
    Location,
    Presence,
    Reading,
    Report,
    Update,
    Vacant,
)
from cotune.core.releases import RELEASE
from cotune.core.tickets import Address, Ticket
from cotune.transport.certificates import Key
from cotune.transport.channel import Channel, ChannelClosed, connect
from cotune.transport.tls import Refused, Revoked

_CONNECT_TIMEOUT_S = 3.0
_LOCATING_S = 10.0
_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 0.5
_REFUSED_PAUSE_S = 5.0

_decoder = msgspec.msgpack.Decoder(Presence | Update)
_location_decoder = msgspec.msgpack.Decoder(Location | Presence)
_log = logging.getLogger(__name__)


async def locate(ticket: Ticket, names: tuple[str, ...]) -> int | None:
    """The pod of the host with these names. Replicas learn of a new one as each is restarted."""
    identity, key = messages.JOB + ticket.job, ticket.credentials or ticket.key
    randomness, question = random.SystemRandom(), messages.encode(Locate(names))
    for address in randomness.sample(ticket.controllers, len(ticket.controllers)):
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_LOCATING_S):
                for pause_s in pauses(_FIRST_PAUSE_S, _LONGEST_PAUSE_S, randomness):
                    channel = await connect(address, identity, key, dscp=ticket.dscp)
                    if answer := await _ask_location(channel, question):
                        break
                    await asyncio.sleep(pause_s)
            if answer and answer.pod is not None:
                return answer.pod
    return None


async def _ask_location(channel: Channel, question: bytes) -> Location | None:
    """None if it is hung up on, as when too many of a job's workers call at once."""
    with contextlib.closing(channel), contextlib.suppress(ChannelClosed):
        channel.send(question)
        while True:
            answer = messages.decode_known(_location_decoder, await channel.receive())
            if isinstance(answer, Location):
                return answer
    return None


class Uplink:
    """`on_leader` is called whenever a new term is heard of; what was sent before may be lost."""

    def __init__(
        self,
        replicas: Sequence[Address],
        identity: str,
        key: Key,
        on_leader: Callable[[], None] = lambda: None,
        on_update: Callable[[Update], None] = lambda _: None,
        dscp: int = 0,
    ) -> None:
        self._replicas, self._identity, self._key, self._dscp = replicas, identity, key, dscp
        self._on_leader, self._on_update = on_leader, on_update
        self._open: set[Channel] = set()
        self._terms: dict[Channel, int] = {}
        self._leader: Channel | None = None
        self._term: int | None = None
        self._refusals: dict[Address, Refused] = {}
        self._accepted = False
        # The replicas that ran an earlier release, or knew of one that did, when last heard.
        self.older: set[Address] = set()
        self._led_at = time.monotonic()
        # Of each replica. A refused call says nothing, as a firewall may refuse it too.
        self._heard_at = dict.fromkeys(replicas, self._led_at)
        # The global generator belongs to the user's training.
        self._random = random.Random()

    @classmethod
    def of_job(
        cls, ticket: Ticket, on_leader: Callable[[], None], on_update: Callable[[Update], None]
    ) -> Self:
        identity, key = messages.JOB + ticket.job, ticket.credentials or ticket.key
        return cls(ticket.controllers, identity, key, on_leader, on_update, ticket.dscp)

    @property
    def connected(self) -> bool:
        return self._leader is not None

    @property
    def is_cut_off(self) -> bool:
        """No leader is heard, and one of the replicas that are silent might be leading."""
        since = max(self._led_at, min(self._heard_at.values(), default=inf))
        return time.monotonic() - since >= CUT_OFF_S

    @property
    def _is_unled(self) -> bool:
        return time.monotonic() - self._led_at >= CUT_OFF_S

    def send(self, message: Report | Reading | Vacant) -> None:
        """Never waits. With no leader, the message is dropped."""
        if self._leader:
            self._leader.send(messages.encode(message))

    async def run(self) -> None:
        """Until cancelled or `Revoked`. Raises `Refused` if all refuse, and none ever accepted."""
        tasks = [asyncio.create_task(self._keep_open(address)) for address in self._replicas]
        tasks += [asyncio.create_task(self._complain())] if tasks else []
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _complain(self) -> None:
        """Tells the standbys as soon as no leader is heard. They would ask only a while later."""
        while True:
            left_s = self._led_at + CUT_OFF_S - time.monotonic()
            for channel in self._open if left_s <= 0 else ():
                channel.send(messages.encode(Presence(is_unled=True, is_answer=False)))
            await asyncio.sleep(left_s if left_s > 0 else CUT_OFF_S)

    async def _keep_open(self, address: Address) -> None:
        afresh = partial(pauses, _FIRST_PAUSE_S, _LONGEST_PAUSE_S, self._random)
        waits = afresh()
        while True:
            try:
                channel = await connect(
                    address, self._identity, self._key, timeout=_CONNECT_TIMEOUT_S, dscp=self._dscp
                )
            except Revoked:
                raise
            except Refused as refusal:
                self._note_refusal(address, refusal)
                waits = pauses(_REFUSED_PAUSE_S, _LONGEST_PAUSE_S, self._random)
            except OSError:
                pass
            else:
                self._accepted = True
                await self._listen(channel, address)
                waits = afresh()
            await asyncio.sleep(next(waits))

    def _note_refusal(self, address: Address, refusal: Refused) -> None:
        is_new = address not in self._refusals
        self._refusals[address] = refusal
        if len(self._refusals) == len(self._replicas) and not self._accepted:
            raise refusal
        if is_new:
            _log.warning("%s", refusal)

    async def _listen(self, channel: Channel, address: Address) -> None:
        self._open.add(channel)
        try:
            while True:
                async with asyncio.timeout(SILENCE_S):
                    data = await channel.receive()
                try:
                    message = messages.decode_known(_decoder, data)
                except msgspec.DecodeError as error:
                    _log.warning("a controller replica sent a malformed message: %s", error)
                    break
                if isinstance(message, Presence):
                    is_older = channel.release < RELEASE or message.has_older_peer
                    (self.older.add if is_older else self.older.discard)(address)
                    self._follow(channel, message.term)
                    self._heard_at[address] = now = time.monotonic()
                    self._led_at = now if channel is self._leader else self._led_at
                    channel.send(messages.encode(Presence(is_unled=self._is_unled)))
                elif message and channel is self._leader:
                    self._on_update(message)
        except OSError:
            pass
        finally:
            channel.abort()
            self._open.remove(channel)
            claimed = self._terms.pop(channel, None)
        if claimed is not None:
            self._follow(channel, None)

    def _follow(self, channel: Channel, term: int | None) -> None:
        if term is None:
            self._terms.pop(channel, None)
        else:
            self._terms[channel] = term
        leader = max(self._terms, key=self._terms.__getitem__, default=None)
        term = self._terms[leader] if leader else None
        # A paused leader still claims its old term after its successor has gone.
        if term is not None and self._term is not None and term < self._term:
            leader = None
        if leader is not self._leader or (leader and term != self._term):
            self._leader = leader
            if leader:
                self._term = term
                self._on_leader()
        if not self._terms:
            self._term = None
