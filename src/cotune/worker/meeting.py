"""How a job's workers find rank 0, which takes the first of a few ports that is free."""

import contextlib
from collections.abc import Sequence

from msgspec.structs import replace

from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, Ticket
from cotune.transport import Channel, Refused, Server, connect, serve
from cotune.transport.channel import Handler
from cotune.transport.hosts import EVERYWHERE
from cotune.transport.sockets import PortInUse
from cotune.worker.core.round_messages import Start

# A program that is not cotune may never answer.
_PROBE_S = 1.0


async def host_job(addresses: Sequence[Address], ticket: Ticket, handle: Handler) -> Server:
    keys = {ticket.job: ticket.key}
    for address in addresses:
        with contextlib.suppress(PortInUse):
            return await serve(address, keys.get, handle, dscp=ticket.dscp)
        with contextlib.suppress(OSError):
            (await connect(address, ticket.job, ticket.key, timeout=_PROBE_S)).close()
            raise CotuneError(f"job {ticket.job} already runs on this machine, port {address.port}")
    ports = ", ".join(str(address.port) for address in addresses)
    raise CotuneError(f"rank 0 finds port {ports} in use; set COTUNE_PORT to a free one")


async def find_job(addresses: Sequence[Address], ticket: Ticket) -> Channel:
    """One try. A refusal is final only if there is no other place to look."""
    failures = []
    for address in addresses:
        try:
            return await connect(address, ticket.job, ticket.key, dscp=ticket.dscp)
        except OSError as error:
            if len(addresses) == 1:
                raise
            failures.append(error)
    refusals = [str(error) for error in failures if isinstance(error, Refused)]
    raise ConnectionError("; ".join(refusals)) if refusals else failures[0]


def as_seen_from_here(start: Start, lead: Address) -> Start:
    """Workers that listen everywhere are on the lead's machine, and are reached as it is."""

    def seen(address: Address) -> Address:
        return Address(lead.host, address.port) if address.host == EVERYWHERE else address

    return replace(
        start,
        addresses={peer: seen(address) for peer, address in start.addresses.items()},
        in_pod={peer: seen(address) for peer, address in start.in_pod.items()},
        checkpoint_source=start.checkpoint_source and seen(start.checkpoint_source),
    )
