"""When a standby takes the seat. The fence makes any takeover safe; this makes it timely.

A leader that is killed, paused or cut off falls silent together with the etcd member beside it, and
is replaced at once. One whose member still answers is more likely slow than gone, and gets longer.
Only time in which the ledger works counts, so neither an election in etcd nor a stall of the whole
machine deposes anybody. A standby may also object to a leader that is well.
"""

import asyncio
import secrets
from collections.abc import Callable

from cotune.storage.ledger.members import Members
from cotune.storage.ledger.seat import LEDGER_FORMAT, Seat, move_seat, read_seat
from cotune.storage.ledger.term import STEP_DOWN_S, Term

_POLL_S = 0.1
# Polls in a row without a heartbeat.
_PATIENCE_WITH_THE_ABSENT = 5
_PATIENCE_WITH_THE_SLOW = 25
# The replica beside etcd's own leader lets another go first, so that one fault seldom takes both.
_DEFERENCE_S = 0.35
_MEMBER_SILENT_S = 0.3


async def campaign(members: Members, replica: int, objects_to: Callable[[Seat], bool]) -> Term:
    while True:
        old, is_held = await _await_vacancy(members, replica, objects_to)
        if term := await _take(members, old, replica, is_held):
            return term


async def _await_vacancy(
    members: Members, replica: int, objects_to: Callable[[Seat], bool]
) -> tuple[Seat | None, bool]:
    """The seat to take, and whether its holder is still moving it."""
    seat = await read_seat(members)
    # A replica campaigns only when it does not lead, so its own name marks a term that is over.
    while seat is not None and seat.replica != replica:
        if objects_to(seat):
            return seat, True
        newer = await _await_heartbeat(members, replica, seat)
        if newer == seat:
            break
        seat = newer
    return seat, False


async def _await_heartbeat(members: Members, replica: int, seat: Seat) -> Seat | None:
    """The seat once it has moved, or `seat` itself once patience has run out."""
    missed = 0
    absent: asyncio.Task[None] | None = None
    try:
        while missed < _PATIENCE_WITH_THE_SLOW:
            await asyncio.sleep(_POLL_S)
            if (now := await read_seat(members)) != seat:
                return now
            missed += 1
            if missed == _PATIENCE_WITH_THE_ABSENT // 2:
                absent = asyncio.create_task(_await_absence(members, seat.replica, replica))
            if missed >= _PATIENCE_WITH_THE_ABSENT and absent and absent.done():
                break
        return seat
    finally:
        if absent:
            absent.cancel()


async def _await_absence(members: Members, leader: int, replica: int) -> None:
    """Return once the leader's member is silent, or has lost etcd's own leader."""
    if leader < len(members.all):
        while (status := await members.all[leader].status(_MEMBER_SILENT_S)) and status.leader:
            await asyncio.sleep(_POLL_S)
    own = await members.all[replica].status(_MEMBER_SILENT_S)
    if own is None or own.leader == own.header.member_id:
        await asyncio.sleep(_DEFERENCE_S)


async def _take(members: Members, old: Seat | None, replica: int, is_held: bool) -> Term | None:
    seat = Seat(LEDGER_FORMAT, replica, secrets.token_hex(8), sequence=0)
    try:
        async with asyncio.timeout(STEP_DOWN_S):
            point, now = await move_seat(members, old, seat, {}, at_any_sequence=is_held)
            if now != seat:
                return None
            # The last leader may have left a write unsaved; this saves all that came before.
            await members.saved(point)
    except TimeoutError:
        return None
    term = Term(members, seat, point)
    loading, ending = asyncio.create_task(term.load()), asyncio.create_task(term.ended())
    try:
        await asyncio.wait([loading, ending], return_when=asyncio.FIRST_COMPLETED)
        if ending.done():
            return None
        loading.result()
        return term
    except BaseException:
        term.resign()
        raise
    finally:
        loading.cancel()
        ending.cancel()
