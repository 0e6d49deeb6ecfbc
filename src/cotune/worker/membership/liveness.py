"""Tells a worker behind a flooded link from one that is lost or paused.

A full queue drops most large packets and few small ones. So a channel can stall for minutes behind
one large packet, while a probe of the other end's door, which carries no data, still gets through.
"""

import asyncio
from math import inf

from cotune.core.tickets import Address
from cotune.worker.context import Context
from cotune.worker.core.heartbeat import TICK_S, Pulse
from cotune.worker.membership.discovery import probe_door

# A link that lets nothing else through for this long is as good as cut.
LONGEST_STALL_S = 120.0
# An answer counts for so many times as long as it took, within which the next should come.
_LASTS, _PROBE_S = 5, 30.0


class Liveness:
    """Of the other end of one channel."""

    def __init__(self, context: Context, pulse: Pulse) -> None:
        self._placement, self._tasks, self._pulse = context.placement, context.tasks, pulse
        self._clock = asyncio.get_running_loop().time
        self._probing: asyncio.Task[None] | None = None
        self._vouched_until = self._busy_until = -inf

    @property
    def is_shown(self) -> bool:
        """Its process has just answered at its door."""
        return self._clock() < self._vouched_until

    def excuses_silence(self, must_save: bool) -> bool:
        """A save cannot await one that only runs, and can answer nothing."""
        return self.is_shown or (not must_save and self._clock() < self._busy_until)

    def tick(self, door: Address | None) -> None:
        """Call after each tick of the pulse."""
        if not self._pulse.is_late:
            self.stop()
        elif door and not self._probing:
            self._probing = self._tasks.start(self._probe(door))

    def stop(self) -> None:
        if self._probing:
            self._probing.cancel()
        self._probing, self._vouched_until, self._busy_until = None, -inf, -inf

    async def _probe(self, door: Address) -> None:
        deadline = self._clock() + LONGEST_STALL_S
        while (began := self._clock()) < deadline:
            reply = await probe_door(self._placement, door, _PROBE_S, of_process=True)
            if reply == "busy":  # Between steps, a script may take any time.
                deadline = self._clock() + LONGEST_STALL_S
            lasts_s = min(_LASTS * (self._clock() - began), _PROBE_S) + 3 * TICK_S
            until = min(self._clock() + lasts_s, deadline)
            if reply == "listening":
                self._vouched_until = until
            elif reply in ("busy", "stalled"):
                self._busy_until = until
            await asyncio.sleep(TICK_S)
