"""A process that has never been in its job, and finds no group, asks the ledger about it.

It learns the doors of a group that trains on without rank 0, or that there is nothing to wait for.
"""

import asyncio
from collections.abc import Callable
from math import inf

from cotune.core.entries import Ending
from cotune.core.errors import CotuneError
from cotune.core.messages import Update
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Whereabouts
from cotune.worker.membership.controller_link import ask_about
from cotune.worker.membership.discovery import Door
from cotune.worker.membership.vacancy import knock

# Between one process's questions. The workers of a large job ask so many a second between them.
_PAUSE_S, _QUESTIONS_A_SECOND = 5.0, 8
# A job that has ended may be launched again, so its other ranks get this long to come.
RELAUNCH_AWAITED_S = 60.0
# Or this long, if it has ended well since this process came.
_LAST_LOOK_S = 10.0


class Inquiry:
    """`is_alone`: it has found no lead, or is one that lacks ranks."""

    def __init__(self, context: Context, door: Door, is_alone: Callable[[], bool]) -> None:
        self._placement, self._randomness = context.placement, context.randomness
        self._door, self._is_alone = door, is_alone
        self._clock = asyncio.get_running_loop().time
        self._first_entry: int | None = None
        self._came_at, self._ended_at = self._clock(), inf

    async def run(self) -> None:
        """Until cancelled. Raises once the job is over."""
        place = self._placement
        pause_s = max(_PAUSE_S, place.workers / _QUESTIONS_A_SECOND)
        while True:
            await asyncio.sleep(pause_s * self._randomness.uniform(0.5, 1.5))
            age_s = self._clock() - self._came_at
            if not self._is_alone():
                self._ended_at = inf
            elif (update := await ask_about(place.ticket)) and self._is_alone():
                if why := self._why_it_is_over(update, age_s):
                    raise CotuneError(f"job {place.ticket.job}: {why}")
                await self._try_doors(update)

    def _why_it_is_over(self, update: Update, age_s: float) -> str | None:
        if update.refusal or not update.entry:
            return update.refusal.text if update.refusal else None
        self._first_entry = self._first_entry or update.entry.number
        ending = update.entry.ending
        # One that had failed before this process came is most likely being launched again.
        is_old = update.entry.number == self._first_entry
        if not ending or ending.is_presumed or (is_old and ending.outcome == "failed"):
            self._ended_at = inf
            return None
        self._ended_at = min(self._ended_at, self._clock())
        # The job may have ended before this process's first question, but after it came.
        is_old &= not (update.launches and update.launches.ended_s < age_s)
        wait_s = RELAUNCH_AWAITED_S if is_old or ending.outcome == "failed" else _LAST_LOOK_S
        wait_s = min(wait_s, self._placement.patience / 3)
        return _words(ending, wait_s) if self._clock() - self._ended_at >= wait_s else None

    async def _try_doors(self, update: Update) -> None:
        """A group that looks for rank 0 elsewhere is another launch."""
        place = self._placement
        for found in await asyncio.gather(*(knock(place.ticket, door) for door in update.doors)):
            if isinstance(found, Whereabouts) and found.home == place.lead:
                self._door.note(found)


def _words(ending: Ending, wait_s: float) -> str:
    ended = f"has failed ({ending.why})" if ending.outcome == "failed" else "has already finished"
    return f"the job {ended}, and its other ranks have not come in {wait_s:g} s to launch it again"
