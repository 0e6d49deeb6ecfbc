"""A step that some pod has only stashed goes on from stashes, so the other pods make theirs."""

import asyncio
import logging
from collections.abc import Callable

from cotune.worker.context import Context
from cotune.worker.core.heartbeat import TICK_S
from cotune.worker.core.pod_state import LONGEST_WAIT_S
from cotune.worker.core.round_messages import Held
from cotune.worker.core.standstill import HUNG_STEPS
from cotune.worker.recovery.opening import Opening
from cotune.worker.trainer import Unsavable, is_in_step

_log = logging.getLogger(__name__)


async def offer_as_stash(
    context: Context, live: Held, step_s: float, is_wanted: Callable[[], bool]
) -> None:
    """It waits for a script that is between steps, but not for one that hangs in a step."""

    async def offer() -> None:
        try:
            await Opening(context).offer_as_stash(live)
        except Unsavable as error:
            _log.error("step %d cannot be joined with a stash: %s", live.position[1], error)

    task, left_s = context.tasks.start(offer()), max(LONGEST_WAIT_S, HUNG_STEPS * step_s)
    while is_wanted() and left_s > 0 and not task.done():
        await asyncio.wait([task], timeout=TICK_S)
        left_s -= TICK_S * is_in_step(context.trainer)
    task.cancel()
