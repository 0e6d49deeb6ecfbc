"""How a job's workers find their lead.

Each has a door. That of rank 0 is at a known address, on the first of a few ports that is free, so
a new process asks there. The heirs' doors are known to all that have been in a generation. A worker
follows a lead that is training, else the lowest that leads, else the lowest that could.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, Ticket
from cotune.transport import Channel, Refused, Server, connect, serve
from cotune.transport.channel import Handler
from cotune.transport.hosts import EVERYWHERE
from cotune.transport.sockets import HANDSHAKE_TIMEOUT_S, PortInUse, Reply, probe
from cotune.worker.core.round_messages import (
    Hello,
    Probe,
    Probed,
    Proxy,
    Source,
    Start,
    Whereabouts,
)
from cotune.worker.core.survey import PROBE_S
from cotune.worker.placement import Placement

# A program that is not cotune may never answer, nor may a lost machine.
_PROBE_S, _SUSPECT_S, _RECIPE_S = 1.0, 0.3, 5.0
# Rank 0 is nearly always on its first port, and the others may be other jobs'.
_HEAD_START_S = 0.2
# A greeting takes four, and a packet may be lost.
_ROUND_TRIPS = 8

_decode = msgspec.msgpack.Decoder(Hello | Proxy | Whereabouts).decode
_log = logging.getLogger(__name__)


class Door:
    def __init__(
        self,
        placement: Placement,
        own: Callable[[], Whereabouts],
        attend: Callable[[Channel, Hello | Proxy], Awaitable[None]],
        recipe: Callable[[], bytes] = bytes,
    ) -> None:
        self._recipe = recipe
        self._placement, self._own, self._attend = placement, own, attend
        # By rank, the doors of those that lead or could.
        self.known: dict[int, Address] = {}
        self._said_to_lead: int | None = None
        self._misfit: Address | None = None
        self.failure: OSError | None = None

    async def open(self) -> Server:
        place, ticket = self._placement, self._placement.ticket
        if place.rank == 0:
            server = await _host_job(place.lead_addresses, ticket, self._answer)
        else:
            server = await _serve(Address(place.host, 0), ticket, self._answer)
        self.address = server.address
        server.answer_while_busy()
        return server

    async def choose(
        self,
        last: int = 0,
        skip: Collection[int] = (),
        shunned: Address | None = None,
        suspects: Collection[int] = (),
    ) -> Whereabouts | None:
        """Who leads, or is to; None if nobody that could has answered. `last` led before.

        The one at the door `shunned` counts only if it is training. `suspects` get little time.
        """
        ranks = [*dict.fromkeys([last, 0, *sorted(self.known)])]
        # One that is said to lead may share its rank with another process, or with this one.
        skip = {*skip, self._placement.rank} - {self._said_to_lead}
        ranks = [rank for rank in ranks if rank not in skip]
        found: list[Whereabouts | None] = []

        async def ask(rank: int) -> Whereabouts | None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SUSPECT_S if rank in suspects else None):
                    return await self._ask(rank)
            return None

        # Most workers need only the first two, which keeps them from all asking all the heirs.
        for some in (ranks[:2], ranks[2:]) if self._own().role == "waits" else (ranks,):
            found = found or [*filter(None, await asyncio.gather(*map(ask, some)))]
            found = [each for each in found if each and each.role in ("leads", "seeks")]
            found = [each for each in found if each and (each.running or each.door != shunned)]
            found = [each for each in found if each and self._counts(each)]
        return _best([*found, self._own()])

    def _counts(self, other: Whereabouts) -> bool:
        """One that would refuse this worker does so only for a group that trains, or as its rank 0.

        Otherwise they are two launches, of which one may have steps to save for the other.
        """
        own = self._own()
        if other.kind in (None, own.kind) or (other.running and not other.only_saves):
            return True
        if not (own.holds or (other.holds and other.rank)):
            return True
        if other.door != self._misfit:
            self._misfit, words = other.door, "rank %d at %s has another size, model or options"
            _log.warning(f"{words}, so it counts as another launch's", other.rank, other.door)
        return False

    async def call(self, door: Address) -> Channel:
        return await call_door(self._placement.ticket, seen_from(self._placement.lead, door))

    async def _answer(self, channel: Channel) -> None:
        first = _decode(await channel.receive())
        if isinstance(first, Hello | Proxy):
            return await self._attend(channel, first)
        self.note(first)
        own = self._own()
        if first.asks_recipe and own.holds and own.holds[1]:
            own = replace(own, recipe=self._recipe())
        channel.send(msgspec.msgpack.encode(own))

    async def _ask(self, rank: int) -> Whereabouts | None:
        doors = [self.known[rank]] if rank else self._placement.lead_addresses
        asks = [asyncio.create_task(self._ask_at(doors[0], doors))]
        try:
            await asyncio.wait(asks, timeout=_HEAD_START_S)
            if not (asks[0].done() and asks[0].result()):
                asks += (asyncio.create_task(self._ask_at(door, doors)) for door in doors[1:])
            for ask in asyncio.as_completed(asks):
                if answer := await ask:
                    return answer
            return None
        finally:
            for task in asks:
                task.cancel()

    async def _ask_at(self, door: Address, doors: Sequence[Address]) -> Whereabouts | None:
        try:
            # A whole job that is starting may keep rank 0 busy, and has nobody else to turn to.
            place, seconds = self._placement, _PROBE_S if self.known else HANDSHAKE_TIMEOUT_S
            answer = await _greet(place.ticket, seen_from(place.lead, door), self._own, seconds)
        except OSError as error:
            # A refusal is final only if there is no other place to look.
            if isinstance(error, Refused) and len(doors) == 1 and not self.known:
                raise
            if door == doors[0] or isinstance(error, Refused):
                self.failure = error
            return None
        self.note(answer)
        return replace(answer, door=door)

    def note(self, other: Whereabouts) -> None:
        if other.lead and other.lead[0] and other.lead[1] != self.address:
            self._said_to_lead, self.known[other.lead[0]] = other.lead


async def call_door(ticket: Ticket, door: Address) -> Channel:
    return await connect(door, ticket.job, ticket.key, dscp=ticket.dscp)


async def try_door(ticket: Ticket, door: Address, asks_recipe: bool = False) -> Whereabouts:
    """Raises `OSError` unless one of the job's workers answers there."""
    # A busy worker that was taken for silent would have to save for a launch that cannot load that.
    own = Whereabouts(0, door, "waits", asks_recipe=asks_recipe)
    return await _greet(ticket, door, lambda: own, _RECIPE_S if asks_recipe else _PROBE_S)


async def probe_door(
    placement: Placement, door: Address, seconds: float = PROBE_S, of_process: bool = False
) -> Reply:
    return await probe(seen_from(placement.lead, door), seconds, placement.ticket.dscp, of_process)


async def probe_doors(placement: Placement, order: Probe) -> Probed:
    ranks = [rank for rank in order.doors if rank != placement.rank]
    probes = (probe_door(placement, order.doors[rank], order.seconds) for rank in ranks)
    replies = await asyncio.gather(*probes)
    missed = (rank for rank, reply in zip(ranks, replies, strict=True) if reply != "listening")
    return Probed(order.survey, tuple(missed))


async def _greet(
    ticket: Ticket, door: Address, own: Callable[[], Whereabouts], seconds: float
) -> Whereabouts:
    """The machine gets `seconds` to answer, and its process as long besides the round trips."""
    clock = asyncio.get_running_loop().time
    began = clock()

    def on_reached() -> None:
        limit.reschedule(began + seconds + _ROUND_TRIPS * (clock() - began))

    async with asyncio.timeout(seconds) as limit:
        calling = connect(door, ticket.job, ticket.key, dscp=ticket.dscp, on_reached=on_reached)
        with contextlib.closing(await calling) as channel:
            channel.send(msgspec.msgpack.encode(own()))
            return msgspec.msgpack.decode(await channel.receive(), type=Whereabouts)


def seen_from(first: Address, address: Address) -> Address:
    """Workers that listen everywhere are on rank 0's machine, and are reached as `first` is."""
    return Address(first.host, address.port) if address.host == EVERYWHERE else address


def as_seen_from_here(start: Start, first: Address) -> Start:
    def seen(source: Source | None) -> Source | None:
        return source and replace(source, relay=seen_from(first, source.relay))

    return replace(
        start,
        addresses={peer: seen_from(first, at) for peer, at in start.addresses.items()},
        in_pod={peer: seen_from(first, at) for peer, at in start.in_pod.items()},
        sources=tuple(map(seen, start.sources)),
        landing=seen(start.landing),
        saved_parts=seen(start.saved_parts),
    )


def _best(found: Iterable[Whereabouts | None]) -> Whereabouts | None:
    able = [each for each in found if each and each.role in ("leads", "seeks")]
    return min(able, key=lambda w: (-w.running, w.role != "leads", w.rank), default=None)


async def _serve(address: Address, ticket: Ticket, handle: Handler) -> Server:
    ports, dscp = None if address.port else ticket.ports, ticket.dscp
    return await serve(
        address, ticket.key, handle, admits=ticket.job.__eq__, ports=ports, dscp=dscp
    )


async def _host_job(addresses: Sequence[Address], ticket: Ticket, handle: Handler) -> Server:
    for address in addresses:
        with contextlib.suppress(PortInUse):
            return await _serve(address, ticket, handle)
        with contextlib.suppress(OSError):
            (await connect(address, ticket.job, ticket.key, timeout=_PROBE_S)).close()
            raise CotuneError(f"job {ticket.job} already runs on this machine, port {address.port}")
    ports = ", ".join(str(address.port) for address in addresses)
    raise CotuneError(f"rank 0 finds port {ports} in use; set COTUNE_PORT to a free one")
