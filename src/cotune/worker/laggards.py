"""How long a generation that has ended waits for live ranks that lack its last step.

A rank that gave that step up would fetch another's state, and lose its own random generators. And
the scripts of those ahead may be waiting for it in a collective, so that they can save nothing.
So only a fault ends the wait, or the deadline of a rank that has had a signal. As that one leaves,
its links go down, which ends the others' wait too.
"""

import asyncio
import contextlib
from collections.abc import Callable

from cotune.worker.context import Context
from cotune.worker.core.standstill import HUNG_S, HUNG_STEPS
from cotune.worker.recovery.busy_script import BusyScript
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import is_in_step

# For all to say how far they are. One that follows another lead never does.
_WORD_S = 3.0
_LOOK_S = 0.1


async def await_laggards(
    context: Context, rounds: Rounds, usual_step_s: float, is_signalled: Callable[[], bool]
) -> None:
    """Call once this worker has halted."""
    clock, halting, place = rounds.clock, rounds.halting, context.placement
    began = outside_step_at = clock()
    hung_s = max(HUNG_S, HUNG_STEPS * usual_step_s)
    rounds.pause()
    while not (halting.are_level or rounds.down):
        now = clock()
        outside_step_at = outside_step_at if is_in_step(context.trainer) else now
        most_s = _WORD_S if halting.furthest is None else place.patience
        if now - began > most_s or now - outside_step_at > hung_s:
            return
        if is_signalled() and _is_out_of_time(context, now, halting.applied == halting.furthest):
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LOOK_S):
                await rounds.until(lambda: halting.are_level or rounds.down)


def _is_out_of_time(context: Context, now: float, is_ahead: bool) -> bool:
    script, waited_s = BusyScript(context), now - context.holdings.departure_began_at
    if waited_s < script.patience_s(can_save=True):
        return False
    # Only a job that needs all its ranks may have collectives of its own.
    may_block = context.slices or context.least == context.placement.workers
    can_save = not may_block or (is_ahead and script.has_whole_step)
    return waited_s >= script.patience_s(can_save)
