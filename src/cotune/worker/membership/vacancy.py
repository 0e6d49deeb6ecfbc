"""Evidence that an earlier launch has stopped, so that the next need not wait out its lease.

A generation needs all its workers, and each keeps its door open for as long as it lives. So one
door whose machine answers that nothing listens there shows that the generation is over. Behind a
silent one it may be cut off and training, at half its rate, so the next launch takes the rest.
"""

import contextlib
from collections.abc import Callable, Mapping

from cotune.core.messages import MAX_DOORS
from cotune.core.tickets import Address, Ticket
from cotune.transport.hosts import EVERYWHERE, address_towards, listening_address
from cotune.worker.core.round_messages import Present
from cotune.worker.membership.meeting import seen_from, try_door
from cotune.worker.placement import Placement


def landmarks(place: Placement, answers: Mapping[int, Present]) -> tuple[Address, ...]:
    """A few of a crew's doors, on as many machines."""
    doors = [seen_from(place.lead, answers[rank].ports.door) for rank in sorted(answers)]
    firsts: dict[str, Address] = {}
    for door in doors:
        firsts.setdefault(door.host, door)
    chosen = list(dict.fromkeys([*firsts.values(), *doors]))[:MAX_DOORS]
    with contextlib.suppress(OSError):
        for controller in place.ticket.controllers[:1]:
            return tuple(Address(_numeric(host, controller), port) for host, port in chosen)
    return ()


def _numeric(host: str, controller: Address) -> str:
    """A name may come to mean another machine."""
    address = listening_address(host)
    return address_towards(controller) if address == EVERYWHERE else address


async def knock(ticket: Ticket, door: Address, if_unanswered: Callable[[bool], None]) -> None:
    """`if_unanswered` is told whether the door is vacant, or only silent."""
    try:
        await try_door(ticket, door)
    except OSError as error:
        if_unanswered(isinstance(error, ConnectionRefusedError))
