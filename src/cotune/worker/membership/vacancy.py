"""Evidence that an earlier launch has stopped, so that the next need not wait out its lease.

A generation needs all its workers, and each keeps its door open for as long as it lives. So one
door whose machine answers that nothing listens there shows that the generation is over. But a
firewall gives that answer too, so it counts only from a machine of the new worker group. Behind any
other door it may be cut off and training, at half its rate, so the next launch takes the rest.
That its steps are gone too takes every door: each is vacant, or has nothing later. For that, a
refusal from afar counts too once the lead has been seen to exit, which no firewall imitates.
"""

import contextlib
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Literal

from cotune.core.messages import MAX_HOLDERS, ON_MACHINE, machine_of
from cotune.core.tickets import Address, Ticket
from cotune.transport.hosts import EVERYWHERE, address_towards, is_loopback, listening_address
from cotune.worker.core.round_messages import Present, Whereabouts
from cotune.worker.membership.discovery import seen_from, try_door
from cotune.worker.placement import Placement


def landmarks(place: Placement, answers: Mapping[int, Present]) -> tuple[Address, ...]:
    """A group's doors. The first are of as many pods and machines as can be, and of veterans."""
    met: Counter[int | str] = Counter()
    order = []
    for rank in sorted(answers, key=lambda rank: (answers[rank].is_new, rank)):
        its, door = answers[rank], seen_from(place.lead, answers[rank].ports.door)
        order.append((its.is_new, met[its.pod] > 0, met[door.host], rank, door))
        met.update([its.pod, door.host])
    with contextlib.suppress(OSError):
        for controller in place.ticket.controllers[:1]:
            chosen = (door for *_, door in sorted(order)[:MAX_HOLDERS])
            return tuple(Address(_numeric(host, controller), port) for host, port in chosen)
    return ()


def _numeric(host: str, controller: Address) -> str:
    """A name may come to mean another machine, and a loopback address means any."""
    address, machine = listening_address(host), address_towards(controller)
    if address == EVERYWHERE:
        return machine
    is_private = is_loopback(address) or address == "::1"
    return address + ON_MACHINE + machine if is_private and address != machine else address


def is_on_machine_of(doors: Iterable[Address], door: Address) -> bool:
    return machine_of(door) in map(machine_of, doors)


async def knock(
    ticket: Ticket, door: Address, asks_recipe: bool = False
) -> Whereabouts | Literal["vacant", "silent"]:
    host, _, machine = door.host.partition(ON_MACHINE)
    try:
        if machine and machine != address_towards(ticket.controllers[0]):
            return "silent"
        return await try_door(ticket, Address(host, door.port), asks_recipe)
    except OSError as error:
        return "vacant" if isinstance(error, ConnectionRefusedError) else "silent"
