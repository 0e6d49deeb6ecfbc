"""A new launch passes an earlier one's reports on, so that it can save though it is cut off."""

import asyncio
import contextlib
import logging

import msgspec

from cotune.core.messages import Report, Update
from cotune.core.tickets import Address, Ticket
from cotune.transport.uplink import Uplink
from cotune.worker.core.round_messages import Proxy
from cotune.worker.membership.discovery import call_door

_log = logging.getLogger(__name__)


async def act_as_proxy(ticket: Ticket, door: Address) -> None:
    """For the lead at that door, until it hangs up. It does so at once if it needs no proxy.

    It is sent each update, and nil whenever a replica takes the lead.
    """

    def pass_on(update: Update | None = None) -> None:
        channel.send(msgspec.msgpack.encode(update))

    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback((channel := await call_door(ticket, door)).close)
        channel.send(msgspec.msgpack.encode(Proxy()))
        await channel.receive()
        _log.warning("no controller hears an earlier launch, so its reports go through this one")
        uplink = Uplink.of_job(ticket, pass_on, pass_on)
        stack.callback(asyncio.create_task(uplink.run()).cancel)
        while True:
            uplink.send(msgspec.msgpack.decode(await channel.receive(), type=Report))
