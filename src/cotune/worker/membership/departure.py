"""Sees that a worker which is about to be ended leaves its last step somewhere."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from math import inf

from cotune.core.measurements import Measurement
from cotune.worker.context import Context
from cotune.worker.core.life import Exit
from cotune.worker.core.round_messages import Held
from cotune.worker.recovery.busy_script import BusyScript
from cotune.worker.recovery.opening import Opening
from cotune.worker.recovery.uploader import Uploader
from cotune.worker.trainer import TakesRoom, Unsavable

# The share of a signal's grace after which the state is also written to this machine's disk.
OVERDUE_SHARE = 0.2
_POLL_S, _END_POLL_S = 0.1, 1.0
# A stash of so much would slow the upload. It waits while that stores a shard this often, but for
# no more than half of the grace, nor past the time that it needs at this rate.
_LARGE_BYTES, _LONGEST_GAP_S, _SLOW_STASH_RATE = 500e6, 5.0, 400e6

_log = logging.getLogger(__name__)


class Departure:
    """`steady` gives the trainer's state once nothing is changing it, and sees to that.

    `on_done` is called when the lead has done what it can, and the rest is in the stash.
    Unless a save `is_whole`, it may lack a rank's own part, which only the stash then has.
    A worker that has `slept_s` may have been signalled that long ago.
    """

    def __init__(
        self,
        context: Context,
        exit: Exit,
        steady: Callable[[], Held | None],
        setbacks: Callable[[], Sequence[Measurement]],
        on_done: Callable[[], None],
        uploader: Uploader,
        slept_s: float = 0.0,
    ) -> None:
        self._uploader, self._clock = uploader, asyncio.get_running_loop().time
        self._began_at = context.holdings.departure_began_at = self._clock()
        self._context, self._holdings, self._exit = context, context.holdings, exit
        self._steady, self._setbacks, self._on_done = steady, setbacks, on_done
        self._saved_step, self._released = 0, asyncio.Event()
        self._is_whole = self.is_overdue = False
        # The state that has been stashed, or could not be.
        self._tried: Held | None = None
        # That was for lack of its script, which may yet come back.
        self._lacked_script, self._slept_s = False, slept_s
        self._task = context.tasks.start(self._run())

    def release(self, saved_step: int | None, is_whole: bool) -> bool:
        """False, once, if an earlier step was saved: this worker may have come too late."""
        self._saved_step, live = saved_step or 0, self._holdings.live
        self._is_whole = is_whole
        is_ahead = saved_step is not None and live and live.position[1] > saved_step
        if is_ahead and self._exit.allows("ask again"):
            self._exit.on("ask again")
            return False
        self._exit.on("release")
        self._released.set()
        return True

    async def conclude(self, saved_step: int, is_whole: bool) -> None:
        """No lead will do more. Returns once any later step is in the stash, or cannot be."""
        self._saved_step = max(self._saved_step, saved_step)
        self._is_whole |= is_whole
        self._released.set()
        await asyncio.wait([self._task])

    def cancel(self) -> None:
        self._holdings.departure_began_at = -inf
        self._task.cancel()

    async def _run(self) -> None:
        with self._holdings.stash.claimed():  # A launch that took the stash up would end the save.
            with contextlib.suppress(TimeoutError):
                overdue_s = OVERDUE_SHARE * self._context.placement.grace - self._slept_s
                async with asyncio.timeout(overdue_s):
                    await self._released.wait()
            self.is_overdue = True
            while self._yields_to_upload and not self._released.is_set():
                await asyncio.sleep(_POLL_S)
            await self._keep_stashed()
        if self._is_whole:
            await self._holdings.stash.drop(self._saved_step)
        self._on_done()

    @property
    def _yields_to_upload(self) -> bool:
        size, grace, now = _size(self._context), self._context.placement.grace, self._clock()
        has_time = now - self._began_at < min(grace / 2, grace - size / _SLOW_STASH_RATE)
        return (
            size > _LARGE_BYTES and has_time and now < self._uploader.advanced_at + _LONGEST_GAP_S
        )

    async def _keep_stashed(self) -> None:
        while (live := self._unsaved) or not self._released.is_set():
            if live:
                self._tried = None
                self._tried = await _stash(
                    self._context, live, self._setbacks(), lambda: self._unsaved and self._steady()
                )
                self._lacked_script = not BusyScript(self._context).has_whole_step
            await asyncio.sleep(_POLL_S)

    @property
    def _unsaved(self) -> Held | None:
        is_back = self._lacked_script and BusyScript(self._context).has_whole_step
        live, tried = self._holdings.live, None if is_back else self._tried
        if not live or (tried and tried.progress == live.progress):
            return None
        # Other pods may have landed the next step, which they cannot resume without this one.
        step = live.position[1] + self._holdings.has_sent_next(live)
        return live if step > self._saved_step or self._holdings.was_left_out else None


async def stash_the_end(
    context: Context,
    steady: Callable[[], Held | None],
    setbacks: Callable[[], Sequence[Measurement]],
) -> None:
    """A job's last step may wait long for a store or a controller, and a kill must not cost it."""
    holdings, tried = context.holdings, None
    while True:
        await asyncio.sleep(_END_POLL_S)
        if (live := holdings.live) and live.finished and live.progress != tried:
            # A large save gets as long as its stash would take, as that would slow it.
            overdue_s = OVERDUE_SHARE * context.placement.grace
            await asyncio.sleep(overdue_s + _size(context) / _SLOW_STASH_RATE)
            if (live := holdings.live) and live.finished:
                kept = await _stash(context, live, setbacks(), steady, is_leaving=False)
                tried = kept and kept.progress


def _size(context: Context) -> int:
    return context.trainer.state_bytes if isinstance(context.trainer, TakesRoom) else 0


async def _stash(
    context: Context,
    live: Held,
    setbacks: Sequence[Measurement],
    steady: Callable[[], Held | None],
    is_leaving: bool = True,
) -> Held | None:
    """Returns the state that has been stashed, or cannot be. One that stays awaits the store."""
    holdings, step = context.holdings, live.position[1]
    if not live.has_outlived(setbacks):
        _log.error("step %d is not saved, as its loss was not finite", step)
        return live
    if holdings.digests and holdings.digests.needs_match:
        words = "step %d is not stashed, as its weights were written to and not compared since"
        _log.error(words, step)
        return live
    try:
        kept = await Opening(context).stash(steady)
    except (OSError, Unsavable) as error:
        _log.error("step %d is lost, unless the store takes it: %s", step, error)
        return live
    if kept and is_leaving:
        words = "the store does not have step %d yet; a launch that finds %s resumes there"
        words += ", if every pod has left a stash" * (len(live.pods) > 1)
        _log.warning(words, step, holdings.stash.path)
    return kept
