"""A replacement waits here until the lead has its saved `state`, so that the others need not."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from cotune.core.entries import Manifest
from cotune.transport import Channel
from cotune.worker.context import Context
from cotune.worker.core.pulse import TICK_S
from cotune.worker.core.round_messages import Hello, Kept
from cotune.worker.core.round_roster import Roster
from cotune.worker.saving.saved_parts import SLOW_READ_S, SavedParts
from cotune.worker.trainer import HasOwnPart

_log = logging.getLogger(__name__)


class Porch:
    """`has_trained`: some of the lead's workers have."""

    def __init__(
        self, context: Context, roster: Roster, parts: SavedParts, has_trained: Callable[[], bool]
    ) -> None:
        self._rank, self._trainer = context.placement.rank, context.trainer
        self._roster, self._parts, self._has_trained = roster, parts, has_trained
        self._clock = asyncio.get_running_loop().time

    def note(self, checkpoint: Manifest) -> asyncio.Task[object] | None:
        """The lead is to have its own parts at hand, if a replacement would want them."""
        is_wanted = isinstance(self._trainer, HasOwnPart) and self._trainer.wants_saved_part(False)
        return self._parts.fetch(checkpoint.shards[-1]) if is_wanted else None

    async def hold(self, channel: Channel, hello: Hello, checkpoint: Manifest | None) -> None:
        is_new = not hello.last_generation and hello.rank != self._rank
        if not (is_new and checkpoint and self._can_spare(hello.rank)):
            return
        reading, tell_at = self.note(checkpoint), self._clock() + SLOW_READ_S
        while reading and not reading.done() and self._can_spare(hello.rank):
            if self._clock() > tell_at:
                why = f"rank {hello.rank} waits to join until its `state` is read from the store"
                _log.warning("%s", why)
                channel.send(msgspec.msgpack.encode(Kept(why)))
                tell_at = float("inf")
            await asyncio.wait([reading], timeout=TICK_S)

    def _can_spare(self, rank: int) -> bool:
        roster = self._roster
        is_over = roster.closed or roster.ending
        return roster.may_go_on_without(rank) and self._has_trained() and not is_over
