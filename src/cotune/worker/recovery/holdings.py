"""What a worker's process keeps from one generation to the next."""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Sequence
from io import BytesIO
from math import inf
from tempfile import TemporaryFile
from typing import IO, NamedTuple

from msgspec.structs import replace

from cotune.codecs.streaming import Piece
from cotune.core.configuration import Configuration, Position, Stamp
from cotune.worker.core.own_parts import newest_by_rank
from cotune.worker.core.pod_state import LONGEST_WAIT_S
from cotune.worker.core.round_messages import Beginning, Digests, Held, OwnPart
from cotune.worker.recovery.room import Room
from cotune.worker.recovery.stash import Stash
from cotune.worker.trainer import Applied, Arrivals, Assignment, Blob

# A larger shard of a copy is left to the kernel's file cache.
_COPY_IN_MEMORY_BYTES = 32 << 20

_log = logging.getLogger(__name__)


class Unlanded(NamedTuple):
    """A streamed step for which the trainer has updated, and done nothing since."""

    stamp: Stamp
    configuration: Configuration
    assignment: Assignment


class Holdings:
    def __init__(self, stash: Stash, room: Room | None = None) -> None:
        self.stash, self.room = stash, room or Room()
        self.unlanded: Unlanded | None = None
        self.landed: tuple[Position, Arrivals] | None = None
        # Of the last streamed step that it took: its pod's pieces that were to land in that.
        self.sent: tuple[Position, Sequence[Piece]] | None = None
        # What the trainer holds. None while it may be loading another state.
        self.live: Held | None = None
        # What a streaming pod, or a rank with `state`, holds if an opening has committed unheard.
        self.opening: Held | None = None
        self.copy: Held | None = None
        # The trainer can go back to the weights with which the job began.
        self.has_start = False
        # By which one that cannot tells whether its own script has made the same.
        self.beginning: Beginning | None = None
        # Of the last step that it applied, until a generation has opened since.
        self.digests: Digests | None = None
        self.first_step: Position | None = None
        self.born_at = 0.0
        self.applied_at: float | None = None
        self._was_written = False
        # A worker that goes before then may have left a stash, as one was about to be ended.
        self.may_stash_until = -inf
        # When the first was that still waits for a save, under whichever lead.
        self.signals_began_at = -inf
        # When this worker began to leave, of which a lead that it cannot reach tells it nothing.
        self.departure_began_at = -inf
        # Since the job last began to train, a rank may have left with only its snapshot saved.
        self.may_need_snapshot = False
        # The `progress` of a state that was to be saved without this rank's own part.
        self.left_out_of: Position | None = None
        # That of the last state for whose save its script was not done in time.
        self.unfinished: Position | None = None
        # Ranks of its last generation whose machines have closed their channel with no `Goodbye`.
        self.exited: set[int] = set()
        # So has that of the lead of the last generation that it was in, or rested in.
        self.has_lead_exited = False
        # A `Start` has said that some rank has `state`, which the job cannot go on without.
        self.job_has_rank_state = False
        self.backups: dict[int, OwnPart] = {}
        # In the vote tree of the last generation.
        self.neighbours: Sequence[int | None] = ()
        self._files: dict[int, IO[bytes]] = {}

    def note_applied(self, position: Position, applied: Applied, was_written: bool) -> None:
        """A script that clamps writes in every step, and the last write has just passed a vote."""
        needs_match, self._was_written = was_written and not self._was_written, was_written
        self.digests = Digests(position, applied.digest, applied.pod_digest, needs_match)
        self.first_step = self.first_step or position
        self.applied_at = asyncio.get_running_loop().time()

    def hear_of_signal(self, now: float, grace: float) -> None:
        self.may_stash_until, self.may_need_snapshot = now + grace + LONGEST_WAIT_S, True
        if now - self.signals_began_at >= grace:
            self.signals_began_at = now

    @property
    def was_left_out(self) -> bool:
        return bool(self.live and self.live.progress == self.left_out_of)

    def has_sent_next(self, live: Held) -> bool:
        generation, step = live.position
        return bool(self.sent and self.sent[0] == (generation, step + 1))

    def keep(self, part: OwnPart) -> None:
        self.backups = newest_by_rank([*self.backups.values(), part])

    def forget_backups(self, before: int) -> None:
        """Those of earlier generations are no longer being kept up to date here."""
        self.backups = {r: part for r, part in self.backups.items() if part.generation >= before}

    async def add_to_copy(self, of: Held, index: int, *parts: Blob) -> None:
        """A large shard's parts are not joined, which would take memory and hold up the loop."""
        is_large = sum(map(len, parts)) > _COPY_IN_MEMORY_BYTES
        try:
            # Writing may take seconds, in which the sockets must still be served.
            file = (
                await asyncio.to_thread(_on_disk, parts) if is_large else BytesIO(b"".join(parts))
            )
        except OSError as error:
            _log.warning("going back will need a checkpoint, as a copy does not fit: %s", error)
            return self.drop_copy()
        self._files[index] = file
        copy = Held(of.position, of.apart, tuple(self._files), in_doubt=of.in_doubt)
        self.copy = replace(copy, spread=of.spread, pods=of.pods)

    def read_copy(self, index: int) -> bytes:
        self._files[index].seek(0)
        return self._files[index].read()

    def drop_copy(self) -> None:
        files, self._files, self.copy = self._files, {}, None
        for file in files.values():
            with contextlib.suppress(OSError):
                file.close()


def _on_disk(parts: Iterable[Blob]) -> IO[bytes]:
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(TemporaryFile())
        file.writelines(parts)
        file.flush()
        stack.pop_all()
    return file
