"""A launch that has saved for another stays until that one trains, as it may fail instead."""

import asyncio
from collections.abc import Callable
from math import inf

from cotune.core.configuration import Position
from cotune.core.tickets import Address, Ticket
from cotune.worker.core.round_messages import Whereabouts
from cotune.worker.membership.controller_link import ask_about
from cotune.worker.membership.vacancy import knock

# For the other launch to load the checkpoint and take a step.
FIRST_STEP_S = 120.0
# A lead that has lost its connection, or has an heir, is heard again well within this.
_GONE_S = 5.0
_POLL_S = 0.5


async def outlived(
    ticket: Ticket, own: int, saved: Position, on_home: Callable[[Address], None]
) -> int | None:
    """The newest generation, if no launch has gone on from `saved` or is about to; else None.

    `own` is this launch's last generation. `on_home` is told where the other looks for rank 0.
    """
    clock = asyncio.get_running_loop().time
    deadline, gone_at, home = clock() + FIRST_STEP_S, inf, None
    while clock() < deadline:
        await asyncio.sleep(_POLL_S)
        update = await ask_about(ticket)
        if not (update and (entry := update.entry) and (launches := update.launches)):
            gone_at = inf
            continue
        has_ended_well = entry.ending and entry.ending.outcome != "failed"
        is_same = (entry.saved and entry.saved.position) == saved
        if launches.stepped_in > own or not is_same or has_ended_well:
            return None
        generation = entry.configuration.generation
        is_gone = (generation == own or launches.has_ended) and not launches.is_asking
        if (is_gone or not home) and generation > own and not entry.ending:
            found = await asyncio.gather(*(knock(ticket, door) for door in update.doors))
            homes = [each.home for each in found if isinstance(each, Whereabouts)]
            is_gone &= not homes  # Only its lead was known to be gone.
            if not home and homes and (home := homes[0]):
                on_home(home)
        gone_at = min(gone_at, clock()) if is_gone else inf
        if clock() - gone_at >= _GONE_S:
            return generation
    return None
