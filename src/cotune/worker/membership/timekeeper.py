"""The lead's slow clock. It repeats reports, says what the job waits for, and ends long waits."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable

from cotune.worker.context import Context
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Work
from cotune.worker.core.round_messages import Finished, Stop
from cotune.worker.core.round_roster import Roster
from cotune.worker.membership.controller_link import ControllerLink
from cotune.worker.membership.shutdown import Shutdown
from cotune.worker.membership.watchdog import Watchdog

# How often a job that cannot go on says what it is waiting for.
REMINDER_S = 30.0
# For torchrun to start a node's workers again. It drops that node only once the others fail.
_RESTART_S = 30.0

_log = logging.getLogger(__name__)


class Timekeeper:
    def __init__(
        self,
        context: Context,
        lead: Lead,
        roster: Roster,
        controller: ControllerLink,
        watchdog: Watchdog,
        shutdown: Shutdown,
        perform: Callable[[Iterable[Work]], None],
    ) -> None:
        self._placement, self._lead, self._roster = context.placement, lead, roster
        self._exited = context.holdings.exited
        self._controller, self._watchdog, self._shutdown = controller, watchdog, shutdown
        self._perform, self._clock = perform, asyncio.get_running_loop().time
        self._closed_at, self._last_step, self._whole_at = math.inf, 0, self._clock()

    def await_end(self, last_step: int) -> None:
        """All that is left is for a controller to record it."""
        self._closed_at, self._last_step = self._clock(), last_step

    async def run(self) -> None:
        patience, remind_at = self._placement.patience, self._clock() + REMINDER_S
        while True:
            await asyncio.sleep(self._placement.ticket.control_interval)
            now, roster = self._clock(), self._roster
            missing = roster.missing(now)
            self._perform(self._lead.tick(now, not missing, self._watchdog.standstill()))
            missing = missing or self._watchdog.parted
            self._whole_at = self._whole_at if missing else now
            is_unhindered = roster.running and not (missing or self._watchdog.hung)
            if now - self._closed_at > patience:
                why = f"no controller acknowledged step {self._last_step} in {patience:g} s"
                if self._lead.checkpoint_step >= self._last_step:
                    self._shutdown.end_job(Finished())
                self._shutdown.end_unsaved(Stop(f"its end may not be saved: {why}"))
            elif self._shutdown.is_past_saving(self._controller.lacks_leader, is_unhindered):
                self._shutdown.release(None)
            elif not self._roster.launch.is_closed and now - self._whole_at > patience:
                why = f"ranks {missing} have been out of reach for {patience:g} s"
                self._shutdown.wind_up(Stop(why))
            elif self._must_shrink(missing) and now - self._whole_at > _RESTART_S:
                self._shutdown.wind_up(Stop(f"ranks {missing} have gone: launch the rest again"))
            elif not roster.running:
                self._shutdown.end_if_superseded()
            if now >= remind_at:
                remind_at = now + REMINDER_S
                self._say_what_is_awaited(missing if now - self._whole_at > REMINDER_S / 2 else [])

    def _must_shrink(self, missing: list[int]) -> bool:
        is_open = self._roster.launch.state == "going"
        return is_open and self._placement.is_relaunched and not self._exited.isdisjoint(missing)

    def _say_what_is_awaited(self, ranks: list[int]) -> None:
        if self._roster.launch.is_closed:
            _log.warning("waiting for a controller to record the job's end")
        elif ranks:
            _log.warning("waiting for ranks %s", ranks)
        elif self._roster.gathered(self._clock()) and not self._roster.launch.is_ending:
            _log.warning("waiting for a controller to let the job start; see `cotune status`")
