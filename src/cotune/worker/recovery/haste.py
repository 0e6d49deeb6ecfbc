"""A signal's save waits for a busy script for half of the grace, though that got no signal.

The worker then gives that rank's own part without it. If the save needs more, it borrows the
script's thread. journal/bugs/one-ranks-signal-left-only-a-stash.md has the reasons.
"""

import asyncio
from collections.abc import Coroutine, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from cotune.worker.context import Context
from cotune.worker.core.round_messages import Start
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import LendsScript, TakesRoom, Want

_PATIENT_SHARE = 0.5
# A rank that has a signal of its own is interrupted within this, and then gives its own part.
_LAST_CALL_S = 1.5
_LOOK_S = 0.25
# So much is saved in so long, which leaves a script with `state` up to this share of the grace.
_QUICK_BYTES, _QUICK_S, _FINISHING_SHARE = 100e6, 6.0, 0.75


class Haste:
    def __init__(self, context: Context, rounds: Rounds) -> None:
        self._context, self._holdings, self._rounds = context, context.holdings, rounds
        # All have voted, so no rank can still be waiting for a script that is held.
        self._has_opened = False

    @contextmanager
    def calling(self, is_finished: bool) -> Iterator[None]:
        """Around the wait for the other ranks."""
        with ExitStack() as stack:
            if is_finished:
                stack.callback(self._context.tasks.start(self._call_when_due()).cancel)
            yield
        self._has_opened = True

    async def _call_when_due(self) -> None:
        while not self._is_due():
            await asyncio.sleep(_LOOK_S)
        self._rounds.hurry(self._context.placement.pod)

    def _is_due(self, later_s: float = 0.0) -> bool:
        """A save for a second launch never is."""
        waited_s = self._rounds.clock() - self._holdings.signals_began_at
        grace = self._context.placement.grace
        return _PATIENT_SHARE * grace + later_s <= waited_s < grace

    @contextmanager
    def borrowing(self, start: Start) -> Iterator[None]:
        """Around all that the generation asks of the trainer."""
        trainer = self._context.trainer
        with ExitStack() as stack:
            if self._may_hurry(start) and isinstance(trainer, LendsScript):
                stack.callback(trainer.borrow, Want.NONE)
                stack.callback(self._context.tasks.start(self._borrow(trainer, start)).cancel)
            yield

    async def _borrow(self, trainer: LendsScript, start: Start) -> None:
        pods = {start.pods[rank] for rank in start.participants}
        while not self._has_opened:
            trainer.borrow(want := self._want(start, pods))
            await asyncio.sleep(_LOOK_S)
            while want and self._is_due() and self._want(start, pods) <= want:
                await asyncio.sleep(_LOOK_S)

    def _want(self, start: Start, pods: set[int]) -> Want:
        """An unfinished script is left to finish, until each pod has a rank that is done."""
        if self._may_finish() and not (start.carried and start.carried.apart):
            return Want.NONE
        if self._needs_script(start) and self._is_due():
            return Want.ANY if pods <= self._rounds.hurried else Want.WHOLE
        return Want.WHOLE if self._is_due(_LAST_CALL_S) and not self._rounds.hurried else Want.NONE

    def _may_finish(self, later_s: float = 0.0) -> bool:
        """Its copy lacks what it has yet to note, which other ranks' `state` may have."""
        trainer, grace = self._context.trainer, self._context.placement.grace
        waited_s = self._rounds.clock() - self._holdings.signals_began_at - later_s
        has_time = waited_s < min(_FINISHING_SHARE * grace, grace - _QUICK_S)
        if not (has_time and self._context.has_rank_state and isinstance(trainer, LendsScript)):
            return False
        is_large = isinstance(trainer, TakesRoom) and trainer.state_bytes > _QUICK_BYTES
        return trainer.has_copy() and not is_large

    async def gives_up(self, start: Start, taking_up: Coroutine[Any, Any, None]) -> bool:
        """Awaits that, unless the save must do without this rank's script."""
        if not self._may_hurry(start) or (start.carried and start.carried.apart):
            await taking_up
            return False
        work, late = asyncio.create_task(taking_up), asyncio.create_task(self._last_call())
        try:
            await asyncio.wait([work, late], return_when=asyncio.FIRST_COMPLETED)
            if work.done():
                work.result()
            return not work.done()
        finally:
            work.cancel()
            late.cancel()

    async def _last_call(self) -> None:
        await self._rounds.until(lambda: self._rounds.hurried)
        await asyncio.sleep(_LAST_CALL_S)
        trainer = self._context.trainer
        has_copy = trainer.has_copy if isinstance(trainer, LendsScript) else bool
        while (self._context.has_rank_state and not has_copy()) or self._may_finish(_LAST_CALL_S):
            await asyncio.sleep(_LOOK_S)

    def _may_hurry(self, start: Start) -> bool:
        """Only if it need load nothing. Trainers and sharded jobs pass a signal on to all ranks."""
        live, carried, context = self._holdings.live, start.carried, self._context
        if not (start.saving and live and carried and carried.shards is None):
            return False
        holds_it = live.position == carried.position and live.apart <= carried.apart
        return holds_it and not (any(start.sources) or context.slices or context.spec.even_shares)

    def _needs_script(self, start: Start) -> bool:
        """Only its thread can settle a streaming pod, or read `state` of which there is no copy."""
        return bool(start.carried and start.carried.apart) or self._context.has_rank_state
