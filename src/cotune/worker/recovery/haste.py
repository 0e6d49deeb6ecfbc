"""A signal's save goes on without the scripts that stay busy for half of the grace.

No signal interrupts those. Their workers still pass votes on, and lead, but give nothing.
"""

import asyncio
from collections.abc import Coroutine, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from cotune.worker.context import Context
from cotune.worker.core.round_messages import Start
from cotune.worker.rounds import Rounds

_PATIENT_SHARE = 0.5
# A rank that has a signal of its own is interrupted within this, and then gives its own part.
_LAST_CALL_S = 1.5


class Haste:
    def __init__(self, context: Context, rounds: Rounds) -> None:
        self._context, self._holdings, self._rounds = context, context.holdings, rounds

    @contextmanager
    def calling(self, can_save_alone: bool) -> Iterator[None]:
        """Around the wait for the other ranks."""
        with ExitStack() as stack:
            if can_save_alone:
                stack.callback(self._context.tasks.start(self._call_when_due()).cancel)
            yield

    async def _call_when_due(self) -> None:
        """A save for a second launch never is."""
        holdings, grace, clock = self._holdings, self._context.placement.grace, self._rounds.clock
        while not _PATIENT_SHARE * grace <= clock() - holdings.signals_began_at < grace:
            await asyncio.sleep(_LAST_CALL_S / 6)
        self._rounds.hurry()

    async def unless_late(self, start: Start, taking_up: Coroutine[Any, Any, int]) -> int | None:
        """Gives the digest, or None if the save must do without this rank's script."""
        if not self._can_do_without(start):
            return await taking_up
        work, late = asyncio.create_task(taking_up), asyncio.create_task(self._last_call())
        try:
            await asyncio.wait([work, late], return_when=asyncio.FIRST_COMPLETED)
            return work.result() if work.done() else None
        finally:
            work.cancel()
            late.cancel()

    async def _last_call(self) -> None:
        await self._rounds.hurried.wait()
        await asyncio.sleep(_LAST_CALL_S)

    def _can_do_without(self, start: Start) -> bool:
        live, carried, context = self._holdings.live, start.carried, self._context
        if not (start.saving and live and carried and carried.shards is None):
            return False
        holds_it = live.position == carried.position and not any(start.sources)
        is_needed = live.apart or carried.apart or context.has_rank_state or context.slices
        # Only its script can tell which of a trainer's hooks a relaunch must call again.
        is_needed = is_needed or context.spec.even_shares
        return holds_it and not is_needed
